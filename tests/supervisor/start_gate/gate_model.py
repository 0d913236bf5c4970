"""A finite model of three start gates around an abstract Raft, for exhaustive exploration.

The gates run the product's transition function. Any replica may crash at any time, and messages may be
delayed or lost. One replica at a time may have a damaged disk, until it serves again. Raft is reduced to its
election rule: two running voters commit the log of the one that is more up to date.
"""

import functools
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import permutations
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from joulefed.supervisor.start_gate import gate
from joulefed.supervisor.start_gate.gate import Event, GateState, Inspected, Phase, RaftPosition, Signal

# Log levels, ordered like (term, index). A log from COMPLETE up contains every committed entry.
OLD, LAGGING, COMPLETE, AHEAD = range(4)
COLLECTOR = 0
NAMES = ("a", "b", "c")


class LostWriteError(AssertionError):
    pass


class Replica(msgspec.Struct, frozen=True, cache_hash=True):
    gate: GateState = GateState(0)
    log: int = COMPLETE
    has_usable_data: bool = True
    is_running: bool = False
    is_voter: bool = True
    has_fault: bool = False
    permissions: frozenset[Signal] = frozenset()  # In flight, and of the current generation.
    report: tuple[RaftPosition | None, bool] | None = None  # At the collector; True if still current.


World = tuple[Replica, ...]


class Exploration(NamedTuple):
    state_count: int
    unrecoverable_states: list[World]  # States from which fault-free steps never make all replicas serve.


def update_replica(world: World, index: int, **changes: object) -> World:
    return (*world[:index], replace(world[index], **changes), *world[index + 1 :])


def commit_entry(world: World, leader: int, follower: int) -> World:
    if world[leader].log < COMPLETE:
        raise LostWriteError(f"leader={leader} lacks a committed entry in {world}")
    return tuple(rescale_levels(replica, index in (leader, follower)) for index, replica in enumerate(world))


@functools.cache
def rescale_levels(replica: Replica, has_new_entry: bool) -> Replica:
    """Levels are relative to the newest commit, so a commit also lowers every position read before it."""

    def lower_position(position: RaftPosition | None) -> RaftPosition | None:
        return position and replace(position, term=min(position.term, LAGGING))

    return replace(
        replica,
        log=COMPLETE if has_new_entry else min(replica.log, LAGGING),
        gate=replace(replica.gate, position=lower_position(replica.gate.position)),
        report=replica.report and (lower_position(replica.report[0]), replica.report[1]),
    )


def clear_reports(world: World) -> World:
    return tuple(replace(replica, report=None) if replica.report else replica for replica in world)


@dataclass
class GateModel:
    """The defaults are the product's functions. A test replaces one to plant a bug."""

    apply_event: Callable[[GateState, Event, int], GateState] = gate.apply_event
    list_starting_pairs: Callable[..., list[tuple[str, str]]] = gate.list_starting_pairs
    is_last_running_voter: Callable[..., bool] = gate.is_last_running_voter

    def __post_init__(self) -> None:
        self.apply_event = functools.cache(self.apply_event)

    def explore_states(self) -> Exploration:
        """Visit every reachable state. Raise LostWriteError if one loses a committed entry."""
        initial = (Replica(),) * 3
        predecessors: dict[World, list[World]] = {initial: []}
        queue = deque([initial])
        while queue:
            world = queue.popleft()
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
        state = self.apply_event(world[index].gate, event, 0)
        if state.generation == 0:
            return update_replica(world, index, gate=state)
        return self._begin_generation(world, index, replace(state, generation=0))

    def _begin_generation(self, world: World, index: int, state: GateState) -> World:
        """Drop what names the old generation, which keeps the counter at 0 and the model finite."""
        report = world[index].report and (world[index].report[0], False)
        world = update_replica(world, index, gate=state, permissions=frozenset(), report=report)
        return clear_reports(world) if index == COLLECTOR else world

    def _run_steps(self, world: World) -> Iterator[World]:
        for index in range(3):
            yield from self._run_replica(world, index)
        yield from self._run_raft(world)
        if world[COLLECTOR].gate.phase is Phase.WAITING:
            yield from self._run_collector(update_replica(world, COLLECTOR, permissions=frozenset()))

    def _run_replica(self, world: World, index: int) -> Iterator[World]:
        replica = world[index]
        if replica.gate.phase is Phase.INSPECTING:
            position = RaftPosition("cluster", replica.log, 0) if replica.has_usable_data else None
            yield self._send_event(update_replica(world, index, is_running=False), index, Inspected(position))
        if replica.gate.phase is Phase.STARTING and not replica.is_running:
            yield update_replica(world, index, is_running=True)
        if replica.gate.phase is Phase.JOINING and not replica.is_running:
            yield update_replica(world, index, log=OLD, has_usable_data=False)
        for signal in replica.permissions:
            yield self._send_event(world, index, signal)
        peer_phases = [peer.gate.phase for peer in world[:index] + world[index + 1 :]]
        can_time_out = replica.gate.phase in (Phase.STARTING, Phase.JOINING)
        if can_time_out or (replica.is_running and self.is_last_running_voter(peer_phases)):
            yield self._send_event(world, index, Signal.RESTART_NEEDED)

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
            world = clear_reports(world) if index == COLLECTOR else world
            yield update_replica(world, index, permissions=replica.permissions | {Signal.EPOCH_COMMITTED})
        elif replica.gate.phase is Phase.JOINING and not replica.has_usable_data:
            yield update_replica(world, index, is_voter=False, is_running=True)

    def _run_collector(self, world: World) -> Iterator[World]:
        for index in (1, 2):
            if world[index].report is None:
                state = world[index].gate
                if self.apply_event(state, Signal.POSITION_REQUESTED, 0) != state or state.position:
                    answered = self._send_event(world, index, Signal.POSITION_REQUESTED)
                    yield update_replica(answered, index, report=(state.position, True))
                return
        positions = [world[COLLECTOR].gate.position, world[1].report[0], world[2].report[0]]
        for names in self.list_starting_pairs(dict(zip(NAMES, positions, strict=True))):
            yield from self._send_grants(world, names)

    def _send_grants(self, world: World, names: tuple[str, str]) -> Iterator[World]:
        for index in (1, 2):
            if NAMES[index] in names and world[index].report[1]:
                permissions = world[index].permissions | {Signal.START_GRANTED}
                world = update_replica(world, index, permissions=permissions)
        yield (world := clear_reports(world))  # A grant's reply was lost, so the collector does not start.
        if NAMES[COLLECTOR] in names:
            yield self._send_event(world, COLLECTOR, Signal.START_GRANTED)

    def _run_faults(self, world: World) -> Iterator[World]:
        yield clear_reports(world)
        is_fault_free = not any(replica.has_fault for replica in world)
        for index, replica in enumerate(world):
            yield self._send_event(world, index, Signal.RESTART_NEEDED)
            if index != COLLECTOR:
                yield self._send_event(world, index, Signal.POSITION_REQUESTED)
            stopped = update_replica(world, index, is_running=False)
            yield (crashed := self._begin_generation(stopped, index, GateState(0)))
            if is_fault_free or replica.has_fault:
                yield update_replica(crashed, index, has_fault=True, log=OLD, has_usable_data=False)
                for log in range(replica.log):
                    yield update_replica(crashed, index, has_fault=True, log=log)
