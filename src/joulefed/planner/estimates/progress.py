"""The jobs that sensors were told to run: when each will finish, and how likely it is to yield an update."""

import numpy as np

from joulefed.planner.arrays import simulate_fifo, sort_within_groups
from joulefed.planner.estimates.contacts import OVERDUE_AFTER_S
from joulefed.planner.estimates.history import DEFAULT_LATENCY_S, DEFAULT_SUCCESS_RATE, update_rate
from joulefed.planner.estimates.queues import Queues
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.estimates.transfers import Transfers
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


class Progress:
    """The arrays have one row per job, except `heard_at_s` and `is_live`, which are by gateway."""

    def __init__(self, state: RoundState, partition_count: int, now_s: float) -> None:
        ledger, contacts = state.ledger, state.contacts
        self.transfers = Transfers(state, partition_count, now_s)
        latency_s = state.history.gateways.latency_s + self.transfers.upload_s + self.transfers.lead_s
        self._state, sensors = state, (ledger.jobs.phase > JobPhase.OFFERED.value).nonzero()[0]
        gateways, wake_at_s = ledger.jobs.gateway[sensors].astype(np.int64), ledger.jobs.wake_at_s[sensors]
        order = sort_within_groups(gateways, wake_at_s)
        sensors, gateways, wake_at_s = sensors.take(order), gateways.take(order), wake_at_s.take(order)
        phases, is_local = ledger.jobs.phase.take(sensors), ledger.jobs.mode.take(sensors) == Mode.LOCAL.value
        self._sensors, self.gateways, self.is_local = sensors, gateways, is_local
        self.models = ledger.jobs.model.take(sensors).astype(np.int64)
        self.is_running = phases == JobPhase.RUNNING.value
        self.is_accepted = phases == JobPhase.ACCEPTED.value
        is_lost, airtime_s = phases == JobPhase.LOST.value, self._compute_airtimes()

        # A lost upload keeps its airtime and takes no core.
        self.queues = Queues(ledger.gateways, state.job_cpu_s, latency_s)
        sent_at_s = simulate_fifo(gateways, wake_at_s, airtime_s)
        self.queues.channel_free_at_s[gateways] = sent_at_s
        self.finish_at_s = finish_at_s = sent_at_s + self.queues.tail_s.take(gateways)
        if len(rows := is_local.nonzero()[0]):
            transfer_s = airtime_s / (1 + is_local)
            downloaded_at_s = simulate_fifo(gateways, wake_at_s, transfer_s)[rows]
            self.queues.slices_free_at_s[gateways[rows]] = downloaded_at_s
            # An upload queues behind every transfer that was requested before its training ended.
            transfers = np.append(rows, np.arange(len(gateways)))
            ready_at_s = np.append(downloaded_at_s + ledger.sensors.train_s[sensors[rows]], wake_at_s)
            transfers = transfers[order := sort_within_groups(gateways[transfers], ready_at_s)]
            ready_at_s[order] = simulate_fifo(gateways[transfers], ready_at_s[order], transfer_s[transfers])
            finish_at_s[rows] = ready_at_s[: len(rows)] + latency_s[gateways[rows]]
        rows = (~is_local & ~is_lost).nonzero()[0]
        job_cpu_s = state.get_job_cpu_times(gateways[rows], self.models[rows])
        finish_at_s[rows] = self.queues.admit_core_jobs(gateways[rows], sent_at_s[rows], np.inf, job_cpu_s)[1]

        if self.transfers.is_large.any():
            self._wait_for_next_batches(now_s)

        # An update is due once its gateway may no longer hold it, and missing once it is overdue.
        self.due_at_s = np.maximum(finish_at_s, (contacts.table.hold_until_s + latency_s).take(gateways))
        jitter_s = 2 * state.history.gateways.latency_s
        held_at_s = (contacts.table.hold_until_s + latency_s + jitter_s).take(gateways)
        late_at_s = finish_at_s + OVERDUE_FRACTION * (finish_at_s - wake_at_s)
        # An update that misses a large batch waits for the next.
        gap_s = self.transfers.gap_s.take(gateways)
        self.overdue_at_s = np.maximum(late_at_s, held_at_s) + gap_s + OVERDUE_AFTER_S
        self.is_due = is_due = self.overdue_at_s < contacts.get_evidence_time(now_s)
        is_due &= ~np.isin(gateways, state.pending_gateways)
        if now_s < contacts.takeover_end_at_s:
            is_due &= ~self.transfers.is_large.take(gateways)
        self.heard_at_s = contacts.estimate_heard_times(now_s)

        # A gateway reports a lost upload, so one offload without any result shows that it is down.
        rows = (is_due & self.is_running).nonzero()[0]
        rows = rows[self.due_at_s[rows] > ledger.gateways.contact_at_s[gateways[rows]]]
        local_evidence = -np.log(1 - min(state.statistics.local_success_rate, DEFAULT_SUCCESS_RATE))
        evidence = np.where(is_local[rows], local_evidence, OUTAGE_EVIDENCE)
        self.is_live = np.bincount(gateways[rows], evidence, len(latency_s)) < OUTAGE_EVIDENCE
        self.is_live &= contacts.find_live_gateways(now_s)

        # The probabilities that a new job, and each running one, yields an update.
        is_counted, past = self.is_live.take(gateways), state.statistics
        if state.failing_bits:
            is_counted &= state.failing_bits >> self.models & 1 == 0
        timeout_at_s = sent_at_s - airtime_s + compute_upload_timeout(airtime_s) + 0.5
        is_uploaded = ~is_local & (timeout_at_s < self.heard_at_s.take(gateways))
        self.offload_rate = update_rate(past.offload_success_rate, ~is_lost[is_uploaded & is_counted])
        # A lost local job stays unnoticed for minutes, so a change in upload loss applies to local jobs too.
        prior = past.local_success_rate * self.offload_rate / past.offload_success_rate
        prior = min(prior, max(past.local_success_rate, self.offload_rate))
        self.local_rate = update_rate(prior, self.is_accepted[is_due & is_local & is_counted])
        rates = np.where(is_local, self.local_rate, self.offload_rate)
        rates = np.where(is_uploaded, UPLOADED_SUCCESS_RATE, rates) * (self.is_running & is_counted & ~is_due)
        self.success_rates = rates
        self.yields = rates * np.where(is_local, LOCAL_ON_TIME_PROBABILITY, 1.0)  # By `finish_at_s`.
        self.variances = self.yields * (1 - rates)

    def estimate_yields(self, is_local: Mask) -> Floats:
        """Return the updates that each new job is expected to yield by its predicted end."""
        return np.where(is_local, LOCAL_ON_TIME_PROBABILITY * self.local_rate, self.offload_rate)

    def find_blocked_sensors(self) -> Indexes:
        """Return the sensors whose offer binds them to a holder that is down, although a sibling is up."""
        ledger = self._state.ledger
        farms = ledger.gateways.farm + 1
        is_blocking = ~self.is_live & (np.bincount(farms, self.is_live)[farms] > 0)
        if not is_blocking.any():
            return farms[:0]
        sensors = ledger.find_held_offers(is_blocking.nonzero()[0])
        return sensors[~ledger.find_obsolete_offers(sensors)]

    def count_open_slots(self) -> Indexes:
        """Return each gateway's slots that are free, or only held by an offer that can still be released."""
        table, jobs = self._state.ledger.gateways, self._state.ledger.jobs
        is_offered = (jobs.phase == JobPhase.OFFERED.value) & (jobs.mode == Mode.OFFLOAD.value)
        sensors = self.find_blocked_sensors()
        is_offered[sensors] = False
        offer_counts = np.bincount(jobs.gateway.compress(is_offered), minlength=table.row_count)
        return np.asarray((table.capacity - table.job_count + offer_counts).clip(0))

    def learn_round(self, is_published: bool, now_s: float) -> None:
        """Keep the success rates, the latencies and the gateways that are down for the next round."""
        state, statistics, table = self._state, self._state.statistics, self._state.history.gateways
        # Without new evidence, each rate tends to the best other estimate. An outage, in which most jobs
        # failed, must not give every sensor a job in the next round.
        offload_rate = (
            self.offload_rate + self.is_local.all() * (DEFAULT_SUCCESS_RATE - self.offload_rate) / 2
        )
        local_rate = self.local_rate if self.is_local.any() else (self.local_rate + self.offload_rate) / 2
        is_kept = is_published or 2 * np.count_nonzero(self.is_accepted) > len(self.is_accepted)
        statistics.offload_success_rate = float(offload_rate) if is_kept else DEFAULT_SUCCESS_RATE
        statistics.local_success_rate = local_rate if is_kept else DEFAULT_SUCCESS_RATE
        table.failed_at_s[~self.is_live & (state.ledger.gateways.contact_at_s < now_s)] = now_s

        # The latency follows the mean lateness of the offloads that were not held. Without a sample it tends
        # to the default, so that a gateway that was slow is tried again.
        ended_at_s = state.ledger.jobs.ended_at_s[self._sensors]
        is_sample = ended_at_s >= state.contacts.table.hold_until_s[self.gateways]
        is_sample &= self.is_accepted & ~self.is_local
        # The lateness of a large batch shows the coordinator's queue, which the leads already cover.
        is_sample &= ~self.transfers.is_large[self.gateways]
        counts = np.bincount(self.gateways, is_sample, table.row_count)
        errors_s = np.bincount(self.gateways[is_sample], (ended_at_s - self.due_at_s)[is_sample], len(counts))
        errors_s = np.where(counts, errors_s / counts.clip(1), (DEFAULT_LATENCY_S - table.latency_s) / 2)
        samples_s = np.clip(table.latency_s + errors_s, 0.0, state.floor_start_s / 2)
        rows = state.contacts.table.is_active.nonzero()[0]
        # One slow round is not enough.
        table.latency_s[rows] = np.minimum(samples_s, table.latency_sample_s)[rows]
        table.latency_sample_s[rows] = samples_s[rows]

    def _wait_for_next_batches(self, now_s: float) -> None:
        """Have the new jobs of each gateway that has sent its large batch finish no sooner than its next."""
        queues, table = self.queues, self._state.contacts.table
        holds_s = table.hold_until_s
        idle_at_s = np.full(len(holds_s), -np.inf)
        np.maximum.at(idle_at_s, self.gateways, self.finish_at_s - queues.latency_s[self.gateways])
        sent_at_s = np.maximum(idle_at_s.clip(holds_s - queues.job_cpu_s, holds_s), table.next_batch_at_s)
        has_sent = self.transfers.is_large & (holds_s > 0) & (sent_at_s < now_s)
        has_sent &= idle_at_s > table.batch_sent_at_s
        table.batch_sent_at_s[has_sent] = now_s
        table.next_batch_at_s[has_sent] = (np.maximum(sent_at_s, holds_s) + self.transfers.gap_s)[has_sent]
        np.maximum(
            queues.channel_free_at_s, table.next_batch_at_s - queues.job_cpu_s, out=queues.channel_free_at_s
        )

    def _compute_airtimes(self) -> Floats:
        ledger, sensors, gateways = self._state.ledger, self._sensors, self.gateways
        slice_bytes, goodput_bps = ledger.sensors.slice_bytes.take(sensors), ledger.reports.goodput_bps
        byte_counts = np.where(self.is_local, 2.0 * slice_bytes, ledger.get_upload_bytes(sensors, gateways))
        goodput_bps = goodput_bps.take(sensors * goodput_bps.shape[1] + ledger.gateways.slot.take(gateways))
        airtime_s: Floats = 8 * byte_counts / np.maximum(goodput_bps, 1e-9, dtype=np.float64)
        return np.minimum(airtime_s, self._state.spec.settings.period_s)  # A later report can lack the link.
