"""Clean restarts: of each replica in turn, and of a second while one is gone."""

import asyncio

from tests.faults.injection.network import Flow, Rule, Service
from tests.faults.kinds.disks import STALE_MAJORITY_S, allow_disk_loss
from tests.faults.kinds.fault import Fault
from tests.faults.kinds.networks import is_peer_flow


async def restart_replicas_in_turn(fault: Fault) -> None:
    """As in an upgrade of the machines, each stops as soon as all are ready."""
    harness = fault.harness
    async with harness.disk_loss_lock:
        for replica in (fault.target, *fault.shuffle_peers()):
            await harness.wait_until_ready(*harness.replicas)
            async with replica.lock:
                await replica.stop_cleanly()
                replica.start()
        await harness.wait_until_ready(*harness.replicas)


async def restart_second_replica(fault: Fault) -> None:
    """Lose the target, then restart one or both of the others in turn. Rounds resume without an operator."""
    harness = fault.harness
    async with harness.disk_loss_lock:
        await harness.wait_until_ready(*harness.replicas)
        # The damaged replica must be the lost one, or the other two could lack a blob.
        fault.target = harness.corrupt_replica or fault.target
        async with fault.lock_all_replicas():
            with fault.target.keep_stopped():
                await fault.sleep_for_duration()
                for replica in fault.shuffle_peers()[: fault.generator.randint(1, 2)]:
                    await replica.stop_cleanly()
                    replica.start()
                    await fault.require_progress()
        await harness.wait_until_ready(*harness.replicas)


async def restart_second_replica_from_old_disk(fault: Fault) -> None:
    """The old disk has the proof of an earlier clean stop, and forms a majority with the lagging replica.

    Of the replica that has the newer rounds, only the supervisor, which holds the token, stays reachable.
    """
    harness, network = fault.harness, fault.harness.network
    async with allow_disk_loss(fault):
        await harness.wait_until_ready(*harness.replicas)
        target, (lagging, witnesses) = fault.target, fault.split_peers()

        def is_lagging_flow(flow: Flow) -> bool:
            return is_peer_flow(flow, *(item.name for item in lagging)) and flow.service != Service.WORKER

        def is_witness_flow(flow: Flow) -> bool:
            return (
                is_peer_flow(flow, *(item.name for item in witnesses)) and flow.service != Service.SUPERVISOR
            )

        async with fault.lock_all_replicas():
            with network.apply_rule(Rule(is_lagging_flow, resets=True)):
                await target.stop_cleanly()
                await asyncio.to_thread(target.disk.save_copy)
                target.start()
                await fault.require_progress()
                if fault.generator.random() < 0.5:
                    await target.stop_cleanly()
                target.kill()
            with network.apply_rule(Rule(is_witness_flow, resets=True)):
                await asyncio.to_thread(target.disk.restore_copy)
                target.start()
                await asyncio.sleep(STALE_MAJORITY_S + fault.duration_s)


FAULT_KINDS = REPLICATED_KINDS = (
    restart_replicas_in_turn,
    restart_second_replica,
    restart_second_replica_from_old_disk,
)
