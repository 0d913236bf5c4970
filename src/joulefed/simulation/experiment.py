"""Whole simulated runs: one policy, all of them in the same world, or the search for the largest quorum."""

import signal
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from multiprocessing import get_context

import msgspec
from msgspec.structs import replace

from joulefed.protocol.outcomes import PolicyName
from joulefed.runtime.limits import count_cores
from joulefed.simulation.reporting.measures import MeasureRecorder, Measures, RoundMeasures, RoundResult
from joulefed.simulation.training import ModelHistory
from joulefed.simulation.virtual.runner import Simulation
from joulefed.simulation.world.devices import Devices
from joulefed.simulation.world.model import World

# Concurrent runs hold at most this many sensors in total, which bounds a comparison's memory.
MAX_CONCURRENT_SENSOR_COUNT = 2_000_000
RoundObserver = Callable[[RoundResult], object]
MIN_PUBLISHED_PERCENT = 99


class Run(msgspec.Struct, frozen=True):
    policy: PolicyName
    measures: Measures
    rounds: list[RoundMeasures]
    losses: list[float]  # Held-out loss by version; empty without training.


def run_policy(
    world: World,
    policy: PolicyName | None = None,
    *,
    train: bool = False,
    observers: Sequence[RoundObserver] = (),
) -> Run:
    """Simulate every round of the world's scenario, and pass each result to `observers`."""
    simulation = Simulation(world, policy)
    recorder = MeasureRecorder(world)
    history = ModelHistory(world) if train else None
    for _ in range(world.scenario.round_count):
        result = simulation.run_round()
        recorder.add_round(result)
        if history:
            history.add_round(result)
        for observer in observers:
            observer(result)
    return Run(
        simulation.settings.policy,
        recorder.compute_measures(),
        recorder.rounds,
        history.losses if history else [],
    )


def compare_policies(world: World, *, train: bool = False) -> Iterator[Run]:
    """Run every policy, in parallel processes, and yield the runs in the order of `PolicyName`."""
    process_count = min(
        len(PolicyName), count_cores(), max(MAX_CONCURRENT_SENSOR_COUNT // len(world.all_sensors), 1)
    )
    # The parent handles Ctrl-C, and leaving the block terminates the workers.
    with get_context("spawn").Pool(process_count, signal.signal, (signal.SIGINT, signal.SIG_IGN)) as pool:
        yield from pool.imap(partial(run_policy, world, train=train), PolicyName)


def replace_quorum(world: World, quorum: int) -> World:
    """Return the same fleet and weather with a `quorum` that the coordinator cannot lower."""
    scenario = replace(world.scenario, round=replace(world.scenario.round, quorum=quorum, min_quorum=quorum))
    return World(scenario, Devices(world.farms, world.gateways, world.sensors))


def find_largest_quorum(
    world: World, policy: PolicyName, report_trial: Callable[[int, bool], object] = lambda *_: None
) -> int:
    """Bisect for a quorum that is sustained while the next higher is not. Return 0 if there is none."""
    sustained, unsustained = 0, len(world.all_sensors) + 1
    while unsustained - sustained > 1:
        quorum = (sustained + unsustained) // 2
        is_sustained = _is_sustained(replace_quorum(world, quorum), policy)
        report_trial(quorum, is_sustained)
        sustained, unsustained = (quorum, unsustained) if is_sustained else (sustained, quorum)
    return sustained


def _is_sustained(world: World, policy: PolicyName) -> bool:
    """Return True if MIN_PUBLISHED_PERCENT of the rounds publish every due model. It may stop early."""
    simulation, round_count = Simulation(world, policy), world.scenario.round_count
    abandoned_count = 0
    for _ in range(round_count):
        abandoned_count += not all(simulation.run_round().get_model_outcomes().values())
        if 100 * abandoned_count > (100 - MIN_PUBLISHED_PERCENT) * round_count:
            return False
    return True
