"""Learns what jobs really cost, and how often stores lose energy, from consecutive reports."""

import numpy as np

from joulefed.planner.ledger.batteries import BatteryTable
from joulefed.planner.ledger.tables import JobPhase, JobTable, ReportTable, SensorTable
from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask, RoundSpec

GAUGE_ERROR_FRACTION = 0.05  # Of `storage_j`. A job that costs much less says little about its cost.
GAIN = 0.5  # The weight of the newest sample.
# One job changes an estimate by at most this factor. A reboot is a brown-out only if that empties the store.
MAX_COST_RATIO = 3.0
COST_DECAY = 0.001  # Per round, so that a job that seems unaffordable is measured again within weeks.
COST_ERROR_PROBABILITY = 0.02  # That a job costs more than its estimate; weighed against the risk of a drain.
SHORTFALL_GRID_J = np.geomspace(1e-3, 1e3, 61)


class EnergyTable(Table):
    """One row per sensor: what has been learned, and the last measurement that no job overlapped."""

    cost_scale: Floats = add_column("f4", 1.0)  # Real over declared cost.
    income_w: Floats = add_column("f4", 0.0)  # Harvest minus idle use and drains.
    energy_j: Floats = add_column("f4", np.nan)
    measured_at_s: Floats = add_column("f8", np.nan)
    boot_count: Indexes = add_column("i4", 0)
    # Estimated cost of the jobs of ended rounds since the measurement.
    spent_j: Floats = add_column("f4", 0.0)
    spent_at_s: Floats = add_column("f8", 0.0)  # The opening of the first of those rounds.

    def reset_costs(self, sensors: Indexes) -> None:
        """Discard the scales of `sensors`, and the measurements from which earlier jobs would change them."""
        self.write_rows(sensors, cost_scale=1.0, energy_j=np.nan, measured_at_s=np.nan, spent_j=0.0)

    def estimate_cost_scales(self, sensors: Indexes, boot_counts: Indexes, batteries: BatteryTable) -> Floats:
        """Return the factor, at least 1, on each declared cost. It covers a reboot not yet learned from."""
        scales: Floats = np.maximum(self.cost_scale[sensors], 1.0, dtype=np.float64)
        if len(rows := (boot_counts > self.boot_count[sensors]).nonzero()[0]):
            stored_j, spent_j = self.energy_j[sensors[rows]], self.spent_j[sensors[rows]]
            is_brownout = (spent_j < stored_j) & self._find_emptied_stores(sensors[rows], spent_j, batteries)
            scales[rows[is_brownout]] *= stored_j[is_brownout] / spent_j[is_brownout]
        return scales

    def learn_round(
        self,
        new: ReportTable,
        profiles: SensorTable,
        jobs: JobTable,
        batteries: BatteryTable,
        spec: RoundSpec,
    ) -> Floats | None:
        """Learn from the reports since the last round's end. Return their drain rates, if they show any."""
        # Costs are learned from the jobs that have started, not from the limits that were charged.
        assigned_j = jobs.estimated_j * (jobs.phase >= JobPhase.RUNNING.value)
        pending_j = np.where(new.pending_j > 0, new.pending_j - (jobs.charge_j - assigned_j), 0.0)
        has_rebooted = new.boot_count > self.boot_count
        is_usable = has_rebooted | (pending_j <= assigned_j + 1e-9)
        is_usable &= new.measured_at_s != self.measured_at_s
        unmeasured_j = np.minimum(pending_j, assigned_j)
        spent_j = self.spent_j + (assigned_j - unmeasured_j)
        np.copyto(self.spent_at_s, spec.opened_at_s, where=self.spent_j == 0)
        has_interval = is_usable & (new.measured_at_s > self.measured_at_s)

        sensors = (has_interval & (spent_j == 0)).nonzero()[0]
        rates = self._learn_income(new, profiles, sensors, spec.settings.period_s) if len(sensors) else None
        self.cost_scale[:] += COST_DECAY * (1 - self.cost_scale)
        sensors = (has_interval & (spent_j > 1e-9)).nonzero()[0]
        self._learn_costs(new, profiles, batteries, sensors, spent_j[sensors], rates)

        self.spent_j[:] = np.where(is_usable, unmeasured_j, self.spent_j + assigned_j)
        np.copyto(self.spent_at_s, spec.opened_at_s, where=is_usable)
        for name in ("energy_j", "measured_at_s", "boot_count"):
            np.copyto(getattr(self, name), getattr(new, name), where=is_usable)
        return rates

    def _find_emptied_stores(self, sensors: Indexes, spent_j: Floats, batteries: BatteryTable) -> Mask:
        """Return which batteries the jobs of `spent_j` can have emptied. A cell's `energy_j` is no charge."""
        held_j = np.where(batteries.is_cell[sensors], batteries.reading_j[sensors], 0.0)
        is_emptied: Mask = np.maximum(held_j, self.energy_j[sensors]) <= MAX_COST_RATIO * spent_j
        return is_emptied

    def _learn_income(
        self, new: ReportTable, profiles: SensorTable, sensors: Indexes, period_s: float
    ) -> Floats:
        """Learn from `sensors`, which had no job. Return their rate per second of each grid shortfall."""
        old_j, new_j = self.energy_j[sensors], new.energy_j[sensors]
        interval_s = new.measured_at_s[sensors] - self.measured_at_s[sensors]
        error_j = new_j - old_j - self.income_w[sensors] * interval_s
        # A full store may have turned away any amount.
        np.maximum(error_j, 0.0, out=error_j, where=new_j >= compute_full_level(profiles.storage_j[sensors]))
        self.income_w[sensors] += error_j / (interval_s + period_s)

        budget_j = old_j - profiles.idle_power_w[sensors] * interval_s
        shortfall_j = budget_j - new_j
        counts = _sum_above_grid(shortfall_j[shortfall_j > SHORTFALL_GRID_J[0]], None)
        if not counts[0]:
            return counts
        # Only a store that held more than a shortfall can show it.
        rates: Floats = np.minimum.accumulate(counts / (_sum_above_grid(budget_j, interval_s) + period_s))
        return rates

    def _learn_costs(
        self,
        new: ReportTable,
        profiles: SensorTable,
        batteries: BatteryTable,
        sensors: Indexes,
        spent_j: Floats,
        rates: Floats | None,
    ) -> None:
        old_j, new_j, storage_j = self.energy_j[sensors], new.energy_j[sensors], profiles.storage_j[sensors]
        old_at_s, new_at_s = self.measured_at_s[sensors], new.measured_at_s[sensors]
        spent_at_s = np.clip(self.spent_at_s[sensors], old_at_s, new_at_s)
        full_j = compute_full_level(storage_j)
        income_w = np.maximum(self.income_w[sensors], 0.0) - profiles.idle_power_w[sensors]
        stored_j = np.minimum(old_j + income_w * (spent_at_s - old_at_s), np.maximum(old_j, full_j))
        has_rebooted = new.boot_count[sensors] > self.boot_count[sensors]
        is_brownout = has_rebooted & self._find_emptied_stores(sensors, spent_j, batteries)
        real_j = np.where(is_brownout, stored_j, stored_j + income_w * (new_at_s - spent_at_s) - new_j)
        ratios = np.clip(real_j / spent_j, 1 / MAX_COST_RATIO, MAX_COST_RATIO)

        gains = GAIN * spent_j**2 / (spent_j**2 + (GAUGE_ERROR_FRACTION * storage_j) ** 2) * (new_j < full_j)
        gains[is_brownout] = 1.0
        if rates is not None:
            risks = estimate_drain_risks(rates, real_j - spent_j, new_at_s - old_at_s)
            gains /= 1 + risks * (ratios > 1) / COST_ERROR_PROBABILITY
        scales = self.cost_scale[sensors]
        self.cost_scale[sensors] = scales + gains * (ratios * np.maximum(scales, 1.0) - scales)


def estimate_drain_risks(drain_rates: Floats, shortfall_j: Floats, exposure_s: Floats | float) -> Floats:
    """Return the expected number of drains of over `shortfall_j` within `exposure_s`."""
    risks: Floats = np.interp(shortfall_j, SHORTFALL_GRID_J, drain_rates) * exposure_s
    return risks


def compute_full_level(storage_j: Floats) -> Floats:
    """Return the reading from which a store may be full."""
    return (1 - 2 * GAUGE_ERROR_FRACTION) * storage_j


def _sum_above_grid(values_j: Floats, weights: Floats | None) -> Floats:
    sums = np.bincount(SHORTFALL_GRID_J.searchsorted(values_j), weights, len(SHORTFALL_GRID_J) + 1)
    return sums[:0:-1].cumsum(dtype=np.float64)[::-1]
