"""Rounds that train several models, in the simulator."""

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.planner.ledger.guard import BudgetViolationError, check_plan
from joulefed.planner.models import (
    MAX_SLOT_GROUP_COUNT,
    bound_forecasts,
    count_model_slots,
    find_pursued_models,
    is_round_complete,
    order_models,
)
from joulefed.planner.quorum import choose_quorums
from joulefed.planner.types import ModelForecast, ModelQuota, PartitionForecast, Plan, RoundSpec
from joulefed.protocol.outcomes import Mode, PolicyName
from joulefed.protocol.settings import RoundSettings
from joulefed.simulation.reporting.measures import Outcome
from joulefed.simulation.virtual.coordinator import VirtualRound
from joulefed.simulation.virtual.partition import VirtualPartition
from joulefed.simulation.virtual.runner import Simulation
from tests.support.partitioned_planner import PartitionedPlanner
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import create_planner
from tests.support.worlds import build_world, run_rounds

FLEET = "fleet = {farm_count = 8, sensor_count = 600}\nround.quorum = 80"
# 300 farms, of which a cohort takes part.
LARGE_FLEET = """
fleet = {farm_count = 300, sensor_count = 6000, wake_exponent = 2.0}
round = {quorum = 150, min_cohort_size = 10}
sensor.slice_bytes = 2097152
"""


@pytest.fixture(autouse=True)
def raise_forecast_errors(monkeypatch):
    def raise_error(error):
        raise error

    monkeypatch.setattr("joulefed.simulation.virtual.partition.log_forecast_error", raise_error)


def add_models(*tables):
    items = (f"{{name = 'model-{number}', {keys}}}" for number, keys in enumerate(tables, 1))
    return f"added_model = [{', '.join(items)}]"


def count_versions(measures):
    return [model.published_count for model in measures.models]


@pytest.mark.parametrize(
    ("policy", "partition_count"),
    [(PolicyName.INCREMENTAL, 0), (PolicyName.INCREMENTAL, 3), (PolicyName.BATCH, 0)],
)
def test_every_model_publishes_on_one_budget_and_only_the_default_trains_locally(policy, partition_count):
    world = build_world(FLEET, add_models("quorum = 30", "quorum = 20, label_fraction = 0.3"))
    planner = PartitionedPlanner(partition_count) if partition_count else None
    measures, jobs = run_rounds(world, policy, 3, planner)
    assert count_versions(measures) == [3, 3, 3]
    assert measures.budget_violation_count == measures.capacity_violation_count == 0
    assert (jobs["mode"][jobs["model"] > 0] == Mode.OFFLOAD).all()
    assert not (world.excluded_model_bits[jobs["sensor"]] >> jobs["model"] & 1).any()
    assert measures.assigned_count < 1.5 * 3 * 130


def test_fleet_with_no_sensor_to_spare_is_divided_exactly():
    sensors = "sensor = {dropout_probability = 0, harvest_j = 10, initial_charge = 0.9}"
    world = build_world("fleet.farm_sizes = [4]\nround.quorum = 2", sensors, add_models("quorum = 2"))
    measures, _ = run_rounds(world, None, 6)
    assert count_versions(measures) == [6, 6]
    assert measures.publish_delay_p99_s < 60


@pytest.mark.parametrize("keys", ["label_fraction = 0.0", "label_fraction = 0.02", "farm_fraction = 1e-9"])
def test_model_that_cannot_reach_its_quorum_costs_the_others_no_time(keys):
    delays_s = []
    for models in (add_models(), add_models(f"quorum = 30, {keys}")):
        simulation = Simulation(build_world(FLEET, models))
        results = [simulation.run_round() for _ in range(3)]
        delays_s.append(results[-1].publish_delay_s)
    assert results[-1].model_outcomes == {0: True, 1: False}
    assert not results[-1].jobs["model"].any()
    assert delays_s[1] < delays_s[0] + 3


@pytest.mark.parametrize(
    ("priorities", "expected"), [((1, 0), [4, 4, 0]), ((0, 1), [4, 0, 4]), ((0, 0), [4, 2, 2])]
)
def test_priority_decides_who_gets_scarce_slots_and_equal_models_take_turns(priorities, expected):
    models = add_models(*(f"quorum = 90, priority = {priority}" for priority in priorities))
    simulation = Simulation(
        build_world(FLEET, "round = {quorum = 20, priority = 2}\ngateway.capacity = 20", models)
    )
    outcomes = [simulation.run_round().model_outcomes for _ in range(5)][1:]
    assert [sum(outcome[model_id] for outcome in outcomes) for model_id in range(3)] == expected


@pytest.mark.parametrize("policy", [PolicyName.INCREMENTAL, PolicyName.BATCH])
@pytest.mark.parametrize(("small_size", "limits"), [(30, (20, 7)), (6, (60, 21))])
def test_no_farm_exceeds_its_share_of_any_model_unless_the_others_are_too_small(policy, small_size, limits):
    fleet = f"fleet.farm_sizes = {[200, *[small_size] * 6]}\nround.quorum = 60"
    world = build_world(fleet, "gateway.capacity = 100", add_models("quorum = 21"))
    simulation = Simulation(world, policy)
    for result in (simulation.run_round() for _ in range(3)):
        assert all(result.model_outcomes.values())
        for model_id, limit in enumerate(limits):
            assert np.bincount(result.jobs["gateway"][result.jobs["model"] == model_id]).max() <= limit


def test_higher_priority_wins_a_trial_farm_that_cannot_supply_two_candidates():
    world = build_trial_world(
        *(f"quorum = 35, farm_fraction = 0.45, priority = {value}" for value in (-2, -1))
    )
    assert world.model_bits.tolist() == [7, 1, 1, 1]
    simulation = Simulation(world)
    outcomes = [simulation.run_round().model_outcomes for _ in range(4)]
    assert outcomes[1:] == [{0: True, 1: False, 2: True}] * 3


def build_trial_world(*tables):
    """Return four farms. Only the first, with 60 slots, has the models with `farm_fraction = 0.45`."""
    return build_world("fleet.farm_sizes = [100, 100, 100, 100]\nround.quorum = 40", add_models(*tables))


@pytest.mark.parametrize(("quorum", "min_version_count"), [(15, 16), (22, 9)])
def test_trials_share_one_farm_of_a_partitioned_fleet(quorum, min_version_count):
    world = build_trial_world(*[f"quorum = {quorum}, farm_fraction = 0.45"] * 3)
    measures, _ = run_rounds(world, None, 6, PartitionedPlanner(2))
    default_count, *trial_counts = count_versions(measures)
    assert default_count == 6
    assert sum(trial_counts) >= min_version_count


@pytest.mark.parametrize("partition_count", [0, 2])
def test_two_of_three_trials_publish_on_a_farm_that_can_supply_only_two(partition_count):
    world = build_trial_world(*["quorum = 25, farm_fraction = 0.45"] * 3)
    planner = PartitionedPlanner(partition_count) if partition_count else None
    measures, jobs = run_rounds(world, None, 4, planner)
    assert sum(count_versions(measures)[1:]) == 8
    assert not ((jobs["gateway"] == 0) & (jobs["mode"] == Mode.OFFLOAD) & (jobs["model"] == 0)).any()


def test_default_model_leaves_the_sensors_that_added_models_need_if_it_has_others():
    fleet = """
    seed = 5
    fleet = {farm_count = 7, sensor_count = 400, absence_probability = 0.05}
    round = {quorum = 100, deadline_s = 450, period_s = 500}
    gateway = {capacity = 20, job_cpu_s = 2.0}
    link = {fading_sigma = 0.35, min_bps = 4e5, max_bps = 2e6}
    [sensor]
    harvest_j = [0.2, 1.2]
    initial_charge = [0.17, 0.5]
    storage_j = 12
    idle_j = 0.05
    train_j = [1.0, 2.5]
    train_power_w = [0.07, 0.12]
    drain_probability = 0.05
    """
    tables = [
        f"quorum = {quorum}, priority = {priority}, farm_fraction = {fraction}, parameter_count = 1024"
        for quorum, priority, fraction in ((20, 0, 0.7), (10, -1, 0.45), (20, -1, 0.7))
    ]
    measures, _ = run_rounds(build_world(fleet, add_models(*tables)), None, 3, PartitionedPlanner(2))
    assert count_versions(measures) == [3] * 4


def test_spare_offers_do_not_take_the_slots_of_a_quorum():
    fleet = """
    seed = 62
    fleet = {farm_sizes = [26, 26, 26, 26, 26], absence_probability = 0.0}
    round.quorum = 56
    gateway.capacity = 20
    link.fading_sigma = 0.0
    [sensor]
    dropout_probability = 0
    harvest_j = 10
    initial_charge = 0.9
    train_j = 100
    slice_bytes = 2000000
    """
    world = build_world(fleet, add_models(*["quorum = 13"] * 3))
    assert count_versions(run_rounds(world, None, 4, PartitionedPlanner(2))[0]) == [4] * 4


def test_partition_without_a_forecast_supplies_at_most_the_slots_of_each_models_gateways():
    model_bits = np.array([1, 1, 3, *range(16, 16 * 12, 16)])
    slot_counts = count_model_slots(model_bits, np.array([60, 60, 20, *[1] * 11]))
    assert len(slot_counts) == MAX_SLOT_GROUP_COUNT
    models = [ModelQuota(model_id, 5) for model_id in (0, 1, 2, 7)]
    bounds = bound_forecasts(models, PartitionForecast(model_slot_counts=slot_counts))
    assert [bound.possible_count for bound in bounds] == [np.inf, 20, 0, 6]  # Four have model 7.
    assert [bound.joint_offload_count for bound in bounds] == [0, 20, 20, 26]
    assert bound_forecasts(models, PartitionForecast())[1].possible_count == np.inf


def test_third_model_that_needs_the_same_farm_is_not_pursued_beside_one_that_has_the_whole_fleet():
    models = [ModelQuota(model_id, 25) for model_id in range(1, 5)]
    totals = [ModelForecast(possible_count=400, joint_count=400, joint_offload_count=400)]
    for position in range(1, 4):
        pair_counts = (400, *[60] * (position - 1))
        totals.append(replace(totals[0], possible_count=60, pair_counts=pair_counts))
    assert find_pursued_models(models, totals) == [True, True, True, False]
    totals[3] = replace(totals[3], pair_counts=(400, 120, 120))  # It has a farm of its own.
    assert find_pursued_models(models, totals) == [True] * 4


def test_small_quorums_get_a_margin_under_the_batch_policy():
    world = build_world(f"seed = 1\n{FLEET}", add_models(*["quorum = 3"] * 3))
    measures, _ = run_rounds(world, PolicyName.BATCH, 9)
    assert count_versions(measures) == [9] * 4
    assert measures.publish_delay_p99_s < 100


def test_round_waits_for_the_sensors_that_return_after_an_outage_and_an_empty_partition_plans():
    events = "event = [{kind = 'gateway_outage', start_round = 2, offset_s = 10, duration_s = 200}]"
    fleet = "seed = 23\nfleet.farm_sizes = [30]\nround.quorum = 1"
    world = build_world(fleet, events, add_models(*["quorum = 1"] * 3))
    assert count_versions(run_rounds(world, None, 3)[0]) == [3] * 4
    assert count_versions(run_rounds(world, None, 2, PartitionedPlanner(2))[0]) == [2] * 4


def test_model_trains_only_once_in_its_period():
    world = build_world(FLEET, add_models("quorum = 20, training_period_s = 2700"))
    measures, _ = run_rounds(world, None, 6)
    assert [(model.published_count, model.abandoned_count) for model in measures.models] == [(6, 0), (2, 0)]


def test_farms_of_a_large_fleet_serve_one_model_a_round_and_rotate():
    simulation = Simulation(
        build_world(LARGE_FLEET, "round.min_cohort_size = 300", add_models("quorum = 150"))
    )
    results = [simulation.run_round() for _ in range(5)][1:]
    assert all(all(result.model_outcomes.values()) for result in results)
    assert sum(item.batch_count for item in results) < 1.2 * sum(item.batch_sender_count for item in results)
    jobs = np.concatenate([result.jobs for result in results])
    jobs = jobs[jobs["outcome"] == Outcome.APPLIED]
    gateways = [set(jobs["gateway"][jobs["model"] == model_id].tolist()) for model_id in (0, 1)]
    turn_counts = np.bincount(np.concatenate([np.unique(result.jobs["gateway"]) for result in results]))
    frequent = set((turn_counts >= 3).nonzero()[0].tolist())
    assert len(frequent & gateways[0] & gateways[1]) > 0.9 * len(frequent) > 30


def test_farms_of_a_small_trial_are_called_into_every_round():
    world = build_world(LARGE_FLEET, add_models("quorum = 10, farm_fraction = 0.04"))
    simulation = Simulation(world)
    results = [simulation.run_round() for _ in range(5)]
    assert simulation.newest_round.entry.cohort.fraction < 0.4
    assert all(all(result.model_outcomes.values()) and result.publish_delay_s < 40 for result in results[1:])
    assert all(results[0].model_outcomes.values())
    jobs = np.concatenate([result.jobs for result in results])
    assert (world.model_bits[jobs["gateway"]] >> jobs["model"] & 1).all()


class FailingModelPartition(VirtualPartition):
    """Every job of model 1 is lost, as if its trainer raised."""

    def record_updates(self, sensors, now_s, model_indexes):
        self.record_lost_jobs(sensors[model_indexes == 1], now_s)
        super().record_updates(sensors[model_indexes == 0], now_s, model_indexes[model_indexes == 0])


def test_model_whose_jobs_fail_is_left_out_of_the_next_rounds(monkeypatch):
    def record_updates(self, sensors, now_s):
        record_all(self, sensors, now_s)
        self._accepted_counts[1] = 0

    record_all = VirtualRound._record_updates
    monkeypatch.setattr(VirtualRound, "_record_updates", record_updates)
    world = build_world(
        "fleet = {farm_count = 20, sensor_count = 2000}\nround.quorum = 150", add_models("quorum = 200")
    )
    simulation = Simulation(world, planner=FailingModelPartition())
    results = [simulation.run_round() for _ in range(3)]
    assert all(result.model_outcomes == {0: True, 1: False} for result in results)
    assert results[0].publish_delay_s < 200
    assert [bool(result.jobs["model"].any()) for result in results] == [True, False, False]
    assert len(results[2].jobs) < 1.4 * 150


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"model": 3}, "not due"),
        ({"model": 1, "mode": Mode.LOCAL.value}, "local job"),
        ({"model": 2}, "cannot train"),
        ({"model": 1, "sensor": 0}, "cannot train"),
    ],
)
def test_guard_refuses_a_job_for_a_model_that_it_cannot_serve(changes, message):
    planner = create_planner(4)
    planner.ledger.model_bits = np.array([0b1011])
    models = (ModelQuota(0, 2), ModelQuota(1, 1), ModelQuota(2, 1))
    planner.open_round(RoundSpec(1, 0.0, 4, RoundSettings(quorum=2, policy=PolicyName.BATCH), None, models))
    reports = build_reports(np.arange(4), excluded_model_bits=[0b10, 0, 0, 0])
    planner.ledger.record_reports(reports, 400.0)
    plan = planner.selector.build_plan(reports, 400.0)
    check_plan(planner.ledger, plan, 400.0)
    job = plan.assignments[plan.assignments["mode"] == Mode.OFFLOAD][-1:]
    for name, value in changes.items():
        job[name] = value
    with pytest.raises(BudgetViolationError, match=message):
        check_plan(planner.ledger, Plan(job, plan.decisions[:0]), 400.0)


@pytest.mark.parametrize(
    ("counts", "lacking", "expected"),
    [
        ((5, 5), None, True),
        ((5, 4), None, False),  # The partition has yet to count.
        ((5, 4), ModelForecast(4, 1, 4.0, 4.0, 0, 0, 0), False),  # A running job can complete it.
        ((5, 4), ModelForecast(4, 0, 4.0, 4.0, 1, 1, 1), False),
        ((5, 3), ModelForecast(3, 0, 3.0, 3.0, 1, 1, 1), True),
        ((4, 3), ModelForecast(3, 0, 3.0, 3.0, 0, 0, 0), False),
    ],
)
def test_round_is_complete_once_no_further_model_can_publish(counts, lacking, expected):
    models = (ModelQuota(0, 5, priority=1), ModelQuota(1, 5))
    assert order_models(models, 7) == list(models)
    first = ModelForecast(counts[0], 0, counts[0], counts[0], 0, 0, 0)
    forecasts = [
        PartitionForecast(7, farm_count=1, models=(first, lacking) if lacking else ()),
        PartitionForecast(),
    ]
    assert is_round_complete(7, models, counts, forecasts) is expected


def test_lowest_priority_gets_the_lowered_quorum():
    forecast = PartitionForecast(
        reachable_count=150, sustainable_count=140, has_forecast=True, arrived_count=300, sensor_count=300
    )
    models = [RoundSettings(quorum=100, min_quorum=10, priority=priority) for priority in (0, 1)]
    assert choose_quorums(models, [forecast]) == [40, 100]
