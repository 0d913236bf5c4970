"""A wrong or uncertain time of a measurement may delay a job, but frees no energy."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.coordinator.state.reports import build_report_rows
from joulefed.coordinator.worker.cluster_clock import ClusterClock
from joulefed.planner.ledger.batteries import BatteryTable
from joulefed.protocol.messages import Battery, CheckIn, CheckIns
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_energy import DAY_S, EnergyStorage, EnergyUnit
from tests.support.memory_farm import LOCAL_PROFILE, SENDERS, MemoryFarm
from tests.support.memory_log import MemoryLog

CHECK_IN = CheckIn("a", 1, 1, 5.0, 0.0, 0, {"g": 1e6}, True, LOCAL_PROFILE)
RESTORED_VERSION = 1000


def start_restored_log():
    """Return a log that was restored at 0 s. Its gateway has sent report 1 at 1 s."""
    log = MemoryLog(quorum=1)
    log.control = replace(log.control, restored_round_id=RESTORED_VERSION, restored_at_s=0.0)
    log.entry = replace(log.entry, round_id=RESTORED_VERSION, version=RESTORED_VERSION, next_open_at_s=1.0)
    log.open_round()
    log.connect_gateway()
    log.send_request(CheckIns(RESTORED_VERSION, [], (), 1, 1))
    return log


def is_stale(log, sequence, age_s, min_version=RESTORED_VERSION):
    request = CheckIns(min_version, [replace(CHECK_IN, age_s=age_s)], (), 1, sequence)
    return log.send_request(request).decisions[0].reason is DecisionReason.STALE_REPORT


@pytest.mark.parametrize("sequence", [0, 1, 2], ids=["unnumbered", "repeated", "new"])
def test_delayed_report_of_a_measurement_from_before_the_restore_is_stale(sequence):
    log = start_restored_log()
    log.now_s = 300.0
    assert is_stale(log, sequence, age_s=10.0)


@pytest.mark.parametrize("sequence", [0, 2], ids=["unnumbered", "numbered"])
def test_late_copies_of_a_stale_report_are_stale(sequence):
    log = start_restored_log()
    for log.now_s in (2.0, 300.0, 400.0):
        assert is_stale(log, sequence, age_s=10.0)


def test_copy_of_a_report_to_the_former_cluster_is_stale():
    log = start_restored_log()
    log.now_s = 300.0
    assert is_stale(log, 500, age_s=0.0, min_version=7)


@pytest.mark.parametrize("sequence", [0, 3])
def test_measurement_from_after_the_restore_is_not_stale_in_a_retry(sequence):
    log = start_restored_log()
    log.now_s = 20.0
    log.send_request(CheckIns(RESTORED_VERSION, [], (), 1, 2))
    for log.now_s in (21.0, 22.0):
        assert not is_stale(log, sequence, age_s=10.0)


def test_sensor_polls_again_if_the_first_report_cannot_date_its_measurement():
    log = start_restored_log()
    log.now_s = 300.0
    request = CheckIns(RESTORED_VERSION, [replace(CHECK_IN, age_s=10.0)], (), 1, 1)
    log.connect_gateway(SENDERS["sibling"])
    (decision,) = log.send_request(request, SENDERS["sibling"]).decisions
    assert (decision.reason, decision.wait_s) == (DecisionReason.STALE_REPORT, 2.0)
    (decision,) = log.send_request(replace(request, sequence=2), SENDERS["sibling"]).decisions
    assert decision.reason is not DecisionReason.STALE_REPORT


def test_sensor_with_a_measurement_from_before_the_restore_polls_ever_less_often_until_it_has_a_new_one():
    log, waits_s = start_restored_log(), []
    log.now_s = 30.0
    for sequence in range(2, 7):
        item = replace(CHECK_IN, sequence=sequence, age_s=1000.0)
        (decision,) = log.send_request(CheckIns(RESTORED_VERSION, [item], (), 1, sequence)).decisions
        assert (decision.mode, decision.reason) == (Mode.SIT_OUT, DecisionReason.STALE_REPORT)
        waits_s.append(decision.wait_s)
        log.now_s += decision.wait_s or 0.0
    assert waits_s == [2.0, 2.0, 4.0, 8.0, None]
    request = CheckIns(RESTORED_VERSION, [replace(CHECK_IN, sequence=7)], (), 1, 7)
    assert log.send_request(request).decisions[0].mode is Mode.LOCAL


def test_sensor_with_a_measurement_from_before_the_restore_is_not_told_to_poll_after_the_close():
    log = start_restored_log()
    log.now_s = 30.0
    for sequence in range(2, 20):
        item = replace(CHECK_IN, sequence=sequence, age_s=1000.0 + log.now_s)
        (decision,) = log.send_request(CheckIns(RESTORED_VERSION, [item], (), 1, sequence)).decisions
        assert decision.reason is DecisionReason.STALE_REPORT
        log.now_s += decision.wait_s or 0.0
        assert log.now_s < log.entry.opened_at_s + log.entry.settings.close_after_s
    assert decision.wait_s is None


@pytest.mark.parametrize(("since_step_s", "is_settled"), [(30.0, False), (600.0, False), (700.0, True)])
async def test_unresolved_offer_stays_charged_for_a_deadline_after_a_clock_step(since_step_s, is_settled):
    farm = MemoryFarm(LOCAL_PROFILE, energy_j=7.6)
    farm.request_decision()
    await farm.start_next_round()
    assert farm.send_check_in(energy_j=5.0).mode is Mode.LOCAL
    farm.restart_gateway("g")
    for _ in range(2):
        await farm.log.end_round()
        farm.open_round()
    farm.log.clock_stepped_at_s = farm.log.now_s - since_step_s
    decision = farm.request_decision(age_s=30.0, sequence=farm.report.sequence)
    assert (decision.mode is Mode.LOCAL) is is_settled


def test_clock_records_its_start_and_its_steps_but_no_small_correction(monkeypatch):
    monkeypatch.setattr("time.monotonic", lambda: 50.0)
    monkeypatch.setattr("time.time", lambda: 1e6)
    clock, entry, times_s = ClusterClock(), replace(MemoryLog().entry, written_unix_s=1e6), []
    for written_at_s, max_age_s in ((50.0, math.inf), (50.5, 0.1), (950.0, 0.1), (70.0, 0.1)):
        clock.synchronize_with(replace(entry, written_at_s=written_at_s), max_age_s)
        times_s.append(clock.stepped_at_s)
    assert times_s == [50.0, 50.0, 950.0, 70.0]


@pytest.mark.parametrize("ages_s", [(0, 1.8e9, 0), (0, 365 * DAY_S, 0), (365 * DAY_S, 0), (0, 3000, 0) * 9])
@pytest.mark.parametrize("last_energy_j", [30_000.0, 29_700.0])
def test_wrong_age_neither_releases_nor_locks_the_allowance_of_a_cell(ages_s, last_energy_j):
    log = MemoryLog(quorum=1)
    log.connect_gateway()
    profile = replace(LOCAL_PROFILE, train_j=50.0, idle_power_w=0.05 / 900)
    item = replace(CHECK_IN, energy_j=30_000.0, profile=profile, battery=Battery(30_000, 300, 1825 * DAY_S))
    items = [replace(item, sequence=index, age_s=age_s) for index, age_s in enumerate(ages_s)]
    items[-1] = replace(items[-1], energy_j=last_energy_j)
    replies = [log.send_request(CheckIns(0, [item])) for item in items]
    assert replies[-1].decisions[0].budget_j == pytest.approx(17_436 / 1825)


@pytest.mark.parametrize("event", ["none", "forgotten", "gauge_dip", "small_dip"])
def test_cell_with_a_stuck_gauge_lasts_its_service_life_although_its_count_starts_again(event):
    storage = EnergyStorage(battery_capacity_j=3000.0, service_life_days=100.0, installed_unix_s=0.0)
    item = replace(CHECK_IN, battery=storage.describe_battery(EnergyUnit.BATTERY_PERCENT))
    table, standing_w, stored_j, job_j = BatteryTable(1), np.array([5 / DAY_S]), 3000.0, np.zeros(1)
    for day in range(100):
        if day == 50 and event == "forgotten":  # By a restore, or after 30 days of silence.
            table.reset_rows(slice(None))
        reading_j = {(50, "gauge_dip"): 1000.0, (50, "small_dip"): 2970.0}.get((day, event), 3000.0)
        rows = build_report_rows([replace(item, energy_j=reading_j)], day * DAY_S)
        rows["sensor"] = 0
        job_j = table.record_reports(
            rows, table.advance_times(rows, day * DAY_S), job_j, standing_w, np.zeros(1)
        )
        stored_j -= 5 + job_j.item()
    assert -1e-6 <= stored_j < 100


@pytest.mark.parametrize("installed_j", [3000.0, 1500.0])
@pytest.mark.parametrize("states_life", [True, False])  # A gateway of release 0.3.0 does not.
@pytest.mark.parametrize("seed", range(5))
def test_no_sequence_of_readings_returns_the_energy_that_a_cell_has_used(installed_j, states_life, seed):
    storage = EnergyStorage(battery_capacity_j=3000.0, service_life_days=100.0, installed_unix_s=0.0)
    item = replace(CHECK_IN, battery=storage.describe_battery(EnergyUnit.BATTERY_PERCENT))
    table, standing_w, stored_j, job_j = BatteryTable(1), np.array([5 / DAY_S]), installed_j, np.zeros(1)
    dips_j = np.random.default_rng(seed).choice([0, 30, 90, 300, 1400], 99, p=[0.88, *[0.03] * 4])
    for day, dip_j in enumerate([0, *dips_j]):
        rows = build_report_rows([replace(item, energy_j=float(installed_j - dip_j))], day * DAY_S)
        rows["sensor"] = 0
        rows["elapsed_life_fraction"] *= states_life
        elapsed_s = table.advance_times(rows, day * DAY_S)
        job_j = table.record_reports(rows, elapsed_s, job_j, standing_w, np.zeros(1))
        stored_j -= 5 + job_j.item()
    assert -1e-6 <= stored_j < 500


@pytest.mark.parametrize(("has_stepped", "expected_days"), [(True, 1), (False, 201)])
def test_step_of_the_clock_releases_no_allowance(has_stepped, expected_days):
    log = MemoryLog(quorum=1)
    log.connect_gateway()
    log.open_round()
    profile = replace(LOCAL_PROFILE, train_j=1e5, message_j=0.0)
    item = replace(CHECK_IN, energy_j=30_000.0, profile=profile, battery=Battery(30_000, 0, 1000 * DAY_S))
    log.send_request(CheckIns(0, [item]))
    log.now_s += 200 * DAY_S
    log.clock_stepped_at_s = log.now_s if has_stepped else 0.0
    (decision,) = log.send_request(CheckIns(0, [replace(item, sequence=2)])).decisions
    assert decision.budget_j == pytest.approx(30 * expected_days, rel=0.03)
