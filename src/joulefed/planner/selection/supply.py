"""How many further jobs each of several models, or several of them together, could get."""

import math

import numpy as np

from joulefed.planner.estimates.history import DEFAULT_ATTENDANCE
from joulefed.planner.estimates.progress import Progress
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.selection.candidates import Candidates
from joulefed.planner.types import Floats, Indexes

MIN_MISSING_WEIGHT = 0.25  # Until the wake window ends, a missing sensor counts as at least this much.


class Supply:
    """The further jobs that the partition's sensors could run, with optimistic counts of doubtful ones."""

    def __init__(
        self, state: RoundState, progress: Progress, candidates: Candidates, job_counts: Floats, now_s: float
    ) -> None:
        """`job_counts` is by farm: the most jobs that the known candidates can run in the time left."""
        ledger, options, arrivals = state.ledger, candidates.options, state.arrivals
        table = ledger.gateways
        heard_s = state.get_heard_time(now_s)
        weights = np.minimum(candidates.probabilities / DEFAULT_ATTENDANCE, 1.0)
        is_doubtful = options.is_last_resort.copy()
        if state.get_elapsed_time(now_s) < state.floor_start_s:  # A gateway that is down may return.
            is_doubtful |= ~progress.is_live.take(options.local_gateways)
        weights[: candidates.arrived_count][is_doubtful[: candidates.arrived_count]] = 1.0
        # After an outage, a sensor retries its request with backoff, at a time that nothing predicts.
        arrived = options.sensors[: candidates.arrived_count]
        is_polling = (ledger.reports.poll_at_s[arrived] < np.inf) & progress.is_live[
            ledger.reports.relay[arrived]
        ]
        weights[: candidates.arrived_count][is_polling] = 1.0
        missing = np.arange(candidates.arrived_count, candidates.known_count)
        if arrivals.has_window_ended(heard_s):
            had_outage = state.contacts.table.retry_end_at_s > -np.inf
            missing = missing[had_outage[ledger.reports.relay[options.sensors[missing]]]]
        weights[missing] = np.maximum(weights[missing].clip(MIN_MISSING_WEIGHT), is_doubtful[missing])

        standby_gateways, standby_bits, standby_weights = _list_standby_sensors(state)
        self._farms = np.append(options.farms, table.farm[standby_gateways])
        self._weights = np.append(weights, standby_weights)
        self._offload_bits = np.append(options.find_offload_bits(), standby_bits)
        self._can_train = np.append(options.local_airtime_s < np.inf, np.zeros(len(standby_bits), bool))
        unscheduled = slice(candidates.known_count, None)
        self._max_counts = job_counts + np.bincount(
            self._farms[unscheduled], self._weights[unscheduled], len(job_counts)
        )
        remaining_s = state.limit_at_s - max(now_s, state.opened_at_s)
        core_counts = table.core_count * (remaining_s // np.maximum(state.job_cpu_s, 1e-9))
        slot_counts = np.minimum(state.slot_counts, core_counts.clip(0))
        self.slot_counts = np.bincount(table.farm + 1, slot_counts, len(job_counts) + 1)[1:]
        self._local_bits = state.local_bits
        self._gateway_bits = ledger.get_model_bits()
        offload_counts = np.bincount(progress.gateways[~progress.is_local], minlength=table.row_count)
        self._unused_slot_counts = (table.capacity - offload_counts).clip(0)
        self._patterns = np.flatnonzero(np.bincount(self._offload_bits))
        self._counts: dict[tuple[bytes, bool], Floats] = {}  # Most sets of models have the same sensors.
        # The models for which sensors that nobody knows yet may check in.
        self._unbounded_bits = 0
        is_incomplete = (
            arrivals.expects_unknown_sensors(heard_s) and 2 * arrivals.unknown_count > arrivals.arrived_count
        )
        is_incomplete |= state.contacts.is_recovering(now_s)
        if is_incomplete or arrivals.may_lack_farms(state.get_elapsed_time(now_s)):
            is_active = state.contacts.table.is_active & ~table.is_disabled
            self._unbounded_bits = int(np.bitwise_or.reduce(ledger.get_model_bits()[is_active]))

    def count_jobs(self, model_bits: int) -> float:
        """Return the most jobs that the models in `model_bits` can get together."""
        counts = self.count_farm_jobs(model_bits)
        if counts is not None:
            return math.ceil(float(counts.sum()) - 1e-6)
        if model_bits & self._local_bits:
            return math.inf
        # However many sensors are unknown, their jobs need the slots of gateways that run these models.
        return int(self._unused_slot_counts @ (self._gateway_bits & model_bits != 0))

    def count_farm_jobs(self, model_bits: int) -> Floats | None:
        """Return the same by farm, or None while it is unknown."""
        return None if model_bits & self._unbounded_bits else self.count_known_jobs(model_bits)

    def count_known_jobs(self, model_bits: int) -> Floats:
        """Return the same by farm, from the sensors that are known or predicted."""
        key = (self._patterns & model_bits != 0).tobytes(), bool(model_bits & self._local_bits)
        if key not in self._counts:
            self._counts[key] = self._count_eligible_jobs(model_bits)
        return self._counts[key]

    def count_farm_sensors(self, model_bit: int) -> Floats:
        """Return, by farm, the sensors that could offload for that model if there were slots for all."""
        weights = self._weights * (self._offload_bits & model_bit != 0)
        return np.bincount(self._farms, weights, len(self.slot_counts)).astype(np.float64)

    def _count_eligible_jobs(self, model_bits: int) -> Floats:
        can_train = self._can_train & bool(model_bits & self._local_bits)
        is_eligible = can_train | (self._offload_bits & model_bits != 0)
        counts = np.bincount(self._farms, self._weights * is_eligible, len(self.slot_counts))
        local_counts = np.bincount(self._farms, self._weights * can_train, len(counts))
        return np.asarray(np.minimum(counts, np.minimum(local_counts + self.slot_counts, self._max_counts)))


def _list_standby_sensors(state: RoundState) -> tuple[Indexes, Indexes, Floats]:
    """Return the gateway, the model bits and the weight of groups of the sensors whose farms could join."""
    reports = state.ledger.reports
    sensors = (state.arrivals.table.is_on_standby & reports.has_labels & (reports.relay >= 0)).nonzero()[0]
    relays = reports.relay[sensors]
    excluded_bits = reports.excluded_model_bits[sensors] & state.due_bits
    is_single = excluded_bits != 0
    counts = np.bincount(relays[~is_single])
    groups = counts.nonzero()[0]
    gateways = np.append(groups, relays[is_single])
    # To wait for a few farms, a round would have all others join too. Those few are called into the next.
    bits = state.ledger.get_model_bits()[gateways] & ~state.called_bits
    bits[len(groups) :] &= ~excluded_bits[is_single]
    weights = np.append(counts[groups], np.ones(len(gateways) - len(groups)))
    return gateways, bits, state.statistics.able_fraction * weights.astype(np.float64)
