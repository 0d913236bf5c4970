"""How many jobs a plan may add, and what the other sensors are told.

All jobs come from `Admission.fill_quota`. The policies differ only in the quotas that they pass to it:

| quota | policies | from |
| --- | --- | --- |
| the forecast's | `incremental` | the target, less the jobs so far |
| the floor | `incremental`, `batch` | counts alone, so losses or a wrong forecast cannot cost the round |
| the schedule's | `incremental` | the greater of those two, at once, if the fastest jobs may be too few |
| the window's | all others | zero until the wake window ends; then a fixed multiple of the quorum |
| the last resort's | all | what is lacking if every healthy battery gets a job |

Each function returns a reason and the poll times for the sensors that get no job. Under `incremental`, a
sensor polls shortly before its gateway would start its upload. The polls thus form a priority queue that
needs no way to wake a sensor: if the round outlasts the forecast, the best arrive as gateways become idle.
"""

import math
from collections import Counter

import numpy as np

from joulefed.planner.arrays import find_row_minimums, hash_to_unit_interval
from joulefed.planner.estimates.history import DEFAULT_SUCCESS_RATE
from joulefed.planner.estimates.round_state import FORECAST_FRACTION, MIN_INTERVAL_S, RoundState
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.models import MARGIN_SIGMA_COUNT
from joulefed.planner.policies.priorities import prefer_least_wear, prioritize_sensors
from joulefed.planner.selection.admission import Admission
from joulefed.planner.selection.demand import Demand
from joulefed.planner.selection.forecast import Forecast
from joulefed.planner.selection.options import Options
from joulefed.planner.selection.snapshot import Snapshot
from joulefed.planner.selection.target import compute_margin
from joulefed.planner.types import Floats, ModelQuota
from joulefed.protocol.outcomes import DecisionReason
from joulefed.protocol.sensor_timing import DURATION_MARGIN, IDLE_PRIORITY_SCALE, REQUEST_LEAD_S

OFFLOAD_WAIT_FRACTION = 0.7  # Of the time until the sensor's turn, which losses bring forward.
LOCAL_WAIT_FRACTION = 0.4  # Of the job's duration plus its lateness.
OVER_SELECTION = 1.3
MIN_POLL_INTERVAL_S, POLL_SPREAD_S = 2.0, 1.0
POLL_BACKOFF_FRACTION = 0.2  # Of the elapsed time, while the end of the window is unknown.


def fill_forecast_quota(
    snapshot: Snapshot, admission: Admission, options: Options, asked_at_s: Floats
) -> tuple[DecisionReason, Floats]:
    """Only a sensor that asks for its decision now can get a job. The others can get offers."""
    state, forecast, now_s = snapshot.state, snapshot.forecast, admission.now_s
    elapsed_s, rows, window_s = (
        state.get_elapsed_time(now_s),
        (asked_at_s <= now_s).nonzero()[0],
        state.arrivals.window_s,
    )
    # The quorum or the farms' limits can change once every sensor has woken. After that, polls back off.
    poll_at_s = np.full(len(asked_at_s), now_s + abs(window_s - elapsed_s))
    latest_at_s, reason = np.inf, DecisionReason.QUORUM_UNREACHABLE if forecast else DecisionReason.STANDBY
    is_farm_scheduled = (
        forecast.is_farm_scheduled if forecast else snapshot.get_expected_schedule().is_contended
    )
    is_scheduled = is_farm_scheduled[options.farms]
    if forecast and forecast.is_reachable:
        # The forecast can be wrong about the sensors ahead, so every wait ends soon after the target.
        end_at_s, reason = max(forecast.target.end_at_s, now_s), DecisionReason.STANDBY
        latest_at_s = end_at_s + state.compute_min_interval(end_at_s)
        if not forecast.is_limited_by_farms:
            poll_at_s[~is_scheduled] = np.inf
        if len(ranked := rows[~is_scheduled[rows]]):
            asking = options.select_rows(ranked)
            if snapshot.expects_unknown_sensors and elapsed_s < window_s:
                # The first check-ins are a poor sample of the links, so a long transfer awaits the others.
                max_airtime_s = min(window_s, state.floor_start_s)
                is_short = asking.offload_airtime_s <= max_airtime_s, asking.local_airtime_s <= max_airtime_s
                asking = asking.restrict_options(*is_short)
                poll_at_s[ranked[~(is_short[0].any(axis=1) | is_short[1])]] = state.opened_at_s + window_s
            turns_s = admit_ranked_jobs(snapshot, forecast, admission, asking)
            poll_at_s[ranked] = np.fmin(poll_at_s[ranked], turns_s)
    if is_scheduled.any():
        poll_at_s = np.fmin(poll_at_s, _admit_scheduled_jobs(snapshot, admission, options, asked_at_s))

    if _fill_floor(snapshot, admission, options.select_rows(rows), float(not forecast)):
        reason = DecisionReason.STANDBY
    return reason, schedule_polls(state, options, poll_at_s, latest_at_s, asked_at_s)


def _fill_floor(snapshot: Snapshot, admission: Admission, asking: Options, min_urgency: float) -> bool:
    """Return whether the round was below the floor of any sensor of `asking`."""
    state, now_s = snapshot.state, admission.now_s
    # The floor is 0 after a third of the time that a sensor has to start a job, and the quorum after two. But
    # a slow sensor gets no job merely because the faster ones have not woken yet.
    min_horizon_s = min(state.arrivals.window_s / FORECAST_FRACTION, state.spec.settings.close_after_s) + 1e-9
    horizons_s = _compute_horizons(state, asking).clip(min_horizon_s)
    urgencies = (state.get_elapsed_time(now_s) / FORECAST_FRACTION / horizons_s - 1).clip(min_urgency, 1.0)
    if not urgencies.any():
        return False
    job_count = snapshot.added_job_count + len(admission.jobs)
    floors = snapshot.compute_floors(urgencies, now_s) - DEFAULT_SUCCESS_RATE * job_count
    if (floor := floors.max()) > 0:
        choice = prioritize_sensors(state, asking, admission.queues, floor / DEFAULT_SUCCESS_RATE, now_s)
        limits_s = state.limit_at_s + admission.queues.latency_s  # A learned latency withholds no job here.
        yields = snapshot.farm_success_rates[asking.farms]
        snapshot.added_update_count += admission.fill_quota(choice, limits_s, floors, yields)
    return bool(floor > 0)


def admit_ranked_jobs(
    snapshot: Snapshot, forecast: Forecast, admission: Admission, options: Options
) -> Floats:
    """Admit the jobs that `forecast` chooses. Return when each sensor would be worth a job otherwise."""
    target, queues, now_s, gateways = forecast.target, admission.queues, admission.now_s, options.gateways
    # The shorter a channel's backlog is, the better its best upload ranks.
    priorities_s, best_s = (
        options.offload_airtime_s * options.priority_scales[:, None],
        np.full(len(queues.tail_s), np.inf),
    )
    np.minimum.at(best_s, gateways.ravel(), priorities_s.ravel())
    discounts = np.interp(
        queues.channel_free_at_s[gateways] - now_s, (0.0, REQUEST_LEAD_S), (IDLE_PRIORITY_SCALE, 1)
    )
    discounts[priorities_s != best_s[gateways]] = 1.0
    choice, times = forecast.choose_jobs(options, now_s, discounts, target.limit_at_s)
    quota, yields = (
        target.quota - snapshot.added_update_count,
        snapshot.progress.estimate_yields(choice.prefers_local),
    )
    snapshot.added_update_count += admission.fill_quota(choice, target.limit_at_s, quota, yields)

    offload_s = options.offload_airtime_s.clip(0, 1e12) + queues.tail_s[gateways]
    turn_s = find_row_minimums(times.offload_at_s - offload_s) - now_s
    local_s = (times.local_at_s - target.end_at_s).clip(0) + (times.local_at_s - now_s)
    return np.asarray(
        now_s + np.minimum(OFFLOAD_WAIT_FRACTION * turn_s - MIN_INTERVAL_S, LOCAL_WAIT_FRACTION * local_s)
    )


def _admit_scheduled_jobs(
    snapshot: Snapshot, admission: Admission, options: Options, asked_at_s: Floats
) -> Floats:
    """Admit the schedule's jobs. Return a poll time at which each sensor's job would still fit."""
    state, forecast, now_s, quota = snapshot.state, snapshot.forecast, admission.now_s, 0.0
    if forecast and forecast.is_reachable:
        quota = forecast.target.quota - snapshot.added_update_count
    if snapshot.has_window_ended or not forecast:
        job_count = snapshot.added_job_count + len(admission.jobs)
        quota = max(quota, snapshot.compute_floors(np.ones(1), now_s)[0] - DEFAULT_SUCCESS_RATE * job_count)
    schedule, lowest_yield = (
        snapshot.get_expected_schedule(),
        snapshot.progress.estimate_yields(np.array([False, True])).min(),
    )
    rows, choice = schedule.choose_jobs(options, math.ceil(max(quota, 0) / lowest_yield))
    snapshot.added_update_count += admission.fill_quota(
        choice,
        state.limit_at_s + admission.queues.latency_s,
        np.where(asked_at_s[rows] <= now_s, quota, 0.0),
        snapshot.progress.estimate_yields(choice.prefers_local),
    )
    (rows, choice), poll_at_s = schedule.choose_jobs(options), np.full(len(asked_at_s), np.inf)
    poll_at_s[rows] = now_s + FORECAST_FRACTION * (state.limit_at_s - choice.priorities)
    return poll_at_s


def fill_window_quota(
    snapshot: Snapshot, admission: Admission, options: Options, asked_at_s: Floats
) -> tuple[DecisionReason, Floats]:
    """Give jobs to any waiting sensors. Partitions share them in proportion to their candidates."""
    state, arrivals, peers = snapshot.state, snapshot.state.arrivals, snapshot.current_peers
    elapsed_s, quorum = state.get_elapsed_time(admission.now_s), snapshot.pursued_quorum
    job_count, reason = (
        snapshot.farm_job_counts.sum() + snapshot.added_job_count,
        DecisionReason.AWAITING_PLAN,
    )
    is_due = job_count or snapshot.has_window_ended or elapsed_s >= state.peer_wait_s
    if is_due and admission.now_s >= state.opened_at_s:
        own_count, is_limited = count_reachable_jobs(snapshot)
        total_count = own_count + sum(peer.reachable_count for peer in peers)
        spare_count = snapshot.last_resort_count + sum(peer.last_resort_count for peer in peers)
        if total_count + spare_count < quorum and len(peers) == len(snapshot.peers) and not job_count:
            reason = DecisionReason.QUORUM_UNREACHABLE
        else:
            quota = math.ceil(OVER_SELECTION * quorum * own_count / max(total_count, 1) - 1e-9) - job_count
            if snapshot.demand:
                quota = _fill_each_model(snapshot, snapshot.demand, admission)
            elif quota > 0:
                quota -= _fill_from_waiting_sensors(snapshot, admission, quota)
            if state.policy.has_floor:
                asking = options.select_rows((asked_at_s <= admission.now_s).nonzero()[0])
                _fill_floor(snapshot, admission, asking, 0.0)
            if quota <= 0 or not is_limited:  # A farm's limit rises if no other farm wakes.
                poll_at_s = np.full(len(asked_at_s), np.inf)
                if not state.policy.has_floor:
                    return DecisionReason.NOT_NEEDED, poll_at_s
                return DecisionReason.STANDBY, schedule_polls(state, options, poll_at_s, np.inf, asked_at_s)

    wait_s = min(arrivals.window_s * arrivals.has_history, state.peer_wait_s) - elapsed_s
    if wait_s <= 0:
        wait_s = max(MIN_POLL_INTERVAL_S, POLL_BACKOFF_FRACTION * -wait_s)
    # Short uploads are served first, so their sensors poll first.
    spread_s = np.minimum(find_row_minimums(options.offload_airtime_s) / 4, POLL_SPREAD_S)
    due_at_s = state.opened_at_s + elapsed_s + wait_s
    return reason, spread_s + (due_at_s if due_at_s < state.limit_at_s else np.inf)


def fill_last_resort_quota(
    snapshot: Snapshot, admission: Admission, options: Options, asked_at_s: Floats
) -> tuple[DecisionReason, Floats]:
    state, quota = snapshot.state, snapshot.compute_last_resort_quota() - snapshot.added_last_resort_count
    if quota > 0 and len(rows := (asked_at_s <= admission.now_s).nonzero()[0]):
        choice, rate = prefer_least_wear(options.select_rows(rows)), snapshot.success_rate
        snapshot.added_last_resort_count += admission.fill_quota(choice, state.limit_at_s, quota, rate)
    # They are needed by the end of the wake window only if that may lack the missing sensors.
    due_s = state.arrivals.window_s if quota > -snapshot.missing_count else state.floor_start_s
    poll_at_s = asked_at_s + np.abs(state.opened_at_s + due_s - asked_at_s)
    return DecisionReason.LAST_RESORT, schedule_polls(state, options, poll_at_s, np.inf, asked_at_s)


def schedule_polls(
    state: RoundState, options: Options, poll_at_s: Floats, latest_at_s: float, asked_at_s: Floats
) -> Floats:
    """Return each sensor's next poll time: infinity only if no job could start then and finish in time.

    The forecast asks for `poll_at_s`, and for a poll soon after `latest_at_s` in any case. Whatever those
    are, a sensor polls within two thirds of the time that it has left to start a job at `asked_at_s`.
    """
    opened_at_s, spreads = state.opened_at_s, hash_to_unit_interval(options.sensors, state.salt + 5)
    poll_at_s = np.fmin(poll_at_s, opened_at_s + (latest_at_s - opened_at_s) * (1 + spreads / 2))
    horizon_s = opened_at_s + _compute_horizons(state, options) - asked_at_s
    poll_at_s = np.fmin(poll_at_s, asked_at_s + horizon_s * FORECAST_FRACTION * (1 + spreads))
    interval_s = state.compute_min_interval(float(asked_at_s.min(initial=state.limit_at_s)))
    poll_at_s = state.round_to_steps(np.maximum(poll_at_s, asked_at_s + interval_s))
    return np.where(poll_at_s + options.duration_s <= state.limit_at_s, poll_at_s, np.inf)


def count_reachable_jobs(tally: Snapshot) -> tuple[int, bool]:
    """Return how many of the arrived sensors could have a job, and whether a farm's limit binds."""
    counts = np.minimum(tally.possible_counts, tally.compute_farm_allowances())
    return int(tally.farm_job_counts.sum() + counts.sum()), bool(counts.sum() < tally.possible_counts.sum())


def _compute_horizons(state: RoundState, options: Options) -> Floats:
    """Return the time from the opening by which each sensor should have started its shortest job."""
    return np.asarray(state.spec.settings.close_after_s - DURATION_MARGIN * options.duration_s)


def _add_loss_margin(quorum: int) -> float:
    """A round waits for the floor if any model loses its margin, which must not shrink with a quorum."""
    margin = compute_margin(quorum, 0.0, 1 - DEFAULT_SUCCESS_RATE, MARGIN_SIGMA_COUNT)
    return max(OVER_SELECTION * quorum, (quorum + margin) / DEFAULT_SUCCESS_RATE)


def _fill_each_model(snapshot: Snapshot, demand: Demand, admission: Admission) -> float:
    """Fill the models' quorums, and then their margins. Return how many jobs are still lacking."""
    state, counts = snapshot.state, Counter[ModelQuota]()
    for count_jobs in (float, _add_loss_margin):
        lacking_count = 0.0
        for model, quota in demand.list_job_quotas(count_jobs):
            if quota > counts[model]:
                start = len(admission.jobs)
                state.served_bits = model.bit
                counts[model] += round(_fill_from_waiting_sensors(snapshot, admission, quota - counts[model]))
                state.served_bits = demand.served_bits
                state.sensors.model[admission.jobs["sensor"][start:]] = model.index
                lacking_count += max(quota - counts[model], 0)
    return lacking_count


def _fill_from_waiting_sensors(snapshot: Snapshot, admission: Admission, quota: float) -> float:
    state = snapshot.state
    ledger, now_s, limit_at_s = state.ledger, admission.now_s, state.limit_at_s
    is_waiting = (ledger.reports.poll_at_s < np.inf) & (ledger.jobs.phase <= JobPhase.OFFERED)
    # A sensor on standby would hear of a job only at its poll, which may be minutes away.
    is_waiting &= (ledger.reports.reason != DecisionReason.STANDBY.value) | (
        ledger.reports.poll_at_s <= now_s
    )
    is_waiting[admission.jobs["sensor"]] = False
    options = Options(state, ledger.get_balances(is_waiting.nonzero()[0], now_s), now_s)
    if not len(rows := (options.is_feasible & ~options.is_last_resort).nonzero()[0]):
        return 0.0
    if not state.policy.repairs:
        admission.queues.free_slot_counts[:], limit_at_s = len(rows), np.inf
    choice = prioritize_sensors(state, options.select_rows(rows), admission.queues, quota, now_s)
    queues, job_count = admission.queues, 0.0
    trial = Admission(queues.copy(queues.free_slot_counts), admission.farm_allowances.copy(), now_s)
    if trial.fill_quota(choice, limit_at_s, quota) < quota:
        schedule = snapshot.get_expected_schedule()
        if np.minimum(schedule.job_counts, admission.farm_allowances.clip(0)).sum() > len(trial.jobs):
            _, scheduled = schedule.choose_jobs(choice.options)
            job_count = admission.fill_quota(scheduled, limit_at_s + queues.latency_s, quota)
    return job_count + admission.fill_quota(choice, limit_at_s, quota - job_count)
