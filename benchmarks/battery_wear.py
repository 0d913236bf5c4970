"""Measures how jobs fall on batteries that cannot recover, and prints one JSON object per case and seed."""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from unittest.mock import patch

import msgspec
import numpy as np

from joulefed.protocol.outcomes import PolicyName
from joulefed.simulation.experiment import run_policy
from joulefed.simulation.processes.demo import DemoOptions, run_demo
from joulefed.simulation.reporting.measures import LOW_CHARGE, ROUNDS_PER_DAY, MeasureRecorder, Measures
from joulefed.simulation.world import devices
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario
from joulefed.simulation.world.scenario_files import load_scenario

BATTERY = {"storage_j": 30_000, "harvest_j": 0, "idle_j": 0.05}
HALF_EMPTY = {"round_count": 12, "fleet": {"farm_sizes": [100] * 10}, "sensor": BATTERY}
HALF_EMPTY_REAL = {
    "round_count": 12,
    "round": {"period_s": 120, "deadline_s": 110},
    "fleet": {"farm_sizes": [40] * 3},
    "sensor": BATTERY | {"report_age_s": [0, 120]},
}
# The cells' allowances pay for about half of the jobs that every round would need.
MONTH = {
    "round_count": 35 * ROUNDS_PER_DAY,
    "round": {"quorum": 12, "min_quorum": 1},
    "fleet": {"farm_sizes": [20, 20], "farm_radius_m": 250},
    "sensor": {"cell_fraction": 1, "idle_j": 0.05},
}
MEASURES = ("round_count", "published_count", "round_delay_p99_s", "assigned_count", "shortened_life_count")
_draw_sensors = devices.draw_sensors


def draw_half_empty_sensors(*arguments) -> devices.Sensors:
    """Give every second sensor 0.1% of its charge, and a slightly faster link than the full ones have."""
    sensors = _draw_sensors(*arguments)
    is_empty = sensors.fleet_index % 2 == 0
    sensors.initial_charge[:] = np.where(is_empty, 0.001, 1.0)
    sensors.goodput_bps[:, 0] = np.where(is_empty, 1e6, 0.95e6)
    return sensors


def run_half_empty(seed: int, is_real: bool) -> tuple[Measures, dict]:
    scenario = msgspec.convert((HALF_EMPTY_REAL if is_real else HALF_EMPTY) | {"seed": seed}, Scenario)
    with (
        patch.object(devices, "draw_sensors", draw_half_empty_sensors),  # The demo's processes are forked.
        patch.object(
            MeasureRecorder, "add_round", autospec=True, side_effect=MeasureRecorder.add_round
        ) as spy,
    ):
        if is_real:
            options = DemoOptions(
                replica_count=3,
                partition_count=2,
                process_count=3,
                time_scale=10,
                policy=PolicyName.INCREMENTAL,
                data_directory=None,
                dashboard_port=0,
                keep_running=False,
            )
            measures = run_demo(scenario, options, lambda _: None).measures
        else:
            measures = run_policy(World(scenario)).measures
    charges = np.concatenate([call.args[1].jobs["charge"] for call in spy.call_args_list])
    return measures, {"nearly_empty_job_count": int(np.sum(charges < LOW_CHARGE))}


def run_month(seed: int) -> tuple[Measures, dict]:
    world, results = World(msgspec.convert(MONTH | {"seed": seed}, Scenario)), []
    measures = run_policy(world, observers=[results.append]).measures
    spent_j = np.array([np.bincount(item.jobs["sensor"], item.jobs["actual_j"], 40) for item in results])
    weekly_j = spent_j.reshape(-1, 7 * ROUNDS_PER_DAY, spent_j.shape[1])
    return measures, {
        "min_weekly_job_count": int(np.count_nonzero(weekly_j, axis=1).min()),
        "weekly_j_range": [round(weekly_j.sum(axis=1).min(), 1), round(weekly_j.sum(axis=1).max(), 1)],
    }


def run_case(name: str, seed: int) -> dict:
    if name == "mixed_batteries":
        measures, details = run_policy(World(load_scenario(name, seed=seed))).measures, {}
    elif name == "month":
        measures, details = run_month(seed)
    else:
        measures, details = run_half_empty(seed, is_real=name == "half_empty_real")
    return {"case": name, "seed": seed, **{key: getattr(measures, key) for key in MEASURES}, **details}


def main() -> None:
    cases = ["half_empty", "mixed_batteries", "month"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=[*cases, "half_empty_real"], default=cases)
    parser.add_argument("--seeds", type=int, nargs="+", default=[501, 502, 503])
    parser.add_argument("--processes", type=int, help="default: one per core")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes) as pool:
        for future in [pool.submit(run_case, name, seed) for name in options.cases for seed in options.seeds]:
            print(json.dumps(future.result()), flush=True)


if __name__ == "__main__":
    main()
