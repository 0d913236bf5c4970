"""The repair step, and the one loop that fills a quota.

Sensors that all choose their best gateway at once would herd. So jobs enter the gateways' queues in sequence,
best first, and one that no longer fits tries the farm's other gateways and then its other mode. Each sensor
tries each option once, so the loop ends. Every job and every offer, of every policy, comes from this loop.
"""

from typing import NamedTuple

import numpy as np

from joulefed.planner.arrays import (
    build_records,
    concatenate_records,
    find_group_starts,
    rank_within_groups,
    sort_within_groups,
)
from joulefed.planner.estimates.queues import Queues
from joulefed.planner.selection.options import Options
from joulefed.planner.types import DECISION_DTYPE, Floats, Indexes, Mask, Records
from joulefed.protocol.outcomes import Mode


class Choice(NamedTuple):
    """Sensors that may get a job, of which those with the lowest `priorities` go first."""

    options: Options
    priorities: Floats
    prefers_local: Mask


class Admission:
    """The new jobs of one plan. It adds them to `queues`, and subtracts them from the farms' allowances."""

    def __init__(self, queues: Queues, farms: Indexes, farm_allowances: Floats, now_s: float) -> None:
        """`farms` has every sensor's farm. `farm_allowances` is the number of further jobs for each."""
        self.queues, self.farm_allowances, self._farms, self._now_s = queues, farm_allowances, farms, now_s
        self._jobs: list[Records] = [np.empty(0, DECISION_DTYPE)]

    def get_jobs(self) -> Records:
        self._jobs = [concatenate_records(self._jobs)]
        return self._jobs[0]

    def fill_quota(
        self, choice: Choice, limit_at_s: Floats | float, quotas: Floats | float, yields: Floats | float = 1.0
    ) -> float:
        """Admit jobs that finish by `limit_at_s`, which may be by gateway, and return their total yield.

        A sensor gets a job while the yields of those before it are below its own value of `quotas`.
        """
        options, row_count = choice.options, len(choice.priorities)
        limits_s = np.broadcast_to(limit_at_s, len(self.queues.latency_s))
        quotas, yields = np.broadcast_to(quotas, row_count), np.broadcast_to(yields, row_count)
        rows, total = (quotas > 0).nonzero()[0], 0.0
        if len(assigned := self.get_jobs()["sensor"]):
            rows = rows[~np.isin(options.sensors[rows], assigned)]
        rows = self._keep_possible_rows(options, rows, limits_s)
        rows = rows[choice.priorities[rows].argsort()]
        while len(rows):
            farms = self._farms[options.sensors[rows]]
            is_tried = np.ones(len(rows), bool)
            if len(rows) > self.farm_allowances.min():
                is_tried = (
                    rank_within_groups(farms, np.arange(len(rows), dtype=float)) < self.farm_allowances[farms]
                )
            tried_yields = yields[rows] * is_tried
            is_tried &= total + tried_yields.cumsum() - tried_yields < quotas[rows] - 1e-9
            if not len(tried := rows[is_tried]):
                break
            has_job = self._repair_jobs(options, tried, choice.prefers_local[tried], limits_s)
            np.subtract.at(self.farm_allowances, farms[is_tried][has_job], 1.0)
            total += float(yields[tried[has_job]].sum())
            if has_job.all():
                break
            rows = self._keep_possible_rows(options, rows[~is_tried], limits_s)
        return total

    def _keep_possible_rows(self, options: Options, rows: Indexes, limits_s: Floats) -> Indexes:
        """Return the `rows` that could be the next job of some queue."""
        upload_s, local_s = self.queues.find_max_durations(self._now_s, limits_s)
        gateways = options.gateways.take(rows, axis=0)
        can_offload = (options.offload_airtime_s.take(rows, axis=0) <= upload_s[gateways]).any(axis=1)
        gateways, airtime_s = options.local_gateways[rows], options.local_airtime_s[rows]
        can_train = airtime_s <= np.minimum(
            local_s[gateways], limits_s[gateways] - self._now_s - options.train_s[rows]
        )
        return rows[can_offload | can_train]

    def _repair_jobs(self, options: Options, rows: Indexes, prefers_local: Mask, limits_s: Floats) -> Mask:
        """Return which of `rows` get a job: in the preferred mode, at a sibling, or in the other mode."""
        has_job, untried_s = np.zeros(len(rows), bool), options.offload_airtime_s.take(rows, axis=0)
        can_train = options.local_airtime_s[rows] < np.inf
        overhead_s = self.queues.estimate_local_overhead(np.arange(len(limits_s)), self._now_s)

        def admit_local_jobs(is_selected: Mask) -> None:
            if len(indexes := (is_selected & can_train & ~has_job).nonzero()[0]):
                has_job[indexes[self._admit_local_jobs(options, rows[indexes], overhead_s, limits_s)]] = True

        admit_local_jobs(prefers_local)
        for attempt in range(untried_s.shape[1]):
            indexes = (~has_job).nonzero()[0]
            if attempt:
                untried_s[self.queues.free_slot_counts[options.gateways[rows]] == 0] = np.inf
            slots = untried_s[indexes].argmin(axis=1) if attempt else options.home_slots[rows[indexes]]
            is_feasible = untried_s[indexes, slots] < np.inf
            untried_s[indexes, slots] = np.inf
            if len(indexes := indexes[is_feasible]):
                has_job[
                    indexes[self._admit_offloads(options, rows[indexes], slots[is_feasible], limits_s)]
                ] = True
        admit_local_jobs(~prefers_local)
        return has_job

    def _admit_local_jobs(
        self, options: Options, rows: Indexes, overhead_s: Floats, limits_s: Floats
    ) -> Indexes:
        """Return the indexes in `rows` of the admitted jobs."""
        order = sort_within_groups(options.local_gateways[rows], options.local_airtime_s[rows])
        rows, gateways = rows[order], options.local_gateways[rows[order]]
        is_admitted, finish_at_s = self.queues.admit_local_jobs(
            gateways,
            options.local_airtime_s[rows],
            options.train_s[rows] + overhead_s[gateways],
            self._now_s,
            limits_s[gateways],
        )
        self._add_jobs(
            options,
            rows,
            is_admitted,
            mode=Mode.LOCAL.value,
            gateway=gateways,
            estimated_j=options.local_j[rows],
            wake_at_s=self._now_s,
            finish_at_s=finish_at_s,
        )
        return order[is_admitted]

    def _admit_offloads(self, options: Options, rows: Indexes, slots: Indexes, limits_s: Floats) -> Indexes:
        """Return the indexes in `rows` of the admitted jobs. The first rows get the free slots."""
        gateways, airtime_s = options.gateways[rows, slots], options.offload_airtime_s[rows, slots]
        order = sort_within_groups(gateways, np.arange(len(rows), dtype=float))
        ranks = np.arange(len(order)) - find_group_starts(gateways[order])
        order = order[ranks < self.queues.free_slot_counts[gateways[order]]]
        order = order[sort_within_groups(gateways[order], airtime_s[order])]
        rows, slots, gateways = rows[order], slots[order], gateways[order]
        is_admitted, wake_at_s, finish_at_s = self.queues.admit_offloads(
            gateways, airtime_s[order], self._now_s, limits_s[gateways]
        )
        self._add_jobs(
            options,
            rows,
            is_admitted,
            mode=Mode.OFFLOAD.value,
            gateway=gateways,
            estimated_j=options.offload_j[rows, slots],
            wake_at_s=wake_at_s,
            finish_at_s=finish_at_s,
            upload_limit_bytes=options.offload_bytes[rows, slots],
        )
        return order[is_admitted]

    def _add_jobs(
        self, options: Options, rows: Indexes, is_admitted: Mask, **columns: Floats | Indexes | float
    ) -> None:
        jobs = build_records(
            DECISION_DTYPE,
            len(rows),
            sensor=options.sensors[rows],
            budget_j=options.budget_j[rows],
            **columns,
        )
        self._jobs.append(jobs.compress(is_admitted))
