"""Every policy in small and extreme worlds, against the promises and the bounds."""

import pytest

from joulefed.protocol.outcomes import PolicyName
from joulefed.simulation.experiment import run_policy
from joulefed.simulation.reporting.bounds import compute_publish_delay_bound, compute_published_count_bound
from tests.support.worlds import build_world

SMALL_WORLD = "round_count = 3\nfleet.farm_sizes = [30, 9, 1]\nround.batch_interval_s = 2"
EXTREMES = [
    "",
    "fleet.farm_sizes = [1]",
    "fleet = {gateways_per_farm = 3, wake_window_s = 0, farm_radius_m = [0, 2000]}",
    "fleet.wake_window_s = 900\nround.deadline_s = 900",
    "round = {period_s = 40, deadline_s = 40, reserve_j = 0}",
    "gateway = {capacity = [0, 2], core_count = [1, 3], job_cpu_s = 0}",
    "gateway = {backhaul_bps = 50, backhaul_rtt_s = [0, 40]}",
    "sensor = {initial_charge = 0, harvest_j = [0, 9], drain_probability = 1, report_age_s = [0, 5000]}",
    "sensor = {train_j = 0, raw_bytes = 0, message_j = 0, idle_j = 0, cost_sigma = 0}",
    "sensor = {dropout_probability = 1, cost_sigma = 3}",
    "sensor.slice_bytes = 2097152",
    "event = [{kind = 'gateway_outage', offset_s = 20, farm_fraction = 0.5}]",
    "event = [{kind = 'backhaul_scale', value = 0, offset_s = 20, farm_fraction = 0.5}]",
    "event = [{kind = 'link_scale', value = 0, offset_s = 10, duration_s = 1000}]",
    "event = [{kind = 'gateway_capacity', value = 0, offset_s = 10, duration_s = 1000}]",
    "event = [{kind = 'coordinator_outage', offset_s = 10, duration_s = 1000}]",
    "event = [{kind = 'coordinator_outage', offset_s = 20}]",
    "fleet = {absence_probability = 0.5, wake_exponent = 3}\nlink.fading_sigma = 2\nsensor.gauge_noise_j = 5",
    "fleet.absence_probability = 1",
    "sensor = {cell_fraction = 0.5, cell_charge = [0, 1], cell_age_days = [0, 3000], idle_j = 0.1}",
]


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("overrides", EXTREMES)
@pytest.mark.parametrize("policy", [PolicyName.INCREMENTAL, PolicyName.BATCH, PolicyName.FEDCS])
def test_run_has_no_violation_and_no_delay_below_the_bound(policy, overrides):
    world = build_world(SMALL_WORLD, overrides)
    for entry in run_policy(world, policy).rounds:
        assert entry.budget_violation_count == entry.capacity_violation_count == 0
        assert entry.energy_j >= 0
        if entry.publish_delay_s is None:
            assert entry.applied_count == 0
        else:
            bound_s = compute_publish_delay_bound(world, entry.round_index, entry.quorum)
            assert bound_s <= entry.publish_delay_s <= world.scenario.round.deadline_s
            assert entry.publish_delay_s <= entry.round_delay_s <= world.period_s
            assert entry.applied_count >= entry.quorum


def test_run_depends_only_on_its_seed():
    first, second, other = (run_policy(build_world(SMALL_WORLD, f"seed = {seed}")) for seed in (5, 5, 6))
    assert first == second != other


def test_delay_bound_is_set_by_the_cores_and_then_by_local_training():
    world = build_world(
        """
        fleet = {farm_sizes = [10], wake_window_s = 0}
        gateway = {capacity = 6, core_count = 2, job_cpu_s = 4}
        sensor = {train_j = 1, train_power_w = 0.01, cost_sigma = 0, dropout_probability = 0}
        """
    )
    assert [compute_publish_delay_bound(world, 0, quorum) for quorum in (2, 3, 6, 7, 11)] == [
        4,
        8,
        12,
        100,
        None,
    ]


def test_energy_bound_counts_the_jobs_that_the_stores_can_pay_for():
    # Each store holds 5 local jobs above the reserve, and every round needs every sensor.
    world = build_world(
        """
        round_count = 12
        round.quorum = 4
        fleet.farm_sizes = [4]
        [sensor]
        harvest_j = 0
        idle_j = 0
        gauge_bias_j = 0
        storage_j = 13.5
        initial_charge = 1
        train_j = 2
        raw_bytes = 10_000_000
        cost_sigma = 0
        report_age_s = 0
        dropout_probability = 0
        """
    )
    assert (
        compute_published_count_bound(world)
        == run_policy(world, PolicyName.FEDCS).measures.published_count
        == 5
    )


def test_coverage_counts_only_sensors_whose_harvest_covers_a_job():
    starved = "event = [{kind = 'harvest_scale', value = 0, farm_fraction = 0.5}]"
    fleet = "fleet.farm_sizes = [2, 2]\nround.quorum = 2\nround_count = 3"
    sensor = "sensor = {initial_charge = 0, harvest_j = 10, dropout_probability = 0}"
    measures = run_policy(build_world(starved, fleet, sensor), PolicyName.BATCH).measures
    assert measures.daily_coverage == measures.daily_farm_coverage == 1
