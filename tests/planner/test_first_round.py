"""The plans of a fleet that has never reported, whose first reports come from few gateways."""

import numpy as np
import pytest

from joulefed.planner.types import PartitionForecast
from joulefed.simulation.virtual.partition import VirtualPartition
from tests.support.planner_fleet import build_gateways, build_reports, build_sensors
from tests.support.planner_rounds import open_round

FARM_COUNT = 200
FARM_SIZE = 100
QUORUM = FARM_COUNT * FARM_SIZE // 4
ALL_FARMS = np.arange(FARM_COUNT).repeat(8)  # Of the check-ins of one commit.
SLOW_GOODPUT_BPS = 1e5  # An upload takes 7.7 s, and the others 0.4 s.


def open_first_round(quorum=QUORUM):
    planner = VirtualPartition()
    farms = np.arange(FARM_COUNT)
    planner.declare_gateways(build_gateways(farms, farm=farms, sensor_count=FARM_SIZE))
    open_round(planner, quorum, "incremental")
    return planner


def report_new_sensors(planner, farms, now_s, peers=()):
    """Have one new sensor of each of `farms` check in, every second one on a slow link. Return the plan."""
    sensors = planner.ledger.sensors.row_count + np.arange(len(farms))
    planner.declare_sensors(build_sensors(sensors, farm=farms, train_j=100.0))
    goodput_bps = np.where(sensors % 2, SLOW_GOODPUT_BPS, 2e6)[:, None]
    return planner.commit_reports(build_reports(sensors, goodput_bps, gateway=farms), now_s, peers)


def get_forecast_delay(planner):
    return planner.selector._snapshot.forecast.target.end_at_s


def forecast_delay_alone(farms, times_s):
    planner = open_first_round()
    for now_s in times_s:
        report_new_sensors(planner, farms, now_s)
    return get_forecast_delay(planner)


def test_first_reports_of_few_farms_stand_for_all_declared_farms():
    planner = open_first_round()

    plan = report_new_sensors(planner, np.arange(10).repeat(8), 0.2)

    assert get_forecast_delay(planner) == pytest.approx(forecast_delay_alone(ALL_FARMS, [0.2]), rel=0.2)
    assert len(plan.assignments) >= 20
    assert not (plan.assignments["sensor"] % 2).any()


def test_peer_with_a_few_check_ins_is_expected_to_supply_its_part():
    peer = open_first_round(2 * QUORUM)
    report_new_sensors(peer, np.arange(2), 0.1)
    planner = open_first_round(2 * QUORUM)

    for now_s in (0.5, 4.0):
        report_new_sensors(planner, ALL_FARMS, now_s, [peer.get_partition_forecast(0.1)])

    assert get_forecast_delay(planner) == pytest.approx(forecast_delay_alone(ALL_FARMS, [0.5, 4.0]), rel=0.1)


def test_peer_without_gateways_is_expected_to_supply_nothing():
    planner = open_first_round()

    report_new_sensors(planner, ALL_FARMS, 0.5, [PartitionForecast(round_id=1)])

    assert get_forecast_delay(planner) == forecast_delay_alone(ALL_FARMS, [0.5])


def test_declared_farms_that_stay_silent_stop_counting():
    planner = open_first_round(quorum=500)
    farm_counts = []

    for now_s in np.arange(0.5, 16):
        report_new_sensors(planner, np.arange(10).repeat(4), now_s)
        farm_counts.append(len(np.unique(planner.selector._snapshot.candidates.options.farms)))

    assert (farm_counts[5], farm_counts[-1]) == (FARM_COUNT, 10)
