"""The delay of rounds while a cluster of three gains a group, replaces two voters, and drains that group.

Each change begins during a real-time round of an uneven fleet, as in `wake_storm.py`, and rounds without a
change alternate with them. The run fails unless every round publishes exactly its acknowledged updates, and
the audit is clean.
"""

import argparse
import asyncio
import os
import tempfile
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

from joulefed.storage.blobs import LocalBlobStore, compute_digest
from joulefed.storage.refs import BlobKind, BlobRef
from load.command_line import parse_count, parse_duration, run_benchmark
from load.farms import scale_reference_fleet
from load.fleet import connect_fleet
from load.history import shorten_jobs
from load.testbed import connect_testbed
from member_changes import RetryingGateway, Step, measure_step
from tests.support.machines import Machines

PARTITION_COUNT = 6
PADDING_BLOB_BYTES = 250_000


def pad_logs(machines: Machines, size_bytes: int) -> None:
    """Add segments that no log names to the first round. A move copies them like those of a long history."""
    for index in range(size_bytes // PADDING_BLOB_BYTES):
        data = os.urandom(PADDING_BLOB_BYTES)
        ref = BlobRef(1 + index % (PARTITION_COUNT - 1), BlobKind.SEGMENT, 1, compute_digest(data))
        for number in (1, 2, 3):
            directory = machines.get_data_directory(f"replica-{number}")
            LocalBlobStore(directory, ref.partition).write_blob(ref, data)


def list_steps(machines: Machines) -> dict[str, Step]:
    async def run_addition(*command: str, address_count: int = 1) -> None:
        arguments = (*command, *(machines.reserve_address() for _ in range(address_count)))
        for name in (await machines.run_command(*arguments))["replicas"]:
            machines.start_replica(name)
        await machines.run_command(*arguments, "--wait")

    async def replace_replica(name: str, is_lost: bool) -> None:
        if is_lost:
            await asyncio.to_thread(machines.kill_replica, name)
        await run_addition("replica", "replace", name)
        await asyncio.to_thread(machines.kill_replica, name)

    return {
        "add a group": partial(run_addition, "group", "add", address_count=3),
        "replace the running leader": partial(replace_replica, "replica-1", is_lost=False),
        "replace a lost voter": partial(replace_replica, "replica-4", is_lost=True),
        "drain a group": partial(machines.run_command, "group", "drain", "group-3"),
    }


async def measure_changes(options: argparse.Namespace) -> dict:
    scenario = scale_reference_fleet(options.sensors, options.seed, "hulda_field", options.wake_window)
    if options.short_jobs:
        scenario = shorten_jobs(scenario)
    no_change = partial(asyncio.sleep, 0)
    async with AsyncExitStack() as stack:
        directory = options.data_dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        machines = Machines(directory, stack)
        await machines.start_cluster(3, f"--sensors={options.sensors}", f"--partitions={PARTITION_COUNT}")
        testbed = await stack.enter_async_context(connect_testbed(machines.cluster_directory))
        await connect_fleet(testbed, scenario, RetryingGateway)
        results = [await measure_step(testbed, "first round", no_change, options)]
        await asyncio.to_thread(pad_logs, machines, options.padding_mb * 10**6)
        for name, step in list(list_steps(machines).items())[: options.steps]:
            results.append(await measure_step(testbed, "no change", no_change, options))
            results.append(await measure_step(testbed, name, step, options))
        results.append(await measure_step(testbed, "no change", no_change, options))
        return {
            "sensor_count": scenario.sensor_count,
            "gateway_count": scenario.farm_count,
            "steps": results,
            "voters": (await testbed.operator.get_membership()).owner_names,
            "audit": await testbed.run_audit(),
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=parse_count, default=40_000)
    parser.add_argument("--seed", type=parse_count, default=1)
    parser.add_argument("--padding-mb", type=parse_count, default=300, help="of earlier log, on each replica")
    parser.add_argument("--steps", type=parse_count, help="take only the first steps; default: all")
    parser.add_argument("--wake-window", type=parse_duration, help="seconds; default: the scenario's")
    parser.add_argument("--short-jobs", action="store_true", help="offloads take no time")
    parser.add_argument("--lead", type=parse_duration, default=32.0, help="seconds before each opening")
    parser.add_argument("--step-after", type=parse_duration, default=5.0, help="seconds after the opening")
    parser.add_argument("--data-dir", type=Path, help="keep data and logs here; default: a temporary one")
    run_benchmark(parser, measure_changes)
