"""Plain counts of the round's jobs and sensors, and the quotas that follow from them alone.

The forecast can be wrong, so nothing that decides whether a round publishes rests on it. Three rules use only
these counts, summed over all partitions:

- The *floor*: from a third of the round to two thirds, updates and running jobs must cover a part of the
  quorum that grows from none to all.
- A *farm's limit*: no farm gets more than its share of the jobs, plus what the others cannot supply.
- The *last resort*: a battery that will not recover gets a job only if the others cannot supply the quorum.
"""

import math
from collections.abc import Sequence

import numpy as np

from joulefed.planner.estimates.contacts import OVERDUE_AFTER_S, RECOVERY_S
from joulefed.planner.estimates.history import DEFAULT_SUCCESS_RATE, update_rate
from joulefed.planner.estimates.progress import Progress
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.quorum import compute_farm_limit
from joulefed.planner.selection.candidates import Candidates
from joulefed.planner.selection.demand import Demand
from joulefed.planner.selection.schedule import Schedule
from joulefed.planner.selection.unknown_sensors import FIRST_REPORT_TIMEOUT_S, count_declared_supply
from joulefed.planner.types import Floats, Indexes, Mask, PartitionForecast

PEER_TIMEOUT_S = 5.0  # An older forecast is that of a stalled partition.
# Of a round. Raising a farm's limit cannot be undone, so for it a job or a poll is lost only this long
# overdue.
LIMIT_TIMEOUT_FRACTION = 0.05
MIN_LIMIT_SUCCESS_RATE = 0.5  # A lower rate raises a farm's limit no further.
# Exact schedules would take most of a large partition's time. It counts with lower bounds instead, as long as
# those yield this multiple of the quorum (journal/planner-cpu.md).
MIN_BOUNDED_SENSOR_COUNT = 10_000
AMPLE_SUPPLY_RATIO = 1.15
UNKNOWN_PEER_S = 2.0  # From the first check-in; see `has_unknown_peers`.


class Tally:
    """The counts of one partition at `now_s`. `peers` has the other partitions' newest."""

    def __init__(self, state: RoundState, peers: Sequence[PartitionForecast], now_s: float) -> None:
        ledger, arrivals, heard_s = state.ledger, state.arrivals, state.get_heard_time(now_s)
        self.state, self.peers, self.now_s, self.accepted_count = state, peers, now_s, ledger.accepted_count
        state.predictor.measure_changes()
        state.update_job_costs()
        self.progress = progress = Progress(state, len(peers) + 1, now_s)
        state.set_availability(progress.is_live, progress.count_open_slots())
        state.served_bits = state.due_bits
        state.reservations = []
        self.candidates = Candidates(state, progress, peers, now_s)
        self._schedules: dict[bytes, Schedule] = {}
        self._is_supply_ample = self._check_ample_supply()
        self.demand = self._count_demand() if len(state.models) > 1 else None
        candidates = self.candidates
        options, arrived = candidates.options, slice(candidates.arrived_count)
        self.declared_supply_count = count_declared_supply(state)
        self.peer_timeout_s = min(PEER_TIMEOUT_S, state.floor_start_s / 3)
        self.has_window_ended = arrivals.has_window_ended(heard_s)
        self.expects_unknown_sensors = arrivals.expects_unknown_sensors(heard_s)
        self.low_energy_count = int(np.count_nonzero(options.lacks_energy[arrived]))
        self.is_energy_scarce = state.was_energy_scarce or 2 * self.low_energy_count > arrivals.arrived_count

        farms, is_running = ledger.gateways.farm.take(progress.gateways), progress.is_running
        # A loss is reported before a held update, so both count only once the update would have arrived.
        is_trial = progress.is_due | progress.is_accepted | (~is_running & (progress.due_at_s < now_s))
        self.farm_job_counts, update_counts, trial_counts, pending_counts = (
            np.bincount(farms, weights, ledger.farms.row_count)
            for weights in (None, progress.is_accepted, is_trial, is_running & ~progress.is_due)
        )
        self.farm_success_rates = np.minimum((update_counts + 1) / (trial_counts + 1), DEFAULT_SUCCESS_RATE)
        # The running jobs that are not overdue. Those of a farm that fails to deliver count for less.
        self.pending_count = float(pending_counts @ (self.farm_success_rates / DEFAULT_SUCCESS_RATE) ** 2)
        self.live_job_count = int(np.count_nonzero(is_running | progress.is_accepted))
        self.success_rate = self._measure_success_rate(farms)
        self._common_success_rate = _measure_common_rate(update_counts, trial_counts)

        is_waiting, is_healthy = options.is_feasible[arrived], ~options.is_last_resort[arrived]
        missing = options.sensors[:0] if self.has_window_ended else arrivals.find_missing_sensors()
        healthy_missing = missing[~ledger.find_last_resorts(missing)]
        self.waiting_count, self.missing_count = np.count_nonzero(is_waiting), len(missing)
        self.missing_fraction = len(missing) / max(arrivals.known_count, 1)
        # By farm: the further jobs that the sensors that have checked in could get, without last resorts.
        self.possible_counts = self.get_schedule(is_healthy).job_counts
        possible_count = int(np.maximum(self.get_schedule(is_waiting).job_counts, self.possible_counts).sum())
        self.lossless_count = self.live_job_count + possible_count  # The updates if no further job is lost.
        healthy_count = int(self.possible_counts.sum()) + len(healthy_missing)
        self.last_resort_count = possible_count + len(missing) - healthy_count
        missing_counts = np.bincount(ledger.sensors.farm.take(missing), minlength=ledger.farms.row_count)
        self._farm_totals = self.farm_job_counts + self.possible_counts + missing_counts
        # Only losses take `offload_rate` below its default, and they show there first.
        has_losses = progress.offload_rate < DEFAULT_SUCCESS_RATE - 1e-9
        rate = min(self.success_rate, progress.offload_rate if has_losses else 1.0)
        self.healthy_update_count = self.accepted_count + rate * (self.pending_count + healthy_count)
        # Raising a farm's limit cannot be undone, so it does not trust the learned end of the window.
        may_bind = self.has_window_ended and self.farm_limit < state.max_farm_size
        if may_bind and arrivals.is_any_farm_waking(ledger.sensors.farm, heard_s):
            missing = arrivals.find_missing_sensors()
            healthy_missing = missing[~ledger.find_last_resorts(missing)]
        self.capped_update_count, self.raised_update_counts = self._count_capped_updates(
            is_healthy, healthy_missing
        )

    @property
    def current_peers(self) -> list[PartitionForecast]:
        return [peer for peer in self.peers if peer.round_id == self.state.spec.round_id]

    @property
    def able_fraction(self) -> float | None:
        """The fraction of the sensors that have a job or could have one; None without any."""
        options, job_count = self.candidates.options, len(self.progress.gateways)
        is_able = (options.is_feasible & ~options.is_last_resort)[: self.candidates.known_count]
        sensor_count = job_count + len(is_able)
        return (job_count + int(np.count_nonzero(is_able))) / sensor_count if sensor_count else None

    @property
    def pursued_quorum(self) -> int:
        """The sum of the quorums of the models that the round waits for."""
        return self.demand.pursued_quorum if self.demand else self.state.spec.quorum

    @property
    def missing_update_count(self) -> float:
        peer_count = sum(peer.accepted_count for peer in self.current_peers)
        return self.state.quorum - self.accepted_count - peer_count

    @property
    def farm_count(self) -> int:
        return self.state.ledger.farm_count + sum(peer.farm_count for peer in self.peers)

    @property
    def farm_limit(self) -> float:
        """Of a round with one model. Several have limits of their own."""
        return math.inf if self.demand else compute_farm_limit(self.state.spec.quorum, self.farm_count)

    def get_schedule(self, is_included: Mask) -> Schedule:
        """Return the schedule of the first candidates, for which `is_included` is true."""
        options = self.candidates.options
        key = (is_included & options.is_feasible[: len(is_included)]).tobytes().rstrip(b"\0")
        if key not in self._schedules:
            self._schedules[key] = Schedule(
                self.state, self.progress.queues, options, is_included, self.now_s, not self._is_supply_ample
            )
        return self._schedules[key]

    def get_expected_schedule(self) -> Schedule:
        """Return the schedule of the known sensors that are expected to ask for a job."""
        is_expected, options = self.candidates.probabilities > 0, self.candidates.options
        is_expected |= options.is_last_resort & (
            self.may_need_last_resorts() or self.compute_last_resort_quota() > 0
        )
        return self.get_schedule(is_expected[: self.candidates.known_count])

    def may_need_last_resorts(self) -> bool:
        """Unlike their quota, this does not count on missing sensors that are expected to afford no job."""
        peers = self.current_peers
        if not (self.last_resort_count and self.missing_count and len(peers) == len(self.peers)):
            return False
        count = self.live_job_count + float(self.candidates.probabilities.sum())
        return count + sum(peer.healthy_update_count for peer in peers) < self.state.quorum

    def has_unknown_peers(self, now_s: float) -> bool:
        """For a moment, a peer without a curve is assumed to have as many updates per sensor; then, none."""
        timeout_s = FIRST_REPORT_TIMEOUT_S if self.declared_supply_count else UNKNOWN_PEER_S
        is_early = self.state.get_elapsed_time(now_s) < self.state.arrivals.first_arrival_s + timeout_s
        is_early |= now_s < self.state.contacts.restart_end_at_s
        return is_early and sum(bool(peer.supply_curve) for peer in self.current_peers) < len(self.peers)

    def needs_every_check_in(self) -> bool:
        """Return whether recorded reports cannot show who should get the jobs, so gateways must relay."""
        arrivals = self.state.arrivals
        is_new = self.expects_unknown_sensors and 4 * arrivals.unknown_count > arrivals.arrived_count
        return is_new or self.state.predictor.has_fleet_lost_energy or self.compute_last_resort_quota() > 0

    def compute_limit_increase(self, success_rate: float) -> float:
        """Return by how many jobs the farms' limit must rise to reach the quorum at `success_rate`."""
        state, count, gains = self.state, self.capped_update_count, [self.raised_update_counts]
        elapsed_s = state.get_elapsed_time(self.now_s)
        for peer in (peer for peer in self.peers if peer.farm_count):
            if peer.round_id != state.spec.round_id or not peer.arrived_count:
                count += math.inf if elapsed_s < state.peer_wait_s else 0.0
            elif min(elapsed_s, 2 * (self.now_s - peer.created_at_s)) < state.floor_start_s:
                count += peer.capped_update_count
                gains.append(peer.raised_update_counts)
            else:  # It has long been stalled.
                count += peer.accepted_count
        # The margin covers three standard deviations, and the losses beyond the default rate of `count`.
        missing_count, rate = max(self.missing_update_count, 0), max(success_rate, MIN_LIMIT_SUCCESS_RATE)
        margin_count = math.sqrt(missing_count * (1 - rate) / (1 - DEFAULT_SUCCESS_RATE))
        margin_count += (missing_count + margin_count) * (DEFAULT_SUCCESS_RATE / rate - 1)
        if (lacking_count := state.quorum - count) + margin_count <= 0:
            return 0.0
        lacking_counts = np.array([lacking_count, lacking_count + margin_count])
        totals = np.zeros(1 + max(map(len, gains)))
        for counts in filter(None, gains):
            totals[1:] += np.pad(counts, (0, len(totals) - 1 - len(counts)), "edge")
        increases = np.interp(lacking_counts, totals, 2 ** np.arange(len(totals)) // 2, right=np.inf)
        # Late in the round, a single farm may have to supply what is lacking.
        increases = np.maximum(increases, self._late_fraction * lacking_counts / DEFAULT_SUCCESS_RATE)
        # The limit was rounded down, so the last job of the margin does not raise it.
        return float(np.ceil(increases - (1e-9, 1)).max(initial=0.0))

    def compute_farm_allowances(self) -> Floats:
        """Return how many more jobs each farm may have."""
        if self.demand:
            return np.asarray(self.demand.farm_limits.compute_allowances()[self.demand.is_served].sum(axis=0))
        # A farm must not raise its limit by losing jobs, unless the round cannot publish without that farm.
        rate = DEFAULT_SUCCESS_RATE - self._late_fraction * (DEFAULT_SUCCESS_RATE - self._common_success_rate)
        measured_rate = min(rate, self.progress.offload_rate, self.progress.local_rate)
        other_counts = self._farm_totals.sum() - self._farm_totals
        for peer in self.peers:
            is_current = peer.round_id == self.state.spec.round_id
            other_counts += peer.tallied_counts[1] if is_current else peer.sensor_count
        limit = self.farm_limit + np.where(
            other_counts < self.state.quorum,
            self.compute_limit_increase(measured_rate),
            self.compute_limit_increase(rate),
        )
        allowances: Floats = np.maximum(limit - self.farm_job_counts, 0.0)
        return allowances

    def count_farm_room(self) -> Floats:
        """Return the allowances after every job and offer whose update could still be accepted."""
        if self.demand:
            return np.asarray(self.demand.farm_limits.count_rooms()[self.demand.is_served].sum(axis=0))
        ledger, allowances = self.state.ledger, self.compute_farm_allowances()
        if allowances.min(initial=np.inf) >= self.state.max_farm_size:
            return np.full(len(allowances), np.inf)
        farms = ledger.sensors.farm[ledger.jobs.update_slots.nonzero()]
        return allowances + self.farm_job_counts - np.bincount(farms, minlength=len(allowances))

    def estimate_updates(self, lossless_count: float) -> float:
        return self.accepted_count + self.success_rate * (lossless_count - self.accepted_count)

    def is_quorum_reachable(self, lossless_count: float, peer_counts: Sequence[tuple[float, int]]) -> bool:
        """Return whether the quorum is within one standard deviation of the expected updates.

        `peer_counts` has each peer's expected updates, and its updates if no job is lost.
        """
        expected_count = sum((count for count, _ in peer_counts), self.estimate_updates(lossless_count))
        lost_count = max(lossless_count + sum(count for _, count in peer_counts) - expected_count, 0.0)
        return expected_count + min(math.sqrt(lost_count), lost_count) >= self.state.quorum - 1e-9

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
        return (uncovered_count - (1 - urgencies) * state.quorum) * (not self.is_round_lost())

    def compute_last_resort_quota(self) -> float:
        """Return this partition's part of the updates that are lacking if every other sensor gets a job."""
        peers = self.current_peers
        is_counted = len(peers) == len(self.peers) or self.has_window_ended
        if (
            not (self.last_resort_count and is_counted)
            or self.expects_unknown_sensors
            or self.is_round_lost()
        ):
            return 0.0
        lacking_count = self.state.quorum - self.healthy_update_count
        lacking_count -= sum(peer.healthy_update_count for peer in peers)
        if lacking_count < 0.5:  # Updates are whole, so the round is expected to publish.
            lacking_count = min(lacking_count, 0.0)
        total_count = self.last_resort_count + sum(peer.last_resort_count for peer in peers)
        return lacking_count * self.last_resort_count / total_count

    def _check_ample_supply(self) -> bool:
        """Return whether lower bounds on the farms' jobs already far exceed what the quorum needs."""
        state, candidates, progress = self.state, self.candidates, self.progress
        if candidates.known_count < MIN_BOUNDED_SENSOR_COUNT or len(state.models) > 1:
            return False
        farm_limit = compute_farm_limit(state.spec.quorum, self.farm_count)
        if not state.policy.has_forecast or farm_limit < np.bincount(state.ledger.sensors.farm).max():
            return False
        is_expected = candidates.probabilities[: candidates.known_count] > 0
        schedule = Schedule(state, progress.queues, candidates.options, is_expected, self.now_s, False)
        job_count = schedule.job_counts.sum() + np.count_nonzero(progress.is_running | progress.is_accepted)
        for peer in self.peers:
            if peer.round_id == state.spec.round_id and peer.supply_curve:
                job_count += peer.lossless_count
            elif self.now_s < state.opened_at_s:
                job_count += peer.supply_count
        success_rate = min(progress.offload_rate, progress.local_rate)
        return bool(success_rate * job_count > AMPLE_SUPPLY_RATIO * state.quorum)

    def _count_demand(self) -> Demand:
        """Set which models get further jobs. The other counts then cover those models together."""
        state, candidates = self.state, self.candidates
        job_counts = self.get_schedule(np.ones(candidates.known_count, bool)).job_counts
        demand = Demand(state, self.progress, candidates, job_counts, self.peers, self.now_s)
        state.quorum = demand.quorum
        state.failing_bits = demand.failing_bits
        state.served_bits = demand.served_bits
        preferences = demand.compute_preferences(candidates.options)
        is_outdated = state.served_bits != state.due_bits or bool(preferences) != bool(state.preferences)
        state.preferences = preferences
        state.reservations = demand.reservations
        if is_outdated or state.reservations:
            self.candidates = Candidates(state, self.progress, self.peers, self.now_s)
            self._schedules.clear()
        return demand

    def _measure_success_rate(self, farms: Indexes) -> float:
        """Return the rate that decides whether the quorum is within reach. No single farm can lower it."""
        progress = self.progress
        is_heard = self.state.ledger.gateways.contact_at_s[progress.gateways] >= progress.due_at_s
        rows = (progress.is_due & (is_heard | ~progress.is_running)).nonzero()[0]
        farms, is_success = farms[rows], progress.is_accepted[rows]
        if self.farm_count > 1 and not is_success.all():
            is_success = is_success[farms != np.bincount(farms[~is_success]).argmax()]
        # Losses may have ended, so every round tries. After a round of losses, it gives up sooner.
        prior = self.state.statistics.success_rate
        return update_rate(
            max(prior, DEFAULT_SUCCESS_RATE), is_success, max(prior**2, 1 - DEFAULT_SUCCESS_RATE)
        )

    @property
    def _late_fraction(self) -> float:
        return self.state.get_late_fraction(self.now_s)

    def _count_capped_updates(self, is_healthy: Mask, missing: Indexes) -> tuple[float, tuple[float, ...]]:
        """Return the expected updates within the farms' limit, and what a limit 1, 2, 4... higher adds."""
        state, limit = self.state, self.farm_limit
        elapsed_s = state.get_elapsed_time(self.now_s)
        if self.demand or (state.arrivals.may_lack_farms(elapsed_s) and elapsed_s < state.floor_start_s):
            return math.inf, ()
        timeout_at_s = state.contacts.get_evidence_time(self.now_s)
        timeout_at_s -= LIMIT_TIMEOUT_FRACTION * state.spec.settings.close_after_s
        options, progress = self.candidates.options, self.progress
        poll_at_s = np.maximum(state.ledger.reports.poll_at_s, state.sensors.second_poll_at_s)
        will_poll = (poll_at_s > timeout_at_s - OVERDUE_AFTER_S).take(options.sensors[: len(is_healthy)])
        counts = self.get_schedule(is_healthy & will_poll).job_counts
        counts = counts + np.bincount(state.ledger.sensors.farm.take(missing), minlength=len(counts))
        running_count = np.count_nonzero(progress.is_running & (progress.overdue_at_s > timeout_at_s))
        # An offer that can no longer run may still count against its farm's limit.
        jobs, is_counted = state.ledger.jobs, is_healthy & will_poll & options.is_feasible[: len(will_poll)]
        is_void = (jobs.update_slots != 0) & (jobs.phase == JobPhase.NONE.value)
        is_void[np.append(missing, options.sensors[: len(is_counted)][is_counted])] = False
        is_void[progress.find_blocked_sensors()] = True
        room_counts = limit - self.farm_job_counts
        room_counts -= np.bincount(state.ledger.sensors.farm[is_void], minlength=len(counts))
        capped_counts = np.minimum(counts, room_counts.clip(0))
        excess_counts = np.minimum(-room_counts, self.farm_job_counts).clip(0)
        job_count = (1 - self._late_fraction) * capped_counts.sum() + running_count - excess_counts.sum()

        further_counts = counts - capped_counts
        increases = (
            2 ** np.arange(int(2 * (excess_counts + further_counts).max(initial=0)).bit_length())[:, None]
        )
        gains = DEFAULT_SUCCESS_RATE * np.minimum(increases, excess_counts).sum(axis=1)
        gains += (increases - excess_counts).clip(0, further_counts) @ self.farm_success_rates
        return self.accepted_count + DEFAULT_SUCCESS_RATE * float(job_count), tuple(gains.tolist())


def _measure_common_rate(update_counts: Indexes, trial_counts: Indexes) -> float:
    """Return the success rate, up to the default, without the farm that lowers it most."""
    rates = (update_counts.sum() - update_counts + 1) / (trial_counts.sum() - trial_counts + 1)
    return min(float(rates.max(initial=0.0)), DEFAULT_SUCCESS_RATE)
