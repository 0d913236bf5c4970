from contextlib import closing

import pytest

from joulefed.client.gateway import RequestRejectedError
from joulefed.gateway.backhaul import delivery
from joulefed.gateway.round import waiting_updates
from joulefed.gateway.store import update_pool
from joulefed.gateway.store.outbox import Outbox
from joulefed.learning.block_sums import decode_block_sums
from joulefed.protocol.messages import Admission, Batch, CheckIns, LostJob, RequestUpload
from joulefed.protocol.outcomes import ErrorCode, Mode, RoundPhase, UploadAction
from joulefed.protocol.sensor_messages import JobState, JobStatus, StatusRequest
from joulefed.sensor.requests import send_request
from tests.support.gateway_farm import MODEL, create_update, send_check_in, wait_for_final_state
from tests.support.waiting import wait_until


async def assign_job(farm, sensor_id, hold_s):
    await send_check_in(farm, "c")  # Updates are held only while another sensor's could join them.
    farm.coordinator.assign_job(sensor_id, Mode.LOCAL)
    farm.coordinator.repair = {"hold_s": hold_s}
    await send_check_in(farm, sensor_id)


async def run_job(farm, sensor_id, hold_s=None):
    """Assign a job with `hold_s`, and upload an update of 0.25 with a weight of 5."""
    await assign_job(farm, sensor_id, hold_s)
    channel = farm.open_channel(sensor_id)
    await send_request(channel, create_update(0.25), JobStatus)
    return channel


def list_members(farm):
    return [
        "".join(item.sensor_id for item in batch.members) for batch in farm.coordinator.list_requests(Batch)
    ]


@pytest.mark.parametrize("precision_bits", [32, 8, 4])
async def test_held_updates_leave_when_a_job_is_urgent_at_the_precision_of_the_round(farm, precision_bits):
    farm.coordinator.precision_bits = precision_bits
    await farm.start_gateway()
    await run_job(farm, "a", hold_s=500.0)
    channel = await run_job(farm, "b", hold_s=500.0)
    await assign_job(farm, "c", hold_s=None)
    assert await wait_for_final_state(channel) is JobState.SAVED
    (batch,) = farm.coordinator.accepted_batches
    assert (list_members(farm), batch.precision_bits) == (["ab"], precision_bits)
    assert decode_block_sums(batch, MODEL.layout).sums == pytest.approx(2 * 5 * 0.25)


async def test_held_update_leaves_when_its_hold_ends(farm):
    await farm.start_gateway()
    assert await wait_for_final_state(await run_job(farm, "a", hold_s=0.2)) is JobState.SAVED


async def test_held_update_survives_a_crash(farm):
    await farm.start_gateway()
    await run_job(farm, "a", hold_s=500.0)
    with closing(Outbox(farm.directory / "gateway")) as outbox:
        await wait_until(lambda: list(outbox.read_updates()))
    await farm.stop_device()
    assert list_members(farm) == []
    await farm.start_gateway()
    assert await wait_for_final_state(farm.open_channel("a")) is JobState.SAVED


@pytest.mark.parametrize(
    ("phase", "expected_state", "expected_members"),
    [(RoundPhase.OPEN, JobState.SAVED, ["a", "bc"]), (RoundPhase.CLOSED, JobState.LATE, ["a"])],
)
async def test_updates_behind_a_large_upload_are_summed_and_not_sent_late(
    farm, monkeypatch, phase, expected_state, expected_members
):
    monkeypatch.setattr(waiting_updates, "MAX_PIPELINED_BYTES", 1)
    farm.coordinator.set_outage(Batch)
    gateway = await farm.start_gateway()
    await run_job(farm, "a")
    await wait_until(lambda: list_members(farm))
    channels = [await run_job(farm, sensor_id) for sensor_id in "bc"]
    farm.coordinator.update_status(phase=phase)
    await wait_until(lambda: gateway._service.rounds.status.phase is phase)
    farm.coordinator.set_outage()
    assert [await wait_for_final_state(channel) for channel in channels] == [expected_state] * 2
    assert list_members(farm) == expected_members


@pytest.mark.parametrize(
    ("phase", "first_reply", "expected_members"),
    [
        (RoundPhase.OPEN, None, ["ab"]),
        (RoundPhase.OPEN, Admission(UploadAction.ASK_AGAIN), ["ab"]),
        (RoundPhase.OPEN, RequestRejectedError(ErrorCode.TOO_LARGE, "size_bytes"), ["ab"]),
        (RoundPhase.CLOSED, Admission(UploadAction.OMIT_CONTENT), []),
    ],
)
async def test_large_batch_gains_the_updates_that_end_before_its_admission(
    farm, monkeypatch, phase, first_reply, expected_members
):
    monkeypatch.setattr(waiting_updates, "MIN_ADMITTED_BYTES", 1)
    farm.coordinator.set_outage(RequestUpload)
    farm.coordinator.scripted_replies[RequestUpload] = first_reply
    gateway = await farm.start_gateway()
    channels = [await run_job(farm, "a")]
    await wait_until(lambda: farm.coordinator.list_requests(RequestUpload))
    channels.append(await run_job(farm, "b"))
    farm.coordinator.update_status(phase=phase)
    await wait_until(lambda: gateway._service.rounds.status.phase is phase)
    farm.coordinator.set_outage()
    expected_state = JobState.SAVED if expected_members else JobState.LATE
    assert [await wait_for_final_state(channel) for channel in channels] == [expected_state] * 2
    assert list_members(farm) == expected_members
    update_counts = [request.update_count for request in farm.coordinator.list_requests(RequestUpload)]
    assert update_counts == ([1, 2] if first_reply == Admission(UploadAction.ASK_AGAIN) else [1])


async def test_large_update_is_stored_only_in_its_batch_which_survives_a_crash(farm, monkeypatch):
    monkeypatch.setattr(delivery, "MAX_STORED_UPDATE_BYTES", 0)
    farm.coordinator.set_outage(Batch)
    await farm.start_gateway()
    await run_job(farm, "a")
    await wait_until(lambda: list_members(farm))
    await farm.stop_device()
    with closing(Outbox(farm.directory / "gateway")) as outbox:
        assert not list(outbox.read_updates())
    await farm.start_gateway()
    channel = farm.open_channel("a")
    assert (await send_request(channel, StatusRequest(1), JobStatus)).state is JobState.RECEIVED
    farm.coordinator.set_outage()
    assert await wait_for_final_state(channel) is JobState.SAVED


async def test_update_in_one_sum_with_a_refused_one_is_reported_as_lost(farm, monkeypatch):
    monkeypatch.setattr(update_pool, "MAX_SEPARATE_BYTES", 0)
    await farm.start_gateway()
    channel = await run_job(farm, "a", hold_s=500.0)
    await send_request(unassigned := farm.open_channel("b"), create_update(), JobStatus)
    await assign_job(farm, "c", hold_s=None)
    assert await wait_for_final_state(unassigned) is JobState.NOT_ASSIGNED
    assert await wait_for_final_state(channel) is JobState.UNKNOWN
    await wait_until(
        lambda: any(LostJob(1, "a") in item.lost_jobs for item in farm.coordinator.list_requests(CheckIns))
    )
    assert not farm.coordinator.accepted_batches
