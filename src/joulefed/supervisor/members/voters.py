"""Which replicas of a cluster with groups run etcd, and when that changes. This module performs no I/O.

Each command that changes the machines also stores `planned_voters`. Any voter then begins one addition or
removal at a time, which `steps.py` completes as in a cluster without groups. A replica of a group keeps its
name and its partitions when it becomes a voter or ceases to be one. It restarts, so the rest of its group
must be ready. Any other voter is a spare, which is registered and removed.

A move copies only while no voter changes, because the voters can be its source or its target.
journal/voters.md has the argument for safety.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress

from msgspec.structs import replace

from joulefed.errors import InputError, UnavailableError
from joulefed.protocol.membership import MAX_REPLICA_COUNT, Group, Member, Membership, MemberState
from joulefed.supervisor.members import steps
from joulefed.supervisor.members.steps import Reports, select_copied

VOTER_COUNT = 5  # So that no two failures stop more than one group.
MAX_COLOCATED_VOTER_COUNT = VOTER_COUNT // 2  # The others are a majority without one zone or one group.


def choose_voters(
    current_names: Collection[str],
    groups: Sequence[Group],
    zones: Mapping[str, str],
    fixed_names: Collection[str] = (),
) -> set[str]:
    """Return `current_names`, with the fewest changes that spread five voters over the zones and `groups`.

    Those in no group, and those in `fixed_names`, keep their role. A replica without a zone has its own.
    """
    group_names = {address.name: group.name for group in groups for address in group.replicas}
    candidates = [name for name in group_names if name not in fixed_names]
    voters = set(current_names)

    def count_neighbors(name: str) -> tuple[int, int, int]:
        others = voters - {name}
        zone_count = sum(name in zones and zones.get(other) == zones[name] for other in others)
        group_count = sum(group_names.get(other) == group_names[name] for other in others)
        return max(zone_count, group_count), zone_count, group_count

    def count_excess(names: set[str]) -> list[int]:
        counters = (Counter(item[name] for name in names if name in item) for item in (zones, group_names))
        return [
            sum(max(count - MAX_COLOCATED_VOTER_COUNT, 0) for count in item.values()) for item in counters
        ]

    while True:
        removable = [name for name in candidates if name in voters]
        addable = [name for name in candidates if name not in voters]
        if len(voters) < VOTER_COUNT and addable:
            voters.add(min(addable, key=count_neighbors))
        elif len(voters) > VOTER_COUNT and removable:
            voters.remove(max(removable, key=count_neighbors))
        else:
            exchanges = (voters - {leaving} | {joining} for leaving in removable for joining in addable)
            best = min((voters, *exchanges), key=count_excess)
            if best is voters:
                return voters
            voters = best


def plan_voters(
    previous: Membership,
    following: Membership,
    zones: Mapping[str, str],
    reports: Reports,
    leaving_name: str = "",
) -> Membership:
    """Return `following`, the result of a command on `previous`, with the voters for its last groups."""
    groups = following.lasting_groups
    grouped_names = {name for group in groups for name in group.replica_names}
    known_names = {member.name for member in previous.all_members}
    staying_names = following.select_names(*set(MemberState) - set(steps.LEAVING_STATES))
    names = set(previous.planned_voters or staying_names) | (staying_names - known_names)
    names &= grouped_names | staying_names
    if leaving_name in names:  # Its successor takes its role, if that keeps the spread.
        names.remove(leaving_name)
        names |= grouped_names.difference(*(group.replica_names for group in previous.lasting_groups))

    # A replica that has yet to get its first partition may not have been started.
    serving_names = {name for group in previous.groups if group.partitions for name in group.replica_names}
    failed_names = (serving_names | set(previous.owner_names)) - select_copied(reports, 0)
    fixed_names = {name for name, report in reports.items() if not report.can_run_etcd}
    fixed_names |= failed_names - names
    for group in groups:
        fixed_names.update(
            name for name in group.replica_names if failed_names & group.replica_names - {name}
        )
    names = choose_voters(names, groups, zones, fixed_names)
    if len(names) < min(len(previous.owner_names), MAX_COLOCATED_VOTER_COUNT + 1):
        raise InputError(f"only {', '.join(sorted(names))} could run etcd: repair or add a replica first")
    is_unchanged = names == {member.name for member in following.members} == set(following.owner_names)
    return replace(following, planned_voters=frozenset() if is_unchanged else frozenset(names))


def choose_urgent_step(membership: Membership, reports: Reports, may_restart: bool) -> Membership | None:
    """Return the next generation if it goes on with a change, or begins the removal of a failed voter.

    The end of a removal restarts that replica, or else every etcd member, so it needs `may_restart`.
    """
    changing = membership.changing_member
    ready_names = select_copied(reports, 0)
    if membership.moves and membership.moves[0].is_copying:
        move, *later_moves = membership.moves
        if move.target is None and not ready_names.issuperset(_list_leaving_names(membership)):
            return membership.build_successor(moves=(replace(move, is_copying=False), *later_moves))
        return None
    for member in [changing] if changing else membership.members:
        is_needless = member.state is not MemberState.ACTIVE or member.name not in ready_names
        if is_needless and member.name in _list_leaving_names(membership):
            following = _begin_removal(membership, member.name, reports)
            if following is not None:
                return following
    following = steps.choose_next_step(membership, reports)
    if following and changing and changing.name in following.select_names(MemberState.REMOVING):
        is_failed_in_group = changing.name not in ready_names and membership.list_group_peers(changing.name)
        return following if may_restart or is_failed_in_group else None
    return following


def choose_planned_step(membership: Membership, reports: Reports) -> Membership | None:
    """Return the next generation if it restarts a ready replica, or ends the plan. Additions come first."""
    planned = membership.planned_voters
    if not planned or membership.changing_member or membership.moves:
        return None
    if not steps.is_stored_on_majority(membership, reports):
        return None
    joining = [item for item in membership.all_members if item.name in planned - set(membership.owner_names)]
    leaving_names = _list_leaving_names(membership)
    if not joining and not leaving_names:
        return membership.build_successor(planned_voters=frozenset())
    copied_names = select_copied(reports, membership.generation)  # Those have handed over what has moved.
    has_room = len(membership.members) < MAX_REPLICA_COUNT
    for member in joining if has_room else ():
        may_restart = membership.list_group_peers(member.name) | {member.name} <= copied_names
        if may_restart and reports[member.name].can_run_etcd and membership.is_storage_only(member.name):
            members = (*membership.members, Member(member.address, MemberState.ADDING))
            return membership.build_successor(members=members)
    for name in leaving_names if not (joining and has_room) else ():
        if membership.list_group_peers(name) | {name} <= copied_names:
            return _begin_removal(membership, name, reports)
    return None


def list_awaited_names(membership: Membership) -> set[str]:
    """Return the replicas whose role changes, and the others of their groups."""
    if not membership.planned_voters:
        return set()
    names = set(membership.planned_voters.symmetric_difference(membership.owner_names))
    return names.union(*map(membership.list_group_peers, names))


def _list_leaving_names(membership: Membership) -> list[str]:
    planned = membership.planned_voters
    return [member.name for member in membership.members if planned and member.name not in planned]


def _begin_removal(membership: Membership, name: str, reports: Reports) -> Membership | None:
    with suppress(InputError, UnavailableError):  # The others are not ready yet.
        following = steps.begin_removal(membership, name, reports)
        if following is not membership:
            return following
    return None
