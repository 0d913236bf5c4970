"""Changes of the members and of the partitions, with a kill, a pause or a partition at each of their steps.

These kinds change `harness.replicas`, so no other step of a schedule overlaps them.
"""

import asyncio
import contextlib
import time

from joulefed.errors import InputError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.membership import MemberState
from joulefed.protocol.outcomes import RoundPhase
from tests.faults.harness import retry_until_available
from tests.faults.history import MemberList, Split
from tests.faults.injection.replica import Replica
from tests.faults.kinds import disks, networks, processes
from tests.faults.kinds.fault import Fault

UNINTERRUPTED_PROBABILITY = 0.3  # Of each step.
_POLL_INTERVAL_S = 0.05
_STALLS = (processes.pause_replica, networks.isolate_replica)
_CRASHES = (processes.kill_replica, processes.kill_process, disks.cut_all_power)


async def add_replica(fault: Fault) -> None:
    harness = fault.harness
    names = list(harness.replicas)
    replica = await harness.create_replica()
    harness.history.member_lists.append(change := MemberList([*names, replica.name], time.monotonic()))
    address = harness.cluster.replica_configs[replica.name].address
    await retry_until_available(lambda: harness.operator.add_replica(address))
    harness.replicas[replica.name] = replica
    replica.start()
    await _interrupt_each_step(fault, replica, MemberState.ACTIVE)
    await complete_change(fault, change)
    await harness.wait_until_ready(*harness.replicas)
    with replica.keep_paused():
        await asyncio.to_thread(replica.disk.save_copy)


async def remove_replica(fault: Fault) -> None:
    """Half of the time, the target is dead first. Otherwise it goes on running after its removal."""
    harness, replica = fault.harness, fault.target
    await harness.wait_until_ready(*harness.replicas)
    names = [name for name in harness.replicas if name != replica.name]
    if fault.generator.random() < 0.5:
        harness.log_event(f"{replica.name} is dead")
        harness.replicas.pop(replica.name).kill()
    harness.history.member_lists.append(change := MemberList(names, time.monotonic()))
    await retry_until_available(lambda: harness.operator.remove_replica(replica.name))
    await _interrupt_each_step(fault, replica, None)
    harness.replicas.pop(replica.name, None)
    await complete_change(fault, change)
    await harness.wait_until_ready(*harness.replicas)


async def replace_replica(fault: Fault) -> None:
    """The oldest member leaves, so that a few replacements remove a majority of the first list."""
    await add_replica(fault)
    fault.target = next(iter(fault.harness.replicas.values()))
    await remove_replica(fault)


async def grow_partitions(fault: Fault) -> None:
    """One fault races the swap, and another the restart of the workers."""
    harness, operator = fault.harness, fault.harness.operator
    partition_count = 2 * operator.membership.partition_count

    async def request_split() -> None:
        harness.history.splits.append(split := Split(partition_count, time.monotonic()))
        await retry_until_available(lambda: operator.grow_partitions(partition_count))
        split.completed_at_s = time.monotonic()

    async with asyncio.TaskGroup() as group:
        group.create_task(request_split())
        await harness.wait_for_status(RoundPhase.PUBLISHED, RoundPhase.ABANDONED)
        await interrupt_change(fault, "growing")
    await asyncio.sleep(fault.generator.uniform(0, 3))
    await interrupt_change(fault, "grown")
    await harness.wait_until_ready(*harness.replicas)


async def return_former_members(fault: Fault) -> None:
    """All removed replicas and one member boot with their first disks, while the other members are off."""
    harness = fault.harness
    removed = [replica for name, replica in harness.machines.items() if name not in harness.replicas]
    fault.target = next(iter(harness.replicas.values()))
    async with disks.allow_disk_loss(fault), fault.lock_all_replicas() as members:
        processes.kill_at_once([*members, *removed])
        for replica in (*removed, fault.target):
            await asyncio.to_thread(replica.disk.restore_copy, replica.disk.copies[0])
            replica.start()
        await asyncio.sleep(disks.STALE_MAJORITY_S + fault.duration_s)
        await processes.start_in_random_order(fault, fault.shuffle_peers())


async def return_to_pilot(fault: Fault) -> None:
    """The first machine boots alone from a snapshot of its time as a pilot, which includes its bundle."""
    harness = fault.harness
    pilot = next(iter(harness.machines.values()))
    harness.fleet.state_generation(1)  # The least that `joulefed replica add` waits for.
    await harness.wait_until_ready(*harness.replicas)
    async with fault.lock_all_replicas() as members:
        processes.kill_at_once([*members, pilot])
        await asyncio.to_thread(pilot.disk.restore_copy, pilot.disk.copies[0])
        (pilot.disk.directory / "metadata.sqlite.identity").unlink()  # In a snapshot, no file is a copy.
        MembershipCache(harness.cluster.replica_configs[pilot.name]).path.unlink()
        pilot.start()
        await asyncio.sleep(2 * disks.STALE_MAJORITY_S + fault.duration_s)
        await processes.start_in_random_order(fault, [item for item in members if item is not pilot])


async def complete_change(fault: Fault, change: MemberList) -> None:
    change.completed_at_s = time.monotonic()
    change.payload_round_id = await fault.harness.read_payload_floor()


async def _interrupt_each_step(fault: Fault, replica: Replica, last_state: MemberState | None) -> None:
    """Inject a fault whenever `replica` is seen in a new state, until that is `last_state`."""
    harness, seen_states = fault.harness, set()
    while last_state not in seen_states:
        member = (await harness.operator.get_membership()).find_member(replica.name)
        if (state := member and member.state) is MemberState.ACTIVE and last_state is None:
            # The replicas have undone the removal, because the others lacked a majority.
            with contextlib.suppress(InputError):
                await retry_until_available(lambda: harness.operator.remove_replica(replica.name))
        elif state not in seen_states:
            seen_states.add(state)
            await interrupt_change(fault, state or "removed", replica)
        await asyncio.sleep(_POLL_INTERVAL_S)


async def interrupt_change(fault: Fault, step: str, *candidates: Replica) -> None:
    """The change may pass its next steps during this fault, so some steps get none."""
    harness, generator = fault.harness, fault.generator
    if generator.random() < UNINTERRUPTED_PROBABILITY:
        return
    members = list(harness.replicas.values())
    targets = [item for item in (*candidates, harness.find_leader()) if item in members]
    # With one of four replicas gone for good, a crashed one needs an operator.
    is_any_gone = any(item not in members for item in candidates)
    kinds = _STALLS + _CRASHES * (not is_any_gone)
    kind, target = generator.choice(kinds), generator.choice([*targets, generator.choice(members)])
    harness.log_event(f"interruption: {kind.__name__} on {target.name} at {step}")
    harness.counts[f"changes.{step}.{kind.__name__}"] += 1
    is_outage = is_any_gone or kind is disks.cut_all_power
    if harness.operator.membership.groups and not is_outage:
        is_outage = not await harness.are_replicas_ready(*harness.replicas)
    with harness.record_outage() if is_outage else contextlib.nullcontext():
        await kind(Fault(harness, target, generator.uniform(0.1, 4.0), generator))


FAULT_KINDS = (
    add_replica,
    remove_replica,
    replace_replica,
    grow_partitions,
    return_former_members,
    return_to_pilot,
)
