"""The state of a partition's batteries, for the operator. No I/O."""

from itertools import chain

import numpy as np

from joulefed.coordinator.state.partition import Partition
from joulefed.planner.ledger.batteries import BatteryTable, bound_cell_charges
from joulefed.planner.ledger.ledger import Ledger, find_mqtt_reports
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.operator import BatteryList, BatteryQuery, BatteryState, BatteryStatus
from joulefed.protocol.sensor_energy import DAY_S

RECOVERY_DAY_COUNT = 3  # A loss that so many days of harvest restore is weather, not a trend.
MAX_DAYS_LEFT = 36_500  # A slower loss is the noise of a steady charge.
SILENT_ROUND_COUNT = 2


def find_silent_sensors(partition: Partition, sensors: Indexes) -> Mask:
    """Return which of `sensors` have missed the last SILENT_ROUND_COUNT training rounds."""
    ledger = partition.ledger
    # Rollbacks also take round ids, and an update that precedes its report sets only `decided_round_id`.
    round_counts = np.minimum(
        ledger.round_number - ledger.reports.seen_round_number[sensors],
        ledger.round_id - ledger.reports.decided_round_id[sensors],
    )
    is_silent: Mask = round_counts - partition.is_round_active >= SILENT_ROUND_COUNT
    return is_silent


def find_mqtt_sensors(partition: Partition, sensors: Indexes) -> Mask:
    """Return for which of `sensors` a gateway checks in, with a constant in place of a measured energy."""
    ledger = partition.ledger
    return find_mqtt_reports(ledger.reports.boot_count[sensors], ledger.batteries.reading_j[sensors])


def list_batteries(partition: Partition, query: BatteryQuery, now_s: float) -> BatteryList:
    """Return the batteries that will run out first. Only those are converted to objects."""
    table = partition.ledger.batteries
    farms = list(partition.registry.select_farms(query.farm_id))
    by_farm = [farm.sensors for _, farm in farms]
    sensors = np.fromiter(chain.from_iterable(item.values() for item in by_farm), np.int64)
    starts = np.cumsum([0, *map(len, by_farm)])
    rows = np.flatnonzero((table.capacity_j[sensors] > 0) & ~find_mqtt_sensors(partition, sensors))
    days_left = _estimate_lifetimes(partition, sensors[rows], now_s)[1]
    keys = (_compute_charges(table, sensors[rows]), find_silent_sensors(partition, sensors[rows]), days_left)
    listed = np.sort(rows[np.lexsort(keys)[: query.limit]])
    farm_indexes = starts.searchsorted(listed, side="right") - 1
    sensor_ids = {index: list(by_farm[index]) for index in set(farm_indexes.tolist())}
    offsets = listed - starts[farm_indexes]
    names = [
        (farms[index][0], sensor_ids[index][offset])
        for index, offset in zip(farm_indexes.tolist(), offsets.tolist(), strict=True)
    ]
    return BatteryList(build_battery_statuses(partition, sensors[listed], names, now_s), len(rows))


def build_battery_statuses(
    partition: Partition, sensors: Indexes, names: list[tuple[str, str]], now_s: float
) -> list[BatteryStatus]:
    """`names` has the (farm_id, sensor_id) of each of `sensors`."""
    ledger = partition.ledger
    table, age_s = ledger.batteries, np.fmax(now_s - ledger.reports.measured_at_s[sensors], 0.0)
    daily_loss_j, days_left = _estimate_lifetimes(partition, sensors, now_s)
    remaining_s = table.remaining_life_s[sensors]
    conditions = {
        BatteryState.LAST_RESORT: ledger.find_last_resorts(sensors),
        BatteryState.NO_SURPLUS: _find_cells_without_surplus(ledger, sensors),
        BatteryState.BUDGETED: remaining_s > 0,
        BatteryState.FALLING: days_left < np.inf,
        BatteryState.STEADY: np.ones(len(sensors), bool),
    }
    columns = (
        _compute_charges(table, sensors).round(2),
        table.reading_j[sensors].astype(float).round(3),
        table.capacity_j[sensors].astype(float).round(3),
        daily_loss_j.round(3),
        np.where(days_left < np.inf, days_left.round(1), np.array(None)),
        np.where(table.is_cell[sensors], ((remaining_s - age_s) / DAY_S).clip(0).round(1), np.array(None)),
        np.array(list(conditions), object)[np.argmax(list(conditions.values()), axis=0)],
        find_silent_sensors(partition, sensors),
    )
    rows = zip(names, *(column.tolist() for column in columns), strict=True)
    return [BatteryStatus(sensor_id, farm_id, *values) for (farm_id, sensor_id), *values in rows]


def describe_battery(battery: BatteryStatus) -> str:
    if battery.is_silent:
        return f"Its battery was at {battery.charge_percent:.3g}% in its last report."
    charge = f"Its battery is at {battery.charge_percent:.3g}%"
    if battery.days_left is None:
        return f"{charge}, and is not falling."
    daily_loss = f"{battery.daily_loss_j:,.2f}" if battery.daily_loss_j >= 0.1 else battery.daily_loss_j
    duration = f"lasts about {_format_days(battery.days_left)} at {daily_loss} J a day."
    trend = f"{charge}, which {duration}"
    estimated_percent = 100 * battery.days_left * battery.daily_loss_j / battery.capacity_j
    if battery.service_days_left is not None and estimated_percent < battery.charge_percent - 1.0:
        trend = (
            f"Its gauge reads {battery.charge_percent:.3g}%, but its age and its counted use leave "
            f"{estimated_percent:.0f}%, which {duration}"
        )
    life = f"the remaining {_format_days(battery.service_days_left or 0)} of its service life"
    if battery.state is BatteryState.NO_SURPLUS:
        return f"{trend} It gets no jobs, because it needs all of that for {life}."
    if battery.state is BatteryState.BUDGETED:
        return f"{trend} Its budget is an allowance, which releases the surplus evenly over {life}."
    return trend


def _format_days(day_count: float) -> str:
    return f"{day_count:,.{int(day_count < 10)}f} days"


def _bound_charges(table: BatteryTable, sensors: Indexes) -> Floats:
    return bound_cell_charges(
        table.lowest_reading_j[sensors], table.gauge_step_j[sensors], table.counted_j[sensors]
    )


def _compute_required_charges(ledger: Ledger, sensors: Indexes) -> Floats:
    """Return the joules that cells need, without jobs, until their service lives end."""
    return ledger.compute_standing_power(sensors) * ledger.batteries.remaining_life_s[sensors]


def _find_cells_without_surplus(ledger: Ledger, sensors: Indexes) -> Mask:
    is_short = _bound_charges(ledger.batteries, sensors) <= _compute_required_charges(ledger, sensors)
    return ledger.batteries.is_cell[sensors] & is_short


def _estimate_charges(ledger: Ledger, sensors: Indexes) -> Floats:
    """Return the joules that `sensors` hold: the reading, unless the count of a cell is lower.

    The count is exact to one step of the gauge. Within that step, the estimate agrees with the planner's.
    """
    table = ledger.batteries
    counted_j = _bound_charges(table, sensors) + table.gauge_step_j[sensors]
    required_j = _compute_required_charges(ledger, sensors)
    np.minimum(counted_j, required_j, out=counted_j, where=_find_cells_without_surplus(ledger, sensors))
    reading_j = table.reading_j[sensors]
    return np.where(table.is_cell[sensors], np.minimum(reading_j, counted_j), reading_j)


def _compute_charges(table: BatteryTable, sensors: Indexes) -> Floats:
    """Return the percent of its capacity that each of `sensors` holds."""
    capacity_j = np.maximum(table.capacity_j[sensors], 1e-9, dtype=float)
    percents: Floats = np.fmin(100 * (table.reading_j[sensors] / capacity_j), 100.0)
    return percents


def estimate_drain_power(table: BatteryTable, sensors: Indexes, standing_w: Floats) -> Floats:
    """Return the watts that each of `sensors` loses in the long run; 0 if its harvest keeps up.

    It is the declared use plus the jobs, corrected as far as the gauge contradicts that.
    """
    observed_s, step_j = table.observed_s[sensors].astype(float), table.gauge_step_j[sensors]
    loss_j = -table.change_j[sensors]
    job_j = table.job_j[sensors]
    low_w, high_w = (loss_j - job_j + np.array([-step_j, step_j])) / np.maximum(observed_s, 1.0)
    is_cell, is_falling = (
        table.is_cell[sensors],
        loss_j + step_j > RECOVERY_DAY_COUNT * table.daily_recovery_j[sensors],
    )
    # Jobs come in bursts, which end when the budget does, so they are spread over at least a day.
    drain_w = np.clip(standing_w, low_w, np.where(is_cell, np.inf, high_w)) + job_j / np.maximum(
        observed_s, DAY_S
    )
    limited_w: Floats = drain_w.clip(0) * (is_cell | is_falling)
    return limited_w


def _estimate_lifetimes(partition: Partition, sensors: Indexes, now_s: float) -> tuple[Floats, Floats]:
    """Return the joules that each of `sensors` loses a day, and its days left; infinity if it is steady."""
    ledger = partition.ledger
    daily_loss_j = DAY_S * estimate_drain_power(
        ledger.batteries, sensors, ledger.compute_standing_power(sensors)
    )
    age_days = np.fmax(now_s - ledger.reports.measured_at_s[sensors], 0.0) / DAY_S
    days_left = _estimate_charges(ledger, sensors) / daily_loss_j.clip(1e-12) - age_days
    return daily_loss_j, np.where(days_left <= MAX_DAYS_LEFT, days_left.clip(0), np.inf)
