"""What each sensor's battery holds, how that changes, and how much of it jobs may use.

A report states the real charge. Jobs may use all of it, unless the battery is a primary cell with a service
life. A cell first sets aside its idle use and messages until that life ends. The rest, its surplus, is
released evenly over the remaining life into an *allowance*, from which each job is debited.

The gauge alone cannot meter this. A whole percent of a 30 kJ cell is weeks of use, so a budget that follows
the gauge repeats in every round, and then vanishes when the gauge steps. The table therefore counts the
jobs, and uses the gauge only as a bound, at the low end of its step. No reading returns counted energy, since
a stuck gauge can dip and spike too. Without an earlier count, as after a restore, the table assumes that the
cell has been used evenly since its installation.

Any other battery may or may not have a harvester, and none declares one. The table keeps the most that it has
lately regained in a day. That tells a solar sensor at dawn from a battery that is running out.
"""

from enum import IntEnum

import numpy as np

from joulefed.planner.table import Columns, Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask, Records
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.sensor_energy import DAY_S

LOW_CHARGE = 0.2
ROUND_MESSAGE_COUNT = 4  # Set aside per round: a check-in, a poll, and as many again for retries.
TREND_WINDOW_S = 30 * DAY_S  # A time constant. It spans a few steps of a cell's whole-percent gauge.
# Fractions of the capacity. A gauge that rises by more than the first was misreading, as in a frost.
# A rise by more than the second between two reports is a new or recharged battery.
GAUGE_RECOVERY_FRACTION = 0.05
REPLACEMENT_FRACTION = 0.5


class BatteryKind(IntEnum):
    UNSTATED = 0  # The report leaves the recorded declaration in force.
    ORDINARY = 1
    CELL = 2  # A primary cell with a service life.
    OMITTED = 3  # The same as UNSTATED. Only logs of release 0.4.0 have it.


class BatteryTable(Table):
    """One row per sensor, as of its newest measurement."""

    is_cell: Mask = add_column("?", False)
    capacity_j: Floats = add_column("f4", 0.0)
    gauge_step_j: Floats = add_column("f4", 0.0)
    reading_j: Floats = add_column("f4", np.nan)
    counted_until_s: Floats = add_column("f8", np.nan)  # The time up to which the other columns count.
    # Sums that decay over TREND_WINDOW_S: of time, of the reading's changes, and of the jobs' estimates.
    observed_s: Floats = add_column("f4", 0.0)
    change_j: Floats = add_column("f4", 0.0)
    job_j: Floats = add_column("f4", 0.0)
    # These decay over a day: the current rise of the charge without jobs, and the peak of that rise.
    rise_j: Floats = add_column("f4", 0.0)
    daily_recovery_j: Floats = add_column("f4", 0.0)
    # Only for cells.
    remaining_life_s: Floats = add_column("f4", 0.0)
    service_end_unix_s: Floats = add_column("f8", 0.0)
    counted_life_s: Floats = add_column("f8", 0.0)  # The remaining life by the elapsed times, not by a date.
    installed_unix_s: Floats = add_column("f8", np.nan)  # The latest declared date that has come.
    allowance_j: Floats = add_column("f8", 0.0)
    lowest_reading_j: Floats = add_column("f8", 0.0)
    counted_j: Floats = add_column("f8", 0.0)  # Used of `lowest_reading_j`.
    highest_reading_j: Floats = add_column("f8", 0.0)  # The maximum of `lowest_reading_j`.
    total_counted_j: Floats = add_column("f8", 0.0)  # Used since the count started.
    # The fraction of the capacity that even use would have left when the count started.
    initial_fraction: Floats = add_column("f4", np.inf)
    # For how long the gauge has exceeded `highest_reading_j`, less the time for which it has not.
    excess_s: Floats = add_column("f4", 0.0)

    def advance_times(self, reports: Records, now_s: float) -> Floats:
        """Advance to the measurements of new `reports`, and return the elapsed times; NaN at first.

        `age_s` may be wrong, and elapsed time releases a cell's energy. So the time never moves back, and a
        cell's count starts at `now_s`. The elapsed times then sum to at most the time since that start.
        """
        sensors = reports["sensor"].copy()
        is_new_cell = (reports["battery_kind"] == BatteryKind.CELL.value) & ~self.is_cell[sensors]
        previous_s = self.counted_until_s[sensors]
        until_s = np.fmax(previous_s, now_s - np.minimum(reports["age_s"], DAY_S) * ~is_new_cell)
        self.write_rows(sensors, counted_until_s=until_s)
        elapsed_s: Floats = until_s - previous_s
        return elapsed_s

    def record_reports(
        self, reports: Records, elapsed_s: Floats, job_j: Floats, standing_w: Floats, storage_j: Floats
    ) -> Floats:
        """Record new `reports` (REPORT_DTYPE), and return the joules that jobs and the reserve may use.

        `elapsed_s` is the time between the two measurements, NaN at first. `job_j` is the estimated cost of
        the jobs that ended between them. `standing_w` is the power that the sensor needs without jobs, and
        `storage_j` its capacity if the report states none.
        """
        sensors, reading_j, kinds = (
            reports["sensor"].copy(),
            reports["energy_j"].copy(),
            reports["battery_kind"],
        )
        elapsed_s = np.fmax(elapsed_s, 0.0)
        new: Columns = {
            "is_cell": kinds == BatteryKind.CELL.value,
            "capacity_j": np.where(reports["capacity_j"] > 0, reports["capacity_j"], storage_j),
            "gauge_step_j": reports["gauge_step_j"].copy(),
            "reading_j": reading_j.copy(),
            "remaining_life_s": reports["remaining_life_s"].copy(),
            "service_end_unix_s": reports["service_end_unix_s"].copy(),
        }
        # In old logs, the report of a cell without a battery has an allowance instead of the charge.
        is_unstated = (kinds == BatteryKind.UNSTATED.value) | (kinds == BatteryKind.OMITTED.value)
        if len(rows := (self.is_cell[sensors] & is_unstated).nonzero()[0]):
            for name, values in new.items():
                values[rows] = getattr(self, name)[sensors[rows]]
        self._rescale_readings(sensors, new)
        new |= self._compute_trends(sensors, new, elapsed_s, job_j)
        if new["is_cell"].any():
            cell_columns, usable_j = self._compute_allowances(
                sensors, new, elapsed_s, job_j, standing_w, reports
            )
            new |= {name: np.where(new["is_cell"], values, 0.0) for name, values in cell_columns.items()}
            np.minimum(reading_j, usable_j, out=reading_j, where=new["is_cell"])
        self.write_rows(sensors, **new)
        return reading_j

    def find_last_resorts(self, sensors: Indexes, idle_power_w: Floats) -> Mask:
        """Return whether each of `sensors` is below LOW_CHARGE, and its harvest will not end that in a day.

        A cell within its service life never is: its allowance protects it. `idle_power_w` is by sensor.
        """
        is_low: Mask = self.reading_j[sensors] < LOW_CHARGE * self.capacity_j[sensors]
        low = sensors[rows := is_low.nonzero()[0]]
        is_low[rows] = self.reading_j[low] < self.compute_last_resort_levels(low, idle_power_w)
        return is_low

    def compute_last_resort_levels(self, sensors: Indexes, idle_power_w: Floats) -> Floats:
        """Return the charge below which each of `sensors` is a last resort; 0 if it never is."""
        # Until a whole day has been observed, assume a harvester that is sized for the sensor's idle use.
        assumed_j = idle_power_w[sensors] * DAY_S * (self.observed_s[sensors] < DAY_S)
        low_j = LOW_CHARGE * self.capacity_j[sensors] - np.maximum(self.daily_recovery_j[sensors], assumed_j)
        # The factor covers the rounding of these columns: a gateway compares the unrounded reading.
        levels_j: Floats = low_j.clip(0) * (1 - 1e-6) * (self.remaining_life_s[sensors] <= 0)
        return levels_j

    def _rescale_readings(self, sensors: Indexes, new: Columns) -> None:
        """Convert the recorded readings of each gauge in percent to a changed `capacity_j`.

        A report does not state its gauge's unit. A reading in percent changes with the capacity.
        """
        former_j = self.capacity_j[sensors]
        rows = ((new["capacity_j"].astype(np.float32) != former_j) & (former_j > 0)).nonzero()[0]
        if not len(sensors := sensors[rows]):
            return
        ratios, reading_j = new["capacity_j"][rows] / former_j[rows], new["reading_j"][rows]
        previous_j = self.reading_j[sensors]
        is_percent = np.abs(reading_j - ratios * previous_j) <= np.abs(reading_j - previous_j)
        scales = np.where(is_percent, ratios, 1.0)
        names = ("reading_j", "change_j", "lowest_reading_j", "highest_reading_j")
        columns = {name: getattr(self, name)[sensors] * scales for name in names}
        # Readings far above a tiny former capacity would scale beyond the range of the column's float32.
        columns["change_j"] = columns["change_j"].clip(-MAX_QUANTITY, MAX_QUANTITY)
        # `total_counted_j` keeps the count, except in a checkpoint of release 0.3.0.
        counted_j = self.counted_j[sensors] * (self.highest_reading_j[sensors] == 0)
        self.write_rows(sensors, counted_j=counted_j, **columns)

    def _compute_trends(
        self, sensors: Indexes, new: Columns, elapsed_s: Floats, job_j: Floats
    ) -> dict[str, Floats]:
        change_j = new["reading_j"].astype(np.float32) - self.reading_j[sensors]
        is_same_battery = change_j <= REPLACEMENT_FRACTION * new["capacity_j"]  # False at the first report.
        window_decay, day_decay = np.exp(elapsed_s / -TREND_WINDOW_S), np.exp(elapsed_s / -DAY_S)
        rise_j = np.maximum(self.rise_j[sensors] * day_decay + change_j + job_j, 0.0)
        columns = {
            "observed_s": self.observed_s[sensors] * window_decay + elapsed_s,
            "change_j": self.change_j[sensors] * window_decay + change_j,
            "job_j": self.job_j[sensors] * window_decay + job_j,
            "rise_j": rise_j,
            "daily_recovery_j": np.maximum(self.daily_recovery_j[sensors] * day_decay, rise_j),
        }
        if not is_same_battery.all():
            for values in columns.values():
                values[~is_same_battery] = 0.0
        return columns

    def _count_remaining_life(
        self, sensors: Indexes, new: Columns, elapsed_s: Floats, life_s: Floats
    ) -> tuple[Mask, Floats, Floats, Floats]:
        """Return which cells are new, `installed_unix_s`, `counted_life_s`, and the extension of each life.

        The leader's date may be wrong, and the gateways of a farm may declare different installations.
        """
        end_s, former_end_s = new["service_end_unix_s"], self.service_end_unix_s[sensors]
        has_dates = (end_s > 0) & (former_end_s > 0)  # The logs of release 0.3.0 have none.
        stated_s = new["remaining_life_s"]
        extension_s = np.where(has_dates, end_s - former_end_s, stated_s - self.remaining_life_s[sensors])
        # `life_s` is 0 if the report states only the end.
        installed_s, latest_s = np.where(life_s > 0, end_s - life_s, np.nan), self.installed_unix_s[sensors]
        delay_s = np.where(np.isnan(installed_s - latest_s), extension_s, installed_s - latest_s)
        is_future = (life_s > 0) & (stated_s > life_s + DAY_S)  # Such a date counts once it has come.
        is_new_cell = ~self.is_cell[sensors] | ((delay_s > DAY_S) & ~is_future)
        installed_s[is_future] = np.nan
        installed_s = np.where(is_new_cell, installed_s, np.fmax(installed_s, latest_s))
        initial_s = np.where(life_s > 0, np.minimum(stated_s, life_s), stated_s)
        counted_s = self.counted_life_s[sensors] + extension_s - elapsed_s
        counted_s = np.where(has_dates & ~is_new_cell, counted_s, initial_s)
        return is_new_cell, installed_s, counted_s, extension_s.clip(0) * has_dates

    def _filter_spikes(
        self, sensors: Indexes, new: Columns, highest_j: Floats, elapsed_s: Floats
    ) -> tuple[Floats, Floats]:
        """Return the readings that count, and `excess_s`.

        A reading above `highest_j` is a spike, unless the first ones were too low, as in a frost. It counts
        only once such readings have lasted a day longer than the others, over at least three reports.
        """
        is_higher = new["reading_j"] > highest_j + _compute_gauge_tolerances(new)
        excess_s = self.excess_s[sensors] + np.where(is_higher, np.minimum(elapsed_s, DAY_S / 2), -elapsed_s)
        is_confirmed = excess_s > DAY_S
        reading_j = np.where(is_confirmed, new["reading_j"], np.minimum(new["reading_j"], highest_j))
        return reading_j, excess_s * ~is_confirmed

    def _compute_allowances(
        self,
        sensors: Indexes,
        new: Columns,
        elapsed_s: Floats,
        job_j: Floats,
        standing_w: Floats,
        reports: Records,
    ) -> tuple[dict[str, Floats], Floats]:
        """Return the columns of cells, and the joules that each may use."""
        capacity_j, step_j, max_elapsed_s = new["capacity_j"], new["gauge_step_j"], reports["max_elapsed_s"]
        released_s = np.where(max_elapsed_s > 0, np.minimum(elapsed_s, max_elapsed_s), elapsed_s)
        is_new_cell, installed_s, life_s, extension_s = self._count_remaining_life(
            sensors, new, released_s, reports["service_life_s"]
        )
        remaining_s = np.maximum(new["remaining_life_s"], life_s)
        # A checkpoint of release 0.3.0 has only the second column of each pair.
        lowest_j, highest_j = self.lowest_reading_j[sensors], self.highest_reading_j[sensors]
        total_j = np.maximum(self.total_counted_j[sensors], self.counted_j[sensors] * (highest_j == 0))
        highest_j = np.where(is_new_cell, new["reading_j"], np.maximum(highest_j, lowest_j))
        reading_j, excess_s = self._filter_spikes(sensors, new, highest_j, released_s)
        # Time that is not released stays in `life_s`, so its idle use is set aside instead of counted.
        used_j = standing_w * released_s + job_j
        total_j = np.where(is_new_cell, 0.0, total_j + used_j)
        elapsed_fraction, capacity_j = reports["elapsed_life_fraction"], capacity_j.clip(1e-9)
        is_uncounted = (is_new_cell | (reading_j > highest_j)) & (elapsed_fraction > 0)
        fractions = np.where(is_new_cell, np.inf, self.initial_fraction[sensors].astype(float))
        np.minimum(fractions, 1 - elapsed_fraction + total_j / capacity_j, out=fractions, where=is_uncounted)
        # A gauge that alternates between two values must not restart the count.
        has_moved = (reading_j > lowest_j + _compute_gauge_tolerances(new)) | (reading_j < lowest_j)
        has_moved |= is_new_cell
        lowest_j, highest_j = np.where(has_moved, reading_j, lowest_j), np.maximum(highest_j, reading_j)
        counted_j = np.where(has_moved, 0.0, self.counted_j[sensors] + used_j)
        initial_j = np.minimum(highest_j, fractions * capacity_j)
        counted_j = np.maximum(counted_j, total_j - (initial_j - lowest_j))
        surplus_j = np.maximum(
            bound_cell_charges(lowest_j, step_j, counted_j) - standing_w * remaining_s, 0.0
        )
        allowance_j = np.where(is_new_cell, 0.0, self.allowance_j[sensors] - job_j)
        # An extended life releases the unspent allowance again, over the added time too.
        allowance_j -= allowance_j.clip(0) * np.minimum(extension_s / np.maximum(remaining_s, 1.0), 1.0)
        released_fraction = np.where(is_new_cell, DAY_S, released_s) / np.maximum(remaining_s, 1.0)
        allowance_j += np.maximum(surplus_j - allowance_j, 0.0) * np.minimum(released_fraction, 1.0)
        columns = {
            "remaining_life_s": remaining_s,
            "counted_life_s": life_s,
            "allowance_j": allowance_j,
            "lowest_reading_j": lowest_j,
            "counted_j": counted_j,
            "highest_reading_j": highest_j,
            "total_counted_j": total_j,
            "installed_unix_s": installed_s,
            "initial_fraction": fractions,
            "excess_s": excess_s * ~is_new_cell,
        }
        return columns, np.clip(allowance_j, 0.0, surplus_j)


def _compute_gauge_tolerances(new: Columns) -> Floats:
    tolerance_j: Floats = new["gauge_step_j"] + GAUGE_RECOVERY_FRACTION * new["capacity_j"]
    return tolerance_j


def bound_cell_charges(reading_j: Floats, gauge_step_j: Floats, counted_j: Floats) -> Floats:
    """Return the least that cells hold. A gauge may round up, and a stuck one has missed more than a step."""
    charge_j: Floats = reading_j - np.maximum(gauge_step_j, counted_j)
    return charge_j


def compute_elapsed_life(remaining_s: Floats, life_s: Floats) -> Floats:
    """Return the elapsed fraction of each service life; 0 if it is unknown or not in progress."""
    return np.where(
        (remaining_s > 0) & (remaining_s < life_s), 1 - remaining_s / np.maximum(life_s, 1.0), 0.0
    )


def compute_standing_power(idle_power_w: Floats, message_j: Floats, period_s: float) -> Floats:
    """Return the watts that sensors need without jobs."""
    return idle_power_w + ROUND_MESSAGE_COUNT / period_s * message_j
