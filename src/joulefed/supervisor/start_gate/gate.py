"""The start gate: when a replica may start its etcd member. This module performs no I/O.

etcd trusts its disk. A member that restarts from an old copy can help to elect a leader that lacks a
committed write, and one whose copy has an old list of voters can even elect itself. Nothing on a disk proves
that it is current, because a copy has the same content. A stopped member therefore starts only under one of
these rules. They are safe while fewer than half of the disks are damaged: old, empty or corrupt.

1. A majority committed a write of this replica without it, and so holds every committed write. If the
   disk has another list of voters than they have, the member is rebuilt.
2. All replicas reported their log positions with etcd stopped. A bare majority starts, chosen so that it can
   only elect a member with the newest log. Each peer reports again after the last one, because rule 4 could
   have restarted it in between. A disk counts as empty only if its data is absent or proven corrupt. While
   a position is unknown, or only a member that cannot run has the newest log, all wait.
3. The operator vouches for the disk, and no reachable peer shows that its start could lose a write.
4. The disk has the single-use tokens that peers issued when this replica last stopped, and have kept in
   memory since. With this replica they are a majority, so rule 1, which first voids the tokens at a majority,
   leaves too few.

`cluster bootstrap` and `cluster restore` write no log, only the disk's *origin*. At the first start, the
replica that collects the positions draws a random etcd cluster token for the disks of one origin. So no disk
of an earlier bootstrap or restore belongs to the new etcd cluster, however long its log is.
"""

from collections.abc import Collection, Mapping
from enum import Enum, StrEnum, auto
from itertools import combinations

import msgspec
from msgspec.structs import replace

from joulefed.protocol.membership import Membership, MemberState, count_required_witnesses, is_majority

MAX_FAILURE_COUNT = 2  # Consecutive failures of etcd after which rule 1 rebuilds the member.


class Phase(StrEnum):
    INSPECTING = "inspecting"  # Stopping etcd and the workers, then reading the log position.
    WAITING = "waiting"  # etcd is stopped until a rule holds.
    UNREADABLE = "unreadable"  # etcd does not run, and the data may be intact. It is kept.
    STARTING = "starting"  # etcd runs on its own data and catches up.
    JOINING = "joining"  # The member is removed, erased, added as a learner and promoted.
    SERVING = "serving"  # The workers run.
    REMOVED = "removed"  # The replica is no longer a member, and never will be again.


STOPPED_PHASES = (Phase.WAITING, Phase.UNREADABLE)
RUNNING_PHASES = (Phase.STARTING, Phase.SERVING)


class RaftPosition(msgspec.Struct, frozen=True):
    """The last entry of a member's Raft log, and the voters that the member knows."""

    cluster_id: int
    member_id: int
    voter_ids: frozenset[int]
    term: int
    index: int
    snapshot_index: int = 0  # As the leader, it sends its database to a member whose log ends earlier.
    # No release after 0.3.0 has run it. If 0.2.0 restored one backup twice, both clusters have the same ids.
    predates_upgrade: bool = False


class Disk(msgspec.Struct, frozen=True):
    """The result of an inspection, with etcd and the workers stopped."""

    position: RaftPosition | None = None  # None if the data is absent or proven corrupt, or `is_unknown`.
    origin: str | None = None  # From `cluster bootstrap` or `cluster restore`, until the first start.
    is_unknown: bool = False  # The data could not be read, and may have the newest log.
    can_start: bool = True  # False if etcd fails, and the machine may be the cause.
    origin_id: str = ""  # Random, from the command that wrote `origin`.
    founder_ids: frozenset[str] = frozenset()  # The `origin_id` of each disk that formed its etcd cluster.

    @property
    def is_empty(self) -> bool:
        """Whether only the lack of usable data keeps the member from starting."""
        return self.position is None and self.origin is None and not self.is_unknown and self.can_start


class Formation(msgspec.Struct, frozen=True):
    """The order to write the first log entries of the etcd cluster that `token` identifies."""

    token: str
    founder_ids: frozenset[str] = frozenset()


class IsolatedStart(msgspec.Struct, frozen=True):
    """Rule 2 for a member that must refuse the peers with these certificates until it has caught up."""

    serials: frozenset[str]


class Signal(Enum):
    EPOCH_COMMITTED = auto()  # Rule 1, and the disk has the current voters.
    REBUILD_PERMITTED = auto()  # Rule 1, and it does not.
    POSITION_REQUESTED = auto()
    START_GRANTED = auto()  # Rule 2.
    VOUCHED = auto()  # Rule 3.
    STOP_PROVEN = auto()  # Rule 4.
    EARLY_STOP_PROVEN = auto()  # Rule 4, for a stop before the workers had fetched the blobs.
    CAUGHT_UP = auto()
    ETCD_FAILED = auto()
    RESTART_NEEDED = auto()
    WORKER_EXITED = auto()
    REMOVED = auto()


Event = Disk | Formation | IsolatedStart | Signal


class GateState(msgspec.Struct, frozen=True):
    """`generation` changes with every transition, which voids each permission that is still in flight.

    Its initial value must differ from every value of the replica's earlier processes.
    """

    generation: int
    phase: Phase = Phase.INSPECTING
    disk: Disk = Disk()  # Only in `STOPPED_PHASES`.
    formation: Formation | None = None  # Only in INSPECTING.
    isolated_serials: frozenset[str] = frozenset()  # Only in STARTING.
    failure_count: int = 0
    is_disk_complete: bool = False  # It is known to have every blob that it ever acknowledged.
    stop_tokens: frozenset[tuple[str, int]] = frozenset()  # (peer name, token). Only while etcd runs.


def apply_event(state: GateState, event: Event, generation: int) -> GateState:
    """Return the state after `event`, whose cause began in `generation`; `state` itself if it is ignored."""
    if generation != state.generation or state.phase is Phase.REMOVED:
        return state
    same = replace(state, generation=generation + 1)
    reset = GateState(generation + 1, failure_count=state.failure_count)
    has_data = state.disk.position is not None
    match state.phase, event:
        case Phase.INSPECTING, Disk(can_start=False) as disk:
            return replace(reset, phase=Phase.UNREADABLE, disk=disk, failure_count=0)
        case Phase.INSPECTING, Disk(position=RaftPosition()) if state.is_disk_complete:
            # The operator vouched for the disk before the formation.
            return replace(reset, phase=Phase.STARTING, is_disk_complete=True)
        case Phase.INSPECTING, Disk() as disk:
            return replace(reset, phase=Phase.WAITING, disk=disk)
        case Phase.WAITING | Phase.UNREADABLE, Signal.POSITION_REQUESTED:
            return same
        case Phase.WAITING, Formation() as formation if state.disk.origin is not None:
            return replace(same, phase=Phase.INSPECTING, disk=Disk(), formation=formation)
        case Phase.WAITING, Signal.REBUILD_PERMITTED:
            return replace(reset, phase=Phase.JOINING, failure_count=0)
        case Phase.WAITING, Signal.EPOCH_COMMITTED if state.failure_count >= MAX_FAILURE_COUNT:
            return replace(reset, phase=Phase.JOINING, failure_count=0)
        case Phase.WAITING, Signal.EPOCH_COMMITTED | Signal.START_GRANTED | Signal.EARLY_STOP_PROVEN if (
            has_data
        ):
            return replace(reset, phase=Phase.STARTING)
        case Phase.WAITING, IsolatedStart(serials) if has_data:
            return replace(reset, phase=Phase.STARTING, isolated_serials=serials)
        case Phase.WAITING, Signal.VOUCHED | Signal.STOP_PROVEN if has_data:
            return replace(reset, phase=Phase.STARTING, is_disk_complete=True)
        case Phase.WAITING, Signal.VOUCHED if state.disk.origin is not None:
            return replace(same, is_disk_complete=True)
        case Phase.STARTING | Phase.SERVING, Signal.VOUCHED:
            return replace(same, phase=Phase.STARTING, is_disk_complete=True)
        case Phase.STARTING | Phase.JOINING, Signal.CAUGHT_UP:
            return replace(same, phase=Phase.SERVING, failure_count=0, isolated_serials=frozenset())
        case Phase.SERVING, Signal.WORKER_EXITED:
            # etcd never stopped, so it needs no new permission. The blobs need a new epoch.
            return replace(same, phase=Phase.STARTING)
        case Phase.STARTING | Phase.JOINING | Phase.SERVING, Signal.ETCD_FAILED:
            return replace(reset, failure_count=state.failure_count + 1)
        case Phase.INSPECTING | Phase.WAITING, Signal.RESTART_NEEDED:
            return replace(reset, failure_count=0)  # The failures may have had another cause than the data.
        case _, Signal.RESTART_NEEDED:
            return reset
        case _, Signal.REMOVED:
            return replace(reset, phase=Phase.REMOVED)
    return state


def store_stop_token(state: GateState, peer_name: str, token: int) -> GateState:
    """Return the state that holds `token` until its etcd member stops; `state` itself if it does not run."""
    if state.phase not in RUNNING_PHASES:
        return state
    return replace(state, stop_tokens=frozenset((dict(state.stop_tokens) | {peer_name: token}).items()))


def take_stop_token(state: GateState, peer_name: str) -> tuple[GateState, int | None]:
    """Return the state without the token of `peer_name`, and that token."""
    tokens = dict(state.stop_tokens)
    token = tokens.pop(peer_name, None)
    return replace(state, stop_tokens=frozenset(tokens.items())), token


def is_voter_majority(names: Collection[str], membership: Membership) -> bool:
    """Return whether `names` are a majority with or without the changing member, which may not vote."""
    all_names = [address.name for address in membership.addresses]
    return is_majority(names, all_names) or is_majority(names, membership.owner_names)


def are_enough_tokens(holder_count: int, membership: Membership) -> bool:
    return 2 * (1 + holder_count) > len(membership.addresses)


def has_current_voters(position: RaftPosition | None, cluster_id: int, voter_ids: frozenset[int]) -> bool:
    """Return whether rule 1 lets a member keep its data, given the cluster that committed without it."""
    return (
        position is not None
        and (position.cluster_id, position.voter_ids) == (cluster_id, voter_ids)
        and position.member_id in voter_ids
        and not position.predates_upgrade
    )


def may_remove_member(member_id: int, voter_ids: frozenset[int], membership: Membership) -> bool:
    """Keep two voters, and half of the members: to rule 2, a log with fewer predates a growth."""
    member_count = len(membership.addresses) - len(membership.select_names(MemberState.REMOVING))
    return member_id not in voter_ids or len(voter_ids) > max(2, count_required_witnesses(member_count))


def choose_founders(disks: Mapping[str, Disk], membership: Membership) -> list[str]:
    """Return the replicas that must first form a new etcd cluster: a majority that has never started.

    If an earlier formation reached only some of them, it is repeated. So before any of them starts, all have
    the log, and a copy of a disk from before the formation is only one damaged disk. Such a copy founds no
    second cluster with a replica that missed the first.
    """
    positions = _select_comparable_positions(disks, membership)
    if _has_unknown_disk(disks) or any(disks[name].origin is None for name in positions):
        return []
    candidates = {
        name: disk
        for name, disk in disks.items()
        if disk.can_start and not _is_used_origin(disk, disks.values())
    }
    for origin in {disk.origin for disk in candidates.values()} - {None}:
        names = [name for name, disk in candidates.items() if disk.origin == origin]
        if is_majority(names, membership.owner_names) and not positions.keys() >= set(names):
            return names
    return []


def list_starting_groups(disks: Mapping[str, Disk], membership: Membership) -> list[tuple[str, ...]]:
    """Return the groups that may start under rule 2, given every disk; the newest logs are first.

    The other groups are for when a member does not reach the others, such as behind a firewall. A group in
    which a member would copy another's database is the last resort: the copy could not show corruption.
    """
    positions = _select_comparable_positions(disks, membership)
    names = sorted(positions, key=lambda name: _get_log_end(positions[name]), reverse=True)
    # An active replica is a learner only in a rebuild, so it is one of the damaged. It cannot be elected.
    while names and names[0] in membership.owner_names and not _is_voter(positions[names[0]]):
        del names[0]
    if not names or _has_unknown_disk(disks):
        return []
    newest = positions[names[0]]
    voters = [name for name in names if positions[name].member_id in newest.voter_ids]
    groups = {
        group: [positions[name] for name in group]
        for group in combinations(voters, len(newest.voter_ids) // 2 + 1)
        if _has_log_of(positions[group[0]], newest)
    }
    for has_drawback in (_needs_snapshot, _can_elect_older_log):
        groups = {group: items for group, items in groups.items() if not has_drawback(items)} or groups
    return [group for group in groups if all(disks[name].can_start for name in group)]


def select_isolated_members(disks: Mapping[str, Disk], group: Collection[str]) -> set[str]:
    """Return those of a starting group that could elect an older log if they reached each other."""
    positions = {name: position for name in group if (position := disks[name].position)}
    if not _can_elect_older_log(positions.values()):
        return set()
    log_end = max(map(_get_log_end, positions.values()))
    return {name for name, position in positions.items() if _get_log_end(position) < log_end}


def find_vouch_objection(
    disk: Disk, peer_disks: Mapping[str, Disk], running_names: Collection[str], membership: Membership
) -> str | None:
    """Return why rule 3 must not start `disk`. A running peer's disk is the one on which it started."""
    if _is_used_origin(disk, peer_disks.values()) and disk.position is None:
        return "its disk is a copy from before the cluster's first start"
    if (own := disk.position) is None:
        return None
    if _is_outgrown_pilot(own, membership):
        return "its disk is a copy from the cluster's time as a pilot"
    positions = {name: peer.position for name, peer in peer_disks.items() if peer.position is not None}
    comparable = {name: item for name, item in positions.items() if item.cluster_id == own.cluster_id}
    if not comparable:
        is_foreign = bool(positions) and disk.origin is None
        return (
            f"its disk belongs to another bootstrap or restore than that of {min(positions)}"
            if is_foreign
            else None
        )
    newest_name = max(comparable, key=lambda name: _get_log_end(comparable[name]))
    log_end = _get_log_end(comparable[newest_name])
    elector_count = 1 + sum(_get_log_end(comparable.get(name, own)) < log_end for name in running_names)
    if _get_log_end(own) < log_end and 2 * elector_count > len(own.voter_ids):
        return (
            f"it would complete a majority that lacks the newer log of {newest_name}. Start that replica "
            "first, or switch it off to give up its log"
        )
    return None


def _has_log_of(position: RaftPosition, other: RaftPosition) -> bool:
    return _get_log_end(position) >= _get_log_end(other)


def _is_voter(position: RaftPosition) -> bool:
    return position.member_id in position.voter_ids


def _is_used_origin(disk: Disk, disks: Collection[Disk]) -> bool:
    """Return whether a cluster that `disk` helped to form has started on one of `disks`."""
    return any(other.origin is None and disk.origin_id in other.founder_ids for other in disks)


def _is_outgrown_pilot(position: RaftPosition, membership: Membership) -> bool:
    """A sole voter elects itself whenever it is inspected, so its old disk can have any term."""
    names = membership.select_names(MemberState.ACTIVE, MemberState.COPYING, MemberState.DRAINING)
    return len(names) > 1 and position.voter_ids == {position.member_id}


def _has_unknown_disk(disks: Mapping[str, Disk]) -> bool:
    return any(disk.is_unknown for disk in disks.values())


def _needs_snapshot(group: Collection[RaftPosition]) -> bool:
    return min(position.index for position in group) < max(position.snapshot_index for position in group)


def _select_comparable_positions(
    disks: Mapping[str, Disk], membership: Membership
) -> dict[str, RaftPosition]:
    positions = {name: disk.position for name, disk in disks.items() if disk.position is not None}
    for cluster_id in {position.cluster_id for position in positions.values()}:
        names = [name for name, position in positions.items() if position.cluster_id == cluster_id]
        if is_voter_majority(names, membership):
            upgraded_names = [name for name in names if not positions[name].predates_upgrade]
            names = upgraded_names if is_voter_majority(upgraded_names, membership) else names
            # Snapshots of the few machines from before a growth can have elected each other, in any term.
            min_count = count_required_witnesses(len(membership.owner_names))
            grown_names = [name for name in names if len(positions[name].voter_ids) >= min_count]
            names = grown_names if is_voter_majority(grown_names, membership) else names
            return {
                name: positions[name] for name in names if not _is_outgrown_pilot(positions[name], membership)
            }
    return {}


def _can_elect_older_log(group: Collection[RaftPosition]) -> bool:
    """Return whether the members that lack the newest log could be a majority of some list of voters.

    A candidate's log is at least as new as that of each member that votes for it. Its list of voters may be
    any from that log to the newest, and every such list contains the voters that are in both.
    """
    newest = max(group, key=_get_log_end)
    for position in group:
        elector_ids = {other.member_id for other in group if _get_log_end(other) <= _get_log_end(position)}
        other_voter_ids = (position.voter_ids & newest.voter_ids) - elector_ids
        if _get_log_end(position) < _get_log_end(newest) and len(elector_ids) > len(other_voter_ids):
            return True
    return False


def _get_log_end(position: RaftPosition) -> tuple[int, int]:
    return position.term, position.index


def must_stop_for_comparison(peer_phases: Collection[Phase | None]) -> bool:
    """Return whether a member without a quorum must stop, so that rule 2 can hold. None is unreachable."""
    running_count = 1 + sum(phase in RUNNING_PHASES for phase in peer_phases)
    is_undecided = None in peer_phases or Phase.INSPECTING in peer_phases
    return not is_undecided and 2 * running_count <= 1 + len(peer_phases)
