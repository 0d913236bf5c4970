"""Faults of scripted gateways that hold offers."""

import asyncio
import contextlib

from tests.faults.kinds.fault import Fault
from tests.faults.workload.gateway import WorkloadGateway
from tests.faults.workload.relays import CoreRelay

_QUICK_RESTART_S = 0.2  # Real seconds: the round is still open afterwards.


async def restart_offer_holders(fault: Fault) -> None:
    """They have handed over some offers without reporting it, and get those again after the restart."""
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(fault.harness.history.exclude_farm(None))
        for gateway in _choose_holders(fault):
            await stack.enter_async_context(gateway.keep_crashed())
        await asyncio.sleep(fault.generator.uniform(0, _QUICK_RESTART_S))


async def crash_offer_holder_with_sibling(fault: Fault) -> None:
    """Its sensors check in at the sibling, some of them after a hand-over."""
    async with fault.harness.fleet.context.gateways[
        f"gateway-0{fault.generator.choice('ab')}"
    ].keep_crashed():
        await fault.require_progress(version_count=2)


async def lower_capacity_of_offer_holders(fault: Fault) -> None:
    """The slots of their offers then exceed the capacity, so that a released one must not be reused."""
    gateways = _choose_holders(fault)
    await asyncio.gather(*(gateway.declare_capacity(fault.generator.randint(0, 3)) for gateway in gateways))
    await fault.require_progress()
    await asyncio.gather(*(gateway.declare_capacity(gateway.context.capacity) for gateway in gateways))


def _choose_holders(fault: Fault) -> list[WorkloadGateway]:
    """Return about half of the gateways that take offers, always in the same order."""
    gateways = fault.harness.fleet.context.gateways.values()
    return [
        item
        for item in gateways
        if isinstance(item.relay, CoreRelay) and item.status and fault.generator.random() < 0.5
    ]


FAULT_KINDS = (restart_offer_holders, crash_offer_holder_with_sibling, lower_capacity_of_offer_holders)
