import numpy as np
import pytest

from joulefed.simulation.world.devices import compute_goodput, draw_devices
from joulefed.simulation.world.energy import EnergyLedger
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import LinkTable
from tests.support.worlds import build_world

SMALL_FLEET = "fleet = {farm_count = 100, sensor_count = 400}"


def test_reference_fleet_has_uneven_farms_and_sensors_uniform_in_the_disc():
    world = build_world()
    assert world.farms.sensor_count.sum() == 40_000
    assert world.farms.sensor_count.max() > 600
    assert np.mean(world.sensors.goodput_bps == 0.99 * 4e6) == pytest.approx((80 / 400) ** 2, abs=0.004)
    assert world.sensors.harvest_j.mean() == pytest.approx(2.25, abs=0.02)


def test_noise_is_independent_across_streams_rounds_and_sensors():
    world = build_world()
    first, second = (world.draw_dropout_points(world.all_sensors, index) for index in (0, 1))
    cost_factors = world.draw_cost_factors(world.all_sensors, 0)
    draws = [first, np.roll(first, 1), second, cost_factors]
    assert np.abs(np.corrcoef(draws) - np.eye(4)).max() < 0.02
    assert np.log(cost_factors).std() == pytest.approx(0.1, rel=0.02)


def test_goodput_falls_with_the_square_of_distance_within_its_limits():
    goodput_bps = compute_goodput(LinkTable(), np.array([0.0, 80.0, 160.0, 5000.0]))
    assert goodput_bps / 0.99 == pytest.approx([4e6, 4e6, 1e6, 150e3])


def test_subset_of_sensors_has_the_same_attributes_noise_and_energy():
    whole = build_world(SMALL_FLEET, "fleet.gateways_per_farm = 3\nsensor.drain_probability = 0.5")
    indexes = np.array([399, 7, 120])
    subset = World(whole.scenario, draw_devices(whole.scenario, indexes))
    assert np.array_equal(subset.sensors.goodput_bps, whole.sensors.goodput_bps[indexes])
    assert np.array_equal(subset.draw_blocks(subset.all_sensors), whole.draw_blocks(indexes))
    ledgers = EnergyLedger(whole), EnergyLedger(subset)
    for ledger in ledgers:
        ledger.open_round(5)
    assert np.array_equal(ledgers[0].energy_j[indexes], ledgers[1].energy_j)


@pytest.mark.parametrize("block_count", [1, 4, 16])
def test_slice_has_block_zero_and_distinct_uniform_blocks(block_count):
    world = build_world(f"model.parameter_count = 4096\nsensor.slice_bytes = {1024 * block_count}")
    blocks = world.draw_blocks(world.all_sensors).astype(int)
    assert (np.diff(blocks) > 0).all()
    frequencies = np.bincount(blocks.ravel(), minlength=16) / len(blocks)
    assert frequencies == pytest.approx([1] + [(block_count - 1) / 15] * 15, abs=0.01)


def test_solar_harvest_keeps_the_yearly_mean_and_is_zero_at_midnight():
    world = build_world("fleet.farm_sizes = [2]\nsensor.harvest_profile = 'solar'")
    assert world.compute_harvest(0, 365 * 86400) / (365 * 96) == pytest.approx(world.sensors.harvest_j)
    assert not world.compute_harvest(0, 3 * 3600).any()


def test_scales_multiply_and_the_later_value_wins():
    events = build_world(
        SMALL_FLEET,
        """event = [
            {kind = "link_scale", value = 0.5, duration_s = 100},
            {kind = "link_scale", value = 0.2, offset_s = 50, duration_s = 100},
            {kind = "dropout", value = 0.9, start_round = 1, duration_s = 100},
            {kind = "dropout", value = 0.3, duration_s = 950},
            {kind = "gateway_outage", duration_s = 10, farm_fraction = 0.07},
            {kind = "gateway_capacity", value = 5, farm_fraction = 0.001},
        ]""",
    ).events
    assert [events.link_scale.get_value(0, time_s) for time_s in (0, 50, 100, 150)] == [0.5, 0.1, 0.2, 1]
    assert events.link_scale.find_finish_time(0, 0, 25 + 5 + 10 + 7) == pytest.approx(157)
    assert [events.dropout_probability.get_value(0, time_s) for time_s in (920, 970, 1000)] == [0.3, 0.9, 0.1]
    assert np.sum(events.gateway_power.get_values(np.arange(100), 5) == 0) == 7
    assert np.sum(events.capacity_override.get_values(np.arange(100), 1e6) == 5) == 1


def test_half_of_the_sensors_wake_in_the_first_eighth_at_exponent_three():
    world = build_world("fleet = {farm_sizes = [4000], wake_exponent = 3}")
    assert np.median(world.draw_wake_offsets(0)) == pytest.approx(30 / 8, rel=0.15)


def test_gauge_of_a_cell_only_rounds_and_any_other_gauge_is_noisy():
    world = build_world(
        "fleet.farm_sizes = [4000]\nsensor = {cell_fraction = 0.25, gauge_noise_j = 2, gauge_bias_j = 1}"
    )
    first_j, second_j = (
        world.read_gauges(world.all_sensors, np.full(4000, 460.0), index) for index in (0, 1)
    )
    assert len(world.cell_sensors) == pytest.approx(1000, rel=0.1)
    assert set(first_j[world.cell_sensors]) == {600}
    assert not world.sensors.harvest_j[world.cell_sensors].any()
    assert np.delete(first_j, world.cell_sensors).mean() == pytest.approx(461, abs=0.15)
    assert np.delete(first_j - second_j, world.cell_sensors).std() == pytest.approx(2 * 2**0.5, rel=0.05)
