"""A sensor learns its job's true outcome, and a trainer's fault costs one job."""

import errno
import shutil
import sqlite3
import tempfile
from contextlib import closing

import pytest

from joulefed.deployment.gateway_checks import check_jobs
from joulefed.isolation.trainer import IsolatedTrainer
from joulefed.learning.series import encode_readings
from joulefed.protocol.outcomes import Mode, RoundPhase
from joulefed.protocol.sensor_messages import JobState, JobStatus, ReadingsUpload
from joulefed.sensor.requests import send_request
from tests.support.faulty_trainer import select_fault
from tests.support.gateway_farm import (
    FAULTY_MODEL,
    READINGS,
    create_readings,
    create_update,
    send_check_in,
    wait_for_final_state,
)
from tests.support.scripted_hardware import ScriptedHardware
from tests.support.waiting import wait_until


async def upload_fault(farm, fault):
    upload = ReadingsUpload(1, encode_readings(select_fault(create_readings(), fault)))
    await send_request(farm.open_channel("a"), upload, JobStatus)


async def test_surrogate_in_a_trainers_error_reaches_the_sensor_escaped(farm, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.jobs.job_pool.MAX_DETAIL_LENGTH", 200)
    await farm.start_gateway(model=FAULTY_MODEL)
    await upload_fault(farm, "surrogate")
    assert await wait_for_final_state(farm.open_channel("a")) is JobState.INVALID_UPDATE
    assert r"m\udcfcller.csv" in (await send_check_in(farm)).last_job.detail


async def test_job_behind_a_stuck_one_is_saved(farm):
    gateway = await farm.start_gateway(model=FAULTY_MODEL, core_count=1, job_cpu_s=0.1)
    farm.coordinator.assign_job("b", Mode.OFFLOAD)
    await upload_fault(farm, "hang")
    await send_request(farm.open_channel("b"), ReadingsUpload(1, READINGS), JobStatus)
    assert await wait_for_final_state(farm.open_channel("b")) is JobState.SAVED
    assert gateway._service.delivery.get_job_status("a").state is JobState.RECEIVED


async def test_doctor_fails_from_the_third_failed_job_until_one_succeeds(farm, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.health.CHECK_INTERVAL_S", 0.05)
    farm.enroll_sensors("a", "b", "c", "d")
    gateway = await farm.start_gateway(model=FAULTY_MODEL)
    failing_readings = encode_readings(select_fault(create_readings(), "raise"))

    async def run_job(sensor_id, readings):
        farm.coordinator.assign_job(sensor_id, Mode.OFFLOAD)
        await send_request(farm.open_channel(sensor_id), ReadingsUpload(1, readings), JobStatus)
        return await wait_for_final_state(farm.open_channel(sensor_id))

    for sensor_id in "abc":
        assert gateway._health.fault_sources["trainer"]() is None
        assert await run_job(sensor_id, failing_readings) is JobState.INVALID_UPDATE
    await wait_until(lambda: check_jobs(gateway._config))
    assert "ZeroDivisionError" in check_jobs(gateway._config)[0].detail
    assert await run_job("d", READINGS) is JobState.SAVED
    await wait_until(lambda: not check_jobs(gateway._config))


async def test_doctor_warns_while_most_updates_are_clipped_heavily(farm, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.health.CHECK_INTERVAL_S", 0.05)
    farm.enroll_sensors(*"abcdef")
    gateway = await farm.start_gateway()

    async def upload_updates(sensor_ids, value):
        for sensor_id in sensor_ids:
            farm.coordinator.assign_job(sensor_id, Mode.LOCAL)
            await send_request(farm.open_channel(sensor_id), create_update(value), JobStatus)

    await upload_updates("abc", 5.0)
    await wait_until(lambda: check_jobs(gateway._config))
    assert "16 times round.clip_norm=10" in check_jobs(gateway._config)[0].detail
    await wait_until(
        lambda: any(
            getattr(item, "health", None) and item.health.is_clipping for item in farm.coordinator.requests
        )
    )
    await upload_updates("def", 0.4)
    await wait_until(lambda: not check_jobs(gateway._config))


def test_trainer_process_starts_without_a_writable_directory(monkeypatch):
    def raise_error():
        raise OSError(errno.EROFS, "Read-only file system")

    monkeypatch.setattr(tempfile, "gettempdir", raise_error)
    assert IsolatedTrainer(FAULTY_MODEL).get_process_id() > 0


@pytest.mark.parametrize("expected_state", [JobState.SAVED, JobState.INVALID_UPDATE])
async def test_sensor_learns_the_outcome_of_a_job_at_another_gateway(farm, expected_state):
    farm.enroll_sensors("a", gateway_id="second")
    await farm.start_gateway()
    delivery = (await farm.start_gateway("second"))._service.delivery
    farm.coordinator.assign_job("a", Mode.OFFLOAD, "second")
    hardware = ScriptedHardware(goodput_bps={"gateway": 2e9, "second": 1e9})
    if expected_state is JobState.INVALID_UPDATE:
        hardware.read_readings = lambda: encode_readings(create_readings(2))
    farm.start_sensor("a", hardware)
    await hardware.run_round()
    await wait_until(lambda: delivery.get_job_status("a").state is expected_state)
    hardware.replies.clear()
    await hardware.run_round()
    assert hardware.replies[0].last_job == delivery.get_job_status("a")


async def test_saved_update_that_an_old_disk_seals_again_is_no_duplicate(farm, tmp_path):
    farm.coordinator.precision_bits = 4
    farm.coordinator.update_status(batch_interval_s=600.0)
    gateway = await farm.start_gateway()
    for sensor_id in "ab":
        farm.coordinator.assign_job(sensor_id, Mode.LOCAL)
        await send_request(farm.open_channel(sensor_id), create_update(), JobStatus)
        await wait_until(farm.coordinator.list_saved_sensors)
    with closing(sqlite3.connect(tmp_path / "gateway" / "outbox.sqlite")) as connection:
        await wait_until(lambda: connection.execute("SELECT 1 FROM updates WHERE sensor_id = 'b'").fetchall())
        connection.execute("VACUUM INTO ?", (str(tmp_path / "old.sqlite"),))
    farm.coordinator.update_status(batch_interval_s=0.001)
    assert await wait_for_final_state(farm.open_channel("b")) is JobState.SAVED
    await farm.stop_device()
    farm.coordinator.update_status(round_id=2, phase=RoundPhase.OPEN)
    gateway._config.data_directory.rename(tmp_path / "lost")
    farm.enroll_sensors("b")
    shutil.copy(tmp_path / "old.sqlite", tmp_path / "gateway" / "outbox.sqlite")
    await farm.start_gateway()
    assert await wait_for_final_state(farm.open_channel("b")) is JobState.UNKNOWN
    assert (await send_check_in(farm, "b")).last_job.round_id == 1
