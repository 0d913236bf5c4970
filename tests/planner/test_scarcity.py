"""A fleet that is short of energy."""

import numpy as np

from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import (
    commit_reports,
    count_jobs,
    create_planner,
    open_round,
    run_round,
)

SENSORS = np.arange(240)


def test_first_round_spends_nothing_on_a_quorum_that_most_sensors_cannot_afford():
    planner, energy_j = create_planner(240, capacity=240), np.where(SENSORS % 3 == 2, 10.0, 1.0)
    open_round(planner, 120, "incremental")
    for index, sensors in enumerate(np.split(SENSORS, 20)):
        commit_reports(planner, build_reports(sensors, energy_j=energy_j[sensors]), 1.0 * index)
    for now_s in (40.0, 60.0, 100.0):  # Bursts of polls, which must not count as recovery from a failover.
        commit_reports(planner, build_reports(SENSORS[2::3]), now_s)
    assert count_jobs(planner) == 0


def test_full_stores_pay_first_after_a_shortage():
    def count_jobs_of_full_stores(first_energy_j):
        planner, is_full = create_planner(4), SENSORS[:4] < 2
        run_round(planner, 1, 1, build_reports(SENSORS[:4], energy_j=first_energy_j), close_s=0.0)
        goodput_bps, energy_j = np.where(is_full, 4e6, 8e6)[:, None], np.where(is_full, 20.0, 10.0)
        plan = run_round(planner, 2, 1, build_reports(SENSORS[:4], goodput_bps, energy_j=energy_j))
        return np.count_nonzero(is_full[plan.assignments["sensor"]])

    assert count_jobs_of_full_stores(10.0) < 2
    assert count_jobs_of_full_stores(1.0) == 2


def test_sensors_that_ran_empty_do_not_count_towards_the_next_quorum():
    planner = create_planner(240, capacity=240, idle_power_w=1 / 900)
    for round_id in range(1, 5):
        energy_j = np.where(SENSORS < 100, 20.0, 0.9 + SENSORS // 30 - 2) - round_id
        sensors = (energy_j > 0).nonzero()[0]
        reports = build_reports(sensors, 4e7, energy_j=energy_j[sensors])
        run_round(planner, round_id, 20, reports, min_quorum=5, reserve_j=0.1)
    assert 100 < planner.get_partition_forecast(3600.0).reachable_count <= np.count_nonzero(energy_j > 1)
