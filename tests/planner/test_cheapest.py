"""Of the options that end the round equally soon, the cheapest wins."""

import numpy as np
import pytest

from joulefed.protocol.outcomes import Mode
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import create_planner, run_round

pytestmark = pytest.mark.parametrize("policy", ["incremental", "batch"])


@pytest.mark.parametrize(("train_s", "mode"), [(3.0, Mode.OFFLOAD), (1.0, Mode.LOCAL)])
def test_cheap_offload_wins_unless_training_is_over_two_seconds_faster(policy, train_s, mode):
    planner = create_planner(8, train_j=3.0, train_s=train_s)
    jobs = run_round(planner, 1, 2, build_reports(np.arange(8), 4e6, energy_j=6.0), policy).assignments
    assert set(jobs["mode"]) == {mode}


@pytest.mark.parametrize(
    ("fast_s", "cheap_s", "is_cheap"), [(20, 21, True), (20, 24, False), (150, 152, True), (150, 156, False)]
)
def test_cheap_sensors_win_within_two_seconds_or_two_percent(policy, fast_s, cheap_s, is_cheap):
    sensors = np.arange(40)
    train_j, train_s = np.where(sensors < 20, 3.0, 1.0), np.where(sensors < 20, fast_s, cheap_s)
    planner = create_planner(40, capacity=0, slice_bytes=0, train_j=train_j, train_s=train_s)
    jobs = run_round(planner, 1, 8, build_reports(sensors), policy).assignments
    assert set(jobs["estimated_j"]) == {1.0 if is_cheap else 3.0}


def test_cheap_radios_win_among_equally_long_uploads(policy):
    sensors = np.arange(40)
    planner = create_planner(40, tx_power_w=np.where(sensors < 20, 0.2, 0.8))
    jobs = run_round(planner, 1, 8, build_reports(sensors), policy).assignments
    assert jobs["sensor"].max() < 20
