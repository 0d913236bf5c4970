"""etcd's load during a round in which every partition of a cluster with groups is nearly empty.

The voters' etcd members are real. This process has the metadata store and the view of every worker process of
the cluster, and sends their heartbeats and commits, without blobs or gateways. `--slowdown` lengthens every
interval, for a machine that cannot carry the whole cluster. The CPU figures are multiplied by it, and then
are an upper bound, because etcd batches less at a lower rate.
"""

import argparse
import asyncio
import random
import tempfile
import time
from contextlib import AsyncExitStack, aclosing, suppress
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from joulefed.config import ReplicaConfig
from joulefed.coordinator.log.records import (
    CONTROL_KEY,
    ROUND_KEY,
    Control,
    Head,
    encode_stored,
    get_head_key,
)
from joulefed.coordinator.state.rounds import build_initial_round
from joulefed.coordinator.state.scheduling import CommitPacer, choose_commit_interval
from joulefed.coordinator.state.takeover import build_liveness_record
from joulefed.coordinator.worker.heartbeats import HEARTBEAT_FACTOR
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.deployment.local import LocalCluster
from joulefed.errors import UnavailableError
from joulefed.planner.types import PartitionForecast
from joulefed.protocol.codec import rank_owners
from joulefed.protocol.membership import Membership
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import RoundSettings
from joulefed.runtime.retries import retry_until_available
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.storage.etcd_store import EtcdStore
from joulefed.storage.factory import open_etcd_store
from joulefed.storage.metadata import MEMBERS_KEY
from joulefed.storage.refs import BlobKind, BlobRef
from joulefed.supervisor.directory_lock import lock_data_directory
from joulefed.supervisor.etcd.member import EtcdMember
from joulefed.supervisor.members import voters
from joulefed.supervisor.workers import assign_partitions
from load.command_line import parse_count, parse_duration, run_benchmark
from load.resources import measure_cpu_time

SETTLE_S = 5.0
SUPPLY_CURVE_BYTES = 324
REF = BlobRef(0, BlobKind.RECORD, 0, "0" * 64)


async def start_members(stack: AsyncExitStack, cluster: LocalCluster, tasks: BackgroundTasks) -> None:
    lock_descriptor = stack.enter_context(lock_data_directory(cluster.directory / "lock"))
    addresses = cluster.seed_membership.addresses
    for address in addresses:
        member = EtcdMember(cluster.replica_configs[address.name], lock_descriptor)
        member.data.create_first_entries("token", addresses)
        await member.start()
        stack.push_async_callback(member.stop)
        stack.callback(tasks.start_task(member.wait_for_exit()).cancel)


async def open_round(store: EtcdStore, config: ReplicaConfig, membership: Membership) -> None:
    entry = replace(build_initial_round(config.round, REF, REF, time.time()), phase=RoundPhase.OPEN)
    control = Control(
        partition_count=config.partition_count, model=config.model, settings=config.round, is_paused=False
    )
    values = {ROUND_KEY: entry, CONTROL_KEY: control, MEMBERS_KEY: membership}
    encoded = {key: encode_stored(value) for key, value in values.items()}
    await retry_until_available(lambda: store.compare_and_swap({}, encoded))


def build_head(owner: str) -> Head:
    head = Head(owner=owner, forecast=PartitionForecast(supply_curve=random.randbytes(SUPPLY_CURVE_BYTES)))
    return replace(head, position=replace(head.position, newest=REF, update_segment=REF))


async def send_swaps(
    tracker: ViewTracker, config: ReplicaConfig, owned: list[int], slowdown: float, latencies_s: list[float]
) -> None:
    """Commit to each of `owned` as often as an owner may, and send the heartbeats in between."""
    pacer = CommitPacer(choose_commit_interval(config.partition_count), config.partition_count)
    commit_interval_s = slowdown * pacer.interval_s
    heartbeat_interval_s = slowdown * HEARTBEAT_FACTOR * config.failover_timeout_s
    commit_at_s = time.monotonic() + random.uniform(0, commit_interval_s)
    while True:
        await asyncio.sleep(min(commit_at_s - time.monotonic(), heartbeat_interval_s))
        started_at_s = time.monotonic()
        try:
            if started_at_s >= commit_at_s:
                commit_at_s += commit_interval_s
                heads = {get_head_key(partition): build_head(config.name) for partition in owned}
                expected = {**tracker.view.select_fence(owned[0]), **tracker.view.select_revisions(*heads)}
                await tracker.swap_values(expected, heads)
            else:
                await tracker.send_heartbeat()
            latencies_s.append(time.monotonic() - started_at_s)
        except UnavailableError:
            latencies_s.append(np.inf)


async def discard_changes(store: EtcdStore) -> None:
    """Watch like a supervisor."""
    while True:
        with suppress(UnavailableError):
            revision = max(entry.revision for entry in (await store.read_snapshot()).values())
            async with aclosing(store.watch_changes(revision)) as watch:
                async for _ in watch:
                    pass


def measure_cpu_times(processes: list[psutil.Process]) -> np.ndarray:
    return np.array([measure_cpu_time([process]) for process in processes])


async def measure_metadata(options: argparse.Namespace) -> dict:
    voters.VOTER_COUNT = options.voters
    tasks = BackgroundTasks()
    latencies_s: list[float] = []
    async with AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="joulefed-benchmark-")))
        cluster = LocalCluster(
            directory,
            RoundSettings(quorum=1),
            replica_count=options.replicas,
            partition_count=options.partitions,
            worker_process_count=options.cores,
        )
        stack.enter_context(cluster)
        membership = cluster.seed_membership
        await start_members(stack, cluster, tasks)
        coroutines = []
        process_count = 0
        for config in cluster.replica_configs.values():
            stores = [open_etcd_store(config, membership)]
            if not coroutines:
                await open_round(stores[0], config, membership)
            if options.watchers == "all":
                coroutines.append(discard_changes(stores[0]))
            for partitions in assign_partitions(config, membership):
                process_count += 1
                stores.append(open_etcd_store(config, membership))
                tracker = ViewTracker(stores[-1], await retry_until_available(stores[-1].read_snapshot), 1.0)
                owned = [index for index in partitions if rank_owners(membership, index)[0] == config.name]
                if owned:
                    tracker.build_liveness_record = build_liveness_record(
                        config.name, partitions[0], owned
                    ).copy
                    coroutines.append(send_swaps(tracker, config, owned, options.slowdown, latencies_s))
                if options.watchers != "none":
                    coroutines.append(tracker.follow_changes())
            for store in stores:
                stack.push_async_callback(store.close)
        for coroutine in coroutines:
            stack.callback(tasks.start_task(coroutine).cancel)
        await asyncio.sleep(SETTLE_S * options.slowdown)
        processes = [psutil.Process(), *psutil.Process().children()]
        latencies_s.clear()
        start_cpu_s = measure_cpu_times(processes)
        started_at_s = time.monotonic()
        while not latencies_s:  # On a busy machine, no swap may end within a short duration.
            await asyncio.sleep(options.duration)
        duration_s = time.monotonic() - started_at_s
        core_counts = (measure_cpu_times(processes) - start_cpu_s) * options.slowdown / duration_s
        median_s, p99_s = np.quantile(latencies_s, [0.5, 0.99], method="lower")
        return {
            "worker_process_count": process_count,
            "swaps_per_s": len(latencies_s) * options.slowdown / duration_s,
            "failed_swap_count": latencies_s.count(np.inf),
            "swap_median_s": float(median_s),
            "swap_p99_s": float(p99_s),
            "etcd_core_count": float(core_counts[1:].sum()),
            "busiest_member_core_count": float(core_counts[1:].max()),
            "core_count_per_worker_process": float(core_counts[0] / process_count),
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--replicas", type=parse_count, default=30)
    parser.add_argument("--partitions", type=parse_count, default=64)
    parser.add_argument("--cores", type=parse_count, default=2, help="of each replica: its worker processes")
    parser.add_argument("--voters", type=int, choices=(3, 5), default=voters.VOTER_COUNT)
    parser.add_argument("--watchers", choices=("all", "workers", "none"), default="all")
    parser.add_argument("--slowdown", type=parse_duration, default=1.0, help="factor on every interval")
    parser.add_argument("--duration", type=parse_duration, default=20.0, help="seconds")
    run_benchmark(parser, measure_metadata)
