"""A faulty trainer or sensor costs one job, or one plot's forecast."""

import socket

import msgspec
import numpy as np
import pytest
import structlog.testing
from msgspec.structs import replace

from joulefed.client.versions import CachedModel
from joulefed.gateway.forecast.page import render_forecast_page
from joulefed.gateway.forecast.risk import compute_forecast
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.isolation.trainer import load_isolated_trainer
from joulefed.learning.series import encode_readings
from joulefed.protocol.messages import CheckIns
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_messages import CheckInReply, JobState, JobStatus, ReadingsUpload
from joulefed.sensor.config import GatewayAddress
from joulefed.sensor.requests import send_request
from tests.support.faulty_trainer import select_fault
from tests.support.gateway_farm import (
    BLOCKS,
    CHECK_IN,
    FAULTY_MODEL,
    READINGS,
    TRAINER,
    create_readings,
    wait_for_final_state,
)
from tests.support.scripted_hardware import ScriptedHardware
from tests.support.waiting import wait_until

BROKEN_VALUES = [(-999, 0), (3.5, 41)]  # Implausible, and stuck.


def create_broken_readings(values):
    readings = create_readings(40)
    readings.values[10:] = values
    return readings


def forecast_plots(trainer, readings):
    """The first letter of each sensor's id is its plot."""
    sensors = [
        SensorRecord(sensor_id=key, plot_id=key[0], blocks=BLOCKS, master_secret=b"") for key in readings
    ]
    weights = np.random.default_rng(1).normal(size=(16, 256)).astype(np.float32)
    return compute_forecast(trainer, CachedModel(1, np.arange(16), weights), sensors, readings, 0)


async def test_crash_on_the_gateway_fails_one_job(farm):
    await farm.start_gateway(model=FAULTY_MODEL)
    farm.coordinator.assign_job("b", Mode.OFFLOAD)
    uploads = {"a": encode_readings(select_fault(create_readings(), "crash")), "b": READINGS}
    with structlog.testing.capture_logs() as events:
        for sensor_id, readings in uploads.items():
            await send_request(farm.open_channel(sensor_id), ReadingsUpload(1, readings), JobStatus)
        states = [await wait_for_final_state(farm.open_channel(sensor_id)) for sensor_id in uploads]
    assert states == [JobState.INVALID_UPDATE, JobState.SAVED]
    (event,) = (event for event in events if event["event"] == "job_failed")
    assert (event["sensor_id"], "FaultyTrainer crashed" in event["error"]) == ("a", True)


async def test_sensor_trains_again_after_its_trainer_raised(farm):
    await farm.start_gateway(model=FAULTY_MODEL)
    farm.coordinator.assign_job("a", Mode.LOCAL)
    hardware = ScriptedHardware()
    hardware.read_readings = lambda: encode_readings(select_fault(create_readings(), "raise"))
    farm.start_sensor("a", hardware, model=FAULTY_MODEL)
    await hardware.run_round()
    del hardware.read_readings
    farm.coordinator.update_status(round_id=2)
    await hardware.run_round()
    assert hardware.ended_jobs == [(1, JobState.UNKNOWN), (2, JobState.RECEIVED)]


@pytest.mark.parametrize(("scheme", "kind"), [("coap", socket.SOCK_DGRAM), ("coap+tcp", socket.SOCK_STREAM)])
async def test_sensor_leaves_a_silent_gateway_before_the_exchange_times_out(farm, monkeypatch, scheme, kind):
    monkeypatch.setattr("joulefed.sensor.device.FAILOVER_TIMEOUT_S", 0.2, raising=False)
    await farm.start_gateway()
    with socket.socket(type=kind) as silent:
        silent.bind(("127.0.0.1", 0))
        if kind == socket.SOCK_STREAM:
            silent.listen()
        preferred = GatewayAddress("silent", f"{scheme}://127.0.0.1:{silent.getsockname()[1]}")
        hardware = ScriptedHardware()
        hardware.measure_goodput = lambda: {"silent": 2e6, "gateway": 1e6}
        farm.start_sensor("a", hardware, gateways=(preferred, GatewayAddress("gateway", farm.get_uri())))
        await wait_until(farm.coordinator.list_check_ins)


@pytest.mark.parametrize("fault", ["raise", "crash"])
def test_trainer_fault_costs_the_forecast_of_one_plot(fault):
    readings = {
        "a1": create_readings(),
        "a2": select_fault(create_readings(), fault),
        "b1": create_readings(),
    }
    healthy, failed = forecast_plots(load_isolated_trainer(FAULTY_MODEL), readings).plots
    assert healthy == forecast_plots(TRAINER, {"b1": readings["b1"]}).plots[0]
    assert failed.risk is None
    assert "predict_values of trainer tests.support.faulty_trainer" in failed.error


@pytest.mark.parametrize("values", BROKEN_VALUES)
def test_broken_sensor_is_flagged_and_does_not_change_a_risk(values):
    healthy, broken = create_readings(40), create_broken_readings(values)
    forecast = forecast_plots(TRAINER, {"a1": healthy, "a<2>": broken, "b1": broken})
    expected_risk = forecast_plots(TRAINER, {"a1": healthy}).plots[0].risk
    assert [plot.risk for plot in forecast.plots] == [expected_risk, None]
    page = render_forecast_page("farm", [forecast])
    assert "Sensor a&lt;2&gt; is faulty and excluded: temperature_c" in page


@pytest.mark.parametrize("values", BROKEN_VALUES)
async def test_broken_sensor_is_ineligible_until_it_is_repaired(farm, values):
    await farm.start_gateway()
    channel, broken = farm.open_channel("a"), encode_readings(create_broken_readings(values))

    def list_eligibility():
        return [
            item.has_labels for sent in farm.coordinator.list_requests(CheckIns) for item in sent.check_ins
        ]

    await send_request(channel, replace(CHECK_IN, recent_readings=broken), CheckInReply)
    await send_request(channel, ReadingsUpload(1, broken), JobStatus)
    assert await wait_for_final_state(channel) is JobState.INVALID_UPDATE
    await wait_until(list_eligibility)
    assert list_eligibility() == [False]

    farm.coordinator.update_status(round_id=2)
    await wait_until(lambda: farm.gateways["gateway"]._service.rounds.is_open(2))
    repaired = replace(CHECK_IN, sequence=2, recent_readings=encode_readings(create_readings(40)))
    await send_request(channel, repaired, CheckInReply)
    await wait_until(lambda: list_eligibility() == [False, True])


def test_surrogate_in_a_trainers_error_leaves_the_forecast_encodable():
    readings = {"a1": select_fault(create_readings(), "surrogate")}
    assert b"ller.csv" in msgspec.json.encode(forecast_plots(load_isolated_trainer(FAULTY_MODEL), readings))
