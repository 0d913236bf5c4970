"""How many jobs a plan may add, and what the other sensors are told.

All jobs come from `Admission.fill_quota`. The policies differ only in the quotas that they pass to it:

| quota | policies | from |
| --- | --- | --- |
| the forecast's | `incremental` | the target, less the jobs so far |
| its floor | `incremental` | counts alone, so a wrong forecast cannot cost the round |
| the window's | all others | zero until the wake window ends; then a fixed multiple of the quorum |
| the last resort's | all | what is lacking if every healthy battery gets a job |
"""

import math
from typing import NamedTuple

import numpy as np

from joulefed.planner.arrays import find_row_minimums
from joulefed.planner.estimates.history import DEFAULT_SUCCESS_RATE
from joulefed.planner.estimates.queues import REQUEST_LEAD_S, Queues
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.policies.parameters import Policy
from joulefed.planner.policies.priorities import prefer_least_wear
from joulefed.planner.selection.admission import Admission
from joulefed.planner.selection.options import Options, build_options
from joulefed.planner.selection.polls import estimate_waits, schedule_polls
from joulefed.planner.selection.snapshot import Snapshot
from joulefed.planner.selection.tally import Tally, compute_urgencies
from joulefed.planner.types import Floats
from joulefed.protocol.outcomes import DecisionReason

# Airtime on an idle channel is otherwise lost, so there a sensor ranks as if its airtime were this fraction.
IDLE_PRIORITY_SCALE = 0.65
# While the fleet's size is unknown, a sensor polls by this multiple of the time for which it was sampled.
UNKNOWN_FLEET_WAIT_FACTOR = 6.0
OVER_SELECTION = 1.3
MAX_WINDOW_FRACTION = 0.5  # Of the deadline: a longer wake window is not waited for.
MIN_POLL_INTERVAL_S = 2.0
POLL_BACKOFF_FRACTION = 0.2  # Of the elapsed time, while the end of the window is unknown.
POLL_SPREAD_S = 1.0


class SitOuts(NamedTuple):
    """The answer to each eligible sensor, for the case that it gets no job."""

    reason: DecisionReason  # For those that poll again.
    poll_at_s: Floats


def fill_forecast_quota(
    policy: Policy,
    snapshot: Snapshot,
    admission: Admission,
    options: Options,
    asked_at_s: Floats,
    now_s: float,
) -> SitOuts:
    """Only a sensor that asks for its decision at `now_s` can get a job. The others can get offers."""
    tally, forecast, state = snapshot.tally, snapshot.forecast, snapshot.tally.state
    elapsed_s, rows = state.get_elapsed_time(now_s), (asked_at_s <= now_s).nonzero()[0]
    asking = options if len(rows) == len(asked_at_s) else options.select_rows(rows)
    # The quorum or the farms' limits can change once every sensor has woken. After that, polls back off.
    poll_at_s = np.full(len(asked_at_s), now_s + abs(state.arrivals.window_s - elapsed_s))
    latest_at_s, reason = np.inf, DecisionReason.QUORUM_UNREACHABLE if forecast else DecisionReason.STANDBY
    if forecast and forecast.is_reachable:
        # The forecast can be wrong about the sensors ahead, so every wait ends soon after the target.
        end_at_s, reason = max(forecast.target.end_at_s, now_s), DecisionReason.STANDBY
        latest_at_s = end_at_s + state.compute_min_interval(end_at_s)
        if tally.expects_unknown_sensors:
            latest_at_s = min(latest_at_s, state.spec.opened_at_s + UNKNOWN_FLEET_WAIT_FACTOR * elapsed_s)
        if not forecast.is_limited_by_farms:
            poll_at_s[:] = np.inf
        if len(rows):
            verdict = forecast.judge_options(
                asking, now_s, _favor_idle_channels(asking, admission.queues, now_s)
            )
            offload_s = np.minimum(asking.offload_airtime_s, state.spec.settings.period_s)
            offload_s += forecast.ranking.offload_tail_s[asking.gateways]
            poll_at_s[rows] = np.fmin(
                poll_at_s[rows], now_s + estimate_waits(forecast, verdict, offload_s, now_s)
            )
            choice = forecast.choose_jobs(asking, verdict, forecast.compute_deferred_limits(offload_s, now_s))
            snapshot.added_update_count += admission.fill_quota(
                choice,
                forecast.target.limit_at_s,
                forecast.target.quota - snapshot.added_update_count,
                snapshot.progress.estimate_yields(choice.prefers_local),
            )

    urgencies = compute_urgencies(state, asking.duration_s, now_s) if forecast else np.ones(len(rows))
    if urgencies.max(initial=0.0) > 0:
        job_count = snapshot.added_job_count + len(admission.get_jobs())
        floors = tally.compute_floors(urgencies, now_s) - DEFAULT_SUCCESS_RATE * job_count
        if (floor := floors.max()) > 0:
            choice = policy.prioritize(state, asking, admission.queues, floor / DEFAULT_SUCCESS_RATE, now_s)
            # The latencies are only learned, so they withhold no job here.
            limits_s = state.limit_at_s + admission.queues.latency_s
            yields = tally.farm_success_rates[state.ledger.sensors.farm[asking.sensors]]
            snapshot.added_update_count += admission.fill_quota(choice, limits_s, floors, yields)
            reason = DecisionReason.STANDBY
    return SitOuts(reason, schedule_polls(state, options, poll_at_s, latest_at_s, asked_at_s))


def fill_window_quota(
    policy: Policy,
    snapshot: Snapshot,
    admission: Admission,
    options: Options,
    asked_at_s: Floats,
    now_s: float,
) -> SitOuts:
    """Give jobs to any waiting sensors. Partitions share them in proportion to their candidates."""
    tally, state = snapshot.tally, snapshot.tally.state
    elapsed_s, quorum = state.get_elapsed_time(now_s), state.spec.quorum
    job_count, reason = tally.farm_job_counts.sum() + snapshot.added_job_count, DecisionReason.AWAITING_PLAN
    max_window_s = MAX_WINDOW_FRACTION * state.spec.settings.deadline_s
    if now_s >= state.spec.opened_at_s and (job_count or tally.has_window_ended or elapsed_s >= max_window_s):
        own_count, is_limited = count_reachable_jobs(tally)
        total_count = own_count + sum(peer.reachable_count for peer in tally.current_peers)
        spare_count = tally.last_resort_count + sum(peer.last_resort_count for peer in tally.current_peers)
        if (
            total_count + spare_count < quorum
            and len(tally.current_peers) == len(tally.peers)
            and not job_count
        ):
            reason = DecisionReason.QUORUM_UNREACHABLE
        else:
            quota = math.ceil(OVER_SELECTION * quorum * own_count / max(total_count, 1) - 1e-9) - job_count
            if quota > 0:
                quota -= _fill_from_waiting_sensors(policy, snapshot, admission, quota, now_s)
            if quota <= 0 or not is_limited:  # A farm's limit is lifted if no other farm wakes.
                return SitOuts(DecisionReason.NOT_NEEDED, np.full(len(asked_at_s), np.inf))

    arrivals = state.arrivals
    wait_s = min(arrivals.window_s * arrivals.has_history, max_window_s) - elapsed_s
    if wait_s <= 0:
        wait_s = max(
            MIN_POLL_INTERVAL_S, POLL_BACKOFF_FRACTION * (-wait_s if arrivals.has_history else elapsed_s)
        )
    # Short uploads are served first, so their sensors poll first.
    spread_s = np.minimum(find_row_minimums(options.offload_airtime_s) / 4, POLL_SPREAD_S)
    poll_at_s = state.spec.opened_at_s + elapsed_s + wait_s
    return SitOuts(reason, spread_s + (poll_at_s if poll_at_s < state.limit_at_s else np.inf))


def fill_last_resort_quota(
    snapshot: Snapshot, admission: Admission, options: Options, asked_at_s: Floats, now_s: float
) -> SitOuts:
    tally, state = snapshot.tally, snapshot.tally.state
    quota = tally.compute_last_resort_quota() - snapshot.added_last_resort_count
    if quota > 0 and len(rows := (asked_at_s <= now_s).nonzero()[0]):
        choice = prefer_least_wear(state, options.select_rows(rows), admission.queues, quota, now_s)
        snapshot.added_last_resort_count += admission.fill_quota(
            choice, state.limit_at_s, quota, tally.success_rate
        )
    # They are needed by the end of the wake window only if that may lack the missing sensors.
    due_s = state.arrivals.window_s if quota > -tally.missing_count else state.floor_start_s
    poll_at_s = asked_at_s + np.abs(state.spec.opened_at_s + due_s - asked_at_s)
    return SitOuts(DecisionReason.LAST_RESORT, schedule_polls(state, options, poll_at_s, np.inf, asked_at_s))


def count_reachable_jobs(tally: Tally) -> tuple[int, bool]:
    """Return how many of the arrived sensors could have a job, and whether a farm's limit binds."""
    counts = np.minimum(tally.possible_counts, tally.compute_farm_allowances())
    return int(tally.farm_job_counts.sum() + counts.sum()), bool(counts.sum() < tally.possible_counts.sum())


def _favor_idle_channels(options: Options, queues: Queues, now_s: float) -> Floats:
    """Return a discount for each gateway's best upload: the larger, the shorter the channel's backlog is."""
    priorities_s = options.offload_airtime_s * options.priority_scales[:, None]
    best_s = np.full(len(queues.channel_free_at_s), np.inf)
    np.minimum.at(best_s, options.gateways.ravel(), priorities_s.ravel())
    discounts = np.interp(queues.channel_free_at_s - now_s, (0.0, REQUEST_LEAD_S), (IDLE_PRIORITY_SCALE, 1.0))
    return np.where(priorities_s == best_s[options.gateways], discounts[options.gateways], 1.0)


def _fill_from_waiting_sensors(
    policy: Policy, snapshot: Snapshot, admission: Admission, quota: float, now_s: float
) -> float:
    state, limit_at_s = snapshot.tally.state, snapshot.tally.state.limit_at_s
    is_waiting = (state.ledger.reports.poll_at_s < np.inf) & (state.ledger.jobs.phase <= JobPhase.OFFERED)
    balances = state.ledger.get_balances(is_waiting.nonzero()[0], now_s)
    options = build_options(state, balances, snapshot.availability)
    options = options.select_rows((options.is_feasible & ~options.is_last_resort).nonzero()[0])
    if not len(options.sensors):
        return 0.0
    if not policy.repairs:
        admission.queues.free_slot_counts[:], limit_at_s = len(options.sensors), np.inf
    return admission.fill_quota(
        policy.prioritize(state, options, admission.queues, quota, now_s), limit_at_s, quota
    )
