"""Faults while gateways hold offers."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from joulefed.protocol import endpoints
from joulefed.protocol.operator import Renewals
from tests.faults.harness import retry_until_available
from tests.faults.injection.control import CONTROL_SIGNAL
from tests.faults.kinds.access import keep_quarantined, replay_with_second_certificate
from tests.faults.kinds.commands import (
    keep_reserve_raised,
    keep_rounds_paused,
    prepare_pruning,
    request_rollback,
)
from tests.faults.kinds.fault import Fault
from tests.faults.triggers import wait_for_offers
from tests.faults.workload.gateway import WorkloadGateway
from tests.faults.workload.relays import CoreRelay

_LONG_LEAD_S = 5.0  # Real seconds, which a failover fits into.
_QUICK_RESTART_S = 0.2  # Real seconds: the round is still open afterwards.


async def restart_offer_holders(fault: Fault) -> None:
    """They have handed over some offers without reporting it, and get those again after the restart."""
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(fault.harness.history.exclude_farm(None))
        for gateway in _choose_holders(fault):
            await stack.enter_async_context(gateway.keep_crashed())
        await asyncio.sleep(fault.generator.uniform(0, _QUICK_RESTART_S))


async def crash_offer_holder_with_sibling(fault: Fault) -> None:
    """Its sensors check in at the sibling, some of them after a job. Its offers bind the others."""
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


async def fail_over_before_opening(fault: Fault) -> None:
    """The successor knows the offers only from the log, and must repeat them to restarted gateways."""
    async with asyncio.TaskGroup() as group, _announce_early(fault):
        fault.target = fault.harness.find_leader()
        async with fault.target.lock:
            with fault.generator.choice((fault.target.keep_stopped, fault.target.keep_paused))():
                restart = group.create_task(restart_offer_holders(fault))
                if fault.is_alone:  # Another fault may take the majority, without which they cannot register.
                    await restart
                await asyncio.sleep(_LONG_LEAD_S)


async def send_commands_before_opening(fault: Fault) -> None:
    """Every command leaves the announced round and its offers in force, and applies to what follows."""
    harness = fault.harness
    async with (
        harness.restore_lock,
        replay_with_second_certificate(fault) as second,
        contextlib.AsyncExitStack() as stack,
    ):
        async with _announce_early(fault) as version:
            await stack.enter_async_context(keep_reserve_raised(harness))
            await stack.enter_async_context(
                keep_quarantined(harness, fault.generator.choice(harness.fleet.farm_ids), force=True)
            )
            await second.revoke_certificate()
            async with keep_rounds_paused(harness):
                await request_rollback(harness, version)
        await fault.wait_for_progress()
        async with _announce_early(fault):
            await stack.aclose()  # Releases the farm, and lowers the reserve.
            oldest_version = await prepare_pruning(harness)
            await retry_until_available(lambda: harness.operator.prune_models(oldest_version))
            await retry_until_available(
                lambda: harness.operator.call_endpoint(endpoints.RENEW, Renewals([], is_first_page=True))
            )


@contextlib.asynccontextmanager
async def _announce_early(fault: Fault) -> AsyncIterator[int]:
    """Yield the newest version once gateways hold offers, several real seconds before the opening."""
    harness, lead_s = fault.harness, _LONG_LEAD_S * fault.harness.history.time_scale

    def set_lead(value_s: float) -> None:
        for replica in harness.replicas.values():
            replica.control.announcement_lead_s = value_s
            replica.send_signal(CONTROL_SIGNAL)

    async with harness.operator_lock:
        status = await retry_until_available(harness.operator.pause)
        set_lead(lead_s)
        await retry_until_available(lambda: harness.operator.resume(2 * lead_s))
        with contextlib.suppress(TimeoutError):  # After slow rounds, the planner makes no early offer.
            await asyncio.wait_for(wait_for_offers(harness), 2 * _LONG_LEAD_S)
        set_lead(0.0)
        yield status.model_version


def _choose_holders(fault: Fault) -> list[WorkloadGateway]:
    """Return about half of the gateways that take offers, always in the same order."""
    gateways = fault.harness.fleet.context.gateways.values()
    return [
        item
        for item in gateways
        if isinstance(item.relay, CoreRelay) and item.status and fault.generator.random() < 0.5
    ]


REPLICATED_KINDS = (fail_over_before_opening,)
FAULT_KINDS = (
    restart_offer_holders,
    crash_offer_holder_with_sibling,
    lower_capacity_of_offer_holders,
    send_commands_before_opening,
    *REPLICATED_KINDS,
)
