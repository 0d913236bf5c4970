"""The moments of a round at which a fault starts."""

import asyncio
import contextlib
import random
from enum import StrEnum

from joulefed.protocol.messages import Accepted, Decisions
from joulefed.protocol.outcomes import PolicyName, RoundPhase
from tests.faults.harness import Harness
from tests.faults.injection.replica import Replica
from tests.faults.workload.gateway import WAKE_WINDOW_S

_TRIGGER_TIMEOUT_S = 6.0
_BREAKPOINT_POLL_INTERVAL_S = 0.005
_MAX_BREAKPOINT_HOLD_S = 0.3


class Trigger(StrEnum):
    ANNOUNCED = "announced"  # Some gateways hold offers of a round that has not opened.
    WAKE_STORM = "wake_storm"
    UPLOAD_PEAK = "upload_peak"
    PUBLISHED = "published"  # The first gateway has just been notified of a new version.
    # A worker has stored a blob of this kind on a majority, and has not made the swap that commits it.
    SEGMENT_WRITTEN = "segment_written"
    CHECKPOINT_WRITTEN = "checkpoint_written"
    MODEL_WRITTEN = "model_written"
    RECORD_WRITTEN = "record_written"
    BATCH_WRITTEN = "batch_written"  # Requires `Setup.max_inline_sums_bytes`.


async def wait_for_trigger(harness: Harness, trigger: Trigger, generator: random.Random) -> Replica | None:
    """Return the leader or the replica at the breakpoint; None if earlier faults have stalled the rounds."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_TRIGGER_TIMEOUT_S):
            match trigger:
                case Trigger.ANNOUNCED:
                    await wait_for_offers(harness)
                    await asyncio.sleep(generator.uniform(0, 0.05))
                case Trigger.WAKE_STORM:
                    await harness.wait_for_status(RoundPhase.OPEN)
                    await harness.fleet.context.clock.sleep(generator.uniform(0, WAKE_WINDOW_S))
                case Trigger.UPLOAD_PEAK:
                    for _ in range(generator.randint(1, 25)):
                        await harness.fleet.wait_for_exchange(lambda item: isinstance(item.reply, Accepted))
                case Trigger.PUBLISHED:
                    await harness.wait_for_status(RoundPhase.PUBLISHED)
                case _:
                    return await wait_for_breakpoint(harness, trigger.removesuffix("_written"), generator)
            return harness.find_leader()
    return None


async def wait_for_offers(harness: Harness) -> None:
    """Policy `batch` makes no offers, so wait for its opening instead."""
    if harness.history.settings.policy == PolicyName.BATCH:
        await harness.wait_for_status(RoundPhase.OPEN)
        return
    harness.needs_announcement = True
    try:
        await harness.fleet.wait_for_exchange(
            lambda item: (
                isinstance(item.reply, Decisions)
                and bool(item.reply.offers and item.reply.status.opening_after_s)
            )
        )
    finally:
        harness.needs_announcement = False


async def wait_for_breakpoint(harness: Harness, blob_kind: str, generator: random.Random) -> Replica:
    """Return the first replica at the breakpoint. It continues shortly after, when the fault is in force."""
    replicas = harness.replicas.values()

    def set_breakpoints(value: bytes) -> None:
        for replica in replicas:
            replica.control.is_at_breakpoint = False
            replica.control.breakpoint = value

    set_breakpoints(blob_kind.encode())
    try:
        while not (waiting := [replica for replica in replicas if replica.control.is_at_breakpoint]):
            await asyncio.sleep(_BREAKPOINT_POLL_INTERVAL_S)
        return waiting[0]
    finally:
        hold_s = generator.uniform(0.02, _MAX_BREAKPOINT_HOLD_S)
        asyncio.get_running_loop().call_later(hold_s, set_breakpoints, b"")
