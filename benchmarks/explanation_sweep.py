"""How often `rounds --round` names the right cause and farms, in random simulated fleets with one fault each.

A fault that neither slows its round nor gets it abandoned has no cause to name, and is counted apart.
"""

import argparse
import json
import statistics
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

import msgspec
import numpy as np

from joulefed.archive.rounds import RoundFacts, collect_facts, explain_facts
from joulefed.coordinator.log.formats import GatewayEntry
from joulefed.coordinator.state.registry import UNDECLARED_PROFILE, Registry
from joulefed.protocol.operator import RoundExplanation, RoundKind, RoundSummary
from joulefed.protocol.outcomes import RoundPhase
from joulefed.runtime.limits import count_cores
from joulefed.simulation.reporting.measures import Outcome
from joulefed.simulation.virtual.runner import Simulation
from joulefed.simulation.world.events import schedule_event
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario
from operator_views import EXPECTED_LIMITS

HEALTHY_ROUND_COUNT = 5
AMBIGUOUS_PAIRS = {("silent", "backhaul"), ("losses", "energy")}


def draw_scenario(seed: int) -> Scenario:
    random, kind = np.random.default_rng(seed), list(EXPECTED_LIMITS)[seed % len(EXPECTED_LIMITS)]
    sizes = random.lognormal(random.uniform(3, 4.5), 0.5, random.integers(3, 16)).astype(int) + 5
    values = {
        "backhaul_scale": 10 ** random.uniform(-4.5, -3),
        "gateway_capacity": int(random.integers(0, 10)),
        "drain": random.uniform(17, 20),
    }
    event = {"kind": kind, "value": values.get(kind), "farm_fraction": random.uniform(0.1, 0.6)}
    fields = {
        "seed": seed,
        "round": {"quorum": int(random.uniform(0.45, 0.75) * sizes.clip(max=60).sum())},
        "fleet": {
            "farm_sizes": sizes.tolist(),
            "farm_radius_m": random.uniform(100, 400),
            "wake_window_s": random.uniform(10, 40),
            "absence_probability": random.uniform(0, 0.1),
        },
        "gateway": {"job_cpu_s": random.uniform(1, 4)},
        "sensor": {"report_age_s": [0, random.uniform(0, 900)], "initial_charge": [0.5, 1]},
        "link": {"fading_sigma": random.uniform(0, 0.5)},
        "event": [event | {"start_round": HEALTHY_ROUND_COUNT - 1, "offset_s": random.uniform(700, 899)}],
    }
    return msgspec.convert(fields, Scenario)


def run_round(simulation: Simulation, registry: Registry) -> RoundFacts:
    result = simulation.run_round()
    opened_s, is_published = (
        result.round_index * simulation.world.period_s,
        result.publish_delay_s is not None,
    )
    summary = RoundSummary(
        round_id=result.round_index + 1,
        kind=RoundKind.TRAINING,
        phase=RoundPhase.PUBLISHED if is_published else RoundPhase.ABANDONED,
        version=0,
        opened_unix_s=0.0,
        quorum=result.quorum,
        update_count=int(np.sum(result.jobs["outcome"] <= Outcome.ABANDONED)),
        close_delay_s=simulation.ended_s - opened_s,
        publish_delay_s=result.publish_delay_s,
    )
    return collect_facts(
        [SimpleNamespace(index=0, ledger=simulation.planner.ledger, registry=registry)], summary, opened_s
    )


def simulate_facts(seed: int) -> tuple[str, set[str], list[RoundFacts]]:
    """Return the fault's kind, its farms, and the rounds, of which the last has the fault."""
    world, registry = World(scenario := draw_scenario(seed)), Registry()
    registry.register_gateways(
        [GatewayEntry(name, "g", 1, 1, UNDECLARED_PROFILE) for name in world.farms.ids]
    )
    simulation, farms = (
        Simulation(world),
        schedule_event(scenario, 0, scenario.farm_count).is_affected.nonzero()[0],
    )
    rounds = [run_round(simulation, registry) for _ in range(HEALTHY_ROUND_COUNT + 1)]
    # A cluster's checkpoint precedes the fault, but the simulator's ledger is read at the period's end.
    rounds[-2].gateways[:] = [
        item._replace(capacity=scenario.gateway.capacity) for item in rounds[-2].gateways
    ]
    return scenario.event[0].kind, {world.farms.ids[farm] for farm in farms}, rounds


def explain_last_round(rounds: list[RoundFacts]) -> RoundExplanation:
    published = [facts for facts in rounds[:-1] if facts.summary.publish_delay_s]
    if not published:
        return explain_facts(rounds[-1], None, None)
    usual_s = statistics.median_low(facts.summary.close_delay_s for facts in published)
    return explain_facts(
        rounds[-1], [facts for facts in published if facts.summary.close_delay_s <= usual_s][-1], usual_s
    )


def count_outcomes(kind: str, farm_ids: set[str], rounds: list[RoundFacts]) -> Counter[str]:
    healthy, faulty = explain_last_round(rounds[:-1]), explain_last_round(rounds)
    counts = Counter(
        fleets=1,
        healthy_but_slow=int(", because" in healthy.summary),
        healthy_with_wrong_cause=int(", although" in healthy.summary),
    )
    is_right, named_ids = faulty.limit == EXPECTED_LIMITS[kind], set(faulty.limiting_farm_ids)
    if ", because" not in faulty.summary:
        return counts + Counter(harmless_with_wrong_cause=int(faulty.limit is not None and not is_right))
    if not is_right or named_ids - farm_ids:
        print(kind, sorted(farm_ids), faulty.summary, file=sys.stderr)
    return counts + Counter(
        held_back=1,
        right_cause=int(is_right),
        stated_as_alternative=int(
            (faulty.limit, EXPECTED_LIMITS[kind]) in AMBIGUOUS_PAIRS and "cannot tell" in faulty.summary
        ),
        affected_farms=len(farm_ids),
        right_farms=len(named_ids & farm_ids),
        wrong_farms=len(named_ids - farm_ids),
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 200), metavar=("START", "STOP"))
    totals = defaultdict(Counter)
    with ProcessPoolExecutor(count_cores()) as executor:
        for kind, farm_ids, rounds in executor.map(simulate_facts, range(*parser.parse_args().seeds)):
            totals[kind] += count_outcomes(kind, farm_ids, rounds)
    print(json.dumps(totals))
