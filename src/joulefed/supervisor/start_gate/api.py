"""The supervisor's HTTP API."""

import asyncio
import contextlib
import secrets
from functools import cache
from typing import Any, TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from joulefed import __version__
from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import GATE_STATUS_PATH
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.membership import Membership
from joulefed.runtime.tasks import wait_for_first
from joulefed.storage.blobs import LocalBlobStore
from joulefed.storage.local_replica import LocalReplica
from joulefed.storage.peer_api import ReadApi
from joulefed.supervisor.start_gate.client import (
    FIRST_RELEASE,
    GRANT_PATH,
    ISSUE_TOKEN_PATH,
    MEMBERS_PATH,
    POSITION_PATH,
    RELEASE_HEADER,
    TAKE_TOKEN_PATH,
    VOUCH_PATH,
    Grant,
    TokenReply,
)
from joulefed.supervisor.start_gate.driver import GateDriver
from joulefed.supervisor.start_gate.etcd_driver import EtcdGateDriver, build_position_report
from joulefed.supervisor.start_gate.gate import Event, Phase, Signal, store_stop_token, take_stop_token
from joulefed.supervisor.start_gate.revocations import collect_revoked_serials
from joulefed.tls import parse_identity

MAX_REQUEST_BYTES = 2**16
REVOCATION_READ_TIMEOUT_S = 1.0
BodyT = TypeVar("BodyT")


class GateApi:
    def __init__(self, driver: GateDriver) -> None:
        self._driver = driver
        self._collected_serials: set[str] = set()  # Revoked, perhaps without the driver's knowledge.

    def build_application(self) -> web.Application:
        application = web.Application(client_max_size=MAX_REQUEST_BYTES)
        application.router.add_get(GATE_STATUS_PATH, self._handle_status)
        application.router.add_post(POSITION_PATH, self._handle_position)
        application.router.add_post(GRANT_PATH, self._handle_grant)
        application.router.add_post(VOUCH_PATH, self._handle_vouch)
        application.router.add_post(ISSUE_TOKEN_PATH, self._handle_token_issue)
        application.router.add_post(TAKE_TOKEN_PATH, self._handle_token_take)
        application.router.add_post(MEMBERS_PATH, self._handle_members)
        # A peer's workers wait for these blobs, which must not depend on this replica's etcd.
        for route in ReadApi(cache(self._open_partition)).get_routes():
            application.router.add_route(route.method, route.path, self._restrict_to_replicas(route.handler))
        return application

    def _open_partition(self, partition: int) -> LocalReplica:
        config = self._driver.config
        return LocalReplica(config.name, LocalBlobStore(config.data_directory, partition))

    def _restrict_to_replicas(self, handler: Any) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            self.authorize_request(request, Role.REPLICA)
            response: web.StreamResponse = await handler(request)
            return response

        return handle_request

    async def _handle_status(self, request: web.Request) -> web.Response:
        roles = (Role.REPLICA, Role.OPERATOR, Role.READ_ONLY)
        # A replica's probe must not wait for etcd. `replica remove` waits until each supervisor knows of it.
        is_client = self.authorize_request(request, *roles).role is not Role.REPLICA
        if is_client:
            if self._driver.state.phase is Phase.SERVING:
                await wait_for_first(self._read_revocations(), self._ask_peers(REVOCATION_READ_TIMEOUT_S / 2))
            else:
                await self._ask_peers(0.0)
            self.authorize_request(request, *roles)
        return _build_response(self._driver.build_status())

    async def _ask_peers(self, delay_s: float) -> None:
        """Return even if none answers, because the status must explain an outage."""
        await asyncio.sleep(delay_s)
        self._collected_serials.update(
            await collect_revoked_serials(
                self._driver.config, self._driver.peers, REVOCATION_READ_TIMEOUT_S / 2
            )
        )

    async def _read_revocations(self) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                await self._driver.read_metadata()
                return
            await asyncio.sleep(REVOCATION_READ_TIMEOUT_S / 20)

    async def _handle_members(self, request: web.Request) -> web.Response:
        self.authorize_request(request, Role.REPLICA)
        self._driver.adopt_membership(await read_body(request, Membership))
        return await self._handle_status(request)

    async def _handle_position(self, request: web.Request) -> web.Response:
        self.authorize_request(request, Role.REPLICA)
        self._submit_event(Signal.POSITION_REQUESTED, self._driver.state.generation)
        return _build_response(build_position_report(self._driver))

    async def _handle_grant(self, request: web.Request) -> web.Response:
        self.authorize_request(request, Role.REPLICA)
        grant = await read_body(request, Grant)
        self._submit_event(grant.event, grant.generation)
        return await self._handle_status(request)

    async def _handle_token_issue(self, request: web.Request) -> web.Response:
        # The holder draws the token, so a delayed copy of this request can only store one that no disk has.
        name = self.authorize_request(request, Role.REPLICA).name
        self._driver.state = store_stop_token(self._driver.state, name, secrets.randbits(63))
        return _build_response(TokenReply(dict(self._driver.state.stop_tokens).get(name)))

    async def _handle_token_take(self, request: web.Request) -> web.Response:
        name = self.authorize_request(request, Role.REPLICA).name
        self._driver.state, token = take_stop_token(self._driver.state, name)
        return _build_response(TokenReply(token))

    async def _handle_vouch(self, request: web.Request) -> web.Response:
        # Without a quorum the revocation list may be outdated, so an operator's certificate is not enough.
        name = self._driver.config.name
        if self.authorize_request(request, Role.REPLICA).name != name:
            raise web.HTTPForbidden(text=f"only the certificate of {name} can vouch for its disk")
        if releases := self._driver.other_releases:
            raise web.HTTPConflict(text=self._driver.describe_mixed_releases(releases))
        if isinstance(self._driver, EtcdGateDriver) and (
            objection := await self._driver.find_vouch_objection()
        ):
            raise web.HTTPConflict(text=f"cannot vouch for {name}: {objection}")
        self._submit_event(Signal.VOUCHED, self._driver.state.generation)
        return await self._handle_status(request)

    def authorize_request(self, request: web.Request, *roles: Role) -> Identity:
        if (certificate := request.get_extra_info("peercert")) is None:
            raise web.HTTPServiceUnavailable(text="the connection has ended")
        identity = parse_identity(certificate)
        if identity.role is Role.REPLICA and identity.name in self._driver.membership.removed_names:
            if request.path != GATE_STATUS_PATH:  # The status tells it of its removal.
                raise web.HTTPForbidden(text=f"{identity.name} was removed from the cluster")
        elif identity.serial in self._driver.revoked_serials or identity.serial in self._collected_serials:
            raise web.HTTPForbidden(text=f"the certificate with serial={identity.serial} is revoked")
        if identity.role not in roles:
            raise web.HTTPForbidden(text=f"role={identity.role} cannot call {request.path}")
        release = request.headers.get(RELEASE_HEADER, FIRST_RELEASE)
        if (
            identity.role is Role.REPLICA
            and release != __version__
            and request.path.startswith(GATE_STATUS_PATH)
        ):
            raise web.HTTPConflict(text=self._driver.describe_mixed_releases({identity.name: release}))
        return identity

    def _submit_event(self, event: Event, generation: int) -> None:
        if not self._driver.submit_event(event, generation):
            phase, detail = self._driver.state.phase, self._driver.detail
            raise web.HTTPConflict(text=f"the request does not apply in state={phase}: {detail}")


async def read_body(request: web.Request, body_type: type[BodyT]) -> BodyT:
    try:
        return msgspec.json.decode(await request.read(), type=body_type)
    except (msgspec.DecodeError, RecursionError) as error:
        raise web.HTTPBadRequest(text=str(error)) from error


def _build_response(body: msgspec.Struct) -> web.Response:
    return web.json_response(body=msgspec.json.encode(body))
