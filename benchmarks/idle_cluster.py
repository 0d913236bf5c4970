"""The CPU time of a paused cluster without clients, by kind of process, and its requests to etcd.

All figures are sums over the replicas, scaled to one period of 900 s.
"""

import argparse
import asyncio
import re
from collections import Counter
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from joulefed.client.operator import OperatorClient
from joulefed.deployment.local import LocalCluster
from joulefed.protocol.settings import RoundSettings
from joulefed.runtime.http import create_session, send_http_request
from joulefed.tls import create_client_context
from load.command_line import parse_count, parse_duration, run_benchmark
from load.resources import is_worker, list_process_tree

SETTINGS = RoundSettings(quorum=10)
READY_TIMEOUT_S = 180.0
SETTLE_S = 30.0
METRICS_TIMEOUT_S = 10.0
REQUEST_COUNTER = re.compile(r'^grpc_server_started_total\{grpc_method="(\w+)".* (\S+)$', re.MULTILINE)


def measure_cpu_times(cluster: LocalCluster) -> Counter:
    """The scheduler counts nanoseconds. `cpu_times` may be sampled at ticks, which miss short wake-ups."""
    cpu_times_s = Counter()
    for supervisor in cluster.processes.values():
        for process in list_process_tree(supervisor.pid):
            kind = "etcd" if process.name() == "etcd" else "supervisors"
            if is_worker(process):
                kind = "workers"
            for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
                with suppress(OSError):
                    cpu_times_s[kind] += int(path.read_text().split()[0]) / 1e9
    return cpu_times_s


async def count_etcd_requests(cluster: LocalCluster) -> Counter:
    counts = Counter()
    for name, config in cluster.replica_configs.items():
        if all(process.name() != "etcd" for process in list_process_tree(cluster.processes[name].pid)):
            continue
        async with create_session(create_client_context(config.tls)) as session:
            url = config.address.etcd_client_url + "/metrics"
            _, content = await send_http_request(session, url, METRICS_TIMEOUT_S)
        for method, count in REQUEST_COUNTER.findall(content.decode()):
            counts[method] += float(count)
    return counts


async def measure_idle_cluster(options: argparse.Namespace) -> dict:
    sizes = {"replica_count": options.replicas, "partition_count": options.partitions}
    with (
        TemporaryDirectory() as directory,
        LocalCluster(Path(directory), SETTINGS, start_paused=True, **sizes) as cluster,
    ):
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready(READY_TIMEOUT_S)
        await asyncio.sleep(SETTLE_S)
        start_counts = await count_etcd_requests(cluster)
        start_times_s = measure_cpu_times(cluster)
        await asyncio.sleep(options.duration)
        cpu_times_s = measure_cpu_times(cluster) - start_times_s
        counts = await count_etcd_requests(cluster) - start_counts
    scale = SETTINGS.period_s / options.duration
    return {
        "cpu_s": round(scale * cpu_times_s.total(), 1),
        "cpu_s_by_process": {kind: round(scale * cpu_s, 1) for kind, cpu_s in cpu_times_s.items()},
        "etcd_request_counts": {method: round(scale * count) for method, count in counts.items()},
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicas", type=parse_count, default=3)
    parser.add_argument("--partitions", type=parse_count, default=1)
    parser.add_argument("--duration", type=parse_duration, default=120.0, help="seconds to measure")
    run_benchmark(parser, measure_idle_cluster)
