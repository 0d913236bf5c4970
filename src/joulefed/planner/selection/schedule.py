"""The most jobs that fit into the rest of a round: the planner's one definition of what is reachable.

The fastest or cheapest jobs are not the most jobs. A sensor that could train locally may take the slot of one
that cannot, or the channel of one that reaches no other gateway. The exact maximum is NP-hard, so each farm
gets the best of three orders of admission. Every count is thus that of a schedule which `Admission` accepts.
"""

from functools import cached_property

import numpy as np

from joulefed.planner.arrays import find_row_minimums, match_keys
from joulefed.planner.estimates.queues import Queues
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.admission import Admission, Choice
from joulefed.planner.selection.options import Options
from joulefed.planner.types import DECISION_DTYPE, Floats, Indexes, Mask, Records
from joulefed.protocol.outcomes import Mode

# Of the time left. A farm's gateways fill up to each limit in turn, so that no queue is needlessly long.
LIMIT_FRACTIONS = (0.7, 1.0)


class Schedule:
    """The further jobs of the first sensors of `options`, for which `is_included` is true."""

    def __init__(
        self,
        state: RoundState,
        queues: Queues,
        options: Options,
        is_included: Mask,
        now_s: float,
        is_exact: bool = True,
    ) -> None:
        """With `is_exact=False`, a farm whose jobs may not all fit gets only a quick lower bound."""
        self._state, self._queues, self._now_s = state, queues, max(now_s, state.opened_at_s)
        self._farm_count = farm_count = state.ledger.farms.row_count
        rows = (is_included & options.is_feasible[: len(is_included)]).nonzero()[0]
        farms, can_train = options.farms[rows], options.local_airtime_s[rows] < np.inf
        counts, local_counts = (np.bincount(farms, weights, farm_count) for weights in (None, can_train))
        slot_counts = self._sum_by_farm(state.slot_counts)
        self.job_counts: Floats = np.minimum(counts, local_counts + slot_counts, dtype=np.float64)  # By farm.
        self._is_queue_bound = self._find_queue_bound_farms(options, rows, can_train)
        self._lacks_slots: Mask = self.job_counts > np.maximum(local_counts, slot_counts)
        self._options, self._rows = options, rows
        self._is_scheduled = self._is_queue_bound & is_exact
        self._max_counts = self.job_counts.copy()
        self._jobs = self._schedule_farms(self._is_scheduled)
        if self._is_queue_bound.any():
            bound_counts = self._count_jobs(self._jobs) if is_exact else self._count_sure_offloads()
            self.job_counts[self._is_queue_bound] = bound_counts[self._is_queue_bound]

    @cached_property
    def is_contended(self) -> Mask:
        """By farm: whether the job count may depend on the sensors' choices of mode and gateway."""
        options, rows = self._options, self._rows
        airtime_s = np.hstack((options.offload_airtime_s[rows], options.local_slot_airtime_s[rows]))
        has_choice = np.count_nonzero(airtime_s < np.inf, axis=1) > 1
        is_flexible: Mask = np.bincount(options.farms[rows], has_choice, self._farm_count) > 0
        return is_flexible & (self._is_queue_bound | self._lacks_slots)

    def choose_jobs(self, options: Options, job_count: int | None = None) -> tuple[Indexes, Choice]:
        """Return the rows of `options` among the contended farms' next `job_count` jobs to finish.

        The priorities are their finish times.
        """
        if (is_missing := self.is_contended & ~self._is_scheduled).any():
            self._jobs = np.append(self._jobs, self._schedule_farms(is_missing))
            self._is_scheduled = self._is_scheduled | is_missing
        ledger, sensors = self._state.ledger, self._jobs["sensor"]
        jobs = self._jobs[
            (ledger.jobs.phase[sensors] <= JobPhase.OFFERED) & ~ledger.find_last_resorts(sensors)
        ]
        jobs = jobs[self.is_contended[ledger.sensors.farm[jobs["sensor"]]]]
        jobs = jobs[jobs["finish_at_s"].argsort()[:job_count]]
        rows, job_rows = match_keys(options.sensors, jobs["sensor"])
        options, jobs = options.select_rows(rows), jobs.take(job_rows)
        options.prefer_slots(ledger.gateways.slot[jobs["gateway"]])
        return rows, Choice(options, jobs["finish_at_s"], jobs["mode"] == Mode.LOCAL.value)

    def _find_queue_bound_farms(self, options: Options, rows: Indexes, can_train: Mask) -> Mask:
        """Return the farms whose jobs may not all fit if every sensor that can trains locally."""
        state, queues, cores = self._state, self._queues, self._queues.cores
        local, offloads, count = rows[can_train], rows[~can_train], len(queues.latency_s)
        cells = offloads, options.home_slots[offloads]
        airtime_s = np.bincount(
            np.append(options.local_gateways[local], options.gateways[cells]),
            np.append(options.local_airtime_s[local], options.offload_airtime_s[cells]),
            count,
        )
        sent_at_s, train_s = np.maximum(queues.channel_free_at_s, self._now_s) + airtime_s, np.zeros(count)
        np.maximum.at(train_s, options.local_gateways[local], options.train_s[local])
        offload_counts = np.bincount(options.gateways[cells], minlength=count)
        job_counts = np.minimum(offload_counts, state.slot_counts)
        core_at_s = np.maximum(np.maximum.reduceat(cores.free_at_s, cores.first_servers), sent_at_s)
        finish_at_s = np.maximum(
            core_at_s + np.ceil(job_counts / cores.server_counts) * queues.job_cpu_s,
            sent_at_s + train_s + queues.estimate_local_overhead(self._now_s),
        )
        # Where one gateway has too few slots and another too many, the links decide.
        pooled_counts = np.minimum(self._sum_by_farm(offload_counts), self._sum_by_farm(state.slot_counts))
        is_bound: Mask = self._sum_by_farm(job_counts) < pooled_counts
        return is_bound | (self._sum_by_farm(finish_at_s > state.limit_at_s) > 0)

    def _count_sure_offloads(self) -> Floats:
        """Return, by farm, the offloads that fit even if the cores start only after the last upload."""
        options, queues, cores = self._options, self._queues, self._queues.cores
        rows = self._rows[self._is_queue_bound[options.farms[self._rows]]]
        airtime_s = options.select_home(options.offload_airtime_s)[rows]
        gateways = options.select_home(options.gateways)[rows][airtime_s < np.inf]
        counts = np.bincount(gateways, minlength=len(queues.latency_s))
        # The shortest uploads take no longer than the mean.
        mean_airtime_s = np.bincount(gateways, airtime_s[airtime_s < np.inf], len(counts)) / counts.clip(1)
        core_at_s = np.maximum.reduceat(cores.free_at_s, cores.first_servers)
        start_at_s = np.maximum(np.maximum(queues.channel_free_at_s, core_at_s), self._now_s)
        remaining_s = self._state.limit_at_s - start_at_s - queues.job_cpu_s
        fitting_counts = remaining_s // (mean_airtime_s + queues.job_cpu_s / cores.server_counts + 1e-9)
        return self._sum_by_farm(np.minimum(counts, self._state.slot_counts).clip(0, fitting_counts.clip(0)))

    def _schedule_farms(self, is_selected: Mask) -> Records:
        best, best_counts = np.empty(0, DECISION_DTYPE), np.zeros(self._farm_count)
        for order_sensors in (_order_inflexible_first, _order_local_first, _order_shortest_first):
            is_open = is_selected & (best_counts < self._max_counts)
            if not len(rows := self._rows[is_open[self._options.farms[self._rows]]]):
                break
            options = self._options.select_rows(rows)
            options.home_slots = options.offload_airtime_s.argmin(axis=1)
            counts = self._count_jobs(jobs := self._admit_groups(options, *order_sensors(options)))
            is_better, best_counts = counts > best_counts, np.maximum(counts, best_counts)
            farms = self._state.ledger.sensors.farm
            best = np.append(best[~is_better[farms[best["sensor"]]]], jobs[is_better[farms[jobs["sensor"]]]])
        return best

    def _admit_groups(self, options: Options, groups: Indexes, prefers_local: Mask) -> Records:
        """Admit the `groups` in ascending order, and the shortest uploads of each first."""
        state, now_s, groups = self._state, self._now_s, 2 * groups + options.is_last_resort
        admission = Admission(self._queues.copy(state.slot_counts), np.full(self._farm_count, np.inf), now_s)
        any_mode = Choice(options, find_row_minimums(options.offload_airtime_s), prefers_local)
        preferred = any_mode._replace(
            options=options.restrict_options(~prefers_local[:, None], prefers_local)
        )
        stages = [*((fraction, preferred) for fraction in LIMIT_FRACTIONS), (1.0, any_mode)]
        for group in np.unique(groups):
            for fraction, choice in stages:
                # The latencies are only learned, so they withhold no job here.
                limits_s = now_s + fraction * (state.limit_at_s - now_s) + self._queues.latency_s
                admission.fill_quota(choice, limits_s, np.where(groups == group, np.inf, 0.0))
        return admission.jobs

    def _count_jobs(self, jobs: Records) -> Indexes:
        return np.bincount(self._state.ledger.sensors.farm[jobs["sensor"]], minlength=self._farm_count)

    def _sum_by_farm(self, gateway_values: Floats | Indexes | Mask) -> Floats:
        farms = self._state.ledger.gateways.farm + 1
        return np.asarray(np.bincount(farms, gateway_values, self._farm_count + 1)[1:], np.float64)


def _find_sensors_with_siblings(options: Options) -> Mask:
    airtime_s = np.minimum(options.offload_airtime_s, options.local_slot_airtime_s)
    return np.asarray(np.count_nonzero(airtime_s < np.inf, axis=1) > 1)


def _order_inflexible_first(options: Options) -> tuple[Indexes, Mask]:
    """Return each sensor's group and whether it prefers a local job. This order suits scarce slots."""
    groups = 2 * (options.local_airtime_s < np.inf) + _find_sensors_with_siblings(options)
    return groups, options.local_j < find_row_minimums(options.offload_j)


def _order_local_first(options: Options) -> tuple[Indexes, Mask]:
    """This order suits a channel that long uploads would fill."""
    can_train = options.local_airtime_s < np.inf
    return 2 * ~can_train + _find_sensors_with_siblings(options), can_train


def _order_shortest_first(options: Options) -> tuple[Indexes, Mask]:
    """This order suits a channel with uneven links."""
    prefers_local = options.local_airtime_s < find_row_minimums(options.offload_airtime_s)
    return np.zeros(len(prefers_local), np.int64), prefers_local
