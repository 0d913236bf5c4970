"""Whole simulated runs: one policy, or all of them in the same world."""

import signal
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from multiprocessing import get_context

import msgspec

from joulefed.protocol.outcomes import PolicyName
from joulefed.runtime.limits import count_cores
from joulefed.simulation.reporting.measures import MeasureRecorder, Measures, RoundMeasures, RoundResult
from joulefed.simulation.training import ModelHistory
from joulefed.simulation.virtual.runner import Simulation
from joulefed.simulation.world.model import World

# Concurrent runs hold at most this many sensors in total, which bounds a comparison's memory.
MAX_CONCURRENT_SENSOR_COUNT = 2_000_000
RoundObserver = Callable[[RoundResult], object]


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
