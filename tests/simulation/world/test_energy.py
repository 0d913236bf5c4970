import numpy as np
import pytest

from joulefed.simulation.world.energy import EnergyLedger
from tests.support.worlds import build_world

SENSOR = np.array([0])
# Net 1 mW into a 20 J store that starts with 10 J.
ONE_SENSOR = """
fleet = {farm_sizes = [1], wake_window_s = 0}
sensor = {harvest_j = 1.8, idle_j = 0.9, initial_charge = 0.5, gauge_bias_j = 0.25, report_age_s = 1000}
"""


def test_store_saturates_at_its_capacity():
    ledger = EnergyLedger(build_world(ONE_SENSOR))
    ledger.advance_time(SENSOR, 50_000.0)
    assert ledger.energy_j[0] == 20


def test_brownout_ends_the_load_and_silences_the_sensor_until_it_holds_the_reserve():
    ledger = EnergyLedger(build_world(ONE_SENSOR))
    spent_j, lost_s = ledger.consume_energy(SENSOR, 0.0, 100.0, 1.001)
    assert (spent_j[0], lost_s[0]) == pytest.approx((10.01, 10))
    assert ledger.consume_energy(SENSOR, 2009.0, message_j=0.1)[0][0] == 0
    assert not ledger.is_live[0]
    ledger.advance_time(SENSOR, 2011.0)
    assert (ledger.is_live[0], ledger.boot_count[0]) == (True, 1)


def test_stale_report_omits_a_job_that_ended_after_its_measurement():
    ledger = EnergyLedger(build_world(ONE_SENSOR))
    ledger.consume_energy(SENSOR, 0.0, 100.0, 0.03)
    ledger.last_job_round_id[0] = 1
    ledger.advance_time(SENSOR, 900.0)
    assert np.concatenate(ledger.get_report(SENSOR, 1)) == pytest.approx([10.25, 0])
    ledger.advance_time(SENSOR, 1800.0)
    assert np.concatenate(ledger.get_report(SENSOR, 2)) == pytest.approx([10.25 - 3 + 0.8, 1])


def test_ledger_matches_integration_in_small_steps():
    world = build_world(
        """
        fleet.farm_sizes = [20, 20]
        round.period_s = 2500
        sensor = {harvest_profile = "solar", drain_probability = 0.3, storage_j = 8}
        [[event]]
        kind = "harvest_scale"
        value = 0.2
        offset_s = 30000
        duration_s = 7000
        farm_fraction = 0.5
        [[event]]
        kind = "drain"
        value = 3
        start_round = 17
        """
    )
    energy_j = world.sensors.initial_charge * 8
    for round_index in range(18):
        drains = world.draw_drains(round_index)
        for time_s in range(2500 * round_index, 2500 * (round_index + 1), 10):
            energy_j += 10 * (world.get_harvest_power(world.all_sensors, time_s) - 0.3 / 2500)
            for sensors, drained_s, drain_j in drains:
                energy_j[sensors] -= drain_j * ((time_s <= drained_s) & (drained_s < time_s + 10))
            energy_j = energy_j.clip(0, 8)
    ledger = EnergyLedger(world)
    ledger.open_round(18)
    assert ledger.energy_j == pytest.approx(energy_j, abs=0.1)
