"""The OpenAPI description of the operator API."""

from typing import Any

import msgspec

from joulefed import __version__
from joulefed.coordinator.api.operator.http import PUBLIC_OPERATIONS
from joulefed.protocol.operator import ErrorBody

ERROR_DESCRIPTIONS = {
    "400": "The request is invalid and changed nothing.",
    "403": "The certificate is revoked or has the wrong role.",
    "503": "No final answer; retry on this or another replica.",
}


def build_openapi_description() -> dict[str, Any]:
    types = [
        ErrorBody,
        *(kind for item in PUBLIC_OPERATIONS for kind in (item.parameters_type, item.result_type)),
    ]
    schemas, components = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
    content = {
        kind: {"application/json": {"schema": schema}} for kind, schema in zip(types, schemas, strict=True)
    }
    content[bytes] = {"*/*": {}}
    errors = {
        code: {"description": text, "content": content[ErrorBody]}
        for code, text in ERROR_DESCRIPTIONS.items()
    }
    paths = {}
    for endpoint, function in PUBLIC_OPERATIONS.items():
        operation: dict[str, Any] = {
            "operationId": function.__name__,
            "summary": function.__doc__,
            "responses": {
                "200": {"description": "Success.", "content": content[endpoint.result_type]},
                **errors,
            },
        }
        if endpoint.method == "POST":
            operation["requestBody"] = {"content": content[endpoint.parameters_type]}
        else:
            query = components[endpoint.parameters_type.__name__]
            operation["parameters"] = [
                {"name": name, "in": "query", "required": name in query.get("required", ()), "schema": schema}
                for name, schema in query["properties"].items()
            ]
        paths[endpoint.path] = {endpoint.method.lower(): operation}
    return {
        "openapi": "3.1.0",
        "info": {"title": "joulefed operator API", "version": __version__},
        "paths": paths,
        "components": {"schemas": components, "securitySchemes": {"certificate": {"type": "mutualTLS"}}},
        "security": [{"certificate": []}],
    }
