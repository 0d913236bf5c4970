"""A worker's HTTPS server. It serves its peers from the start, and clients once it has caught up."""

from collections.abc import Sequence
from functools import partial
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from joulefed.config import ReplicaConfig
from joulefed.coordinator.access import AccessControl, AccessDeniedError
from joulefed.coordinator.gateway_api import GatewayApi, build_gateway_response
from joulefed.coordinator.gateway_service import RETRY_AFTER_S, GatewayService
from joulefed.coordinator.openapi import build_openapi_description
from joulefed.coordinator.operator_api import OPERATIONS, OperatorApi
from joulefed.coordinator.worker import Worker
from joulefed.errors import InputError, JoulefedError, UnavailableError
from joulefed.protocol.endpoints import GATEWAY_PATH, GATEWAY_STREAM_PATH, Endpoint
from joulefed.protocol.messages import Rejected, Retry
from joulefed.protocol.operator import ErrorBody
from joulefed.protocol.outcomes import ErrorCode, RetryCause
from joulefed.tls import create_server_context

LISTEN_BACKLOG = 4096
MAX_JSON_BYTES = 2**20


class Server:
    def __init__(self) -> None:
        self._access = AccessControl()
        self._apis: tuple[GatewayApi, OperatorApi] | None = None

    async def start_listening(
        self, config: ReplicaConfig, partition: int, peer_routes: Sequence[web.RouteDef]
    ) -> None:
        app = web.Application(middlewares=[self._guard_request], client_max_size=MAX_JSON_BYTES)
        app.router.add_post(GATEWAY_PATH, self._handle_gateway_post)
        app.router.add_get(GATEWAY_STREAM_PATH, self._handle_gateway_stream)
        app.router.add_get("/openapi.json", _handle_openapi)
        for endpoint in OPERATIONS:
            app.router.add_route(endpoint.method, endpoint.path, partial(self._handle_operation, endpoint))
        app.add_routes(peer_routes)
        # Without decompression, Content-Length bounds the size of a body.
        runner = web.AppRunner(app, access_log=None, auto_decompress=False)
        await runner.setup()
        host, port = config.bind_host, config.address.get_worker_port(partition)
        context = create_server_context(config.tls)
        try:
            await web.TCPSite(runner, host, port, ssl_context=context, backlog=LISTEN_BACKLOG).start()
        except OSError as error:
            raise JoulefedError(f"cannot listen on {host}:{port}: {error.strerror}") from error

    async def serve_clients(self, worker: Worker) -> None:
        """Answer gateways and operators, and follow the revocations, until cancelled."""
        self._apis = (GatewayApi(GatewayService(worker)), OperatorApi(worker))
        while True:
            self._access.set_revoked_serials(worker.tracker.view.control.revoked_serials)
            await worker.tracker.status_changed.wait()

    def _get_apis(self) -> tuple[GatewayApi, OperatorApi]:
        if self._apis is None:
            raise UnavailableError("the replica is catching up")
        return self._apis

    async def _handle_gateway_post(self, request: web.Request) -> web.StreamResponse:
        return await self._get_apis()[0].handle_post(request, self._access.get_identity(request))

    async def _handle_gateway_stream(self, request: web.Request) -> web.StreamResponse:
        return await self._get_apis()[0].handle_stream(request, self._access.get_identity(request))

    async def _handle_operation(self, endpoint: Endpoint[Any, Any], request: web.Request) -> web.Response:
        return await self._get_apis()[1].handle_request(endpoint, request)

    @web.middleware
    async def _guard_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        is_gateway_path = request.path.startswith(GATEWAY_PATH)
        try:
            self._access.authorize_request(request)
            return await handler(request)
        except AccessDeniedError as error:
            if is_gateway_path:
                return build_gateway_response(Rejected(ErrorCode.FORBIDDEN, str(error)), 403)
            return _build_error_response(error, 403)
        except InputError as error:
            return _build_error_response(error, 400)
        except (UnavailableError, ConnectionError, TimeoutError) as error:
            if is_gateway_path:
                return build_gateway_response(Retry(RetryCause.UNAVAILABLE, RETRY_AFTER_S), 503)
            return _build_error_response(error, 503)


def _build_error_response(error: Exception, status: int) -> web.Response:
    return web.json_response(body=msgspec.json.encode(ErrorBody(str(error))), status=status)


async def _handle_openapi(_: web.Request) -> web.Response:
    return web.json_response(body=msgspec.json.encode(build_openapi_description()))
