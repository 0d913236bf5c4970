"""The links and budgets that sensors will report, and the risk that a drain has made a report wrong.

A missing sensor is expected with its usual link and its usual harvest. Weather changes whole farms at once,
so both are corrected by how the newest check-ins of its farm, and of the fleet, differ from their own
prediction.
"""

import numpy as np

from joulefed.planner.estimates.arrivals import Arrivals
from joulefed.planner.estimates.history import History
from joulefed.planner.ledger.ledger import Balances, Ledger
from joulefed.planner.types import Floats, Indexes, RoundSpec
from joulefed.protocol.outcomes import Mode

LINK_GAIN = 0.25  # The weight of a round's goodput in the usual one.
RECENCY_FRACTION = 0.05  # Of the wake window: an earlier check-in says 1/e as much about a change.
SIGNIFICANT_SIGMA_COUNT = 3.0
MAX_SAMPLE_COUNT_PER_FARM = 40
MIN_FADING_SAMPLE_COUNT = 8
MIN_LOSS_FRACTION = 0.1  # Of `storage_j`.
MAX_STEADY_CHANGE = 0.2  # In a farm whose links changed by more, a sensor's own change says little.


class SensorPredictor:
    """The predictions of one round."""

    def __init__(self, ledger: Ledger, history: History, arrivals: Arrivals, spec: RoundSpec) -> None:
        self._ledger, self._history, self._arrivals = ledger, history, arrivals
        self._opened_at_s = spec.opened_at_s
        table, log_goodput = ledger.sensors, history.sensors.log_goodput
        if len(new := np.isnan(log_goodput[:, -1]).nonzero()[0]):
            log_goodput[new] = _get_logarithms(ledger.reports.goodput_bps[new])
        budget_j = ledger.get_budgets(np.arange(table.row_count), spec.opened_at_s)
        harvest_j = np.maximum(ledger.energy.income_w + table.idle_power_w, 0.0) * spec.settings.period_s
        self._budget_j = np.minimum(budget_j + harvest_j, np.maximum(table.storage_j, budget_j))
        self._link_changes = self._budget_changes_j = np.zeros(ledger.farms.row_count)  # By farm.

    def measure_changes(self) -> None:
        ledger = self._ledger
        sensors, weights = self._sample_check_ins()
        farms, farm_count = ledger.sensors.farm[sensors], ledger.farms.row_count
        errors, statistics = self._measure_links(sensors), self._history.statistics
        self._link_changes = _estimate_changes(farms, farm_count, errors, weights)
        if len(errors) >= MIN_FADING_SAMPLE_COUNT:  # 1.48 median deviations are one standard deviation.
            statistics.fading_sigma = 1.48 * float(np.median(np.abs(errors - self._link_changes[farms])))
        reports, jobs = ledger.reports, ledger.jobs
        # The prediction is of the budget before this round's job.
        pending_j = np.maximum(reports.pending_j[sensors] - jobs.charge_j[sensors], 0.0)
        idle_s = self._opened_at_s - reports.measured_at_s[sensors]
        budget_j = reports.energy_j[sensors] - pending_j - ledger.sensors.idle_power_w[sensors] * idle_s
        errors_j = np.nan_to_num(budget_j - self._budget_j[sensors], posinf=0.0, neginf=0.0)
        self._budget_changes_j = _estimate_changes(farms, farm_count, errors_j, weights)
        # After a frost, for example, the recorded budgets say little about who can afford a job.
        min_loss_j = MIN_LOSS_FRACTION * ledger.sensors.storage_j[sensors].sum() / max(len(sensors), 1)
        self.has_fleet_lost_energy = bool(-self._budget_changes_j.sum() > min_loss_j * farm_count)

    def predict_balances(self, balances: Balances, rows: Indexes | slice, now_s: float) -> None:
        """Replace the recorded values in the `rows` of missing sensors, and links that are outdated."""
        reports, sensors, changes = self._ledger.reports, balances.sensors, self._link_changes
        farms, missing = self._ledger.sensors.farm.take(sensors), sensors[rows]
        budget_j = self._budget_j.take(missing)
        max_budget_j = np.maximum(self._ledger.sensors.storage_j.take(missing), budget_j)
        balances.budget_j[rows] = np.minimum(
            budget_j + self._budget_changes_j.take(farms[rows]), max_budget_j
        )
        if reading_bytes := self._history.statistics.reading_bytes:
            has_uploaded = reports.served_round_number[missing] == reports.seen_round_number[missing]
            has_uploaded &= reports.mode[missing] == Mode.OFFLOAD.value
            predicted_bytes = balances.missing_bytes[rows] * ~has_uploaded + np.int64(reading_bytes)
            balances.missing_bytes[rows] = predicted_bytes.clip(0, 2**31 - 1) * (
                balances.missing_bytes[rows] > 0
            )
        if (is_changed := np.abs(changes) > MAX_STEADY_CHANGE).any():
            # A sleeping sensor may have checked in before the change.
            errors = self._measure_links(sensors)
            is_stale = is_changed[farms] & (reports.poll_at_s[sensors] != now_s)
            is_stale &= np.abs(errors) < np.abs(errors - changes[farms])
            is_stale[rows] = True
            rows = is_stale.nonzero()[0]
        goodput_bps = np.exp(self._history.sensors.log_goodput.take(sensors[rows], axis=0))
        goodput_bps *= balances.goodput_bps[rows] > 0
        balances.goodput_bps[rows] = goodput_bps * np.exp(changes).take(farms[rows])[:, None]

    def learn_links(self) -> None:
        """Move the usual links towards those of this round, as of the last `measure_changes`."""
        ledger, statistics = self._ledger, self._history.statistics
        reports = ledger.reports
        was_served = (reports.served_round_number == ledger.round_number - 1) & (reports.woke_at_s < np.inf)
        if len(sizes := reports.missing_bytes[was_served & (reports.previous_mode == Mode.OFFLOAD.value)]):
            statistics.reading_bytes = int(np.median(sizes))
        log_goodput, farms = self._history.sensors.log_goodput, ledger.sensors.farm
        log_goodput += self._link_changes[farms, None]
        is_steady = (np.abs(self._link_changes) < MAX_STEADY_CHANGE)[farms]
        sensors = (is_steady & (self._arrivals.table.wake_s < np.inf)).nonzero()[0]
        new = _get_logarithms(ledger.reports.goodput_bps.take(sensors, axis=0))
        errors = new - log_goodput.take(sensors, axis=0)
        # A link that has appeared or vanished, or that of a new sensor, has no usual goodput.
        is_comparable = np.abs(errors) < 5
        log_goodput[sensors] = new - (1 - LINK_GAIN) * np.where(is_comparable, errors, 0)
        # `_arrivals` keeps a check-in whose commit has failed, for which the ledger has no times.
        ages_s = ledger.reports.woke_at_s[sensors] - ledger.reports.measured_at_s[sensors]
        if is_comparable.any() and len(ages_s := ages_s[np.isfinite(ages_s)]):
            statistics.report_age_s = float(np.clip(ages_s, 0.0, 1e6).mean())

    def _sample_check_ins(self) -> tuple[Indexes, Floats]:
        """Return the recent check-ins of the sensors that had a prediction, and their weights."""
        wake_s = self._arrivals.table.wake_s[: len(self._budget_j)]
        sensors = ((wake_s < np.inf) & np.isfinite(self._budget_j)).nonzero()[0]
        wake_s, recency_s = wake_s[sensors], RECENCY_FRACTION * self._arrivals.window_s + 1.0
        exponents = (wake_s - wake_s.max(initial=0.0)) / recency_s
        if len(sensors) > MAX_SAMPLE_COUNT_PER_FARM * self._ledger.farms.row_count:
            rows = (exponents > -2.5).nonzero()[0]
            sensors, exponents = sensors[rows], exponents[rows]
        return sensors, np.exp(np.maximum(exponents, -20.0), dtype=np.float64)

    def _measure_links(self, sensors: Indexes) -> Floats:
        """Return the logarithm of each sensor's reported over its usual goodput, to its relay."""
        reports = self._ledger.reports
        cells = sensors * reports.goodput_bps.shape[1] + self._ledger.gateways.slot[reports.relay[sensors]]
        errors: Floats = _get_logarithms(reports.goodput_bps.take(cells))
        differences: Floats = np.nan_to_num(errors - self._history.sensors.log_goodput.take(cells))
        return differences


def _estimate_changes(farms: Indexes, farm_count: int, errors: Floats, weights: Floats) -> Floats:
    """Return each farm's mean error, of which only the part that noise does not explain counts."""
    totals = np.bincount(farms, weights, farm_count) + 1e-30
    sums = np.bincount(farms, weights * errors, farm_count)
    counts = totals**2 / (np.bincount(farms, weights**2, farm_count) + 1e-30)
    mean = sums.sum() / totals.sum() if farm_count else 0.0
    noise = (
        SIGNIFICANT_SIGMA_COUNT**2 * (weights * (errors - mean) ** 2).sum() / (totals.sum() + 1e-30) + 1e-12
    )

    def discount(change: Floats, count: Floats) -> Floats:
        # One check-in shows no noise, so it counts half.
        discounted: Floats = change * count * change**2 / ((count + 1 / (count + 1e-30)) * change**2 + noise)
        return discounted

    fleet_change = discount(np.array(mean), counts.sum())
    return fleet_change + discount(sums / totals - fleet_change, counts)


def _get_logarithms(goodput_bps: Floats) -> Floats:
    logarithms: Floats = np.log(np.clip(goodput_bps, 1e-9, 1e15), dtype=np.float32)
    return logarithms
