import pytest

from joulefed.protocol.sensor_energy import DAY_S, EnergyStorage, EnergyUnit

CELL = EnergyStorage(battery_capacity_j=1000.0, service_life_days=100.0, installed_unix_s=10 * DAY_S)
CAPACITOR = EnergyStorage(capacitance_f=4.0, cutoff_mv=2000.0)


@pytest.mark.parametrize(
    ("storage", "level", "unit", "expected_j"),
    [
        (EnergyStorage(), 7.5, EnergyUnit.JOULES, 7.5),
        (EnergyStorage(battery_capacity_j=200.0), 25.0, EnergyUnit.BATTERY_PERCENT, 50.0),
        (CAPACITOR, 3000.0, EnergyUnit.CAPACITOR_MILLIVOLTS, 10.0),
        (CAPACITOR, 1500.0, EnergyUnit.CAPACITOR_MILLIVOLTS, 0.0),
    ],
)
def test_gauge_reading_is_converted_to_joules(storage, level, unit, expected_j):
    assert storage.compute_available_energy(level, unit, 0.0) == pytest.approx(expected_j)


def test_cell_that_spends_every_allowance_lasts_its_service_life():
    remaining_j = 1000.0
    for day in range(10, 110):
        allowance_j = CELL.compute_available_energy(remaining_j, EnergyUnit.JOULES, day * DAY_S)
        assert allowance_j == pytest.approx(10.0)
        remaining_j -= allowance_j


def test_clock_before_the_installation_releases_only_the_first_day():
    assert CELL.compute_available_energy(100.0, EnergyUnit.BATTERY_PERCENT, 0.0) == pytest.approx(10.0)


def test_impossible_settings_and_readings_are_named():
    with pytest.raises(ValueError, match="service_life_days=365 requires battery_capacity_j"):
        EnergyStorage(service_life_days=365.0)
    with pytest.raises(ValueError, match="battery_percent=255 exceeds 100"):
        CELL.compute_available_energy(255.0, EnergyUnit.BATTERY_PERCENT, 0.0)
    with pytest.raises(ValueError, match="battery_percent=50 requires the sensor's battery_capacity_j"):
        CAPACITOR.compute_available_energy(50.0, EnergyUnit.BATTERY_PERCENT, 0.0)
