"""Whenever enough eligible sensors remain reachable in time, the round publishes."""

import math
import random
from unittest.mock import Mock

import numpy as np
import pytest

from joulefed.planner.estimates.arrivals import Arrivals
from joulefed.planner.estimates.history import Statistics
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.selection.forecast import Forecast
from joulefed.planner.types import PartitionForecast
from joulefed.protocol.outcomes import PolicyName
from joulefed.protocol.settings import RoundSettings
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import (
    commit_reports,
    create_planner,
    open_round,
    run_round,
    set_latencies,
)
from tests.support.scripted_fleet import Farm, ScriptedFleet

ROUND_COUNT = 3
SEED_COUNT = 12
both_policies = pytest.mark.parametrize("policy", [PolicyName.INCREMENTAL, PolicyName.BATCH])


def draw_farm(draw, deadline_s):
    """Return a farm in which any sensor's job fits into the last fifth of a round."""
    down_at_s = [
        draw.choice([math.inf, draw.randrange(2) * 2 * deadline_s + draw.uniform(0, deadline_s / 4)])
    ]
    return Farm(
        sensor_count=draw.choice([2, 9, 30, 120]),
        down_at_s=down_at_s + [math.inf] * draw.randrange(2),
        capacity=draw.choice([0, 5, 60]),
        job_cpu_s=deadline_s * draw.choice([0.002, 0.01]),
        train_s=deadline_s * draw.uniform(0.01, 0.1),
        window_s=deadline_s * draw.choice([0.0, 0.05, 0.2]),
    )


def find_lost_rounds(seed):
    draw = random.Random(seed)
    deadline_s = draw.choice([18.0, 60.0, 600.0])
    farms = [draw_farm(draw, deadline_s) for _ in range(draw.randint(1, 5))]
    farms[0].down_at_s = [math.inf]
    # The jobs that a gateway has when it dies are lost, so its farm's sensors are not counted on.
    reachable_count = sum(farm.sensor_count for farm in farms if farm.down_at_s[0] == math.inf)
    if draw.random() < 0.5:
        result = draw.choice([None, "record_lost_jobs"])
        farms.append(Farm(300, capacity=1000, job_cpu_s=0.001, train_s=0.01, window_s=0.0, result=result))
    draw.shuffle(farms)
    quorum = math.ceil(reachable_count * draw.choice([0.25, 0.6, 1.0]))
    settings = RoundSettings(quorum=quorum, deadline_s=deadline_s, period_s=2 * deadline_s)
    fleet = ScriptedFleet(farms, settings, draw.randint(1, 3), seed)
    starts_s = [deadline_s * draw.uniform(0, 0.2) for _ in range(ROUND_COUNT)]
    stalls_s = [(start_s, start_s + deadline_s * draw.choice([0.0, 0.05, 0.25])) for start_s in starts_s]
    return [index for index, stall_s in enumerate(stalls_s) if not fleet.run_round(stall_s)]


def break_forecast(monkeypatch, defect):
    class WrongForecast(Forecast):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            self.target.quota, self.target.end_at_s, self.target.limit_at_s = 0.0, 1e9, 1e9
            self.is_reachable = defect == "defers"

    monkeypatch.setattr("joulefed.simulation.virtual.partition.log_forecast_error", Mock())
    forecast = Mock(side_effect=ZeroDivisionError) if defect == "raises" else WrongForecast
    monkeypatch.setattr("joulefed.planner.selection.snapshot.Forecast", forecast)
    monkeypatch.setattr("joulefed.planner.policies.quotas.admit_ranked_jobs", Mock(return_value=np.inf))


@pytest.mark.parametrize("seed", [*range(2 * SEED_COUNT), 90, 107, 488])
def test_round_publishes_despite_failovers_dead_gateways_and_a_lying_farm(seed):
    assert find_lost_rounds(seed) == []


@pytest.mark.parametrize("defect", ["raises", "defers", "gives_up"])
def test_round_publishes_whatever_the_forecast_says_or_raises(monkeypatch, defect):
    break_forecast(monkeypatch, defect)
    assert [seed for seed in range(SEED_COUNT) if find_lost_rounds(seed)] == []


LOSSES_EXCEED_MARGIN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-scarce-round-ends-one-update-short.md"
)


@pytest.mark.parametrize("max_update_count", [9, pytest.param(8, marks=LOSSES_EXCEED_MARGIN)])
def test_round_is_not_abandoned_beside_idle_sensors_whatever_is_lost(monkeypatch, max_update_count):
    """A local job takes over half of the round, so no loss is known in time for a replacement."""
    farm = Farm(30, capacity=0, train_s=320.0, window_s=30.0)
    fleet = ScriptedFleet([farm], RoundSettings(quorum=9))
    (partition,) = fleet.partitions
    run_job = partition.run_job

    def run_or_lose_job(job):
        run_job(job)
        del partition.results[max_update_count:]

    monkeypatch.setattr(partition, "run_job", run_or_lose_job)
    is_published = fleet.run_round()
    idle_count = farm.sensor_count - fleet.count_jobs(farm)
    assert is_published or idle_count < 1.5 * (9 - max_update_count) + 5


def test_short_round_publishes_after_an_early_failover():
    farms = [Farm(count) for count in (400, 120, 50, 30)]
    fleet = ScriptedFleet(farms, RoundSettings(quorum=150, deadline_s=18, period_s=20), partition_count=2)
    assert all(fleet.run_round((0.6, end_s)) for end_s in (0.0, 3.0, 4.0, 5.0, 6.0, 8.0))


@pytest.mark.parametrize(
    ("peer_round_id", "created_at_s", "is_share_binding"),
    [(2, 1290.0, True), (2, 910.0, False), (1, 0.0, False)],
)
def test_share_is_lifted_only_beside_a_stalled_partition(peer_round_id, created_at_s, is_share_binding):
    planner, sensors = create_planner(200, train_s=20.0), np.arange(200)
    run_round(planner, 1, 50, build_reports(sensors))
    open_round(planner, 99, "incremental", round_id=2, opened_at_s=900.0)
    peer = PartitionForecast(
        peer_round_id,
        created_at_s=created_at_s,
        farm_count=9,
        arrived_count=900,
        capped_update_count=500.0,
        tallied_counts=(500.0, 500),
    )
    reports = build_reports(sensors, sequence=2, last_job_round_id=1)
    job_count = len(commit_reports(planner, reports, 1300.0, [peer]).assignments)
    assert job_count <= 33 if is_share_binding else job_count >= 99


def test_first_check_ins_after_a_long_outage_get_jobs_at_once():
    planners, sensors = [create_planner(200, train_s=20.0) for _ in range(2)], np.arange(200)
    for planner in planners:
        run_round(planner, 1, 50, build_reports(sensors))
        open_round(planner, 250, "incremental", round_id=2, opened_at_s=900.0)
    reports = build_reports(sensors[:80], sequence=2, last_job_round_id=1)
    plan = commit_reports(planners[0], reports, 1435.0, [planners[1].get_partition_forecast(1435.0)])
    assert len(plan.assignments) == 80


def test_learned_latency_withholds_no_job_from_a_round_that_needs_it():
    planner = create_planner(40, capacity=0, train_s=20.0)
    set_latencies(planner, 30.0)
    open_round(planner, 30, "incremental")
    assert len(commit_reports(planner, build_reports(np.arange(40)), 535.0).assignments) == 40


@both_policies
@pytest.mark.parametrize("dead_slot", [0, 1])
def test_dead_gateway_gets_no_jobs_from_the_next_round(policy, dead_slot):
    farm = Farm(40, down_at_s=[math.inf, math.inf])
    fleet = ScriptedFleet([farm], RoundSettings(quorum=10, deadline_s=18, period_s=20, policy=policy))
    assert fleet.run_round()
    assert fleet.count_jobs(farm, dead_slot) > 0
    farm.down_at_s[dead_slot] = 0.0
    fleet.run_round()
    for _ in range(8):
        assert fleet.run_round()
        assert fleet.count_jobs(farm, dead_slot) == 0


@both_policies
@pytest.mark.parametrize("partition_count", [1, 3, 5])
def test_lying_farm_gets_no_more_than_its_share(policy, partition_count):
    liar = Farm(2000, capacity=2000, job_cpu_s=0.001, train_s=0.01, train_j=0.001, window_s=0.0)
    settings = RoundSettings(quorum=150, deadline_s=18, period_s=20, policy=policy)
    fleet = ScriptedFleet([liar, *map(Farm, (400, 120, 50, 30))], settings, partition_count)
    for _ in range(ROUND_COUNT):
        assert fleet.run_round()
        assert 0 < fleet.count_jobs(liar) <= 60


def test_first_round_expects_further_farms_for_a_window_after_a_late_start():
    arrivals = Arrivals(Ledger(), Statistics(), salt=0, is_active=np.ones(0, bool))
    arrivals.table.ensure_rows(40)
    arrivals.record_check_ins(np.arange(40), np.full(40, 15.0))
    assert arrivals.may_lack_farms(37.0)
    assert not arrivals.may_lack_farms(50.0)


@both_policies
def test_farm_exceeds_its_share_if_the_others_cannot_supply_the_rest(policy):
    farms = [Farm(200), Farm(3), Farm(3), Farm(50, down_at_s=[20.0])]
    fleet = ScriptedFleet(farms, RoundSettings(quorum=130, deadline_s=18, period_s=20, policy=policy), 2)
    assert all(fleet.run_round() for _ in range(ROUND_COUNT))


@both_policies
@pytest.mark.parametrize(("silent_farm_count", "silent_round_count"), [(4, 1), (3, 1), (4, 3)])
def test_silent_rounds_do_not_lower_the_quorum(policy, silent_farm_count, silent_round_count):
    farms = [Farm(count) for count in (400, 120, 50, 30)]
    fleet = ScriptedFleet(
        farms, RoundSettings(quorum=150, min_quorum=3, deadline_s=18, period_s=20, policy=policy)
    )
    assert fleet.run_round()
    for farm in farms[:silent_farm_count]:
        farm.down_at_s = [0.0]
    assert not any(fleet.run_round() for _ in range(silent_round_count))
    for farm in farms:
        farm.down_at_s = [math.inf]
    assert fleet.run_round()
    assert fleet.quorum == 150
