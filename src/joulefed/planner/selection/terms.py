"""The terms by which a gateway hands its offers over, tells the other sensors when to poll, and reports.

The terms repeat the forecast's three tests, which the gateway applies to the fresh report and its real
queues: the price, the airtime and the target. A sensor without a job polls by its airtime. One of the best
polls as soon as the next report can have brought its offer, and a spare at its last useful start. The others
poll after the target, when they usually find the round closed.

Offers cannot cover a sensor whose recorded budget is too low, or more sensors than there are slots. If too
many of the expected jobs are uncovered, the gateway relays every check-in at once.
"""

from functools import cached_property

import numpy as np

from joulefed.planner.arrays import build_records
from joulefed.planner.selection.forecast import Forecast
from joulefed.planner.selection.offers import OfferPlanner
from joulefed.planner.types import HOLD_DTYPE, TERMS_DTYPE, Floats, Indexes, Records
from joulefed.protocol.sensor_timing import compute_hold_check_interval

# Reports start at the first of these intervals, which grows with the elapsed time. It is then the second
# times the time until the target, and at least the third times the whole round.
FIRST_REPORT_S, REPORT_FRACTION, MIN_REPORT_FRACTION, REPORT_GROWTH = 4.5, 0.4, 0.12, 3.0
LATE_TARGET_RATIO = 1.25  # To the last round's delay.
LAST_REPORT_DELAY_S = 4.5  # After the target, so that the last reports do not compete with the publication.
# Gateways hold updates for this part of the expected round, if a reply could not shorten the hold in time.
HOLD_FRACTION, HOLD_MARGIN_S = 0.8, 0.5
# A first round has no earlier delay to compare with, but so many check-ins make its forecast accurate.
MIN_MEASURED_COUNT = 5000
MEASURED_HOLD_FRACTION = 0.85
MAX_EARLY_LOCAL_FRACTION = 0.02  # Of the jobs. The plans of the first few check-ins give some local ones.
EARLY_POLL_AIRTIME_FRACTION = 0.4  # Of the longest chosen upload: a shorter one polls as early as possible.
REPLY_STEP_COUNT = 2.5  # The replies to a burst of reports arrive within this many steps.
POLL_LEAD_FRACTION = 0.05  # Of the time left: a spare polls this long before its last useful start.
LATE_POLL_FRACTION = 0.25  # Of the round: the other sensors poll within this time after the target.
MAX_SLEEP_RATIO = 2.0  # Every sensor polls within this multiple of the last round's delay.
SPARE_PRICE_RATIO = 1.25  # A sensor polls in time if the price must rise by at most this factor for it.


class Terms:
    """It does the work that depends only on `forecast` once, for all replies until the next one."""

    def __init__(self, forecast: Forecast, previous_report_at_s: float) -> None:
        self.forecast, state, end_at_s = forecast, forecast.state, forecast.target.end_at_s
        now_s, window_s = max(forecast.tally.now_s, state.opened_at_s), state.arrivals.window_s
        elapsed_s, remaining_s = state.get_elapsed_time(now_s), end_at_s - now_s
        interval_s = max(
            REPORT_FRACTION * remaining_s, MIN_REPORT_FRACTION * state.get_elapsed_time(end_at_s)
        )
        interval_s = min(interval_s, FIRST_REPORT_S + REPORT_GROWTH * elapsed_s)
        # Only a reply can shorten the hold of a large batch, so an unusually late target is checked often.
        is_late = state.get_elapsed_time(end_at_s) > LATE_TARGET_RATIO * (state.statistics.close_delay_s or 0)
        if is_late and forecast.tally.progress.transfers.is_large.any():
            interval_s = min(interval_s, float(compute_hold_check_interval(elapsed_s)))
        if interval_s > remaining_s - forecast.tally.progress.queues.tail_s.min():  # No job could follow.
            interval_s = max(interval_s, remaining_s + min(LAST_REPORT_DELAY_S, interval_s))
        if elapsed_s < window_s:  # Once it ends, the offers of absent sensors can go to others.
            interval_s = min(interval_s, window_s + state.step_s / 2 - elapsed_s, window_s / 2)
        self.report_at_s = float(state.round_to_steps(np.array(now_s + max(interval_s, state.step_s))))
        # The replies to one burst of reports must all name the same time.
        if state.step_s / 2 < previous_report_at_s - now_s < 2 * (self.report_at_s - now_s):
            self.report_at_s = previous_report_at_s

    @cached_property
    def offers(self) -> OfferPlanner:
        return OfferPlanner(self.forecast)

    def compute_holds(self, can_shorten: bool) -> Floats:
        """Return until when each gateway may hold updates without delaying the quorum."""
        state, progress = self.forecast.state, self.forecast.tally.progress
        delay_s = state.get_elapsed_time(self.forecast.target.earliest_quorum_at_s)
        if (previous_s := state.statistics.close_delay_s) and can_shorten and not progress.is_local.any():
            delay_s = min(delay_s, 1.1 * previous_s) - HOLD_MARGIN_S
        elif (
            not previous_s
            and state.arrivals.arrived_count > MIN_MEASURED_COUNT
            and progress.is_local.sum() <= MAX_EARLY_LOCAL_FRACTION * len(progress.is_local)
        ):
            delay_s *= MEASURED_HOLD_FRACTION
        else:  # Only an update shows whether a local job has succeeded.
            delay_s = HOLD_FRACTION * min(delay_s, previous_s or HOLD_FRACTION * delay_s)
        # A sum of updates takes longer to send than one.
        holds_s = state.opened_at_s + min(delay_s, state.floor_start_s) - 2 * progress.queues.latency_s
        if not progress.transfers.is_large.any():
            return np.asarray(holds_s)
        target = self.forecast.target
        due_at_s = np.minimum(self._last_jobs_at_s, target.limit_at_s).clip(target.end_at_s)
        due_at_s = np.minimum(due_at_s, state.opened_at_s + state.floor_start_s)
        return np.where(progress.transfers.is_large, due_at_s - progress.queues.latency_s, holds_s)

    @cached_property
    def _last_jobs_at_s(self) -> Floats:
        """By gateway: the end of its last job that the target counts on.

        One large batch must suffice, so it waits for that job. But the margin's few jobs can end long after
        the expected quorum, and must not hold the other gateways' batches (journal/late-dense-rounds.md).
        """
        forecast = self.forecast
        progress, options = forecast.tally.progress, forecast.tally.candidates.options
        last_at_s = np.full(len(progress.is_live), -np.inf)
        np.maximum.at(
            last_at_s, progress.gateways[progress.is_running], progress.finish_at_s[progress.is_running]
        )
        finish_at_s = np.minimum(*forecast.times)
        is_late = (forecast.target.end_at_s < finish_at_s) & (finish_at_s <= forecast.target.limit_at_s)
        rows = is_late.nonzero()[0]
        np.maximum.at(last_at_s, options.gateways[rows, options.home_slots[rows]], finish_at_s[rows])
        return last_at_s

    def build_holds(self, senders: Indexes, jobs: Records) -> Records:
        """Return the holds (HOLD_DTYPE) of those of `senders` whose batches are large. `jobs` are new."""
        transfers = self.forecast.tally.progress.transfers
        gateways = senders[transfers.is_large[senders]]
        if len(gateways):
            np.maximum.at(self._last_jobs_at_s, jobs["gateway"], jobs["finish_at_s"])
        return build_records(
            HOLD_DTYPE,
            len(gateways),
            gateway=gateways,
            hold_until_s=self.compute_holds(can_shorten=False)[gateways],
            gap_s=transfers.gap_s[gateways],
        )

    def build_terms(self, holders: Indexes, now_s: float) -> Records:
        """Return the terms (TERMS_DTYPE) of `holders`, whose offers have just been renewed."""
        forecast, state, target = self.forecast, self.forecast.state, self.forecast.target
        terms, now_s = self._shared_terms.take(holders), max(now_s, state.opened_at_s)
        queues, polls_s = forecast.tally.progress.queues, terms["poll_at_s"]
        end_at_s = max(target.earliest_end_at_s, now_s)
        job_s = terms["poll_airtimes_s"][:, 1] + queues.tail_s[holders] + queues.latency_s[holders]
        slack_s = (end_at_s - job_s - now_s).clip(0)
        polls_s[:, 1] = now_s + (1 - POLL_LEAD_FRACTION) * slack_s
        polls_s[:, 0] = np.minimum(self.report_at_s + REPLY_STEP_COUNT * state.step_s, polls_s[:, 1])
        polls_s[:, 2] = end_at_s + state.compute_min_interval(end_at_s)
        polls_s[:, 3] = polls_s[:, 2] + LATE_POLL_FRACTION * state.get_elapsed_time(end_at_s)

        # A forecast of a far longer round than the last may be wrong, and nothing wakes a sleeping sensor.
        elapsed_s, window_s = state.get_elapsed_time(now_s), state.arrivals.window_s
        latest_s = MAX_SLEEP_RATIO * max(state.statistics.close_delay_s or 0.0, window_s, elapsed_s)
        # A check-in after the window follows an outage, about which the forecast knows nothing.
        if elapsed_s > window_s + state.step_s or forecast.tally.needs_every_check_in():
            latest_s = elapsed_s
        elif not forecast.is_reachable or (forecast.is_limited_by_farms and elapsed_s < window_s):
            latest_s = window_s  # Either can change once every sensor has woken.
        np.minimum(polls_s, state.opened_at_s + latest_s, out=polls_s)
        is_scheduled = forecast.is_farm_scheduled[state.ledger.gateways.farm[holders]] & forecast.is_reachable
        polls_s[self.offers.lacks_offers[holders] | is_scheduled] = now_s
        return terms

    @cached_property
    def _shared_terms(self) -> Records:
        forecast, target, progress = self.forecast, self.forecast.target, self.forecast.tally.progress
        options, finish_at_s = forecast.tally.candidates.options, forecast.times.offload_at_s
        rows = ((finish_at_s <= forecast.spare_limit_at_s) & (options.priority_scales > 0.5)).nonzero()[0]
        cells = rows, options.home_slots[rows]
        gateways, prices = options.gateways[cells], options.offload_prices[cells]
        airtime_s = options.offload_airtime_s[cells]
        # The longest upload that the forecast would choose at each gateway, and that of a spare.
        (chosen_s, spare_s), max_prices = (
            np.zeros((2, len(forecast.max_prices))),
            forecast.max_prices[gateways],
        )
        is_chosen = (prices <= max_prices) & (finish_at_s[rows] <= target.limit_at_s)
        np.maximum.at(chosen_s, gateways, 1.001 * airtime_s * is_chosen)
        np.maximum.at(spare_s, gateways, 1.001 * airtime_s * (prices <= SPARE_PRICE_RATIO * max_prices))
        return build_records(
            TERMS_DTYPE,
            len(chosen_s),
            gateway=np.arange(len(chosen_s)),
            finish_by_s=target.limit_at_s - progress.queues.latency_s,
            max_airtime_s=forecast.ranking.find_max_airtimes(finish_at_s <= target.limit_at_s),
            max_price_j=forecast.max_prices,
            success_rate=progress.offload_rate,
            hold_until_s=self.compute_holds(can_shorten=True),
            report_at_s=self.report_at_s,
            report_by_s=self.report_at_s,
            poll_airtimes_s=np.column_stack(
                (
                    EARLY_POLL_AIRTIME_FRACTION * chosen_s,
                    spare_s + 1e-6,
                    1.001 * spare_s + 2e-6,
                    3 * spare_s + 1,
                )
            ),
        )
