"""Restores, and disks from another incarnation of the cluster. A bootstrap or a restore starts one."""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

from joulefed.deployment.backup import write_backup
from joulefed.errors import UnavailableError
from tests.faults.harness import Harness, record_outcomes, retry_until_available
from tests.faults.injection.etcd import move_etcd_leader
from tests.faults.injection.replica import Replica
from tests.faults.kinds.access import replay_with_second_certificate, send_revocations
from tests.faults.kinds.disks import STALE_MAJORITY_S, allow_disk_loss
from tests.faults.kinds.fault import Fault
from tests.faults.kinds.processes import kill_at_once, start_in_random_order

_ELECTION_COUNT = 6


async def restore_backup(fault: Fault) -> None:
    """Back up, revoke a certificate, lose every disk during a later round, and restore any backup so far."""
    harness = fault.harness
    async with harness.restore_lock, replay_with_second_certificate(fault) as second:
        await save_backup(harness)
        await second.revoke_certificate()
        await fault.sleep_for_duration()
        await restore_cluster(fault, fault.generator.choice(harness.backup_directories))
        await fault.require_progress()


async def return_disk_from_before_restore(fault: Fault) -> None:
    """Restore one backup twice. One replica then gets its disk from in between, with a higher Raft term."""
    harness = fault.harness
    snapshots_early = not harness.history.restored_at_s or fault.generator.random() < 0.5
    for replica in harness.replicas.values():
        replica.control.snapshots_early = snapshots_early
    async with harness.restore_lock:
        backup_directory = await save_backup(harness)
        await restore_cluster(fault, backup_directory)
        await fault.require_progress(version_count=2)
        for index in range(_ELECTION_COUNT):
            with contextlib.suppress(UnavailableError):  # Another fault has stopped a member.
                await move_etcd_leader(harness.cluster, list(harness.replicas)[index % 2])
                harness.counts["etcd.leader_transfers"] += 1
        old_disks = await restore_cluster(fault, backup_directory)
        await fault.require_progress()
        async with allow_disk_loss(fault), fault.lock_all_replicas() as replicas:
            stopped_replicas = fault.generator.choice(([fault.target], replicas))
            kill_at_once(stopped_replicas)
            await asyncio.to_thread(fault.target.disk.restore_copy, old_disks[fault.target.name])
            await start_in_random_order(fault, stopped_replicas)


async def initialize_one_replica_again(fault: Fault) -> None:
    """An operator runs `cluster bootstrap` or `cluster restore` on a new disk, where neither is needed."""
    harness = fault.harness
    async with harness.restore_lock:
        backup_directory = fault.generator.choice((None, await save_backup(harness)))
    async with allow_disk_loss(fault), fault.lock_all_replicas() as replicas:
        stopped_replicas = fault.generator.choice(([fault.target], replicas))
        kill_at_once(stopped_replicas)
        await asyncio.to_thread(fault.target.initialize_disk, backup_directory)
        await start_in_random_order(fault, stopped_replicas)


async def save_backup(harness: Harness) -> Path:
    directory = harness.cluster.directory / f"backup-{time.monotonic_ns()}"
    await retry_until_available(lambda: write_backup(harness.operator, directory))
    harness.backup_directories.append(directory)
    return directory


async def restore_cluster(fault: Fault, backup_directory: Path) -> dict[str, Path]:
    """Follow the guide's restore, and return each voter's `data-before-restore`."""
    harness = fault.harness
    async with harness.operator_lock:
        async with harness.disk_loss_lock:
            await harness.wait_until_ready(*harness.replicas)
            await retry_until_available(lambda: record_outcomes(harness.operator, harness.history))
            async with fault.lock_all_replicas() as all_replicas, contextlib.AsyncExitStack() as stack:
                is_storage_only = harness.operator.membership.is_storage_only
                replicas = [item for item in all_replicas if not is_storage_only(item.name)]
                kill_at_once(replicas)
                for replica in all_replicas:
                    if replica not in replicas:
                        stack.enter_context(_disturb_storage_replica(fault, replica))
                harness.history.restored_at_s.append(time.monotonic())
                old_disks = {item.name: await asyncio.to_thread(item.disk.save_copy) for item in replicas}
                await asyncio.gather(
                    *(asyncio.to_thread(replica.initialize_disk, backup_directory) for replica in replicas)
                )
                await start_in_random_order(fault, replicas)
                if replicas != all_replicas:
                    await asyncio.sleep(fault.generator.uniform(0, STALE_MAJORITY_S))
            await harness.wait_until_ready(*harness.replicas)
        await asyncio.sleep(1.0)
        await send_revocations(harness)
        await retry_until_available(lambda: harness.operator.resume(open_after_s=0.0))
    return old_disks


@contextlib.contextmanager
def _disturb_storage_replica(fault: Fault, replica: Replica) -> Iterator[None]:
    """During a restore, a replica without etcd may run, be paused, be stopped, or lose its disk."""
    state = fault.generator.choice(("running", "running", "paused", "stopped", "erased"))
    fault.harness.log_event(f"{replica.name} is {state} during the restore")
    if state == "running":
        yield
        return
    with replica.keep_paused() if state == "paused" else replica.keep_stopped():
        if state == "erased":
            replica.disk.erase()
        yield


REPLICATED_KINDS = (return_disk_from_before_restore, initialize_one_replica_again)
FAULT_KINDS = (restore_backup, *REPLICATED_KINDS)
