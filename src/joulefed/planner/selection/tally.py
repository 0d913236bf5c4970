"""Plain counts of the round's jobs and sensors, and the quotas that follow from them alone.

The forecast can be wrong, so nothing that decides whether a round publishes rests on it. Three rules use only
these counts, summed over all partitions:

- The *floor*: from a third of the round to two thirds, updates and running jobs must cover a part of the
  quorum that grows from none to all.
- A *farm's limit*: no farm gets more than its share of the jobs, while the others can supply the rest.
- The *last resort*: a battery that will not recover gets a job only if the others cannot supply the quorum.
"""

import math
from collections.abc import Sequence

import numpy as np

from joulefed.planner.estimates.contacts import OVERDUE_AFTER_S, RECOVERY_S
from joulefed.planner.estimates.history import DEFAULT_SUCCESS_RATE, update_rate
from joulefed.planner.estimates.progress import Progress
from joulefed.planner.estimates.round_state import FORECAST_FRACTION, RoundState
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.quorum import compute_farm_fraction
from joulefed.planner.selection.candidates import Candidates
from joulefed.planner.selection.options import Availability
from joulefed.planner.types import Floats, Indexes, Mask, PartitionForecast
from joulefed.protocol.outcomes import DecisionReason

PEER_TIMEOUT_S = 5.0  # An older forecast is that of a stalled partition.
# Of a round. Lifting a farm's limit cannot be undone, so for it a job or a poll is lost only this long
# overdue.
LIMIT_TIMEOUT_FRACTION = 0.05
DURATION_MARGIN = 1.25  # A job should start this multiple of its duration before the round closes.


class Tally:
    """The counts of one partition at `now_s`. `peers` has the other partitions' newest."""

    def __init__(
        self,
        state: RoundState,
        progress: Progress,
        availability: Availability,
        candidates: Candidates,
        peers: Sequence[PartitionForecast],
        peer_wait_s: float,
        now_s: float,
    ) -> None:
        """Until `peer_wait_s` into the round, a partition without check-ins may still supply any count."""
        ledger, arrivals, options = state.ledger, state.arrivals, candidates.options
        self.state, self.peers, self.now_s, self._peer_wait_s = state, peers, now_s, peer_wait_s
        self.peer_timeout_s = min(PEER_TIMEOUT_S, state.floor_start_s / 3)
        self.accepted_count = ledger.accepted_count
        heard_s = state.get_elapsed_time(state.contacts.get_heard_time(now_s))
        self.has_window_ended = arrivals.has_window_ended(heard_s)
        self.expects_unknown_sensors = arrivals.expects_unknown_sensors(heard_s)
        is_low = options.reasons[: candidates.arrived_count] == DecisionReason.LOW_ENERGY.value
        self.low_energy_count = int(np.count_nonzero(is_low))
        self.is_energy_scarce = state.was_energy_scarce or 2 * self.low_energy_count > arrivals.arrived_count

        farms, farm_count = ledger.gateways.farm[progress.gateways], ledger.farms.row_count
        is_running = progress.phases == JobPhase.RUNNING.value
        is_accepted = progress.phases == JobPhase.ACCEPTED.value
        self.farm_job_counts = np.bincount(farms, minlength=farm_count)
        # Each farm's updates per job that has ended or is overdue, after one assumed success. A loss is
        # reported before a held update, so both count only once the update would have arrived.
        is_trial = progress.is_due | is_accepted | (~is_running & (progress.due_at_s < now_s))
        rates = (np.bincount(farms, is_accepted, farm_count) + 1) / (
            np.bincount(farms, is_trial, farm_count) + 1
        )
        self.farm_success_rates = np.minimum(rates, DEFAULT_SUCCESS_RATE)
        # The running jobs that are not overdue. Those of a farm that fails to deliver count for less.
        pending_counts = np.bincount(farms, is_running & ~progress.is_due, farm_count)
        self.pending_count = float(
            (pending_counts * (self.farm_success_rates / DEFAULT_SUCCESS_RATE) ** 2).sum()
        )
        self.success_rate = self._measure_success_rate(progress, farms)

        self._slot_counts = np.bincount(ledger.gateways.farm + 1, availability.slot_counts, farm_count + 1)[
            1:
        ]
        rows = options.is_feasible[: candidates.arrived_count].nonzero()[0]
        waiting, can_train = options.sensors[rows], options.local_airtime_s[rows] < np.inf
        missing = waiting[:0] if self.has_window_ended else arrivals.find_missing_sensors()
        self._max_candidate_count = (
            np.bincount(ledger.sensors.farm).max(initial=0) + ledger.sensors.row_count // 8
        )
        self.waiting_count, self.missing_count = len(waiting), len(missing)
        waiting_farms, is_healthy = ledger.sensors.farm[waiting], ~options.is_last_resort[rows]
        # By farm: the further jobs that the sensors that have checked in could get.
        self.possible_counts = self._count_possible_jobs(waiting_farms, can_train, is_healthy)
        possible_count = self._count_possible_jobs(waiting_farms, can_train, np.ones_like(is_healthy)).sum()
        # The updates if each of them gets a job, and no further job is lost.
        self.lossless_count = int(np.count_nonzero(is_running | is_accepted) + possible_count)
        healthy_missing = missing[~ledger.find_last_resorts(missing)]
        self.last_resort_count = (
            int(possible_count - self.possible_counts.sum()) + len(missing) - len(healthy_missing)
        )
        job_count = self.pending_count + self.possible_counts.sum() + len(healthy_missing)
        self.healthy_update_count = self.accepted_count + min(
            self.success_rate, progress.offload_rate
        ) * float(job_count)

        timeout_at_s = state.contacts.get_evidence_time(now_s)
        timeout_at_s -= LIMIT_TIMEOUT_FRACTION * state.spec.settings.close_after_s
        poll_at_s = np.maximum(ledger.reports.poll_at_s[waiting], state.sensors.second_poll_at_s[waiting])
        counts = self._count_possible_jobs(
            waiting_farms, can_train, is_healthy & (poll_at_s + OVERDUE_AFTER_S > timeout_at_s)
        )
        counts += np.bincount(ledger.sensors.farm[healthy_missing], minlength=farm_count)
        running_count = int(np.count_nonzero(is_running & (progress.overdue_at_s > timeout_at_s)))
        self.capped_update_count = self._count_capped_updates(counts, running_count)

    @property
    def current_peers(self) -> list[PartitionForecast]:
        return [peer for peer in self.peers if peer.round_id == self.state.spec.round_id]

    @property
    def missing_update_count(self) -> int:
        return (
            self.state.spec.quorum
            - self.accepted_count
            - sum(peer.accepted_count for peer in self.current_peers)
        )

    @property
    def farm_count(self) -> int:
        return self.state.ledger.farm_count + sum(peer.farm_count for peer in self.peers)

    @property
    def farm_limit(self) -> float:
        """The most jobs that one farm gets, unless the others cannot supply the rest of the quorum."""
        fraction = compute_farm_fraction(self.farm_count)
        return max(math.floor(fraction * self.state.spec.quorum + 1e-9), 1) if fraction < 1 else math.inf

    def is_quorum_reachable_within_farm_limits(self) -> bool:
        count = self.capped_update_count
        elapsed_s = self.state.get_elapsed_time(self.now_s)
        for peer in (peer for peer in self.peers if peer.farm_count):
            if peer.round_id != self.state.spec.round_id or not peer.arrived_count:
                count += math.inf if elapsed_s < self._peer_wait_s else 0.0
            elif min(elapsed_s, 2 * (self.now_s - peer.created_at_s)) < self.state.floor_start_s:
                count += peer.capped_update_count
            else:  # It has long been stalled.
                count += peer.accepted_count
        # The square root is three standard deviations of the loss.
        return count >= self.state.spec.quorum + math.sqrt(max(self.missing_update_count, 0))

    def compute_farm_allowances(self) -> Floats:
        """Return how many more jobs each farm may have."""
        limit = self.farm_limit if self.is_quorum_reachable_within_farm_limits() else math.inf
        allowances: Floats = np.maximum(limit - self.farm_job_counts, 0.0)
        return allowances

    def count_farm_room(self) -> Floats:
        """Return the allowances after the ledger's present jobs, with every offer counted as one."""
        ledger, allowances = self.state.ledger, self.compute_farm_allowances()
        if allowances.min(initial=np.inf) >= self._max_candidate_count:
            return np.full(len(allowances), np.inf)
        farms = ledger.sensors.farm[(ledger.jobs.phase != JobPhase.NONE.value).nonzero()]
        return allowances + self.farm_job_counts - np.bincount(farms, minlength=len(allowances))

    def estimate_reachable_count(self, lossless_count: float) -> float:
        return self.accepted_count + self.success_rate * (lossless_count - self.accepted_count)

    def is_quorum_reachable(self, lossless_count: float, peer_counts: Sequence[tuple[float, int]]) -> bool:
        """Return whether the quorum is within one standard deviation of the expected updates.

        `peer_counts` has each peer's expected updates, and its updates if no job is lost.
        """
        expected_count = self.estimate_reachable_count(lossless_count) + sum(
            count for count, _ in peer_counts
        )
        lost_count = max(lossless_count + sum(count for _, count in peer_counts) - expected_count, 0.0)
        return expected_count + min(math.sqrt(lost_count), lost_count) >= self.state.spec.quorum - 1e-9

    def is_round_lost(self) -> bool:
        """Return whether the whole fleet has been counted, and cannot reach the quorum."""
        arrivals, peers = self.state.arrivals, self.current_peers
        # After an outage of the whole wake window, the silence of other sensors and partitions means nothing.
        waking_from_s = self.state.get_elapsed_time(self.now_s) - arrivals.window_s - RECOVERY_S
        return not (
            len(peers) < len(self.peers)
            or self.expects_unknown_sensors
            or arrivals.first_arrival_s > max(arrivals.window_s, waking_from_s)
            or self.is_quorum_reachable(
                self.lossless_count + self.missing_count, [peer.tallied_counts for peer in peers]
            )
        )

    def compute_floors(self, urgencies: Floats, now_s: float) -> Floats:
        """Return the updates that each of `urgencies`, a fraction of the quorum, still lacks."""
        state = self.state
        pending_count = self.pending_count + sum(
            peer.pending_count
            for peer in self.current_peers
            if now_s - peer.created_at_s < self.peer_timeout_s
        )
        # In the last third of the round no further job may follow, so the margin for losses grows.
        margin = max(state.floor_start_s / max(state.limit_at_s - now_s, 1e-9), 1)
        uncovered_count = margin * self.missing_update_count - DEFAULT_SUCCESS_RATE * pending_count
        return (uncovered_count - (1 - urgencies) * state.spec.quorum) * (not self.is_round_lost())

    def compute_last_resort_quota(self) -> float:
        """Return this partition's part of the updates that are lacking if every other sensor gets a job."""
        peers = self.current_peers
        is_counted = (
            len(peers) == len(self.peers) or self.has_window_ended
        ) and not self.expects_unknown_sensors
        if not (self.last_resort_count and is_counted) or self.is_round_lost():
            return 0.0
        lacking_count = self.state.spec.quorum - self.healthy_update_count
        lacking_count -= sum(peer.healthy_update_count for peer in peers)
        total_count = self.last_resort_count + sum(peer.last_resort_count for peer in peers)
        return lacking_count * self.last_resort_count / total_count

    def build_partition_forecast(self) -> PartitionForecast:
        lossless_count = self.lossless_count + self.missing_count
        return PartitionForecast(
            round_id=self.state.spec.round_id,
            reachable_count=self.estimate_reachable_count(self.lossless_count),
            lossless_count=self.lossless_count,
            sensor_count=self.state.sensors.row_count,
            farm_count=self.state.ledger.farm_count,
            capped_update_count=self.capped_update_count,
            tallied_counts=(self.estimate_reachable_count(lossless_count), lossless_count),
            healthy_update_count=self.healthy_update_count,
            last_resort_count=self.last_resort_count,
        )

    def _count_possible_jobs(self, farms: Indexes, can_train: Mask, is_counted: Mask) -> Floats:
        """Return, by farm, how many of the counted sensors can train or fit into the farm's capacity."""
        farm_count = len(self._slot_counts)
        counts = np.bincount(farms, can_train & is_counted, farm_count) + self._slot_counts
        return np.asarray(np.minimum(np.bincount(farms, is_counted, farm_count), counts), np.float64)

    def _measure_success_rate(self, progress: Progress, farms: Indexes) -> float:
        """Return the rate that decides whether the quorum is within reach. No single farm can lower it."""
        is_heard = self.state.ledger.gateways.contact_at_s[progress.gateways] >= progress.due_at_s
        rows = (progress.is_due & (is_heard | (progress.phases != JobPhase.RUNNING.value))).nonzero()[0]
        farms, is_success = farms[rows], progress.phases[rows] == JobPhase.ACCEPTED.value
        if self.farm_count > 1 and not is_success.all():
            is_success = is_success[farms != np.bincount(farms[~is_success]).argmax()]
        # Losses may have ended, so every round tries. After a round of losses, it gives up sooner.
        prior = self.state.statistics.success_rate
        return update_rate(
            max(prior, DEFAULT_SUCCESS_RATE), is_success, max(prior**2, 1 - DEFAULT_SUCCESS_RATE)
        )

    def _count_capped_updates(self, possible_counts: Floats, running_count: int) -> float:
        """Return the updates that this partition can expect if no farm exceeds its limit."""
        state, limit = self.state, self.farm_limit
        elapsed_s = state.get_elapsed_time(self.now_s)
        if state.arrivals.may_lack_farms(elapsed_s) and elapsed_s < state.floor_start_s:
            return math.inf
        job_count = np.minimum(possible_counts, np.maximum(limit - self.farm_job_counts, 0)).sum()
        # Sensors that still have no job late in the round may not fit their gateways' queues.
        job_count *= min(max(2 - elapsed_s / state.floor_start_s, 0), 1)
        job_count += running_count - np.maximum(self.farm_job_counts - limit, 0).sum()
        return self.accepted_count + DEFAULT_SUCCESS_RATE * float(job_count)


def compute_horizons(state: RoundState, duration_s: Floats) -> Floats:
    """Return the time from the opening by which each sensor should have started its shortest job."""
    return state.spec.settings.close_after_s - DURATION_MARGIN * duration_s


def compute_urgencies(state: RoundState, duration_s: Floats, now_s: float) -> Floats:
    """Return the fraction of the quorum that jobs must cover before each sensor may be left without one.

    It is 0 after a third of the time that the sensor has to start a job, and 1 after two thirds.
    """
    # A slow sensor gets no job merely because the faster ones have not woken yet.
    min_horizon_s = min(state.arrivals.window_s / FORECAST_FRACTION, state.spec.settings.close_after_s) + 1e-9
    horizons_s = np.maximum(compute_horizons(state, duration_s), min_horizon_s)
    return np.minimum(state.get_elapsed_time(now_s) / FORECAST_FRACTION / horizons_s - 1, 1.0)
