"""Operator commands that return while a worker is stalled, so that its view lacks them."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from joulefed.coordinator.api.access import AccessDeniedError
from joulefed.coordinator.api.gateway.service import GatewayService
from joulefed.coordinator.api.operator.http import OperatorApi
from joulefed.coordinator.log.publishing import Publisher
from joulefed.coordinator.log.records import encode_stored
from joulefed.protocol import endpoints
from joulefed.protocol.codec import encode_message
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.messages import (
    Declare,
    FetchModel,
    Rejected,
    Retry,
    WatchRound,
)
from joulefed.protocol.operator import RoundKind
from joulefed.protocol.outcomes import DecisionReason, LabelPolicy, Mode
from tests.support.memory_log import GATEWAY
from tests.support.messages import CONNECT, GATEWAY_PROFILE, build_check_ins, build_constant_batch
from tests.support.waiting import wait_until

OPERATOR = Identity(Role.OPERATOR, "operator", "", "a1")


async def send_request(worker, request, sender=GATEWAY):
    reply = asyncio.Future()
    GatewayService(worker).submit_message(sender, encode_message(request), reply.set_result)
    return await reply


async def connect_gateway(worker, sender):
    number = (await send_request(worker, CONNECT, sender)).connection_number
    await send_request(worker, Declare(number, 0, GATEWAY_PROFILE, LabelPolicy.RANDOMIZED), sender)


@pytest.fixture
async def worker(running):
    """An owner with an open round and a declared gateway."""
    worker = running[0]
    await connect_gateway(worker, GATEWAY)
    await worker.tracker.swap_values({}, {"control": replace(worker.tracker.view.control, is_paused=False)})
    await wait_until(lambda: worker.owner.partition.is_round_active)
    return worker


@pytest.fixture
def change_control(running):
    """Change `control` as another replica's worker does, without updating this worker's view."""
    worker, _, store = running
    return lambda **changes: store.compare_and_swap(
        {}, {"control": encode_stored(replace(worker.tracker.view.control, **changes))}
    )


@pytest.mark.parametrize(
    "message",
    [CONNECT, build_check_ins("z"), build_constant_batch(1, 0, "a"), FetchModel(0), WatchRound(0)],
    ids=lambda message: type(message).__name__,
)
async def test_request_after_a_revocation_has_no_effect(worker, change_control, message):
    assert (await send_request(worker, build_check_ins("a"))).decisions[0].mode is not Mode.SIT_OUT
    position = worker.owner.partition.position
    await change_control(revoked_serials=frozenset([GATEWAY.serial]))
    assert isinstance(await send_request(worker, message), Retry | Rejected)
    assert (await worker.tracker.read_view()).heads[0].position == position


async def test_quarantined_farm_gets_no_job(worker, change_control):
    await change_control(quarantined_farm_ids=frozenset([GATEWAY.farm_id]))
    (decision,) = (await send_request(worker, build_check_ins("a"))).decisions
    assert (decision.mode, decision.reason) == (Mode.SIT_OUT, DecisionReason.QUARANTINED)


async def test_released_farm_gets_jobs(worker, change_control):
    await change_control(quarantined_farm_ids=frozenset([GATEWAY.farm_id]))
    await worker.tracker.read_view()
    await change_control(quarantined_farm_ids=frozenset())
    assert (await send_request(worker, build_check_ins("a"))).decisions[0].mode is not Mode.SIT_OUT


async def test_revoked_gateway_gets_no_job_through_its_sibling(worker, change_control):
    sibling = replace(GATEWAY, name="sibling", serial="2")
    await connect_gateway(worker, sibling)
    await change_control(revoked_serials=frozenset([GATEWAY.serial]))
    reply = await send_request(worker, build_check_ins("a", GATEWAY.name), sibling)
    assert reply.decisions[0].mode is Mode.SIT_OUT


async def test_version_is_not_republished_from_an_outdated_control(running, change_control):
    worker = running[0]
    view = worker.tracker.view
    await change_control(oldest_version=1)
    assert not await Publisher(worker.tracker, worker.blobs).republish_version(
        view, 0, 0, RoundKind.ROLLBACK, view.round.training
    )


@pytest.mark.parametrize(
    "endpoint", [endpoints.RESUME, endpoints.STATUS, endpoints.BLOB], ids=lambda item: item.path
)
async def test_revoked_operator_is_denied(running, change_control, endpoint):
    worker, model = running[0], running[0].tracker.view.round.model
    query = {"partition": 0, "kind": model.kind.value, "round_id": 0, "digest": model.digest}
    request = SimpleNamespace(
        headers={}, query=query if endpoint is endpoints.BLOB else {}, read=AsyncMock(return_value=b"")
    )
    await change_control(revoked_serials=frozenset([OPERATOR.serial]))
    with pytest.raises(AccessDeniedError, match="revoked"):
        await OperatorApi(worker).handle_request(endpoint, request, OPERATOR)
    assert worker.tracker.view.control.is_paused
