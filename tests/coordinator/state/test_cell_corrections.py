"""Neither a corrected declaration nor a wrong reading changes what a cell's jobs may use in its life."""

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.coordinator.state.batteries import estimate_drain_power
from joulefed.coordinator.state.reports import build_report_rows
from joulefed.planner.ledger.batteries import BatteryTable
from joulefed.protocol.sensor_energy import DAY_S, EnergyStorage, EnergyUnit
from tests.coordinator.state.test_measurement_times import CHECK_IN

STORAGE = EnergyStorage(battery_capacity_j=3000.0, service_life_days=100.0, installed_unix_s=0.0)


class Cell:
    """A cell without idle use, whose jobs use each budget in full."""

    def __init__(self, unit=EnergyUnit.BATTERY_PERCENT):
        self.table, self.unit, self.job_j, self.used_j = BatteryTable(1), unit, np.zeros(1), 0.0

    def report_level(self, day, level, **changes):
        storage = replace(STORAGE, **changes)
        energy_j, battery = storage.compute_charge(level, self.unit), storage.describe_battery(self.unit)
        rows = build_report_rows([replace(CHECK_IN, energy_j=energy_j, battery=battery)], day * DAY_S)
        rows["sensor"] = 0
        elapsed_s = self.table.advance_times(rows, day * DAY_S)
        self.job_j = self.table.record_reports(rows, elapsed_s, self.job_j, *np.zeros((2, 1)))
        self.used_j += self.job_j.item()


@pytest.mark.parametrize("wrong_capacity_j", [300.0, 6000.0])
@pytest.mark.parametrize("wrong_days", [range(20, 30), range(50, 52)], ids=["initial", "temporary"])
@pytest.mark.parametrize("step_percent", [0, 1])
@pytest.mark.parametrize("is_stuck", [False, True])
@pytest.mark.parametrize(
    ("unit", "full_level"), [(EnergyUnit.BATTERY_PERCENT, 100), (EnergyUnit.JOULES, 3000)]
)
def test_cell_uses_its_real_charge_after_a_wrong_capacity(
    unit, full_level, is_stuck, step_percent, wrong_days, wrong_capacity_j
):
    cell = Cell(unit)
    for day in range(20, 100):  # The count starts at 2,400 J.
        level = full_level * (1 if is_stuck else (2400 - cell.used_j) / 3000)
        capacity_j = wrong_capacity_j if day in wrong_days else 3000.0
        cell.report_level(day, level, battery_capacity_j=capacity_j, gauge_step_percent=step_percent)
    assert 2300 < cell.used_j < 2400.01


def test_corrected_capacity_is_no_loss_of_charge():
    cell = Cell()
    for day in range(10):
        cell.report_level(day, 100 - day, battery_capacity_j=3000.0 if day else 30_000.0)
    daily_loss_j = DAY_S * estimate_drain_power(cell.table, np.zeros(1, int), np.zeros(1)).item()
    assert daily_loss_j < 2 * cell.used_j / 10


@pytest.mark.parametrize("spike_days", [[1], [50], range(40, 60), range(1, 100, 3)])
def test_spike_of_a_stuck_gauge_returns_no_energy(spike_days):
    cell = Cell()
    for day in range(100):
        cell.report_level(day, 100 if day in spike_days else 50)
    assert 1400 < cell.used_j < 1500.01


@pytest.mark.parametrize("first_level", [0, 50])
def test_cell_recovers_from_low_first_readings(first_level):
    cell = Cell()
    for day in range(100):
        cell.report_level(day, first_level if day < 2 else 100 - cell.used_j / 30)
    assert 2800 < cell.used_j < 3000.01


@pytest.mark.parametrize("first_life_days", [10.0, 60.0])
def test_extended_service_life_keeps_the_count(first_life_days):
    cell = Cell()
    for day in range(100):
        cell.report_level(day, 100, service_life_days=first_life_days if day < 50 else 100.0)
    assert 2900 < cell.used_j < 3000.01


def test_extended_service_life_spreads_the_unspent_allowance():
    cell = Cell()
    for day in range(12):
        cell.job_j[:] = 0.0
        cell.report_level(day, 100, service_life_days=10.0 if day < 11 else 100.0)
    assert cell.job_j.item() == pytest.approx(2970 / 89)


def test_gateways_with_different_installation_dates_do_not_renew_the_allowance():
    cell = Cell()
    for index in range(20):
        cell.report_level(2, 100, installed_unix_s=2 * DAY_S * (index % 2 == 0))
    assert cell.used_j == pytest.approx(29.7)


@pytest.mark.parametrize("first_installed_day", [0, 3650], ids=["correct", "future"])
def test_replaced_cell_starts_a_count_although_its_service_life_ends_no_later(first_installed_day):
    cell = Cell()
    cell.report_level(0, 100, installed_unix_s=first_installed_day * DAY_S)
    for day in range(50):
        cell.report_level(day, 100)
    cell.used_j = 0.0
    for day in range(50, 100):
        cell.report_level(day, 100, installed_unix_s=50 * DAY_S, service_life_days=50.0)
    assert 2900 < cell.used_j < 3000.01


@pytest.mark.parametrize("future_days", [[50], range(0, 99, 2), range(1, 99, 2)])
def test_installation_date_in_the_future_keeps_the_count(future_days):
    cell = Cell()
    for day in range(100):
        cell.report_level(day, 50, installed_unix_s=365 * DAY_S * (day in future_days))
    assert 1400 < cell.used_j < 1500.01


def test_replacement_that_was_declared_in_advance_starts_a_count_on_its_date():
    cell = Cell()
    for day in range(50):
        cell.report_level(day, 10, installed_unix_s=50 * DAY_S * (day >= 40))
    cell.used_j = 0.0
    for day in range(50, 150):
        cell.report_level(day, 100, installed_unix_s=50 * DAY_S)
    assert 2800 < cell.used_j < 3000.01
