"""Faults of the whole fleet."""

import asyncio

from tests.faults.kinds.fault import Fault


async def withhold_updates(fault: Fault) -> None:
    """Lose every job for longer than the deadline, so that a round cannot reach its quorum."""
    history, context = fault.harness.history, fault.harness.fleet.context
    context.drops_updates = True
    await asyncio.sleep(history.settings.deadline_s / history.time_scale + fault.duration_s)
    context.drops_updates = False


FAULT_KINDS = (withhold_updates,)
