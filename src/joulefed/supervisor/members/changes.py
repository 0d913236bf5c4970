"""The I/O of a change of members: the operator's requests, and the steps that follow them."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from functools import partial
from http import HTTPStatus
from typing import Any, NoReturn

import msgspec
from aiohttp import web
from msgspec.structs import replace

from joulefed.client.calls import RevocationsPendingError
from joulefed.coordinator.api.access import AccessDeniedError, require_unrevoked
from joulefed.coordinator.api.preconditions import (
    build_error_response,
    check_generation,
    read_generation,
    require_connection,
)
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, Control, decode_stored, parse_view
from joulefed.errors import InputError, UnavailableError, translate_errors
from joulefed.protocol import endpoints
from joulefed.protocol.endpoints import Endpoint
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import Membership
from joulefed.protocol.operator import GroupDrain, NewGroup, NewReplica, ReplicaRemoval, ReplicaReplacement
from joulefed.storage.etcd_store import EtcdStore
from joulefed.storage.metadata import Snapshot, parse_membership, swap_membership
from joulefed.storage.pilot_marker import MAX_CLOCK_GAP_S, ClockGapDetector, compute_clock_offset
from joulefed.supervisor.etcd.admin import remove_etcd_member, require_current_majority, take_leadership_from
from joulefed.supervisor.etcd.executable import find_etcd
from joulefed.supervisor.members import mover, moves, steps, voters
from joulefed.supervisor.members.mover import Mover
from joulefed.supervisor.start_gate.api import GateApi
from joulefed.supervisor.start_gate.client import PeerStatuses
from joulefed.supervisor.start_gate.driver import GateDriver
from joulefed.supervisor.start_gate.gate import Phase
from joulefed.tls import create_client_context

STEP_INTERVAL_S = 0.5
GAP_DETAIL = "after a gap in its clock, this machine could be a resumed snapshot, so no replica joins yet"


def _add_certificates(
    membership: Membership, following: Membership, certificates: Iterable[tuple[str, str]]
) -> Membership:
    """Return `following`, unless it is `membership`, with the certificates that a removal will revoke."""
    if following is membership:
        return membership
    return replace(following, certificates=membership.certificates.union(certificates))


class MemberChanges:
    def __init__(self, driver: GateDriver, api: GateApi, detector: ClockGapDetector) -> None:
        self._driver = driver
        self._api = api
        self._detector = detector
        self._mover = Mover(driver.config.time_scale)

    def get_routes(self) -> list[web.RouteDef]:
        builders: dict[Endpoint[Any, Membership], Callable[[Membership, Any], Awaitable[Membership]]] = {
            endpoints.ADD_REPLICA: self._build_addition,
            endpoints.REMOVE_REPLICA: self._build_removal,
            endpoints.REPLACE_REPLICA: self._build_replacement,
            endpoints.ADD_GROUP: self._build_group_addition,
            endpoints.DRAIN_GROUP: self._build_drain,
        }
        return [
            web.post(endpoint.path, partial(self._handle_request, endpoint, build_successor))
            for endpoint, build_successor in builders.items()
        ]

    async def run_steps(self) -> NoReturn:
        while True:
            await asyncio.sleep(STEP_INTERVAL_S)
            membership = self._driver.membership
            if not membership.is_changing_groups and len(membership.owner_names) == len(membership.members):
                self._clear_gap_detail()
                self._driver.membership_changed.clear()
                await self._driver.membership_changed.wait()
            elif isinstance(self._driver.store, EtcdStore):  # A pilot first moves to etcd.
                with contextlib.suppress(UnavailableError):
                    await self._take_step(self._driver.store)

    async def _take_step(self, store: EtcdStore) -> None:
        snapshot, membership = await self._read_membership()
        names = mover.list_awaited_names(membership)
        if membership.planned_voters or not membership.groups:
            names.update(member.name for member in membership.members)
        statuses = await self._collect_statuses(membership, names)
        expected = None
        if membership.groups:
            following = self._mover.choose_step(snapshot, membership, statuses.reports)
            if membership.changing_member is None:
                expected = mover.select_step_revisions(snapshot, membership)
        elif self._must_wait_for_members(membership, statuses):
            return
        else:
            following = steps.choose_next_step(membership, statuses.reports)
        if following is None:
            return
        for address in membership.addresses:
            if following.find_member(address.name) is None:
                context = create_client_context(self._driver.config.tls)
                await require_current_majority(following.addresses, context)  # Reports lag by seconds.
                await take_leadership_from(store, address, context)
                await remove_etcd_member(store, address)
        await self._commit_membership(snapshot, following, expected)

    def _must_wait_for_members(self, membership: Membership, statuses: PeerStatuses) -> bool:
        """After a resumed snapshot, this machine's clock has either jumped, or is behind that of a peer."""
        offsets_s = (compute_clock_offset(reply.unix_time_s) for reply in statuses.replies.values())
        has_gap = self._detector.has_gap_in_growth() or max(offsets_s) > MAX_CLOCK_GAP_S
        names = steps.list_awaited_members(membership, statuses.reports) if has_gap else []
        if names:
            self._driver.set_detail(f"{GAP_DETAIL}: start or remove {' and '.join(names)}")
        else:
            self._clear_gap_detail()
        return bool(names)

    def _clear_gap_detail(self) -> None:
        if self._driver.detail.startswith(GAP_DETAIL):
            self._driver.set_detail("")

    async def _handle_request(
        self,
        endpoint: Endpoint[Any, Membership],
        build_successor: Callable[[Membership, Any], Awaitable[Membership]],
        request: web.Request,
    ) -> web.Response:
        try:
            sender = self._api.authorize_request(request, Role.OPERATOR)
            parameters = msgspec.json.decode(await request.read(), type=endpoint.parameters_type)
            snapshot, membership = await self._read_membership()
            self._api.authorize_request(request, Role.OPERATOR)  # The read has updated the revocations.
            # This also ends an attempt that has timed out, if any change has been made since.
            if outdated_reply := check_generation(read_generation(request), membership):
                return outdated_reply
            if decode_stored(snapshot[CONTROL_KEY].value, Control).awaits_revocations:
                return build_error_response(RevocationsPendingError(), HTTPStatus.LOCKED)
            following = await build_successor(membership, parameters)  # It can take seconds.
            control = (await self._driver.read_metadata())[CONTROL_KEY]
            require_unrevoked(sender, decode_stored(control.value, Control).revoked_serials)
            if following is not membership:
                require_connection(request)
                await self._commit_membership(snapshot, following, {CONTROL_KEY: control.revision})
        except web.HTTPClientError as error:
            return build_error_response(InputError(error.text), error.status)
        except AccessDeniedError as error:
            return build_error_response(error, HTTPStatus.FORBIDDEN)
        except (msgspec.DecodeError, RecursionError, InputError, UnavailableError) as error:
            status = 503 if isinstance(error, UnavailableError) else 400
            return build_error_response(error, status)
        return web.json_response(body=msgspec.json.encode(following))

    async def _build_addition(self, membership: Membership, replica: NewReplica) -> Membership:
        with translate_errors(InputError, f"{self._driver.config.name} needs etcd before it can have a peer"):
            await asyncio.to_thread(find_etcd, self._driver.config.etcd_executable)
        following = steps.register_member(membership, replica.address)
        return await self._plan_voters(membership, following, [replica])

    async def _build_removal(self, membership: Membership, removal: ReplicaRemoval) -> Membership:
        if membership.groups:
            following = moves.remove_spare(membership, removal.name)
            following = await self._plan_voters(membership, following, leaving_name=removal.name)
        else:
            statuses = await self._collect_statuses(membership)
            following = steps.begin_removal(membership, removal.name, statuses.reports)
        return _add_certificates(
            membership, following, ((removal.name, serial) for serial in removal.serials)
        )

    async def _build_replacement(self, membership: Membership, replacement: ReplicaReplacement) -> Membership:
        following = moves.replace_replica(membership, replacement.name, replacement.successor.address)
        following = await self._plan_voters(membership, following, [replacement.successor], replacement.name)
        return _add_certificates(membership, following, replacement.certificates)

    async def _build_group_addition(self, membership: Membership, group: NewGroup) -> Membership:
        addresses = [replica.address for replica in group.replicas]
        following = moves.add_group(membership, addresses, self._list_loads(membership))
        return await self._plan_voters(membership, following, group.replicas)

    async def _build_drain(self, membership: Membership, drain: GroupDrain) -> Membership:
        following = moves.drain_group(membership, drain.name, self._list_loads(membership), drain.lost_name)
        following = await self._plan_voters(membership, following)
        return _add_certificates(membership, following, drain.certificates)

    async def _plan_voters(
        self,
        membership: Membership,
        following: Membership,
        new_replicas: Iterable[NewReplica] = (),
        leaving_name: str = "",
    ) -> Membership:
        if following is membership or not following.groups:
            return following
        statuses = await self._collect_statuses(membership)
        zones = {replica.name: replica.zone for replica in new_replicas if replica.zone}
        for status in statuses.replies.values():
            zones |= status.zones or {}
        return voters.plan_voters(membership, following, zones, statuses.reports, leaving_name)

    def _list_loads(self, membership: Membership) -> list[int]:
        """Return each partition's sensors, plus one, so that empty partitions spread too."""
        heads = parse_view(self._driver.snapshot).heads
        return [1 + head.sensor_count for head in heads[: membership.partition_count]]

    async def _read_membership(self) -> tuple[Snapshot, Membership]:
        driver = self._driver
        if driver.state.phase is not Phase.SERVING or ROUND_KEY not in (
            snapshot := await driver.read_metadata()
        ):
            raise UnavailableError(f"{driver.config.name} is not ready")
        membership = parse_membership(snapshot) or driver.config.seed_membership
        if driver.config.name not in membership.owner_names:
            raise UnavailableError(f"{driver.config.name} is not an active member")
        return snapshot, membership

    async def _collect_statuses(
        self, membership: Membership, names: Collection[str] | None = None
    ) -> PeerStatuses:
        """Return this replica's, and those of `names`, or else of all replicas."""
        own_address = self._driver.config.address
        addresses = (item.address for item in membership.all_members if names is None or item.name in names)
        statuses = await self._driver.poll_peers(
            [item for item in addresses if item.name != own_address.name]
        )
        statuses.replies[own_address] = self._driver.build_status()
        return statuses

    async def _commit_membership(
        self, snapshot: Snapshot, membership: Membership, expected: Mapping[str, int] | None = None
    ) -> None:
        if not await swap_membership(self._driver.store, snapshot, membership, expected):
            raise UnavailableError("the member list or `control` has changed meanwhile")
        self._driver.adopt_membership(membership)
