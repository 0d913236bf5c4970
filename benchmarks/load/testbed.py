"""Three replicas with TLS and fsync, and the generator processes beside them."""

import argparse
import asyncio
import os
import tempfile
import time
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import ExitStack, asynccontextmanager, contextmanager
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.deployment.local import LocalCluster
from joulefed.deployment.specification import choose_commit_interval
from joulefed.errors import InputError, JoulefedError
from joulefed.protocol.operator import RoundSummary
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import ModelSettings, RoundSettings
from load.command_line import parse_count, parse_duration, report_progress
from load.gateway import GeneratedGateway
from load.links import create_links
from load.pool import GeneratorPool
from load.resources import ReplicaMonitor
from load.updates import verify_version

REPLICA_COUNT = 3
READY_TIMEOUT_S = 300.0
OPENING_DELAY_S = 1.0


def add_testbed_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--cores", type=parse_count, help="pin each replica to this many cores of its own")
    parser.add_argument("--partitions", type=parse_count, help="default: derived from the load")
    parser.add_argument("--commit-interval", type=parse_duration, help="seconds; default: the replica's")
    parser.add_argument("--precision-bits", type=int, choices=(32, 8, 4), help="default: the setting's")
    parser.add_argument("--link-mbps", type=parse_count, help="limit each replica's link; requires root")
    parser.add_argument("--data-dir", type=Path, help="keep data and logs here; default: a temporary one")


def divide_cores(count_per_replica: int | None) -> tuple[list[list[int]], list[int]]:
    """Return the cores of each replica and the generator's. Without a count, they all share every core."""
    cores = sorted(os.sched_getaffinity(0))
    if count_per_replica is None:
        return [cores] * REPLICA_COUNT, cores
    reserved_count = REPLICA_COUNT * count_per_replica
    if reserved_count >= len(cores):
        raise InputError(f"--cores={count_per_replica} leaves none of {len(cores)} cores for the generator")
    starts = range(0, reserved_count, count_per_replica)
    return [cores[start : start + count_per_replica] for start in starts], cores[reserved_count:]


def build_pinning_prefix(cores: Iterable[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


@dataclass(frozen=True)
class Testbed:
    cluster: LocalCluster
    operator: OperatorClient
    generators: GeneratorPool

    async def schedule_round(self) -> tuple[int, float]:
        """Schedule the next round. Return its id and its opening time on the monotonic clock."""
        await self.operator.pause()
        status = await self.operator.resume(OPENING_DELAY_S)
        return status.round_id + 1, time.monotonic() + status.next_round_after_s

    @contextmanager
    def monitor_replicas(self) -> Iterator[dict[str, dict[str, float]]]:
        """Yield a dictionary that holds each replica's resource usage once the context has ended."""
        usages: dict[str, dict[str, float]] = {}
        with ExitStack() as stack:
            monitors = {
                name: stack.enter_context(
                    ReplicaMonitor(self.cluster.processes[name].pid, config.data_directory)
                )
                for name, config in self.cluster.replica_configs.items()
            }
            yield usages
        usages.update({name: monitor.summarize_usage() for name, monitor in monitors.items()})

    async def wait_for_all_copies(self, round_id: int) -> float:
        """Return the monotonic time at which every replica holds every staged batch of the round."""
        async with asyncio.timeout(READY_TIMEOUT_S):
            while True:
                listings = {
                    frozenset(path.name for path in config.data_directory.glob(f"blobs/*/{round_id}/batch.*"))
                    for config in self.cluster.replica_configs.values()
                }
                if len(listings) == 1:
                    return time.monotonic()
                await asyncio.sleep(0.1)

    async def verify_round(self, round_id: int, acknowledged_count: int) -> RoundSummary:
        """Raise JoulefedError unless the round published exactly the acknowledged updates."""
        (summary,) = await self.operator.list_rounds(1, before_round_id=round_id + 1)
        if summary.phase is not RoundPhase.PUBLISHED or summary.update_count != acknowledged_count:
            raise JoulefedError(f"{acknowledged_count} updates were acknowledged, but the round is {summary}")
        _, base = await self.operator.fetch_model(summary.version - 1)
        _, published = await self.operator.fetch_model(summary.version)
        acknowledged = await self.generators.call_actors(GeneratedGateway.take_saved_sums)
        settings = (await self.operator.get_status(include_replicas=False)).settings
        verify_version(base, published, acknowledged, settings.precision_bits)
        return summary

    async def run_audit(self) -> dict[str, int]:
        """Audit the stored log, and raise JoulefedError unless it is clean."""
        report_progress("auditing")
        report = await audit_cluster(self.cluster.client_config)
        if report.violation_count:
            raise JoulefedError(
                f"the audit found {report.violation_count} violations: {report.violations[:3]}"
            )
        return {"round_count": report.round_count, "violation_count": report.violation_count}


@asynccontextmanager
async def start_testbed(
    options: argparse.Namespace, settings: RoundSettings, model: ModelSettings, default_partition_count: int
) -> AsyncIterator[Testbed]:
    """Start a paused cluster and idle generator processes."""
    partition_count = options.partitions or default_partition_count
    replica_cores, generator_cores = divide_cores(options.cores)
    cores_by_name = {f"replica-{number}": cores for number, cores in enumerate(replica_cores, 1)}
    with (
        create_links(list(cores_by_name), options.link_mbps) as links,
        tempfile.TemporaryDirectory(prefix="joulefed-benchmark-") as temporary_directory,
        LocalCluster(
            options.data_dir or Path(temporary_directory),
            replace(settings, precision_bits=options.precision_bits or settings.precision_bits),
            partition_count=partition_count,
            model=model,
            hosts={name: link.host for name, link in links.items()},
            command_prefixes={
                name: [*link.command_prefix, *build_pinning_prefix(cores_by_name[name])]
                for name, link in links.items()
            },
            start_paused=True,
            commit_interval_s=options.commit_interval or choose_commit_interval(partition_count),
        ) as cluster,
    ):
        report_progress(
            f"starting {REPLICA_COUNT} replicas of {cluster.client_config.partition_count} partitions"
        )
        cluster.start()
        with GeneratorPool(generator_cores, len(generator_cores)) as generators:
            async with OperatorClient(cluster.client_config, timeout_s=60.0) as operator:
                await operator.wait_until_ready(READY_TIMEOUT_S)
                yield Testbed(cluster, operator, generators)
