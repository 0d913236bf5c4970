"""Simulates a scenario with added models under several ways of sharing the fleet.

- `shared`: the product. Every round trains every model, and a large fleet gives each farm to one.
- `mixed`: the same, but every farm is split among the models.
- `alternating`: each round trains one model, in turn.
- `alternating_faster`: the same with a shorter period, so that each model keeps its rate.
- `single`: model 0 alone, with the sum of the quorums.
"""

import argparse
import json
import time
from unittest.mock import patch

from msgspec.structs import replace

from joulefed.coordinator.log.catalog import ModelUse
from joulefed.planner.selection import allocation, demand, job_models
from joulefed.protocol.models import ModelRole
from joulefed.simulation.reporting.measures import MeasureRecorder
from joulefed.simulation.virtual.runner import Simulation
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario, get_bounds
from load.farms import scale_reference_fleet

VARIANTS = ("shared", "mixed", "alternating", "alternating_faster", "single")


def shorten_period(scenario: Scenario, factor: int) -> Scenario:
    """The sensors' power and the age of their reports stay the same."""

    def divide_range(value: float | tuple[float, ...]) -> tuple[float, ...]:
        return tuple(bound / factor for bound in get_bounds(value))

    period_s = scenario.round.period_s / factor
    table = replace(scenario.round, period_s=period_s, deadline_s=min(scenario.round.deadline_s, period_s))
    sensor = scenario.sensor
    sensor = replace(sensor, harvest_j=divide_range(sensor.harvest_j), idle_j=divide_range(sensor.idle_j))
    return replace(scenario, round=table, sensor=sensor)


def measure_variant(scenario: Scenario, variant: str, period_count: int) -> dict:
    """Counts are per period of `scenario`."""
    model_count = len(scenario.model_names)
    factor = model_count if variant == "alternating_faster" else 1
    scenario = shorten_period(scenario, factor)
    if variant == "single":
        quorum = sum(settings.quorum for settings in scenario.list_model_settings())
        scenario = replace(scenario, added_model=(), round=replace(scenario.round, quorum=quorum))
    world = World(scenario)
    simulation = Simulation(world)
    recorder = MeasureRecorder(world)
    control = simulation.control
    totals = dict.fromkeys(("batch_count", "batch_sender_count", "batch_bytes", "sensor_message_count"), 0.0)
    started_s = time.process_time()
    for index in range(period_count * factor):
        if variant.startswith("alternating"):
            others = (model for key, model in control.models.items() if key != index % model_count)
            retired = ModelUse(role=ModelRole.RETIRED)
            simulation.control = control.replace_models(*(replace(model, use=retired) for model in others))
        result = simulation.run_round()
        recorder.add_round(result)
        for name in totals:
            totals[name] += getattr(result, name) / period_count
    measures = recorder.compute_measures()
    return {
        "variant": variant,
        "published_counts": [model.published_count for model in measures.models],
        "farm_coverages": [round(model.farm_coverage, 3) for model in measures.models],
        "round_delay_p50_s": measures.round_delay_p50_s,
        "round_delay_p99_s": measures.round_delay_p99_s,
        "energy_per_update_j": measures.energy_per_update_j,
        "messages_per_sensor": totals.pop("sensor_message_count") / scenario.sensor_count,
        "requests_per_gateway": measures.backhaul_requests_per_round * factor,
        **totals,
        "violation_count": measures.budget_violation_count + measures.capacity_violation_count,
        "cpu_s": time.process_time() - started_s,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", help="a built-in name or a file")
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=VARIANTS)
    parser.add_argument("--periods", type=int, default=96)
    parser.add_argument("--sensors", type=int, help="scale the fleet, the quorums, the cohort and the links")
    parser.add_argument("--seed", type=int)
    options = parser.parse_args()
    full = scale_reference_fleet(None, options.seed, options.scenario)
    scenario = scale_reference_fleet(options.sensors, options.seed, options.scenario)
    scale = scenario.sensor_count / full.sensor_count
    scenario = replace(
        scenario,
        round=replace(scenario.round, min_cohort_size=max(round(scale * full.round.min_cohort_size), 1)),
        coordinator=replace(scenario.coordinator, link_bps=scale * full.coordinator.link_bps),
    )
    for variant in options.variants:
        fraction = 0.0 if variant == "mixed" else demand.MAX_WHOLE_FARM_FRACTION
        with (
            patch.object(job_models, "MAX_WHOLE_FARM_FRACTION", fraction),
            patch.object(allocation, "MAX_WHOLE_FARM_FRACTION", fraction),
        ):
            print(json.dumps(measure_variant(scenario, variant, options.periods)), flush=True)


if __name__ == "__main__":
    main()
