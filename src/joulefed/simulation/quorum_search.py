"""The search for the largest quorum that a simulated fleet sustains."""

from collections.abc import Callable

from msgspec.structs import replace

from joulefed.protocol.outcomes import PolicyName
from joulefed.simulation.virtual.runner import Simulation
from joulefed.simulation.world.devices import Devices
from joulefed.simulation.world.model import World

MIN_PUBLISHED_PERCENT = 99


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
    """Return True if MIN_PUBLISHED_PERCENT of the rounds publish. The run stops once that is impossible."""
    simulation, round_count = Simulation(world, policy), world.scenario.round_count
    abandoned_count = 0
    for _ in range(round_count):
        abandoned_count += simulation.run_round().publish_delay_s is None
        if 100 * abandoned_count > (100 - MIN_PUBLISHED_PERCENT) * round_count:
            return False
    return True
