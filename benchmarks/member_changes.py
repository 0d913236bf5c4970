"""A pilot grows to five replicas, loses some, moves, doubles its partitions and shrinks to three.

The operator's commands run during real-time rounds of an uneven fleet. No gateway is edited or restarted:
each knows only the pilot's address at first. The run fails unless every round publishes exactly its
acknowledged updates, the audit is clean, and each batch of the pilot's round still gets its receipt.
"""

import argparse
import asyncio
import shutil
import tempfile
import time
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

from joulefed.audit.auditor import audit_cluster
from joulefed.cli.connection import load_client_config
from joulefed.deployment.specification import SENSORS_PER_PARTITION
from joulefed.errors import JoulefedError
from joulefed.protocol.messages import Batch
from load.command_line import parse_count, parse_duration, report_progress, run_benchmark
from load.farm_round import StormGateway
from load.farms import scale_reference_fleet
from load.fleet import connect_fleet
from load.history import shorten_jobs
from load.storm import PhaseDurations, measure_round
from load.testbed import Testbed, connect_testbed
from tests.support.machines import Machines

Step = Callable[[], Awaitable[object]]


class RetryingGateway(StormGateway):
    first_batch: Batch | None = None

    async def upload_batch(self, batch: Batch) -> bool:
        if is_saved := await super().upload_batch(batch):
            self.first_batch = self.first_batch or batch
        return is_saved

    async def retry_first_batch(self) -> frozenset:
        refusals = (await self.client.send_request(self.first_batch)).refusals if self.first_batch else ()
        return frozenset(refusal.receipt for refusal in refusals)


def list_steps(machines: Machines, testbed: Testbed, old_disk: Path) -> dict[str, Step]:
    async def wait_for_tolerance(failure_count: int) -> None:
        while (await testbed.operator.get_status()).tolerated_failure_count != failure_count:
            await asyncio.sleep(0.5)

    async def remove_replica(name: str) -> None:
        await machines.run_command("replica", "remove", name)
        await lose_replicas(name)

    async def lose_replicas(*names: str) -> None:
        for name in names:
            await asyncio.to_thread(machines.kill_replica, name)
        for name in names:
            await asyncio.to_thread(shutil.rmtree, machines.get_data_directory(name))

    async def start_replica(name: str, disk: Path | None = None) -> None:
        if disk is not None:
            await lose_replicas(name)
            shutil.move(disk, machines.get_data_directory(name))
        machines.start_replica(name)
        await wait_for_tolerance(1)

    async def replace_replica(name: str) -> None:
        await machines.add_replica()
        await remove_replica(name)

    grown_count = 2 * SENSORS_PER_PARTITION * testbed.operator.membership.partition_count
    return {
        "add replica-2 to the pilot": machines.add_replica,
        **{f"add replica-{number}": machines.add_replica for number in (3, 4, 5)},
        "lose replica-1 and replica-2 with their disks": partial(lose_replicas, "replica-1", "replica-2"),
        "start replica-1 with an empty disk": partial(start_replica, "replica-1"),
        "crash replica-1, and start it with the pilot's disk": partial(start_replica, "replica-1", old_disk),
        **{
            f"replace replica-{number}": partial(replace_replica, f"replica-{number}")
            for number in (2, 1, 3, 4, 5)
        },
        "double the partitions": partial(machines.run_command, "cluster", "grow", f"--sensors={grown_count}"),
        **{f"remove replica-{number}": partial(remove_replica, f"replica-{number}") for number in (10, 6)},
    }


async def measure_step(testbed: Testbed, name: str, step: Step, options: argparse.Namespace) -> dict:
    """Start `step` during a round, and run rounds until it has ended."""

    async def run_step() -> float:
        await asyncio.sleep(options.lead + options.step_after)
        report_progress(name)
        started_at_s = time.monotonic()
        await step()
        return time.monotonic() - started_at_s

    task = asyncio.create_task(run_step())
    delays_s, waits_s = [], []
    while not task.done():
        figures = await measure_round(testbed, RetryingGateway, durations=PhaseDurations(options.lead))
        delays_s.append(round(figures["round_delay_s"], 1))
        waits_s.append(round(figures["wait_max_s"], 2))
        await asyncio.wait([task], timeout=options.lead)
    return {
        "step": name,
        "duration_s": round(task.result(), 1),
        "round_delays_s": delays_s,
        "longest_waits_s": waits_s,
    }


async def measure_changes(options: argparse.Namespace) -> dict:
    scenario = scale_reference_fleet(options.sensors, options.seed, "hulda_field", options.wake_window)
    if options.short_jobs:
        scenario = shorten_jobs(scenario)
    async with AsyncExitStack() as stack:
        directory = options.data_dir or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        machines = Machines(directory, stack)
        await machines.start_pilot(f"--sensors={options.sensors}")
        testbed = await stack.enter_async_context(connect_testbed(machines.cluster_directory))
        await connect_fleet(testbed, scenario, RetryingGateway)
        results = [
            await measure_step(testbed, name, partial(asyncio.sleep, 0), options)
            for name in ("first round", "no change")
        ]
        receipts = await testbed.generators.call_actors(RetryingGateway.retry_first_batch)
        old_disk = shutil.copytree(
            machines.get_data_directory("replica-1"),
            directory / "old-disk",
            ignore=shutil.ignore_patterns("*.partial"),
        )
        steps = list(list_steps(machines, testbed, old_disk).items())
        for name, step in steps[: options.steps]:
            results.append(await measure_step(testbed, name, step, options))
        if await testbed.generators.call_actors(RetryingGateway.retry_first_batch) != receipts:
            raise JoulefedError("a retry of a batch of the pilot got another receipt")
        report = await audit_cluster(
            load_client_config(machines.cluster_directory / "clients/operator/client.toml")
        )
        if report.violation_count:
            raise JoulefedError(
                f"the audit found {report.violation_count} violations: {report.violations[:3]}"
            )
        return {
            "sensor_count": scenario.sensor_count,
            "gateway_count": scenario.farm_count,
            "steps": results,
            "replicas": testbed.operator.membership.owner_names,
            "partition_count": testbed.operator.membership.partition_count,
            "audited_round_count": report.round_count,
            "repeated_receipt_count": len(frozenset().union(*receipts) - {None}),
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=parse_count, default=40_000)
    parser.add_argument("--seed", type=parse_count, default=1)
    parser.add_argument("--steps", type=parse_count, help="take only the first steps; default: all")
    parser.add_argument("--wake-window", type=parse_duration, help="seconds; default: the scenario's")
    parser.add_argument("--short-jobs", action="store_true", help="offloads take no time")
    parser.add_argument("--lead", type=parse_duration, default=32.0, help="seconds before each opening")
    parser.add_argument("--step-after", type=parse_duration, default=25.0, help="seconds after the opening")
    parser.add_argument("--data-dir", type=Path, help="keep data and logs here; default: a temporary one")
    run_benchmark(parser, measure_changes)
