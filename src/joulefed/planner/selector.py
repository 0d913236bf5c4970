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

from joulefed.planner.arrays import build_records, match_keys, overwrite_records, rank_within_groups
from joulefed.planner.cohorts import count_supply
from joulefed.planner.estimates.contacts import record_relays
from joulefed.planner.estimates.history import CYCLE_ROUND_COUNT, History
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.ledger import Ledger, find_mqtt_reports
from joulefed.planner.ledger.repeats import find_conflicting_offers, repeat_jobs
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.models import count_model_slots
from joulefed.planner.next_quorum import add_returning_sensors, forecast_next_round
from joulefed.planner.policies import quotas
from joulefed.planner.selection import job_models
from joulefed.planner.selection.admission import Admission
from joulefed.planner.selection.fairness import choose_overdue_farms, choose_overdue_sensors
from joulefed.planner.selection.options import Options
from joulefed.planner.selection.snapshot import Snapshot
from joulefed.planner.selection.tally import Tally
from joulefed.planner.types import DECISION_DTYPE, Indexes, PartitionForecast, Plan, Records, Reports
from joulefed.protocol.outcomes import DecisionReason

OVERDUE_SCALE = 1e-3  # The priority scale of a sensor that goes first for fairness.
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
        self._peers: Sequence[PartitionForecast] = ()  # At the last plan.
        self._snapshot: Snapshot | None = None
        self._closing_forecast: PartitionForecast | None = None  # A new one would delay the version.

    def build_plan(
        self, reports: Reports, now_s: float, peers: Sequence[PartitionForecast] = (), *, is_open: bool = True
    ) -> Plan:
        """Answer `reports`, which the ledger has recorded. The plan may be discarded.

        `peers` holds the other partitions' latest forecasts. `is_open=False` assigns nothing.
        """
        ledger, sensors, state = self.ledger, reports.rows["sensor"].copy(), self.follow_ledger(now_s)
        self._peers = peers
        senders = np.bincount(np.append(reports.senders, reports.rows["gateway"])).nonzero()[0]
        # Every gateway checks in for an MQTT sensor, so another relay shows no failure.
        radio = reports.rows.compress(
            ~find_mqtt_reports(reports.rows["boot_count"], reports.rows["energy_j"])
        )
        record_relays(self._history, radio["sensor"], radio["gateway"], now_s - radio["waited_s"])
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
            if ledger.spec:
                state.record_senders(senders)
            state.arrivals.record_check_ins(sensors, ledger.reports.woke_at_s[sensors] - state.opened_at_s)
            if ledger.spec is None:
                add_returning_sensors(state, sensors, now_s)
        if not (state and ledger.spec and is_open):
            if state and state.spec.cohort:
                is_deferred = ledger.gateways.is_on_standby[reports.rows["gateway"]]
                is_deferred &= ledger.reports.woke_at_s[sensors] < state.limit_at_s
                decisions["reason"][is_deferred] = DecisionReason.NOT_NEEDED.value
            return Plan(decisions[:0], decisions, called=self._call_overdue_gateways(senders))

        snapshot = self._get_snapshot(state, now_s, senders, len(sensors))
        snapshot.queues.free_slot_counts = ledger.gateways.count_free_slots()
        admission = Admission(snapshot.queues, snapshot.count_farm_room(), now_s)
        if len(sensors) or not state.policy.has_forecast:
            _answer_check_ins(snapshot, admission, decisions)
        jobs = _label_jobs(state, admission.jobs, now_s)
        if snapshot.demand and len(jobs):
            jobs = job_models.assign_jobs(snapshot.demand, jobs)
        plan = Plan(jobs, decisions)
        snapshot.added_job_count += len(jobs)
        if len(jobs) and snapshot.terms:
            hold_until_s = snapshot.terms.compute_holds(can_shorten=False)[jobs["gateway"]]
            jobs["hold_until_s"] = np.where(hold_until_s > jobs["finish_at_s"], hold_until_s, 0.0)
            np.maximum.at(state.contacts.table.hold_until_s, jobs["gateway"], jobs["hold_until_s"])
        rows, job_rows = match_keys(sensors, jobs["sensor"])
        overwrite_records(decisions, rows, jobs.take(job_rows))
        holders = senders[ledger.gateways.takes_offers[senders]]
        if len(holders) and state.arrivals.known_count:
            plan = _add_offers(snapshot, admission, plan, holders)
        if snapshot.terms and len(holds := snapshot.terms.build_holds(senders, jobs)):
            state.contacts.table.hold_until_s[holds["gateway"]] = holds["hold_until_s"]
            plan = plan._replace(holds=holds)
        if state.called_bits:  # A gateway that takes part may send nothing after the round.
            plan = plan._replace(called=self._call_overdue_gateways(senders))
        repeat_jobs(ledger, decisions, now_s)
        return plan

    def record_pending_gateways(
        self, gateways: Sequence[int], now_s: float, is_overloaded: bool = False
    ) -> None:
        """Each of `gateways` has a batch that waits for the coordinator, so its jobs are not overdue.

        If the coordinator `is_overloaded` with them, the other gateways' reports wait too.
        """
        if state := self.follow_ledger(now_s):
            state.pending_gateways = np.array(gateways, np.int64)
            if is_overloaded:
                state.contacts.record_overload(now_s)

    def _call_overdue_gateways(self, senders: Indexes) -> Indexes:
        """Return those of `senders` that must take part in the next round."""
        if self._state is None:
            return senders[:0]
        overdue_farms = self._state.is_farm_overdue.nonzero()[0]
        is_called = np.isin(self.ledger.gateways.farm[senders], overdue_farms)
        called: Indexes = senders[
            is_called | (self.ledger.get_model_bits()[senders] & self._state.called_bits != 0)
        ]
        self._history.gateways.called_round_number[called] = self.ledger.round_number + 1
        return called

    def get_partition_forecast(self, now_s: float) -> PartitionForecast:
        ledger = self.ledger
        gateway_count, job_count = count_supply(ledger)
        slot_counts: tuple[tuple[int, int], ...] = ()
        if len(ledger.model_job_cpu_s):  # The cluster has added models.
            slot_counts = count_model_slots(ledger.get_model_bits(), ledger.gateways.capacity)
        return replace(
            self._forecast_round(now_s),
            rotating_gateway_count=gateway_count,
            supply_count=job_count * self._history.statistics.able_fraction,
            model_slot_counts=slot_counts,
        )

    def _forecast_round(self, now_s: float) -> PartitionForecast:
        ledger, statistics, state = self.ledger, self._history.statistics, self.follow_ledger(now_s)
        if state and ledger.spec:
            if self._closing_forecast and self._closing_forecast.round_id == ledger.round_id:
                return self._closing_forecast
            if not ((snapshot := self._snapshot) and snapshot.awaits_reports(now_s)):
                snapshot = self._get_snapshot(state, now_s)
            forecast = snapshot.build_partition_forecast(now_s)
            if not state.policy.has_forecast:
                return replace(forecast, reachable_count=quotas.count_reachable_jobs(snapshot)[0])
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
        if self._snapshot:
            self._closing_forecast = self._snapshot.build_partition_forecast(now_s)
        tally, settings, self._snapshot = Tally(state, self._peers, now_s), state.spec.settings, None
        if state.failing_bits:  # The tally may have found that only after it had measured the success rates.
            tally = Tally(state, self._peers, now_s)
        is_probe_due = not tally.farm_job_counts.any() and ledger.round_number % PROBE_ROUND_COUNT == 0
        statistics.success_rate = 1.0 if is_probe_due else tally.success_rate
        # Energy is short once more sensors lack it than the round left to spare.
        spare_count = is_published * (tally.waiting_count + tally.missing_count)
        if tally.low_energy_count > spare_count or _is_fleet_running_out(state):
            statistics.scarce_round_number = ledger.round_number
        if is_published:
            statistics.close_delay_s = float(state.get_elapsed_time(now_s))
        if tally.able_fraction is not None:
            statistics.able_fraction = tally.able_fraction
        if state.spec.cohort:
            state.is_farm_overdue = choose_overdue_farms(state)
        if tally.demand:
            tally.demand.learn_round()
        tally.progress.learn_round(is_published, now_s)
        state.predictor.learn_links()
        statistics.reachable_count, statistics.sustainable_count = None, 0.0
        if settings.lowest_quorum < settings.quorum or any(model.has_min_quorum for model in state.models):
            forecast_next_round(state)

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
        self._snapshot, wake_s = None, ledger.reports.woke_at_s - spec.opened_at_s
        state.arrivals.record_check_ins(sensors := (wake_s < np.inf).nonzero()[0], wake_s[sensors])
        if state.policy.has_forecast:
            state.sensors.priority_scale[choose_overdue_sensors(state)] *= OVERDUE_SCALE
        return state

    def _get_snapshot(
        self, state: RoundState, now_s: float, senders: Indexes | None = None, reported_count: int = 0
    ) -> Snapshot:
        previous, contacts = self._snapshot, state.contacts
        # A successor cannot tell what its predecessor expected.
        missed_count = previous.count_expected_messages(contacts.contact_at_s, now_s) if previous else np.inf
        contacts.record_messages(missed_count, now_s)
        if senders is not None:
            contacts.record_reports(senders, now_s)
        if previous:
            previous.peers, previous.reported_count = self._peers, previous.reported_count + reported_count
            if previous.is_current(now_s):
                is_live = previous.progress.is_live | (contacts.table.reported_at_s > previous.now_s)
                state.set_availability(is_live & contacts.find_live_gateways(now_s), state.slot_counts)
                return previous
        self._snapshot = snapshot = Snapshot(state, self._peers, now_s)
        try:
            if state.policy.has_forecast:
                snapshot.add_forecast(previous.terms if previous else None)
        except Exception as error:  # The floor fills the quorum without a forecast.
            if self._on_error is None:
                raise
            self._on_error(error)
        return snapshot


def _answer_check_ins(snapshot: Snapshot, admission: Admission, decisions: Records) -> None:
    """Fill the policy's quotas, and set the reasons and poll times of `decisions`."""
    state, ledger, now_s = snapshot.state, snapshot.state.ledger, admission.now_s
    jobless = (ledger.jobs.phase[decisions["sensor"]] <= JobPhase.OFFERED.value).nonzero()[0]
    balances = ledger.get_balances(decisions["sensor"][jobless], now_s)
    is_bound = ledger.find_bound_sensors(balances.sensors)
    # A sensor leaves a gateway that does not answer, so its offer there waits until that gateway is heard.
    bound = balances.sensors[rows := is_bound.nonzero()[0]]
    holders = ledger.jobs.holder[bound]
    has_left = (holders != balances.relays[rows]) & (ledger.jobs.phase[bound] == JobPhase.OFFERED.value)
    has_left &= ledger.gateways.contact_at_s[holders] < ledger.reports.woke_at_s[bound]
    balances.goodput_bps[rows[has_left], ledger.gateways.slot[holders[has_left]]] = 0.0
    options = Options(state, balances._replace(is_bound=is_bound), now_s)
    reasons, poll_at_s = options.find_reasons(), np.full(len(jobless), np.inf)
    if snapshot.demand:
        options = job_models.restrict_modes(snapshot.demand, options)
    # A sensor whose poll time the gateway has chosen gets its decision only then.
    asked_at_s = ledger.reports.poll_at_s[options.sensors].clip(state.opened_at_s)
    is_eligible = options.is_feasible & (asked_at_s < state.limit_at_s)
    fill_quota = quotas.fill_forecast_quota if state.policy.has_forecast else quotas.fill_window_quota
    rows = (is_eligible & ~options.is_last_resort).nonzero()[0]
    reason, poll_at_s[rows] = fill_quota(snapshot, admission, options.select_rows(rows), asked_at_s[rows])
    reasons[poll_at_s < np.inf] = reason.value
    if len(rows := (is_eligible & options.is_last_resort).nonzero()[0]):
        reasons[rows], poll_at_s[rows] = quotas.fill_last_resort_quota(
            snapshot, admission, options.select_rows(rows), asked_at_s[rows]
        )
    # A sensor that cannot have its offered job waits for the release of that offer, with backoff.
    rows = (
        is_bound & balances.has_labels & ~options.is_feasible & (asked_at_s < state.limit_at_s)
    ).nonzero()[0]
    if len(rows := rows[ledger.jobs.phase[options.sensors[rows]] == JobPhase.OFFERED.value]):
        waited_s = now_s - ledger.reports.woke_at_s[options.sensors[rows]]
        retry_at_s = np.maximum(asked_at_s[rows], now_s) + np.maximum(waited_s / 2, state.step_s)
        poll_at_s[rows] = np.where(retry_at_s < state.limit_at_s, retry_at_s, np.inf)
        reasons[rows[retry_at_s < state.limit_at_s]] = DecisionReason.STANDBY.value
    decisions["reason"] = DecisionReason.NOT_NEEDED.value
    decisions["reason"][jobless], decisions["wake_at_s"][jobless] = reasons, poll_at_s
    state.sensors.second_poll_at_s[options.sensors] = poll_at_s


def _add_offers(snapshot: Snapshot, admission: Admission, plan: Plan, holders: Indexes) -> Plan:
    """Add the offers, cancellations and terms of `holders`."""
    state, terms, now_s = snapshot.state, snapshot.terms, admission.now_s
    held = state.ledger.find_held_offers(holders)
    # Without a resolver, as after the holder's restart, a release would not free the slot.
    held = held[state.ledger.charges.resolver[held] >= 0]
    offers, cancelled = plan.offers, held
    if terms is None:
        return plan._replace(cancelled=cancelled)
    is_unsafe = terms.offers.is_unsafe_holder
    is_recalled = is_unsafe[state.ledger.jobs.holder[held]]
    recalled = held[is_recalled]
    cancelled = held = held[~is_recalled]
    holders = holders[~is_unsafe[holders]]  # Without terms, the others relay each check-in at once.
    if not len(holders):
        return plan._replace(cancelled=recalled)
    has_quota = terms.forecast.target.quota > snapshot.added_update_count
    if terms.forecast.is_reachable and has_quota:
        queues = admission.queues.copy(admission.queues.free_slot_counts)  # Most offers never run.
        admission = Admission(queues, admission.farm_allowances, now_s)
        offers, cancelled = terms.offers.renew_offers(admission, holders, held, plan.decisions["sensor"])
        if (is_conflicting := find_conflicting_offers(state.ledger, offers)).any():
            cancelled = np.union1d(cancelled, np.intersect1d(held, offers["sensor"][is_conflicting]))
            offers = offers.compress(~is_conflicting)
        # The farms' limit falls within a round if a new farm connects.
        farms = state.ledger.sensors.farm[held]
        if ((excess_counts := -admission.farm_allowances[farms]) > 0).any():
            ranks = rank_within_groups(farms, np.where(np.isin(held, cancelled), 0.0, 1.0))
            cancelled = np.union1d(cancelled, excess := held[ranks < excess_counts])
            offers = offers.compress(~np.isin(offers["sensor"], excess))
    records = terms.build_terms(holders, now_s)
    records["finish_by_s"] *= has_quota
    state.contacts.table.write_records(holders, records)
    cancelled = np.append(cancelled, recalled)
    offers = _label_jobs(state, offers, now_s)
    if snapshot.demand and len(offers):
        offers = job_models.assign_offers(snapshot.demand, offers)
    return plan._replace(offers=offers, cancelled=cancelled, terms=records)


def _label_jobs(state: RoundState, jobs: Records, now_s: float) -> Records:
    """Set the reason of each of the jobs or offers, and their model if the round has only one."""
    jobs["model"] = state.models[0].index
    sensors, reasons = jobs["sensor"].copy(), jobs["reason"]
    reasons[state.ledger.reports.woke_at_s[sensors] < now_s - state.step_s] = DecisionReason.TOP_UP.value
    reasons[state.sensors.priority_scale[sensors] < 1] = DecisionReason.FAIRNESS.value
    reasons[state.ledger.find_last_resorts(sensors)] = DecisionReason.LAST_RESORT.value
    return jobs


def _is_fleet_running_out(state: RoundState) -> bool:
    """Return whether most stores with a known income would be empty within a few cycles."""
    energy, cycle_s = state.ledger.energy, CYCLE_ROUND_COUNT * state.spec.settings.period_s
    sensors = ((state.arrivals.table.wake_s < np.inf) & (energy.income_w != 0)).nonzero()[0]
    remaining_j = (
        energy.energy_j[sensors] + np.float64(HORIZON_CYCLE_COUNT * cycle_s) * energy.income_w[sensors]
    )
    return bool(2 * np.count_nonzero(remaining_j < 0) > len(sensors))
