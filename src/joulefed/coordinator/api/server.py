"""A worker's TLS server. It serves its peers from the start, and clients once it has caught up."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from typing import Any
from weakref import WeakSet

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from joulefed.client.calls import OutdatedCommandError, RevocationsPendingError
from joulefed.config import ReplicaConfig
from joulefed.coordinator.api.access import AccessControl, AccessDeniedError
from joulefed.coordinator.api.gateway.forwarding import UNAVAILABLE_REPLY
from joulefed.coordinator.api.gateway.http import GatewayApi, build_gateway_response
from joulefed.coordinator.api.gateway.link_pacing import LinkPacer
from joulefed.coordinator.api.gateway.replies import ReplyCallback
from joulefed.coordinator.api.gateway.report_intake import ReportIntake
from joulefed.coordinator.api.gateway.service import GatewayService
from joulefed.coordinator.api.gateway.stream import ForwardingStream, GatewayStream, RefusedStream
from joulefed.coordinator.api.operator.http import OPERATIONS, OperatorApi
from joulefed.coordinator.api.operator.openapi import build_openapi_description
from joulefed.coordinator.api.preconditions import build_error_response, read_generation
from joulefed.coordinator.api.renewals import RenewalSender
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, get_head_key
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.errors import InputError, JoulefedError, UnavailableError, translate_errors
from joulefed.protocol.endpoints import GATEWAY_PATH, STREAM_PROTOCOL_NAME, Endpoint
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.membership import Membership
from joulefed.protocol.messages import Rejected, Retry
from joulefed.protocol.operator import GatewayGenerations
from joulefed.protocol.outcomes import ErrorCode
from joulefed.protocol.streams import HANDSHAKE_TIMEOUT_S, PEER_PROTOCOL_NAME
from joulefed.runtime.tls_acceptor import HandshakeQueue, TlsAcceptor
from joulefed.runtime.tls_server import TlsTransport
from joulefed.storage.metadata import MEMBERS_KEY
from joulefed.tls import VERIFY_NO_CHECK_TIME, create_server_context, has_expired

EXPIRED_STREAM_TIMEOUT_S = 60.0
MAX_JSON_BYTES = 2**20
STREAM_ROLES = {STREAM_PROTOCOL_NAME: Role.GATEWAY, PEER_PROTOCOL_NAME: Role.REPLICA}  # By ALPN protocol.


class Server:
    def __init__(
        self, access: AccessControl, pacer: LinkPacer | None = None, handshakes: HandshakeQueue | None = None
    ) -> None:
        self._handshakes = handshakes
        self._access = access
        self._acceptors: list[TlsAcceptor] = []  # One for each port.
        self._renewals = RenewalSender()
        self._pacer = pacer or LinkPacer()
        self._intake = ReportIntake(
            lambda: self._apis is None or self._apis[0].service.has_room_for_reports()
        )
        self._gateway_streams: WeakSet[GatewayStream] = WeakSet()
        self._gateway_generations = GatewayGenerations({})
        self._membership: Membership | None = None
        self._apis: tuple[GatewayApi, OperatorApi] | None = None

    async def start_listening(
        self, config: ReplicaConfig, partition: int, peer_routes: Sequence[web.RouteDef]
    ) -> None:
        app = web.Application(middlewares=[self._guard_request], client_max_size=MAX_JSON_BYTES)
        app.router.add_post(GATEWAY_PATH, self._handle_gateway_post)
        app.router.add_get("/openapi.json", _handle_openapi)
        for endpoint in OPERATIONS:
            app.router.add_route(endpoint.method, endpoint.path, partial(self._handle_operation, endpoint))
        app.add_routes(peer_routes)
        # Without decompression, Content-Length bounds the size of a body.
        runner = web.AppRunner(app, access_log=None, auto_decompress=False)
        await runner.setup()

        def create_protocol(transport: TlsTransport) -> asyncio.Protocol | GatewayStream:
            role = STREAM_ROLES.get(transport.get_extra_info("ssl_object").selected_alpn_protocol())
            if has_expired(transport.get_extra_info("peercert")):
                return self._handle_expired_connection(transport, role)
            if role:
                return self._create_stream(transport, role)
            assert runner.server is not None
            return runner.server()

        host, port = config.bind_host, config.address.get_worker_port(partition)
        context = create_server_context(config.tls, [*STREAM_ROLES, "http/1.1"])
        context.verify_flags |= VERIFY_NO_CHECK_TIME
        acceptor = TlsAcceptor(
            context, create_protocol, HANDSHAKE_TIMEOUT_S, STREAM_PROTOCOL_NAME, self._handshakes
        )
        self._acceptors.append(acceptor)
        with translate_errors(OSError, f"cannot listen on {host}:{port}", JoulefedError):
            await acceptor.start_listening(host, port)

    async def serve_clients(self, worker: Worker) -> None:
        """Answer gateways and operators, and follow revocations and ownership, until cancelled."""
        service = GatewayService(worker, self._renewals.have_same_key, self._pacer)
        self._membership = worker.cluster_membership
        self._apis = (GatewayApi(service, self._pacer), OperatorApi(worker, self._gateway_generations))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._renewals.send_renewals(worker.tracker, worker.blobs.read_blob))
            tasks.create_task(service.uploads.run_admission())
            tasks.create_task(service.gap_detector.monitor_clock())
            await self._follow_view(worker, service)

    async def _follow_view(self, worker: Worker, service: GatewayService) -> None:
        revisions = None
        while True:
            view = worker.tracker.view
            if revisions != (revisions := view.select_revisions(CONTROL_KEY, MEMBERS_KEY)):
                self._access.set_revoked_serials(view.control.revoked_serials, worker.cluster_membership)
                self._access.is_restricted_to_members = view.control.awaits_revocations
                self._renewals.has_changes.set()
                self._membership = worker.cluster_membership
                for stream in list(self._gateway_streams):
                    stream.send_newer_membership(worker.cluster_membership)
            service.forwarder.follow_owner()
            await worker.tracker.wait_for_change(
                worker.tracker.view, ROUND_KEY, CONTROL_KEY, MEMBERS_KEY, get_head_key(worker.index)
            )

    def _get_apis(self) -> tuple[GatewayApi, OperatorApi]:
        if self._apis is None:
            raise UnavailableError("the replica is catching up")
        return self._apis

    async def _handle_gateway_post(self, request: web.Request) -> web.StreamResponse:
        if self._is_behind(read_generation(request)):
            raise UnavailableError("the replica's member list is older than the gateway's")
        return await self._get_apis()[0].handle_post(request, self._access.get_identity(request.transport))

    def _create_stream(self, transport: asyncio.Transport, role: Role) -> GatewayStream:
        try:
            sender = self._access.authorize_stream(transport, role)
        except AccessDeniedError as error:
            reply: Rejected | Retry = Rejected(ErrorCode.FORBIDDEN, str(error))
            with suppress(AccessDeniedError):
                if self._access.get_identity(transport).role is role is Role.REPLICA:
                    reply = UNAVAILABLE_REPLY  # A removed replica passes it on to an unrevoked gateway.
            return RefusedStream(reply)
        stream_type = GatewayStream if role is Role.GATEWAY else ForwardingStream
        stream = stream_type(
            partial(self._submit_message, sender),
            partial(self._pacer.add_transfer, sender.serial),
            self._handle_probe,
        )
        self._renewals.add_stream(stream, sender.serial)
        if role is Role.GATEWAY:
            stream.farm_id = sender.farm_id
            stream.intake = self._intake
            self._gateway_streams.add(stream)
            self._pacer.streams.add(stream)
            # No gateway states generation 0.
            self._gateway_generations.farms.setdefault(sender.farm_id, {}).setdefault(sender.name, 0)
            stream.record_stored_generation = partial(self._record_generation, sender)
        return stream

    def _record_generation(self, sender: Identity, generation: int) -> None:
        self._gateway_generations.farms.setdefault(sender.farm_id, {})[sender.name] = generation

    def _handle_expired_connection(
        self, transport: TlsTransport, role: Role | None
    ) -> asyncio.Protocol | GatewayStream:
        """Return a protocol that ignores every message, and stays open only to carry a renewal."""
        stream, loop = GatewayStream(lambda *_: None, lambda _: None), asyncio.get_running_loop()
        if role is Role.GATEWAY and self._renewals.add_stream(
            stream, self._access.get_identity(transport).serial
        ):
            transport.ignore_expiry()
            loop.call_later(EXPIRED_STREAM_TIMEOUT_S, stream.abort_connection)
            return stream
        loop.call_soon(transport.abort)
        return asyncio.Protocol()

    def _handle_probe(self, stream: GatewayStream) -> None:
        if self._membership is not None and stream in self._gateway_streams:
            stream.send_newer_membership(self._membership)
        if self._apis is not None and not self._is_behind(stream.member_generation):
            self._apis[0].service.forwarder.handle_probe(stream)

    def _is_behind(self, generation: int) -> bool:
        """A pilot whose whole machine was taken back in time runs alone, and only its clients can tell."""
        return self._membership is not None and self._membership.generation < generation

    def _submit_message(
        self, sender: Identity, message: memoryview, send_reply: ReplyCallback, stream: GatewayStream
    ) -> None:
        if self._apis is None or self._is_behind(stream.member_generation):
            send_reply(UNAVAILABLE_REPLY)
        elif sender.role is Role.REPLICA:
            self._apis[0].service.submit_forwarded_message(message, send_reply)
        else:
            self._apis[0].service.record_clock_offset(sender, stream.clock_offset_s)
            self._apis[0].service.submit_message(sender, message, send_reply, stream)

    async def _handle_operation(self, endpoint: Endpoint[Any, Any], request: web.Request) -> web.Response:
        sender = self._access.get_identity(request.transport)
        return await self._get_apis()[1].handle_request(endpoint, request, sender)

    @web.middleware
    async def _guard_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        is_gateway_path = request.path.startswith(GATEWAY_PATH)
        try:
            self._access.authorize_request(request)
            return await handler(request)
        except AccessDeniedError as error:
            if is_gateway_path:
                return build_gateway_response(Rejected(ErrorCode.FORBIDDEN, str(error)), 403)
            return build_error_response(error, 403)
        except RevocationsPendingError as error:
            return build_error_response(error, HTTPStatus.LOCKED)
        except OutdatedCommandError as error:
            return build_error_response(error, HTTPStatus.PRECONDITION_FAILED)
        except web.HTTPRequestEntityTooLarge as error:
            return build_error_response(InputError(error.text), error.status)
        except InputError as error:
            return build_error_response(error, 400)
        except (UnavailableError, ConnectionError, TimeoutError) as error:
            if is_gateway_path:
                return build_gateway_response(UNAVAILABLE_REPLY, 503)
            return build_error_response(error, 503)


async def _handle_openapi(_: web.Request) -> web.Response:
    return web.json_response(body=msgspec.json.encode(build_openapi_description()))
