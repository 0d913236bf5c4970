import asyncio

import pytest
from msgspec.structs import replace

from joulefed.coordinator.api.gateway.service import GatewayService
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import FetchModel, Retry
from joulefed.protocol.outcomes import RoundPhase
from tests.support.memory_log import GATEWAY
from tests.support.waiting import wait_until


@pytest.mark.parametrize("is_revoked", [False, True])
async def test_held_fetch_is_answered_when_the_round_ends_unless_its_sender_was_revoked(running, is_revoked):
    worker, _, _ = running
    tracker, service = worker.tracker, GatewayService(worker)

    def send_fetch(hold_s):
        reply = asyncio.Future()
        service.submit_message(GATEWAY, encode_message(FetchModel(0, hold_s=hold_s)), reply.set_result)
        return reply

    await tracker.swap_values({}, {"control": replace(tracker.view.control, is_paused=False)})
    await wait_until(lambda: worker.owner.partition.is_round_active)
    held = send_fetch(60.0)
    assert (await send_fetch(0.05)).version == 0
    assert not held.done()
    serials = frozenset([GATEWAY.serial] * is_revoked)
    await tracker.swap_values({}, {"control": replace(tracker.view.control, revoked_serials=serials)})
    await tracker.swap_values({}, {"round": replace(tracker.view.round, phase=RoundPhase.CLOSED)})
    assert isinstance(await held, Retry) == is_revoked
    assert tracker.view.round.has_ended
