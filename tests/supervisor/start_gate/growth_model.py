"""A finite model of a growing pilot, one gateway, and machines that return to a snapshot, bundle included.

The other models keep each bundle, so their replicas always know their peers. Here the machines of an earlier
list form a cluster of their own, which loses whatever it acknowledges. The operator adds and removes replicas
in any order. The gateway has connected once, and connects again at any time, or never.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from joulefed.deployment.members import CHECKED_REMOVAL_STATES, LEAVING_STATES, needs_informed_gateways
from joulefed.errors import JoulefedError
from joulefed.protocol.membership import (
    Member,
    Membership,
    MemberState,
    ReplicaAddress,
    count_required_witnesses,
)
from joulefed.supervisor.members import steps
from tests.supervisor.start_gate.gate_model import LostWriteError

PILOT = Membership(partition_count=1, members=(Member(ReplicaAddress("0", "0", 1)),))


class World(NamedTuple):
    """Every generation is 0, because only their order matters."""

    membership: Membership = PILOT
    bundle_names: frozenset[str] = frozenset("0")
    gateway_names: frozenset[str] = frozenset("0")
    is_gateway_current: bool = True
    snapshot: Membership | None = None  # Only while the gateway has no newer list.


@dataclass
class GrowthModel:
    """With both flags False, it has the rules of release 0.3.0."""

    name_count: int
    waits_for_gateways: bool = True
    waits_for_registered_members: bool = True

    def explore_states(self) -> int:
        """Return the number of reachable states. Raise LostWriteError if one can lose a write."""
        visited, queue = {World()}, [World()]
        while queue:
            self._return_to_snapshot(world := queue.pop())
            queue += (successors := set(self._run_steps(world)) - visited)
            visited |= successors
        return len(visited)

    def _return_to_snapshot(self, world: World) -> None:
        if (snapshot := world.snapshot) is None:
            return
        old_names, active_names = {item.name for item in snapshot.addresses}, world.membership.owner_names
        if self.waits_for_registered_members and snapshot.can_be_outgrown:
            old_names |= {member.name for member in snapshot.members if member.name in active_names}
        # A machine that is no longer active may have any disk.
        if 2 * len(old_names & set(active_names)) < len(active_names) or len(old_names) == 1 < len(
            active_names
        ):
            raise LostWriteError(f"{sorted(old_names)} answer the gateway alone in {world}")

    def _run_steps(self, world: World) -> Iterator[World]:
        membership = world.membership
        names = frozenset(member.name for member in membership.members)
        leaving_names = membership.select_names(*LEAVING_STATES)
        yield world._replace(snapshot=membership)
        yield World(membership, world.bundle_names, frozenset(item.name for item in membership.addresses))
        if (
            not self.waits_for_gateways
            or not needs_informed_gateways(
                len(names), len(world.bundle_names - leaving_names), len(membership.owner_names)
            )
            or count_required_witnesses(len(names)) <= len(world.gateway_names - leaving_names)
            or world.is_gateway_current
        ):
            for name in names - world.bundle_names:
                yield world._replace(bundle_names=world.bundle_names | {name})
        for following in self._list_successors(world):
            yield World(
                replace(following, generation=0),
                world.bundle_names - following.removed_names,
                world.gateway_names - following.removed_names,
                False,
                world.snapshot,
            )

    def _list_successors(self, world: World) -> Iterator[Membership]:
        membership, bundle_names = world.membership, world.bundle_names
        if (index := len(membership.members) + len(membership.removed_names)) < self.name_count:
            yield steps.register_member(membership, ReplicaAddress(str(index), str(index), 1))
        reports = {item.name: steps.MemberReport(False, 0, 0) for item in membership.addresses}
        for member in membership.members:
            has_started = member.state is MemberState.REGISTERED and member.name in bundle_names
            waiting = {member.name: steps.MemberReport(True, 0, -1)} if has_started else {}
            if following := steps.choose_next_step(membership, reports | waiting):
                yield following
            remaining_names = {other.name for other in membership.members} - {member.name}
            is_informed = world.is_gateway_current or len(
                world.gateway_names & remaining_names
            ) >= count_required_witnesses(len(remaining_names))
            if is_informed or member.state not in CHECKED_REMOVAL_STATES or not self.waits_for_gateways:
                with suppress(JoulefedError):
                    yield steps.begin_removal(membership, member.name, reports)
