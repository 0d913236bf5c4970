import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.errors import UnavailableError
from joulefed.gateway.hooks import GatewayHooks
from joulefed.learning.series import encode_readings
from joulefed.protocol.messages import Batch, Declare, FetchModel, GatewayProfile, LostJob
from joulefed.protocol.outcomes import Mode, RoundPhase
from joulefed.protocol.sensor_messages import (
    AirtimeReply,
    AirtimeRequest,
    JobRefusedError,
    JobState,
    JobStatus,
    ReadingsUpload,
    SliceReply,
    SliceRequest,
    Transfer,
)
from joulefed.sensor.requests import send_request
from tests.support.gateway_farm import (
    READINGS,
    create_readings,
    create_update,
    wait_for_final_state,
)
from tests.support.waiting import wait_until


class BlockedCores(GatewayHooks):
    def __init__(self):
        self.started_sensor_ids = []
        self.is_released = asyncio.Event()

    async def occupy_core(self, round_id, sensor_id):
        self.started_sensor_ids.append(sensor_id)
        await self.is_released.wait()


async def upload_readings(farm, sensor_id, round_id=1):
    return await send_request(farm.open_channel(sensor_id), ReadingsUpload(round_id, READINGS), JobStatus)


@pytest.mark.parametrize(
    ("job_request", "expected_error"),
    [
        (create_update(np.nan), "invalid_update: update contains a non-finite value"),
        (create_update(np.inf), "invalid_update: update contains a non-finite value"),
        (create_update(weight=-1.0), "invalid_update: update weight=-1"),
        (create_update(weight=np.nan), "invalid_update: update weight=nan"),
        (replace(create_update(), delta=b"1234"), "invalid_update: .* expected 4096"),
        (replace(create_update(), blocks=np.arange(4, dtype="<u4").tobytes()), "invalid_update: blocks"),
        (create_update(base_version=7), "stale_model: base_version=7, expected 0"),
        (create_update(round_id=0), "late: round 0 is not open"),
        (SliceRequest(1, min_version=1), "stale_model: version 0 is below min_version=1"),
        (AirtimeRequest(1, Transfer.READINGS, 1e6), "late: airtime_s=1e.06"),
    ],
)
async def test_refused_request_changes_nothing(farm, job_request, expected_error):
    farm.coordinator.assign_job("a", Mode.LOCAL)
    await farm.start_gateway()
    channel = farm.open_channel("a")
    with pytest.raises(JobRefusedError, match=expected_error):
        await send_request(channel, job_request, JobStatus)

    assert await send_request(channel, AirtimeRequest(1, Transfer.UPDATE, 1.0), AirtimeReply) == AirtimeReply(
        0
    )
    await send_request(channel, create_update(), JobStatus)
    assert await wait_for_final_state(channel) is JobState.SAVED
    assert len(farm.coordinator.list_requests(Batch)) == 1


async def test_huge_update_is_clipped(farm):
    farm.coordinator.assign_job("a", Mode.LOCAL)
    await farm.start_gateway()
    await send_request(channel := farm.open_channel("a"), create_update(3e38, weight=1e300), JobStatus)
    assert await wait_for_final_state(channel) is JobState.SAVED
    (batch,) = farm.coordinator.accepted_batches
    assert batch.members[0].weight == 1000.0
    assert np.linalg.norm(np.frombuffer(batch.sums, "<f4")) == pytest.approx(10.0 * 1000.0)


async def test_second_upload_of_a_round_is_refused_as_duplicate(farm):
    farm.coordinator.assign_job("a", Mode.OFFLOAD)
    await farm.start_gateway()
    await upload_readings(farm, "a")
    with pytest.raises(JobRefusedError, match="duplicate"):
        await send_request(channel := farm.open_channel("a"), create_update(), JobStatus)
    assert await wait_for_final_state(channel) is JobState.SAVED
    assert len(farm.coordinator.list_requests(Batch)) == 1


@pytest.mark.parametrize(
    "job_request",
    [AirtimeRequest(1, Transfer.READINGS, 1.0), SliceRequest(1, 0), ReadingsUpload(1, READINGS)],
)
async def test_job_without_observations_is_refused(farm, job_request):
    farm.enroll_sensors("a", plot_id="unscouted")
    await farm.start_gateway()
    with pytest.raises(JobRefusedError, match="no_labels: plot_id='unscouted'"):
        await send_request(farm.open_channel("a"), job_request, JobStatus)


async def test_pool_is_bounded_and_drops_queued_jobs_when_the_round_closes(farm):
    gateway = await farm.start_gateway(hooks=(cores := BlockedCores()), capacity=2, core_count=1)
    await upload_readings(farm, "a")
    await upload_readings(farm, "b")
    with pytest.raises(JobRefusedError, match=r"no_capacity: .*capacity=2"):
        await upload_readings(farm, "c")
    farm.coordinator.update_status(phase=RoundPhase.PUBLISHED, version=1)
    await wait_until(lambda: gateway.model.version == 1)
    cores.is_released.set()

    assert await wait_for_final_state(farm.open_channel("a")) is JobState.LATE
    assert await wait_for_final_state(farm.open_channel("b")) is JobState.LATE
    assert cores.started_sensor_ids == ["a"]


async def test_lower_capacity_applies_to_uploads_from_the_next_round(farm):
    gateway = await farm.start_gateway()
    await gateway.is_declared.wait()
    gateway.set_profile(GatewayProfile(0, 4, 4.0))
    await wait_until(lambda: len(farm.coordinator.list_requests(Declare)) == 2)
    assert (await upload_readings(farm, "a")).state is JobState.RECEIVED
    farm.coordinator.update_status(round_id=2)
    with pytest.raises(JobRefusedError, match="no_capacity"):
        await upload_readings(farm, "b", round_id=2)


async def test_failed_job_is_reported_lost_and_the_pool_goes_on(farm):
    farm.coordinator.assign_job("b", Mode.OFFLOAD)
    await farm.start_gateway(core_count=1)
    uncovering_readings = encode_readings(create_readings(2))
    await send_request(channel := farm.open_channel("a"), ReadingsUpload(1, uncovering_readings), JobStatus)
    await upload_readings(farm, "b")
    assert await wait_for_final_state(channel) is JobState.INVALID_UPDATE
    assert await wait_for_final_state(farm.open_channel("b")) is JobState.SAVED
    assert farm.coordinator.list_lost_jobs() == [LostJob(1, "a")]


async def test_upload_that_never_arrives_is_reported_lost(farm):
    await farm.start_gateway(time_scale=10.0)
    await send_request(farm.open_channel("a"), AirtimeRequest(1, Transfer.READINGS, 0.001), AirtimeReply)
    await wait_until(farm.coordinator.list_lost_jobs)
    assert farm.coordinator.list_lost_jobs() == [LostJob(1, "a")]


async def test_slice_is_served_only_from_the_base_version_of_its_round(farm):
    gateway = await farm.start_gateway()
    channel = farm.open_channel("a")
    assert (await send_request(channel, SliceRequest(1, 0), SliceReply)).version == 0
    farm.coordinator.set_outage(FetchModel)
    farm.coordinator.update_status(round_id=2, version=1)
    with pytest.raises(UnavailableError, match="round_id=2"):
        await send_request(channel, SliceRequest(2, 0), SliceReply)

    farm.coordinator.set_outage()
    await wait_until(lambda: gateway.model.version == 1)
    reply = await send_request(channel, SliceRequest(2, 0), SliceReply)
    assert (reply.version, set(np.frombuffer(reply.values, "<f4"))) == (1, {1 / 1024})
