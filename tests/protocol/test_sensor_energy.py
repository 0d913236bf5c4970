import pytest

from joulefed.protocol.messages import Battery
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
    assert storage.compute_charge(level, unit) == pytest.approx(expected_j)


def test_declaration_has_the_end_of_the_service_life_and_the_step_of_a_percent_gauge():
    assert CELL.describe_battery(EnergyUnit.BATTERY_PERCENT) == Battery(1000, 10, 110 * DAY_S, 100 * DAY_S)
    assert CELL.describe_battery(EnergyUnit.JOULES).gauge_step_j == 0
    assert CAPACITOR.describe_battery(EnergyUnit.CAPACITOR_MILLIVOLTS) == Battery()


def test_impossible_settings_and_readings_are_named():
    with pytest.raises(ValueError, match="service_life_days=365 requires battery_capacity_j"):
        EnergyStorage(service_life_days=365.0)
    with pytest.raises(ValueError, match="battery_percent=255 exceeds 100"):
        CELL.compute_charge(255.0, EnergyUnit.BATTERY_PERCENT)
    with pytest.raises(ValueError, match="battery_percent=50 requires the sensor's battery_capacity_j"):
        CAPACITOR.compute_charge(50.0, EnergyUnit.BATTERY_PERCENT)
