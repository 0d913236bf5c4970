"""The limit on a farm's jobs covers every acceptable update, and rises only as far as the quorum needs."""

import numpy as np
import pytest

from joulefed.planner.types import SEQUENCE_BITS
from joulefed.protocol.outcomes import PolicyName
from joulefed.protocol.settings import RoundSettings
from joulefed.simulation.virtual.partition import VirtualPartition
from tests.support.planner_fleet import build_gateways, build_reports, build_sensors
from tests.support.planner_rounds import commit_reports, open_round, run_round
from tests.support.scripted_fleet import Farm, ScriptedFleet

both_policies = pytest.mark.parametrize("policy", [PolicyName.INCREMENTAL, PolicyName.BATCH])


def build_fast_farm(**fields):
    return Farm(300, capacity=300, job_cpu_s=0.001, train_s=0.01, train_j=0.001, window_s=0.0, **fields)


def build_fleet(farms, quorum, policy, partition_count=1):
    settings = RoundSettings(quorum=quorum, deadline_s=18, period_s=20, policy=policy)
    return ScriptedFleet(farms, settings, partition_count)


def test_offers_released_on_a_later_connection_still_count_against_the_limit():
    planner, farms, gateways = VirtualPartition(), np.arange(6).repeat(24), np.arange(6)
    sensors = np.arange(len(farms))
    planner.declare_gateways(build_gateways(gateways, farm=gateways, capacity=0))
    planner.declare_sensors(build_sensors(sensors, farm=farms, train_s=2, train_j=np.where(farms, 1, 0.1)))
    run_round(planner, 1, 12, build_reports(sensors, gateway=farms))
    open_round(planner, 12, "incremental", round_id=2, opened_at_s=900.0)

    def send_report(connection_number, sequence, unlabeled, releases):
        reports = build_reports(unlabeled, sequence=2, has_labels=0)._replace(
            senders=gateways[:1],
            takes_offers=np.ones(1, bool),
            releases=releases,
            report_numbers=np.array([connection_number << SEQUENCE_BITS | sequence]),
        )
        return commit_reports(planner, reports, 890.0).offers["sensor"]

    offered = send_report(1, 1, sensors[:0], sensors[:0])
    assert len(offered) == 4
    for number in (2, 3):
        planner.declare_gateways(build_gateways([0], capacity=0, core_count=number))
        offered = np.append(
            send_report(number, 1, offered, offered[:0]), send_report(number, 2, offered[:0], offered)
        )
    assert planner.ledger.find_jobs_at(sensors, np.zeros_like(sensors)).sum() == 4


@both_policies
@pytest.mark.parametrize("partition_count", [1, 3])
@pytest.mark.parametrize("quorum", [4, 5])
def test_small_quorum_keeps_the_limit(policy, partition_count, quorum):
    fast_farm = build_fast_farm()
    fleet = build_fleet([fast_farm, *(Farm(12) for _ in range(5))], quorum, policy, partition_count)
    for _ in range(3):
        assert fleet.run_round()
        assert fleet.count_jobs(fast_farm) <= 1


@both_policies
def test_limit_rises_only_by_what_the_other_farms_cannot_supply(policy):
    """They have 72 sensors. With a tenth lost and a margin of 10, a quorum of 100 needs 51 more jobs."""
    fast_farm = build_fast_farm()
    fleet = build_fleet([fast_farm, *(Farm(12) for _ in range(6))], 100, policy)
    for _ in range(2):
        assert fleet.run_round()
        assert fleet.count_jobs(fast_farm) <= 51


@pytest.mark.parametrize("seed", range(3))
def test_longer_wake_window_does_not_give_one_farm_the_quorum(seed):
    farms = [Farm(sensor_count) for sensor_count in (400, 120, 50, 30)]
    fast_farm = Farm(0, capacity=1000, job_cpu_s=0.001, train_j=100, window_s=0.0, result="record_lost_jobs")
    settings = RoundSettings(quorum=150, deadline_s=40, period_s=40)
    fleet = ScriptedFleet([*farms, fast_farm], settings, seed=seed)
    for round_index in range(8):
        for farm in farms:
            farm.window_s = 3.0 if round_index < 3 else 30.0
        fast_farm.sensor_count = 0 if round_index < 5 else 1000
        assert fleet.run_round()
        assert fleet.count_jobs(fast_farm) < 100


@pytest.mark.parametrize("result", [None, "record_lost_jobs"])
def test_batch_replaces_the_jobs_of_a_farm_that_withholds_its_updates(result):
    fleet = build_fleet(
        [build_fast_farm(result=result), *(Farm(60) for _ in range(6))], 100, PolicyName.BATCH
    )
    assert all(fleet.run_round() for _ in range(3))


@pytest.mark.parametrize(("capacity", "train_s"), [(0, 2), (60, 100)], ids=["local", "offload"])
def test_offers_above_the_limit_are_cancelled_when_a_new_farm_lowers_it(capacity, train_s):
    """With a quorum of 40, the limit is 16 for five farms and 13 for six."""
    planner, farms, gateways = VirtualPartition(), np.arange(5).repeat(30), np.arange(5)
    sensors = np.arange(len(farms))
    planner.declare_gateways(build_gateways(gateways, farm=gateways, capacity=capacity))
    planner.declare_sensors(
        build_sensors(sensors, farm=farms, train_s=train_s, train_j=np.where(farms, 1, 0.1))
    )
    run_round(planner, 1, 40, build_reports(sensors, gateway=farms))
    open_round(planner, 40, "incremental", round_id=2, opened_at_s=900.0)
    report = build_reports(sensors[:0])._replace(senders=gateways[:1], takes_offers=np.ones(1, bool))
    offered = commit_reports(planner, report, 890.0).offers["sensor"]
    assert len(offered) == 16

    planner.declare_gateways(build_gateways([5], farm=5))
    plan = commit_reports(planner, report, 891.0)
    assert len(np.union1d(np.setdiff1d(offered, plan.cancelled), plan.offers["sensor"])) == 13
