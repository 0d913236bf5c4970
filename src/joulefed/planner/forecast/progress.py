"""Predicts when the assigned jobs finish and how many of them survive."""

from typing import NamedTuple

import numpy as np

from joulefed.planner.arrays import simulate_fifo
from joulefed.planner.history import JobSuccessRates
from joulefed.planner.queues import Queues
from joulefed.planner.round_state import JobPhase, RoundState
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.outcomes import Mode

# Earlier rounds count as this many jobs, so a large fleet notices a jump in loss within seconds.
PRIOR_JOB_COUNT = 60.0
PRIOR_DECAY = 0.05  # Per round, towards the defaults, so that an estimate without new evidence expires.
# A gateway reports an incomplete upload after its UPLOAD_GRACE_S plus half the airtime; this adds transit.
LOSS_REPORT_DELAY_S = 2.5
# A finish time is logistic around its prediction, with this scale plus a fraction of the job's duration.
FINISH_SCALE_S = 0.4
FINISH_SCALE_FRACTION = 0.06
OVERDUE_SCALE_COUNT = 3.0
MIN_SILENT_LOSS = 0.02  # Bounds how long an overdue job is still expected.


class Progress(NamedTuple):
    """One row per job of the round."""

    queues: Queues
    gateways: Indexes
    is_local: Mask
    finish_at_s: Floats
    scale_s: Floats
    is_upload_due: Mask  # An offload whose loss would have been reported by now.
    is_overdue: Mask


def simulate_jobs(state: RoundState, now_s: float) -> Progress:
    """Rebuild the queues from the round's jobs. A lost upload keeps its airtime and takes no core."""
    jobs, table = state.jobs, state.fleet.gateways
    gateways, wake_at_s = jobs.decisions["gateway"].copy(), jobs.decisions["wake_at_s"].copy()
    is_local = jobs.decisions["mode"] == Mode.LOCAL.value
    order, sent_at_s = _simulate_channels(state, gateways, wake_at_s, jobs.airtime_s)

    queues = Queues(table)
    np.maximum.at(queues.channel_free_at_s, gateways, sent_at_s)
    latency_s = table.latency_s[gateways]
    finish_at_s = sent_at_s + table.job_cpu_s[gateways] + latency_s
    if is_local.any():
        rows = is_local.nonzero()[0]
        downloaded_at_s, uploaded_at_s = _simulate_local_transfers(state, gateways, wake_at_s, rows)
        np.maximum.at(queues.slices_free_at_s, gateways[rows], downloaded_at_s)
        finish_at_s[rows] = uploaded_at_s + latency_s[rows]
    rows = order[(~is_local & (jobs.status != JobPhase.LOST.value))[order]]
    finish_at_s[rows] = queues.admit_core_jobs(gateways[rows], sent_at_s[rows], np.inf)[1]

    scale_s = FINISH_SCALE_S + FINISH_SCALE_FRACTION * (finish_at_s - wake_at_s)
    is_upload_due = ~is_local & (sent_at_s + jobs.airtime_s / 2 + latency_s < now_s - LOSS_REPORT_DELAY_S)
    is_overdue = finish_at_s + OVERDUE_SCALE_COUNT * scale_s < now_s
    return Progress(queues, gateways, is_local, finish_at_s, scale_s, is_upload_due, is_overdue)


def estimate_survival(
    state: RoundState, progress: Progress, prior: JobSuccessRates, is_counted: Mask
) -> JobSuccessRates:
    """Update `prior` with the outcomes of the jobs in `is_counted` that are due."""
    is_kept = state.jobs.status != JobPhase.LOST.value
    is_accepted = state.jobs.status == JobPhase.ACCEPTED.value
    is_due = progress.is_overdue & is_counted
    upload = _update_rate(prior.upload, is_kept, progress.is_upload_due & is_counted)
    gateway = _update_rate(prior.gateway, is_accepted, is_due & is_kept & progress.is_upload_due)
    # A lost local job stays unnoticed for minutes, so a change in upload loss is applied to local jobs too.
    local_prior = min(prior.local * upload / prior.upload, max(prior.local, upload))
    return JobSuccessRates(
        upload, gateway, _update_rate(local_prior, is_accepted, is_due & progress.is_local)
    )


def estimate_pending_fractions(state: RoundState, progress: Progress, rates: Floats, now_s: float) -> Floats:
    """Return the factor by which each job's survival in `rates` has fallen, as its update has not arrived."""
    lateness = np.clip((now_s - progress.finish_at_s) / progress.scale_s, -30, 30)
    fractions: Floats = 1 / (1 + np.maximum(1 - rates, MIN_SILENT_LOSS) * np.exp(lateness))
    fractions *= state.jobs.status == JobPhase.RUNNING.value
    return fractions


def store_survival(state: RoundState, progress: Progress) -> None:
    statistics = state.statistics
    survival = estimate_survival(state, progress, statistics.survival, np.ones(state.jobs.row_count, bool))
    trial_counts = progress.is_upload_due.sum(), progress.is_upload_due.sum(), progress.is_local.sum()
    # Without local jobs, their survival tends to that of offloads.
    defaults = JobSuccessRates(local=survival.upload)
    statistics.survival = JobSuccessRates._make(
        rate + (default - rate) * PRIOR_DECAY * PRIOR_JOB_COUNT / (PRIOR_JOB_COUNT + int(trial_count))
        for rate, default, trial_count in zip(survival, defaults, trial_counts, strict=True)
    )


def _simulate_local_transfers(
    state: RoundState, gateways: Indexes, wake_at_s: Floats, rows: Indexes
) -> tuple[Floats, Floats]:
    """Return when the local jobs in `rows` end their downloads and their uploads."""
    airtime_s = state.jobs.airtime_s.copy()
    airtime_s[rows] /= 2
    downloaded_at_s = _simulate_channels(state, gateways, wake_at_s, airtime_s)[1][rows]
    trained_at_s = downloaded_at_s + state.fleet.sensors.train_s[state.jobs.decisions["sensor"][rows]]
    # An upload queues behind every transfer that was requested before its training ended.
    transfers = np.concatenate((np.arange(len(gateways)), rows))
    requested_at_s = np.concatenate((wake_at_s, trained_at_s))
    _, sent_at_s = _simulate_channels(state, gateways[transfers], requested_at_s, airtime_s[transfers])
    return downloaded_at_s, sent_at_s[len(gateways) :]


def _simulate_channels(
    state: RoundState, gateways: Indexes, requested_at_s: Floats, airtime_s: Floats
) -> tuple[Indexes, Floats]:
    """Return the order of the transfers by (gateway, request time), and when each transfer ends."""
    fractions = (requested_at_s - state.spec.opened_at_s) / (4 * state.spec.settings.period_s)
    order = (gateways + np.clip(fractions, 0, 0.5)).argsort(kind="stable")
    sent_at_s = np.empty(len(order))
    sent_at_s[order] = simulate_fifo(gateways[order], requested_at_s[order], airtime_s[order])
    return order, sent_at_s


def _update_rate(prior: float, is_success: Mask, is_trial: Mask) -> float:
    success_count = np.count_nonzero(is_success & is_trial) + PRIOR_JOB_COUNT * prior
    return float(success_count / (np.count_nonzero(is_trial) + PRIOR_JOB_COUNT))
