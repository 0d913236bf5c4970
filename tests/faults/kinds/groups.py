"""Faults of a cluster with groups. No other step of a schedule overlaps these."""

import asyncio

from joulefed.protocol.codec import compute_partition
from joulefed.protocol.membership import Group
from joulefed.protocol.messages import Accepted
from joulefed.protocol.outcomes import RoundPhase
from tests.faults.harness import get_zone
from tests.faults.injection.network import Flow, Rule, Service
from tests.faults.injection.replica import Replica
from tests.faults.kinds import disks, restores
from tests.faults.kinds.fault import Fault
from tests.faults.kinds.networks import is_peer_flow
from tests.faults.kinds.processes import kill_at_once, start_in_random_order


async def lose_zone(fault: Fault) -> None:
    """Rounds publish without the target's zone. Half of the time, it returns with empty or old disks."""
    harness = fault.harness
    async with disks.allow_disk_loss(fault):
        await harness.wait_until_ready(*harness.replicas)
        async with fault.lock_all_replicas():
            lost = _select_zone(fault)
            kill_at_once(lost)
            harness.log_event(f"lost: {[replica.name for replica in lost]}")
            for replica in lost if fault.generator.random() < 0.5 else ():
                await disks.replace_disk(fault, replica)
            await fault.require_progress()
            await start_in_random_order(fault, lost)
        await harness.wait_until_ready(*harness.replicas)


async def lose_group(fault: Fault) -> None:
    """Two rounds end without two or all replicas of a group. The checker judges their outcomes."""
    harness = fault.harness
    async with harness.disk_loss_lock:
        await harness.wait_until_ready(*harness.replicas)
        async with fault.lock_all_replicas():
            group = fault.generator.choice(_list_dispensable_groups(fault))
            lost = fault.generator.sample(_list_replicas(fault, group), fault.generator.choice((2, 3, 3)))
            farm_ids = await _wait_for_update(fault, group)
            with harness.record_outage(farm_ids):
                kill_at_once(lost)
                harness.log_event(f"lost: {[replica.name for replica in lost]}")
                round_ids = set()
                while len(round_ids) < 2:
                    status = await harness.wait_for_status(RoundPhase.PUBLISHED, RoundPhase.ABANDONED)
                    round_ids.add(status.round_id)
                await start_in_random_order(fault, lost)
        await harness.wait_until_ready(*harness.replicas)


async def leave_group_with_old_disk(fault: Fault) -> None:
    """Publish without one replica of a group. Then leave only that one, and another with an old disk.

    Half of the time, the old disk has the proof of a clean stop.
    """
    harness = fault.harness
    group = fault.generator.choice(_list_dispensable_groups(fault))
    lagging, fault.target, witness = fault.generator.sample(_list_replicas(fault, group), 3)

    def is_blob_flow(flow: Flow) -> bool:
        return is_peer_flow(flow, lagging.name) and flow.service is Service.WORKER

    async with disks.allow_disk_loss(fault):
        await harness.wait_until_ready(*harness.replicas)
        async with fault.lock_all_replicas():
            if fault.generator.random() < 0.5:
                await fault.target.stop_cleanly()
                harness.log_event(f"{fault.target.name} has stopped cleanly")
                await asyncio.to_thread(fault.target.disk.save_copy)
                fault.target.start()
                await harness.wait_until_ready(fault.target.name)
            with harness.network.apply_rule(Rule(is_blob_flow, resets=True)):
                await fault.wait_for_progress()
                kill_at_once([fault.target, witness])
            with harness.record_outage(_list_farm_ids(fault, group)):
                await asyncio.to_thread(fault.target.disk.restore_copy)
                fault.target.start()
                await asyncio.sleep(disks.STALE_MAJORITY_S + fault.duration_s)
                witness.start()
        await harness.wait_until_ready(*harness.replicas)
        await harness.scan_disks()


async def restart_beside_lost_peer(fault: Fault) -> None:
    """While one replica of a group is gone, a second stops cleanly, and serves again with no operator."""
    harness = fault.harness
    group = fault.generator.choice(_list_dispensable_groups(fault))
    lost, restarted = fault.generator.sample(_list_replicas(fault, group), 2)
    harness.log_event(f"{restarted.name} restarts without {lost.name}")
    async with fault.lock_all_replicas():
        with lost.keep_stopped():
            await fault.require_progress()
            with harness.record_outage(_list_farm_ids(fault, group)):
                await restarted.stop_cleanly()
                restarted.start()
                await _wait_for_update(fault, group)
                await fault.require_progress()


async def cut_leader_from_group(fault: Fault) -> None:
    """Every other link works, so the group goes on accepting updates, and rounds must publish them."""
    harness, membership = fault.harness, fault.harness.operator.membership
    leader_name = harness.find_leader().name
    group = min(
        (item for item in _list_used_groups(fault) if leader_name not in item.replica_names),
        key=lambda item: len(item.replica_names.intersection(membership.owner_names)),
    )

    def matches(flow: Flow) -> bool:
        ends = {flow.sender, flow.receiver}
        is_cut = leader_name in ends and not ends.isdisjoint(group.replica_names)
        return is_cut and flow.service is Service.WORKER

    await _wait_for_update(fault, group)
    harness.log_event(f"{leader_name} is cut off from the workers of {group.name}")
    with harness.network.apply_rule(Rule(matches, fault.generator.choice((None, 0.0)), resets=True)):
        await fault.require_progress(version_count=2)


async def restore_voters(fault: Fault) -> None:
    """Restore one backup once or twice, while the other replicas run or fail."""
    async with fault.harness.restore_lock:
        backup_directory = await restores.save_backup(fault.harness)
        for _ in range(fault.generator.randint(1, 2)):
            await fault.require_progress()
            await restores.restore_cluster(fault, backup_directory)


def _select_zone(fault: Fault) -> list[Replica]:
    """Return the target and the others of its zone, except any that would take a majority with them."""
    membership = fault.harness.operator.membership
    lists = [set(membership.owner_names), *(group.replica_names for group in membership.groups)]
    lost_names = set()
    for replica in (fault.target, *fault.shuffle_peers()):
        names = lost_names | {replica.name}
        is_tolerated = all(2 * len(names & item) < len(item) for item in lists)
        if is_tolerated and get_zone(replica.name) == get_zone(fault.target.name):
            lost_names = names
    return [fault.harness.replicas[name] for name in sorted(lost_names)]


def _list_used_groups(fault: Fault) -> list[Group]:
    return [group for group in fault.harness.operator.membership.groups if _list_farm_ids(fault, group)]


def _list_dispensable_groups(fault: Fault) -> list[Group]:
    """Return the groups with farms, and without which the voters keep their majority."""
    membership = fault.harness.operator.membership
    names = set(membership.owner_names)
    return [group for group in _list_used_groups(fault) if 2 * len(names - group.replica_names) > len(names)]


def _list_replicas(fault: Fault, group: Group) -> list[Replica]:
    return [fault.harness.replicas[address.name] for address in group.replicas]


def _list_farm_ids(fault: Fault, group: Group) -> list[str]:
    partition_count = fault.harness.operator.membership.partition_count
    farm_ids = fault.harness.fleet.farm_ids
    return [item for item in farm_ids if compute_partition(item, partition_count) in group.partitions]


async def _wait_for_update(fault: Fault, group: Group) -> list[str]:
    """Wait until the open round has an update in `group`, and return the ids of its farms."""
    farm_ids = _list_farm_ids(fault, group)
    await fault.harness.fleet.wait_for_exchange(
        lambda item: isinstance(item.reply, Accepted) and item.farm_id in farm_ids
    )
    return farm_ids


FAULT_KINDS = (
    lose_zone,
    lose_group,
    leave_group_with_old_disk,
    restart_beside_lost_peer,
    cut_leader_from_group,
    restore_voters,
)
