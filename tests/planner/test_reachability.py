"""A quorum that fits into the gateways' queues is published, and one that does not costs no energy."""

import numpy as np
import pytest

from joulefed.planner.estimates.queues import Queues
from joulefed.planner.selection.schedule import Schedule
from joulefed.protocol.outcomes import Mode, PolicyName
from joulefed.simulation.experiment import replace_quorum
from joulefed.simulation.single_plan import plan_round
from joulefed.simulation.world.imported_fleet import ImportedFleet
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import build_options, create_planner, open_round, run_round
from tests.support.small_fleets import (
    FULL_J,
    LOW_J,
    build_small_fleet,
    draw_small_fleet,
    find_reachable_quorum,
    find_unreachable_quorum,
    simulate_rounds,
)

both_policies = pytest.mark.parametrize("policy", [PolicyName.INCREMENTAL, PolicyName.BATCH])


def count_abandoned_rounds(results):
    return sum(result.publish_delay_s is None for result in results)


def build_channel_bound_fleet(round_table):
    """Return five sensors that can only offload. Two of their uploads fit into a round."""
    return build_small_fleet([5], [3600], 1000, round_table=round_table)


def plan_fleet(world):
    return plan_round(ImportedFleet(world, world.sensors.storage_j, np.zeros(len(world.all_sensors)), []))


@both_policies
def test_local_jobs_that_exceed_one_channel_use_the_sibling(policy):
    world = build_small_fleet([60], [1600, 1680], 5, {"capacity": 0}, "quorum = 20")
    assert count_abandoned_rounds(simulate_rounds(world, policy, 2)) == 0


@pytest.mark.parametrize("low_storage_j", [LOW_J, FULL_J], ids=["healthy", "last_resorts"])
def test_sensors_that_can_train_leave_the_slots_to_those_that_cannot(low_storage_j):
    can_train = np.arange(6) < 3
    planner = create_planner(
        6, capacity=3, train_s=300.0, storage_j=np.where(can_train, FULL_J, low_storage_j)
    )
    goodput_bps, energy_j = np.where(can_train, 1e6, 5e5)[:, None], np.where(can_train, FULL_J, LOW_J)
    reports = build_reports(np.arange(6), goodput_bps, energy_j=energy_j)
    run_round(planner, 1, 2, reports, close_s=10.0)
    assert len(run_round(planner, 2, 4, reports).assignments) >= 4


@both_policies
def test_quorum_that_the_channel_cannot_carry_gets_no_jobs(policy):
    results = simulate_rounds(build_channel_bound_fleet("quorum = 4"), policy, 3)
    assert [len(result.jobs) for result in results[1:]] == [0, 0]


@both_policies
def test_min_quorum_lowers_the_quorum_to_what_the_channel_carries(policy):
    results = simulate_rounds(build_channel_bound_fleet("quorum = 4\nmin_quorum = 1"), policy, 3)
    assert count_abandoned_rounds(results[1:]) == 0


def test_plan_reaches_a_quorum_that_needs_both_modes():
    can_train = np.arange(20) < 10
    world = build_small_fleet(
        [20],
        np.where(can_train, 1e6, 5e5)[:, None],
        60,
        {"capacity": 10},
        "quorum = 15",
        storage_j=np.where(can_train, FULL_J, LOW_J),
        reading_bytes=200,
    )
    plan = plan_fleet(world)
    assert (plan.local_count, plan.offload_count) == (10, 10)


def test_plan_assigns_nothing_if_the_cores_cannot_finish_the_quorum():
    gateways = {"core_count": 1, "job_cpu_s": 30}
    plan = plan_fleet(build_small_fleet([50], [1e6], 60, gateways, "quorum = 30", storage_j=LOW_J))
    assert plan.sit_out_counts == {"quorum_unreachable": 50}


@both_policies
@pytest.mark.parametrize("seed", [*range(6), 26])
def test_quorum_that_fits_with_slack_is_published(policy, seed):
    world = draw_small_fleet(seed)
    results = simulate_rounds(replace_quorum(world, find_reachable_quorum(world)), policy, 2)
    assert count_abandoned_rounds(results) == 0


@both_policies
@pytest.mark.parametrize("seed", [0, 8, 9])
def test_quorum_above_the_optimum_gets_no_jobs_once_the_fleet_is_known(policy, seed):
    world = draw_small_fleet(seed)
    results = simulate_rounds(replace_quorum(world, find_unreachable_quorum(world)), policy, 2)
    assert len(results[1].jobs) == 0


@both_policies
@pytest.mark.parametrize("capacity", [0, 60])
@pytest.mark.parametrize("quorum", [3, 30])
def test_last_resort_gets_no_job_beside_a_quorum_of_sensors_that_lose_none(policy, capacity, quorum):
    planner, sensors = create_planner(quorum + 1, capacity=capacity, storage_j=30000), np.arange(quorum + 1)
    for round_id in (1, 2, 3):
        reports = build_reports(sensors, energy_j=np.where(sensors, 30000, 300))
        assert sorted(run_round(planner, round_id, quorum, reports, policy).assignments["sensor"]) == list(
            sensors[1:]
        )


def test_plan_prices_jobs_with_the_cost_scale():
    world = build_small_fleet(
        [3], [1e9], 60, {"capacity": 0}, "quorum = 2", storage_j=6, cost_scale=[0.5, 1.5, 3]
    )
    assignments = plan_fleet(world).assignments
    assert [row.estimated_j for row in assignments] == pytest.approx([2, 3, 0])
    assert assignments[2].mode == "sit_out"


def test_first_round_waits_for_better_links_than_those_of_its_first_sensors():
    results = simulate_rounds(replace_quorum(draw_small_fleet(60), 5), PolicyName.INCREMENTAL, 1)
    assert count_abandoned_rounds(results) == 0


@pytest.mark.parametrize("first_quorum", [4, 6])
def test_offers_leave_the_slots_to_last_resorts_if_the_expected_sensors_are_too_few(first_quorum):
    """Sensor 3 is no last resort, but affords no job until a report settles that of the first round."""
    sensors, gateways = np.arange(6), np.arange(1)
    planner = create_planner(6, capacity=3, train_s=300.0, storage_j=np.where(sensors == 3, LOW_J, FULL_J))
    energy_j = [FULL_J] * 3 + [LOW_J] * 3
    reports = build_reports(sensors, np.where(sensors < 3, 1e6, 5e5)[:, None], energy_j=energy_j)
    run_round(planner, 1, first_quorum, reports, close_s=10.0)
    open_round(planner, 4, "incremental", round_id=2, opened_at_s=900.0)
    report = build_reports(sensors[:0])._replace(senders=gateways, takes_offers=np.ones(1, bool))
    assert np.count_nonzero(planner.commit_reports(report, 890.0).offers["mode"] == Mode.OFFLOAD) < 3


@pytest.mark.parametrize("seed", range(8))
def test_quick_bound_is_positive_and_at_most_the_schedule(seed):
    random = np.random.default_rng(seed)
    planner = create_planner(300, capacity=int(random.integers(20, 300)), train_j=random.uniform(1, 12, 300))
    open_round(planner, 10, "incremental", deadline_s=200.0)
    goodput_bps = random.lognormal(12, 1, (300, 1))
    state, options = build_options(planner, build_reports(np.arange(300), goodput_bps))
    queues = Queues(planner.ledger.gateways, state.job_cpu_s, np.zeros(1))

    exact, bound = (
        Schedule(state, queues, options, np.ones(300, bool), 0.0, is_exact).job_counts[0]
        for is_exact in (True, False)
    )

    assert 0 < bound <= exact
