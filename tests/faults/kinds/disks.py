"""Disk faults."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Container

from tests.faults.injection.network import Flow, Rule, Service
from tests.faults.injection.replica import Replica
from tests.faults.kinds.fault import Fault
from tests.faults.kinds.networks import is_peer_flow
from tests.faults.kinds.processes import kill_at_once, restart_repeatedly, start_in_random_order

STALE_MAJORITY_S = 8.0  # Longer than a restart, an election and a failover together.


async def cut_power(fault: Fault) -> None:
    async with fault.target.lock:
        with fault.target.keep_stopped():
            await asyncio.to_thread(fault.target.disk.drop_unsynced_writes, fault.generator)
            await fault.sleep_for_duration()


async def cut_all_power(fault: Fault) -> None:
    async with fault.lock_all_replicas() as replicas:
        kill_at_once(replicas)
        for replica in replicas:
            await asyncio.to_thread(replica.disk.drop_unsynced_writes, fault.generator)
        await start_in_random_order(fault, replicas)


async def fill_disk(fault: Fault) -> None:
    async with fault.target.lock:
        with fault.target.keep_disk_full():
            await fault.sleep_for_duration()


async def fill_all_disks(fault: Fault) -> None:
    async with fault.lock_all_replicas() as replicas:
        with contextlib.ExitStack() as stack:
            for replica in replicas:
                stack.enter_context(replica.keep_disk_full())
            await fault.sleep_for_duration()


async def slow_down_disk(fault: Fault) -> None:
    async with fault.target.lock:
        await fault.target.disk.delay_syncs(fault.generator.choice((0.05, 0.4, 2.5)), fault.duration_s)


async def slow_down_disk_for_a_round(fault: Fault) -> None:
    delay_s = fault.generator.choice((0.4, 1.2, 8.0))
    fault.harness.log_event(f"fsync {delay_s=}")
    async with fault.target.lock:
        fault.target.control.fsync_delay_s = delay_s
        await fault.require_progress()
        fault.target.control.fsync_delay_s = 0.0


async def fail_fsync(fault: Fault) -> None:
    """Fail every fsync. What a failed fsync covered is lost at the reboot that follows."""
    async with fault.target.lock:
        with contextlib.ExitStack() as stack:
            # An fsync that is running when ext4 shuts down can report success for data that is lost.
            with fault.target.keep_paused():
                await fault.target.wait_until_paused()
                stack.enter_context(fault.target.disk.fail_syncs())
            await fault.sleep_for_duration()
        with fault.target.keep_stopped():
            await asyncio.to_thread(fault.target.disk.drop_unsynced_writes, fault.generator)


async def erase_disk(fault: Fault) -> None:
    async with allow_disk_loss(fault), fault.target.lock:
        with fault.target.keep_stopped():
            fault.target.disk.erase()
            await fault.sleep_for_duration()


async def erase_disk_and_kill_repeatedly(fault: Fault) -> None:
    async with allow_disk_loss(fault), fault.target.lock:
        fault.target.kill()
        fault.target.disk.erase()
        await restart_repeatedly(fault)


async def restore_old_disk(fault: Fault) -> None:
    """The old disk is any copy so far: from the start of the schedule, or from before a restore."""
    async with allow_disk_loss(fault), fault.target.lock:
        with fault.target.keep_stopped():
            disk = fault.target.disk
            await asyncio.to_thread(disk.restore_copy, fault.generator.choice(disk.copies))
            await fault.sleep_for_duration()


async def erase_largest_minority(fault: Fault) -> None:
    """Rounds publish while two of five replicas, or one of three, are gone with their disks."""
    async with allow_disk_loss(fault):
        await fault.harness.wait_until_ready(*fault.harness.replicas)
        replicas = [fault.target, *fault.split_peers()[0][1:]]
        async with fault.lock_all_replicas():
            kill_at_once(replicas)
            for replica in replicas:
                replica.disk.erase()
            await fault.require_progress()
            await start_in_random_order(fault, replicas)
        await fault.harness.wait_until_ready(*fault.harness.replicas)


async def restore_old_disk_while_one_is_gone(fault: Fault) -> None:
    """With five replicas, the target becomes ready with no operator. With three, it waits for the other."""
    async with allow_disk_loss(fault):
        await fault.harness.wait_until_ready(*fault.harness.replicas)
        async with fault.lock_all_replicas() as replicas:
            with fault.shuffle_peers()[0].keep_stopped():
                with fault.target.keep_stopped():
                    await asyncio.to_thread(fault.target.disk.restore_copy)
                await fault.sleep_for_duration()
                if len(replicas) >= 5:
                    await fault.harness.wait_until_ready(fault.target.name)
                    await fault.require_progress()


async def corrupt_blobs(fault: Fault) -> None:
    """Damage files under the running replica, then make its successors and itself read them."""
    async with allow_disk_loss(fault), fault.lock_all_replicas() as replicas:
        fault.harness.corrupt_replica = fault.target
        with fault.target.keep_paused():
            fault.target.disk.corrupt_files("blobs/*/*/*", 0.5, fault.generator)
        await fault.sleep_for_duration()
        kill_at_once(replicas)
        await start_in_random_order(fault, replicas)


async def corrupt_etcd_files(fault: Fault) -> None:
    async with allow_disk_loss(fault), fault.lock_all_replicas() as replicas:
        fault.harness.corrupt_replica = fault.target
        stopped_replicas = fault.generator.choice(([fault.target], replicas))
        kill_at_once(stopped_replicas)
        pattern = fault.generator.choice(("etcd/member/wal/*.wal", "etcd/member/snap/db"))
        fault.target.disk.corrupt_files(pattern, 1.0, fault.generator)
        await start_in_random_order(fault, stopped_replicas)


async def leave_majority_with_empty_disk(fault: Fault) -> None:
    async with allow_disk_loss(fault):
        await _leave_stale_majority(fault, fault.target.disk.erase)


async def leave_majority_with_old_disk(fault: Fault, unblocked_services: Container[Service] = ()) -> None:
    async with allow_disk_loss(fault):
        await _leave_stale_majority(fault, fault.target.disk.restore_copy, unblocked_services)


async def _leave_stale_majority(
    fault: Fault, lose_disk: Callable[[], None], unblocked_services: Container[Service] = ()
) -> None:
    """Publish without a minority, then leave only that minority and the target, which has lost its disk."""
    harness = fault.harness
    lagging, witnesses = fault.split_peers()

    def is_blocked_flow(flow: Flow) -> bool:
        return is_peer_flow(flow, *(item.name for item in lagging)) and flow.service not in unblocked_services

    async with fault.lock_all_replicas():
        with harness.network.apply_rule(Rule(is_blocked_flow, resets=True)):
            await fault.wait_for_progress()
            kill_at_once([fault.target, *witnesses])
        await asyncio.to_thread(lose_disk)
        fault.target.start()
        await asyncio.sleep(STALE_MAJORITY_S + fault.duration_s)
        for witness in witnesses:
            witness.start()


async def replace_disk(fault: Fault, replica: Replica) -> None:
    """Give the stopped `replica` an empty disk, or an old one if it has any."""
    old_disk = fault.generator.choice([None, *replica.disk.copies[-1:]])
    fault.harness.log_event(f"{replica.name} gets an {'old' if old_disk else 'empty'} disk")
    await asyncio.to_thread(replica.disk.restore_copy if old_disk else replica.disk.erase)


@contextlib.asynccontextmanager
async def allow_disk_loss(fault: Fault) -> AsyncIterator[None]:
    """Keep to the fault model, in which at most one replica at a time lacks data that it had stored."""
    async with fault.harness.disk_loss_lock:
        # No API tells when the scrub has repaired the last corrupt file.
        fault.target = fault.harness.corrupt_replica or fault.target
        fault.harness.log_event(f"{fault.target.name} loses data")
        yield
        await fault.harness.wait_until_ready(fault.target.name)


REPLICATED_KINDS = (
    slow_down_disk_for_a_round,
    erase_disk,
    erase_disk_and_kill_repeatedly,
    restore_old_disk,
    erase_largest_minority,
    restore_old_disk_while_one_is_gone,
    corrupt_blobs,
    corrupt_etcd_files,
    leave_majority_with_empty_disk,
    leave_majority_with_old_disk,
)
FAULT_KINDS = (
    cut_power,
    cut_all_power,
    fill_disk,
    fill_all_disks,
    slow_down_disk,
    fail_fsync,
    *REPLICATED_KINDS,
)
