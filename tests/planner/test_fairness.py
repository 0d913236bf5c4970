import numpy as np
import pytest

from joulefed.protocol.outcomes import DecisionReason, Mode
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import create_planner, run_round

SENSORS = np.arange(60)
GOODPUT_BPS = np.linspace(4e6, 4e5, 60)[:, None]


@pytest.mark.parametrize(("capacity", "mode"), [(60, Mode.OFFLOAD), (0, Mode.LOCAL)])
def test_expensive_sensors_are_served_within_a_cycle(monkeypatch, capacity, mode):
    monkeypatch.setattr("joulefed.planner.selection.fairness.CYCLE_ROUND_COUNT", 20)
    planner = create_planner(
        60, capacity=capacity, train_j=np.linspace(1.0, 3.0, 60), train_s=40.0 + capacity
    )
    plans = [
        run_round(planner, round_id, 12, build_reports(SENSORS, GOODPUT_BPS)) for round_id in range(1, 29)
    ]
    jobs = np.concatenate([plan.assignments for plan in plans])
    assert set(jobs["sensor"]) == set(SENSORS)
    assert set(jobs["mode"][jobs["reason"] == DecisionReason.FAIRNESS]) == {mode}
    assert np.bincount(jobs["sensor"])[-1] <= 2


def test_sensor_that_cannot_finish_before_the_close_gets_no_job(monkeypatch):
    monkeypatch.setattr("joulefed.planner.selection.fairness.CYCLE_ROUND_COUNT", 5)
    planner = create_planner(60, capacity=0, train_s=np.where(SENSORS < 40, 40.0, 300.0))
    for round_id in range(1, 10):
        assert run_round(planner, round_id, 12, build_reports(SENSORS)).assignments["sensor"].max() < 40


def test_new_observations_come_first_among_equals():
    planner = create_planner(60)
    run_round(planner, 1, 8, build_reports(SENSORS, observation_tag=1))
    plan = run_round(planner, 2, 8, build_reports(SENSORS, observation_tag=1 + (SENSORS >= 55)))
    assert set(plan.assignments["sensor"]) >= set(range(55, 60))


def test_slow_sensor_is_served_once_for_a_new_observation():
    planner, served_round_ids = create_planner(60), []
    for round_id in range(1, 7):
        reports = build_reports(SENSORS, GOODPUT_BPS, observation_tag=1 + (SENSORS == 59) * (round_id >= 2))
        served_round_ids += [round_id] * (
            59 in run_round(planner, round_id, 12, reports).assignments["sensor"]
        )
    assert served_round_ids == [3]


def test_scouting_of_every_plot_does_not_fill_the_round_with_slow_uploads():
    planner = create_planner(60)
    for round_id in range(1, 5):
        reports = build_reports(SENSORS, GOODPUT_BPS, observation_tag=min(round_id, 2))
        jobs = run_round(planner, round_id, 12, reports).assignments
    assert 0 < np.count_nonzero(jobs["reason"] == DecisionReason.FAIRNESS) <= 4


MISSES_THE_TARGET = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="new-observation-waits-in-short-rounds"
)


@pytest.mark.parametrize("train_s", [10.0, pytest.param(20.0, marks=MISSES_THE_TARGET)])
def test_new_observation_gets_a_job_that_can_finish_before_the_last_close(train_s):
    is_last = SENSORS == 59
    planner = create_planner(
        60, capacity=0, train_j=1.0 + 2 * is_last, train_s=np.where(is_last, train_s, 10.0)
    )
    job_count = 0
    for round_id in range(1, 6):
        reports = build_reports(SENSORS, 1e9, observation_tag=1 + is_last * (round_id >= 3))
        jobs = run_round(planner, round_id, 12, reports).assignments
        job_count += round_id >= 3 and 59 in jobs["sensor"]
    assert job_count > 0
