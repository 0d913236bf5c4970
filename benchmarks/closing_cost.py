"""A round of many dense batches on real replicas: their cost per batch, and the time from quorum to version.

Each sensor sends a batch of its own, with one of a few payloads, so one generator process saturates a
cluster. The audit then recomputes the version. `wake_storm.py` measures whole scenarios.
"""

import argparse
import asyncio
import os
import shutil
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import psutil
from msgspec.structs import replace

from joulefed.audit.auditor import audit_cluster
from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.state.scheduling import choose_commit_interval
from joulefed.deployment.local import LocalCluster
from joulefed.errors import JoulefedError
from joulefed.learning.aggregation import Update, build_batch
from joulefed.learning.block_sums import round_batch
from joulefed.protocol import messages
from joulefed.protocol.outcomes import LabelPolicy, Mode, RoundPhase
from joulefed.protocol.settings import ModelSettings, RoundSettings
from load.command_line import parse_count, parse_duration, report_progress, run_benchmark
from load.resources import is_worker, list_process_tree, measure_peak_rss
from load.testbed import READY_TIMEOUT_S, build_pinning_prefix, divide_cores
from tests.support.messages import SENSOR_PROFILE

PAYLOAD_COUNT = 4
# The planner gives every such sensor a job at once.
SLICED_PROFILE = replace(SENSOR_PROFILE, train_j=0.1, train_s=0.1, slice_bytes=1024)


def has_receipt(reply: messages.BatchReply) -> bool:
    if isinstance(reply, messages.Refused):
        return reply.refusals[0].receipt is not None
    return isinstance(reply, messages.Accepted)


class Farm:
    def __init__(self, cluster: LocalCluster, farm_id: str, sensor_count: int) -> None:
        self.client = GatewayClient(cluster.issue_gateway_config(farm_id, "gateway"), farm_id)
        self.sensor_ids = [f"{farm_id}-sensor-{index}" for index in range(sensor_count)]

    async def connect(self, model: ModelSettings) -> None:
        connected = await self.client.send_request(messages.Connect(model.layout, messages.PROTOCOL_VERSION))
        profile = messages.GatewayProfile(capacity=len(self.sensor_ids), core_count=64, job_cpu_s=0.001)
        declaration = messages.Declare(connected.connection_number, 0, profile, LabelPolicy.RANDOMIZED)
        await self.client.send_request(declaration)
        await self._check_in(0, SLICED_PROFILE)

    async def wait_for_jobs(self, round_id: int) -> None:
        while any(item.mode is Mode.SIT_OUT for item in (await self._check_in(round_id)).decisions):
            await asyncio.sleep(0.5)

    async def wait_for_phase(self, *phases: RoundPhase) -> messages.RoundStatus:
        status = (await self.client.send_request(messages.WatchRound(0))).status
        while status.phase not in phases:
            status = (await self.client.send_request(messages.WatchRound(0, status.revision))).status
        return status

    async def send_batch(self, batch: messages.Batch, delay_s: float) -> tuple[float, float]:
        """Return the monotonic times of the request and of its receipt."""
        await asyncio.sleep(delay_s)
        sent_at_s = time.monotonic()
        reply = await self.client.send_request(batch)
        if not has_receipt(reply):
            raise JoulefedError(f"a batch was refused: {reply}")
        return sent_at_s, time.monotonic()

    async def _check_in(
        self, sequence: int, profile: messages.SensorProfile | None = None
    ) -> messages.Decisions:
        check_ins = [
            messages.CheckIn(sensor_id, 0, sequence, 19.0, 0.0, 0, {"gateway": 1e8}, True, profile)
            for sensor_id in self.sensor_ids
        ]
        return await self.client.send_request(messages.CheckIns(0, check_ins))


def build_payloads(model: ModelSettings, settings: RoundSettings) -> list[messages.Batch]:
    layout = model.layout
    random = np.random.default_rng(1)
    payloads = []
    for _ in range(PAYLOAD_COUNT):
        delta = random.standard_normal((layout.block_count, layout.block_size), np.float32)
        delta *= 0.1 * delta.size**-0.5
        batch = build_batch(
            0, 0, {"sensor": Update(np.arange(layout.block_count, dtype=np.uint32), delta, 1.0)}
        )
        payloads.append(round_batch(batch, layout, settings.precision_bits, settings.clip_norm))
    return payloads


def list_workers(cluster: LocalCluster) -> list[psutil.Process]:
    names = [name for name in cluster.replica_configs if cluster.is_running(name)]
    trees = [list_process_tree(cluster.processes[name].pid) for name in names]
    return [process for tree in trees for process in tree if is_worker(process)]


def measure_thread_times(workers: list[psutil.Process]) -> Counter[str]:
    times_s: Counter[str] = Counter()
    for worker in workers:
        with suppress(psutil.Error):
            for thread in worker.threads():
                key = "event_loops" if thread.id == worker.pid else "threads"
                times_s[key] += thread.user_time + thread.system_time
    return times_s


def measure_log_bytes(cluster: LocalCluster, round_id: int) -> int:
    """Return the mean size of the round's blobs on a replica."""
    directories = [config.data_directory for config in cluster.replica_configs.values()]
    paths = [path for directory in directories for path in directory.glob(f"blobs/*/{round_id}/*")]
    size_bytes = 0
    for path in paths:
        with suppress(FileNotFoundError):  # It has expired.
            size_bytes += path.stat().st_size
    return size_bytes // len(directories)


async def run_round(
    options: argparse.Namespace,
    cluster: LocalCluster,
    operator: OperatorClient,
    farms: list[Farm],
    payloads: list[messages.Batch],
    kill_fraction: float | None,
) -> dict[str, float]:
    await operator.resume(0.0)
    status = await farms[0].wait_for_phase(RoundPhase.OPEN)
    await asyncio.gather(*(farm.wait_for_jobs(status.round_id) for farm in farms))
    leader = (await operator.get_status(False)).leader
    workers = list_workers(cluster)
    start_times_s = measure_thread_times(workers)
    uploads = []
    for index in range(options.batches):
        sensor, farm = divmod(index, len(farms))
        batch = replace(
            payloads[index % PAYLOAD_COUNT],
            round_id=status.round_id,
            base_version=status.version,
            members=[messages.Member(farms[farm].sensor_ids[sensor], 1.0)],
        )
        uploads.append(farms[farm].send_batch(batch, options.duration * index / options.batches))
    publication = asyncio.create_task(farms[0].wait_for_phase(RoundPhase.PUBLISHED, RoundPhase.ABANDONED))
    receipts = asyncio.gather(*uploads)
    if kill_fraction is not None:
        await asyncio.sleep(kill_fraction * options.duration)
        await asyncio.to_thread(cluster.kill_replica, leader)
    sent_at_s, acknowledged_at_s = np.array(await receipts).T
    await publication
    published_at_s = time.monotonic()
    figures = {
        "upload_s": acknowledged_at_s.max() - sent_at_s.min(),
        "quorum_to_publish_s": published_at_s - acknowledged_at_s.max(),
        "receipt_p50_s": np.median(acknowledged_at_s - sent_at_s),
        "receipt_p99_s": np.quantile(acknowledged_at_s - sent_at_s, 0.99),
        "log_mb_per_replica": measure_log_bytes(cluster, status.round_id) / 1e6,
        "free_disk_mb": shutil.disk_usage(cluster.directory).free / 1e6,
        "workers_peak_rss_mb": measure_peak_rss(list_workers(cluster)) / 1e6,
    }
    if kill_fraction is None:
        for key, cpu_s in (measure_thread_times(workers) - start_times_s).items():
            figures[f"{key}_ms_per_batch"] = 1000 * cpu_s / options.batches
    report_progress(" ".join(f"{key}={value:.3g}" for key, value in figures.items()))
    return {key: float(value) for key, value in figures.items()}


async def measure_closing(options: argparse.Namespace) -> dict:
    model = ModelSettings(parameter_count=options.parameters)
    settings = RoundSettings(quorum=options.batches)
    settings = replace(settings, precision_bits=options.precision_bits or settings.precision_bits)
    payloads = build_payloads(model, settings)
    replica_cores, generator_cores = divide_cores(options.cores, options.replicas)
    prefixes = {
        f"replica-{index}": build_pinning_prefix(cores) for index, cores in enumerate(replica_cores, 1)
    }
    with (
        tempfile.TemporaryDirectory(prefix="joulefed-benchmark-") as directory,
        LocalCluster(
            options.data_dir or Path(directory),
            settings,
            replica_count=options.replicas,
            partition_count=options.partitions,
            model=model,
            command_prefixes=prefixes,
            start_paused=True,
            commit_interval_s=choose_commit_interval(options.partitions),
            worker_process_count=options.processes,
            segment_quota_bytes=options.quota_mib * 2**20,
        ) as cluster,
    ):
        cluster.start()
        os.sched_setaffinity(0, generator_cores)
        async with OperatorClient(cluster.client_config, timeout_s=60.0) as operator:
            await operator.wait_until_ready(READY_TIMEOUT_S)
            farms = [
                Farm(cluster, f"farm-{index}", len(range(index, options.batches, options.farms)))
                for index in range(min(options.farms, options.batches))
            ]
            await asyncio.gather(*(farm.connect(model) for farm in farms))
            kill_fractions = [None] * options.rounds + [options.kill] * (options.kill is not None)
            rounds = [
                await run_round(options, cluster, operator, farms, payloads, item) for item in kill_fractions
            ]
            retry = replace(payloads[0], round_id=1, members=[messages.Member(farms[0].sensor_ids[0], 1.0)])
            has_first_receipt = has_receipt(await farms[0].client.send_request(retry))
            await asyncio.gather(*(farm.client.close() for farm in farms))
            summaries = await operator.list_rounds(len(rounds))
        if any(summary.update_count != options.batches for summary in summaries):
            raise JoulefedError(f"a round lacks some of the {options.batches} updates: {summaries}")
        report = None if options.skip_audit else await audit_cluster(cluster.client_config)
        if report is not None and report.violations:
            raise JoulefedError(f"the audit found violations: {report.violations[:3]}")
    return {
        "batch_bytes": len(payloads[0].sums),
        "rounds": rounds,
        "has_first_receipt": has_first_receipt,
        "audit": report and msgspec.structs.asdict(report),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--batches", type=parse_count, default=7500)
    parser.add_argument("--farms", type=parse_count, default=300)
    parser.add_argument("--duration", type=parse_duration, default=40.0, help="seconds in which all are sent")
    parser.add_argument("--parameters", type=parse_count, default=ModelSettings().parameter_count)
    parser.add_argument("--precision-bits", type=int, choices=(32, 8, 4, 1), help="default: the setting's")
    parser.add_argument("--rounds", type=int, default=1, help="without a fault")
    parser.add_argument(
        "--kill", type=float, help="add a round; kill the leader at this fraction of --duration"
    )
    parser.add_argument("--replicas", type=parse_count, default=3)
    parser.add_argument("--partitions", type=parse_count, default=6)
    parser.add_argument("--processes", type=parse_count, default=2, help="worker processes per replica")
    parser.add_argument("--cores", type=parse_count, help="pin each replica to this many cores of its own")
    parser.add_argument("--data-dir", type=Path, help="keep data and logs here; default: a temporary one")
    parser.add_argument("--quota-mib", type=parse_count, default=20 * 1024, help="segment_quota_bytes")
    parser.add_argument("--skip-audit", action="store_true")
    run_benchmark(parser, measure_closing)
