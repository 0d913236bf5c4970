"""A farm's share of the quorum."""

import numpy as np
import pytest

from joulefed.planner.types import PartitionForecast
from joulefed.simulation.virtual.partition import VirtualPartition
from tests.support.planner_fleet import build_gateways, build_reports, build_sensors
from tests.support.planner_rounds import (
    commit_reports,
    count_jobs,
    create_planner,
    open_round,
    run_round,
)

FARMS = np.repeat(np.arange(6), [100, 20, 20, 20, 20, 20])
SENSORS = np.arange(len(FARMS))
QUORUM, SHARE = 39, 13


def open_second_round(policy, goodput_bps):
    """Farm 0 has the only fast gateway."""
    planner, gateways = VirtualPartition(), np.arange(6)
    job_cpu_s = np.where(gateways, 4.0, 0.1)
    planner.declare_gateways(build_gateways(gateways, farm=gateways, job_cpu_s=job_cpu_s))
    planner.declare_sensors(build_sensors(SENSORS, farm=FARMS))
    run_round(planner, 1, QUORUM, build_farm_reports(SENSORS, goodput_bps), policy, close_s=0.0)
    open_round(planner, QUORUM, policy, round_id=2, opened_at_s=900.0)
    return planner


def build_farm_reports(sensors, goodput_bps):
    return build_reports(
        sensors, goodput_bps[sensors, None], gateway=FARMS[sensors], sequence=2, last_job_round_id=1
    )


@pytest.mark.parametrize("policy", ["incremental", "batch"])
def test_updates_and_polls_that_are_seconds_late_lift_no_share(policy):
    goodput_bps = np.full(len(SENSORS), 4e6)
    planner = open_second_round(policy, goodput_bps)
    commit_reports(planner, build_farm_reports(SENSORS, goodput_bps), 900.0)
    for now_s in np.arange(901.0, 925.0):
        commit_reports(planner, build_farm_reports(SENSORS[:100], goodput_bps), now_s)
    assert count_jobs(planner, FARMS == 0) == SHARE


def test_share_that_no_timely_job_exceeds_causes_no_early_polls():
    goodput_bps = np.where(FARMS, 4e6, 1e5)
    planner = open_second_round("incremental", goodput_bps)
    plan = commit_reports(planner, build_farm_reports(SENSORS, goodput_bps), 900.0)
    assert np.median(plan.decisions["wake_at_s"][:100]) > plan.assignments["finish_at_s"].max()


def test_share_goes_to_the_cheapest_sensors_of_the_farm_and_not_the_first():
    goodput_bps = np.where(SENSORS < 50, 2e6, np.where(FARMS, 5e5, 4e6))
    planner = open_second_round("incremental", goodput_bps)
    assert not len(commit_reports(planner, build_farm_reports(SENSORS[:50], goodput_bps), 900.0).assignments)
    plan = commit_reports(planner, build_farm_reports(SENSORS[50:100], goodput_bps), 900.1)
    assert len(plan.assignments) == SHARE


@pytest.mark.parametrize("peer_round_id", [1, 2])
def test_batch_keeps_the_share_for_its_longest_window_beside_farms_that_have_not_woken(peer_round_id):
    planner, sensors = create_planner(200, train_s=20.0), np.arange(200)
    run_round(planner, 1, 50, build_reports(sensors))
    open_round(planner, 99, "batch", round_id=2, opened_at_s=900.0)
    peers, reports = [PartitionForecast(peer_round_id, farm_count=9)], build_reports(sensors, sequence=2)
    commit_reports(planner, reports, 1150.0, peers)
    assert count_jobs(planner) <= 33
    commit_reports(planner, reports, 1201.0, peers)
    assert count_jobs(planner) >= 99
