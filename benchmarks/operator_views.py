"""Checks `rounds --round` and `fleet export` against a stand-in fleet of real processes.

`faults` gives one farm a fault in each of several rounds, kills the leader afterwards, and prints how each
round is explained. `export` simulates the exported fleet, and compares that with the real run.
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


def run_command(*arguments: object) -> dict:
    return json.loads(subprocess.check_output([*COMMAND, *map(str, arguments), "--json"]))


@contextmanager
def run_demo(scenario: str, options: list[str]) -> Iterator[tuple[Path, dict]]:
    """Yield the data directory and the result of a demo whose cluster is still up."""
    with tempfile.TemporaryDirectory() as directory:
        arguments = [
            *COMMAND,
            "demo",
            scenario,
            "--json",
            "--keep-running",
            "--data-dir",
            directory,
            *options,
        ]
        with subprocess.Popen(arguments, stdout=subprocess.PIPE) as process:
            try:
                yield Path(directory), json.loads(process.stdout.readline())
            finally:
                process.terminate()


def explain_faults(scenario_name: str, directory: Path, result: dict) -> None:
    scenario, config = load_scenario(scenario_name), ("--config", directory / "client.toml")
    if result["replica_count"] > 1:
        leader = run_command("status", *config)["leader"]
        entries = json.loads((directory / "processes.json").read_text())
        os.killpg(next(entry["pid"] for entry in entries if entry["name"] == leader), signal.SIGKILL)
    for index, event in enumerate(scenario.event):
        started_s = time.monotonic()
        explanation = run_command("rounds", "--round", event.start_round + 2, *config)
        farms = schedule_event(scenario, index, scenario.farm_count).is_affected.nonzero()[0]
        row = {"event": event.kind, "farms": farms.tolist(), "wall_s": round(time.monotonic() - started_s, 2)}
        print(json.dumps(row | {"summary": explanation["summary"]}), flush=True)


def compare_export(directory: Path, result: dict, export_directory: Path) -> None:
    sensors, gateways, scenario = run_command(
        "fleet", "export", export_directory, "--config", directory / "client.toml"
    )["files"]
    print(Path(scenario).read_text(), file=sys.stderr)
    arguments = (scenario, "--sensors", sensors, "--gateways", gateways, "--rounds", result["round_count"])
    runs = [run_command("simulate", *arguments, "--seed", seed) for seed in (601, 602, 603)]
    print(
        json.dumps(
            {key: {"real": result[key], "simulated": [run[key] for run in runs]} for key in COMPARED_KEYS}
        )
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("check", choices=["faults", "export"])
    parser.add_argument("--scenario", help="for `faults`, each event must start just before a round")
    parser.add_argument("--export-dir", type=Path, help="keep the exported files here")
    options, demo_options = parser.parse_known_args()
    scenario = options.scenario or {"faults": str(FAULTS_SCENARIO), "export": "demo"}[options.check]
    with run_demo(scenario, demo_options) as (directory, result):
        if options.check == "faults":
            explain_faults(scenario, directory, result)
        else:
            compare_export(directory, result, options.export_dir or directory / "export")


if __name__ == "__main__":
    main()
