"""Changes of the groups, with faults at their steps. No other step of a schedule overlaps these."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from joulefed.config import get_seed_fields
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.membership import Membership
from joulefed.storage.blobs import list_stored_partitions
from tests.faults.harness import describe_partitions, retry_until_available
from tests.faults.injection.network import MAX_PARTITION_COUNT, Flow, Rule, Service
from tests.faults.injection.replica import Replica
from tests.faults.kinds import disks, groups, members, restores
from tests.faults.kinds.fault import Fault
from tests.faults.kinds.processes import kill_at_once

_POLL_INTERVAL_S = 0.05
_COPYING = "copying"

# Injects a fault at the named step, which involves the given replicas. None is a dead one.
Interruption = Callable[[Fault, str, list[Replica | None]], Awaitable[None]]


async def _crash_or_stall(fault: Fault, step: str, replicas: list[Replica | None]) -> None:
    await members.interrupt_change(fault, step, *replicas)


async def _skip_interruption(fault: Fault, step: str, replicas: list[Replica | None]) -> None:
    pass


async def add_group(fault: Fault, interrupt: Interruption = _crash_or_stall) -> None:
    harness = fault.harness
    replicas = [await harness.create_replica() for _ in range(3)]
    addresses = [harness.cluster.replica_configs[replica.name].address for replica in replicas]
    await _run_change(fault, partial(harness.operator.add_group, addresses), interrupt, replicas)


async def drain_group(fault: Fault, interrupt: Interruption = _crash_or_stall, name: str = "") -> None:
    operator = fault.harness.operator
    name = name or fault.generator.choice(operator.membership.groups).name
    await _run_change(fault, partial(operator.drain_group, name), interrupt)


async def replace_replica_of_group(fault: Fault) -> None:
    """Half of the time, it is dead first."""
    harness, name = fault.harness, _choose_replica_of_group(fault)
    if fault.generator.random() < 0.5:
        harness.log_event(f"{name} is dead")
        harness.replicas.pop(name).kill()
    await _replace_replica(fault, name, _crash_or_stall)


async def add_group_without_source(fault: Fault) -> None:
    """The target is paused or dead until the move has ended, and then deletes the partitions that left."""
    harness, replica = fault.harness, fault.target
    del harness.replicas[replica.name]
    is_paused = fault.generator.random() < 0.5
    with replica.keep_paused() if is_paused else replica.keep_stopped():
        await add_group(fault, _skip_interruption)
    harness.replicas[replica.name] = replica
    await harness.wait_until_ready(replica.name)
    partitions = set(harness.operator.membership.list_partitions(replica.name))
    while list_stored_partitions(replica.disk.directory) - partitions:
        await asyncio.sleep(_POLL_INTERVAL_S)
    await harness.scan_disks()


async def split_and_drain_group(fault: Fault) -> None:
    """A child can then have another group than its parent, whose log has its earlier batches."""
    if 2 * fault.harness.operator.membership.partition_count <= MAX_PARTITION_COUNT:
        await members.grow_partitions(fault)
    await fault.require_progress()
    await drain_group(fault)


async def lose_zone_during_move(fault: Fault) -> None:
    await _overlap_copying(fault, groups.lose_zone)


async def damage_disk_during_move(fault: Fault) -> None:
    await _overlap_copying(fault, _damage_disk)


async def restore_during_move(fault: Fault) -> None:
    """The backup has the list from before the move."""
    async with fault.harness.restore_lock:
        backup_directory = await restores.save_backup(fault.harness)
        await _overlap_copying(fault, partial(restores.restore_cluster, backup_directory=backup_directory))


async def damage_disk_during_voter_change(fault: Fault) -> None:
    await _overlap_voter_change(fault, _damage_disk)


async def restore_during_voter_change(fault: Fault) -> None:
    async with fault.harness.restore_lock:
        backup_directory = await restores.save_backup(fault.harness)
        await _overlap_voter_change(
            fault, partial(restores.restore_cluster, backup_directory=backup_directory)
        )


async def return_replaced_replica(fault: Fault) -> None:
    """A replica is replaced while it is paused or dead, so it returns with the earlier list."""
    harness = fault.harness
    replica = harness.replicas.pop(_choose_replica_of_group(fault))
    state = fault.generator.choice(("paused", "paused", "dead", "damaged"))
    harness.log_event(f"{replica.name} is {state}")
    with replica.keep_paused() if state == "paused" else replica.keep_stopped():
        if state == "damaged":
            await disks.replace_disk(fault, replica)
        await _replace_replica(fault, replica.name, _crash_or_stall)
        await fault.require_progress()
    await _wait_until_removed(fault, [replica])


async def return_drained_group(fault: Fault) -> None:
    """Its removed replicas boot from their first disks and bundles, and at first reach only each other."""
    harness, membership = fault.harness, fault.harness.operator.membership
    group = min(membership.groups, key=lambda item: len(item.replica_names & set(membership.owner_names)))
    await drain_group(fault, name=group.name)
    names = group.replica_names - harness.replicas.keys()
    removed = [harness.machines[name] for name in sorted(names)]
    kill_at_once(removed)

    def is_member_flow(flow: Flow) -> bool:
        ends = {flow.sender, flow.receiver}
        return not ends.isdisjoint(names) and not ends.isdisjoint(harness.replicas)

    with harness.network.apply_rule(Rule(is_member_flow, resets=True)):
        for replica in removed:
            await asyncio.to_thread(replica.disk.restore_copy, replica.disk.copies[0])
            MembershipCache(harness.cluster.replica_configs[replica.name]).path.unlink(missing_ok=True)
            replica.start()
        await asyncio.sleep(disks.STALE_MAJORITY_S + fault.duration_s)
    await _wait_until_removed(fault, removed)


async def grow_and_resume_first_voters(fault: Fault) -> None:
    """Two of the first voters return to their state from before the growth, and form their own etcd.

    A bypass of the start gate stands for snapshots of their memory. They keep their blobs, as their group's
    majority. The other replicas and the clients reach them, but no supervisor can stop them.
    """
    harness = fault.harness
    resumed = [harness.replicas[name] for name in harness.operator.membership.owner_names[:2]]
    names = {replica.name for replica in resumed}
    await add_group(fault)
    membership = harness.operator.membership
    harness.fleet.state_generation(membership.generation)
    await fault.require_progress()

    def is_revealing_flow(flow: Flow) -> bool:
        caller, callee = (flow.receiver, flow.sender) if flow.is_reply else (flow.sender, flow.receiver)
        is_allowed = flow.service is Service.WORKER or (
            flow.service is Service.ETCD_CLIENT and callee in names
        )
        return (caller in names) != (callee in names) and not is_allowed

    async with fault.lock_all_replicas() as replicas:
        with harness.record_outage():
            with harness.network.apply_rule(Rule(is_revealing_flow, 0.0, resets=True)):
                kill_at_once(resumed)
                for replica in resumed:
                    await asyncio.to_thread(replica.disk.restore_metadata, replica.disk.copies[0])
                    MembershipCache(harness.cluster.replica_configs[replica.name]).path.unlink()
                    replica.control.planted_bug = b"remove_start_gate"
                    replica.start()
                await asyncio.sleep(2 * disks.STALE_MAJORITY_S)
                starting = next(item for item in replicas if membership.is_storage_only(item.name))
                await starting.stop_cleanly()
                starting.start()
                await asyncio.sleep(2 * disks.STALE_MAJORITY_S)
            await fault.sleep_for_duration()
            for replica in resumed:
                await replica.stop_cleanly()
                replica.control.planted_bug = starting.control.planted_bug
                replica.start()
    await harness.wait_until_ready(*harness.replicas)


async def _wait_until_removed(fault: Fault, replicas: Sequence[Replica]) -> None:
    """Each learns of its removal, and stops its workers. Gateways ask it all the while."""
    for replica in replicas:
        config = fault.harness.cluster.replica_configs[replica.name]
        while replica.name not in MembershipCache(config).membership.removed_names:
            await asyncio.sleep(_POLL_INTERVAL_S)
        while len(replica.list_processes()) > 1:
            await asyncio.sleep(_POLL_INTERVAL_S)
        fault.harness.counts["replicas.returned_after_removal"] += 1


def _choose_replica_of_group(fault: Fault) -> str:
    group = fault.generator.choice(fault.harness.operator.membership.groups)
    return fault.generator.choice(group.replicas).name


async def _replace_replica(fault: Fault, name: str, interrupt: Interruption) -> None:
    harness = fault.harness
    replica = await harness.create_replica()
    address = harness.cluster.replica_configs[replica.name].address
    await _run_change(fault, partial(harness.operator.replace_replica, name, address), interrupt, [replica])


async def _overlap_copying(fault: Fault, inject_fault: Callable[[Fault], Awaitable]) -> None:
    """Add, drain or replace, and inject the fault on the source or the target of the first copy."""
    interrupt = _SingleInterruption(inject_fault, lambda step: step == _COPYING)
    match fault.generator.choice(("add", "drain", "drain", "replace")):
        case "add":
            await add_group(fault, interrupt)
        case "drain":
            await drain_group(fault, interrupt)
        case "replace":
            await _replace_replica(fault, _choose_replica_of_group(fault), interrupt)
    assert interrupt.has_injected, "the move ended before its step `copying` was seen"


async def _overlap_voter_change(fault: Fault, inject_fault: Callable[[Fault], Awaitable]) -> None:
    """Replace a voter, and inject the fault at a random step of that. The change may pass it unseen."""
    membership = fault.harness.operator.membership
    names = [name for name in membership.owner_names if membership.list_group_peers(name)]
    interrupt = _SingleInterruption(
        inject_fault, lambda step: step.startswith("voter_") and fault.generator.random() < 0.5
    )
    await _replace_replica(fault, fault.generator.choice(names), interrupt)


@dataclass
class _SingleInterruption:
    inject_fault: Callable[[Fault], Awaitable]
    is_due: Callable[[str], bool]  # For the name of a step.
    has_injected: bool = False

    async def __call__(self, fault: Fault, step: str, replicas: list[Replica | None]) -> None:
        if not self.has_injected and self.is_due(step):
            self.has_injected = True
            fault.target = fault.generator.choice(replicas)
            fault.harness.log_event(f"interruption: on {fault.target.name} at {step}")
            fault.harness.counts[f"changes.{step}.overlapped"] += 1
            await self.inject_fault(fault)


async def _damage_disk(fault: Fault) -> None:
    replica, harness = fault.target, fault.harness
    if fault.generator.random() < 0.4:
        harness.log_event(f"{replica.name} has corrupt blobs")
        harness.corrupt_replica = replica
        with replica.keep_paused():
            replica.disk.corrupt_files("blobs/*/*/*", 0.5, fault.generator)
        return
    async with replica.lock:
        with replica.keep_stopped():
            await disks.replace_disk(fault, replica)
            await fault.sleep_for_duration()


def _describe_step(membership: Membership) -> tuple[str, list[str]]:
    """Return the name of the step in progress, and those of the replicas that it involves."""
    if changing := membership.changing_member:
        return f"voter_{changing.state}", [changing.name, *membership.owner_names[:2]]
    move = membership.moves[0]
    names = [item.name for item in membership.select_partition(move.partitions[0]).members]
    return _COPYING if move.is_copying else "preparing", names


async def _run_change(
    fault: Fault,
    send_command: Callable[[], Awaitable[Membership]],
    interrupt: Interruption,
    new_replicas: Sequence[Replica] = (),
) -> None:
    """Call `interrupt` at each generation that is seen. Removed replicas go on running."""
    harness, configs = fault.harness, fault.harness.cluster.replica_configs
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
    while (membership := await retry_until_available(harness.operator.get_membership)).is_changing_groups:
        if membership.generation > generation and (membership.moves or membership.changing_member):
            generation = membership.generation
            step, names = _describe_step(membership)
            names += [item.name for item in membership.all_members if item.name not in harness.replicas]
            await interrupt(fault, step, [harness.replicas.get(name) for name in names])
        await asyncio.sleep(_POLL_INTERVAL_S)
    harness.history.member_lists.append(change := describe_partitions(membership, requested_at_s))
    await members.complete_change(fault, change)
    for name in membership.removed_names:
        if harness.replicas.pop(name, None) is harness.corrupt_replica:
            harness.corrupt_replica = None
    await harness.wait_until_ready(*harness.replicas)
    await harness.scan_disks()
    for replica in new_replicas:
        with replica.keep_paused():
            await asyncio.to_thread(replica.disk.save_copy)


FAULT_KINDS = (
    add_group,
    drain_group,
    replace_replica_of_group,
    add_group_without_source,
    split_and_drain_group,
    lose_zone_during_move,
    damage_disk_during_move,
    restore_during_move,
    damage_disk_during_voter_change,
    restore_during_voter_change,
    return_replaced_replica,
    return_drained_group,
    grow_and_resume_first_voters,
)
