"""Faults that a quiet cluster could overlook, because no process dies or no request arrives."""

import asyncio
import time
from collections.abc import Callable

from joulefed.errors import JoulefedError
from tests.faults.harness import retry_until_available
from tests.faults.injection.network import CLIENT, Flow, Rule, Service
from tests.faults.kinds.fault import Fault

_IDLE_S = 14.0  # Real seconds from the pause to the next opening.
_QUIETING_S = 3.0


async def block_one_partition(fault: Fault) -> None:
    """The owner's commits of one partition hang, while its process and its other partitions go on."""
    partition = fault.generator.randrange(fault.harness.operator.membership.partition_count)
    owner = fault.harness.find_owner(partition)
    owner.control.is_partition_blocked[partition] = True
    await fault.require_progress()
    if fault.is_alone:
        await fault.harness.fleet.wait_for_decisions()
    owner.control.is_partition_blocked[partition] = False


async def freeze_metadata_connections(fault: Fault) -> None:
    """The open connections to etcd, and so the watches, of one or all replicas go silent. New ones work."""
    names = fault.generator.choice(([fault.target.name], list(fault.harness.replicas)))
    await _freeze_connections(
        fault, lambda flow: flow.service == Service.ETCD_CLIENT and flow.is_reply and flow.receiver in names
    )


async def freeze_gateway_streams(fault: Fault) -> None:
    """As when a mobile network forgets its address mappings, so that no notice of a round arrives."""
    asyncio.get_running_loop().call_later(fault.duration_s, fault.harness.fleet.reconnect_probing_clients)
    await _freeze_connections(fault, lambda flow: CLIENT in (flow.sender, flow.receiver))


async def stop_replica_while_idle(fault: Fault) -> None:
    """A killed or frozen replica has lost its partitions before the next round opens."""
    harness, operator = fault.harness, fault.harness.operator
    async with harness.operator_lock:
        await retry_until_available(operator.pause)
        await retry_until_available(lambda: operator.resume(_IDLE_S * harness.history.time_scale))
        await asyncio.sleep(_QUIETING_S)
        async with fault.target.lock:
            with fault.generator.choice((fault.target.keep_stopped, fault.target.keep_paused))():
                await asyncio.sleep(_IDLE_S - _QUIETING_S)  # A request could be what reveals the failure.
                partitions = range(harness.operator.membership.partition_count)
                if fault.is_alone and fault.target in map(harness.find_owner, partitions):
                    raise JoulefedError(f"the stopped {fault.target.name} is an owner at the opening")


async def _freeze_connections(fault: Fault, matches: Callable[[Flow], bool]) -> None:
    frozen_at_s = time.monotonic()

    def is_frozen(flow: Flow) -> bool:
        return flow.opened_at_s < frozen_at_s and matches(flow)

    with fault.harness.network.apply_rule(Rule(is_frozen, resets=fault.generator.random() < 0.5)):
        await fault.require_progress(version_count=2)
        if fault.is_alone:
            await fault.harness.fleet.wait_for_decisions()


REPLICATED_KINDS = (block_one_partition, freeze_metadata_connections, stop_replica_while_idle)
FAULT_KINDS = (freeze_gateway_streams, *REPLICATED_KINDS)
