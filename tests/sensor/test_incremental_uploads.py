"""A sensor that sends only the readings that a gateway lacks."""

import pytest
from msgspec.structs import replace

from joulefed.errors import InputError
from joulefed.gateway.jobs.job_pool import JobPool
from joulefed.gateway.jobs.service import SensorService
from joulefed.learning.series import Readings, encode_readings
from joulefed.protocol.messages import Declare
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_messages import JobState, JobStatus
from tests.support.gateway_farm import PROFILE, create_readings
from tests.support.scripted_hardware import ScriptedHardware
from tests.support.waiting import wait_until

HEADER_BYTES, ROW_BYTES, HISTORY_HOURS = 8, 12, 240
FULL_BYTES = HEADER_BYTES + HISTORY_HOURS * ROW_BYTES


class LoggingHardware(ScriptedHardware):
    """Holds a sliding window of hourly readings."""

    def __init__(self):
        super().__init__(goodput_bps={"gateway": 1e9, "other": 1e8})
        self.series = create_readings(400)
        self.hour = 0
        self.recent_bytes = 0
        self.uploads = []  # (byte_count, limit_bytes)

    def read_readings(self, max_bytes=None):
        window = slice(self.hour, self.hour + HISTORY_HOURS)
        return encode_readings(Readings(*(array[window] for array in self.series)), max_bytes)

    def read_recent_readings(self):
        return self.read_readings(self.recent_bytes) if self.recent_bytes else b""

    def count_upload_bytes(self, gateway_id, payload_bytes):
        return payload_bytes

    def start_job(self, round_id, decision):
        self.limit_bytes = decision.upload_limit_bytes

    async def transmit_bytes(self, gateway_id, byte_count):
        self.uploads.append((byte_count, self.limit_bytes))


class Offloads(dict):
    """Stands in for the fake coordinator's decisions, with the planner's rule for the limit."""

    def __init__(self, farm):
        self.farm, self.hardware, self.job_readings = farm, LoggingHardware(), []
        farm.coordinator.decisions = self

    def get(self, sensor_id, default):
        missing_bytes = self.farm.coordinator.list_check_ins()[-1].missing_bytes
        if missing_bytes and self[sensor_id].gateway_id != "gateway":
            missing_bytes = PROFILE.raw_bytes
        return replace(self[sensor_id], upload_limit_bytes=min(missing_bytes, PROFILE.raw_bytes))

    async def run_round(self, new_hours=1, gateway_id="gateway"):
        """Return the (byte_count, limit_bytes) of the round's upload."""
        farm, hardware = self.farm, self.hardware
        hardware.hour += new_hours
        farm.coordinator.assign_job("a", Mode.OFFLOAD, gateway_id)
        farm.coordinator.update_status(round_id=(round_id := farm.coordinator.status.round_id + 1))
        await wait_until(lambda: farm.gateways["gateway"]._service.rounds.status.round_id == round_id)
        if "a" not in farm.tasks:
            farm.start_sensor("a", hardware)
        await hardware.run_round()
        return hardware.uploads.pop()

    def has_trained_on_whole_history(self):
        return self.job_readings.pop() == self.hardware.read_readings()

    async def erase_store(self, gateway_id):
        await self.farm.stop_device(gateway_id)
        (self.farm.directory / gateway_id / "readings.sqlite").unlink()
        await self.farm.start_gateway(gateway_id)


@pytest.fixture
async def offloads(farm, monkeypatch):
    result, submit_job = Offloads(farm), JobPool.submit_job

    def record_job(pool, job):
        result.job_readings.append(job.readings)
        submit_job(pool, job)

    monkeypatch.setattr(JobPool, "submit_job", record_job)
    farm.enroll_sensors("a", gateway_id="other")
    for gateway_id in ("gateway", "other"):
        await farm.start_gateway(gateway_id)
    assert await result.run_round() == (FULL_BYTES, PROFILE.raw_bytes)
    return result


async def test_repeated_offload_sends_only_new_rows_also_after_a_reboot(offloads):
    assert await offloads.run_round(3) == (HEADER_BYTES + 3 * ROW_BYTES,) * 2
    assert offloads.has_trained_on_whole_history()
    offloads.hardware.recent_bytes = 512
    for _ in range(2):
        assert await offloads.run_round() == (HEADER_BYTES, HEADER_BYTES)
        assert offloads.has_trained_on_whole_history()
        await offloads.farm.stop_device("a")


async def test_rows_measured_after_the_decision_wait_for_the_next_offload(offloads, monkeypatch):
    hardware, start_job = offloads.hardware, offloads.hardware.start_job

    def measure_and_start_job(*arguments):
        hardware.hour += 5
        start_job(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(hardware, "start_job", measure_and_start_job)
        assert await offloads.run_round() == (HEADER_BYTES + ROW_BYTES,) * 2
    assert await offloads.run_round(0) == (HEADER_BYTES + 5 * ROW_BYTES,) * 2
    assert offloads.has_trained_on_whole_history()


@pytest.mark.parametrize("cause", ["lost store", "corrected row"])
async def test_differing_store_is_found_before_planning(offloads, cause):
    if cause == "lost store":
        await offloads.erase_store("gateway")
    else:
        offloads.hardware.series.values[100, 0] += 1
    # A restarted gateway asks for the profile, and the second check-in states the exact size.
    limit_bytes = FULL_BYTES if cause == "lost store" else PROFILE.raw_bytes
    assert await offloads.run_round() == (FULL_BYTES, limit_bytes)
    assert offloads.has_trained_on_whole_history()


async def test_other_gateway_that_lost_its_store_costs_one_job_within_the_limit(offloads):
    assert await offloads.run_round(1, "other") == (FULL_BYTES, PROFILE.raw_bytes)
    await offloads.run_round()
    assert await offloads.run_round(1, "other") == (HEADER_BYTES + 2 * ROW_BYTES, PROFILE.raw_bytes)
    assert offloads.has_trained_on_whole_history()
    await offloads.erase_store("other")
    assert await offloads.run_round(1, "other") == (HEADER_BYTES + ROW_BYTES, PROFILE.raw_bytes)
    assert offloads.hardware.ended_jobs[-1][1] is JobState.MISSING_READINGS
    assert await offloads.run_round(1, "other") == (FULL_BYTES, PROFILE.raw_bytes)
    assert offloads.has_trained_on_whole_history()


async def test_gateway_that_refuses_the_optional_fields_gets_whole_uploads_until_its_upgrade(
    offloads, monkeypatch
):
    handle_request, is_release = SensorService.handle_request, True

    def refuse_optional_fields(service, sensor, request):
        if is_release and any(
            getattr(request, name, None) for name in ("missing_bytes", "stored", "trainer_id")
        ):
            raise InputError("the array is too long")
        return handle_request(service, sensor, request)

    monkeypatch.setattr(SensorService, "handle_request", refuse_optional_fields)
    assert await offloads.run_round() == (PROFILE.raw_bytes, 0)
    assert offloads.has_trained_on_whole_history()

    is_release = False
    await offloads.farm.stop_device()
    await offloads.farm.start_gateway()
    await offloads.run_round()
    await offloads.run_round()
    assert (await offloads.run_round())[0] < 100


async def test_offload_fits_max_readings_bytes_of_its_gateway(offloads):
    await offloads.erase_store("gateway")
    await offloads.farm.stop_device()
    await offloads.farm.start_gateway(max_readings_bytes=FULL_BYTES // 2)
    byte_count, _ = await offloads.run_round()
    assert byte_count <= FULL_BYTES // 2
    assert offloads.farm.coordinator.list_requests(Declare)[-1].profile.max_readings_bytes == FULL_BYTES // 2
    for _ in range(2):
        await offloads.run_round()
    assert offloads.farm.gateways["gateway"]._service.readings.flush_queue()
    assert [(await offloads.run_round())[0] for _ in range(3)] == [HEADER_BYTES + ROW_BYTES] * 3
    assert offloads.job_readings.pop() == offloads.hardware.read_readings(FULL_BYTES // 2)


async def test_rows_of_a_late_upload_are_not_sent_again(offloads, monkeypatch):
    farm, hardware = offloads.farm, offloads.hardware
    transmit_bytes = hardware.transmit_bytes

    async def transmit_until_next_round(gateway_id, byte_count):
        await transmit_bytes(gateway_id, byte_count)
        farm.coordinator.update_status(round_id=(round_id := farm.coordinator.status.round_id + 1))
        await wait_until(lambda: farm.gateways["gateway"]._service.rounds.status.round_id == round_id)

    await offloads.erase_store("gateway")
    with monkeypatch.context() as patch:
        patch.setattr(hardware, "transmit_bytes", transmit_until_next_round)
        assert await offloads.run_round() == (FULL_BYTES, FULL_BYTES)
    late_round_id, _ = hardware.ended_jobs[-1]
    assert await offloads.run_round() == (HEADER_BYTES + ROW_BYTES,) * 2
    assert hardware.replies[-1].last_job == JobStatus(late_round_id, JobState.LATE)
    assert offloads.has_trained_on_whole_history()
