"""Who will check in during a round, and when.

A sensor is *known* if it is likely to check in, and *missing* until it does. Earlier rounds give the
distribution of wake times, as evenly spaced quantiles, and the attendance: the probability that a sensor
checks in at all. A fleet without history is *unknown*, and only the stream of its check-ins
shows when the wake window ends.
"""

import math

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.estimates.history import DEFAULT_ATTENDANCE, HISTORY_ROUND_COUNT, Statistics
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask

KNOWN_ROUND_COUNT = 2  # A sensor is known if it was seen within this many rounds.
MIN_RETURN_PROBABILITY = 0.01  # Or within more, as long as absences alone make that silence so likely.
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
    is_known: Mask = add_column("?", False)
    is_on_standby: Mask = add_column("?", False)  # It becomes known if its farm joins the round.
    was_present: Mask = add_column("?", False)  # In the previous round.
    wake_s: Floats = add_column("f4", np.inf)  # Of the first check-in, which may follow the round's end.


class Arrivals:
    """The first check-ins of one period. All times are seconds since the round's opening."""

    def __init__(self, ledger: Ledger, statistics: Statistics, salt: int, is_active: Mask) -> None:
        """`is_active` is by sensor: whether its farm takes part in the round."""
        self._statistics, self._salt = statistics, salt
        self._attendance = statistics.attendance_rate
        self.table = table = ArrivalTable(ledger.sensors.row_count)
        round_count = max(math.log(MIN_RETURN_PROBABILITY, 1 - max(self._attendance, 0.5)), KNOWN_ROUND_COUNT)
        table.is_known[:] = ledger.reports.seen_round_number >= ledger.round_number - round(round_count)
        table.is_on_standby[:] = table.is_known & ~is_active
        table.is_known &= is_active
        table.was_present[:] = ledger.reports.seen_round_number >= ledger.round_number - 1
        self.known_count = self.missing_count = int(np.count_nonzero(table.is_known))
        self._absent_count, self.unknown_count = self.known_count * (1 - self._attendance), 0
        self.has_history = bool(statistics.wake_quantiles_s)
        past_s = np.sort(statistics.wake_quantiles_s or [list(DEFAULT_WINDOW_S * FRACTIONS)], axis=0)
        self._quantiles_s: Floats = past_s[(len(past_s) - 1) // 2]
        self.window_s = float(self._quantiles_s[-1])
        self.first_arrival_s, self._last_arrival_s, self._last_unknown_s = math.inf, 0.0, 0.0

    @property
    def arrived_count(self) -> int:
        return self.known_count - self.missing_count + self.unknown_count

    def record_joins(self, is_active: Mask) -> None:
        """Expect the sensors of the farms that have joined. `is_active` is as in the constructor."""
        table = self.table
        sensors = (table.is_on_standby & is_active & (table.wake_s == np.inf)).nonzero()[0]
        table.is_on_standby[sensors] = False
        table.is_known[sensors] = True
        self.known_count += len(sensors)
        self.missing_count += len(sensors)
        self._absent_count += len(sensors) * (1 - self._attendance)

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

    def estimate_return_probability(self) -> float:
        """Return the fraction of the missing sensors that the usual absences do not explain."""
        return max(1 - self._absent_count / max(self.missing_count, 1), 0.0)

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
        is_silent = _is_silent(self._last_arrival_s, self.arrived_count, elapsed_s)
        return self.missing_count <= usual_count or is_silent

    def is_any_farm_waking(self, farms: Indexes, elapsed_s: float) -> bool:
        """Return whether a farm that lacks sensors still gets check-ins. `farms` has every sensor's farm.

        Unlike `has_window_ended`, it rests on nothing learned, and one large farm cannot hide the others.
        """
        sensors = (self.table.wake_s < np.inf).nonzero()[0]
        counts = np.bincount(farms[sensors], minlength=farms.max(initial=0) + 1)
        last_arrival_s = np.zeros(len(counts), np.float32)  # `at` is 20 times slower with two dtypes.
        np.maximum.at(last_arrival_s, farms[sensors], self.table.wake_s[sensors])
        lacking = np.unique(farms[self.find_missing_sensors()])
        lacking = lacking[counts[lacking] > 0]
        silence_s = np.maximum(MIN_SILENCE_S, SILENCE_GAP_COUNT * last_arrival_s[lacking] / counts[lacking])
        return bool((elapsed_s < last_arrival_s[lacking] + silence_s).any())

    def predict_check_ins(self, sensors: Indexes, relays: Indexes, heard_s: Floats) -> tuple[Floats, Floats]:
        """Return the probability that each of the missing `sensors` will check in, and a time drawn for it.

        `relays` has every sensor's gateway. Each gateway has reported its check-ins until its `heard_s`.
        """
        draws, elapsed_s = hash_to_unit_interval(sensors, self._salt + 1), float(heard_s.max())
        if not self.has_history and self.arrived_count and not self.has_window_ended(elapsed_s):
            remaining_s = elapsed_s * self.missing_count / max(self.known_count - self.missing_count, 1)
            return np.full(len(sensors), self.estimate_return_probability()), elapsed_s + remaining_s * draws

        own_relays = relays.take(sensors).astype(np.int64)
        attendance = self._measure_attendance(relays, own_relays, heard_s)
        passed = np.interp(heard_s, self._quantiles_s + 1e-9, FRACTIONS)
        probabilities = attendance * (1 - passed) / (1 + 1e-9 - attendance * passed)
        passed = passed.take(own_relays)
        positions = (passed + draws * (1 - passed)) * (len(FRACTIONS) - 1)
        indexes = positions.astype(np.int64)
        steps_s = np.diff(self._quantiles_s, append=self.window_s)
        wake_s = self._quantiles_s[indexes] + steps_s[indexes] * (positions - indexes)
        return probabilities.take(own_relays), wake_s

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
        past_s = statistics.wake_quantiles_s[1 - HISTORY_ROUND_COUNT :]
        statistics.wake_quantiles_s = [*past_s, quantiles_s.tolist()]

        # A farm without any check-in had an outage, which says nothing about its sensors.
        trials = has_arrived[table.was_present & (counts > 0).take(farms)]
        rate = (np.count_nonzero(trials) + PRIOR_SENSOR_COUNT * self._attendance) / (
            len(trials) + PRIOR_SENSOR_COUNT
        )
        # Too high an attendance is corrected within the round, so it falls only half of the way.
        statistics.attendance_rate = float(min(max(rate, (rate + self._attendance) / 2), DEFAULT_ATTENDANCE))

    def _measure_attendance(self, relays: Indexes, missing_relays: Indexes, heard_s: Floats) -> Floats:
        """Return, by gateway, the usual attendance, or less if it significantly lacks check-ins."""
        has_arrived = self.table.wake_s < np.inf
        arrived_counts = np.bincount(relays.compress(has_arrived) + 1, None, len(heard_s) + 1)[1:]
        expected_counts = self._attendance * (
            np.bincount(missing_relays, None, len(heard_s)) + arrived_counts
        )
        expected_counts *= np.interp(heard_s - MAX_START_LAG_S, self._quantiles_s + 1e-9, FRACTIONS)
        is_awake = (arrived_counts > 0) | (expected_counts < SILENT_CHECK_IN_COUNT)
        expected_count = float(expected_counts[is_awake].sum()) + 1e-9
        turnout = (arrived_counts.sum() + 2 * math.sqrt(expected_count)) / expected_count
        return np.asarray(is_awake * self._attendance * min(turnout, 1.0))


def _is_silent(last_arrival_s: float, arrival_count: int, elapsed_s: float) -> bool:
    mean_gap_s = last_arrival_s / arrival_count
    return elapsed_s - last_arrival_s >= max(MIN_SILENCE_S, SILENCE_GAP_COUNT * mean_gap_s)
