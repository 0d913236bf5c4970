from msgspec.structs import replace

from joulefed.coordinator.state.batteries import list_batteries
from joulefed.coordinator.state.explanations import CAUSES, describe_sensor, explain_sensor
from joulefed.coordinator.state.inspection import explain_sensors, summarize_farms
from joulefed.coordinator.state.rounds import build_cluster_status
from joulefed.protocol.messages import CheckIns
from joulefed.protocol.operator import BatteryQuery, SensorQuery
from joulefed.protocol.outcomes import DecisionReason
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
    log.now_s = 310.0
    assert "the quorum is 5" in get_warning(log)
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
    forecast = replace(log.view.heads[0].forecast, reachable_count=1.0, lossless_count=1)

    def get_warning():
        view = replace(log.view, heads=[replace(log.view.heads[0], forecast=forecast)])
        return build_cluster_status(view, 200.0).warning

    assert get_warning().startswith("About 1 updates are expected unless more gateways")
    log.send_request(build_constant_batch(1, 0, "ab"))
    assert get_warning() is None
