"""Learns how often stores lose energy that no job explains, and how likely a job is to cause a brown-out."""

import numpy as np

from joulefed.planner.budget import LedgerUpdate
from joulefed.planner.round_state import RoundState
from joulefed.planner.types import Floats

SHORTFALL_GRID_J = np.geomspace(1e-3, 1e3, 61)
# The median over rounds ignores a one-time loss, such as a frost, which shows in two rounds of reports.
HISTORY_LENGTH = 7
MIN_EXPOSURE_PERIOD_COUNT = 10.0
TOLERATED_RISK = 0.004
# Each doubling of the tolerated risk ranks a job later by this fraction of the deadline, up to the maximum.
# A risky job is thus assigned only when the safe jobs would make the round that long.
DEFERRAL_FRACTION = 0.25
MAX_DEFERRAL_FRACTION = 0.5


class DrainModel:
    def __init__(self, state: RoundState) -> None:
        self._state = state
        self._samples: list[tuple[Floats, Floats, Floats]] = []
        past_rates = np.sort(state.statistics.drain_rates or [[0.0] * len(SHORTFALL_GRID_J)], axis=0)
        self._rates: Floats = past_rates[(len(past_rates) - 1) // 2]

    def record_reports(self, update: LedgerUpdate) -> None:
        old, new = update.previous_balances, update.balances
        self._samples.append((old.budget_j, new.budget_j, new.measured_at_s - old.measured_at_s))

    def estimate_release_times(self, headroom_j: Floats, exposure_s: Floats) -> Floats:
        """Return the earliest target time that justifies each job.

        `headroom_j` is the budget that the job leaves, and `exposure_s` the time since the measurement.
        """
        spec = self._state.spec
        release_at_s = np.full(len(headroom_j), spec.opened_at_s)
        safe_index = np.count_nonzero(self._rates * exposure_s.max(initial=0) > TOLERATED_RISK)
        if safe_index:
            rows = (headroom_j < SHORTFALL_GRID_J.take(safe_index, mode="clip")).nonzero()[0]
            risks = np.interp(headroom_j[rows], SHORTFALL_GRID_J, self._rates) * exposure_s[rows]
            fractions = DEFERRAL_FRACTION * np.log2(np.maximum(risks / TOLERATED_RISK, 1.0))
            fractions = MAX_DEFERRAL_FRACTION * np.tanh(fractions / MAX_DEFERRAL_FRACTION)
            release_at_s[rows] += spec.settings.close_after_s * fractions
        return release_at_s

    def store_rates(self) -> None:
        """Append this round's rate, per sensor and second, of shortfalls above each point of the grid."""
        if not self._samples:
            return
        old_j, new_j, exposure_s = (np.concatenate(column) for column in zip(*self._samples, strict=True))
        if not len(rows := (exposure_s > 0).nonzero()[0]):
            return
        shortfall_j = (old_j - new_j)[rows]
        counts = _sum_above_grid(shortfall_j[shortfall_j > 0], None)
        # Only a store that held more than a shortfall can show it.
        exposures_s = _sum_above_grid(old_j[rows], exposure_s[rows])
        exposures_s += MIN_EXPOSURE_PERIOD_COUNT * self._state.spec.settings.period_s
        statistics = self._state.statistics
        rates = np.minimum.accumulate(counts / exposures_s).tolist()
        statistics.drain_rates = [*statistics.drain_rates, rates][-HISTORY_LENGTH:]


def _sum_above_grid(values_j: Floats, weights: Floats | None) -> Floats:
    sums = np.bincount(SHORTFALL_GRID_J.searchsorted(values_j), weights, len(SHORTFALL_GRID_J) + 1)
    return sums[:0:-1].cumsum(dtype=np.float64)[::-1]
