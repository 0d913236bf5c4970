import numpy as np
import pytest

from joulefed.planner.policies.quotas import schedule_polls
from joulefed.protocol.outcomes import DecisionReason
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import (
    build_options,
    commit_reports,
    create_planner,
    open_round,
)


@pytest.mark.parametrize("wait_s", [-5.0, 0.0, 20.0, np.inf, np.nan])
@pytest.mark.parametrize("deadline_s", [18.0, 600.0])
def test_every_sensor_polls_while_a_job_can_finish_whatever_the_forecast_asks(wait_s, deadline_s):
    planner = create_planner(50, capacity=0, train_s=np.linspace(0.01, 0.7, 50) * deadline_s)
    open_round(planner, 10, "incremental", deadline_s=deadline_s)
    state, options = build_options(planner, build_reports(np.arange(50)))
    poll_at_s = schedule_polls(state, options, np.full(50, wait_s), np.inf, np.zeros(50))
    assert poll_at_s.min() > 1
    assert (poll_at_s + options.duration_s <= 0.95 * deadline_s).all()


def test_sensor_without_time_for_a_later_job_does_not_poll():
    planner = create_planner(1, capacity=0, train_s=569.0)
    open_round(planner, 1, "incremental")
    state, options = build_options(planner, build_reports([0]))
    assert schedule_polls(state, options, np.zeros(1), np.inf, np.zeros(1)).tolist() == [np.inf]


def test_better_sensors_poll_first_and_replace_lost_jobs():
    planner, goodput_bps = create_planner(50), np.linspace(2e6, 4e5, 50)[:, None]
    open_round(planner, 20, "incremental")
    plan = commit_reports(planner, build_reports(np.arange(50), goodput_bps), 0.0)
    standby = plan.decisions[plan.decisions["reason"] == DecisionReason.STANDBY]
    assert len(standby) + len(plan.assignments) == 50
    assert standby["wake_at_s"][:4].max() < standby["wake_at_s"][-4:].min()

    planner.record_lost_jobs(plan.assignments["sensor"][:10], 10.0)
    sensors = standby["sensor"][:4]
    jobs = commit_reports(planner, build_reports(sensors, goodput_bps[sensors]), 15.0).assignments
    assert jobs["reason"].tolist() == [DecisionReason.TOP_UP] * 4
