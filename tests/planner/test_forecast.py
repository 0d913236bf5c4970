import numpy as np
import pytest

from joulefed.planner.selection import target
from joulefed.planner.selection.target import TimeGrid, decode_curve, encode_curve
from joulefed.protocol.outcomes import DecisionReason, Mode
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import commit_reports, count_jobs, create_planner, open_round

FAST, SLOW = np.arange(40), np.arange(40, 80)


def open_second_round(quorum=20):
    """Return a planner that expects 40 sensors at 4 Mbit/s and 40 at 150 kbit/s within 20 s of time 900."""
    planner = create_planner(80, train_s=400.0)
    open_round(planner, 1000, "incremental")
    commit_reports(planner, build_reports(SLOW, 150e3), 10.0)
    commit_reports(planner, build_reports(FAST, 4e6), 20.0)
    planner.end_round(True, 40.0)
    open_round(planner, quorum, "incremental", round_id=2, opened_at_s=900.0)
    return planner


def test_slow_sensor_waits_for_faster_ones_that_have_yet_to_wake():
    planner = open_second_round()
    slow = commit_reports(planner, build_reports(SLOW[:3], 150e3, sequence=1), 900.5)
    assert set(slow.decisions["reason"]) == {DecisionReason.STANDBY}
    fast = commit_reports(planner, build_reports(FAST, 4e6, sequence=1), 901.0)
    assert len(fast.assignments) >= 20


def test_loss_of_energy_at_the_first_check_ins_is_expected_of_the_others():
    def count_reachable_updates(energy_j):
        planner = open_second_round()
        commit_reports(planner, build_reports(SLOW[:20], 150e3, sequence=1, energy_j=energy_j), 900.5)
        return planner.get_partition_forecast(900.5).reachable_count

    assert count_reachable_updates(10.0) > 70
    assert count_reachable_updates(1.0) == 0


def test_reported_losses_raise_the_number_of_jobs_per_missing_update():
    planner, reports = create_planner(600, capacity=600), build_reports(np.arange(600), 1e9)
    open_round(planner, 60, "incremental")
    sensors = commit_reports(planner, reports, 0.0).assignments["sensor"]
    planner.record_lost_jobs(sensors[30:], 5.0)
    top_up_count = sum(
        len(commit_reports(planner, reports, float(now_s)).assignments) for now_s in range(5, 30)
    )
    assert len(sensors) / 60 < 1.3 < top_up_count / 30


def test_only_updates_well_before_the_close_may_be_held():
    jobs = commit_reports(open_second_round(), build_reports(FAST, 4e6, sequence=1), 900.5).assignments
    assert set(jobs["mode"]) == {Mode.OFFLOAD}
    is_held, close_at_s = jobs["hold_until_s"] > 0, np.sort(jobs["finish_at_s"])[20]
    assert 8 <= np.count_nonzero(is_held) <= 20
    assert jobs["finish_at_s"][is_held].max() < jobs["hold_until_s"].max() < close_at_s - 1


def test_error_of_the_forecast_is_kept_for_the_log(monkeypatch):
    errors = []
    monkeypatch.setattr("joulefed.simulation.virtual.partition.log_forecast_error", errors.append)
    planner = open_second_round()
    monkeypatch.setattr("joulefed.planner.selection.snapshot.Forecast", None)
    assert len(commit_reports(planner, build_reports(FAST, 4e6, sequence=1), 900.5).assignments) >= 20
    assert list(map(type, errors)) == [TypeError]


def test_curve_counts_each_time_from_the_first_point_at_or_after_it():
    grid, times_s = (
        TimeGrid(100.0, 670.0),
        np.append(np.linspace(100.1, 669.9, 500), [0.0, 671.0, np.inf, np.nan]),
    )
    curve = grid.accumulate_curve(times_s, np.ones(len(times_s)), 0.0)
    assert curve.tolist() == (times_s <= grid.times_s[:, None]).sum(axis=1).tolist()


def test_encoded_curve_is_exact_at_the_target_and_close_elsewhere():
    curve = TimeGrid(0.0, 570.0).times_s
    decoded = decode_curve(encode_curve(curve, 401))
    assert decoded[401] == pytest.approx(curve[401])
    assert decoded == pytest.approx(curve, rel=0.01, abs=0.02)


def test_only_a_large_quorum_gets_a_margin_for_bias(monkeypatch):
    def count_planned_jobs():
        planner = create_planner(200, capacity=200)
        open_round(planner, 50, "incremental")
        for now_s in range(0, 40, 2):
            commit_reports(planner, build_reports(np.arange(200), (768e3,), 1), float(now_s))
        return count_jobs(planner)

    job_count = count_planned_jobs()
    monkeypatch.setattr(target, "BIAS_FRACTION", 0.2)
    assert count_planned_jobs() == job_count
    monkeypatch.setattr(target, "MAX_REPAIRED_COUNT", 0)
    assert count_planned_jobs() > job_count
