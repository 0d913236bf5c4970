"""Replicas that keep answering, but too slowly. Without another fault, they must lose their partitions."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Sequence

from joulefed.errors import JoulefedError, UnavailableError
from joulefed.protocol.operator import ClusterStatus
from tests.faults.harness import retry_until_available
from tests.faults.injection.etcd import move_etcd_leader
from tests.faults.injection.network import Flow, Rule
from tests.faults.injection.replica import Replica
from tests.faults.kinds.fault import Fault

_THROTTLE_PERIOD_S = 0.1
_CPU_FRACTION = 0.15
_MIN_COMMON_THROTTLE_S = 5.0  # Longer than a replica needs to find itself slow.
_MIN_CUT_OFF_S = 8.0  # A replica that only times out now and then must be named.
_POLL_INTERVAL_S = 0.25


async def throttle_replica(fault: Fault) -> None:
    await _move_etcd_leader(fault)
    async with fault.target.lock, _throttle_replicas([fault.target]):
        await _require_handover(fault)


async def throttle_all_replicas(fault: Fault) -> None:
    """No standby would be faster, so none may count as slow."""
    earlier = await _read_status(fault) if fault.is_alone else None
    async with fault.lock_all_replicas() as replicas, _throttle_replicas(replicas):
        await asyncio.sleep(_MIN_COMMON_THROTTLE_S + fault.duration_s)
    if earlier and (found := set((await _read_status(fault)).slow_replicas) - set(earlier.slow_replicas)):
        raise JoulefedError(f"all replicas were equally slow, but the status names {found}")


async def slow_down_link(fault: Fault) -> None:
    """All of the replica's connections share one queue in each limited direction."""
    name = fault.target.name
    bytes_per_s = fault.generator.choice((1e5, 4e5))
    ends = fault.generator.choice((["sender"], ["receiver"], ["sender", "receiver"]))
    fault.harness.log_event(f"link {bytes_per_s=} {ends=}")
    await _move_etcd_leader(fault)
    with contextlib.ExitStack() as stack:
        for end in ends:

            def matches(flow: Flow, end: str = end) -> bool:
                return getattr(flow, end) == name and flow.sender != flow.receiver

            stack.enter_context(fault.harness.network.apply_rule(Rule(matches, 0.0, bytes_per_s=bytes_per_s)))
        await _require_handover(fault, may_be_cut_off=True)


async def drop_large_packets(fault: Fault) -> None:
    """As with a wrong MTU, a connection to the replica hangs at its first large message."""
    min_size_bytes = fault.generator.choice((1400, 8900))
    fault.harness.log_event(f"link {min_size_bytes=}")
    name = fault.target.name
    rule = Rule(lambda flow: flow.sender != flow.receiver == name, min_size_bytes=min_size_bytes)
    with fault.harness.network.apply_rule(rule):
        await _require_handover(fault, may_be_cut_off=True)


async def slow_down_disk_of_owner(fault: Fault) -> None:
    delay_s = fault.generator.choice((0.2, 1.0))
    async with fault.target.lock:
        fault.target.control.fsync_delay_s = delay_s
        await _require_handover(fault)
        fault.target.control.fsync_delay_s = 0.0


async def _require_handover(fault: Fault, may_be_cut_off: bool = False) -> None:
    """A link can be so slow that no request crosses it. The replica then stays unready instead of slow."""
    name = fault.target.name
    ready_at_s = time.monotonic()
    while fault.is_alone:
        status = await _read_status(fault)
        is_named = any(replica.name == name for replica in status.slow_replicas)
        if is_named or not may_be_cut_off or await fault.harness.are_replicas_ready(name):
            ready_at_s = time.monotonic()
        is_cut_off = time.monotonic() > ready_at_s + _MIN_CUT_OFF_S
        if name not in status.owners and (is_named or is_cut_off):
            fault.harness.log_event(f"{name} owns nothing; slow_replicas={status.slow_replicas}")
            fault.harness.counts["handovers" if is_named else "handovers.cut_off"] += 1
            break
        await asyncio.sleep(_POLL_INTERVAL_S)
    await fault.require_progress()


async def _read_status(fault: Fault) -> ClusterStatus:
    return await retry_until_available(lambda: fault.harness.operator.get_status(include_replicas=False))


async def _move_etcd_leader(fault: Fault) -> None:
    with contextlib.suppress(UnavailableError):  # Another fault has stopped a member.
        await move_etcd_leader(fault.harness.cluster, fault.target.name)


@contextlib.asynccontextmanager
async def _throttle_replicas(replicas: Sequence[Replica]) -> AsyncIterator[None]:
    async def run_duty_cycle() -> None:
        while True:
            with contextlib.ExitStack() as stack:
                for replica in replicas:
                    stack.enter_context(replica.keep_paused())
                await asyncio.sleep(_THROTTLE_PERIOD_S * (1 - _CPU_FRACTION))
            await asyncio.sleep(_THROTTLE_PERIOD_S * _CPU_FRACTION)

    task = asyncio.create_task(run_duty_cycle())
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])


FAULT_KINDS = REPLICATED_KINDS = (
    throttle_replica,
    throttle_all_replicas,
    slow_down_link,
    drop_large_packets,
    slow_down_disk_of_owner,
)
