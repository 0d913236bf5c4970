"""Kills and pauses."""

import asyncio
import contextlib
import signal

import psutil

from joulefed.errors import UnavailableError
from tests.faults.injection.etcd import move_etcd_leader
from tests.faults.injection.replica import Replica
from tests.faults.kinds.fault import Fault


async def kill_replica(fault: Fault) -> None:
    async with fault.target.lock:
        with fault.target.keep_stopped():
            await fault.sleep_for_duration()


async def kill_replica_repeatedly(fault: Fault) -> None:
    """Kill the replica again while it passes the start gate or catches up."""
    async with fault.target.lock:
        await restart_repeatedly(fault)


async def kill_two_replicas(fault: Fault) -> None:
    async with fault.lock_all_replicas():
        replicas = [fault.target, *fault.shuffle_peers()[:1]]
        kill_at_once(replicas)
        await start_in_random_order(fault, replicas)


async def kill_all_replicas(fault: Fault) -> None:
    async with fault.lock_all_replicas() as replicas:
        kill_at_once(replicas)
        await start_in_random_order(fault, replicas)


async def kill_process(fault: Fault) -> None:
    """Kill only the supervisor, etcd or one worker."""
    async with fault.target.lock:
        if processes := fault.target.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                fault.generator.choice(processes).kill()


async def pause_replica(fault: Fault) -> None:
    async with fault.target.lock:
        with fault.target.keep_paused():
            await fault.sleep_for_duration()


async def pause_replica_for_a_round(fault: Fault) -> None:
    async with fault.target.lock:
        with fault.target.keep_paused():
            await fault.require_progress()


async def pause_process(fault: Fault) -> None:
    """Pause only the supervisor, etcd or one worker."""
    async with fault.target.lock:
        if processes := fault.target.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                await fault.keep_paused(fault.generator.choice(processes))


async def slow_down_cpu_for_a_round(fault: Fault) -> None:
    """Make the replica etcd's leader, and let it run for 20 ms between pauses below any timeout."""
    pause_s = fault.generator.choice((0.06, 0.2, 0.5))
    fault.harness.log_event(f"CPU {pause_s=}")
    with contextlib.suppress(UnavailableError):  # Another fault has stopped a member.
        await move_etcd_leader(fault.harness.cluster, fault.target.name)
    async with fault.target.lock, asyncio.TaskGroup() as group:
        progress = group.create_task(fault.require_progress())
        while not progress.done():
            with fault.target.keep_paused():
                await asyncio.sleep(pause_s)
            await asyncio.sleep(0.02)


def kill_at_once(replicas: list[Replica]) -> None:
    for replica in replicas:
        replica.send_signal(signal.SIGKILL)
    for replica in replicas:
        replica.kill()


async def start_in_random_order(fault: Fault, replicas: list[Replica]) -> None:
    for replica in fault.generator.sample(replicas, len(replicas)):
        await asyncio.sleep(fault.generator.uniform(0, fault.duration_s / len(replicas)))
        replica.start()


async def restart_repeatedly(fault: Fault) -> None:
    for _ in range(3):
        fault.target.kill()
        fault.target.start()
        await asyncio.sleep(fault.generator.uniform(0.3, 2.5))


REPLICATED_KINDS = (pause_replica_for_a_round, slow_down_cpu_for_a_round)
FAULT_KINDS = (
    kill_replica,
    kill_replica_repeatedly,
    kill_two_replicas,
    kill_all_replicas,
    kill_process,
    pause_replica,
    pause_process,
    *REPLICATED_KINDS,
)
