import pytest
from msgspec.structs import replace

from joulefed.coordinator.state.batteries import list_batteries
from joulefed.coordinator.state.explanations import CAUSES, describe_sensor, explain_sensor
from joulefed.coordinator.state.inspection import count_sensors_by_budget, explain_sensors, summarize_farms
from joulefed.coordinator.state.rounds import build_cluster_status
from joulefed.gateway.mqtt.sensors import PROFILE as MQTT_PROFILE
from joulefed.protocol.messages import Battery, CheckIns
from joulefed.protocol.operator import BatteryQuery, BatteryState, SensorQuery
from joulefed.protocol.outcomes import DecisionReason
from joulefed.protocol.sensor_energy import DAY_S, MQTT_BUDGET_J
from tests.support.memory_log import GATEWAY, MemoryLog, start_round
from tests.support.messages import SENSOR_PROFILE, build_check_ins, build_constant_batch


def explain_farm(log):
    sensors = explain_sensors(
        log.partition, SensorQuery(farm_id="farm"), log.entry.settings, log.now_s
    ).sensors
    return {sensor.sensor_id: sensor for sensor in sensors}


def test_every_reason_has_a_sentence():
    assert set(CAUSES) == set(DecisionReason)


async def test_low_energy_shows_its_numbers_also_in_the_next_round():
    log, profile = (
        MemoryLog(quorum=1),
        replace(SENSOR_PROFILE, train_j=2.0, tx_power_w=1.38, raw_bytes=125_000),
    )
    log.connect_gateway()
    log.open_round()
    log.send_request(build_check_ins(["s10", "s2", "s1"], profile=profile, energy_j=2.18))
    log.now_s += 500
    expected = (
        "Round 1: sits out, because 0.18 J is left after the 2 J reserve; the cheapest job needs 1.38 J."
    )
    assert list(explain_farm(log)) == ["s1", "s2", "s10"]
    assert explain_farm(log)["s1"].summary == expected
    await log.end_round()
    log.open_round()
    log.assign_jobs(["s1"])
    log.send_request(build_check_ins(["s2"], sequence=2, profile=None, energy_j=1.0))
    assert explain_farm(log)["s2"].notes[0] == expected
    assert explain_farm(log)["s2"].summary.startswith("Round 2: sits out, because nothing is left")


async def test_sensor_is_silent_after_two_missed_rounds():
    log, summaries = start_round(), []
    log.send_request(build_constant_batch(1, 0, "abc"))
    for _ in range(3):
        await log.end_round()
        log.open_round()
        summaries.append(explain_farm(log)["a"].summary)
    assert [summary.endswith("Its update was saved.") for summary in summaries] == [True, True, False]
    assert summaries[-1] == "Silent: it has not checked in since round 1."


def test_learned_cost_is_shown_beside_the_declared_one():
    explanation = replace(
        explain_sensor(start_round().partition.ledger, 0, 0.0), offload_j=0.75, cost_scale=1.5
    )
    assert (
        "1.50 times the declared ones (0.75 J instead of 0.5 J)"
        in describe_sensor(explanation, 2, False, False)[1][0]
    )


def test_only_a_round_that_cannot_reach_its_quorum_has_a_warning():
    def get_warning(log):
        return build_cluster_status(log.view, log.now_s).warning

    log = MemoryLog(quorum=5)
    log.connect_gateway()
    log.open_round()
    assert get_warning(log) is None
    log.now_s = 100.0
    assert get_warning(log) == "No sensor has checked in."
    log.send_request(build_check_ins("ab"))
    assert "the quorum is 5" in build_cluster_status(log.view, 310.0).warning
    log.now_s = 310.0
    log.send_request(build_check_ins("abcdefghij", sequence=1))
    assert get_warning(log) is None


async def test_rollbacks_are_no_missed_rounds():
    log = start_round()
    await log.end_round()
    log.entry = replace(log.entry, round_id=3)
    log.open_round()
    assert not explain_farm(log)["a"].is_silent


async def test_silent_sensor_is_marked_and_follows_the_steady_batteries():
    log = MemoryLog()
    log.connect_gateway()
    log.send_request(build_check_ins(["retired"], energy_j=9.0))
    for sequence in range(3):
        log.open_round()
        log.send_request(build_check_ins(["live"], sequence=sequence))
        await log.end_round()
    (first,) = list_batteries(log.partition, BatteryQuery(limit=1), log.now_s).batteries
    assert (first.sensor_id, first.is_silent) == ("live", False)
    retired = explain_farm(log)["retired"]
    assert retired.battery.is_silent and retired.notes[-1] == "Its battery was at 45% in its last report."


async def test_update_that_precedes_its_report_counts_as_one_check_in():
    log = start_round()
    await log.end_round()
    log.open_round(lead_s=20.0)
    assert len(log.send_request(CheckIns(0, [], (), 1, 1)).offers) == 3
    log.now_s += 25
    log.send_request(build_constant_batch(2, 0, "ab"))
    assert log.view.sum_counts().check_in_count == 2
    log.send_request(build_check_ins("abc", sequence=2, profile=None))
    assert log.view.sum_counts().check_in_count == 3


def test_farm_whose_gateways_are_all_revoked_is_not_silent():
    log = start_round()
    log.connect_gateway(replace(GATEWAY, name="sibling", serial="2"))
    for serials, expected in (({"1"}, True), ({"1", "2"}, False)):
        log.control = replace(log.control, revoked_serials=frozenset(serials))
        assert summarize_farms(log.partition, log.view, 86400.0)[0].is_silent == expected


def test_forecast_is_stated_as_an_estimate_and_only_until_the_updates_exceed_it():
    log = start_round()
    forecast = replace(
        log.view.heads[0].forecast, reachable_count=1.0, lossless_count=1, tallied_counts=(1.0, 1)
    )

    def get_warning():
        view = replace(log.view, heads=[replace(log.view.heads[0], forecast=forecast)])
        return build_cluster_status(view, 200.0).warning

    assert get_warning().startswith("About 1 update is expected unless more gateways")
    log.send_request(build_constant_batch(1, 0, "ab"))
    assert get_warning() is None


@pytest.mark.parametrize(
    ("deadline_s", "window_s"), [(45.0, 30.0), (60.0, 30.0), (100.0, 60.0), (300.0, 160.0)]
)
async def test_healthy_round_has_no_warning_while_sensors_wake(deadline_s, window_s):
    log = MemoryLog(quorum=8)
    log.control = replace(log.control, settings=replace(log.control.settings, deadline_s=deadline_s))
    log.connect_gateway()
    for sequence in range(3):
        log.open_round()
        for index in range(10):
            log.now_s += window_s / 10
            assert build_cluster_status(log.view, log.now_s).warning is None
            log.send_request(build_check_ins([f"s{index}"], sequence=sequence))
        await log.end_round()


def test_mqtt_sensor_has_no_battery_and_no_report():
    log = MemoryLog(quorum=1)
    log.connect_gateway()
    log.open_round()
    log.send_request(build_check_ins(["mqtt"], sequence=1, profile=MQTT_PROFILE, energy_j=MQTT_BUDGET_J))
    log.send_request(build_check_ins(["radio"]))
    sensor = explain_farm(log)["mqtt"]
    assert (sensor.battery, sensor.reported_j, sensor.report_age_s, sensor.budget_j) == (None,) * 4
    assert (sensor.local_j, sensor.offload_j) == (None, None)
    assert [note.split(":")[0] for note in sensor.notes] == ["It is an MQTT sensor"]
    listed = list_batteries(log.partition, BatteryQuery(), log.now_s)
    assert ([battery.sensor_id for battery in listed.batteries], listed.sensor_count) == (["radio"], 1)
    assert sum(count_sensors_by_budget(log.partition, log.now_s)) == 1


@pytest.mark.parametrize(
    ("stored_id", "queried_id"),
    [
        ("A84041FFFE0B1C2D", "a84041fffe0b1c2d"),
        ("a84041fffe0b1c2d", "A8-40-41-FF-FE-0B-1C-2D"),
        ("A8:40:41:FF:FE:0B:1C:2D", "eui-a84041fffe0b1c2d"),
    ],
)
def test_dev_eui_is_found_in_another_spelling(stored_id, queried_id):
    log = start_round()
    log.send_request(build_check_ins([stored_id]))
    found = explain_sensors(log.partition, SensorQuery(queried_id), log.entry.settings, log.now_s)
    assert [sensor.sensor_id for sensor in found.sensors] == [stored_id]


def explain_cell(charge_j, remaining_days, life_days):
    """The cell has 30 kJ, a gauge in whole percent, and a standing use of 30 J a day."""
    log = MemoryLog(quorum=1)
    log.connect_gateway()
    log.open_round()
    profile = replace(SENSOR_PROFILE, idle_power_w=30 / DAY_S, message_j=0.0, storage_j=30_000.0)
    (check_in,) = build_check_ins("a", profile=profile, energy_j=charge_j).check_ins
    battery = Battery(30_000.0, 300.0, remaining_days * DAY_S, life_days * DAY_S)
    log.send_request(CheckIns(0, [replace(check_in, battery=battery)]))
    return explain_farm(log)["a"]


def test_days_left_of_an_aged_cell_follow_its_count_and_not_its_gauge():
    sensor = explain_cell(30_000.0, 128, 1825)
    assert sensor.battery.state is BatteryState.NO_SURPLUS
    assert sensor.battery.days_left == pytest.approx(128 / 1825 * 1000 + 10, abs=0.1)
    assert "Its gauge reads 100%, but its age and its counted use leave 8%" in sensor.summary


@pytest.mark.parametrize("charge_j", [300.0, 3000.0, 3900.0, 4200.0, 30_000.0])
@pytest.mark.parametrize("life_days", [128, 900, 1825])
def test_only_a_cell_with_surplus_outlasts_its_service_life(charge_j, life_days):
    battery = explain_cell(charge_j, 128, life_days).battery
    assert (battery.days_left > battery.service_days_left) == (battery.state is BatteryState.BUDGETED)


async def test_fleet_that_always_wakes_late_is_not_reported_as_absent():
    log = MemoryLog(quorum=2)
    log.connect_gateway()
    for sequence in range(3):
        log.open_round()
        log.now_s += 100
        warning = build_cluster_status(log.view, log.now_s).warning
        assert warning == ("No sensor has checked in." if sequence == 0 else None)
        log.now_s += 20
        log.send_request(build_check_ins("abcdefgh", sequence=sequence))
        await log.end_round()


@pytest.mark.parametrize("is_round_open", [True, False])
async def test_sensor_with_another_model_is_explained_and_not_silent(is_round_open):
    log = start_round()
    for sequence in range(1, 4):
        if not is_round_open:
            await log.end_round()
        (check_in,) = build_check_ins("d", sequence=sequence).check_ins
        log.send_request(CheckIns(0, [replace(check_in, has_labels=False, has_other_model=True)]))
        if is_round_open:
            await log.end_round()
        log.open_round()
    sensor = explain_farm(log)["d"]
    assert (sensor.reason, sensor.is_silent) == ("layout_mismatch", False)
