import numpy as np
import pytest

from joulefed.coordinator.state.batteries import estimate_drain_power
from joulefed.planner.ledger.batteries import BatteryKind, BatteryTable
from joulefed.planner.types import REPORT_DTYPE
from joulefed.protocol.sensor_energy import DAY_S

HOUR_S = 3600.0
SENSORS = np.array([0])


class ReportingSensor:
    """One sensor that reports to a table of its own."""

    def __init__(self, capacity_j, daily_j, gauge_step_j=0.0, life_days=None):
        self.table, self.time_s = BatteryTable(1), 0.0
        self.standing_w = np.array([daily_j / DAY_S])
        self.life_s = DAY_S * (life_days or 0)
        self.rows = np.zeros(1, REPORT_DTYPE)
        self.rows["capacity_j"], self.rows["gauge_step_j"] = capacity_j, gauge_step_j
        self.rows["battery_kind"] = BatteryKind.ORDINARY if life_days is None else BatteryKind.CELL

    def send_report(self, reading_j, elapsed_s=0.0, job_j=0.0):
        """Return the usable joules."""
        self.time_s += elapsed_s
        self.rows["energy_j"], self.rows["remaining_life_s"] = reading_j, max(self.life_s - self.time_s, 0)
        usable_j = self.table.record_reports(
            self.rows, np.array([elapsed_s]), np.array([job_j]), self.standing_w, np.zeros(1)
        )
        return usable_j.item()

    def is_last_resort(self):
        return self.table.find_last_resorts(SENSORS, self.standing_w).item()

    def estimate_daily_loss(self):
        return DAY_S * estimate_drain_power(self.table, SENSORS, self.standing_w).item()


GAUGES = {
    "exact": lambda stored_j, _: stored_j,
    "nearest": lambda stored_j, _: 30 * round(stored_j / 30),
    "ceiling": lambda stored_j, _: 30 * np.ceil(stored_j / 30),
    "stuck": lambda stored_j, _: 3000,
    "alternating": lambda _, report_index: 3000 - 30 * (report_index % 2),
}


@pytest.mark.parametrize("gauge", GAUGES)
def test_cell_that_spends_every_allowance_trains_every_week_and_lasts_its_service_life(gauge):
    sensor = ReportingSensor(3000, daily_j=5, gauge_step_j=30, life_days=364)
    stored_j, jobs_j = 3000.0, [sensor.send_report(3000)]
    for day in range(364):
        stored_j -= 5 + jobs_j[-1]
        jobs_j.append(sensor.send_report(GAUGES[gauge](stored_j, day), DAY_S, jobs_j[-1]))
    assert -1e-3 <= stored_j <= 60
    weekly_j = np.reshape(jobs_j[: 7 * 46], (46, 7)).sum(axis=1)
    assert weekly_j == pytest.approx((3000 - 5 * 364) / 52, rel=0.3)


def test_allowance_does_not_repeat_while_the_gauge_stays_the_same():
    sensor = ReportingSensor(30_000, daily_j=5, gauge_step_j=300, life_days=1825)
    first_j = sensor.send_report(30_000)
    assert first_j == pytest.approx((29_700 - 5 * 1825) / 1825)
    assert sensor.send_report(30_000, 900, job_j=first_j) == pytest.approx(first_j / 96, rel=0.01)
    assert sensor.send_report(29_700, DAY_S) == pytest.approx(first_j, rel=0.02)


def test_cell_with_only_its_idle_use_left_gets_nothing():
    sensor = ReportingSensor(30_000, daily_j=5, gauge_step_j=300, life_days=1000)
    assert sensor.send_report(5100) == sensor.send_report(5100, 10 * DAY_S) == 0
    assert not sensor.is_last_resort()


def test_cell_regains_its_allowance_after_its_gauge_dips():
    sensor = ReportingSensor(30_000, daily_j=5, gauge_step_j=300, life_days=1000)
    first_j = sensor.send_report(21_000)
    assert sensor.send_report(3000, HOUR_S) == 0
    assert sensor.send_report(21_000, HOUR_S) > first_j


def test_count_continues_through_a_gateway_that_states_no_battery():
    sensor = ReportingSensor(30_000, daily_j=5, gauge_step_j=300, life_days=1825)
    first_j = sensor.send_report(30_000)
    sensor.rows["battery_kind"] = BatteryKind.UNSTATED
    assert sensor.send_report(16.5, job_j=first_j - 1) == pytest.approx(1)
    sensor.rows["battery_kind"] = BatteryKind.CELL
    assert sensor.send_report(30_000, job_j=1) == pytest.approx(0)


def test_low_cell_becomes_a_last_resort_when_its_service_life_ends():
    sensor = ReportingSensor(30_000, daily_j=5, life_days=2)
    sensor.send_report(3000)
    assert not sensor.is_last_resort()
    sensor.send_report(2985, 3 * DAY_S)
    assert sensor.is_last_resort()


def test_solar_sensor_is_a_last_resort_only_after_its_panel_fails():
    sensor, stored_j = ReportingSensor(100, daily_j=150), 50.0
    for hour in range(5 * 24):
        stored_j = min(stored_j - 6.25 + 25 * (6 <= hour % 24 < 16), 100)
        sensor.send_report(stored_j, HOUR_S)
        assert not sensor.is_last_resort()
        assert hour < 24 or sensor.estimate_daily_loss() == 0
    sensor.send_report(10, 3 * DAY_S)
    assert sensor.is_last_resort()


def test_large_battery_is_a_last_resort_from_its_first_report_below_a_fifth():
    for reading_j, is_expected in ((30, True), (5900, True), (6000, False)):
        sensor = ReportingSensor(30_000, daily_j=5)
        assert sensor.send_report(reading_j) == reading_j
        assert sensor.is_last_resort() is is_expected


@pytest.mark.parametrize(
    ("gauge_step_j", "real_daily_j", "expected_daily_j"),
    [(0, 0, 0), (0, 40, 40), (300, 5, 5), (300, 200, 190)],
)
def test_daily_loss_is_the_declared_one_unless_the_gauge_contradicts_it(
    gauge_step_j, real_daily_j, expected_daily_j
):
    sensor = ReportingSensor(30_000, daily_j=5, gauge_step_j=gauge_step_j)
    for day in range(90):
        stored_j = 24_000 - real_daily_j * day
        sensor.send_report(gauge_step_j * round(stored_j / gauge_step_j) if gauge_step_j else stored_j, DAY_S)
    assert sensor.estimate_daily_loss() == pytest.approx(expected_daily_j, rel=0.05)


def test_trend_starts_again_with_a_new_battery():
    sensor = ReportingSensor(30_000, daily_j=5)
    for reading_j in (900, 300, 30_000, 29_900):
        sensor.send_report(reading_j, DAY_S)
    assert sensor.estimate_daily_loss() == pytest.approx(100)


def test_burst_of_jobs_is_no_trend_of_a_sensor_that_harvests():
    sensor = ReportingSensor(20, daily_j=30)
    for index in range(8):
        sensor.send_report(16 - 1.8 * index, 900, job_j=2)
    assert sensor.estimate_daily_loss() == 0
