"""Simulated tables of the planner's results. Prints one Markdown row, or one JSON object, per run."""

import argparse
import json
import sys
import time
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import asdict, replace

sys.path.insert(0, str(Path(__file__).absolute().parents[1]))

from alternatives.planner_variants import VARIANTS
from joulefed.protocol.outcomes import PolicyName
from joulefed.simulation.experiment import run_policy
from joulefed.simulation.reporting.bounds import compute_bounds
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario_files import load_scenario, override_scenario

QUORUMS = (10_000, 20_000, 2000)
BASELINES = (PolicyName.BATCH, PolicyName.FEDCS, PolicyName.RANDOM)
STRESS_SCENARIOS = (
    "solar",
    "solar_autumn",
    "stale_energy",
    "herding",
    "outages",
    "slow_links",
    "loss_jumps",
    "tiny",
)
# The variants to compare with the product, by (scenario, quorum).
ABLATIONS = {
    ("hulda", 20_000): ("no_straggler_margin", "immediate_uploads", "four_partitions"),
    ("hulda", None): (
        "sixteen_partitions",
        "replan_every_batch",
        "first_come_first_served",
        "no_idle_bonus",
        "no_fairness",
        "no_forecast",
        "no_quorum_margin",
    ),
    ("frost_night", None): ("no_drain_model", "no_saving_tolerance", "no_learned_costs"),
    ("loss_jumps", None): ("fixed_success_rates",),
    ("outages", None): ("no_outage_detection",),
    ("herding", None): ("nearest_gateway",),
    ("tiny", None): ("no_quorum_margin",),
}
UNLIMITED_CAPACITY = 100_000  # Bounds what reusing gateway slots within a round could gain.
COLUMNS = {
    "scenario": "",
    "quorum": "",
    "policy": "",
    "variant": "",
    "seed": "",
    "published_count": "",
    "published_count_bound": "",
    "round_delay_p99_s": ".1f",
    "publish_delay_p50_s": ".1f",
    "publish_delay_p99_s": ".1f",
    "publish_delay_bound_p99_s": ".1f",
    "energy_per_update_j": ".3f",
    "daily_coverage": ".1%",
    "daily_farm_coverage": ".1%",
    "brownout_fraction": ".3%",
    "budget_violation_count": "",
    "capacity_violation_count": "",
    "max_gateway_job_count": "",
    "load_oscillation": ".3f",
    "final_loss": ".4f",
    "cpu_s": ".0f",
}


class Case(NamedTuple):
    scenario: str
    quorum: int | None = None
    policy: PolicyName = PolicyName.INCREMENTAL
    variant: str = "product"
    capacity: int | None = None
    is_trained: bool = False


ABLATION_CASES = [
    Case(*key, variant=name) for key, names in ABLATIONS.items() for name in (*names, "product")
]
SUITES = {
    "goals": [
        *(Case("hulda", quorum) for quorum in QUORUMS),
        *(Case("hulda", quorum, policy) for quorum in QUORUMS for policy in BASELINES),
    ],
    "loss": [
        Case("hulda", policy=policy, is_trained=True)
        for policy in (PolicyName.INCREMENTAL, PolicyName.RANDOM)
    ],
    "stress": [
        *(
            Case(scenario, policy=policy)
            for scenario in STRESS_SCENARIOS
            for policy in (PolicyName.INCREMENTAL, PolicyName.BATCH)
        ),
        Case("herding", policy=PolicyName.GREEDY),
    ],
    "stress_ablations": [case for case in ABLATION_CASES if case.scenario != "hulda"],
    "hulda_ablations": [
        *(case for case in ABLATION_CASES if case.scenario == "hulda"),
        *(Case("hulda", quorum, capacity=UNLIMITED_CAPACITY) for quorum in (20_000, 10_000)),
    ],
}


def run_case(case: Case, seed: int, round_count: int | None) -> dict[str, object]:
    scenario = override_scenario(
        load_scenario(case.scenario), seed=seed, round_count=round_count, quorum=case.quorum
    )
    if case.capacity:
        scenario = replace(scenario, gateway=replace(scenario.gateway, capacity=case.capacity))
    started_s = time.process_time()
    with VARIANTS[case.variant]():
        run = run_policy(World(scenario), case.policy, train=case.is_trained)
    return {
        "scenario": case.scenario,
        "quorum": scenario.build_round_settings().quorum,
        "policy": case.policy.value,
        "variant": "unlimited_capacity" if case.capacity else case.variant,
        "seed": seed,
        "cpu_s": time.process_time() - started_s,
        "brownout_fraction": run.measures.job_brownout_count / max(run.measures.assigned_count, 1),
        "final_loss": run.losses[-1] if run.losses else None,
        **asdict(run.measures),
        **(asdict(compute_bounds(World(scenario))) if case.policy is PolicyName.INCREMENTAL else {}),
    }


def format_row(result: dict[str, object]) -> str:
    cells = ("-" if result.get(key) is None else format(result[key], spec) for key, spec in COLUMNS.items())
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=SUITES)
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--rounds", type=int, help="default: the scenario's round_count")
    parser.add_argument("--processes", type=int, help="default: one per core")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    if not options.json:
        print(f"| {' | '.join(COLUMNS)} |\n|{' --- |' * len(COLUMNS)}")
    with ProcessPoolExecutor(options.processes) as pool:
        futures = [
            pool.submit(run_case, case, seed, options.rounds)
            for case in SUITES[options.suite]
            for seed in options.seeds
        ]
        for future in as_completed(futures):
            print(json.dumps(future.result()) if options.json else format_row(future.result()), flush=True)


if __name__ == "__main__":
    main()
