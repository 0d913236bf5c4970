"""Admission of large batches on three real replicas."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from joulefed.client.gateway import RequestRejectedError
from joulefed.client.transport import GatewayTransport
from joulefed.coordinator.api.gateway.uploads import UploadAdmission
from joulefed.protocol import uploads
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.messages import Accepted, Admission, Batch, RequestUpload
from joulefed.protocol.outcomes import ErrorCode, RefusalReason, RoundPhase, UploadAction
from tests.support.live_cluster import connect_gateway, prepare_batch, wait_for_phase
from tests.support.messages import build_constant_batch


@pytest.fixture
def sent_requests(monkeypatch):
    """Every attempt. The client asks before each batch, whatever its size."""
    requests = []
    exchange = GatewayTransport.exchange

    async def record_exchange(transport, url, request, timeout_s):
        requests.append(request)
        return await exchange(transport, url, request, timeout_s)

    monkeypatch.setattr(GatewayTransport, "exchange", record_exchange)
    monkeypatch.setattr(uploads, "MIN_ADMITTED_BYTES", 1)
    return requests


async def test_content_of_a_saved_or_late_batch_is_not_sent_again(cluster, operator, sent_requests):
    async with await connect_gateway(cluster) as gateway:
        batch = await prepare_batch(operator, gateway)
        first, second = (
            build_constant_batch(batch.round_id, batch.base_version, [member.sensor_id], 0.25)
            for member in batch.members
        )
        accepted = await gateway.send_request(first)
        assert isinstance(accepted, Accepted)
        sent_requests.clear()
        (duplicate,) = (await gateway.send_request(first)).refusals
        assert duplicate.receipt == accepted.receipt
        assert [item.sums for item in sent_requests if isinstance(item, Batch)] == [b""]

        assert isinstance(await gateway.send_request(second), Accepted)
        await wait_for_phase(gateway, RoundPhase.PUBLISHED)
        sent_requests.clear()
        late = replace(first, members=[replace(first.members[0], sensor_id="other")])
        (duplicate,), (refusal,) = [(await gateway.send_request(item)).refusals for item in (first, late)]
        assert duplicate.receipt == accepted.receipt
        assert refusal.reason is RefusalReason.LATE
        assert not any(item.sums for item in sent_requests if isinstance(item, Batch))


async def test_batch_that_is_sealed_after_its_admission_needs_no_further_request(
    operator, cluster, sent_requests, monkeypatch
):
    monkeypatch.setattr("joulefed.client.gateway.MAX_SEALING_S", 600.0)
    async with await connect_gateway(cluster) as gateway:
        batch = await prepare_batch(operator, gateway)
        request = RequestUpload(batch.round_id, size_bytes=2**16, update_count=1)
        sent_requests.clear()
        assert (await gateway.send_request(request)).action is UploadAction.SEND
        assert isinstance(await gateway.send_request(batch), Accepted)
        assert sent_requests[sent_requests.index(batch) - 1] == request
        await wait_for_phase(gateway, RoundPhase.PUBLISHED)
        assert (await gateway.send_request(request)).action is UploadAction.OMIT_CONTENT


async def test_close_of_the_round_answers_the_requests_that_wait(cluster, operator):
    async with await connect_gateway(cluster) as gateway:
        batch = await prepare_batch(operator, gateway)
        request = replace(uploads.build_upload_request(batch), size_bytes=2**23)
        with pytest.raises(RequestRejectedError) as rejection:
            await gateway.send_request(replace(request, size_bytes=2**30))
        assert rejection.value.code is ErrorCode.TOO_LARGE

        async def wait_for_action(request: RequestUpload):
            while (action := (await gateway.send_request(request)).action) is UploadAction.ASK_AGAIN:
                pass
            return action

        # None of them sends its batch, so the window admits only two a second.
        requests = [replace(request, first_sensor_id=f"other-{index}") for index in range(60)]
        tasks = [asyncio.create_task(wait_for_action(item)) for item in requests]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        assert isinstance(await gateway.send_request(batch), Accepted)
        actions = await asyncio.gather(*tasks)
        assert set(actions) == {UploadAction.SEND, UploadAction.OMIT_CONTENT}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stalled-replica-admits-revoked-gateway")
async def test_replica_that_has_missed_a_revocation_sends_no_admission():
    sender = Identity(Role.GATEWAY, "gateway", "farm", "1f")
    worker = Mock(owner=None)
    worker.tracker.view.control.revoked_serials = frozenset()

    async def read_view(since_s=None):
        worker.tracker.view.control.revoked_serials = frozenset({sender.serial})
        return worker.tracker.view

    worker.tracker.read_view = read_view
    replies = asyncio.Queue()
    UploadAdmission(worker, Mock()).submit_request(sender, RequestUpload(1, 2**16, 1), replies.put_nowait)
    assert not isinstance(await replies.get(), Admission)
