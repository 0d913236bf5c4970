"""The physical rules, checked against closed-form values, under a planner with fixed decisions."""

import numpy as np
import pytest

from joulefed.planner.types import DECISION_DTYPE, Plan
from joulefed.protocol.outcomes import Mode, PolicyName
from joulefed.protocol.sensor_timing import INITIAL_LATENCY_S, choose_poll_time
from joulefed.simulation.reporting.measures import Outcome
from joulefed.simulation.virtual.backhaul import CHECK_IN_BYTES, DECISION_BYTES, MEMBER_BYTES, VirtualBackhaul
from joulefed.simulation.virtual.energy_meter import EnergyMeter
from joulefed.simulation.virtual.hand_overs import BookedQueues
from joulefed.simulation.virtual.outboxes import Outboxes
from joulefed.simulation.virtual.partition import VirtualPartition
from joulefed.simulation.virtual.runner import Simulation
from tests.support.worlds import TrustingPlanner, build_world, run_rounds

# Four identical sensors that wake at once. An upload takes 10 s at 0.5 W, a slice 1 s, and training 100 s.
EXACT_WORLD = """
round = {quorum = 4, batch_interval_s = 0.01, precision_bits = 32}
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
FIRST_POLL_S = choose_poll_time(0.01, INITIAL_LATENCY_S, 0.0)
OFFLOAD_J = 5.04  # The upload, rekeying, the check-in, one poll and the airtime request.
UNANSWERED_J = 0.01 + 2 * 0.1


class FixedPlanner(VirtualPartition):
    """Assigns `mode` to every sensor that checks in while the round is open."""

    def __init__(self, mode, estimated_j=1.0):
        super().__init__()
        self.mode, self.estimated_j, self.lost_sensors, self.goodput_bps = mode, estimated_j, [], []

    def commit_reports(self, reports, now_s, lost_sensors, is_open):
        self.lost_sensors += lost_sensors.tolist()
        self.goodput_bps += reports.goodput_bps.ravel().tolist()
        decisions = np.zeros(len(reports.rows), dtype=DECISION_DTYPE)
        decisions["sensor"], decisions["gateway"] = reports.rows["sensor"], reports.rows["gateway"]
        decisions["mode"], decisions["wake_at_s"] = (self.mode, now_s) if is_open else (Mode.SIT_OUT, np.inf)
        decisions["estimated_j"], decisions["budget_j"] = self.estimated_j, 1000
        return Plan(decisions[decisions["mode"] != Mode.SIT_OUT], decisions)

    def record_updates(self, sensors, now_s, model_indexes):
        pass


def run_exact_round(overrides, mode=Mode.OFFLOAD, planner=None):
    return run_rounds(
        build_world(EXACT_WORLD, overrides), PolicyName.GREEDY, 1, planner or FixedPlanner(mode)
    )


@pytest.mark.parametrize(
    ("overrides", "mode", "delay_s", "energy_j"),
    [
        ("", Mode.OFFLOAD, 4 * 10 + 5, OFFLOAD_J),
        ("", Mode.LOCAL, 4 + 100 + 1, 0.1 + 2 + 0.5 + 0.05),
        ("sensor.cost_scale = 2", Mode.OFFLOAD, 45, OFFLOAD_J + 5),
        ("sensor.cost_scale = 2", Mode.LOCAL, 105, 2 * 2.6 + 0.05),
        ("gateway = {core_count = 2, job_cpu_s = 50}", Mode.OFFLOAD, 20 + 2 * 50, OFFLOAD_J),
        ("gateway.capacity = 2", Mode.OFFLOAD, 40 + 5 * 2**2, OFFLOAD_J),
        ("link.loss_probability = 0.5", Mode.OFFLOAD, 85, OFFLOAD_J + 5),
        ("event = [{kind = 'link_scale', value = 0.5}]", Mode.OFFLOAD, 85, OFFLOAD_J + 5),
        # The last 15 s of the uploads run at half the rate.
        (
            f"event = [{{kind = 'link_scale', value = 0.5, offset_s = {25 + FIRST_POLL_S}}}]",
            Mode.OFFLOAD,
            60,
            55 / 8 + 0.04,
        ),
        # The decision takes 2 s, and each of four further polls comes at 1.5 times the time of the last.
        (
            "gateway.backhaul_rtt_s = 2",
            Mode.OFFLOAD,
            (FIRST_POLL_S - 0.01) * (1.5**4 - 1) + 45 + 1,
            OFFLOAD_J + 0.04,
        ),
        ("coordinator = {commit_s = 0.5, publish_s = 3}", Mode.OFFLOAD, 45 + 0.5 + 3, OFFLOAD_J),
        # The last update waits for the end of the outage.
        (
            "event = [{kind = 'coordinator_outage', offset_s = 1, duration_s = 99}]",
            Mode.OFFLOAD,
            100 - FIRST_POLL_S,
            OFFLOAD_J,
        ),
        # Check-ins fail at 0 s and 5 s, and succeed at 15 s.
        (
            "event = [{kind = 'gateway_outage', duration_s = 12}]",
            Mode.OFFLOAD,
            15 + 45,
            OFFLOAD_J + 2 * UNANSWERED_J,
        ),
        (
            "event = [{kind = 'backhaul_scale', value = 0, duration_s = 12}]",
            Mode.OFFLOAD,
            15 + 45,
            OFFLOAD_J + 0.02,
        ),
        (
            "event = [{kind = 'backhaul_scale', value = 0, offset_s = 1, duration_s = 99}]",
            Mode.OFFLOAD,
            100 - FIRST_POLL_S,
            OFFLOAD_J,
        ),
    ],
)
def test_delay_and_energy_follow_from_the_channel_cores_and_links(overrides, mode, delay_s, energy_j):
    measures, _ = run_exact_round(overrides, mode)
    assert measures.publish_delay_p50_s == pytest.approx(FIRST_POLL_S + delay_s, abs=0.03)
    assert measures.energy_per_update_j == pytest.approx(energy_j)


@pytest.mark.parametrize(("precision_bits", "block_bytes"), [(32, 1024), (8, 256 + 4), (4, 128 + 4)])
def test_backhaul_carries_blocks_at_the_precision_of_the_round(precision_bits, block_bytes):
    # The whole model is one slice of four blocks, and the link carries 200 bytes a second.
    measures, _ = run_exact_round(
        f"round = {{precision_bits = {precision_bits}, quorum = 1}}\nfleet.farm_sizes = [1]\n"
        "model.parameter_count = 1024\ngateway.backhaul_bps = 1600"
    )
    assert (CHECK_IN_BYTES + DECISION_BYTES) / 200 < FIRST_POLL_S
    batch_s = (4 * (block_bytes + 12) + MEMBER_BYTES) / 200
    assert measures.publish_delay_p50_s == pytest.approx(FIRST_POLL_S + 15 + batch_s, abs=0.03)
    assert measures.round_delay_p50_s == pytest.approx(measures.publish_delay_p50_s + 4 * block_bytes / 200)


def test_check_ins_batches_and_fetches_share_the_link():
    backhaul = VirtualBackhaul(
        build_world(EXACT_WORLD, "model.parameter_count = 1024\ngateway.backhaul_bps = 8")
    )
    gateways = np.array([0])
    batch_s = backhaul.send_requests(gateways, backhaul.count_batch_bytes(np.array([1])), 0.0)
    assert backhaul.send_requests(gateways, np.array([CHECK_IN_BYTES]), 1.0) == batch_s + CHECK_IN_BYTES
    backhaul.fetch_version(0.0, np.array([np.inf]))
    assert (
        backhaul.send_replies(gateways, np.array([DECISION_BYTES]), np.array([10.0])) == 10 + DECISION_BYTES
    )
    assert backhaul.model_ready_s == 4096 + DECISION_BYTES


def test_held_updates_and_those_that_wait_for_a_slot_are_summed():
    world = build_world(EXACT_WORLD, "sensor.slice_bytes = 2097152\ngateway.backhaul_bps = 1e6")
    outboxes, batches = Outboxes(world, VirtualBackhaul(world), BookedQueues(world), 570.0), []
    for sensor, hold_until_s in enumerate([30.0, 0.0, 0.0, 0.0]):
        outboxes.set_holds(np.array([0]), np.array([hold_until_s]))
        outboxes.add_updates(np.array([sensor]), np.array([0]))
        if outboxes.next_due_s <= sensor:
            batches.append(outboxes.send_batches(float(sensor))[0].tolist())
    assert outboxes.next_due_s == pytest.approx(1 + 8 * 2048 * 1036 / 1e6, abs=0.01)
    batches.append(outboxes.send_batches(outboxes.next_due_s)[0].tolist())
    assert batches == [[0, 1], [2, 3]]


def test_offload_radios_only_the_readings_that_its_gateway_lacks():
    events = "event = [{kind = 'gateway_outage', start_round = 2, duration_s = 900}]"
    world = build_world(EXACT_WORLD, events, "sensor = {reading_bytes = 4096, storage_j = 100}")
    _, jobs = run_rounds(world, PolicyName.GREEDY, 4, FixedPlanner(Mode.OFFLOAD))
    assert jobs["actual_j"] - 0.01 == pytest.approx(np.repeat([5, 0.5, 1], 4))


def test_sensor_pays_for_a_dead_gateway_once_and_keeps_declaring_its_goodput():
    events = "event = [{kind = 'gateway_outage', gateway_index = 0}]"
    world = build_world(EXACT_WORLD, events, "fleet.gateways_per_farm = 2")
    measures, jobs = run_rounds(world, PolicyName.GREEDY, 3, planner := FixedPlanner(Mode.OFFLOAD))
    failed_count = np.sum(world.nearest_gateways == 0)
    assert failed_count > 0
    assert jobs["gateway"].tolist() == [1] * 12
    assert measures.energy_per_update_j == pytest.approx(5.03 + (4 * 0.01 + failed_count * UNANSWERED_J) / 12)
    assert len(planner.goodput_bps) == np.count_nonzero(planner.goodput_bps) == 24


@pytest.mark.parametrize(
    ("overrides", "expected_rounds"),
    [
        ("", 1),
        ("event = [{kind = 'dropout', value = 1, start_round = 1, duration_s = 1800}]", 3),
        ("sensor.dropout_probability = 1", 5),
        ("sensor.observation_interval_s = 1e9", None),
    ],
)
def test_observation_waits_for_the_next_applied_update(overrides, expected_rounds):
    world = build_world(EXACT_WORLD, "sensor = {observation_interval_s = 300, storage_j = 100}", overrides)
    measures, _ = run_rounds(world, PolicyName.GREEDY, 5, FixedPlanner(Mode.OFFLOAD))
    assert measures.observation_delay_p95_rounds == expected_rounds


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


@pytest.mark.parametrize("link_scale", [0.5, 1, 100])
def test_dropout_spends_part_of_the_energy_and_is_reported_to_the_planner(link_scale):
    planner = FixedPlanner(Mode.OFFLOAD)
    events = f"event = [{{kind = 'link_scale', value = {link_scale}}}]"
    _, jobs = run_exact_round(f"sensor.dropout_probability = 1\n{events}", planner=planner)
    assert jobs["actual_j"] == pytest.approx(
        0.01 + 5 / link_scale * build_world(EXACT_WORLD).draw_dropout_points(np.arange(4), 0)
    )
    assert planner.lost_sensors == [0, 1, 2, 3]


def test_gateway_refuses_airtime_that_would_end_after_the_deadline():
    _, jobs = run_exact_round("round.deadline_s = 34")
    assert jobs["actual_j"] == pytest.approx([5.01, 5.01, 5.01, 0.01])


def test_gateway_that_loses_power_during_its_fetch_delays_the_round_until_then():
    measures, _ = run_exact_round(
        "gateway.backhaul_bps = 1600\nround.quorum = 1\nevent = [{kind = 'gateway_outage', offset_s = 60}]"
    )
    assert measures.publish_delay_p50_s < 40
    assert measures.round_delay_p50_s == 60


def test_check_ins_after_the_publication_do_not_delay_the_fetch():
    measures, _ = run_exact_round("round.quorum = 1\nfleet.wake_window_s = 500")
    assert measures.round_delay_p50_s == pytest.approx(measures.publish_delay_p50_s)


@pytest.mark.parametrize(("charge", "request_count"), [(0.5, 2), (0.3, 1)])
@pytest.mark.parametrize("gateway_count", [1, 3])
def test_listening_in_a_long_outage_follows_the_charge_and_not_the_gateway_count(
    charge, request_count, gateway_count
):
    overrides = (
        f"sensor = {{storage_j = 1000, initial_charge = {charge}}}\nfleet.gateways_per_farm = {gateway_count}"
    )
    simulation = Simulation(build_world(EXACT_WORLD, overrides, "event = [{kind = 'gateway_outage'}]"))
    simulation.run_round()
    assert simulation.run_round().message_energy_j == pytest.approx(4 * request_count * UNANSWERED_J)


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
    monkeypatch.setattr(EnergyMeter, "_could_brown_out", lambda _, sensors, cost_j: sensors >= 0)
    _, immediate = run_rounds(world, PolicyName.GREEDY, 4, FixedPlanner(Mode.LOCAL))
    assert Outcome.BROWNOUT in deferred["outcome"]
    assert np.array_equal(deferred["outcome"], immediate["outcome"])
    assert deferred["reported_j"] == pytest.approx(immediate["reported_j"], abs=0.01)


@pytest.mark.parametrize("overrides", ["", "gateway = {backhaul_rtt_s = 1, backhaul_bps = 20e3}"])
def test_handling_several_intervals_together_changes_no_job(monkeypatch, overrides):
    world = build_world("fleet.farm_sizes = [60, 20]\nround.quorum = 50\ngateway.capacity = 25", overrides)
    together_measures, together = run_rounds(world, PolicyName.INCREMENTAL, 2)
    monkeypatch.setattr("joulefed.simulation.virtual.jobs.UPLOAD_IDLE_TIMEOUT_S", 0.0)
    separate_measures, separate = run_rounds(world, PolicyName.INCREMENTAL, 2)
    assert set(together["mode"]) == {Mode.LOCAL, Mode.OFFLOAD}
    assert np.array_equal(together[["sensor", "outcome"]], separate[["sensor", "outcome"]])
    assert together["ended_s"] == pytest.approx(separate["ended_s"])
    assert together_measures.energy_per_update_j == pytest.approx(separate_measures.energy_per_update_j)


def test_planner_learns_of_a_sensor_only_at_its_first_check_in():
    outage = "event = [{kind = 'gateway_outage', duration_s = 900, farm_fraction = 0.5}]"
    simulation = Simulation(build_world("fleet.farm_sizes = [5, 5]", outage))
    known_counts = []
    for _ in range(2):
        simulation.run_round()
        known_counts.append(simulation.planner.ledger.sensors.row_count)
    assert known_counts == [5, 10]


def test_absent_sensor_sends_nothing_and_is_not_counted_as_awake():
    overrides = "fleet = {farm_sizes = [40], absence_probability = 0.5}\nround.quorum = 40"
    measures, jobs = run_exact_round(overrides)
    is_awake = build_world(EXACT_WORLD, overrides).draw_attendance(0)
    assert 10 < is_awake.sum() < 30
    assert jobs["sensor"].tolist() == np.flatnonzero(is_awake).tolist()
    assert measures.sensor_messages_per_round == 4  # Rekeying, the check-in, a poll and the airtime request.


def test_job_runs_at_the_faded_goodput_that_its_check_in_declares():
    world = build_world(EXACT_WORLD, "link.fading_sigma = 0.5\nsensor.storage_j = 100")
    _, jobs = run_rounds(world, PolicyName.GREEDY, 2, planner := FixedPlanner(Mode.OFFLOAD))
    assert len(set(planner.goodput_bps)) == 8
    assert jobs["actual_j"] - 0.01 == pytest.approx(5 * 32768 / np.array(planner.goodput_bps))


def test_job_that_no_sensor_receives_counts_only_for_the_violations():
    # The decisions are committed, and the backhaul is cut before they reach the gateway.
    overrides = "coordinator.commit_s = 1\nevent = [{kind = 'backhaul_scale', value = 0, offset_s = 0.5}]"
    measures, _ = run_exact_round(overrides, planner=FixedPlanner(Mode.OFFLOAD, estimated_j=19))
    assert (measures.assigned_count, measures.budget_violation_count) == (0, 4)


@pytest.mark.parametrize(
    ("charge", "low_fraction", "shortened_count"), [(0.19, 1, 4), (0.24, 0, 4), (0.25, 0, 0)]
)
def test_job_shortens_a_life_if_it_takes_the_energy_of_later_messages(charge, low_fraction, shortened_count):
    # Two messages in each of the remaining 959 rounds take 19.18 J.
    cells = f"cell_fraction = 1, cell_capacity_j = 100, cell_service_days = 10, cell_charge = {charge}"
    measures, _ = run_exact_round(f"sensor = {{{cells}}}")
    assert measures.low_charge_energy_fraction == low_fraction
    assert measures.shortened_life_count == shortened_count
