"""How long a request stalls if its gateway cannot reach the owner, and the forwarding replica is paused."""

import argparse
import asyncio
import signal
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.deployment.local import LocalCluster
from load.command_line import run_benchmark
from tests.support.live_cluster import create_cluster
from tests.support.messages import CONNECT

GAPS_S = (0.0, 3.0, 10.0)  # From losing the path to the owner until the pause.


async def send_requests(gateway: GatewayClient, duration_s: float) -> None:
    end_s = time.monotonic() + duration_s
    while time.monotonic() < end_s:
        await gateway.send_request(CONNECT)


async def measure_stall(cluster: LocalCluster, gap_s: float) -> float:
    config, is_cut = cluster.issue_gateway_config("farm", "g"), asyncio.Event()
    owner, relay, third = config.replicas

    async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(ConnectionError):
            while data := await reader.read(2**16):
                writer.write(b"" if is_cut.is_set() else data)

    async def run_proxy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        owner_reader, owner_writer = await asyncio.open_connection(owner.host, owner.get_worker_port(0))
        await asyncio.gather(copy_bytes(reader, owner_writer), copy_bytes(owner_reader, writer))

    with closing(await asyncio.start_server(run_proxy, owner.host, 0)) as proxy:
        port = proxy.sockets[0].getsockname()[1] - (owner.get_worker_port(0) - owner.port)
        async with GatewayClient(
            replace(config, replicas=(replace(owner, port=port), relay, third)), "farm"
        ) as gateway:
            await send_requests(gateway, 3.0)
            is_cut.set()
            await send_requests(gateway, gap_s)
            cluster.signal_replica(relay.name, signal.SIGSTOP)
            started_at_s = time.monotonic()
            await gateway.send_request(CONNECT)
            cluster.signal_replica(relay.name, signal.SIGCONT)
            return time.monotonic() - started_at_s


async def measure_stalls(_: argparse.Namespace) -> dict:
    with (
        tempfile.TemporaryDirectory() as directory,
        create_cluster(Path(directory), partition_count=1) as cluster,
    ):
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready(120)
        return {"gaps_s": GAPS_S, "stalls_s": [await measure_stall(cluster, gap_s) for gap_s in GAPS_S]}


if __name__ == "__main__":
    run_benchmark(argparse.ArgumentParser(description=__doc__), measure_stalls)
