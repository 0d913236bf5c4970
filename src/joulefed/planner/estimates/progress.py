"""The jobs that sensors were told to run: when each will finish, and how likely it is to yield an update."""

from typing import NamedTuple

import numpy as np

from joulefed.planner.arrays import simulate_fifo, sort_within_groups
from joulefed.planner.estimates.contacts import OVERDUE_AFTER_S
from joulefed.planner.estimates.history import DEFAULT_LATENCY_S, DEFAULT_SUCCESS_RATE, update_rate
from joulefed.planner.estimates.queues import Queues
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_timing import compute_upload_timeout

OVERDUE_FRACTION = 0.18  # Of a job's duration, by which it may be late on top of OVERDUE_AFTER_S.
OUTAGE_EVIDENCE = 7.0  # A gateway is written off once its silence has a probability of e ** -7.
# Local training times vary, so this fraction is counted and the round does not wait for the slowest.
LOCAL_ON_TIME_PROBABILITY = 0.9
# Of an offload whose loss would have been reported by now. A sensor that dies earlier asks for no airtime.
UPLOADED_SUCCESS_RATE = 0.99


class Progress(NamedTuple):
    """The arrays have one row per job, unless they say otherwise."""

    queues: Queues
    gateways: Indexes
    phases: Indexes
    is_local: Mask
    finish_at_s: Floats
    due_at_s: Floats  # When the update arrives if the gateway holds it for as long as it may.
    overdue_at_s: Floats
    ended_at_s: Floats
    is_due: Mask  # The update should have arrived.
    probabilities: Floats  # That the job has yet to yield an update, and will.
    offload_rate: float  # The probability that a new job yields an update.
    local_rate: float
    heard_at_s: Floats  # By gateway.
    is_live: Mask  # By gateway.

    def estimate_job_yields(self) -> Floats:
        """Return the updates that each job is expected to yield by its predicted end."""
        return self.probabilities * np.where(self.is_local, LOCAL_ON_TIME_PROBABILITY, 1.0)

    def estimate_yields(self, is_local: Mask) -> Floats:
        """Return the updates that each new job is expected to yield by its predicted end."""
        return np.where(is_local, LOCAL_ON_TIME_PROBABILITY * self.local_rate, self.offload_rate)


def estimate_progress(state: RoundState, now_s: float) -> Progress:
    ledger, statistics, contacts = state.ledger, state.statistics, state.contacts
    jobs, latency_s = ledger.jobs, state.history.gateways.latency_s
    sensors = (jobs.phase > JobPhase.OFFERED.value).nonzero()[0]
    gateways, wake_at_s = jobs.gateway[sensors].astype(np.int64), jobs.wake_at_s[sensors]
    order = sort_within_groups(gateways, wake_at_s)
    sensors, gateways, wake_at_s = sensors[order], gateways[order], wake_at_s[order]
    phases, is_local = jobs.phase[sensors], jobs.mode[sensors] == Mode.LOCAL.value
    is_running, is_lost = phases == JobPhase.RUNNING.value, phases == JobPhase.LOST.value
    airtime_s = _compute_airtimes(state, sensors, gateways, is_local)

    # A lost upload keeps its airtime and takes no core.
    queues, sent_at_s = Queues(ledger.gateways, latency_s), simulate_fifo(gateways, wake_at_s, airtime_s)
    queues.channel_free_at_s[gateways] = sent_at_s
    finish_at_s = sent_at_s + (ledger.gateways.job_cpu_s + latency_s)[gateways]
    if len(rows := is_local.nonzero()[0]):
        train_s = ledger.sensors.train_s[sensors[rows]]
        downloaded_at_s, uploaded_at_s = _simulate_local_jobs(gateways, wake_at_s, airtime_s, rows, train_s)
        queues.slices_free_at_s[gateways[rows]] = downloaded_at_s
        finish_at_s[rows] = uploaded_at_s + latency_s[gateways[rows]]
    rows = (~is_local & ~is_lost).nonzero()[0]
    finish_at_s[rows] = queues.admit_core_jobs(gateways[rows], sent_at_s[rows], np.inf)[1]

    held_at_s = (contacts.table.hold_until_s + latency_s)[gateways]
    overdue_at_s = finish_at_s + OVERDUE_FRACTION * (finish_at_s - wake_at_s)
    overdue_at_s = np.maximum(overdue_at_s, held_at_s + 2 * latency_s[gateways]) + OVERDUE_AFTER_S
    is_due = overdue_at_s < contacts.get_evidence_time(now_s)
    due_at_s, heard_at_s = np.maximum(finish_at_s, held_at_s), contacts.estimate_heard_times(now_s)

    # A gateway reports a lost upload, so one offload without any result shows that it is down.
    rows = (is_due & is_running & (due_at_s > ledger.gateways.contact_at_s[gateways])).nonzero()[0]
    local_evidence = -np.log(1 - min(statistics.local_success_rate, DEFAULT_SUCCESS_RATE))
    evidence = np.where(is_local[rows], local_evidence, OUTAGE_EVIDENCE)
    is_live = np.bincount(gateways[rows], evidence, len(latency_s)) < OUTAGE_EVIDENCE
    is_live &= contacts.find_live_gateways(now_s)

    is_counted, prior = is_live[gateways], statistics.offload_success_rate
    is_uploaded = ~is_local & (
        sent_at_s - airtime_s + compute_upload_timeout(airtime_s) + 0.5 < heard_at_s[gateways]
    )
    offload_rate = update_rate(prior, ~is_lost[is_uploaded & is_counted])
    # A lost local job stays unnoticed for minutes, so a change in upload loss is applied to local jobs too.
    prior = min(
        statistics.local_success_rate * offload_rate / prior, max(statistics.local_success_rate, offload_rate)
    )
    local_rate = update_rate(prior, phases[is_due & is_local & is_counted] == JobPhase.ACCEPTED.value)
    probabilities = np.where(is_uploaded, UPLOADED_SUCCESS_RATE, np.where(is_local, local_rate, offload_rate))
    return Progress(
        queues=queues,
        gateways=gateways,
        phases=phases,
        is_local=is_local,
        finish_at_s=finish_at_s,
        due_at_s=due_at_s,
        overdue_at_s=overdue_at_s,
        ended_at_s=jobs.ended_at_s[sensors],
        is_due=is_due,
        probabilities=probabilities * (is_running & is_counted & ~is_due),
        offload_rate=offload_rate,
        local_rate=local_rate,
        heard_at_s=heard_at_s,
        is_live=is_live,
    )


def learn_progress(state: RoundState, progress: Progress, is_published: bool, now_s: float) -> None:
    """Keep the success rates, the latencies and the gateways that are down for the next round."""
    statistics, table, is_local = state.statistics, state.history.gateways, progress.is_local
    # Without new evidence, each rate tends to the best other estimate.
    offload_rate, local_rate = progress.offload_rate, progress.local_rate
    statistics.offload_success_rate = (
        (offload_rate + DEFAULT_SUCCESS_RATE) / 2 if is_local.all() else offload_rate
    )
    statistics.local_success_rate = local_rate if is_local.any() else (local_rate + offload_rate) / 2
    if not is_published:  # A rate that failed must not give every sensor a job in the next round.
        statistics.offload_success_rate = statistics.local_success_rate = DEFAULT_SUCCESS_RATE
    is_silent = state.ledger.gateways.contact_at_s < now_s
    table.failed_at_s[~progress.is_live & is_silent] = now_s
    _learn_latencies(state, progress)


def _learn_latencies(state: RoundState, progress: Progress) -> None:
    """Learn each gateway's latency from the mean lateness of the offloads that it did not hold."""
    table, is_local = state.history.gateways, progress.is_local
    is_sample = progress.ended_at_s >= state.contacts.table.hold_until_s[progress.gateways]
    rows = (is_sample & (progress.phases == JobPhase.ACCEPTED.value) & ~is_local).nonzero()[0]
    counts = np.bincount(progress.gateways[rows], minlength=table.row_count)
    errors_s = np.bincount(
        progress.gateways[rows], (progress.ended_at_s - progress.due_at_s)[rows], table.row_count
    )
    # Without a sample the estimate tends to the default, so that a gateway that was slow is tried again.
    errors_s = np.where(counts, errors_s / np.maximum(counts, 1), (DEFAULT_LATENCY_S - table.latency_s) / 2)
    samples_s = np.clip(table.latency_s + errors_s, 0.0, state.floor_start_s / 2)
    table.latency_s[:] = np.minimum(samples_s, table.latency_sample_s)  # One slow round is not enough.
    table.latency_sample_s[:] = samples_s


def _compute_airtimes(state: RoundState, sensors: Indexes, gateways: Indexes, is_local: Mask) -> Floats:
    table, reports = state.ledger.sensors, state.ledger.reports
    raw_bytes, missing_bytes = table.raw_bytes[sensors], reports.missing_bytes[sensors]
    is_incremental = (missing_bytes > 0) & (gateways == reports.relay[sensors])
    upload_bytes = np.where(is_incremental, np.minimum(missing_bytes, raw_bytes), raw_bytes)
    cells = sensors * reports.goodput_bps.shape[1] + state.ledger.gateways.slot[gateways]
    byte_counts = np.where(is_local, 2 * table.slice_bytes[sensors], upload_bytes)
    # A later report can show the link as gone.
    airtime_s: Floats = 8 * byte_counts / np.maximum(reports.goodput_bps.take(cells), 1e-9, dtype=np.float64)
    return np.minimum(airtime_s, state.spec.settings.period_s)


def _simulate_local_jobs(
    gateways: Indexes, wake_at_s: Floats, airtime_s: Floats, rows: Indexes, train_s: Floats
) -> tuple[Floats, Floats]:
    """Return when the local jobs in `rows` end their downloads and their uploads."""
    airtime_s = airtime_s.copy()
    airtime_s[rows] /= 2
    downloaded_at_s = simulate_fifo(gateways, wake_at_s, airtime_s)[rows]
    # An upload queues behind every transfer that was requested before its training ended.
    transfers = np.concatenate((np.arange(len(gateways)), rows))
    requested_at_s = np.concatenate((wake_at_s, downloaded_at_s + train_s))
    order = sort_within_groups(gateways[transfers], requested_at_s)
    transfers, sent_at_s = transfers[order], np.empty(len(order))
    sent_at_s[order] = simulate_fifo(gateways[transfers], requested_at_s[order], airtime_s[transfers])
    return downloaded_at_s, sent_at_s[len(gateways) :]
