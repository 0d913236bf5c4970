import time

import pytest

from joulefed.client.gateway import RequestRejectedError
from joulefed.deployment.gateway_checks import check_sensors
from joulefed.errors import InputError, UnavailableError
from joulefed.gateway.backhaul import round_tracker
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.series import encode_readings
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import CheckIns, Decision, Declare, FetchModel, LostJob, Message
from joulefed.protocol.outcomes import DecisionReason, ErrorCode, Mode, RoundPhase
from joulefed.protocol.sensor_energy import DAY_S, EnergyStorage, EnergyUnit
from joulefed.protocol.sensor_messages import AirtimeReply, AirtimeRequest, CheckInReply, Transfer
from joulefed.sensor.requests import send_request
from tests.support.gateway_farm import CHECK_IN, START_S, create_readings, send_check_in
from tests.support.waiting import wait_until

RECENT_READINGS = encode_readings(create_readings(4))


async def test_waiting_check_ins_share_one_request_and_get_their_own_decisions(farm):
    sensor_ids = [f"sensor-{index}" for index in range(50)]
    farm.enroll_sensors(*sensor_ids)
    for index, sensor_id in enumerate(sensor_ids):
        farm.coordinator.decisions[sensor_id] = Decision(
            Mode.SIT_OUT, DecisionReason.NOT_NEEDED, budget_j=index
        )
    farm.coordinator.set_outage(CheckIns)
    await farm.start_gateway()
    for sensor_id in sensor_ids:
        decision = (await send_request(farm.open_channel(sensor_id), CHECK_IN, CheckInReply)).decision
        assert decision.reason is DecisionReason.AWAITING_PLAN
        assert decision.wait_s > 0
    farm.coordinator.set_outage()

    assert [(await send_check_in(farm, name)).decision.budget_j for name in sensor_ids] == list(range(50))
    assert len(farm.coordinator.list_requests(CheckIns)) == 2
    assert all(item.age_s > CHECK_IN.age_s for item in farm.coordinator.list_check_ins())


async def test_outage_is_answered_without_the_backhaul_and_readings_stay_on_the_gateway(farm, monkeypatch):
    farm.coordinator.set_outage(Message)
    monkeypatch.setattr(round_tracker, "BACKHAUL_TIMEOUT_S", 0.5)
    store = (await farm.start_gateway()).readings
    with pytest.raises(UnavailableError, match="coordinator is unreachable"):
        await send_check_in(farm)
    with pytest.raises(UnavailableError, match="coordinator is unreachable"):
        await send_check_in(farm, "b", recent_readings=RECENT_READINGS)
    assert encode_readings(store.read_range("b")) == RECENT_READINGS

    farm.coordinator.set_outage()
    await farm.gateways["gateway"].is_declared.wait()
    assert (await send_check_in(farm, "c", recent_readings=RECENT_READINGS)).round_id == 1
    assert [item.sensor_id for item in farm.coordinator.list_check_ins()] == ["c"]
    assert RECENT_READINGS[-8:] not in encode_message(farm.coordinator.requests)


async def test_sensor_with_another_layout_sits_out_and_is_reported(farm, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.health.CHECK_INTERVAL_S", 0.05)
    gateway = await farm.start_gateway()
    reply = await send_check_in(farm, layout=(32, 128), recent_readings=RECENT_READINGS)
    assert reply.decision == Decision(Mode.SIT_OUT, DecisionReason.LAYOUT_MISMATCH)
    await wait_until(farm.coordinator.list_check_ins)
    assert [(item.has_other_model, item.has_labels) for item in farm.coordinator.list_check_ins()] == [
        (True, False)
    ]
    assert not len(gateway.readings.read_range("a").times_s)
    await wait_until(lambda: check_sensors(gateway._config))
    assert "layout=[32, 128]" in check_sensors(gateway._config)[0].detail
    await send_check_in(farm)
    await wait_until(lambda: not check_sensors(gateway._config))


async def test_running_gateway_reloads_observations_and_retired_sensors(farm):
    farm.enroll_sensors("d", plot_id="unscouted")
    gateway = await farm.start_gateway()
    await send_check_in(farm, "d")
    retired_channel = farm.open_channel("a")
    await send_request(retired_channel, CHECK_IN, CheckInReply)
    with FarmStore(farm.directory / "gateway") as store:
        assert store.remove_sensors(["a", "unknown"]) == 1
        store.add_observations([("unscouted", 1000, 1.0)])
    await wait_until(lambda: len(gateway.farm.observations["unscouted"].times_s))

    await send_check_in(farm, "d")
    assert [item.has_labels for item in farm.coordinator.list_check_ins()] == [False, True, True]
    with pytest.raises(UnavailableError, match="Security context not found"):
        await send_request(retired_channel, CHECK_IN, CheckInReply)


async def test_sensor_whose_readings_follow_every_observation_has_no_labels(farm):
    await farm.start_gateway()
    await send_check_in(farm, oldest_reading_unix_s=START_S)
    await send_check_in(farm, oldest_reading_unix_s=START_S + 8 * 86400)
    assert [item.has_labels for item in farm.coordinator.list_check_ins()] == [True, False]


async def test_poll_after_the_round_closed_is_answered_locally(farm):
    farm.coordinator.decisions["a"] = Decision(Mode.SIT_OUT, DecisionReason.STANDBY, wait_s=60.0)
    gateway = await farm.start_gateway()
    await send_check_in(farm)
    farm.coordinator.update_status(phase=RoundPhase.PUBLISHED, version=1)
    await wait_until(lambda: gateway.model and gateway.model.version == 1)

    reply = await send_check_in(farm, profile=None)
    assert (reply.round_id, reply.decision.reason) == (1, DecisionReason.ROUND_NOT_OPEN)
    assert len(farm.coordinator.list_check_ins()) == 1


async def test_unregistered_sensor_makes_the_gateway_declare_again(farm):
    farm.coordinator.decisions["a"] = Decision(Mode.SIT_OUT, DecisionReason.UNREGISTERED)
    await farm.start_gateway()
    await send_check_in(farm)
    await wait_until(lambda: len(farm.coordinator.list_requests(Declare)) == 2)


async def test_coordinator_that_forgot_the_gateway_makes_it_declare_again(farm):
    await farm.start_gateway()
    farm.coordinator.scripted_replies[CheckIns] = RequestRejectedError(ErrorCode.STALE_CONNECTION, "unknown")
    with pytest.raises(UnavailableError, match="stale_connection"):
        await send_check_in(farm)
    await wait_until(lambda: len(farm.coordinator.list_requests(Declare)) == 2)


async def test_job_that_the_poll_cannot_afford_is_reported_as_lost(farm):
    farm.coordinator.assign_job("a", Mode.OFFLOAD)
    await farm.start_gateway()
    await send_request(farm.open_channel("a"), CHECK_IN, CheckInReply)
    await wait_until(farm.coordinator.list_check_ins)
    assert (await send_check_in(farm, energy_level=0.5)).decision.reason is DecisionReason.LOW_ENERGY
    await wait_until(lambda: farm.coordinator.list_requests(CheckIns)[-1].lost_jobs == (LostJob(1, "a"),))


async def test_airtime_for_a_slice_is_refused_while_the_model_is_missing(farm):
    farm.coordinator.set_outage(FetchModel)
    await (await farm.start_gateway()).is_declared.wait()
    with pytest.raises(UnavailableError, match="still fetching"):
        await send_request(farm.open_channel("a"), AirtimeRequest(1, Transfer.SLICE, 1.0), AirtimeReply)


async def test_observation_tag_follows_the_times_and_not_the_labels(farm):
    gateway = await farm.start_gateway()
    for row in [("plot", START_S, 0.0), ("plot", START_S, 1.0), ("plot", START_S + 1, 1.0)]:
        with FarmStore(farm.directory / "gateway") as store:
            store.add_observations([row])
            gateway.set_farm(gateway._labels.load_farm(store))
        await send_check_in(farm)
    first, relabelled, extended = (item.observation_tag for item in farm.coordinator.list_check_ins())
    assert first == relabelled != extended


async def test_idle_gateway_reports_when_a_round_opens(farm):
    await farm.start_gateway()
    farm.coordinator.update_status(round_id=2)
    await wait_until(lambda: [item.sequence for item in farm.coordinator.list_requests(CheckIns)] == [1, 2])


async def test_gauge_is_converted_with_the_enrolled_storage(farm):
    installed_unix_s = time.time() - 99 * DAY_S
    cell = EnergyStorage(
        battery_capacity_j=1000.0, service_life_days=1000.0, installed_unix_s=installed_unix_s
    )
    farm.enroll_sensors("a", energy=cell)
    await farm.start_gateway()
    await send_check_in(farm, energy_level=95.0, energy_unit=EnergyUnit.BATTERY_PERCENT)
    with pytest.raises(InputError, match="voltage_mv=2500 requires the sensor's capacitance_f"):
        await send_check_in(farm, energy_level=2500.0, energy_unit=EnergyUnit.CAPACITOR_MILLIVOLTS)
    (check_in,) = farm.coordinator.list_check_ins()
    assert (check_in.energy_j, check_in.battery) == (950, cell.describe_battery(EnergyUnit.BATTERY_PERCENT))
