import asyncio
import os

import numpy as np
import pytest
from msgspec.structs import asdict, replace

from joulefed.gateway.coap import resources
from joulefed.gateway.jobs.service import SensorService
from joulefed.learning.series import decode_readings
from joulefed.protocol.messages import CheckIns, Decision, Message, Offer, OfferTerms
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from joulefed.protocol.sensor_keys import Algorithm
from joulefed.protocol.sensor_messages import CheckInRequest, JobState, JobStatus
from joulefed.protocol.settings import ModelSettings
from joulefed.sensor.config import FileSensorConfig
from joulefed.sensor.device import Sensor
from joulefed.sensor.file_hardware import FileHardware
from tests.support.gateway_farm import MODEL, PROFILE, TRAINER, get_secret
from tests.support.scripted_hardware import ScriptedHardware
from tests.support.waiting import wait_until


async def run_first_round(farm, sensor_id, hardware=None, **overrides):
    hardware = hardware or ScriptedHardware()
    farm.start_sensor(sensor_id, hardware, **overrides)
    await hardware.run_round()
    return hardware


@pytest.mark.parametrize("algorithm", Algorithm)
@pytest.mark.parametrize("transport", ["udp", "tcp"])
async def test_local_and_offloaded_jobs_yield_the_same_update(farm, transport, algorithm):
    farm.enroll_sensors("a", "b", algorithm=algorithm)
    farm.coordinator.assign_job("a", Mode.LOCAL)
    farm.coordinator.assign_job("b", Mode.OFFLOAD)
    await farm.start_gateway(transports=(transport,))
    for sensor_id in "ab":
        hardware = await run_first_round(farm, sensor_id, algorithm=algorithm)
        assert hardware.ended_jobs == [(1, JobState.RECEIVED)]
        await wait_until(lambda sensor_id=sensor_id: sensor_id in farm.coordinator.list_saved_sensors())

    local, offloaded = farm.coordinator.accepted_batches
    assert (local.blocks, local.weights, local.sums) == (offloaded.blocks, offloaded.weights, offloaded.sums)
    assert any(local.sums)


@pytest.mark.parametrize("algorithm", Algorithm)
async def test_dense_slice_of_two_mebibytes_is_trained_locally(farm, algorithm):
    model = ModelSettings()
    farm.coordinator.layout = model.layout
    farm.enroll_sensors("a", blocks=np.arange(2048, dtype="<u4").tobytes(), algorithm=algorithm)
    farm.coordinator.assign_job("a", Mode.LOCAL)
    await farm.start_gateway(model=model)
    await run_first_round(farm, "a", model=model, algorithm=algorithm)
    await wait_until(lambda: farm.coordinator.accepted_batches)
    assert len(farm.coordinator.accepted_batches[0].sums) == 2**21


@pytest.mark.parametrize(("mode", "transfer_count"), [(Mode.OFFLOAD, 1), (Mode.LOCAL, 2)])
async def test_later_round_has_no_overhead_messages_and_reports_the_last_job(farm, mode, transfer_count):
    farm.coordinator.assign_job("a", mode)
    await farm.start_gateway()
    hardware = await run_first_round(farm, "a")
    await wait_until(lambda: farm.coordinator.accepted_batches)
    farm.coordinator.update_status(round_id=2, version=1)
    hardware.calls.clear()
    await hardware.run_round()

    assert hardware.calls.count("send_message") == hardware.calls.count("record_reply") + transfer_count
    assert hardware.replies[-1].last_job == JobStatus(1, JobState.SAVED)
    assert [item.profile is None for item in farm.coordinator.list_check_ins()] == [False, True]


@pytest.mark.parametrize("mode", [Mode.OFFLOAD, Mode.LOCAL])
async def test_offered_job_needs_one_check_in_and_no_coordinator(farm, mode):
    gateway = await farm.start_gateway()
    hardware = await run_first_round(farm, "a")
    farm.coordinator.assign_job("a", mode)
    farm.coordinator.repair = {
        "offers": (
            Offer(
                "a", mode, DecisionReason.FASTEST, "gateway", 3, 1, 1, 0, PROFILE.compute_tag(), 1, 0, 0, 0.0
            ),
        ),
        "terms": OfferTerms(500.0, 9.0, 9.0, 1.0, 0.0, 0.0, (1.0,), (50.0,)),
    }
    report_count = len(farm.coordinator.list_requests(CheckIns))
    farm.coordinator.update_status(round_id=2, version=1)
    await wait_until(lambda: gateway.model.version == 1)
    await wait_until(lambda: len(farm.coordinator.list_requests(CheckIns)) >= report_count + 2)
    farm.coordinator.set_outage(Message)
    hardware.replies.clear()
    await hardware.run_round()

    assert [reply.decision.mode for reply in hardware.replies] == [mode]
    assert hardware.ended_jobs == [(2, JobState.RECEIVED)]
    farm.coordinator.set_outage()
    await wait_until(lambda: farm.coordinator.list_saved_sensors() == ["a"])
    await wait_until(lambda: any(report.hand_overs for report in farm.coordinator.list_requests(CheckIns)))


@pytest.mark.parametrize("mode", [Mode.OFFLOAD, Mode.LOCAL])
async def test_reboot_at_any_point_repeats_no_job_and_loses_no_later_round(farm, mode):
    farm.coordinator.assign_job("a", mode)
    farm.enroll_sensors(*(f"sensor-{index}" for index in range(40)))
    await farm.start_gateway()
    call_count = len((await run_first_round(farm, "a")).calls)
    fleet = {f"sensor-{index}": ScriptedHardware(power_loss_index=index) for index in range(call_count)}
    for sensor_id, hardware in fleet.items():
        farm.coordinator.assign_job(sensor_id, mode)
        await run_first_round(farm, sensor_id, hardware)
        assert hardware.calls.count("wait_for_power") == 2
        assert hardware.calls.count("start_job") <= 1

    farm.coordinator.update_status(round_id=2, version=1)
    for sensor_id, hardware in fleet.items():
        await hardware.run_round()
        assert hardware.ended_jobs[-1] == (2, JobState.RECEIVED)
        check_ins = [item for item in farm.coordinator.list_check_ins() if item.sensor_id == sensor_id]
        report_ids = [(item.boot_count, item.sequence) for item in check_ins]
        assert report_ids == sorted(set(report_ids))


async def test_local_job_survives_a_gateway_restart_during_training(farm):
    class RestartingHardware(ScriptedHardware):
        async def power_training(self):
            await farm.stop_device()

        async def sleep(self, duration_s):
            if "gateway" not in farm.tasks:
                await farm.start_gateway()

    farm.coordinator.assign_job("a", Mode.LOCAL)
    await farm.start_gateway()
    assert (await run_first_round(farm, "a", RestartingHardware())).ended_jobs == [(1, JobState.RECEIVED)]
    await wait_until(lambda: farm.coordinator.list_saved_sensors() == ["a"])


async def test_closed_round_cancels_the_job_before_its_upload(farm):
    class SlowHardware(ScriptedHardware):
        async def power_training(self):
            farm.coordinator.update_status(phase=RoundPhase.PUBLISHED, version=1)
            await wait_until(lambda: gateway.model.version == 1)

    farm.coordinator.assign_job("a", Mode.LOCAL)
    gateway = await farm.start_gateway()
    hardware = await run_first_round(farm, "a", SlowHardware())
    assert hardware.ended_jobs == [(1, JobState.LATE)]
    assert "transmit_bytes" not in hardware.calls


async def test_sensor_uses_the_assigned_gateway_and_checks_in_through_any(farm):
    farm.enroll_sensors("a", gateway_id="second")
    await farm.start_gateway(capacity=0)
    await farm.start_gateway("second")
    farm.coordinator.assign_job("a", Mode.OFFLOAD, "second")
    hardware = await run_first_round(farm, "a", ScriptedHardware(goodput_bps={"gateway": 2e9, "second": 1e9}))
    await farm.stop_device("gateway")
    farm.coordinator.update_status(round_id=2)
    await hardware.run_round()
    assert hardware.ended_jobs == [(1, JobState.RECEIVED), (2, JobState.RECEIVED)]


async def test_sensor_tries_first_the_gateway_that_last_answered(farm):
    farm.enroll_sensors("a", gateway_id="second")
    await farm.start_gateway()
    await farm.start_gateway("second")
    await farm.stop_device("gateway")
    hardware = await run_first_round(farm, "a", ScriptedHardware(goodput_bps={"gateway": 2e9, "second": 1e9}))
    hardware.calls.clear()
    await hardware.run_round()
    assert hardware.calls.count("send_message") == hardware.calls.count("record_reply") > 0


async def test_standby_sensor_polls_until_it_gets_a_job(farm):
    farm.coordinator.decisions["a"] = Decision(Mode.SIT_OUT, DecisionReason.STANDBY, wait_s=1.0)
    await farm.start_gateway()
    farm.start_sensor("a", hardware := ScriptedHardware())
    await wait_until(lambda: len(hardware.replies) >= 2)
    farm.coordinator.assign_job("a", Mode.OFFLOAD)
    await wait_until(lambda: hardware.ended_jobs == [(1, JobState.RECEIVED)])


async def test_unregistered_sensor_resends_its_profile(farm):
    await farm.start_gateway()
    hardware = await run_first_round(farm, "a")
    farm.coordinator.decisions["a"] = Decision(Mode.SIT_OUT, DecisionReason.UNREGISTERED, wait_s=0.0)
    second_round = asyncio.create_task(hardware.run_round())
    await wait_until(lambda: len(farm.coordinator.list_check_ins()) >= 3)
    farm.coordinator.decisions.clear()
    await second_round
    assert [item.profile is None for item in farm.coordinator.list_check_ins()[:3]] == [False, True, False]


async def test_sensor_adopts_a_replacement_gateway_and_then_refuses_the_stolen_one(farm, tmp_path):
    await farm.start_gateway()
    hardware = await run_first_round(farm, "a")
    await farm.stop_device()
    (tmp_path / "gateway").rename(tmp_path / "stolen")
    assert get_secret("a") not in (tmp_path / "stolen" / "farm.sqlite").read_bytes()
    farm.enroll_sensors("a", key_generation=1)
    await farm.start_gateway()
    await hardware.run_round()
    assert hardware.state.key_generations == {"gateway": 1}

    await asyncio.gather(farm.stop_device(), farm.stop_device("a"))
    (tmp_path / "gateway").rename(tmp_path / "replacement")
    (tmp_path / "stolen").rename(tmp_path / "gateway")
    await farm.start_gateway()
    hardware.calls.clear()
    farm.start_sensor("a", hardware)
    await wait_until(lambda: hardware.calls.count("sleep") >= 2)
    assert len(farm.coordinator.list_check_ins()) == 2


async def test_sensor_with_another_trainer_of_the_same_layout_sits_out(farm):
    farm.coordinator.assign_job("a", Mode.LOCAL)
    await farm.start_gateway()
    model = replace(MODEL, trainer="joulefed.learning.disease:DiseaseTrainer")
    hardware = await run_first_round(farm, "a", model=model)
    assert [reply.decision.reason for reply in hardware.replies] == [DecisionReason.LAYOUT_MISMATCH]
    await wait_until(farm.coordinator.list_check_ins)
    assert all(item.has_other_model for item in farm.coordinator.list_check_ins())


@pytest.mark.parametrize(
    ("farm_id", "has_resource", "expected_count"), [("Farm", True, 1), ("other", True, 0), ("farm", False, 1)]
)
async def test_file_is_sent_unless_the_gateway_names_another_farm(
    farm, monkeypatch, farm_id, has_resource, expected_count
):
    handle_request, check_ins = SensorService.handle_request, []

    def record_check_in(service, sensor, request):
        reply = handle_request(service, sensor, request)
        check_ins.extend([request] * isinstance(request, CheckInRequest))
        return reply

    monkeypatch.setattr(SensorService, "handle_request", record_check_in)
    if not has_resource:  # As in release 0.3.0.
        monkeypatch.delitem(resources._REQUEST_TYPES, ("v1", "farm"))
    await farm.start_gateway()
    path = farm.directory / "readings.csv"
    path.write_text(f"farm_id,time,temperature_c,humidity_percent\n{farm_id},2025-06-01T00:00Z,19,80\n")
    config = FileSensorConfig(
        **asdict(farm.create_sensor_config("a")), readings_file=path, state_file=path.with_suffix(".state")
    )
    farm.start_sensor("a", FileHardware(config, TRAINER))
    await wait_until(lambda: check_ins)
    recent = check_ins[0].recent_readings
    assert (len(decode_readings(recent, 2).times_s) if recent else 0) == expected_count


async def test_gateway_deletes_a_value_from_the_line_of_a_paused_writer(farm, monkeypatch):
    async def skip_sleep(*_):
        pass

    async def run_round():
        await sensor._run_round()
        gateway.readings.flush_queue()
        return gateway.readings.read_range("a").times_s.tolist()

    gateway = await farm.start_gateway()
    path = farm.directory / "readings.csv"
    path.write_text("temperature_c,humidity_percent,time\n19,80,1750000000\n20,81,175000060")
    os.utime(path, (0, 0))
    config = FileSensorConfig(
        **asdict(farm.create_sensor_config("a")), readings_file=path, state_file=path.with_suffix(".state")
    )
    hardware = FileHardware(config, TRAINER)
    monkeypatch.setattr(hardware, "sleep_until_round", skip_sleep)
    sensor = Sensor(config, hardware, farm.transport, TRAINER)
    sensor._boot_device()
    assert await run_round() == [175000060, 1750000000]

    path.write_text(path.read_text() + "0\n")
    with monkeypatch.context() as patch:  # As in release 0.4.0.
        patch.delitem(resources._REQUEST_TYPES, ("v1", "withdrawal"))
        assert await run_round() == [175000060, 1750000000, 1750000600]
    assert await run_round() == [1750000000, 1750000600]
    assert hardware.get_withdrawals()
    assert await run_round() == [1750000000, 1750000600]
    assert not hardware.get_withdrawals()


async def test_sensor_asks_for_the_farm_again_after_the_upgrade_of_its_gateway(farm, monkeypatch):
    async def count_rows_after_check_ins():
        for _ in range(2):  # The first shows that the gateway has restarted.
            await sensor._check_in()
        return len(decode_readings(hardware.read_readings(), 2).times_s)

    await farm.start_gateway()
    path = farm.directory / "readings.csv"
    path.write_text("farm_id,time,temperature_c,humidity_percent\nother,2025-06-01T00:00Z,19,80\n")
    config = FileSensorConfig(
        **asdict(farm.create_sensor_config("a")), readings_file=path, state_file=path.with_suffix(".state")
    )
    sensor = Sensor(config, hardware := FileHardware(config, TRAINER), farm.transport, TRAINER)
    sensor._boot_device()
    with monkeypatch.context() as patch:  # As in release 0.3.0.
        patch.delitem(resources._REQUEST_TYPES, ("v1", "farm"))
        assert await count_rows_after_check_ins() == 1
    assert await count_rows_after_check_ins() == 1  # No further request until a restart.
    await farm.stop_device()
    await farm.start_gateway()
    assert await count_rows_after_check_ins() == 0
