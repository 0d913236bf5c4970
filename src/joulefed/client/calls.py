"""Single calls of a worker's endpoints."""

from collections.abc import Callable, Mapping
from contextlib import suppress
from http import HTTPStatus
from typing import cast

import aiohttp
import msgspec

from joulefed.errors import InputError, JoulefedError, UnavailableError
from joulefed.protocol.compatibility import convert_tolerantly
from joulefed.protocol.endpoints import GENERATION_HEADER, MIN_VERSION_HEADER, Endpoint, ParametersT, ResultT
from joulefed.protocol.membership import Membership
from joulefed.protocol.operator import ErrorBody
from joulefed.runtime.http import send_http_request

MAX_ERROR_TEXT_BYTES = 300


class UndecodableReplyError(JoulefedError):
    """A replica sent a reply that this release cannot decode, which no retry would change."""

    def __init__(self, url: str, cause: Exception) -> None:
        super().__init__(f"{url}: cannot decode the reply ({cause}); install the coordinator's release")


class OutdatedMembershipError(UnavailableError):
    """The worker did nothing, because it has a newer member list than the client."""

    def __init__(self, membership: Membership) -> None:
        super().__init__(f"the member list has changed to generation={membership.generation}")
        self.membership = membership


class OutdatedCommandError(JoulefedError):
    """The worker did nothing, because another command has been applied since the client's last status."""


class UnknownEndpointError(JoulefedError):
    """The replica runs a release without this endpoint."""


class RevocationsPendingError(InputError):
    """A restored cluster did nothing, because it cannot tell whether the client's certificate is revoked."""

    def __init__(self) -> None:
        super().__init__(
            "the restored backup may predate a revocation: first run "
            "`joulefed certificate revoke --cluster DIR`, which resends all of them"
        )


async def call_endpoint(
    session: aiohttp.ClientSession,
    worker_url: str,
    endpoint: Endpoint[ParametersT, ResultT],
    parameters: ParametersT,
    timeout_s: float,
    min_version: int = 0,
    generation: int | None = None,
    extra_headers: Mapping[str, str] | None = None,
    idle_timeout_s: float | None = None,
    on_headers: Callable[[], None] = lambda: None,
) -> ResultT:
    url, headers = worker_url + endpoint.path, {MIN_VERSION_HEADER: str(min_version), **(extra_headers or {})}
    if generation is not None:
        headers[GENERATION_HEADER] = str(generation)
    if endpoint.method == "POST":
        body, query = msgspec.json.encode(parameters), None
    else:
        fields = msgspec.to_builtins(parameters).items()
        body, query = None, {name: "true" if value is True else value for name, value in fields}
    status, content = await send_http_request(
        session,
        url,
        timeout_s,
        body,
        params=query,
        headers=headers,
        idle_timeout_s=idle_timeout_s,
        on_headers=on_headers,
    )
    if status == 200:
        if endpoint.result_type is bytes:
            return cast(ResultT, content)
        with suppress(
            msgspec.DecodeError
        ):  # Many times faster, but it refuses some of a later release's fields.
            return msgspec.json.decode(content, type=endpoint.result_type)
        try:
            return convert_tolerantly(msgspec.json.decode(content), endpoint.result_type)
        except msgspec.DecodeError as error:
            raise UndecodableReplyError(url, error) from error
    if status == 409:
        with suppress(msgspec.DecodeError):
            raise OutdatedMembershipError(msgspec.json.decode(content, type=Membership))
    cause = describe_error_reply(status, content)
    if status == HTTPStatus.PRECONDITION_FAILED:
        raise OutdatedCommandError(cause)
    if status == HTTPStatus.LOCKED:
        raise RevocationsPendingError
    if status == HTTPStatus.NOT_FOUND:
        raise UnknownEndpointError(f"{url}: {cause}")
    if status >= 500:
        raise UnavailableError(f"{url}: {cause}")
    raise InputError(cause) if status == 400 else JoulefedError(f"{url}: {cause}")


def describe_error_reply(status: int, content: bytes) -> str:
    """Return the cause in `content`, which is JSON from a worker, and plain text from a supervisor."""
    try:
        return msgspec.json.decode(content, type=ErrorBody).error
    except msgspec.DecodeError:
        return content[:MAX_ERROR_TEXT_BYTES].decode(errors="replace") or f"HTTP status {status}"
