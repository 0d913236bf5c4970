"""The repair step, and the one loop that fills a quota.

Sensors that all choose their best gateway at once would herd. So jobs enter the gateways' queues in sequence,
best first, and one that no longer fits tries the farm's other gateways and then its other mode. Each sensor
tries each option once, so the loop ends. Every job and every offer, of every policy, comes from this loop.
"""

from typing import NamedTuple

import numpy as np

from joulefed.planner import arrays
from joulefed.planner.estimates.queues import Queues
from joulefed.planner.selection.options import Options
from joulefed.planner.types import DECISION_DTYPE, Floats, Indexes, Mask, Records
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_timing import REQUEST_LEAD_FRACTION, REQUEST_LEAD_S


class Choice(NamedTuple):
    """Sensors that may get a job, of which those with the lowest `priorities` go first."""

    options: Options
    priorities: Floats
    prefers_local: Mask


class Admission:
    """The new jobs of one plan. It adds them to `queues`, and subtracts them from the farms' allowances."""

    def __init__(self, queues: Queues, farm_allowances: Floats, now_s: float) -> None:
        """`farm_allowances` is the number of further jobs for each farm."""
        self.queues, self.farm_allowances, self.now_s = queues, farm_allowances, now_s
        self.jobs = np.empty(0, DECISION_DTYPE)

    def fill_quota(
        self, choice: Choice, limit_at_s: Floats | float, quotas: Floats | float, yields: Floats | float = 1.0
    ) -> float:
        """Admit jobs that finish by `limit_at_s`, which may be by gateway, and return their total yield.

        A sensor gets a job while the yields of those before it are below its own value of `quotas`.
        """
        options, total = choice.options, 0.0
        limits_s = np.broadcast_to(limit_at_s, len(self.queues.latency_s))
        quotas, yields, _ = np.broadcast_arrays(quotas, yields, choice.priorities)
        rows = ((quotas > 0) & ~np.isin(options.sensors, self.jobs["sensor"])).nonzero()[0]
        rows = rows[choice.priorities[rows].argsort()]
        while len(rows := self._keep_possible_rows(options, rows, limits_s)):
            farms, is_tried = options.farms[rows], np.ones(len(rows), bool)
            is_new = ~options.is_in_farm_count[rows]
            if len(rows) > self.farm_allowances.min():
                ranks = arrays.rank_within_groups(farms, np.where(is_new, 0.0, 1.0))
                is_tried = ~is_new | (ranks < self.farm_allowances[farms])
            tried_yields = yields[rows] * is_tried
            is_tried &= total + tried_yields.cumsum() - tried_yields < quotas[rows] - 1e-9
            if not len(tried := rows[is_tried]):
                break
            jobs = self._repair_jobs(options.select_rows(tried), choice.prefers_local[tried], limits_s)
            has_job = jobs["mode"] != Mode.SIT_OUT.value
            self.jobs = arrays.concatenate_records((self.jobs, jobs.compress(has_job)))
            np.subtract.at(self.farm_allowances, farms[is_tried][has_job & is_new[is_tried]], 1.0)
            total += float(yields[tried[has_job]].sum())
            rows = rows[~is_tried & ~has_job.all()]
        return total

    def _keep_possible_rows(self, options: Options, rows: Indexes, limits_s: Floats) -> Indexes:
        """Return the `rows` that could be the next job of some queue."""
        if not len(rows):
            return rows
        queues, cores = self.queues, self.queues.cores
        channel_s = np.minimum(limits_s - np.maximum(queues.channel_free_at_s, self.now_s), 1e30)
        has_core = cores.free_at_s[cores.get_servers(np.arange(len(limits_s)))] + queues.tail_s <= limits_s
        upload_s = np.where(has_core & (queues.free_slot_counts > 0), channel_s - queues.tail_s, -1.0)
        can_offload = (options.offload_airtime_s <= upload_s[options.gateways]).any(axis=1)
        local_s = limits_s[options.gateways] - self.now_s - options.train_s[:, None]
        can_train = (options.local_slot_airtime_s <= np.minimum(channel_s[options.gateways], local_s)).any(
            axis=1
        )
        return rows.compress((can_offload | (can_train & (options.local_airtime_s < np.inf)))[rows])

    def _repair_jobs(self, options: Options, prefers_local: Mask, limits_s: Floats) -> Records:
        """Return each sensor's job (in the preferred mode, at a sibling or in the other mode) or sit-out."""
        jobs = arrays.build_records(
            DECISION_DTYPE, len(prefers_local), sensor=options.sensors, budget_j=options.budget_j
        )
        untried_s, slots = options.offload_airtime_s.copy(), options.home_slots
        self._admit_local_jobs(options, jobs, prefers_local, limits_s)
        for _ in range(untried_s.shape[1]):
            rows = (jobs["mode"] == Mode.SIT_OUT.value).nonzero()[0]
            if len(rows := rows[untried_s[rows, slots[rows]] < np.inf]):
                untried_s[rows, slots[rows]] = np.inf
                self._admit_offloads(options, jobs, rows, slots[rows], limits_s)
            untried_s[self.queues.free_slot_counts[options.gateways] == 0] = np.inf
            slots = untried_s.argmin(axis=1)
        self._admit_local_jobs(options, jobs, ~prefers_local & (jobs["mode"] == Mode.SIT_OUT.value), limits_s)
        return jobs

    def _admit_local_jobs(self, options: Options, jobs: Records, is_tried: Mask, limits_s: Floats) -> None:
        """Try each sensor's first choice of gateway, and then its others by airtime."""
        rows = (is_tried & (options.local_airtime_s < np.inf)).nonzero()[0]
        untried_s, slots = options.local_slot_airtime_s.copy(), options.local_slots
        while len(rows := rows[untried_s[rows, slots[rows]] < np.inf]):
            untried_s[rows, slots[rows]] = np.inf
            self._enqueue_local_jobs(options, jobs, rows, slots[rows], limits_s)
            rows, slots = rows[jobs["mode"][rows] == Mode.SIT_OUT.value], untried_s.argmin(axis=1)

    def _enqueue_local_jobs(
        self, options: Options, jobs: Records, rows: Indexes, slots: Indexes, limits_s: Floats
    ) -> None:
        gateways, airtime_s = options.gateways[rows, slots], options.local_slot_airtime_s[rows, slots]
        queues, order = self.queues, arrays.sort_within_groups(gateways, airtime_s)
        rows, slots, gateways, airtime_s = rows[order], slots[order], gateways[order], airtime_s[order]
        # The downloads pass the sleeping offloads. But the channel must carry both transfers on top of those.
        transfers = (queues.slices_free_at_s, airtime_s / 2), (queues.channel_free_at_s, airtime_s)
        downloaded_at_s, sent_at_s = (
            arrays.simulate_fifo(gateways, np.maximum(free_at_s[gateways], self.now_s), duration_s)
            for free_at_s, duration_s in transfers
        )
        other_s = options.train_s[rows] + queues.estimate_local_overhead(self.now_s)[gateways]
        finish_at_s = np.maximum(downloaded_at_s + other_s + airtime_s / 2, sent_at_s)
        fits = finish_at_s <= limits_s[gateways]
        rows, gateways = rows[fits], gateways[fits]
        for free_at_s, duration_s in transfers:
            free_at_s[gateways] = np.maximum(free_at_s[gateways], self.now_s)
            np.add.at(free_at_s, gateways, duration_s[fits])
        jobs["mode"][rows], jobs["gateway"][rows] = Mode.LOCAL.value, gateways
        jobs["wake_at_s"][rows], jobs["finish_at_s"][rows] = self.now_s, finish_at_s[fits]
        jobs["estimated_j"][rows] = options.local_slot_j[rows, slots[fits]]

    def _admit_offloads(
        self, options: Options, jobs: Records, rows: Indexes, slots: Indexes, limits_s: Floats
    ) -> None:
        """The first of `rows` get the free slots. The channel then serves the shortest uploads first."""
        queues, now_s = self.queues, self.now_s
        gateways, airtime_s = options.gateways[rows, slots], options.offload_airtime_s[rows, slots]
        ranks = arrays.rank_within_groups(gateways, np.zeros(len(rows)))
        order = (ranks < queues.free_slot_counts[gateways]).nonzero()[0]
        order = order[arrays.sort_within_groups(gateways[order], airtime_s[order])]
        gateways, airtime_s = gateways[order], airtime_s[order]
        sent_at_s = arrays.simulate_fifo(gateways, queues.channel_free_at_s[gateways].clip(now_s), airtime_s)
        fits, finish_at_s = queues.admit_core_jobs(gateways, sent_at_s, limits_s[gateways])
        wait_s = (sent_at_s - airtime_s - now_s) * (1 - REQUEST_LEAD_FRACTION) - REQUEST_LEAD_S
        rows, slots, gateways = rows[order[fits]], slots[order[fits]], gateways[fits]
        np.maximum.at(queues.channel_free_at_s, gateways, sent_at_s[fits])
        np.subtract.at(queues.free_slot_counts, gateways, 1)
        jobs["mode"][rows], jobs["gateway"][rows] = Mode.OFFLOAD.value, gateways
        jobs["wake_at_s"][rows], jobs["finish_at_s"][rows] = now_s + wait_s[fits].clip(0), finish_at_s[fits]
        jobs["estimated_j"][rows] = options.offload_j[rows, slots]
        jobs["upload_limit_bytes"][rows] = options.offload_bytes[rows, slots]
