"""The budget ledger: each sensor's newest report, and the jobs that the report may not reflect."""

from typing import NamedTuple

import numpy as np

from joulefed.planner.batteries import BatteryTable, BatteryUpdate, compute_standing_power
from joulefed.planner.fleet import DeclaredFleet
from joulefed.planner.ledger.energy import EnergyTable
from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask, Records, Reports, RoundSpec
from joulefed.protocol.settings import RoundSettings

JOB_HISTORY_LENGTH = 6
ROUND_HISTORY_LENGTH = 256
# A round has expired for a measurement only if the clock says so, and this many rounds plus twice the
# measurement's age in periods have opened since. A clock jump alone therefore expires nothing.
EXPIRY_ROUND_COUNT = 24

_DEFAULT_PERIOD_S = RoundSettings(quorum=1).period_s
_ONES = np.ones(JOB_HISTORY_LENGTH)


class Balances(NamedTuple):
    """The ledger's entries for some sensors at one time. Every array has one row per sensor."""

    sensors: Indexes
    budget_j: Floats  # Before the reserve is subtracted; NaN without a report.
    measured_at_s: Floats
    goodput_bps: Floats  # (n, slot_count)
    has_labels: Mask
    relays: Indexes  # The gateway that relayed the report; -1 if unknown.
    missing_bytes: Indexes
    cost_scales: Floats  # Multiplies the declared cost of a job.
    is_last_resort: Mask


class Budgets(NamedTuple):
    """One row per report. Each value is from the report if that is newer, and otherwise from the ledger."""

    sensors: Indexes
    budget_j: Floats
    energy_j: Floats
    pending_j: Floats
    measured_at_s: Floats
    is_newer: Mask
    is_current: Mask  # Newer, or a repetition of the recorded report.
    batteries: BatteryUpdate  # Of the newer reports.


class LedgerUpdate(NamedTuple):
    """The effect of a batch of reports, which `Ledger.apply_update` stores."""

    reports: Reports
    budgets: Budgets
    balances: Balances


class ReportTable(Table):
    boot_count: Indexes = add_column("i4", -1)
    sequence: Indexes = add_column("i4", -1)
    recorded_round_id: Indexes = add_column("i8", 0)
    energy_j: Floats = add_column("f8", np.nan)  # The reported charge, or the allowance of a cell.
    measured_at_s: Floats = add_column("f8", np.nan)
    pending_j: Floats = add_column("f8", 0.0)  # Cost of the jobs that may have run after the measurement.
    has_labels: Mask = add_column("?", False)
    relay: Indexes = add_column("i4", -1)
    missing_bytes: Indexes = add_column("i4", 0)
    goodput_bps: Floats = add_column("f8", 0.0, 1)
    # The newest jobs, oldest first. Column 0 also carries the cost of all earlier jobs, so a
    # measurement that predates the history is overcharged, never undercharged.
    job_round_ids: Indexes = add_column("i8", 0, JOB_HISTORY_LENGTH)
    job_costs_j: Floats = add_column("f8", 0.0, JOB_HISTORY_LENGTH)


class ExpiryTable(Table):
    """The newest rounds, oldest first, with the time after which none of their jobs can be running."""

    round_id: Indexes = add_column("i8", 0)
    expires_at_s: Floats = add_column("f8", -np.inf)
    period_s: Floats = add_column("f8", np.inf)


class Ledger:
    """Budget = reported energy - idle use since the measurement - jobs that may have run since."""

    def __init__(self, fleet: DeclaredFleet) -> None:
        self._fleet = fleet
        self.reports = ReportTable()
        self.energy = EnergyTable()
        self.batteries = BatteryTable()
        self.expiries = ExpiryTable(ROUND_HISTORY_LENGTH)

    def load_declarations(self) -> None:
        self.reports.ensure_width("goodput_bps", self._fleet.farms.gateways.shape[1])
        self.reports.ensure_rows(self._fleet.sensors.row_count)
        self.energy.ensure_rows(self._fleet.sensors.row_count)
        self.batteries.ensure_rows(self._fleet.sensors.row_count)

    def find_last_resorts(self, sensors: Indexes) -> Mask:
        """Return which of `sensors` may get a job only if the round would otherwise be lost."""
        return self.batteries.find_last_resorts(sensors, self._fleet.sensors.idle_power_w[sensors])

    def compute_standing_power(self, sensors: Indexes) -> Floats:
        table, period_s = self._fleet.sensors, self.expiries.period_s[-1]
        period_s = period_s if period_s < np.inf else _DEFAULT_PERIOD_S
        return compute_standing_power(table.idle_power_w[sensors], table.message_j[sensors], period_s)

    def record_round(self, spec: RoundSpec) -> None:
        """Bound how long a job of `spec` is charged: a sensor never reports a job that it did not receive."""
        expires_at_s = spec.opened_at_s + spec.settings.deadline_s + spec.settings.period_s
        table = self.expiries  # Row 0 is a sentinel that precedes every measurement.
        table.round_id[1:] = np.append(table.round_id[2:], spec.round_id)
        table.period_s[1:] = np.append(table.period_s[2:], spec.settings.period_s)
        table.expires_at_s[1:] = np.append(table.expires_at_s[2:], max(expires_at_s, table.expires_at_s[-1]))

    def get_balances(self, sensors: Indexes, now_s: float) -> Balances:
        table = self.reports
        measured_at_s = table.measured_at_s[sensors]
        idle_j = self._compute_idle_energy(sensors, now_s - measured_at_s)
        budget_j = table.energy_j[sensors] - table.pending_j[sensors] - idle_j
        goodput_bps = table.goodput_bps.take(sensors, axis=0)
        has_labels, relays = table.has_labels[sensors], table.relay[sensors]
        missing_bytes = table.missing_bytes[sensors]
        scales = self.energy.estimate_cost_scales(sensors, table.boot_count[sensors])
        return Balances(
            sensors,
            budget_j,
            measured_at_s,
            goodput_bps,
            has_labels,
            relays,
            missing_bytes,
            scales,
            self.find_last_resorts(sensors),
        )

    def compare_counters(self, rows: Records, now_s: float) -> tuple[Mask, Mask]:
        """Return which of `rows` (REPORT_DTYPE) are outdated, and which reset their sensor's counters.

        Lower counters than the recorded ones come from a delayed copy or from an erased device. They count
        once the recorded report has expired.
        """
        is_lower = self._compute_steps(rows) < 0
        if not is_lower.any():
            return is_lower, is_lower
        expired_round_id = self._find_expired_rounds(now_s - rows["age_s"], rows["age_s"])
        has_expired = self.reports.recorded_round_id[rows["sensor"]] < expired_round_id
        return is_lower & ~has_expired, is_lower & has_expired

    def _compute_steps(self, rows: Records) -> Indexes:
        boot_step = rows["boot_count"] - self.reports.boot_count[rows["sensor"]]
        sequence_step: Indexes = rows["sequence"] - self.reports.sequence[rows["sensor"]]
        np.copyto(sequence_step, boot_step, where=boot_step != 0)
        return sequence_step

    def compute_budgets(self, rows: Records, now_s: float) -> Budgets:
        """Return the budgets that hold once `rows` (REPORT_DTYPE) are recorded."""
        table, sensors, age_s = self.reports, rows["sensor"].copy(), rows["age_s"].copy()
        measured_at_s = now_s - age_s
        step = self._compute_steps(rows)
        expired_round_id = self._find_expired_rounds(measured_at_s, age_s)
        is_outdated, is_reset = self.compare_counters(rows, now_s)
        is_newer, is_current = (step > 0) | is_reset, ~is_outdated

        settled_round_id = np.maximum(rows["last_job_round_id"], expired_round_id)
        is_pending = table.job_round_ids.take(sensors, axis=0) > settled_round_id[:, None]
        pending_j = (table.job_costs_j.take(sensors, axis=0) * is_pending) @ _ONES
        pending_j = np.where(is_newer, pending_j, table.pending_j[sensors])
        newer, energy_j = sensors[is_newer], table.energy_j[sensors]
        batteries = self.batteries.build_update(
            rows.compress(is_newer),
            elapsed_s=measured_at_s[is_newer] - table.measured_at_s[newer],
            job_j=table.pending_j[newer] - pending_j[is_newer],
            standing_w=self.compute_standing_power(newer),
            storage_j=self._fleet.sensors.storage_j[newer],
        )
        energy_j[is_newer] = batteries.usable_j
        # A repetition never adds energy. It can show less, if the device was erased since.
        np.minimum(energy_j, rows["energy_j"], out=energy_j, where=is_current)
        measured_at_s = np.where(is_newer, measured_at_s, table.measured_at_s[sensors])
        idle_j = self._compute_idle_energy(sensors, np.where(is_newer, age_s, now_s - measured_at_s))
        return Budgets(
            sensors,
            energy_j - pending_j - idle_j,
            energy_j,
            pending_j,
            measured_at_s,
            is_newer,
            is_current,
            batteries,
        )

    def build_update(self, reports: Reports, now_s: float) -> LedgerUpdate:
        """Return the balances that hold once `reports` are recorded, without recording them."""
        table, rows, budgets = self.reports, reports.rows, self.compute_budgets(reports.rows, now_s)
        goodput_bps = np.zeros((len(rows), table.goodput_bps.shape[1]))
        slot_count = min(goodput_bps.shape[1], reports.goodput_bps.shape[1])
        goodput_bps[:, :slot_count] = reports.goodput_bps[:, :slot_count]
        # A poll may repeat the measurement while its links and labels have changed.
        balances = Balances(
            budgets.sensors,
            budgets.budget_j,
            budgets.measured_at_s,
            goodput_bps,
            rows["has_labels"] != 0,
            rows["gateway"].copy(),
            rows["missing_bytes"].copy(),
            self.energy.estimate_cost_scales(budgets.sensors, rows["boot_count"]),
            self.find_last_resorts(budgets.sensors),
        )
        reported = BatteryTable()
        reported.load_columns(budgets.batteries.columns)
        balances.is_last_resort[budgets.is_newer] = reported.find_last_resorts(
            np.arange(reported.row_count), self._fleet.sensors.idle_power_w[budgets.batteries.sensors]
        )
        if len(outdated := (~budgets.is_current).nonzero()[0]):
            for column, stored in zip(
                balances, self.get_balances(budgets.sensors[outdated], now_s), strict=True
            ):
                column[outdated] = stored
            balances.has_labels[:] &= rows["has_labels"] != 0  # The coordinator clears it for a quarantine.
        return LedgerUpdate(reports, budgets, balances)

    def apply_update(self, update: LedgerUpdate) -> None:
        reports, budgets, balances = update
        table, sensors = self.reports, budgets.sensors
        table.goodput_bps[sensors] = balances.goodput_bps
        table.has_labels[sensors] = balances.has_labels
        table.relay[sensors] = balances.relays
        table.missing_bytes[sensors] = balances.missing_bytes
        table.measured_at_s[sensors] = budgets.measured_at_s
        table.energy_j[sensors] = budgets.energy_j
        table.pending_j[sensors] = budgets.pending_j
        self.batteries.apply_update(budgets.batteries)
        newer = budgets.is_newer.nonzero()[0]
        sensors = sensors[newer]
        table.boot_count[sensors] = reports.rows["boot_count"][newer]
        table.sequence[sensors] = reports.rows["sequence"][newer]
        table.recorded_round_id[sensors] = self.expiries.round_id[-1]

    def charge_jobs(self, sensors: Indexes, costs_j: Floats, round_id: int) -> None:
        table = self.reports
        table.pending_j[sensors] += costs_j
        round_ids, history_j = table.job_round_ids.take(sensors, 0), table.job_costs_j.take(sensors, 0)
        history_j[:, 1] += history_j[:, 0]
        round_ids[:, :-1], history_j[:, :-1] = round_ids[:, 1:], history_j[:, 1:]
        round_ids[:, -1], history_j[:, -1] = round_id, costs_j
        table.job_round_ids[sensors], table.job_costs_j[sensors] = round_ids, history_j

    def _find_expired_rounds(self, measured_at_s: Floats, age_s: Floats) -> Indexes:
        """Return the id of the newest round whose jobs all ended before each measurement; 0 if none."""
        table = self.expiries
        by_count = ROUND_HISTORY_LENGTH - EXPIRY_ROUND_COUNT - age_s * (2 / table.period_s.min())
        ends = np.minimum(table.expires_at_s.searchsorted(measured_at_s), np.maximum(by_count, 1))
        round_ids: Indexes = table.round_id[ends.astype(np.int64) - 1]
        return round_ids

    def _compute_idle_energy(self, sensors: Indexes, duration_s: Floats) -> Floats:
        # A clock that steps back must not credit energy.
        return self._fleet.sensors.idle_power_w[sensors] * np.maximum(duration_s, 0.0)
