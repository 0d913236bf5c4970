import numpy as np
import pytest

from joulefed.planner.quorum import choose_quorum
from joulefed.planner.types import PartitionForecast
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.settings import RoundSettings
from joulefed.simulation.virtual.partition import VirtualPartition
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import commit_reports, count_jobs, create_planner, open_round

both_policies = pytest.mark.parametrize("policy", ["incremental", "batch"])


def plan_round(policy, sensor_count, quorum, gateway_count=1, peers=(), now_s=0.0, **fleet):
    planner = create_planner(sensor_count, gateway_count, **fleet)
    open_round(planner, quorum, policy)
    reports = build_reports(np.arange(sensor_count), slot_count=gateway_count)
    return planner, commit_reports(planner, reports, now_s, peers)


@both_policies
def test_retry_repeats_the_job_and_charges_it_once(policy):
    planner, plan = plan_round(policy, 1, 1)
    retry = commit_reports(planner, build_reports([0]), 5.0)
    assert len(retry.assignments) == 0
    fields = ["mode", "gateway", "estimated_j", "wake_at_s"]
    assert retry.decisions[fields] == plan.assignments[fields]
    assert planner.ledger.get_budgets(np.array([0]), 5.0)[0] == 10 - plan.assignments["estimated_j"][0]
    assert planner.ledger.jobs.gateway.tolist() == [0]


@both_policies
def test_round_reaches_its_quorum_after_discarded_plans(policy):
    planner, reports = create_planner(200, 2), build_reports(np.arange(200), slot_count=2, energy_j=3.0)
    open_round(planner, 40, policy)
    discarded = build_reports(np.arange(200), 4e6, 2, gateway=1, sequence=9)
    for now_s in (0.0, 0.1):
        with planner.ledger.trial():
            planner.ledger.record_reports(discarded, now_s)
            assert len(planner.selector.build_plan(discarded, now_s).assignments) >= 40
    assert count_jobs(planner) == 0
    assert len(commit_reports(planner, reports, 0.2).assignments) >= 40


@both_policies
def test_closed_round_assigns_nothing_and_keeps_the_explanation(policy):
    planner, _ = plan_round(policy, 1, 1)
    reports = build_reports([0])
    plan = planner.commit_reports(reports, 9.0, is_open=False)
    assert plan.decisions["reason"][0] == DecisionReason.ROUND_NOT_OPEN
    assert planner.ledger.reports.mode[0] == Mode.OFFLOAD


@both_policies
def test_unreachable_quorum_costs_no_job(policy):
    _, plan = plan_round(policy, 50, 51)
    assert len(plan.assignments) == 0
    assert set(plan.decisions["reason"]) == {DecisionReason.QUORUM_UNREACHABLE}


@both_policies
def test_identical_sensors_spread_over_identical_gateways(policy):
    planner, _ = plan_round(policy, 600, 100, gateway_count=3)
    counts = planner.ledger.gateways.job_count
    assert 100 <= counts.sum() <= 130
    assert np.ptp(counts) <= 4


@both_policies
def test_local_jobs_fill_what_capacity_cannot(policy):
    _, plan = plan_round(policy, 500, 200)
    assert np.count_nonzero(plan.assignments["mode"] == Mode.OFFLOAD) == 60
    assert 222 <= len(plan.assignments) <= 270


def test_batch_plans_when_the_last_known_sensor_has_reported():
    planner = create_planner(10)
    open_round(planner, 5, "batch")
    early = commit_reports(planner, build_reports(np.arange(9)), 1.0)
    assert set(early.decisions["reason"]) == {DecisionReason.AWAITING_PLAN}
    assert len(commit_reports(planner, build_reports([9]), 1.5).assignments) == 7


def test_fedcs_takes_the_fastest_and_random_does_not():
    train_s = 10.0 + np.arange(100)
    fastest, sampled = (
        plan_round(name, 100, 10, train_s=train_s)[1].assignments for name in ("fedcs", "random")
    )
    assert sorted(fastest["sensor"]) == list(range(13))
    assert len(sampled) == 13
    assert 25 < sampled["sensor"].mean() < 75
    assert {*fastest["mode"], *sampled["mode"]} == {Mode.LOCAL}


def test_partition_takes_over_the_share_of_an_empty_silent_or_stalled_peer():
    def count_own_jobs(peer):
        planner, _ = plan_round("incremental", 200, 40, peers=[peer], now_s=59.0)
        commit_reports(planner, build_reports(np.arange(200)), 62.0, [peer])
        return count_jobs(planner)

    live, stalled = (
        plan_round("incremental", 200, 20, now_s=at_s)[0].get_partition_forecast(at_s) for at_s in (60.0, 0.0)
    )
    empty = VirtualPartition()
    open_round(empty, 40, "incremental")
    assert count_own_jobs(live) < 30
    for peer in (stalled, PartitionForecast(), empty.get_partition_forecast(60.0)):
        assert count_own_jobs(peer) >= 40


def test_updates_delayed_by_a_failover_are_not_taken_as_lost():
    planner = create_planner(200, 4)
    open_round(planner, 60, "incremental")
    for step in range(4):
        commit_reports(planner, build_reports(np.arange(200), slot_count=4), step * 0.5)
    poll = build_reports(np.flatnonzero(planner.ledger.jobs.phase == 0), slot_count=4)
    assert len(commit_reports(planner, poll, 16.0).assignments) < 10
    assert sum(len(commit_reports(planner, poll, float(now_s)).assignments) for now_s in range(17, 36)) > 40


def test_quorum_is_lowered_only_if_the_forecast_cannot_reach_it():
    def choose_for_two_partitions(reachable_count, sustainable_count):
        forecast = PartitionForecast(
            reachable_count=reachable_count, sustainable_count=sustainable_count, has_forecast=True
        )
        return choose_quorum(settings, [forecast, forecast])

    settings = RoundSettings(quorum=100, min_quorum=20)
    assert choose_quorum(settings, [PartitionForecast()]) == 100
    assert choose_for_two_partitions(50, 5) == 100
    assert choose_for_two_partitions(49, 30) == 60
    assert choose_for_two_partitions(49, 5) == 20
