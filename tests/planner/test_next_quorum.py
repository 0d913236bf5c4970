"""A round opens below `quorum` only if the fleet cannot reach it."""

import numpy as np
import pytest

from joulefed.planner.quorum import choose_quorum
from joulefed.protocol.settings import RoundSettings
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import create_planner, run_round


def list_next_quorums(planner, quorum, rounds):
    """Return the quorum that follows each of `rounds`, which has the reports of each."""
    settings, quorums = RoundSettings(quorum=quorum, min_quorum=1), []
    for round_id, reports in enumerate(rounds, 1):
        run_round(planner, round_id, quorum, reports, min_quorum=1)
        quorums.append(choose_quorum(settings, [planner.get_partition_forecast(900.0 * round_id)]))
    return quorums


def test_silent_round_does_not_lower_the_quorum_of_sensors_that_live_on_their_harvest():
    planner = create_planner(4, capacity=0, storage_j=5.5)
    rounds = [build_reports(np.arange(count), energy_j=5.5) for count in (4, 4, 4, 0, 4, 4)]
    assert list_next_quorums(planner, 2, rounds)[1:] == [2] * 5


@pytest.mark.parametrize("counts", [(600, 600, 0, 160, 600), (600, 600, 170, 170, 600)])
def test_round_that_closes_before_most_sensors_wake_does_not_lower_the_quorum(counts):
    planner = create_planner(600, capacity=0, train_s=1.5)
    rounds = [build_reports(np.arange(count), energy_j=15.0) for count in counts]
    assert list_next_quorums(planner, 150, rounds) == [150] * len(counts)


@pytest.mark.parametrize(("able_count", "lowest_quorum"), [(250, 150), (140, 100)])
def test_dip_in_energy_counts_once(able_count, lowest_quorum):
    planner, sensors = create_planner(600, capacity=0, train_s=1.5), np.arange(600)
    rounds = [build_reports(sensors, energy_j=15.0 * (sensors < count)) for count in (600, 600, able_count)]
    assert lowest_quorum <= list_next_quorums(planner, 150, rounds)[-1] <= able_count


@pytest.mark.parametrize("sensor_count", [40, 60])
def test_falling_forecast_of_a_small_fleet_lowers_the_quorum_to_half_of_it_at_most(sensor_count):
    planner, quorum = create_planner(sensor_count, capacity=0, train_s=1.5), sensor_count // 2
    rounds = [build_reports(np.arange(sensor_count), energy_j=5.0)]
    (next_quorum,) = list_next_quorums(planner, quorum, rounds)
    reachable_count = planner.get_partition_forecast(900.0).reachable_count
    assert 1 < reachable_count // 2 <= next_quorum < reachable_count
