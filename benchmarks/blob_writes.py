"""Latency and CPU time of majority writes, one at a time, on three blob stores in separate processes."""

import argparse
import os
import statistics
import tempfile
import time
from pathlib import Path

from aiohttp import web

from joulefed.config import ReplicaConfig
from joulefed.deployment.local import LocalCluster
from joulefed.protocol.settings import RoundSettings
from joulefed.runtime.http import create_session
from joulefed.storage.refs import BlobKind
from joulefed.storage.replication import ReplicatedBlobStore
from joulefed.tls import create_client_context, create_server_context
from load.command_line import run_benchmark
from load.pool import GeneratorPool
from load.resources import measure_cpu_time, measure_peak_rss
from load.testbed import REPLICA_COUNT

WRITE_COUNTS = {2**12: 1000, 2**18: 400, 2**24: 20}  # By size in bytes.


class BlobServer:
    def __init__(self, config: ReplicaConfig) -> None:
        self._config = config
        self._store = ReplicatedBlobStore(config, 0, create_session(create_client_context(config.tls)))

    async def start_listening(self) -> None:
        application, address = web.Application(), self._config.address
        application.add_routes(self._store.get_routes())
        runner = web.AppRunner(application, access_log=None)
        await runner.setup()
        context = create_server_context(self._config.tls)
        await web.TCPSite(runner, address.host, address.get_worker_port(0), ssl_context=context).start()

    async def write_blobs(self, size_bytes: int, write_count: int) -> list[float]:
        """Return the duration of each write. Only the first replica writes."""
        durations_s, content = [], os.urandom(size_bytes - 8)
        for number in range(write_count if self._config.address == self._config.replicas[0] else 0):
            data = number.to_bytes(8) + content
            started_at_s = time.monotonic()
            await self._store.write_to_majority(BlobKind.SEGMENT, 1, data)
            durations_s.append(time.monotonic() - started_at_s)
        return durations_s


def create_servers(configs: list[ReplicaConfig]) -> list[BlobServer]:
    return list(map(BlobServer, configs))


async def measure_blob_writes(_: argparse.Namespace) -> dict:
    results = {}
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory), RoundSettings(quorum=1)) as cluster,
        GeneratorPool(sorted(os.sched_getaffinity(0)), REPLICA_COUNT) as pool,
    ):
        await pool.create_actors(create_servers, list(cluster.replica_configs.values()))
        await pool.call_actors(BlobServer.start_listening)
        for size_bytes, write_count in WRITE_COUNTS.items():
            start_cpu_s = measure_cpu_time(pool.processes)
            durations_s, *_ = await pool.call_actors(BlobServer.write_blobs, size_bytes, write_count)
            results[str(size_bytes)] = {
                "median_s": statistics.median(durations_s),
                "total_cpu_s": (measure_cpu_time(pool.processes) - start_cpu_s) / write_count,
                "peak_rss_bytes": [measure_peak_rss([process]) for process in pool.processes],
            }
    return results


if __name__ == "__main__":
    run_benchmark(argparse.ArgumentParser(description=__doc__), measure_blob_writes)
