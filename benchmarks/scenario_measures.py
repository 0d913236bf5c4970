"""Simulates built-in and random scenarios, and compares the measures with those of another commit.

Run it at each commit with `--output`, and then with `--compare OLD NEW`.
"""

import argparse
import json
import sys
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))  # The variants use the tests' support code.

from alternatives import planner_variants
from joulefed.protocol.outcomes import PolicyName
from joulefed.simulation.experiment import run_policy
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario
from joulefed.simulation.world.scenario_files import list_built_in_scenarios, load_scenario
from planner_sweep import draw_scenario

OUTAGES = [
    {"kind": "coordinator_outage", "start_round": index, "offset_s": 898, "duration_s": 22}
    for index in range(95)
]
# A name, its built-in scenario, and the changes to that.
VARIANTS = {
    "field_round_trip": ("hulda_field", {"gateway": {"backhaul_rtt_s": 1.0}}),
    "field_outage": ("hulda_field", {"event": OUTAGES}),
    "fading": ("hulda", {"link": {"fading_sigma": 0.7}}),
    "absence": ("hulda", {"fleet": {"absence_probability": 0.2}}),
}
COLUMNS = {
    "rounds": "published_count",
    "p50_s": "round_delay_p50_s",
    "p99_s": "round_delay_p99_s",
    "energy_j": "energy_per_update_j",
    "brownout_%": "brownout_percent",
    "coverage": "daily_coverage",
    "messages": "sensor_messages_per_round",
    "requests": "backhaul_requests_per_round",
    "first_reply": "first_reply_job_fraction",
    "cpu_s": "cpu_s",
}


def build_scenario(name: str, seed: int, round_count: int | None) -> Scenario:
    if name == "random":
        return msgspec.convert(draw_scenario(seed), Scenario)
    base, changes = VARIANTS.get(name, (name, {}))
    tables = msgspec.to_builtins(load_scenario(base))
    for key, value in changes.items():
        tables[key] = tables[key] | value if isinstance(value, dict) else value
    tables["round_count"] = min(round_count or tables["round_count"], tables["round_count"])
    return msgspec.convert(tables | {"seed": seed}, Scenario)


def run_scenario(name: str, seed: int, options: argparse.Namespace) -> dict:
    started_s = time.process_time()
    with planner_variants.VARIANTS[options.variant]():
        run = run_policy(World(build_scenario(name, seed, options.rounds)), options.policy)
    measures = run.measures
    return msgspec.to_builtins(measures) | {
        "name": name,
        "seed": seed,
        "brownout_percent": 100 * measures.job_brownout_count / max(measures.assigned_count, 1),
        "cpu_s": time.process_time() - started_s,
        "delays_s": [item.round_delay_s and round(item.round_delay_s, 1) for item in run.rounds],
    }


def print_comparison(paths: list[Path]) -> None:
    """Print each scenario's means over the seeds that both files have."""
    old, new = (
        {(row["name"], row["seed"]): row for row in map(json.loads, path.read_text().splitlines())}
        for path in paths
    )
    groups = defaultdict(list)
    for key in sorted(old.keys() & new.keys()):
        groups[key[0]].append(key)
    print(f"{'':19}" + "".join(f"{heading:>14}" for heading in COLUMNS))
    for name, keys in groups.items():
        cells = [
            ">".join(f"{np.mean([rows[key].get(column) or 0 for key in keys]):.3g}" for rows in (old, new))
            for column in COLUMNS.values()
        ]
        print(f"{name:19}" + "".join(f"{cell:>14}" for cell in cells))
    for column in ("budget_violation_count", "capacity_violation_count", "shortened_life_count"):
        print(column, sum(row[column] or 0 for row in new.values()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="*", default=[*VARIANTS, *list_built_in_scenarios()])
    parser.add_argument("--seeds", type=int, nargs="+", default=[701, 702, 703])
    parser.add_argument("--random-seeds", type=int, nargs=2, default=[0, 0], metavar=("FIRST", "END"))
    parser.add_argument("--rounds", type=int, help="at most this many rounds of a built-in scenario")
    parser.add_argument("--policy", type=PolicyName, default=PolicyName.INCREMENTAL)
    parser.add_argument("--variant", choices=planner_variants.VARIANTS, default="product")
    parser.add_argument("--processes", type=int, help="default: one per core")
    parser.add_argument("--output", type=Path, default=Path("/dev/stdout"))
    parser.add_argument("--compare", type=Path, nargs=2, metavar=("OLD", "NEW"))
    options = parser.parse_args()
    if options.compare:
        print_comparison(options.compare)
        return
    cases = [(name, seed) for name in options.scenarios for seed in options.seeds]
    cases += [("random", seed) for seed in range(*options.random_seeds)]
    with ProcessPoolExecutor(options.processes) as pool:
        futures = [pool.submit(run_scenario, *case, options) for case in cases]
        options.output.write_text("".join(json.dumps(future.result()) + "\n" for future in futures))


if __name__ == "__main__":
    main()
