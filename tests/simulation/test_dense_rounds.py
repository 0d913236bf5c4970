"""Cohorts and large batches, with the real planner in virtual time."""

import numpy as np
import pytest

from joulefed.protocol.cohorts import find_standby
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.simulation.reporting.measures import Outcome
from joulefed.simulation.virtual.runner import Simulation
from tests.support.partitioned_planner import PartitionedPlanner
from tests.support.worlds import build_world

DENSE = "sensor.slice_bytes = 2097152"
MANY_FARMS = """
round = {quorum = 100, min_cohort_size = 10}
fleet = {farm_count = 200, sensor_count = 6000, wake_exponent = 2.0, farm_size_sigma = 1.2}
"""


def list_trained_farms(world, result):
    jobs = result.jobs
    return set(world.sensors.farm[jobs["sensor"][jobs["outcome"] == Outcome.APPLIED]].tolist())


def test_only_the_cohort_works_during_a_round():
    world = build_world(DENSE, MANY_FARMS)
    simulation = Simulation(world)
    for _ in range(3):
        result = simulation.run_round()
        cohort = simulation.newest_round.entry.cohort
        assert cohort.fraction < 0.25
        assert result.round_delay_s < 30
        assert not find_standby(cohort, world.farm_positions[list(list_trained_farms(world, result))]).any()
        assert result.backhaul_request_count < 6 * len(world.gateways.ids)
    # The others have reported between the rounds.
    ledger = simulation.planner.ledger
    assert (ledger.reports.seen_round_number == 3).mean() > 0.95
    reasons = ledger.reports.reason[ledger.gateways.is_on_standby[ledger.reports.relay]]
    assert (reasons == DecisionReason.NOT_NEEDED).mean() > 0.95


def test_partitions_fill_the_quorum_of_a_short_round_together():
    """Each sees older forecasts of the others, which promise jobs sooner than its own can end."""
    fleet = """
    round.quorum = 800
    fleet = {farm_count = 1600, sensor_count = 80000, farm_size_sigma = 0.9, absence_probability = 0.1}
    link.fading_sigma = 0.4
    coordinator.commit_s = 0.4
    """
    simulation = Simulation(build_world(DENSE, MANY_FARMS, fleet), planner=PartitionedPlanner(3))
    assert max(simulation.run_round().publish_delay_s for _ in range(3)) < 20


def test_standby_farms_supply_the_quorum_if_the_cohort_is_down(monkeypatch):
    world = build_world(DENSE, MANY_FARMS)
    simulation = Simulation(world)
    simulation.run_round()
    first = simulation.newest_round.entry.cohort
    is_down = (world.farm_positions - first.fraction) % 1 < 1.2 * first.fraction
    send_requests = simulation.backhaul.send_requests

    def drop_requests(gateways, byte_counts, now_s):
        return np.where(is_down[gateways], np.inf, send_requests(gateways, byte_counts, now_s))

    monkeypatch.setattr(simulation.backhaul, "send_requests", drop_requests)
    result = simulation.run_round()
    assert 60 < result.publish_delay_s < 180
    assert not is_down[list(list_trained_farms(world, result))].any()


def test_small_farms_are_called_until_they_have_trained(monkeypatch):
    """By their turns in the cohort alone, 15 of these farms do not train."""
    monkeypatch.setattr("joulefed.planner.selection.fairness.MAX_FARM_WAIT_ROUND_COUNT", 6)
    fleet = "fleet = {farm_radius_m = 100, farm_size_sigma = 1.8, wake_exponent = 1}"
    world = build_world(DENSE, MANY_FARMS, fleet, "sensor.harvest_j = 4\nround.quorum = 50")
    simulation, farms = Simulation(world), set()
    for _ in range(30):
        farms |= list_trained_farms(world, simulation.run_round())
    assert len(farms) >= len(world.farms.ids) - 5


@pytest.mark.parametrize("precision_bits", [1, 4])
def test_gateways_send_one_large_batch_from_the_first_round_on(precision_bits):
    fleet = f"fleet = {{farm_count = 30, sensor_count = 4000}}\nround.precision_bits = {precision_bits}"
    simulation = Simulation(build_world(DENSE, fleet))
    for _ in range(3):
        result = simulation.run_round()
        assert result.publish_delay_s < 60
        assert result.batch_count <= 1.2 * result.batch_sender_count


def test_sensors_without_an_upload_get_offers_and_share_one_batch():
    """As MQTT sensors do, they all have the same airtime and cost."""
    sensors = "sensor = {raw_bytes = 0, train_j = 100, dropout_probability = 0}"
    fleet = "fleet = {farm_sizes = [133, 133, 133], wake_window_s = 7.5}"
    simulation = Simulation(build_world(DENSE, sensors, fleet))
    first = simulation.run_round()
    for _ in range(2):
        result = simulation.run_round()
        assert result.first_reply_job_count > result.quorum / 2
        assert result.publish_delay_s < 1.2 * first.publish_delay_s
        assert result.batch_count <= 4


def test_plan_spreads_large_batches_over_the_replicas_link():
    """Together, the batches take 15 s of the link."""
    fleet = "fleet = {farm_count = 60, sensor_count = 8000}"
    delays_s = [
        Simulation(build_world(DENSE, fleet, f"coordinator.link_bps = {link_bps}"))
        .run_round()
        .publish_delay_s
        for link_bps in (1e9, 2.1e6)
    ]
    assert delays_s[1] < delays_s[0] + 10


@pytest.mark.parametrize("sensor_count", [60, 133])
def test_long_local_transfer_does_not_block_cheap_offloads(sensor_count):
    farm = f"""
    seed = 3
    round.quorum = 33
    fleet = {{farm_count = 1, sensor_count = {sensor_count}, farm_radius_m = 10}}
    link.max_bps = 1e6
    [sensor]
    reading_bytes = 100
    raw_bytes = 20000
    initial_charge = 0.95
    harvest_j = 10
    train_j = 1.0
    train_power_w = 3.0
    report_age_s = 0
    dropout_probability = 0.0
    """
    simulation = Simulation(build_world(DENSE, farm))
    for _ in range(5):
        result = simulation.run_round()
        assert result.publish_delay_s < 45
        assert Mode.LOCAL not in result.jobs["mode"]
