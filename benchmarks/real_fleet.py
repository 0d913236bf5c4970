"""Run one scenario on real processes and in virtual time, and compare their measures.

Options that this script does not define, such as --processes and --time-scale, go to `joulefed demo`.
"""

import argparse
import asyncio
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil

from joulefed.cli.output import print_json, print_table
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, load_config

COMMAND = (sys.executable, "-m", "joulefed")
POLL_INTERVAL_S = 0.2
COMPARED_KEYS = (
    "published_count",
    "publish_delay_p50_s",
    "publish_delay_p99_s",
    "round_delay_p50_s",
    "round_delay_p99_s",
    "energy_per_update_j",
    "first_reply_job_fraction",
    "sensor_messages_per_round",
    "backhaul_requests_per_round",
    "assigned_count",
    "offload_count",
    "applied_count",
    "job_brownout_count",
    "budget_violation_count",
    "capacity_violation_count",
)


async def kill_leader(directory: Path, round_id: int, after_s: float) -> None:
    """Kill the leader's process group once round `round_id` has been open for `after_s`."""
    while not (directory / "processes.json").exists():
        await asyncio.sleep(POLL_INTERVAL_S)
    async with OperatorClient(load_config(directory / "client.toml", ClientConfig), 300) as client:
        while True:
            status = await client.get_status(include_replicas=False)
            if (status.round_id, status.elapsed_s) >= (round_id, after_s):
                break
            await asyncio.sleep(POLL_INTERVAL_S)
    entries = json.loads((directory / "processes.json").read_text())
    os.killpg(next(entry["pid"] for entry in entries if entry["name"] == status.leader), signal.SIGKILL)
    print(f"killed {status.leader} at {status.elapsed_s:.1f} s of round {status.round_id}", file=sys.stderr)


async def run_demo(options: list[str], kill_round_id: int | None, kill_after_s: float) -> dict:
    """Return the demo's result, and the largest fall in the machine's available memory."""
    available_bytes = [psutil.virtual_memory().available]
    with tempfile.TemporaryDirectory() as directory:
        process = await asyncio.create_subprocess_exec(
            *COMMAND, "demo", *options, "--data-dir", directory, stdout=subprocess.PIPE
        )
        output = asyncio.create_task(process.communicate())
        if kill_round_id:
            killer = asyncio.create_task(kill_leader(Path(directory), kill_round_id, kill_after_s))
        while not output.done():
            available_bytes.append(psutil.virtual_memory().available)
            await asyncio.sleep(POLL_INTERVAL_S)
    if process.returncode:
        sys.exit(process.returncode)
    if kill_round_id:
        killer.result()  # Raises unless the leader was killed.
    return {**json.loads(output.result()[0]), "memory_bytes": available_bytes[0] - min(available_bytes)}


def print_rounds(rounds: list[dict]) -> None:
    """The planner learns in the first rounds, and the demo stops before the last round's late requests."""
    rows = [
        [
            entry["round_index"] + 1,
            entry["round_delay_s"] and round(entry["round_delay_s"], 1),
            round(entry["first_reply_job_count"] / max(entry["assigned_count"], 1), 3),
            round(entry["sensor_message_count"] / max(entry["wake_count"], 1), 2),
            entry["backhaul_request_count"],
        ]
        for entry in rounds
    ]
    print_table(["round", "delay (s)", "jobs in a first reply", "messages per sensor", "requests"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scenario")
    parser.add_argument("--rounds", default="1")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--policy", default="incremental")
    parser.add_argument("--kill-round", type=int, help="Kill the leader in the round with this id.")
    parser.add_argument("--kill-after-s", type=float, default=15.0)
    parser.add_argument("--json", action="store_true")
    arguments, demo_options = parser.parse_known_args()
    options = [arguments.scenario, "--json"]
    options += [f"--{name}={getattr(arguments, name)}" for name in ("rounds", "seed", "policy")]
    simulated = json.loads(subprocess.check_output([*COMMAND, "simulate", *options]))
    real = asyncio.run(run_demo(options + demo_options, arguments.kill_round, arguments.kill_after_s))
    ratios = {
        key: real[key] / simulated[key] if real[key] and simulated[key] else None for key in COMPARED_KEYS
    }
    if arguments.json:
        print_json({"real": real, "simulated": simulated, "ratios": ratios})
        return
    keys = (*COMPARED_KEYS, "violation_count", "replica_cpu_s", "fleet_cpu_s", "wall_time_s", "memory_bytes")
    columns = (real, simulated, ratios)
    rows = [[key, *(column.get(key) and round(column[key], 3) for column in columns)] for key in keys]
    print_table(["measure", "real", "simulated", "ratio"], rows)
    print_rounds(real["round_measures"])


if __name__ == "__main__":
    main()
