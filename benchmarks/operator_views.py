"""Checks `rounds --round` and `fleet export` against a stand-in fleet of real processes.

`faults` gives farms a fault in each of several rounds, runs a day's number of further rounds, kills the
leader, and prints how each round of the scenario is explained.
`export` simulates the exported fleet, and compares that with the real run.
Options that this script does not define go to `joulefed demo`.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from joulefed.simulation.world.events import schedule_event
from joulefed.simulation.world.scenario_files import load_scenario

COMMAND = (sys.executable, "-m", "joulefed")
FAULTS_SCENARIO = Path(__file__).with_name("scenarios") / "farm_faults.toml"
COMPARED_KEYS = ("published_count", "round_delay_p50_s", "round_delay_p99_s", "energy_per_update_j")
EXPECTED_LIMITS = {
    "gateway_outage": "silent",
    "backhaul_scale": "backhaul",
    "gateway_capacity": "capacity",
    "drain": "energy",
}
LATER_PERIOD_S = 1.5  # Real seconds.


def run_command(*arguments: object) -> dict:
    return json.loads(subprocess.check_output([*COMMAND, *map(str, arguments), "--json"]))


@contextmanager
def run_demo(*arguments: str) -> Iterator[dict]:
    """Yield the result of a demo whose cluster is still up."""
    command = [*COMMAND, "demo", *arguments, "--json", "--keep-running"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield json.loads(process.stdout.readline())
        finally:
            process.terminate()


def run_later_rounds(config: tuple, last_round_id: int, time_scale: float) -> None:
    """Run short rounds until `last_round_id` has ended."""
    period_s = LATER_PERIOD_S * time_scale
    run_command("settings", f"period_s={period_s}", f"deadline_s={period_s}", "quorum=1", *config)
    run_command("resume", *config)
    while run_command("status", *config)["round_id"] <= last_round_id:
        time.sleep(5 * LATER_PERIOD_S)


def explain_faults(scenario_name: str, directory: Path, result: dict, options: argparse.Namespace) -> None:
    scenario, config = (
        load_scenario(scenario_name, seed=options.seed),
        ("--config", directory / "client.toml"),
    )
    run_later_rounds(config, result["round_count"] + options.later_rounds, result["time_scale"])
    if result["replica_count"] > 1:
        leader = run_command("status", *config)["leader"]
        entries = json.loads((directory / "processes.json").read_text())
        os.killpg(next(entry["pid"] for entry in entries if entry["name"] == leader), signal.SIGKILL)
    faults = {}
    for index, event in enumerate(scenario.event):
        farms = schedule_event(scenario, index, scenario.farm_count).is_affected.nonzero()[0]
        faults[event.start_round + 2] = [
            EXPECTED_LIMITS[event.kind],
            *sorted(f"farm-{farm}" for farm in farms),
        ]
    for round_id in range(1, result["round_count"] + 1):
        explanation = run_command("rounds", "--round", round_id, *config)
        expected = faults.get(round_id, [None])
        is_expected = [explanation["limit"], *sorted(explanation["limiting_farm_ids"])] == expected
        print(json.dumps({"fault": expected, "is_expected": is_expected, "summary": explanation["summary"]}))
    print(json.dumps({"overloaded_round_count": result["overloaded_round_count"]}))


def compare_export(scenario_name: str, directory: Path, result: dict, options: argparse.Namespace) -> None:
    """`true_fleet` simulates the demo's own scenario, and so has only the simulator's error."""
    sensors, gateways, scenario = run_command(
        "fleet", "export", directory / "export", "--config", directory / "client.toml"
    )["files"]
    rounds = ("--rounds", result["round_count"])
    true_run = run_command("simulate", scenario_name, *rounds, "--seed", options.seed)
    arguments = (scenario, "--sensors", sensors, "--gateways", gateways, *rounds)
    runs = [run_command("simulate", *arguments, "--seed", seed) for seed in (601, 602, 603)]
    figures = {
        key: {"real": result[key], "true_fleet": true_run[key], "exported": [run[key] for run in runs]}
        for key in COMPARED_KEYS
    }
    print(json.dumps(figures | {"overloaded_round_count": result["overloaded_round_count"]}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("check", choices=["faults", "export"])
    parser.add_argument("--scenario", help="for `faults`, each event must start just before a round")
    parser.add_argument("--seed", type=int, help="default: the scenario's")
    parser.add_argument("--later-rounds", type=int, default=96, help="between the faults and the questions")
    parser.add_argument("--data-dir", type=Path, help="keep the cluster and the exported files here")
    options, demo_options = parser.parse_known_args()
    scenario = options.scenario or {"faults": str(FAULTS_SCENARIO), "export": "demo"}[options.check]
    options.seed = load_scenario(scenario, seed=options.seed).seed
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = options.data_dir or Path(temporary_directory)
        with run_demo(scenario, f"--data-dir={directory}", f"--seed={options.seed}", *demo_options) as result:
            (explain_faults if options.check == "faults" else compare_export)(
                scenario, directory, result, options
            )


if __name__ == "__main__":
    main()
