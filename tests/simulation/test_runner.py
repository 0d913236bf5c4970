"""The physical rules, checked against closed-form values, under a planner with fixed decisions."""

import numpy as np
import pytest

from joulefed.planner.planner import Planner
from joulefed.planner.types import DECISION_DTYPE, Plan
from joulefed.protocol.outcomes import Mode, PolicyName
from joulefed.simulation.reporting.measures import Outcome
from joulefed.simulation.virtual.backhaul import CHECK_IN_BYTES, MEMBER_BYTES
from joulefed.simulation.virtual.job_energy import JobEnergyMeter
from joulefed.simulation.virtual.runner import Simulation
from tests.support.worlds import TrustingPlanner, build_world, run_rounds

# Four identical sensors that wake at once. An upload takes 10 s at 0.5 W, a slice 1 s, and training 100 s.
EXACT_WORLD = """
round = {quorum = 4, batch_interval_s = 0.01}
coordinator = {commit_s = 0, publish_s = 0}
fleet = {farm_sizes = [4], farm_radius_m = 1, wake_window_s = 0}
gateway = {core_count = 4, job_cpu_s = 5, backhaul_bps = 1e12, backhaul_rtt_s = 0}
link = {max_bps = 32768, min_bps = 1, tx_power_w = 0.5, rx_power_w = 0.1, loss_probability = 0}
[sensor]
harvest_j = 0
idle_j = 0
initial_charge = 1
message_j = 0.01
train_j = 2
train_power_w = 0.02
cost_sigma = 0
gauge_bias_j = 0
dropout_probability = 0
raw_bytes = 40960
"""


class FixedPlanner(Planner):
    """Assigns `mode` to every sensor that checks in while the round is open."""

    def __init__(self, mode, estimated_j=1.0):
        super().__init__()
        self.mode, self.estimated_j, self.lost_sensors = mode, estimated_j, []

    def build_plan(self, reports, now_s, is_open):
        decisions = np.zeros(len(reports.rows), dtype=DECISION_DTYPE)
        decisions["sensor"], decisions["gateway"] = reports.rows["sensor"], reports.rows["gateway"]
        decisions["mode"], decisions["wake_at_s"] = (self.mode, now_s) if is_open else (Mode.SIT_OUT, np.inf)
        decisions["estimated_j"], decisions["budget_j"] = self.estimated_j, 1000
        return Plan(decisions[decisions["mode"] != Mode.SIT_OUT], decisions)

    def apply_plan(self, reports, plan, now_s):
        pass

    def record_updates(self, sensors, now_s):
        pass

    def record_lost_jobs(self, sensors, now_s):
        self.lost_sensors += sensors.tolist()


def run_exact_round(overrides, mode=Mode.OFFLOAD, planner=None):
    return run_rounds(
        build_world(EXACT_WORLD, overrides), PolicyName.GREEDY, 1, planner or FixedPlanner(mode)
    )


@pytest.mark.parametrize(
    ("overrides", "mode", "delay_s", "energy_j"),
    [
        ("", Mode.OFFLOAD, 4 * 10 + 5, 5.03),
        ("", Mode.LOCAL, 4 + 100 + 1, 0.1 + 2 + 0.5 + 0.04),
        ("gateway = {core_count = 2, job_cpu_s = 50}", Mode.OFFLOAD, 20 + 2 * 50, 5.03),
        ("gateway.capacity = 2", Mode.OFFLOAD, 40 + 5 * 2**2, 5.03),
        ("link.loss_probability = 0.5", Mode.OFFLOAD, 85, 10.03),
        ("event = [{kind = 'link_scale', value = 0.5}]", Mode.OFFLOAD, 85, 10.03),
        # Uploads start after the first batch, at 0.01 s, so the last 15 s of them run at half the rate.
        ("event = [{kind = 'link_scale', value = 0.5, offset_s = 25.01}]", Mode.OFFLOAD, 60, 55 / 8 + 0.03),
        ("gateway.backhaul_rtt_s = 2", Mode.OFFLOAD, 2 + 45 + 1, 5.03),
        ("coordinator = {commit_s = 1, publish_s = 3}", Mode.OFFLOAD, 1 + 45 + 1 + 3, 5.03),
        # Check-ins fail at 0 s and 5 s, and succeed at 15 s.
        ("event = [{kind = 'gateway_outage', duration_s = 12}]", Mode.OFFLOAD, 15 + 45, 5.05),
        (
            "event = [{kind = 'backhaul_scale', value = 0, offset_s = 1, duration_s = 99}]",
            Mode.OFFLOAD,
            100,
            5.03,
        ),
    ],
)
def test_delay_and_energy_follow_from_the_channel_cores_and_links(overrides, mode, delay_s, energy_j):
    measures, _ = run_exact_round(overrides, mode)
    assert measures.publish_delay_p50_s == pytest.approx(delay_s, abs=0.03)
    assert measures.energy_per_update_j == pytest.approx(energy_j)


def test_dense_updates_queue_on_the_backhaul_and_the_round_delay_includes_the_fetch():
    # The whole model is one slice, which takes 20 s on the backhaul.
    measures, _ = run_exact_round(f"model.parameter_count = 1024\ngateway.backhaul_bps = {4 * 1036 * 8 / 20}")
    overhead_s = 20 * 4 * (CHECK_IN_BYTES + MEMBER_BYTES) / (4 * 1036)
    assert measures.publish_delay_p50_s == pytest.approx(overhead_s + 15 + 4 * 20, abs=0.03)
    assert measures.round_delay_p50_s == pytest.approx(measures.publish_delay_p50_s + 20)


@pytest.mark.parametrize(
    ("overrides", "outcomes"),
    [
        ("round.quorum = 1\ngateway = {core_count = 1, job_cpu_s = 50}", "applied late cancelled cancelled"),
        ("round.deadline_s = 34", "abandoned abandoned late cancelled"),
        (
            "event = [{kind = 'gateway_outage', offset_s = 22, duration_s = 1}]",
            "abandoned dropout dropout dropout",
        ),
        ("event = [{kind = 'drain', value = 16, offset_s = 21}]", "abandoned abandoned brownout brownout"),
        ("event = [{kind = 'link_scale', value = 0, offset_s = 22}]", "abandoned abandoned dropout dropout"),
        ("event = [{kind = 'dropout', value = 1}]", "dropout dropout dropout dropout"),
    ],
)
def test_each_job_gets_its_outcome(overrides, outcomes):
    _, jobs = run_exact_round(overrides)
    assert [Outcome(outcome).name.lower() for outcome in jobs["outcome"]] == outcomes.split()


def test_dropout_spends_part_of_the_energy_and_is_reported_to_the_planner():
    planner = FixedPlanner(Mode.OFFLOAD)
    _, jobs = run_exact_round("sensor.dropout_probability = 1", planner=planner)
    assert jobs["actual_j"] == pytest.approx(
        0.01 + 5 * build_world(EXACT_WORLD).draw_job_noise(0).dropout_point
    )
    assert planner.lost_sensors == [0, 1, 2, 3]


def test_world_counts_violations_whatever_budget_the_planner_states():
    overrides = "event = [{kind = 'gateway_capacity', value = 3}]"
    measures, _ = run_exact_round(overrides, planner=FixedPlanner(Mode.OFFLOAD, estimated_j=18.1))
    assert (measures.budget_violation_count, measures.capacity_violation_count) == (4, 1)
    measures, _ = run_exact_round("", planner=FixedPlanner(Mode.OFFLOAD, estimated_j=18.0))
    assert (measures.budget_violation_count, measures.capacity_violation_count) == (0, 0)


def test_world_counts_a_job_that_a_stale_report_hides():
    world = build_world(EXACT_WORLD, "sensor = {storage_j = 8, report_age_s = 900}")
    measures, _ = run_rounds(world, PolicyName.BATCH, 2, TrustingPlanner())
    assert (measures.budget_violation_count, measures.job_brownout_count) == (4, 4)
    measures, _ = run_rounds(world, PolicyName.BATCH, 2)
    assert (measures.budget_violation_count, measures.job_brownout_count) == (0, 0)


def test_deferred_energy_accounting_equals_immediate_accounting(monkeypatch):
    world = build_world("fleet.farm_sizes = [40, 20]\nsensor = {storage_j = 6, drain_probability = 0.5}")
    _, deferred = run_rounds(world, PolicyName.GREEDY, 4, FixedPlanner(Mode.LOCAL))
    monkeypatch.setattr(JobEnergyMeter, "admit_jobs", lambda *_: None)
    _, immediate = run_rounds(world, PolicyName.GREEDY, 4, FixedPlanner(Mode.LOCAL))
    assert Outcome.BROWNOUT in deferred["outcome"]
    assert np.array_equal(deferred, immediate)


def test_planner_learns_of_a_sensor_only_at_its_first_check_in():
    outage = "event = [{kind = 'gateway_outage', duration_s = 900, farm_fraction = 0.5}]"
    simulation = Simulation(build_world("fleet.farm_sizes = [5, 5]", outage))
    known_counts = []
    for _ in range(2):
        simulation.run_round()
        known_counts.append(len(simulation.planner.get_budgets(1800.0)))
    assert known_counts == [5, 10]
