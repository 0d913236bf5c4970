"""The terms by which a gateway hands its offers over, tells the other sensors when to poll, and reports.

The terms repeat the forecast's three tests, which the gateway applies to the fresh report and its real
queues: the price, the airtime and the target. A sensor without a job polls by its airtime: before the last
useful start if it may be needed, and otherwise after the target, when it usually finds the round closed.

Offers cannot cover a sensor whose recorded budget is too low, or more sensors than there are slots. The more
of a gateway's expected jobs are uncovered, the sooner its sensors poll and it reports. In the extreme, it
relays every check-in at once.
"""

import numpy as np

from joulefed.planner.arrays import build_records
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.forecast import Forecast
from joulefed.planner.selection.offers import find_promising_sensors
from joulefed.planner.types import TERMS_DTYPE, Floats, Indexes, Mask, Records
from joulefed.protocol.outcomes import Mode

MIN_COVERED_FRACTION = 0.6  # Offers that cover less of a gateway's jobs would only block its slots.
MAX_UNCOVERED_LOCAL_FRACTION = 0.05  # Of the jobs. A local job must start at the check-in to finish in time.
# Polls precede the last useful start by a fraction of the time left: the first for a sensor that the forecast
# would choose, and the second for the last spare.
POLL_LEAD_FRACTIONS = (0.15, 0.05)
LATE_POLL_FRACTION = 0.25  # Of the round: the other sensors poll within this time after the target.
MAX_SLEEP_RATIO = 2.0  # Every sensor polls within this multiple of the last round's delay.
SPARE_PRICE_RATIO = 1.25  # A sensor polls in time if the price must rise by at most this factor for it.


class TermsBuilder:
    """It does the work that depends only on `forecast` once, for all replies until the next one."""

    def __init__(self, forecast: Forecast, next_report_at_s: float, hold_until_s: Floats) -> None:
        self._forecast, self.promising_sensors = forecast, find_promising_sensors(forecast)
        state, pool, supply, target = forecast.state, forecast.pool, forecast.supply, forecast.target
        table, times = state.ledger.gateways, forecast.ranking.finish_times
        max_prices, latency_s = forecast.max_prices[table.farm], forecast.progress.queues.latency_s

        # The jobs that the forecast expects from missing sensors.
        rows = (supply.is_missing & (np.minimum(*times) <= target.limit_at_s)).nonzero()[0]
        is_local, gateways = times.offload_at_s[rows] > target.limit_at_s, pool.gateways[rows]
        is_cheap = (
            np.where(is_local, supply.local_prices[rows], supply.offload_prices[rows]) <= max_prices[gateways]
        )
        self._sensors, self._counts = supply.sensors[rows], supply.probabilities[rows] * is_cheap
        self._is_local, self._can_train = is_local, times.local_at_s[rows] <= target.limit_at_s
        service_s = np.maximum(pool.offload_airtime_s[rows], (table.job_cpu_s / table.core_count)[gateways])
        self._service_s = np.where(is_local, 0.0, service_s)

        # The longest upload that the forecast would choose at each gateway, and that of a spare.
        chosen_s, spare_s = airtimes_s = np.zeros((2, table.row_count))
        rows = ((times.offload_at_s <= forecast.spare_limit_at_s) & (pool.priority_scales > 0.5)).nonzero()[0]
        for longest_s, ratio, limit_at_s in zip(
            airtimes_s, (1, SPARE_PRICE_RATIO), (target.limit_at_s, np.inf), strict=True
        ):
            is_counted = supply.offload_prices[rows] <= ratio * max_prices[pool.gateways[rows]]
            counted = rows[is_counted & (times.offload_at_s[rows] <= limit_at_s)]
            np.maximum.at(longest_s, pool.gateways[counted], 1.001 * pool.offload_airtime_s[counted])
        offload_s = forecast.ranking.offload_tail_s + chosen_s
        self._last_start_at_s = target.earliest_end_at_s - offload_s - latency_s

        # Once no better sensor is to come, the real queues alone decide among the spares.
        expects_jobs = np.bincount(gateways, self._counts, table.row_count) >= 1
        limits_s = np.where(expects_jobs, target.limit_at_s, forecast.spare_limit_at_s)
        self._terms = build_records(
            TERMS_DTYPE,
            table.row_count,
            gateway=np.arange(table.row_count),
            finish_by_s=target.limit_at_s - latency_s,
            max_airtime_s=forecast.ranking.find_max_airtimes(pool, limits_s),
            max_price_j=max_prices,
            success_rate=forecast.progress.offload_rate,
            hold_until_s=hold_until_s,
            report_by_s=next_report_at_s,
            poll_airtimes_s=np.column_stack(
                (chosen_s, spare_s + 1e-6, 1.001 * spare_s + 2e-6, 3 * spare_s + 1)
            ),
        )

    def find_blocking_offers(self, offers: Records, is_exhausted: Mask) -> Mask:
        """Return the offers that would waste a slot.

        At a full gateway, offloads for missing sensors do if the round ends before most of those wake.
        So does a local job that replaces an offload, because only a release would free that one's slot.
        """
        state, sensors = self._forecast.state, offers["sensor"]
        relays, jobs = state.ledger.reports.relay[self._sensors], state.ledger.jobs
        surplus = self._counts * (self._find_covered_jobs(offers) - MIN_COVERED_FRACTION)
        is_late = (np.bincount(relays, surplus, len(is_exhausted)) < -0.1)[offers["holder"]]
        is_late &= state.arrivals.table.wake_s[sensors] == np.inf
        has_slot = (jobs.phase[sensors] == JobPhase.OFFERED.value) & (jobs.mode[sensors] == Mode.OFFLOAD)
        has_slot &= state.ledger.charges.resolver[sensors] >= 0
        is_late &= is_exhausted[offers["holder"]]
        is_blocking: Mask = np.where(offers["mode"] == Mode.OFFLOAD.value, is_late, has_slot)
        return is_blocking

    def build_terms(self, holders: Indexes, offers: Records, is_relaying: bool, now_s: float) -> Records:
        """Return the terms of `holders`, which hold `offers`. With `is_relaying`, all poll at once."""
        forecast, state, terms = self._forecast, self._forecast.state, self._terms.take(holders)
        now_s, relays = max(now_s, state.spec.opened_at_s), state.ledger.reports.relay[self._sensors]
        counts = self._counts * ~self._find_covered_jobs(offers) * forecast.is_reachable
        uncovered_s, local_counts, uncovered_counts = (
            np.bincount(relays, counts * weights, len(self._terms))[holders]
            for weights in (self._service_s, self._is_local, 1.0)
        )
        job_count = (forecast.target.quota + forecast.committed_count) / len(self._terms)
        slack_s = np.maximum(self._last_start_at_s[holders] - now_s, 0.0)
        end_at_s, polls_s = max(forecast.target.end_at_s, now_s), terms["poll_at_s"]
        lead_fractions = POLL_LEAD_FRACTIONS[0] + uncovered_counts / (job_count + 1)
        polls_s[:, 0] = now_s + np.maximum((1 - lead_fractions) * slack_s - uncovered_s, 0.0)
        polls_s[:, 1] = now_s + (1 - POLL_LEAD_FRACTIONS[1]) * slack_s
        polls_s[:, 2] = end_at_s + state.compute_min_interval(end_at_s)
        polls_s[:, 3] = polls_s[:, 2] + LATE_POLL_FRACTION * state.get_elapsed_time(end_at_s)
        # A report must bring the offers for the first polls.
        due_at_s = np.where(uncovered_s > 0, state.round_to_steps(polls_s[:, 0] + uncovered_s), np.inf)
        window_end_s = state.spec.opened_at_s + state.arrivals.window_s
        # A check-in after the window follows an outage, about which the forecast knows nothing.
        if (
            is_relaying
            or now_s > window_end_s + state.step_s
            or local_counts.mean() > MAX_UNCOVERED_LOCAL_FRACTION * job_count
        ):
            polls_s[:] = now_s
        elif not forecast.is_reachable or (forecast.is_limited_by_farms and now_s < window_end_s):
            np.minimum(polls_s, window_end_s, out=polls_s)  # Either can change once every sensor has woken.
        # A forecast of a far longer round than the last may be wrong, and nothing wakes a sleeping sensor.
        trusted_s = max(
            state.statistics.close_delay_s or 0.0, state.arrivals.window_s, state.get_elapsed_time(now_s)
        )
        np.minimum(polls_s, state.spec.opened_at_s + MAX_SLEEP_RATIO * trusted_s, out=polls_s)
        terms["report_at_s"] = np.minimum(due_at_s, terms["report_by_s"])
        return terms

    def _find_covered_jobs(self, offers: Records) -> Mask:
        """Return which of the expected jobs have an offer, or a sensor that has checked in since."""
        state = self._forecast.state
        modes = np.zeros(state.sensors.row_count, np.int8)
        modes[offers["sensor"]] = offers["mode"]
        modes = modes[self._sensors]
        is_covered: Mask = np.where(modes == Mode.LOCAL.value, self._can_train, modes == Mode.OFFLOAD.value)
        is_covered |= state.arrivals.table.wake_s[self._sensors] < np.inf
        return is_covered
