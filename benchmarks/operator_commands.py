"""Wall time of the operator's commands on three real replicas that hold many rounds.

Last, it kills the leader, and explains the round of a day earlier.
"""

import argparse
import asyncio
import subprocess
import sys
import time
from collections import defaultdict

import aiohttp

from joulefed.dashboard.server import serve_dashboard
from joulefed.deployment.specification import choose_partition_count
from joulefed.errors import JoulefedError
from joulefed.simulation.reporting.measures import ROUNDS_PER_DAY
from load.command_line import parse_count, parse_duration, report_progress, run_benchmark
from load.farms import scale_reference_fleet
from load.fleet import connect_fleet
from load.history import InstantGateway, generate_history, shorten_jobs
from load.testbed import Testbed, add_testbed_options, start_testbed

DASHBOARD_QUERIES = ("status", "replicas", "rounds", "fleet", "batteries", "sensors?farm_id=farm-0")


def list_commands(version: int, repeat: int) -> dict[str, str]:
    """Return the commands that leave the cluster unchanged, by label."""
    return {
        "status": "status",
        "rounds": "rounds",
        "rounds, all": f"rounds --limit {version}",
        "explain": "explain sensor-0",
        "rounds, one explained": f"rounds --round {version - 1}",
        "explain, earlier round": f"explain sensor-0 --round {version - 1}",
        "fleet batteries": "fleet batteries",
        "fleet export": f"fleet export export-{repeat}",
        "doctor": "doctor",
        "model export": "model export newest.npz",
        "model export, old": f"model export old.npz --version {version // 7}",
        "cluster backup": f"cluster backup backup-{repeat}",
        "cluster backup, unchanged": f"cluster backup backup-{repeat}",
        "audit, one round": "audit --rounds 1",
        "audit": "audit",
    }


async def time_command(testbed: Testbed, command: str) -> float:
    """Return the seconds that a new process takes for `command`, which must succeed."""
    cluster, start_s = testbed.cluster, time.monotonic()
    arguments = [sys.executable, "-m", "joulefed", *command.split(), "--config", cluster.client_config_path]
    result = await asyncio.to_thread(
        subprocess.run, arguments, cwd=cluster.directory, capture_output=True, text=True
    )
    if result.returncode:
        raise JoulefedError(f"`joulefed {command}` failed: {result.stdout[-1000:]}{result.stderr}")
    duration_s = round(time.monotonic() - start_s, 3)
    report_progress(f"{command}: {duration_s} s")
    return duration_s


async def time_dashboard(testbed: Testbed) -> dict[str, float]:
    durations_s = {}
    async with serve_dashboard(testbed.operator) as url, aiohttp.ClientSession(url) as session:
        for query in DASHBOARD_QUERIES:
            start_s = time.monotonic()
            async with session.get(f"/api/{query}", raise_for_status=True) as response:
                await response.read()
            durations_s[f"dashboard, {query.partition('?')[0]}"] = round(time.monotonic() - start_s, 3)
    return durations_s


async def measure_commands(options: argparse.Namespace) -> dict:
    scenario = shorten_jobs(scale_reference_fleet(options.sensors, options.seed))
    settings, partition_count = scenario.build_round_settings(), choose_partition_count(options.sensors)
    durations_s = defaultdict(list)
    async with start_testbed(options, settings, scenario.model, partition_count) as testbed:
        await connect_fleet(testbed, scenario, InstantGateway)
        round_count = await generate_history(testbed, options.rounds, options.generate_for)
        for repeat in range(options.repeats):
            for label, command in list_commands(round_count, repeat).items():
                if not (options.skip_audit and label.startswith("audit")):
                    durations_s[label].append(await time_command(testbed, command))
            for label, duration_s in (await time_dashboard(testbed)).items():
                durations_s[label].append(duration_s)
        for repeat in range(1, options.repeats + 1):
            version = round_count * repeat // (options.repeats + 1)
            for label, argument in (("model rollback", version), ("model prune", f"--before {version}")):
                durations_s[label].append(await time_command(testbed, f"{label} {argument}"))
        testbed.cluster.kill_replica((await testbed.operator.get_status()).leader)
        await testbed.operator.get_fleet()  # It returns once every partition has an owner again.
        command = f"rounds --round {max(round_count - ROUNDS_PER_DAY, 1)}"
        for _ in range(options.repeats):
            durations_s["rounds, a day old, after a failover"].append(await time_command(testbed, command))
    return {"sensor_count": options.sensors, "round_count": round_count, "durations_s": dict(durations_s)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=parse_count, default=40_000)
    parser.add_argument("--rounds", type=parse_count, default=672)
    parser.add_argument("--generate-for", type=parse_duration, default=3600.0, help="limit in seconds")
    parser.add_argument("--repeats", type=parse_count, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--skip-audit", action="store_true")
    add_testbed_options(parser)
    run_benchmark(parser, measure_commands)
