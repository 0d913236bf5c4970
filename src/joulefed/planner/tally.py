"""Plain counts of the round's jobs and sensors. The quorum and the farms' shares rest on these alone."""

import math
from collections.abc import Sequence
from functools import cached_property

import numpy as np

from joulefed.planner.arrays import rank_within_groups
from joulefed.planner.history import DEFAULT_SUCCESS_RATE, update_rate
from joulefed.planner.round_state import CheckInBatch, RoundState, WaitingSensors
from joulefed.planner.schedule import (
    OVERDUE_AFTER_S,
    JobPhase,
    Schedule,
    compute_overdue_times,
    simulate_jobs,
)
from joulefed.planner.types import Floats, Indexes, Mask, PartitionForecast
from joulefed.protocol.outcomes import DecisionReason

# A farm gets at most this fraction of the quorum, or this multiple of an equal share if that is more.
MAX_FARM_FRACTION = 1 / 3
MAX_EQUAL_SHARE_COUNT = 2
PEER_TIMEOUT_S = 2.0  # An older forecast is that of a stalled partition.
# Of a round. Lifting a share cannot be undone, so for it a job or a poll is lost only this long overdue.
SHARE_TIMEOUT_FRACTION = 0.05


def compute_farm_fraction(farm_count: int) -> float:
    """Return the largest fraction of a version that one of `farm_count` farms may supply."""
    return max(MAX_FARM_FRACTION, MAX_EQUAL_SHARE_COUNT / max(farm_count, 1))


class Tally:
    """The counts once `batch` is committed, without its new jobs. Each is computed on first use."""

    def __init__(self, state: RoundState, batch: CheckInBatch, peers: Sequence[PartitionForecast]) -> None:
        self.state, self.batch, self.peers = state, batch, peers
        self.current_peers = [peer for peer in peers if peer.round_id == state.spec.round_id]

    @property
    def missing_update_count(self) -> int:
        peer_count = sum(peer.accepted_count for peer in self.current_peers)
        return self.state.spec.quorum - self.state.accepted_count - peer_count

    @cached_property
    def waiting(self) -> WaitingSensors:
        return self.state.find_waiting_sensors(self.batch)

    @cached_property
    def missing_sensors(self) -> Indexes:
        return self.state.find_missing_sensors(self.batch)

    @cached_property
    def last_resort_count(self) -> int:
        """The last resorts without a job, if every partition has as many as this one."""
        table, options = self.state.sensors, self.batch.options
        is_last_resort = table.is_last_resort.copy()
        is_last_resort[options.sensors] = options.reasons == DecisionReason.LAST_RESORT.value
        return int(np.count_nonzero(is_last_resort & (table.job_index < 0))) * (1 + len(self.peers))

    @cached_property
    def schedule(self) -> Schedule:
        return simulate_jobs(self.state.jobs, self.state.fleet.gateways)

    @cached_property
    def is_due(self) -> Mask:
        """By job: whether its update should have arrived."""
        schedule = self.schedule
        return compute_overdue_times(schedule.wake_at_s, schedule.due_at_s) < self.batch.evidence_at_s

    @cached_property
    def farm_success_rates(self) -> Floats:
        """Each farm's updates per job that has ended or is overdue, after one assumed success."""
        state, status = self.state, self.state.jobs.status
        farms, farm_count = state.fleet.gateways.farm[self.schedule.gateways], state.fleet.farms.row_count
        trial_counts = np.bincount(farms, self.is_due | (status != JobPhase.RUNNING.value), farm_count)
        return (np.bincount(farms, status == JobPhase.ACCEPTED.value, farm_count) + 1) / (trial_counts + 1)

    @cached_property
    def pending_count(self) -> float:
        """The running jobs that are not overdue. Those of a farm that fails to deliver count for less."""
        is_pending = (self.state.jobs.status == JobPhase.RUNNING.value) & ~self.is_due
        weights = np.minimum(self.farm_success_rates / DEFAULT_SUCCESS_RATE, 1.0) ** 2
        return float(weights[self.state.fleet.gateways.farm[self.schedule.gateways[is_pending]]].sum())

    @cached_property
    def lossless_count(self) -> int:
        """The updates if every waiting sensor gets a job, and no further job is lost."""
        job_count = np.count_nonzero(self.state.jobs.status != JobPhase.LOST.value)
        return int(job_count + self.state.fleet.count_possible_jobs(*self.waiting[:2]).sum())

    @cached_property
    def success_rate(self) -> float:
        """The rate that decides whether the quorum is within reach. No single farm can lower it."""
        state, jobs = self.state, self.state.jobs
        gateways = self.schedule.gateways
        is_trial = self.is_due & (self.batch.liveness.contact_at_s[gateways] >= self.schedule.due_at_s)
        is_trial |= self.is_due & (jobs.status != JobPhase.RUNNING.value)
        farms = state.fleet.gateways.farm[gateways[is_trial]]
        is_success = jobs.status[is_trial] == JobPhase.ACCEPTED.value
        if self.farm_count > 1 and not is_success.all():
            is_success = is_success[farms != np.bincount(farms[~is_success]).argmax()]
        # Losses may have ended, so every round tries. After a round of losses, it gives up sooner.
        prior = state.statistics.success_rate
        return update_rate(
            max(prior, DEFAULT_SUCCESS_RATE), is_success, max(prior**2, 1 - DEFAULT_SUCCESS_RATE)
        )

    @cached_property
    def farm_count(self) -> int:
        return self.state.fleet.farm_count + sum(peer.farm_count for peer in self.peers)

    @cached_property
    def farm_share(self) -> float:
        """The most jobs that one farm gets, unless the others cannot supply the rest of the quorum."""
        fraction = compute_farm_fraction(self.farm_count)
        return max(math.floor(fraction * self.state.spec.quorum + 1e-9), 1) if fraction < 1 else math.inf

    @cached_property
    def shared_count(self) -> float:
        """The updates that this partition can expect if no farm exceeds its share."""
        state, batch, waiting = self.state, self.batch, self.waiting
        elapsed_s = state.get_elapsed_time(batch.now_s)
        if batch.arrivals.may_lack_farms(elapsed_s) and elapsed_s < state.forecast_only_s:
            return math.inf
        evidence_at_s = batch.evidence_at_s - SHARE_TIMEOUT_FRACTION * state.spec.settings.close_after_s
        rows = (waiting.poll_at_s + OVERDUE_AFTER_S > evidence_at_s).nonzero()[0]
        job_counts = state.fleet.count_possible_jobs(waiting.sensors[rows], waiting.can_train[rows])
        job_counts += np.bincount(state.fleet.sensors.farm[self.missing_sensors], minlength=len(job_counts))
        job_counts = np.minimum(job_counts, np.maximum(self.farm_share - state.farm_job_counts, 0))
        # Sensors that still have no job late in the round may not fit their gateways' queues.
        job_count = job_counts.sum() * min(max(2 - elapsed_s / state.forecast_only_s, 0), 1)
        is_pending = compute_overdue_times(self.schedule.wake_at_s, self.schedule.due_at_s) > evidence_at_s
        job_count += np.count_nonzero(is_pending & (state.jobs.status == JobPhase.RUNNING.value))
        job_count -= np.maximum(state.farm_job_counts - self.farm_share, 0).sum()
        return state.accepted_count + DEFAULT_SUCCESS_RATE * float(job_count)

    @cached_property
    def has_binding_shares(self) -> bool:
        """Whether the quorum can be reached with every farm within its share."""
        spec = self.state.spec
        counts = (self._count_shared_updates(peer) for peer in self.peers if peer.farm_count)
        # The square root is three standard deviations of the loss.
        return self.shared_count + sum(counts) >= spec.quorum + math.sqrt(max(self.missing_update_count, 0))

    def _count_shared_updates(self, peer: PartitionForecast) -> float:
        """Return the `shared_count` of `peer`, or only its accepted updates if it has long been stalled."""
        spec, now_s, forecast_s = self.state.spec, self.batch.now_s, self.state.forecast_only_s
        is_early = self.state.get_elapsed_time(now_s) < forecast_s
        if peer.round_id != spec.round_id:
            return math.inf if is_early else 0.0
        is_live = is_early or now_s - peer.created_at_s < forecast_s / 2
        return peer.capped_update_count if is_live else peer.accepted_count

    def find_excess_jobs(self, farms: Indexes, priorities: Floats) -> Indexes:
        """Return which proposed jobs of `farms` exceed a share: those with the highest `priorities`."""
        allowances = self.farm_share - self.state.farm_job_counts
        if len(farms) > allowances.min(initial=len(farms)):
            is_exceeded = np.bincount(farms, minlength=len(allowances)) > allowances
            if len(rows := is_exceeded[farms].nonzero()[0]):
                excess: Indexes = rows[
                    rank_within_groups(farms[rows], priorities[rows]) >= allowances[farms[rows]]
                ]
                return excess
        return farms[:0]

    def estimate_reachable_count(self, lossless_count: int) -> float:
        accepted_count = self.state.accepted_count
        return accepted_count + self.success_rate * (lossless_count - accepted_count)

    def is_quorum_reachable(self, lossless_count: int, peer_counts: Sequence[tuple[float, int]]) -> bool:
        """Return whether the quorum is within one standard deviation of the expected updates.

        `peer_counts` has each peer's expected updates, and its updates if no job is lost.
        """
        expected_count = self.estimate_reachable_count(lossless_count) + sum(
            count for count, _ in peer_counts
        )
        lost_count = max(lossless_count + sum(count for _, count in peer_counts) - expected_count, 0.0)
        expected_count += self.last_resort_count
        return expected_count + min(math.sqrt(lost_count), lost_count) >= self.state.spec.quorum - 1e-9

    def build_partition_forecast(self) -> PartitionForecast:
        state, reachable_count = self.state, self.estimate_reachable_count(self.lossless_count)
        return PartitionForecast(
            round_id=state.spec.round_id,
            accepted_count=state.accepted_count,
            reachable_count=reachable_count,
            lossless_count=self.lossless_count,
            created_at_s=self.batch.now_s,
            arrived_count=self.batch.arrivals.arrived_count,
            farm_count=state.fleet.farm_count,
            pending_count=self.pending_count,
            capped_update_count=self.shared_count,
            tallied_counts=(reachable_count, self.lossless_count),
        )
