"""Keeps the forecast of a round current, at a bounded number of recomputations."""

from collections.abc import Sequence
from typing import ClassVar

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.fairness import choose_overdue_sensors
from joulefed.planner.forecast.curve import TimeGrid, encode_curve
from joulefed.planner.forecast.drains import DrainModel
from joulefed.planner.forecast.option_table import OptionTable
from joulefed.planner.forecast.sensors import SensorForecast
from joulefed.planner.forecast.supply import ExpectedUpdates
from joulefed.planner.forecast.target import Target, find_target
from joulefed.planner.greedy import Pool
from joulefed.planner.options import Options
from joulefed.planner.round_state import RoundState
from joulefed.planner.types import Floats, Indexes, Mask, PartitionForecast, Records
from joulefed.protocol.outcomes import DecisionReason, Mode

MIN_REFRESH_INTERVAL_S = 1.5
MIN_REFRESH_FRACTION = 0.08  # Of the elapsed time.
REFRESH_FRACTION = 0.35  # Of the time until the target.
REFRESH_GROWTH = 3.0  # Upper bound on the interval, in multiples of the elapsed time.
COLD_REFRESH_GROWTH = 0.5  # The same in a first round, whose forecast rests on the check-ins so far.
ARRIVAL_SURGE_FACTOR = 10  # Check-ins that multiply by this force a refresh.
MAX_RANKING_COUNT = 4  # Per refresh: the ranking depends on the target, and the target on the ranking.
TARGET_TOLERANCE = 0.04
FAIRNESS_PRIORITY_SCALE = 1e-3
TIE_BREAK_SCALE = 1e-3
# Priors for a fleet without history. It has this multiple of the quorum, or of the sensors seen so far if
# that is more, unless a measured arrival rate gives fewer within the default wake window. Too high an
# estimate is corrected by polls, whereas too low an estimate fills the channels with slow uploads.
DEFAULT_WINDOW_S = 32.0
MIN_RATE_SAMPLE_S = 2.5
FLEET_PER_QUORUM = 4.0
FLEET_PER_ARRIVAL = 1.3
MAX_SAMPLES_PER_ARRIVAL = 200
MAX_SAMPLED_COUNT = 1_000_000


class Candidates(OptionTable):
    """Each sensor's options at its last check-in."""

    COLUMNS: ClassVar = {
        **OptionTable.COLUMNS,
        "poll_at_s": ("f8", np.inf),
        "priority_scale": ("f8", 1.0),
        "job_reason": ("i1", DecisionReason.FASTEST.value),
    }
    poll_at_s: Floats  # Infinite unless the sensor is on standby, or in the batch being decided.
    priority_scale: Floats
    job_reason: Indexes  # The reason that a job assigned now would have.


class RoundForecast:
    def __init__(self, state: RoundState) -> None:
        self._state = state
        self._grid = TimeGrid(state.spec.opened_at_s, state.limit_at_s)
        self.drains = DrainModel(state)
        self.sensors = SensorForecast(state, self.drains)
        self.candidates = Candidates()
        self._add_declared_sensors()
        overdue = choose_overdue_sensors(state, self.sensors.affordable)
        self.candidates.priority_scale[overdue] *= FAIRNESS_PRIORITY_SCALE
        self.candidates.job_reason[overdue] = DecisionReason.FAIRNESS.value
        self._supply: ExpectedUpdates | None = None
        self._peers: Sequence[PartitionForecast] = ()
        self._refresh_at_s = state.spec.opened_at_s
        self._refresh_arrival_count = 0
        self._refresh_conditions = (False, 0)

    def record_check_ins(self, options: Options, is_first: Mask, now_s: float) -> None:
        self._add_declared_sensors()
        self.candidates.store_options(options)
        self.candidates.store_release_times(options, self.drains, now_s)
        self.candidates.poll_at_s[options.sensors] = now_s
        self.candidates.job_reason[options.sensors[~is_first]] = DecisionReason.TOP_UP.value
        self.sensors.record_first_check_ins(self.candidates, options.sensors[is_first])

    def record_decisions(self, decisions: Records, jobs: Records) -> None:
        is_waiting = decisions["mode"] == Mode.SIT_OUT.value
        self.candidates.poll_at_s[decisions["sensor"]] = np.where(is_waiting, decisions["wake_at_s"], np.inf)
        if self._supply and len(jobs):
            self._supply.record_jobs(jobs)

    def update_target(
        self, now_s: float, peers: Sequence[PartitionForecast]
    ) -> tuple[ExpectedUpdates, Target]:
        """Return the supply and the target. Most calls reuse the supply, and take constant time."""
        self._peers, supply = peers, self._supply
        if supply and not self._is_stale(supply, now_s):
            target = find_target(self._state, self._grid, supply, peers, now_s)
            is_recent = now_s < supply.now_s + MIN_REFRESH_INTERVAL_S
            if is_recent or self._is_consistent(supply, target, 4 * TARGET_TOLERANCE):
                return supply, target
        return self._refresh_supply(now_s)

    def build_outlook(self, now_s: float) -> PartitionForecast:
        state = self._state
        supply, target = self.update_target(now_s, self._peers)
        curve = np.maximum(supply.curve, supply.committed_curve)
        has_curve = curve[-1] > 0 or state.arrivals.arrived_count > 0 or state.statistics.round_number > 1
        is_unknown = state.expects_unknown_sensors(now_s)
        return PartitionForecast(
            round_id=state.spec.round_id,
            accepted_count=state.accepted_count,
            reachable_count=max(supply.reachable_count, state.spec.quorum if is_unknown else 0),
            lossless_count=max(supply.lossless_count, state.spec.quorum if is_unknown else 0),
            created_at_s=now_s,
            variance=max(float(supply.variance_curve[target.grid_index]), 0.0),
            supply_curve=encode_curve(curve, target.grid_index) if has_curve else b"",
            arrived_count=state.arrivals.arrived_count,
        )

    def _add_declared_sensors(self) -> None:
        old_count, sensor_count = self.candidates.row_count, self._state.sensors.row_count
        if old_count < sensor_count:
            self.candidates.ensure_rows(sensor_count)
            draws = hash_to_unit_interval(np.arange(old_count, sensor_count), self._state.salt)
            self.candidates.priority_scale[old_count:] += TIE_BREAK_SCALE * draws

    def _get_conditions(self, now_s: float) -> tuple[bool, int]:
        state = self._state
        return state.has_window_ended(now_s), state.fleet.gateway_revision

    def _is_stale(self, supply: ExpectedUpdates, now_s: float) -> bool:
        return (
            not supply.now_s - MIN_REFRESH_INTERVAL_S < now_s < self._refresh_at_s
            or self._state.arrivals.arrived_count > self._refresh_arrival_count
            or self._get_conditions(now_s) != self._refresh_conditions
        )

    def _is_consistent(self, supply: ExpectedUpdates, target: Target, tolerance: float) -> bool:
        difference_s = abs(target.likely_at_s - supply.ranking.target_at_s)
        return difference_s <= tolerance * (target.likely_at_s - self._state.spec.opened_at_s)

    def _refresh_supply(self, now_s: float) -> tuple[ExpectedUpdates, Target]:
        state = self._state
        target_at_s = min(
            state.spec.opened_at_s + (state.statistics.close_delay_s or np.inf), state.limit_at_s
        )
        if self._supply:
            target_at_s = self._supply.ranking.target_at_s
        self._supply = supply = ExpectedUpdates(state, self._grid, self._build_pool(now_s), now_s)
        for _ in range(MAX_RANKING_COUNT):
            supply.rank_pool(target_at_s)
            target = find_target(state, self._grid, supply, self._peers, now_s)
            if self._is_consistent(supply, target, TARGET_TOLERANCE):
                break
            target_at_s = target.likely_at_s
        elapsed_s = state.get_elapsed_time(now_s)
        growth = COLD_REFRESH_GROWTH if state.arrivals.learned_window_s is None else REFRESH_GROWTH
        interval_s = min(REFRESH_FRACTION * (target.likely_at_s - now_s), growth * elapsed_s)
        if state.stalls.get_evidence_time(now_s) < now_s:
            interval_s = 0.0
        self._refresh_at_s = now_s + max(interval_s, MIN_REFRESH_INTERVAL_S, MIN_REFRESH_FRACTION * elapsed_s)
        self._refresh_arrival_count = ARRIVAL_SURGE_FACTOR * state.arrivals.arrived_count
        self._refresh_conditions = self._get_conditions(now_s)
        return supply, target

    def _build_pool(self, now_s: float) -> Pool:
        state, candidates = self._state, self.candidates
        self._add_declared_sensors()
        waiting = ((candidates.poll_at_s < np.inf) & (state.sensors.job_index < 0)).nonzero()[0]
        # A poll that is overdue is expected to stay away as long again.
        ready_at_s = now_s + np.abs(candidates.poll_at_s[waiting] - now_s)
        pools = [candidates.build_pool(state, waiting, ready_at_s, candidates.priority_scale[waiting])]
        pools += self.sensors.build_pools(
            now_s, candidates.priority_scale, self._estimate_unknown_ratio(now_s)
        )
        return Pool._make(np.concatenate(columns) for columns in zip(*pools, strict=True))

    def _estimate_unknown_ratio(self, now_s: float) -> float:
        """Return the sensors to come per sensor seen, for a fleet whose size is not known yet."""
        state, spec = self._state, self._state.spec
        own_count = max(state.arrivals.arrived_count, 1)
        sample_s = (
            state.get_elapsed_time(state.stalls.get_evidence_time(now_s)) - state.arrivals.first_arrival_s
        )
        is_measured = sample_s > MIN_RATE_SAMPLE_S
        counts = [peer.arrived_count if peer.round_id == spec.round_id else 0 for peer in self._peers]
        total_count = own_count + sum(count if count or is_measured else own_count for count in counts)
        growth = max(FLEET_PER_QUORUM * spec.quorum / total_count, FLEET_PER_ARRIVAL)
        window_s = state.arrivals.learned_window_s or DEFAULT_WINDOW_S
        if is_measured and sample_s < window_s:
            growth = min(growth, window_s / sample_s)
        return min(growth - 1, MAX_SAMPLES_PER_ARRIVAL, MAX_SAMPLED_COUNT / own_count)
