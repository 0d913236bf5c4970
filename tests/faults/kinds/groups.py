"""Faults and changes of a cluster with groups. No other step of a schedule overlaps these."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from joulefed.config import get_seed_fields
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.membership import Group, Membership
from joulefed.protocol.messages import Accepted
from joulefed.protocol.outcomes import RoundPhase
from tests.faults.harness import describe_partitions, get_zone, retry_until_available
from tests.faults.injection.network import Flow, Rule, Service
from tests.faults.injection.replica import Replica
from tests.faults.kinds import disks, members
from tests.faults.kinds.fault import Fault
from tests.faults.kinds.networks import is_peer_flow
from tests.faults.kinds.processes import kill_at_once, start_in_random_order

_POLL_INTERVAL_S = 0.05


async def lose_zone(fault: Fault) -> None:
    """Rounds publish without the target's zone. Half of the time, it returns with empty or old disks."""
    harness = fault.harness
    async with disks.allow_disk_loss(fault):
        await harness.wait_until_ready(*harness.replicas)
        async with fault.lock_all_replicas() as replicas:
            lost = [item for item in replicas if get_zone(item.name) == get_zone(fault.target.name)]
            kill_at_once(lost)
            for replica in lost if fault.generator.random() < 0.5 else ():
                await asyncio.to_thread(
                    fault.generator.choice((replica.disk.erase, replica.disk.restore_copy))
                )
            await fault.require_progress()
            await start_in_random_order(fault, lost)
        await harness.wait_until_ready(*harness.replicas)


async def lose_group(fault: Fault) -> None:
    """Two rounds end without two or all replicas of a group. The checker judges their outcomes."""
    harness = fault.harness
    async with harness.disk_loss_lock:
        await harness.wait_until_ready(*harness.replicas)
        async with fault.lock_all_replicas():
            group = _choose_group(fault)
            lost = fault.generator.sample(_list_replicas(fault, group), fault.generator.choice((2, 3, 3)))
            partition_count = harness.operator.membership.partition_count
            await harness.fleet.wait_for_exchange(  # So that the open round has updates there.
                lambda item: (
                    isinstance(item.reply, Accepted)
                    and compute_partition(item.farm_id, partition_count) in group.partitions
                )
            )
            kill_at_once(lost)
            harness.log_event(f"lost: {[replica.name for replica in lost]}")
            round_ids = set()
            while len(round_ids) < 2:
                round_ids.add(
                    (await harness.wait_for_status(RoundPhase.PUBLISHED, RoundPhase.ABANDONED)).round_id
                )
            await start_in_random_order(fault, lost)
        await harness.wait_until_ready(*harness.replicas)


async def leave_group_with_old_disk(fault: Fault) -> None:
    """Publish without one replica of a group. Then leave only that one, and another with an old disk."""
    harness = fault.harness
    lagging, fault.target, witness = fault.generator.sample(_list_replicas(fault, _choose_group(fault)), 3)

    def is_blob_flow(flow: Flow) -> bool:
        return is_peer_flow(flow, lagging.name) and flow.service is Service.WORKER

    async with disks.allow_disk_loss(fault):
        await harness.wait_until_ready(*harness.replicas)
        async with fault.lock_all_replicas():
            with harness.network.apply_rule(Rule(is_blob_flow, resets=True)):
                await fault.wait_for_progress()
                kill_at_once([fault.target, witness])
            await asyncio.to_thread(fault.target.disk.restore_copy)
            fault.target.start()
            await asyncio.sleep(disks.STALE_MAJORITY_S + fault.duration_s)
            witness.start()


async def add_group(fault: Fault) -> None:
    harness = fault.harness
    replicas = [await harness.create_replica() for _ in range(3)]
    addresses = [harness.cluster.replica_configs[replica.name].address for replica in replicas]
    await _run_change(fault, lambda: harness.operator.add_group(addresses), replicas)


async def drain_group(fault: Fault) -> None:
    name = fault.generator.choice(fault.harness.operator.membership.groups).name
    await _run_change(fault, lambda: fault.harness.operator.drain_group(name))


async def replace_replica_of_group(fault: Fault) -> None:
    """Half of the time, a replica without etcd is dead first."""
    harness, membership = fault.harness, fault.harness.operator.membership
    name = fault.generator.choice(fault.generator.choice(membership.groups).replicas).name
    await harness.wait_until_ready(*harness.replicas)
    is_dead = membership.is_storage_only(name) and fault.generator.random() < 0.5
    if is_dead:
        harness.log_event(f"{name} is dead")
        harness.replicas.pop(name).kill()
    replica = await harness.create_replica()
    address = harness.cluster.replica_configs[replica.name].address
    await _run_change(fault, lambda: harness.operator.replace_replica(name, address), [replica], not is_dead)


def _choose_group(fault: Fault) -> Group:
    """Return a group without which the voters keep their majority."""
    membership = fault.harness.operator.membership
    names = set(membership.owner_names)
    return fault.generator.choice(
        [group for group in membership.groups if 2 * len(names - group.replica_names) > len(names)]
    )


def _list_replicas(fault: Fault, group: Group) -> list[Replica]:
    return [fault.harness.replicas[address.name] for address in group.replicas]


async def _run_change(
    fault: Fault,
    send_command: Callable[[], Awaitable[Membership]],
    new_replicas: list[Replica] = (),
    allows_crashes: bool = True,
) -> None:
    """Inject a fault at each generation that is seen. Removed replicas go on running."""
    harness, configs = fault.harness, fault.harness.cluster.replica_configs
    await harness.wait_until_ready(*harness.replicas)
    requested_at_s = time.monotonic()
    await retry_until_available(send_command)
    # The operator's list has the proxies' ports for clients.
    lists = (MembershipCache(configs[name]).membership for name in harness.replicas)
    registered = max(lists, key=lambda item: item.generation)
    for replica in new_replicas:
        configs[replica.name] = replace(configs[replica.name], **get_seed_fields(registered))
        MembershipCache(configs[replica.name]).adopt_membership(registered)
        harness.replicas[replica.name] = replica
        replica.start()
    generation = 0
    while (membership := await harness.operator.get_membership()).is_changing_groups:
        if membership.generation > generation and membership.moves:
            generation, move = membership.generation, membership.moves[0]
            names = [item.name for item in membership.select_partition(move.partitions[0]).members]
            candidates = [harness.replicas[name] for name in names if name in harness.replicas]
            if not allows_crashes:  # Beside a dead replica, a crashed one needs an operator.
                candidates.append(None)
            await members.interrupt_change(fault, "copying" if move.is_copying else "preparing", *candidates)
        await asyncio.sleep(_POLL_INTERVAL_S)
    harness.history.member_lists.append(change := describe_partitions(membership, requested_at_s))
    await members.complete_change(fault, change)
    for name in membership.removed_names:
        harness.replicas.pop(name, None)
    await harness.wait_until_ready(*harness.replicas)
    for replica in new_replicas:
        with replica.keep_paused():
            await asyncio.to_thread(replica.disk.save_copy)


CHANGE_KINDS = (add_group, drain_group, replace_replica_of_group)
FAULT_KINDS = (lose_zone, lose_group, leave_group_with_old_disk, *CHANGE_KINDS)
