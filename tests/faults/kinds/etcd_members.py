"""etcd members that cannot run while they have the only current log, or whose database is corrupt."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import psutil

from joulefed.errors import UnavailableError
from joulefed.supervisor.start_gate.etcd_driver import UNREADABLE_AFTER_S
from tests.faults.injection.etcd import move_etcd_leader
from tests.faults.injection.replica import Replica
from tests.faults.kinds.disks import STALE_MAJORITY_S, allow_disk_loss
from tests.faults.kinds.fault import Fault
from tests.faults.kinds.processes import kill_at_once, start_in_random_order
from tests.support.etcd_corruption import EPOCH_REVISION_PATTERN, EPOCH_VALUE_PATTERN, flip_database_bit


async def kill_etcd_beside_old_disk(fault: Fault) -> None:
    async def kill_etcd_repeatedly(replica: Replica) -> None:
        killed_pids = set()
        while len(killed_pids) < 3:
            for process in replica.list_processes():
                with contextlib.suppress(psutil.Error):
                    if "--client-cert-auth=true" in process.cmdline():  # An inspection has no certificate.
                        process.kill()
                        killed_pids.add(process.pid)
            await asyncio.sleep(0.1)

    async with _leave_current_log_on_minority(fault) as replicas:
        with contextlib.suppress(TimeoutError):  # Another fault keeps etcd from starting.
            await asyncio.wait_for(asyncio.gather(*map(kill_etcd_repeatedly, replicas)), 60.0)


async def fill_disk_beside_old_disk(fault: Fault) -> None:
    async with _leave_current_log_on_minority(fault) as replicas:
        with contextlib.ExitStack() as stack:
            for replica in replicas:
                stack.enter_context(replica.keep_disk_full())
            await asyncio.sleep(UNREADABLE_AFTER_S + 2 * STALE_MAJORITY_S)


async def flip_bit_of_running_etcd(fault: Fault) -> None:
    async with _start_from_ready_cluster(fault):
        await fault.wait_for_progress()
        pattern = fault.generator.choice((EPOCH_REVISION_PATTERN, EPOCH_VALUE_PATTERN))
        with fault.target.keep_paused():
            await fault.target.wait_until_paused()
            flip_database_bit(fault.harness.cluster, fault.target.name, pattern)
        await fault.require_progress(version_count=2)


async def flip_bit_of_leader_before_its_snapshot_is_sent(fault: Fault) -> None:
    async with _start_from_ready_cluster(fault) as replicas:
        lagging, followers = fault.split_peers()
        with fault.target.keep_stopped():
            fault.target.control.snapshots_early = True
        await fault.harness.wait_until_ready(fault.target.name)
        with contextlib.suppress(UnavailableError):  # Another fault has cut off a member.
            await move_etcd_leader(fault.harness.cluster, fault.target.name)
        kill_at_once(lagging)
        await fault.wait_for_progress(version_count=2)
        kill_at_once(followers)
        await asyncio.sleep(0.7)  # The leader's log becomes the longest.
        fault.target.kill()
        pattern = fault.generator.choice((EPOCH_REVISION_PATTERN, EPOCH_VALUE_PATTERN))
        flip_database_bit(fault.harness.cluster, fault.target.name, pattern)
        await start_in_random_order(fault, replicas)


@contextlib.asynccontextmanager
async def _start_from_ready_cluster(fault: Fault) -> AsyncIterator[list[Replica]]:
    harness = fault.harness
    async with allow_disk_loss(fault):
        await harness.wait_until_ready(*harness.replicas)
        async with fault.lock_all_replicas() as replicas:
            yield replicas
        await harness.wait_until_ready(*harness.replicas)


@contextlib.asynccontextmanager
async def _leave_current_log_on_minority(fault: Fault) -> AsyncIterator[list[Replica]]:
    """Yield that minority, while the target restarts with an old disk, and the others with logs that lag."""
    async with _start_from_ready_cluster(fault):
        lagging, current = fault.split_peers()
        with fault.target.keep_paused():
            await fault.target.wait_until_paused()
            old_disk = await asyncio.to_thread(fault.target.disk.save_copy)
        kill_at_once(lagging)
        await fault.wait_for_progress()
        fault.target.kill()
        await asyncio.to_thread(fault.target.disk.restore_copy, old_disk)
        for replica in (fault.target, *lagging):
            replica.start()
        yield current


FAULT_KINDS = (
    kill_etcd_beside_old_disk,
    fill_disk_beside_old_disk,
    flip_bit_of_running_etcd,
    flip_bit_of_leader_before_its_snapshot_is_sent,
)
