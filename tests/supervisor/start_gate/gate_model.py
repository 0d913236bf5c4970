"""A finite model of three start gates around an abstract Raft, for exhaustive exploration.

The gates run the product's transition function. Any replica may crash at any time, and messages may be
delayed or lost. A damaged disk may be a copy from any clean stop, with its token. One replica at a time may
have a damaged disk, until it serves again. On any number of machines, also with intact disks, etcd may exit
repeatedly or be unable to run. Raft is reduced to its election rule: two running voters commit the log of the
one that is more up to date.
"""

import functools
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import permutations
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from joulefed.protocol.membership import Member, Membership, ReplicaAddress
from joulefed.supervisor.start_gate import gate
from joulefed.supervisor.start_gate.gate import Disk, Event, GateState, Phase, RaftPosition, Signal

# Log levels, ordered like (term, index). A log from COMPLETE up contains every committed entry.
OLD, LAGGING, COMPLETE, AHEAD = range(4)
COLLECTOR = 0
TOKEN = 1
NAMES = ("a", "b", "c")
MEMBERSHIP = Membership(
    partition_count=1, members=tuple(Member(ReplicaAddress(name, name, 1)) for name in NAMES)
)
VOTER_IDS = frozenset(range(3))


class LostWriteError(AssertionError):
    pass


class Replica(msgspec.Struct, frozen=True, cache_hash=True, gc=False):
    gate: GateState = GateState(0)
    log: int = COMPLETE
    has_usable_data: bool = True
    is_running: bool = False
    is_voter: bool = True
    has_fault: bool = False
    permissions: frozenset[GateState] = frozenset()  # The results of this generation's signals in flight.
    report: tuple[Disk, bool] | None = None  # At the collector; True if still current.
    token_holder: int | None = None  # The peer whose token is on this disk.
    disk_copies: frozenset[tuple[int, int]] = frozenset()  # (token_holder, log) at the earlier clean stops.


World = tuple[Replica, ...]
STOPPED_WORLD = (Replica(),) * 3


class Exploration(NamedTuple):
    state_count: int
    unrecoverable_states: list[World]  # States from which fault-free steps never make all replicas serve.


@functools.cache
def intern_replica(replica: Replica) -> Replica:
    """Return the first equal object. Its hash is cached, and tuples compare it by identity."""
    return replica


@functools.cache
def replace_fields(replica: Replica, **changes: object) -> Replica:
    return intern_replica(replace(replica, **changes))


def set_replica(world: World, index: int, replica: Replica) -> World:
    return (*world[:index], replica, *world[index + 1 :])


def update_replica(world: World, index: int, **changes: object) -> World:
    return set_replica(world, index, replace_fields(world[index], **changes))


def read_disk(world: World, index: int) -> Disk:
    return Disk(
        RaftPosition(1, index, VOTER_IDS, world[index].log, 0) if world[index].has_usable_data else None
    )


def commit_entry(world: World, leader: int, follower: int) -> World:
    if world[leader].log < COMPLETE:
        raise LostWriteError(f"leader={leader} lacks a committed entry in {world}")
    return tuple(rescale_levels(replica, index in (leader, follower)) for index, replica in enumerate(world))


@functools.cache
def rescale_levels(replica: Replica, has_new_entry: bool) -> Replica:
    """Levels are relative to the newest commit, so a commit also lowers every position read before it."""

    def lower_position(disk: Disk) -> Disk:
        position = disk.position and replace(disk.position, term=min(disk.position.term, LAGGING))
        return replace(disk, position=position)

    return replace_fields(
        replica,
        log=COMPLETE if has_new_entry else min(replica.log, LAGGING),
        gate=replace(replica.gate, disk=lower_position(replica.gate.disk)),
        report=replica.report and (lower_position(replica.report[0]), replica.report[1]),
        disk_copies=frozenset((holder, min(log, LAGGING)) for holder, log in replica.disk_copies),
    )


def normalize_state(state: GateState) -> GateState:
    """Reset the generation, the failures that `_fail_inspection` sets, and a flag that only blobs need."""
    return replace(state, generation=0, failure_count=0, is_disk_complete=False)


def drop_void_tokens(world: World, holder: int) -> World:
    """Forget the disks' tokens that `holder` no longer has. No later token equals them."""
    for index, replica in enumerate(world):
        if replica.disk_copies and (NAMES[index], TOKEN) not in world[holder].gate.stop_tokens:
            copies = frozenset(copy for copy in replica.disk_copies if copy[0] != holder)
            token_holder = None if replica.token_holder == holder else replica.token_holder
            world = update_replica(world, index, token_holder=token_holder, disk_copies=copies)
    return world


def clear_reports(world: World) -> World:
    return tuple([replace_fields(replica, report=None) if replica.report else replica for replica in world])


def restart_generation(replica: Replica, state: GateState) -> Replica:
    """Drop what names the old generation, which keeps the counter at 0 and the model finite."""
    report = replica.report and (replica.report[0], False)
    return replace_fields(replica, gate=state, permissions=frozenset(), report=report)


def insert_restarted_replica(world: World, index: int, replica: Replica) -> World:
    world = drop_void_tokens(set_replica(world, index, replica), index)
    return clear_reports(world) if index == COLLECTOR else world


@dataclass
class GateModel:
    """The defaults are the product's functions. A test replaces one to plant a bug."""

    apply_event: Callable[[GateState, Event, int], GateState] = gate.apply_event
    list_starting_groups: Callable[..., list[tuple[str, ...]]] = gate.list_starting_groups
    must_stop_for_comparison: Callable[..., bool] = gate.must_stop_for_comparison
    take_stop_token: Callable[..., tuple[GateState, int | None]] = gate.take_stop_token
    signal_that_leaves_tokens: Signal | None = None
    stops_member_before_token: bool = True
    confirms_first_position: bool = True
    has_clean_stops: bool = True
    unreadable_indexes: tuple[int, ...] = ()  # Of the replicas whose machines may fail to run etcd.
    may_know_unreadable_position: bool = True

    def __post_init__(self) -> None:
        self.apply_event = functools.cache(self.apply_event)
        self._deliver_event = functools.cache(self._deliver_event)

    def explore_after_clean_stop(self) -> Exploration:
        serving = (Replica(GateState(0, Phase.SERVING), is_running=True),) * 3
        return self.explore_states(next(self._stop_cleanly(serving, index=1, holder=2)))

    def explore_states(self, initial: World = STOPPED_WORLD) -> Exploration:
        """Visit every reachable state. Raise LostWriteError if one loses a committed entry."""
        predecessors: dict[World, list[World]] = {initial: []}
        queue = [initial]
        while queue:
            world = queue.pop()
            assert sum(replica.is_voter for replica in world) >= 2
            for is_fault, successors in ((False, self._run_steps(world)), (True, self._run_faults(world))):
                for successor in successors:
                    if (sources := predecessors.get(successor)) is None:
                        sources = predecessors[successor] = []
                        queue.append(successor)
                    if not is_fault:
                        sources.append(world)
        state_count = len(predecessors)
        stack = [world for world in predecessors if all(item.gate.phase is Phase.SERVING for item in world)]
        while stack:
            stack.extend(predecessors.pop(stack.pop(), ()))
        return Exploration(state_count, list(predecessors))

    def _send_event(self, world: World, index: int, event: Event) -> World:
        replica, has_new_generation = self._deliver_event(world[index], event)
        return (insert_restarted_replica if has_new_generation else set_replica)(world, index, replica)

    def _deliver_event(self, replica: Replica, event: Event) -> tuple[Replica, bool]:
        state = self.apply_event(replica.gate, event, 0)
        if state.generation == 0:
            return replace_fields(replica, gate=state), False
        return restart_generation(replica, normalize_state(state)), True

    def _send_permission(self, world: World, index: int, signal: Signal) -> World:
        state = self.apply_event(world[index].gate, signal, 0)
        if state.generation == 0:
            return world
        return update_replica(world, index, permissions=world[index].permissions | {normalize_state(state)})

    def _begin_generation(self, world: World, index: int, state: GateState) -> World:
        return insert_restarted_replica(world, index, restart_generation(world[index], state))

    def _run_steps(self, world: World) -> Iterator[World]:
        for index in range(3):
            yield from self._run_replica(world, index)
        yield from self._run_raft(world)
        if world[COLLECTOR].gate.phase in gate.STOPPED_PHASES:
            yield from self._run_collector(update_replica(world, COLLECTOR, permissions=frozenset()))

    def _run_replica(self, world: World, index: int) -> Iterator[World]:
        replica = world[index]
        if replica.gate.phase is Phase.INSPECTING:
            yield self._send_event(
                update_replica(world, index, is_running=False), index, read_disk(world, index)
            )
        if replica.gate.phase is Phase.STARTING and not replica.is_running:
            yield update_replica(world, index, is_running=True)
        if replica.gate.phase is Phase.JOINING and not replica.is_running:
            yield update_replica(world, index, log=OLD, has_usable_data=False, token_holder=None)
        if replica.gate.phase is Phase.WAITING:
            for holder, _ in replica.disk_copies:
                yield self._take_token(world, index, holder)
        for state in replica.permissions:
            yield self._begin_generation(world, index, state)
        peer_phases = [peer.gate.phase for peer in world[:index] + world[index + 1 :]]
        can_time_out = replica.gate.phase in (Phase.STARTING, Phase.JOINING, Phase.UNREADABLE)
        if can_time_out or (replica.is_running and self.must_stop_for_comparison(peer_phases)):
            yield self._send_event(world, index, Signal.RESTART_NEEDED)

    def _take_token(self, world: World, index: int, holder: int) -> World:
        state, token = self.take_stop_token(world[holder].gate, NAMES[index])
        if token is not None and world[index].token_holder == holder:
            world = clear_reports(world) if index == COLLECTOR else world
            world = self._send_permission(world, index, Signal.STOP_PROVEN)
        return drop_void_tokens(update_replica(world, holder, gate=state), holder)

    def _permit_after_taking_tokens(self, world: World, index: int, signal: Signal) -> World:
        for holder, _ in world[index].disk_copies if signal is not self.signal_that_leaves_tokens else ():
            world = self._take_token(world, index, holder)
        return self._send_permission(clear_reports(world) if index == COLLECTOR else world, index, signal)

    def _stop_cleanly(self, world: World, index: int, holder: int) -> Iterator[World]:
        state = gate.store_stop_token(world[holder].gate, NAMES[index], TOKEN)
        if state is world[holder].gate:
            return
        copies = frozenset((dict(world[index].disk_copies) | {holder: world[index].log}).items())
        world = update_replica(world, index, token_holder=holder, disk_copies=copies)
        world = update_replica(world, index, is_running=not self.stops_member_before_token)
        yield self._begin_generation(update_replica(world, holder, gate=state), index, GateState(0))

    def _run_raft(self, world: World) -> Iterator[World]:
        voters = [index for index, replica in enumerate(world) if replica.is_running and replica.is_voter]
        for leader, follower in permutations(voters, 2):
            if world[leader].log < world[follower].log:
                continue
            yield (committed := commit_entry(world, leader, follower))
            yield update_replica(world, leader, log=AHEAD)
            for index in (leader, follower):
                if world[index].gate.phase in (Phase.STARTING, Phase.JOINING):
                    repaired = update_replica(committed, index, has_usable_data=True, has_fault=False)
                    yield self._send_event(repaired, index, Signal.CAUGHT_UP)
            yield from self._serve_third_replica(committed, 3 - leader - follower)

    def _serve_third_replica(self, world: World, index: int) -> Iterator[World]:
        replica = world[index]
        if replica.is_running:
            yield update_replica(world, index, log=COMPLETE)
            yield update_replica(world, index, is_voter=True)  # etcd promotes a learner that still lags.
        elif replica.gate.phase is Phase.WAITING:
            signal = Signal.EPOCH_COMMITTED if replica.gate.disk.position else Signal.REBUILD_PERMITTED
            yield self._permit_after_taking_tokens(world, index, signal)
        elif replica.gate.phase is Phase.JOINING and not replica.has_usable_data:
            yield update_replica(world, index, is_voter=False, is_running=True)

    def _run_collector(self, world: World) -> Iterator[World]:
        for index in (1, 2):
            if world[index].report is None:
                state = world[index].gate
                if self.apply_event(state, Signal.POSITION_REQUESTED, 0) != state or state.disk.position:
                    answered = self._send_event(world, index, Signal.POSITION_REQUESTED)
                    yield update_replica(answered, index, report=(state.disk, True))
                return
        if self.confirms_first_position:
            position, is_current = world[1].report
            if not is_current:
                yield clear_reports(world)
                return
            world = self._send_event(world, 1, Signal.POSITION_REQUESTED)
            world = update_replica(world, 1, report=(position, True))
        disks = [world[COLLECTOR].gate.disk, world[1].report[0], world[2].report[0]]
        for names in self.list_starting_groups(dict(zip(NAMES, disks, strict=True)), MEMBERSHIP):
            yield from self._send_grants(world, names)
        yield clear_reports(world)  # Without a group, it asks again.

    def _send_grants(self, world: World, names: tuple[str, ...]) -> Iterator[World]:
        for index in (1, 2):
            if NAMES[index] in names and world[index].report[1]:
                world = self._send_permission(world, index, Signal.START_GRANTED)
        yield (world := clear_reports(world))  # A grant's reply was lost, so the collector does not start.
        if NAMES[COLLECTOR] in names:
            yield self._send_event(world, COLLECTOR, Signal.START_GRANTED)

    def _fail_inspection(self, world: World, index: int) -> Iterator[World]:
        """Inspect a disk after etcd has exited again and again, or on a machine that cannot run it."""
        state, disk = (
            replace(world[index].gate, failure_count=gate.MAX_FAILURE_COUNT),
            read_disk(world, index),
        )
        yield self._send_event(update_replica(world, index, gate=state), index, disk)
        if index in self.unreadable_indexes:
            if self.may_know_unreadable_position:
                yield self._send_event(world, index, replace(disk, can_start=False))
            yield self._send_event(world, index, Disk(is_unknown=True, can_start=False))

    def _run_faults(self, world: World) -> Iterator[World]:
        yield clear_reports(world)
        is_fault_free = not any(replica.has_fault for replica in world)
        for index, replica in enumerate(world):
            yield self._send_event(world, index, Signal.RESTART_NEEDED)
            if index != COLLECTOR:
                yield self._send_event(world, index, Signal.POSITION_REQUESTED)
            stopped = update_replica(world, index, is_running=False)
            if replica.gate.phase is Phase.INSPECTING:
                yield from self._fail_inspection(stopped, index)
            yield (crashed := self._begin_generation(stopped, index, GateState(0)))
            if self.has_clean_stops and replica.gate.phase in gate.RUNNING_PHASES:
                for holder in {0, 1, 2} - {index}:
                    yield from self._stop_cleanly(world, index, holder)
            yield (crashed := update_replica(crashed, index, token_holder=None))  # It was not saved.
            if is_fault_free or replica.has_fault:
                for holder, log in replica.disk_copies:
                    copy = {"log": log, "token_holder": holder, "has_usable_data": True}
                    yield update_replica(crashed, index, has_fault=True, **copy)
                yield update_replica(crashed, index, has_fault=True, log=OLD, has_usable_data=False)
                for log in range(replica.log):
                    yield update_replica(crashed, index, has_fault=True, log=log)
