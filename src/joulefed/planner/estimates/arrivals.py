"""Who will check in during a round, and when.

A sensor is *known* if it is likely to check in, and *missing* until it does. Earlier rounds give the
distribution of wake times, as evenly spaced quantiles, and the attendance: the probability that a sensor
checks in at all, by how long it has been silent. A fleet without history is *unknown*, and only the stream of
its check-ins shows when the wake window ends.
"""

import math

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.estimates.history import HISTORY_ROUND_COUNT, Statistics
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.sensor_timing import MAX_RETRY_DELAY_S

KNOWN_ROUND_COUNT = 2  # A sensor that was seen within this many rounds is known, whatever the attendance.
# A sensor's class of attendance is the first of these that is at least the rounds since it was seen.
SILENT_ROUND_COUNTS = np.array([1, KNOWN_ROUND_COUNT, 8])
DEFAULT_ATTENDANCE = (0.99, 0.7, 0.0, 0.0)
MIN_KNOWN_ATTENDANCE = 0.3
PRIOR_SENSOR_COUNT = 10.0  # The weight of earlier rounds' attendance, and of uniform wake times.
FRACTIONS = np.linspace(0, 1, 17)
DEFAULT_WINDOW_S = 32.0
MIN_SILENCE_S = 1.0
SILENCE_GAP_COUNT = 5.0  # A Poisson stream has a gap of five mean gaps with probability 0.7%.
NEGLIGIBLE_FRACTION = 0.02
MIN_OUTAGE_FRACTION = 0.2
MAX_START_LAG_S = 1.5  # A fleet that is only this much later than usual is not absent.
SILENT_CHECK_IN_COUNT = 7.0  # A gateway that relays none of so many expected check-ins has no sensors awake.


class ArrivalTable(Table):
    attendance_class: Indexes = add_column("i1", len(SILENT_ROUND_COUNTS))
    is_known: Mask = add_column("?", False)
    wake_s: Floats = add_column("f4", np.inf)  # Of the first check-in, which may follow the round's end.


class Arrivals:
    """The first check-ins of one period. All times are seconds since the round's opening."""

    def __init__(self, ledger: Ledger, statistics: Statistics, salt: int) -> None:
        self._statistics, self._salt = statistics, salt
        self._attendance = np.array(statistics.attendance or DEFAULT_ATTENDANCE)
        self.table = table = ArrivalTable(ledger.sensors.row_count)
        silent_counts = ledger.round_number - ledger.reports.seen_round_number.astype(np.int64)
        table.attendance_class[:] = SILENT_ROUND_COUNTS.searchsorted(silent_counts)
        table.is_known[:] = silent_counts <= KNOWN_ROUND_COUNT
        table.is_known[:] |= (self._attendance >= MIN_KNOWN_ATTENDANCE)[table.attendance_class]
        self.known_count = self.missing_count = int(np.count_nonzero(table.is_known))
        self._absent_count = self.known_count - self._attendance[table.attendance_class[table.is_known]].sum()
        self.unknown_count = 0
        self.retry_end_s = 0.0  # Until then, sensors may come back that a gateway's outage turned away.
        self.has_history = bool(statistics.wake_quantiles_s)
        past_s = np.sort(statistics.wake_quantiles_s or [list(DEFAULT_WINDOW_S * FRACTIONS)], axis=0)
        self._quantiles_s: Floats = past_s[(len(past_s) - 1) // 2]
        self.window_s = float(self._quantiles_s[-1])
        self.first_arrival_s, self._last_arrival_s, self._last_unknown_s = math.inf, 0.0, 0.0

    @property
    def arrived_count(self) -> int:
        return self.known_count - self.missing_count + self.unknown_count

    def get_attendance(self) -> float:
        """Return the probability that a sensor checks in again; 1 unless absences are common."""
        return float(self._attendance[0] / DEFAULT_ATTENDANCE[0])

    def record_check_ins(self, sensors: Indexes, wake_s: Floats) -> None:
        rows = ((self.table.wake_s[sensors] == np.inf) & (wake_s < np.inf)).nonzero()[0]
        sensors, wake_s = sensors[rows], np.maximum(wake_s[rows], 0.0)
        if len(sensors):
            self.table.wake_s[sensors] = wake_s
            unknown_s = wake_s[~self.table.is_known[sensors]]
            self.unknown_count += len(unknown_s)
            self.missing_count -= len(sensors) - len(unknown_s)
            self.first_arrival_s = min(self.first_arrival_s, float(wake_s.min()))
            self._last_arrival_s = float(wake_s.max(initial=self._last_arrival_s))
            self._last_unknown_s = float(unknown_s.max(initial=self._last_unknown_s))

    def expect_retries(self, elapsed_s: float) -> None:
        """An outage has ended. If it left many sensors missing, they retry after delays that double."""
        if self.missing_count > self._absent_count + MIN_OUTAGE_FRACTION * self.known_count:
            self.retry_end_s = elapsed_s + min(elapsed_s, MAX_RETRY_DELAY_S) / 2

    def find_missing_sensors(self) -> Indexes:
        sensors: Indexes = (self.table.is_known & (self.table.wake_s == np.inf)).nonzero()[0]
        return sensors

    def expects_unknown_sensors(self, elapsed_s: float) -> bool:
        """Return whether a significant stream of unknown sensors is still arriving."""
        is_significant = self.unknown_count > NEGLIGIBLE_FRACTION * self.arrived_count
        return is_significant and not _is_silent(self._last_unknown_s, self.unknown_count, elapsed_s)

    def may_lack_farms(self, elapsed_s: float) -> bool:
        """Return whether whole farms may have yet to wake, of which no sensor is known."""
        window_end_s = self.window_s + (self.first_arrival_s if self.arrived_count else 0.0)
        return not self.known_count and (elapsed_s < window_end_s or self.expects_unknown_sensors(elapsed_s))

    def has_window_ended(self, elapsed_s: float) -> bool:
        """Further check-ins can make this false again, as after an outage."""
        learned_s = self.window_s * self.has_history
        if not self.arrived_count:
            return elapsed_s >= learned_s + MIN_SILENCE_S
        if self.expects_unknown_sensors(elapsed_s) or (self.missing_count and elapsed_s < learned_s):
            return False
        usual_count = self.has_history * (self._absent_count + NEGLIGIBLE_FRACTION * self.known_count)
        is_silent = elapsed_s >= self.retry_end_s and _is_silent(
            self._last_arrival_s, self.arrived_count, elapsed_s
        )
        return self.missing_count <= usual_count or is_silent

    def predict_check_ins(self, sensors: Indexes, relays: Indexes, heard_s: Floats) -> tuple[Floats, Floats]:
        """Return the probability that each of the missing `sensors` will check in, and a time drawn for it.

        `relays` has every sensor's gateway. Each gateway has reported its check-ins until its `heard_s`.
        """
        draws, elapsed_s = hash_to_unit_interval(sensors, self._salt + 1), float(heard_s.max())
        is_late = elapsed_s > self.window_s and max(self._last_arrival_s, self.retry_end_s) > self.window_s
        if (is_late or not self.has_history) and self.arrived_count and not self.has_window_ended(elapsed_s):
            remaining_s = min(elapsed_s - self.window_s, self.window_s)
            if not self.has_history:
                remaining_s = elapsed_s * self.missing_count / max(self.known_count - self.missing_count, 1)
            probability = max(1 - self._absent_count / max(self.missing_count, 1), 0.0)
            return np.full(len(sensors), probability), elapsed_s + remaining_s * draws

        own_relays = relays[sensors]
        attendance = self._attendance[self.table.attendance_class[sensors]]
        attendance *= self._measure_turnout(relays, own_relays, attendance, heard_s)[own_relays]
        passed = np.interp(heard_s, self._quantiles_s + 1e-9, FRACTIONS)[own_relays]
        positions = (passed + draws * (1 - passed)) * (len(FRACTIONS) - 1)
        indexes = positions.astype(np.int64)
        steps_s = np.diff(self._quantiles_s, append=self.window_s)
        wake_s = self._quantiles_s[indexes] + steps_s[indexes] * (positions - indexes)
        return attendance * (1 - passed) / (1 + 1e-9 - attendance * passed), wake_s

    def learn_period(self, farms: Indexes) -> None:
        """Add the wake times and the attendance to the statistics. `farms` has every sensor's farm."""
        table, statistics = self.table, self._statistics
        has_arrived, farms = table.wake_s < np.inf, farms[: table.row_count]
        if not len(wake_s := table.wake_s[has_arrived]):
            return
        counts = np.bincount(farms[has_arrived], minlength=farms.max() + 1)
        mean_times_s = np.bincount(farms[has_arrived], wake_s, len(counts))[counts > 0] / counts[counts > 0]
        wake_s.sort()
        quantiles_s = wake_s[np.rint(FRACTIONS * (len(wake_s) - 1)).astype(np.int64)]
        # The unbiased estimate for uniform arrivals, capped so that a few stragglers do not stretch it. The
        # cap uses the median of the farms' own estimates, so that one large farm cannot shorten it.
        cap_s = max(2.1 * quantiles_s[-4] - quantiles_s[4], 2.1 * np.median(mean_times_s))
        window_s = min(wake_s[-1], cap_s) * (1 + 1 / len(wake_s))
        quantiles_s = np.append(np.minimum(quantiles_s[:-1], window_s), window_s)
        quantiles_s += (window_s * FRACTIONS - quantiles_s) / (1 + len(wake_s) / PRIOR_SENSOR_COUNT)
        statistics.wake_quantiles_s = [*statistics.wake_quantiles_s, quantiles_s.tolist()][
            -HISTORY_ROUND_COUNT:
        ]

        # A farm without any check-in had an outage, which says nothing about its sensors.
        trial_counts, arrived_counts = (
            np.bincount(table.attendance_class[is_counted], minlength=len(self._attendance))
            for is_counted in ((counts > 0)[farms], has_arrived)
        )
        rates = (arrived_counts + PRIOR_SENSOR_COUNT * self._attendance) / (trial_counts + PRIOR_SENSOR_COUNT)
        # Too high an attendance is corrected within the round, so it falls only half of the way.
        rates = np.minimum(np.maximum(rates, (rates + self._attendance) / 2), DEFAULT_ATTENDANCE[0])
        statistics.attendance = [*rates[:-1].tolist(), 0.0]

    def _measure_turnout(
        self, relays: Indexes, missing_relays: Indexes, attendance: Floats, heard_s: Floats
    ) -> Floats:
        """Return, by gateway, the factor on the attendance that a significant lack of check-ins shows."""
        arrived_counts = np.bincount(relays[self.table.wake_s < np.inf] + 1, None, len(heard_s) + 1)[1:]
        expected_counts = np.bincount(missing_relays, attendance, len(heard_s))
        expected_counts = expected_counts + arrived_counts * self._attendance[0]
        expected_counts *= np.interp(heard_s - MAX_START_LAG_S, self._quantiles_s + 1e-9, FRACTIONS)
        is_awake = (arrived_counts > 0) | (expected_counts < SILENT_CHECK_IN_COUNT)
        expected_count = float(expected_counts[is_awake].sum()) + 1e-9
        turnout = (arrived_counts.sum() + 2 * math.sqrt(expected_count)) / expected_count
        factors: Floats = is_awake * min(turnout, 1.0)
        return factors


def _is_silent(last_arrival_s: float, arrival_count: int, elapsed_s: float) -> bool:
    mean_gap_s = last_arrival_s / arrival_count
    return elapsed_s - last_arrival_s >= max(MIN_SILENCE_S, SILENCE_GAP_COUNT * mean_gap_s)
