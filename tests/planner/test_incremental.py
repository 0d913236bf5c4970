"""The `incremental` policy in small simulated worlds. All times are virtual."""

import tomllib

import msgspec
import numpy as np
import pytest

from joulefed.protocol.outcomes import PolicyName
from joulefed.simulation.reporting.measures import MeasureRecorder
from joulefed.simulation.virtual.runner import Simulation
from joulefed.simulation.world.devices import draw_devices
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario
from tests.support.partitioned_planner import PartitionedPlanner

FLEET = "round.batch_interval_s = 2.0\nfleet.farm_sizes = [260, 140, 120, 80]\n"


def simulate_rounds(round_count, keys="", policy=PolicyName.INCREMENTAL, planner=None, fleet=FLEET):
    world = World(msgspec.convert(tomllib.loads(f"round_count = {round_count}\n{fleet}{keys}"), Scenario))
    simulation, recorder = Simulation(world, policy, planner), MeasureRecorder(world)
    for _ in range(round_count):
        recorder.add_round(simulation.run_round())
    measures = recorder.compute_measures()
    assert measures.budget_violation_count == measures.capacity_violation_count == 0
    return measures


@pytest.mark.parametrize("partition_count", [None, 1, 6])
def test_incremental_is_faster_and_cheaper_than_batch_from_the_first_round(partition_count):
    incremental = simulate_rounds(3, planner=partition_count and PartitionedPlanner(partition_count))
    batch = simulate_rounds(3, policy=PolicyName.BATCH)
    assert incremental.published_count == 3
    assert incremental.publish_delay_p99_s < batch.publish_delay_p99_s / 1.4
    assert incremental.assigned_count < batch.assigned_count


@pytest.mark.parametrize(
    "keys",
    [
        'event = [{kind = "dropout", value = 0.5, start_round = 1, duration_s = 900}]',
        'gateway.capacity = 0\nevent = [{kind = "dropout", value = 0.5, start_round = 1, duration_s = 900}]',
        'event = [{kind = "gateway_outage", offset_s = 20, duration_s = 1500, farm_fraction = 0.5}]',
        'event = [{kind = "gateway_outage", start_round = 1, duration_s = 100}]',
        'event = [{kind = "gateway_capacity", value = 3, start_round = 1, offset_s = 5, duration_s = 900}]',
        'event = [{kind = "link_scale", value = 0.1, start_round = 1, duration_s = 900}]',
        'event = [{kind = "drain", value = 8, start_round = 1}]',
        "round.deadline_s = 60",
        "fleet.wake_window_s = 0",
        "fleet.wake_window_s = 800",
        "sensor.slice_bytes = 2097152",
    ],
)
def test_every_round_publishes_under_stress(keys):
    assert simulate_rounds(3, keys).published_count == 3


def test_gateway_that_dies_between_rounds_causes_no_slow_local_jobs():
    outage = 'event = [{kind = "gateway_outage", gateway_index = 0, start_round = 0, offset_s = 500}]'
    measures = simulate_rounds(2, f"fleet.gateways_per_farm = 2\n{outage}")
    assert measures.published_count == 2
    assert measures.publish_delay_p99_s < 75


def simulate_solar_night(seed):
    """Return recorders for one and two gateways per farm, up to the former's first abandoned round."""
    keys = f"seed = {seed}\nround_count = 18\nround.batch_interval_s = 2.0\nsensor.harvest_profile = 'solar'"
    keys += "\nfleet.farm_sizes = [200, 200]"
    single, double = (
        msgspec.convert(tomllib.loads(f"{keys}\nfleet.gateways_per_farm = {count}"), Scenario)
        for count in (1, 2)
    )
    devices = draw_devices(double)
    devices.sensors.goodput_bps[:] = draw_devices(single).sensors.goodput_bps
    worlds = (World(single), World(double, devices))
    simulations = [Simulation(world, PolicyName.INCREMENTAL) for world in worlds]
    recorders = [MeasureRecorder(world) for world in worlds]
    for _ in range(single.round_count):
        for simulation, recorder in zip(simulations, recorders, strict=True):
            recorder.add_round(simulation.run_round())
        if recorders[0].rounds[-1].round_delay_s is None:
            return recorders
    pytest.fail(f"with seed={seed}, the energy lasted for all {single.round_count} rounds")


def summarize_night(recorder):
    """Return the published count, the energy before the last round, and the energy per update of all."""
    measures = recorder.compute_measures()
    total_j = sum(item.energy_j for item in recorder.rounds[:-1])
    return measures.published_count, total_j, measures.energy_per_update_j


def test_further_gateways_cost_a_solar_fleet_little_energy_at_night():
    """One seed cannot show it, because the last round that the energy allows changes each figure by 7%."""
    single, double = zip(*map(simulate_solar_night, range(1, 9)), strict=True)
    expected_count, expected_total_j, expected_update_j = np.mean(list(map(summarize_night, single)), axis=0)
    actual_count, actual_total_j, actual_update_j = np.mean(list(map(summarize_night, double)), axis=0)
    assert actual_count > expected_count - 0.5
    assert actual_total_j < 1.05 * expected_total_j
    assert actual_update_j < 1.05 * expected_update_j


def test_rounds_resume_after_total_loss():
    keys = 'event = [{kind = "dropout", value = 1.0, start_round = 1, duration_s = 2700}]'
    assert simulate_rounds(6, keys).published_count == 3


def test_tiny_fleet_replaces_each_lost_job():
    measures = simulate_rounds(
        40, "round.quorum = 3\nsensor.dropout_probability = 0.25", fleet="fleet.farm_sizes = [12]\n"
    )
    assert measures.published_count == 40


def test_saturated_channel_causes_no_top_ups():
    keys = "gateway.capacity = 0\nlink.min_bps = 5e3\nlink.max_bps = 5e4\nsensor.harvest_j = 9"
    incremental, batch = simulate_rounds(4, keys), simulate_rounds(4, keys, PolicyName.BATCH)
    assert incremental.publish_delay_p99_s < batch.publish_delay_p99_s
    assert incremental.assigned_count < 1.5 * incremental.applied_count


def test_every_sensor_contributes_within_a_day():
    assert simulate_rounds(96).daily_coverage >= 0.98


def test_learned_drains_prevent_about_half_of_the_brownouts(monkeypatch):
    keys = "round.reserve_j = 0.2\nsensor.storage_j = 10\nsensor.drain_probability = 0.3\nlink.max_bps = 1e6"
    brownout_count = simulate_rounds(20, keys).job_brownout_count
    monkeypatch.setattr("joulefed.planner.selection.options.BROWNOUT_PRICE", 0.0)
    monkeypatch.setattr("joulefed.planner.selection.options.RISK_DELAY_FACTOR", 0.0)
    assert brownout_count < 0.6 * simulate_rounds(20, keys).job_brownout_count


def test_quorum_is_lowered_only_when_energy_runs_out():
    assert simulate_rounds(4, "round.min_quorum = 20\nfleet.wake_window_s = 400").lowered_quorum_count == 0
    keys = "round.quorum = 10\nround.min_quorum = 4\nsensor.dropout_probability = 0\nsensor.harvest_j = 9"
    assert simulate_rounds(12, keys, fleet="fleet.farm_sizes = [12]\n").lowered_quorum_count == 0
    keys = "sensor.harvest_j = 0\nsensor.initial_charge = [0.1, 0.3]\n"
    fixed, flexible = simulate_rounds(8, keys), simulate_rounds(8, f"{keys}round.min_quorum = 20")
    assert flexible.published_count >= fixed.published_count + 2
