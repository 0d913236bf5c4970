"""When the member list takes its next step. This module performs no I/O.

`protocol/membership.py` describes the states. An operator's command only takes the first step. Every serving
supervisor then proposes the next one with a swap, so a change goes on after any interruption.
"""

from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from joulefed.errors import InputError, UnavailableError, translate_errors
from joulefed.protocol.membership import (
    MAX_REPLICA_COUNT,
    Member,
    Membership,
    MemberState,
    ReplicaAddress,
    check_addresses,
    check_groups,
    is_majority,
)

MAX_GROWTH_STEP_COUNT = 3 * MAX_REPLICA_COUNT  # Bounds the move to etcd and three steps of each new member.

LEAVING_STATES = (MemberState.DRAINING, MemberState.REMOVING)


class MemberReport(NamedTuple):
    """What a reachable replica's supervisor says of itself."""

    is_waiting: bool  # Its etcd works, and waits at the start gate.
    stored_generation: int
    copied_generation: int  # Negative until its workers have caught up, and while its disk takes no writes.
    can_run_etcd: bool = True


Reports = Mapping[str, MemberReport]


def register_member(membership: Membership, address: ReplicaAddress) -> Membership:
    """Return the list with `address`; `membership` itself if it has that member already."""
    if any(member.address == address for member in membership.members):
        return membership
    if address.name in membership.removed_names:
        raise InputError(f"name={address.name!r} belonged to a removed replica, and is never used again")
    with translate_errors(ValueError, f"cannot add {address.name}"):
        voters = [*(member.address for member in membership.members), address]
        check_addresses(voters, membership.partition_count)
        check_groups(membership.groups, voters, membership.partition_count)
    if membership.is_storage_only(address.name):
        raise InputError(f"{address.name} is already a replica of a group")
    return membership.build_successor(members=(*membership.members, Member(address, MemberState.REGISTERED)))


def begin_removal(membership: Membership, name: str, reports: Reports) -> Membership:
    """Return the list in which `name` leaves; `membership` itself if it is leaving or has left."""
    member, changing = membership.find_member(name), membership.changing_member
    if member is None and name not in membership.removed_names:
        raise InputError(
            f"name={name!r} is not one of the replicas {[item.name for item in membership.members]}"
        )
    if member is None or member.state in LEAVING_STATES:
        return membership
    if member.state is MemberState.REGISTERED:
        return _delete_member(membership, name)
    if changing is not None and changing.name != name:
        raise InputError(
            f"{changing.name} is {changing.state}, and one replica changes at a time: "
            "wait for it, or remove it first"
        )
    remaining_names = set(membership.owner_names) - {name}
    is_active = member.state is MemberState.ACTIVE
    may_vote = is_active or (name in reports and not reports[name].is_waiting)
    if may_vote and len(remaining_names) < 2:
        # If only the leaving one of two etcd members learns that its removal committed, the other is stuck.
        raise InputError(f"removing {name} would leave fewer than two replicas: add another one first")
    if not is_majority(ready_names := select_copied(reports, 0) & remaining_names, remaining_names):
        raise InputError(
            f"removing {name} would lose the majority: {len(ready_names)} of the other "
            f"{len(remaining_names)} replicas are ready"
        )
    if not is_stored_on_majority(membership, reports):
        raise UnavailableError("too few replicas have stored the member list in their bundles")
    return _set_state(membership, name, MemberState.DRAINING if is_active else MemberState.REMOVING)


def choose_next_step(membership: Membership, reports: Reports) -> Membership | None:
    """Return the next generation, if it is due. Before one that deletes a member, its etcd member must go."""
    member, new_list = membership.changing_member, membership.storage_lists[1]
    ready_names, copied_names = select_copied(reports, 0), select_copied(reports, membership.generation)
    if member is not None and member.state is MemberState.DRAINING and not is_majority(ready_names, new_list):
        return _set_state(membership, member.name, MemberState.ACTIVE)  # Commits need it after all.
    if not is_stored_on_majority(membership, reports):
        return None
    if member is None:
        names = sorted(membership.select_names(MemberState.REGISTERED) & reports.keys())
        name = next((name for name in names if reports[name].is_waiting), None)
        return None if name is None else _set_state(membership, name, MemberState.ADDING)
    match member.state:
        case MemberState.ADDING if member.name in ready_names:
            return _set_state(membership, member.name, MemberState.COPYING)
        case MemberState.COPYING if member.name in copied_names and is_majority(copied_names, new_list):
            return _set_state(membership, member.name, MemberState.ACTIVE)
        case MemberState.DRAINING if is_majority(copied_names, new_list):
            return _set_state(membership, member.name, MemberState.REMOVING)
        case MemberState.REMOVING if is_majority(ready_names, new_list):
            return _delete_member(membership, member.name)
    return None


def list_awaited_members(membership: Membership, reports: Reports) -> list[str]:
    """Return who must answer before a machine that may be a resumed snapshot lets a replica join.

    The joining replica may have been removed since the snapshot, while a silent one joined the real cluster.
    """
    is_removal = membership.select_names(*LEAVING_STATES)
    if is_removal or not membership.can_be_outgrown:
        return []
    names = [name for name, report in reports.items() if report.stored_generation <= membership.generation]
    return sorted(membership.select_names(MemberState.REGISTERED).difference(names))


def is_stored_on_majority(membership: Membership, reports: Reports) -> bool:
    """Return whether the replicas would know `membership` after a power cut, when they cannot read etcd."""
    names = [name for name, report in reports.items() if report.stored_generation >= membership.generation]
    return is_majority(names, membership.owner_names)


def select_copied(reports: Reports, generation: int) -> set[str]:
    return {name for name, report in reports.items() if report.copied_generation >= generation}


def _set_state(membership: Membership, name: str, state: MemberState) -> Membership:
    members = (
        replace(member, state=state) if member.name == name else member for member in membership.members
    )
    return membership.build_successor(members=tuple(members))


def _delete_member(membership: Membership, name: str) -> Membership:
    members = tuple(member for member in membership.members if member.name != name)
    if membership.list_group_peers(name):  # It only ceases to be a voter.
        return membership.build_successor(members=members)
    successor = membership.build_successor(members=members, removed_names=membership.removed_names | {name})
    if len(membership.owner_names) == 1:  # `name` can still join a snapshot, whose lists must stay older.
        return replace(successor, generation=successor.generation + MAX_GROWTH_STEP_COUNT)
    return successor
