"""The planner's entry point for the owner of a partition, and for the simulator.

The planner has two halves. The *ledger* holds replicated facts: profiles, reports and jobs. The *selector*
reads it and proposes a plan for each group of gateways' reports: jobs for the sensors that await an answer,
offers for those that will ask later, and a time to poll for the rest. The ledger's guard checks every plan
before it is committed, so no promise depends on the selector, and a successor can start a new one at any
time.
"""

from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from joulefed.planner.arrays import build_records, match_keys, overwrite_records
from joulefed.planner.estimates.contacts import record_relays
from joulefed.planner.estimates.history import CYCLE_ROUND_COUNT, History
from joulefed.planner.estimates.progress import learn_progress
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.next_quorum import add_returning_sensors, forecast_next_round
from joulefed.planner.policies import quotas
from joulefed.planner.policies.parameters import POLICIES, Policy
from joulefed.planner.selection.admission import Admission
from joulefed.planner.selection.candidates import build_availability, gather_candidates
from joulefed.planner.selection.fairness import choose_overdue_sensors
from joulefed.planner.selection.offers import renew_offers
from joulefed.planner.selection.options import Availability, build_options
from joulefed.planner.selection.snapshot import Snapshot
from joulefed.planner.selection.tally import Tally
from joulefed.planner.types import DECISION_DTYPE, Floats, Indexes, PartitionForecast, Plan, Records, Reports
from joulefed.protocol.outcomes import DecisionReason

OVERDUE_SCALE = 1e-3  # The priority scale of a sensor that goes first for fairness.
# With a smaller quorum, one job more or less matters, so gateways report each hand-over at once.
MIN_DEFERRING_QUORUM = 100
MAX_IDLE_SLOT_COUNT = 2  # A full gateway with more cancelled offers reports at once.
# A quorum that past losses put out of reach is tried once in this many rounds, in case they have ended.
PROBE_ROUND_COUNT = 16
# Energy is scarce if most stores would be empty within this many cycles. Several, because the first estimate
# of an income is a fraction of the real one.
HORIZON_CYCLE_COUNT = 4


class Selector:
    def __init__(
        self,
        ledger: Ledger,
        seed: int = 0,
        estimates: bytes | None = None,
        on_error: Callable[[Exception], object] | None = None,
    ) -> None:
        """`estimates` is from `export_estimates`. Without `on_error`, a forecast's error raises."""
        self.ledger, self._seed, self._on_error = ledger, seed, on_error
        self._history = History.decode(estimates) if estimates else History()
        self._state: RoundState | None = None  # It outlasts the round, to learn from sensors that wake later.
        self._policy = Policy()
        self._peers: Sequence[PartitionForecast] = ()  # At the last plan.
        self._snapshot: Snapshot | None = None

    def build_plan(
        self, reports: Reports, now_s: float, peers: Sequence[PartitionForecast] = (), *, is_open: bool = True
    ) -> Plan:
        """Answer `reports`, which the ledger has recorded. The plan may be discarded.

        `peers` holds the other partitions' latest forecasts. `is_open=False` assigns nothing.
        """
        ledger, sensors, state = self.ledger, reports.rows["sensor"].copy(), self.follow_ledger(now_s)
        self._peers = peers
        senders = np.bincount(np.append(reports.senders, reports.rows["gateway"])).nonzero()[0]
        record_relays(self._history, sensors, reports.rows["gateway"], now_s - reports.rows["waited_s"])
        decisions = build_records(
            DECISION_DTYPE,
            len(sensors),
            sensor=sensors,
            reason=DecisionReason.ROUND_NOT_OPEN.value,
            gateway=-1,
            budget_j=ledger.get_budgets(sensors, now_s),
            wake_at_s=np.inf,
            finish_at_s=np.inf,
        )
        if state:
            state.arrivals.record_check_ins(
                sensors, ledger.reports.woke_at_s[sensors] - state.spec.opened_at_s
            )
            if ledger.spec is None:
                add_returning_sensors(state, sensors, self._get_opening_availability(state), now_s)
        if not (state and ledger.spec and is_open):
            return Plan(decisions[:0], decisions)

        snapshot = self._get_snapshot(state, peers, now_s, senders, len(sensors))
        # A sensor whose poll time the gateway has chosen gets its decision only then.
        asked_at_s = np.maximum(ledger.reports.poll_at_s[sensors], state.spec.opened_at_s)
        admission = self._answer_check_ins(state, snapshot, decisions, asked_at_s, now_s)
        jobs = self._label_jobs(state, admission.get_jobs(), now_s)
        holders = senders[ledger.gateways.takes_offers[senders]]
        plan = Plan(jobs, decisions)
        if len(jobs):
            snapshot.added_job_count += len(jobs)
            hold_until_s = snapshot.compute_holds(can_shorten=False)[jobs["gateway"]]
            jobs["hold_until_s"] = np.where(hold_until_s > jobs["finish_at_s"], hold_until_s, 0.0)
            np.maximum.at(state.contacts.table.hold_until_s, jobs["gateway"], jobs["hold_until_s"])
            rows, job_rows = match_keys(sensors, jobs["sensor"])
            overwrite_records(decisions, rows, jobs.take(job_rows))
        if len(holders) and state.arrivals.known_count:
            plan = self._add_offers(state, snapshot, admission, plan, holders, now_s)
        if len(rows := ledger.find_repeated_jobs(sensors).nonzero()[0]):
            overwrite_records(decisions, rows, ledger.get_jobs(sensors[rows]))
        return plan

    def get_partition_forecast(self, now_s: float) -> PartitionForecast:
        ledger, statistics, state = self.ledger, self._history.statistics, self.follow_ledger(now_s)
        if state and ledger.spec:
            if not ((snapshot := self._snapshot) and snapshot.awaits_reports(now_s)):
                snapshot = self._get_snapshot(state, self._peers, now_s)
            forecast = snapshot.build_partition_forecast(now_s)
            if self._policy.awaits_window:
                return replace(forecast, reachable_count=quotas.count_reachable_jobs(snapshot.tally)[0])
            return forecast
        return PartitionForecast(
            ledger.round_id,
            reachable_count=statistics.reachable_count or 0.0,
            has_forecast=statistics.reachable_count is not None,
            sustainable_count=statistics.sustainable_count,
            arrived_count=statistics.known_count,
            sensor_count=ledger.sensors.row_count,
            farm_count=ledger.farm_count,
        )

    def learn_round(self, is_published: bool, now_s: float) -> None:
        """Learn from the ledger's round, which closed at `now_s`, before the ledger ends it."""
        ledger, statistics, state = self.ledger, self._history.statistics, self.follow_ledger(now_s)
        if not (state and ledger.spec):
            return
        snapshot, self._snapshot = Snapshot(state, self._peers, self._policy.allows_offload, 0.0, now_s), None
        tally, settings = snapshot.tally, state.spec.settings
        is_probe_due = not tally.farm_job_counts.any() and ledger.round_number % PROBE_ROUND_COUNT == 0
        statistics.success_rate = 1.0 if is_probe_due else tally.success_rate
        # Energy is short once more sensors lack it than the round left to spare.
        spare_count = is_published * (tally.waiting_count + tally.missing_count)
        if tally.low_energy_count > spare_count or _is_fleet_running_out(state):
            statistics.scarce_round_number = ledger.round_number
        if is_published:
            statistics.close_delay_s = float(state.get_elapsed_time(now_s))
        learn_progress(state, snapshot.progress, is_published, now_s)
        state.predictor.learn_links()
        statistics.reachable_count, statistics.sustainable_count = None, 0.0
        if settings.lowest_quorum < settings.quorum:
            forecast_next_round(state, self._get_opening_availability(state))

    def export_estimates(self) -> bytes:
        return self._history.encode()

    def follow_ledger(self, now_s: float) -> RoundState | None:
        """Make room for new declarations, and start on the ledger's round if it is a new one."""
        ledger, state, spec = self.ledger, self._state, self.ledger.spec
        self._history.add_declared_rows(ledger)
        if state:
            state.add_declared_rows()
        if spec is None or (state and state.spec == spec):
            return state
        if state:
            state.arrivals.learn_period(ledger.sensors.farm)
        self._state = state = RoundState(ledger, self._history, spec, self._seed, now_s)
        self._policy, self._snapshot = POLICIES[spec.settings.policy], None
        state.arrivals.record_check_ins(
            np.arange(ledger.sensors.row_count), ledger.reports.woke_at_s - spec.opened_at_s
        )
        if not self._policy.awaits_window:
            availability = self._get_opening_availability(state)
            options, _ = gather_candidates(state, state.arrivals.table.is_known, availability, now_s)
            state.sensors.priority_scale[choose_overdue_sensors(state, options)] *= OVERDUE_SCALE
        return state

    def _get_opening_availability(self, state: RoundState) -> Availability:
        table = self.ledger.gateways
        is_live = table.contact_at_s >= self._history.gateways.failed_at_s
        return build_availability(state, is_live, table.capacity * self._policy.allows_offload, -np.inf)

    def _get_snapshot(
        self,
        state: RoundState,
        peers: Sequence[PartitionForecast],
        now_s: float,
        senders: Indexes | None = None,
        reported_count: int = 0,
    ) -> Snapshot:
        previous, contacts, policy = self._snapshot, state.contacts, self._policy
        # A successor cannot tell what its predecessor expected.
        missed_count = previous.count_expected_messages(contacts.contact_at_s, now_s) if previous else np.inf
        contacts.record_messages(missed_count, now_s)
        if senders is not None:
            if contacts.is_outage_ending(senders, now_s):
                state.arrivals.expect_retries(state.get_elapsed_time(now_s))
            contacts.record_reports(senders, now_s)
        if previous:
            previous.reported_count += reported_count
            if previous.is_current(peers, now_s):
                is_live = previous.progress.is_live | (contacts.table.reported_at_s > previous.tally.now_s)
                is_live &= contacts.find_live_gateways(now_s)
                previous.availability = build_availability(
                    state, is_live, previous.availability.slot_counts, now_s
                )
                return previous
        settings = state.spec.settings
        peer_wait_s = (
            quotas.MAX_WINDOW_FRACTION * settings.deadline_s if policy.awaits_window else state.floor_start_s
        )
        self._snapshot = snapshot = Snapshot(state, peers, policy.allows_offload, peer_wait_s, now_s)
        if not policy.awaits_window:
            snapshot.add_forecast(previous, self._on_error)
        return snapshot

    def _answer_check_ins(
        self, state: RoundState, snapshot: Snapshot, decisions: Records, asked_at_s: Floats, now_s: float
    ) -> Admission:
        """Fill the policy's quotas, and set the reasons and poll times of `decisions`."""
        ledger, policy, queues = self.ledger, self._policy, snapshot.queues
        queues.free_slot_counts = ledger.gateways.count_free_slots()
        admission = Admission(queues, ledger.sensors.farm, snapshot.tally.count_farm_room(), now_s)
        if not (len(decisions) or policy.awaits_window):
            return admission
        is_jobless = ledger.jobs.phase[decisions["sensor"]] <= JobPhase.OFFERED.value
        decisions["reason"], jobless = DecisionReason.NOT_NEEDED.value, is_jobless.nonzero()[0]
        options = build_options(
            state, ledger.get_balances(decisions["sensor"][jobless], now_s), snapshot.availability
        )
        reasons = options.reasons.copy()
        poll_at_s = np.full(len(jobless), np.inf)
        asked_at_s = asked_at_s[jobless]
        is_eligible = options.is_feasible & (asked_at_s < state.limit_at_s)
        fill_quota = quotas.fill_window_quota if policy.awaits_window else quotas.fill_forecast_quota
        rows = (is_eligible & ~options.is_last_resort).nonzero()[0]
        reason, poll_at_s[rows] = fill_quota(
            policy, snapshot, admission, options.select_rows(rows), asked_at_s[rows], now_s
        )
        reasons[poll_at_s < np.inf] = reason.value
        if len(rows := (is_eligible & options.is_last_resort).nonzero()[0]):
            reason, poll_at_s[rows] = quotas.fill_last_resort_quota(
                snapshot, admission, options.select_rows(rows), asked_at_s[rows], now_s
            )
            reasons[rows] = reason.value
        decisions["reason"][jobless], decisions["wake_at_s"][jobless] = reasons, poll_at_s
        state.sensors.second_poll_at_s[options.sensors] = poll_at_s
        return admission

    def _add_offers(
        self,
        state: RoundState,
        snapshot: Snapshot,
        admission: Admission,
        plan: Plan,
        holders: Indexes,
        now_s: float,
    ) -> Plan:
        """Add the offers, cancellations and terms of `holders`."""
        ledger = self.ledger
        forecast = snapshot.forecast
        builder = snapshot.terms_builder
        tally = snapshot.tally
        is_holder = np.bincount(holders, minlength=ledger.gateways.row_count + 1) > 0
        held = (ledger.jobs.phase == JobPhase.OFFERED.value).nonzero()[0]
        # Without a resolver, as after the holder's restart, a release would not free the slot.
        held = held[is_holder[ledger.charges.resolver[held]]]
        if not (forecast and builder):
            return plan._replace(cancelled=held)
        offers, is_new, queues = plan.offers, np.empty(0, bool), admission.queues.copy()
        has_quota = forecast.target.quota > snapshot.added_update_count
        if forecast.is_reachable and has_quota:
            sensors = builder.promising_sensors
            if tally.now_s != now_s:  # The forecast has not seen these reports.
                sensors = np.append(sensors, plan.decisions["sensor"])
            sensors = sensors[is_holder[ledger.reports.relay[sensors]]]
            # Before a poll at the coordinator's time, the gateway resends the check-in and gets a decision.
            poll_at_s = ledger.reports.poll_at_s[sensors]
            is_candidate = np.zeros(ledger.sensors.row_count, bool)
            is_too_late = (poll_at_s > forecast.spare_limit_at_s) & (
                state.arrivals.table.wake_s[sensors] < np.inf
            )
            is_candidate[sensors] = (
                (poll_at_s > now_s) & ~is_too_late & (poll_at_s != state.sensors.second_poll_at_s[sensors])
            )
            admission = Admission(queues, ledger.sensors.farm, admission.farm_allowances, now_s)
            offers, is_new = renew_offers(forecast, snapshot.availability, admission, is_candidate, now_s)
            is_exhausted = (queues.free_slot_counts == 0) | (admission.farm_allowances < 1)[
                ledger.gateways.farm
            ]
            is_useful = ~builder.find_blocking_offers(offers, is_exhausted)
            offers, is_new = offers.compress(is_useful), is_new[is_useful]
        cancelled = np.delete(held, match_keys(held, offers["sensor"])[0])
        terms = builder.build_terms(holders, offers, _needs_every_check_in(tally), now_s)
        # Only a release frees the slot of a cancelled offer.
        counts = np.bincount(ledger.jobs.holder[cancelled], minlength=len(is_holder))[holders]
        is_urgent = (queues.free_slot_counts[holders] == 0) & (counts > MAX_IDLE_SLOT_COUNT)
        terms["report_at_s"][is_urgent | (state.spec.quorum < MIN_DEFERRING_QUORUM)] = now_s
        terms["finish_by_s"] *= has_quota
        state.contacts.table.write_records(holders, terms)
        offers = self._label_jobs(state, offers.compress(is_new), now_s)
        return plan._replace(offers=offers, cancelled=cancelled, terms=terms)

    def _label_jobs(self, state: RoundState, jobs: Records, now_s: float) -> Records:
        """Set the reason of each of the jobs or offers."""
        sensors, reasons = jobs["sensor"].copy(), jobs["reason"]
        reasons[self.ledger.reports.woke_at_s[sensors] < now_s - state.step_s] = DecisionReason.TOP_UP.value
        reasons[state.sensors.priority_scale[sensors] < 1] = DecisionReason.FAIRNESS.value
        reasons[self.ledger.find_last_resorts(sensors)] = DecisionReason.LAST_RESORT.value
        return jobs


def _needs_every_check_in(tally: Tally) -> bool:
    """Return whether recorded reports cannot show who should get the jobs, so that gateways must relay."""
    arrivals = tally.state.arrivals
    return (
        (tally.expects_unknown_sensors and 4 * arrivals.unknown_count > arrivals.arrived_count)
        or tally.state.predictor.has_fleet_lost_energy()
        or tally.compute_last_resort_quota() > 0
    )


def _is_fleet_running_out(state: RoundState) -> bool:
    """Return whether most stores with a known income would be empty within a few cycles."""
    energy, cycle_s = state.ledger.energy, CYCLE_ROUND_COUNT * state.spec.settings.period_s
    sensors = ((state.arrivals.table.wake_s < np.inf) & (energy.income_w != 0)).nonzero()[0]
    remaining_j = (
        energy.energy_j[sensors] + np.float64(HORIZON_CYCLE_COUNT * cycle_s) * energy.income_w[sensors]
    )
    return bool(2 * np.count_nonzero(remaining_j < 0) > len(sensors))
