"""The check-ins and jobs that a gateway performs for its MQTT sensors."""

import asyncio
from dataclasses import replace

import pytest

from joulefed.errors import UnavailableError
from joulefed.protocol.messages import CheckIns, Connect, LostJob
from joulefed.protocol.outcomes import Mode, RoundPhase
from joulefed.protocol.sensor_messages import CheckInReply
from joulefed.sensor.requests import send_request
from tests.support.gateway_farm import CHECK_IN, create_readings
from tests.support.waiting import wait_until


@pytest.fixture(autouse=True)
def shorten_wake_window(monkeypatch):
    monkeypatch.setattr("joulefed.gateway.mqtt.sensors.WAKE_WINDOW_S", 0.01)


async def start_gateway(farm, hour_counts, **overrides):
    """Start a gateway that holds, per MQTT sensor, the given hours of readings."""
    farm.enroll_sensors(*hour_counts, is_mqtt=True)
    farm.coordinator.set_outage(Connect)
    gateway = await farm.start_gateway(**overrides)
    gateway.readings.import_readings({name: create_readings(count) for name, count in hour_counts.items()})
    farm.coordinator.set_outage()


async def test_only_sensors_whose_readings_reach_an_observation_have_labels(farm):
    await start_gateway(farm, {"covering": 240, "ended": 30, "silent": 0})
    await wait_until(lambda: len({item.sensor_id for item in farm.coordinator.list_check_ins()}) == 3)
    assert {item.sensor_id for item in farm.coordinator.list_check_ins() if item.has_labels} == {"covering"}
    with pytest.raises(UnavailableError, match="not authenticated"):
        await send_request(farm.open_channel("covering"), CHECK_IN, CheckInReply)


async def test_job_runs_once_per_round_and_only_on_the_named_gateway(farm):
    farm.coordinator.assign_job("elsewhere", Mode.OFFLOAD, "other")
    farm.coordinator.assign_job("here", Mode.OFFLOAD)
    await start_gateway(farm, {"elsewhere": 240, "here": 240})
    await wait_until(farm.coordinator.list_saved_sensors)
    farm.coordinator.update_status(round_id=2)
    await wait_until(lambda: farm.coordinator.accepted_batches[-1].round_id == 2)
    assert farm.coordinator.list_saved_sensors() == ["here", "here"]


async def test_sensors_check_in_each_period_while_no_round_opens(farm):
    farm.coordinator.update_status(phase=RoundPhase.PUBLISHED, is_paused=True, next_round_after_s=0.05)
    await start_gateway(farm, {"s": 240})
    await wait_until(lambda: len(farm.coordinator.list_check_ins()) >= 3)


async def test_job_beyond_the_capacity_is_reported_as_lost(farm):
    farm.coordinator.assign_job("s", Mode.OFFLOAD)
    await start_gateway(farm, {"s": 240}, capacity=0)
    await wait_until(
        lambda: any(LostJob(1, "s") in item.lost_jobs for item in farm.coordinator.list_requests(CheckIns))
    )
    assert not farm.coordinator.accepted_batches


async def test_sensor_that_is_retired_after_its_check_in_runs_no_job(farm):
    def retire_and_reply(request, build_reply=farm.coordinator._build_reply):
        if isinstance(request, CheckIns) and any(item.sensor_id == "s" for item in request.check_ins):
            gateway = farm.gateways["gateway"]
            sensors = [sensor for sensor in gateway.farm.sensors if sensor.sensor_id != "s"]
            gateway.set_farm(replace(gateway.farm, sensors=sensors))
        return build_reply(request)

    farm.coordinator._build_reply = retire_and_reply
    farm.coordinator.assign_job("s", Mode.OFFLOAD)
    await start_gateway(farm, {"s": 240})
    await wait_until(farm.coordinator.list_check_ins)
    await wait_until(lambda: all(task.get_coro().__name__ != "_run_sensor" for task in asyncio.all_tasks()))
    assert farm.gateways["gateway"]._service.delivery.get_job_status("s").round_id == 0
