"""CPU time and election time of three etcd members without clients, with other timers than the product's.

journal/quiet-cluster.md has the results. Linux only.
"""

import argparse
import asyncio
import random
import statistics
import sys
import tempfile
import time
from contextlib import AsyncExitStack, suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parents[1]))

import psutil

from joulefed.deployment.local import LocalCluster
from joulefed.errors import UnavailableError
from joulefed.protocol.settings import RoundSettings
from joulefed.runtime.logs import configure_logging
from joulefed.storage.etcd_store import EtcdStore
from joulefed.supervisor.directory_lock import lock_data_directory
from joulefed.supervisor.etcd import command, member
from joulefed.supervisor.etcd.admin import STATUS_PATH
from joulefed.tls import create_client_context
from load.command_line import parse_count, parse_duration, run_benchmark
from load.resources import measure_cpu_time

SETTLE_S = 3.0


async def wait_for_leader(stores: list[EtcdStore]) -> int:
    """Return the index of the member that reports itself as the leader."""
    while True:
        for index, store in enumerate(stores):
            with suppress(UnavailableError):
                status = await store.call_api(STATUS_PATH, {})
                if status.get("leader") == status["header"]["member_id"]:
                    return index
        await asyncio.sleep(0.01)


async def measure_members(options: argparse.Namespace) -> dict:
    command.HEARTBEAT_INTERVAL_MS, command.ELECTION_TIMEOUT_MS = options.heartbeat_ms, options.election_ms
    member.TIMER_SLACK_S = options.timer_slack
    async with AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(LocalCluster(directory, RoundSettings(quorum=1)))
        configs = list(cluster.replica_configs.values())
        lock_descriptor = stack.enter_context(lock_data_directory(directory / "lock"))
        members = [member.EtcdMember(config, lock_descriptor) for config in configs]
        stores = [
            EtcdStore([item.address.etcd_client_url], create_client_context(item.tls)) for item in configs
        ]
        log_readers = []

        async def start_member(index: int) -> None:
            await members[index].start()
            log_readers[index : index + 1] = [asyncio.create_task(members[index].wait_for_exit())]

        for index, config in enumerate(configs):
            stack.push_async_callback(stores[index].close)
            members[index].data.create_first_entries("token", config.replicas)
            await start_member(index)
        await asyncio.sleep(SETTLE_S)
        start_cpu_s = measure_cpu_time(psutil.Process().children())
        await asyncio.sleep(options.idle)
        idle_cpu_s, elections_s = measure_cpu_time(psutil.Process().children()) - start_cpu_s, []
        for _ in range(options.elections):
            index = await wait_for_leader(stores)
            flag = f"--name={configs[index].name}"
            next(process for process in psutil.Process().children() if flag in process.cmdline()).kill()
            killed_at_s = time.monotonic()
            await log_readers[index]
            await wait_for_leader(stores)
            elections_s.append(time.monotonic() - killed_at_s)
            await members[index].stop()
            await start_member(index)
            await asyncio.sleep(SETTLE_S + random.random())
        for process in psutil.Process().children():
            process.kill()
        await asyncio.gather(*log_readers)
    return {
        "idle_core_count": idle_cpu_s / options.idle,
        "mean_election_s": statistics.mean(elections_s),
        "max_election_s": max(elections_s),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--heartbeat-ms", type=parse_count, default=command.HEARTBEAT_INTERVAL_MS)
    parser.add_argument("--election-ms", type=parse_count, default=command.ELECTION_TIMEOUT_MS)
    parser.add_argument(
        "--timer-slack", type=parse_duration, default=member.TIMER_SLACK_S, help="Linux: 5e-5"
    )
    parser.add_argument("--idle", type=parse_duration, default=60.0, help="seconds")
    parser.add_argument("--elections", type=parse_count, default=45, help="how often to kill the leader")
    configure_logging()
    run_benchmark(parser, measure_members)
