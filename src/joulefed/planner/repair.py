"""The repair step: admit jobs in sequence against live counters, and move or drop those that do not fit."""

import numpy as np

from joulefed.planner.arrays import find_group_starts
from joulefed.planner.decisions import build_local_jobs, build_offloads, concatenate_decisions
from joulefed.planner.options import Options
from joulefed.planner.queues import Queues
from joulefed.planner.types import Indexes, Mask, Records


def repair_jobs(
    options: Options, prefers_local: Mask, queues: Queues, now_s: float, limit_at_s: float
) -> tuple[Records, Queues]:
    """Return a job for each sensor of `options` that can finish by `limit_at_s` within capacity.

    A sensor tries its preferred mode, then each other gateway of its farm, then the other mode. It tries
    each option once, so the number of passes is bounded. The returned copy of `queues` contains the jobs.
    """
    repair = _Repair(options, queues, now_s, limit_at_s)
    repair.admit_local_jobs(prefers_local)
    repair.admit_offloads()
    repair.admit_local_jobs(~prefers_local)
    return concatenate_decisions(repair.jobs), repair.queues


class _Repair:
    def __init__(self, options: Options, queues: Queues, now_s: float, limit_at_s: float) -> None:
        self._options, self._now_s, self._limit_at_s = options, now_s, limit_at_s
        self._initial_queues, self.queues = queues, queues.copy()
        self._is_unassigned = np.ones(len(options.sensors), bool)
        self.jobs: list[Records] = []

    def admit_local_jobs(self, is_selected: Mask) -> None:
        options = self._options
        rows = (is_selected & self._is_unassigned & (options.local_airtime_s < np.inf)).nonzero()[0]
        if not len(rows):
            return
        rows = rows[options.local_airtime_s[rows] + options.train_s[rows] <= self._limit_at_s - self._now_s]
        rows = rows[np.lexsort((options.local_airtime_s[rows], options.local_gateways[rows]))]
        is_admitted, finish_at_s = self.queues.admit_local_jobs(
            options.local_gateways[rows],
            options.local_airtime_s[rows],
            options.train_s[rows]
            + self._initial_queues.estimate_local_overhead(options.local_gateways[rows], self._now_s),
            self._now_s,
            self._limit_at_s,
        )
        self._is_unassigned[rows[is_admitted]] = False
        self.jobs.append(build_local_jobs(options, rows, self._now_s, finish_at_s).compress(is_admitted))

    def admit_offloads(self) -> None:
        options, queues = self._options, self.queues
        untried_s = options.offload_airtime_s.copy()
        for attempt in range(untried_s.shape[1]):
            rows = self._is_unassigned.nonzero()[0]
            if attempt:
                untried_s[queues.free_slot_counts[options.gateways] == 0] = np.inf
            slots = untried_s[rows].argmin(axis=1) if attempt else options.home_slots[rows]
            is_feasible = untried_s[rows, slots] < np.inf
            untried_s[rows, slots] = np.inf
            if is_feasible.any():
                self._admit_to_slots(rows[is_feasible], slots[is_feasible])
            elif attempt:
                return

    def _admit_to_slots(self, rows: Indexes, slots: Indexes) -> None:
        options = self._options
        gateways, airtime_s = options.gateways[rows, slots], options.offload_airtime_s[rows, slots]
        order = np.lexsort((airtime_s, gateways))
        ranks = np.arange(len(order)) - find_group_starts(gateways[order])
        order = order[ranks < self.queues.free_slot_counts[gateways[order]]]
        is_admitted, wake_at_s, finish_at_s = self.queues.admit_offloads(
            gateways[order], airtime_s[order], self._now_s, self._limit_at_s
        )
        jobs = build_offloads(options, rows[order], slots[order], wake_at_s, finish_at_s)
        self.jobs.append(jobs.compress(is_admitted))
        self._is_unassigned[rows[order[is_admitted]]] = False
