"""The planner of one partition: the only entry point for the coordinator and the simulator."""

from collections.abc import Mapping, Sequence
from typing import ClassVar, NamedTuple, Self

import numpy as np
from msgspec.structs import replace

from joulefed.planner.arrays import match_keys
from joulefed.planner.arrivals import extend_window_history
from joulefed.planner.budget import EXPIRY_ROUND_COUNT, Balances, Ledger, LedgerUpdate
from joulefed.planner.checkpoint import decode_checkpoint, encode_checkpoint
from joulefed.planner.costs import compute_costs
from joulefed.planner.decisions import NO_JOBS, build_sit_outs, concatenate_decisions, overwrite_decisions
from joulefed.planner.fleet import DeclaredFleet
from joulefed.planner.forecast.errors import ErrorTrap
from joulefed.planner.history import KNOWN_ROUND_COUNT, UNDECLARED, SensorHistory, Statistics
from joulefed.planner.last_resort import add_last_resorts
from joulefed.planner.liveness import Liveness, observe_relays
from joulefed.planner.policies.base import Policy, Selection
from joulefed.planner.policies.batch import BatchPolicy
from joulefed.planner.policies.greedy import GreedyPolicy
from joulefed.planner.policies.incremental import IncrementalPolicy
from joulefed.planner.policies.local_only import FedCsPolicy, RandomPolicy
from joulefed.planner.round_end import learn_from_round
from joulefed.planner.round_state import CheckInBatch, RoundState
from joulefed.planner.schedule import JobPhase
from joulefed.planner.standby import compute_tally_interval
from joulefed.planner.table import Table
from joulefed.planner.tally import Tally
from joulefed.planner.types import (
    Explanation,
    Floats,
    Indexes,
    Mask,
    PartitionForecast,
    Plan,
    Records,
    Reports,
    RoundSpec,
)
from joulefed.protocol.outcomes import DecisionReason, PolicyName


class _Proposal(NamedTuple):
    """The work of `build_plan`, which `apply_plan` reuses if it gets the same arguments."""

    now_s: float
    update: LedgerUpdate
    liveness: Liveness
    batch: CheckInBatch | None  # None between rounds.
    peers: Sequence[PartitionForecast] | None = None
    selection: Selection | None = None


class Planner:
    """`build_plan` proposes and `apply_plan` commits. Replay calls every mutator, but not `build_plan`."""

    POLICIES: ClassVar[Mapping[PolicyName, type[Policy]]] = {
        PolicyName.INCREMENTAL: IncrementalPolicy,
        PolicyName.BATCH: BatchPolicy,
        PolicyName.RANDOM: RandomPolicy,
        PolicyName.FEDCS: FedCsPolicy,
        PolicyName.GREEDY: GreedyPolicy,
    }

    def __init__(self, seed: int = 0) -> None:
        self.fleet = DeclaredFleet()
        self.ledger = Ledger(self.fleet)
        self.forecast_errors = ErrorTrap()
        self._history = SensorHistory()
        self._statistics = Statistics(seed)
        self._policy: Policy | None = None
        self._proposal: _Proposal | None = None
        self._peers: Sequence[PartitionForecast] = ()  # At the last plan that was built here and applied.
        self._forecast: PartitionForecast | None = None
        self._tallied_job_count = 0  # When `_forecast` was built.

    @property
    def round_state(self) -> RoundState | None:
        return self._policy.state if self._policy else None

    def declare_gateways(self, gateways: Records) -> None:
        """Insert or replace `gateways` (GATEWAY_DTYPE), which are thereby known to be up."""
        self._proposal = None
        if self.fleet.declare_gateways(gateways):
            self._forecast = None
            self.ledger.load_declarations()
            if self.round_state:
                self.round_state.load_declarations(resets_queues=True)

    def declare_sensors(self, sensors: Records) -> None:
        """Insert or replace `sensors` (SENSOR_DTYPE). A sensor is declared before its first report."""
        self._proposal = None
        repriced, changed = self.fleet.declare_sensors(sensors)
        self.ledger.load_declarations()
        self.ledger.energy.cost_scale[repriced] = 1.0
        self._history.ensure_rows(self.fleet.sensors.row_count)
        new = sensors["sensor"][self._history.seen_round_number[sensors["sensor"]] == UNDECLARED]
        self._history.seen_round_number[new] = self._statistics.round_number
        self._history.served_round_number[new] = self._statistics.round_number
        if self._policy:
            self._policy.state.load_declarations()
            self._policy.load_declarations()
        self.dispute_profiles(changed)
        self.fleet.sensors.has_profile[sensors["sensor"]] = True

    def dispute_profiles(self, sensors: Indexes) -> None:
        """Require `sensors` to declare themselves again. Their jobs stay charged, but are not repeated."""
        self.fleet.sensors.has_profile[sensors] = False
        if state := self.round_state:
            state.sensors.is_job_withdrawn[sensors] = state.sensors.job_index[sensors] >= 0

    def find_silent_sensors(self, since_s: float) -> Indexes:
        """Return the sensors without a measurement since `since_s`, once their jobs have expired too."""
        seen = self._history.seen_round_number
        sensors = (seen < self._statistics.round_number - EXPIRY_ROUND_COUNT).nonzero()[0]
        is_silent: Mask = (seen[sensors] != UNDECLARED) & ~(
            self.ledger.reports.measured_at_s[sensors] >= since_s
        )
        return sensors[is_silent]

    def forget_sensors(self, sensors: Indexes) -> None:
        """Free the indexes of silent `sensors` for other sensors."""
        self._proposal = None
        for table in (self.ledger.reports, self.ledger.energy, self.ledger.batteries, self._history):
            table.reset_rows(sensors)

    def open_round(self, spec: RoundSpec) -> None:
        self._proposal = self._forecast = None
        statistics, arrival_s = self._statistics, self._history.arrival_s
        arrived = (arrival_s < spec.settings.period_s).nonzero()[0]
        statistics.wake_windows_s = extend_window_history(
            statistics.wake_windows_s, arrival_s[arrived], self.fleet.sensors.farm[arrived]
        )
        arrival_s[:] = np.inf
        statistics.round_number += 1
        statistics.round_id, statistics.opened_at_s = spec.round_id, float(spec.opened_at_s)
        statistics.reserve_j = spec.settings.reserve_j
        self.ledger.record_round(spec)
        gateways = self.fleet.gateways
        gateways.previous_job_count[:] = gateways.job_count
        gateways.job_count[:], gateways.contact_at_s[:] = 0, -np.inf
        state = RoundState(
            spec, self.fleet, self.ledger, self._history, self._statistics, self.forecast_errors
        )
        self._policy = self.POLICIES[spec.settings.policy](state)

    def end_round(self, is_published: bool, now_s: float) -> None:
        """Learn from the round, which closed at `now_s`. Does nothing between rounds."""
        if self._policy:
            state = self._policy.state
            tally = Tally(state, state.build_empty_batch(now_s), self._peers)
            learn_from_round(tally, is_published, self._policy.allows_offload)
        self._policy = self._proposal = None

    def build_plan(
        self, reports: Reports, now_s: float, peers: Sequence[PartitionForecast] = (), *, is_open: bool = True
    ) -> Plan:
        """Decide on `reports`. No later result depends on this call, so the plan may be discarded.

        `peers` holds the other partitions' latest forecasts. `is_open=False` assigns nothing.
        """
        self._proposal = proposal = self._observe_reports(reports, now_s)
        sensors, budget_j = proposal.update.balances.sensors, proposal.update.balances.budget_j
        if self._policy is None or proposal.batch is None or not is_open:
            return Plan(
                NO_JOBS, build_sit_outs(sensors, budget_j, DecisionReason.ROUND_NOT_OPEN.value, np.inf)
            )
        state = self._policy.state
        tally = Tally(state, proposal.batch, peers)
        selection = self._policy.select_jobs(tally)
        selection = add_last_resorts(tally, proposal.update.balances, selection, self._policy.allows_offload)
        self._proposal = proposal._replace(peers=peers, selection=selection)
        jobs = selection.jobs
        decisions = build_sit_outs(sensors, budget_j, selection.reasons, selection.poll_at_s)
        if len(jobs):
            rows, job_rows = match_keys(sensors, jobs["sensor"])
            overwrite_decisions(decisions, rows, jobs.take(job_rows))
        job_indexes = state.sensors.job_index[sensors]
        if len(rows := ((job_indexes >= 0) & ~state.sensors.is_job_withdrawn[sensors]).nonzero()[0]):
            overwrite_decisions(decisions, rows, state.jobs.decisions.take(job_indexes[rows]))
        return Plan(jobs, decisions)

    def apply_plan(self, reports: Reports, plan: Plan, now_s: float) -> None:
        proposal, self._proposal = self._proposal, None
        if proposal is None or not _is_proposed(proposal, reports, plan, now_s):
            proposal = self._observe_reports(reports, now_s)
        balances, gateways, selection = proposal.update.balances, self.fleet.gateways, proposal.selection
        if not self._policy:
            self._count_returning_sensors(balances)
        self.ledger.apply_update(proposal.update)
        gateways.down_at_s[:], gateways.contact_at_s[:] = proposal.liveness
        self._record_check_ins(balances, reports.rows["observation_tag"], now_s)
        self._history.record_decisions(
            concatenate_decisions((plan.decisions, plan.assignments)), self._statistics.round_id
        )
        if self._policy and proposal.batch:
            self._policy.state.apply_batch(proposal.batch, plan, selection.queues if selection else None)
            self._peers = self._peers if proposal.peers is None else proposal.peers
            if selection and selection.commit:
                selection.commit()
            else:
                self._policy.record_batch(proposal.batch)

    def record_updates(self, sensors: Indexes, now_s: float) -> None:
        """Record that the open round has accepted the updates of `sensors`."""
        self._end_jobs(sensors, JobPhase.ACCEPTED, now_s)

    def record_lost_jobs(self, sensors: Indexes, now_s: float) -> None:
        """Record that the jobs of `sensors` will yield no update. Their energy and slots stay charged."""
        self._end_jobs(sensors, JobPhase.LOST, now_s)

    def get_job_gateways(self, sensors: Indexes) -> Indexes:
        """Return the gateway of each sensor's job in the open round; -1 without a job."""
        gateways = np.full(len(sensors), -1)
        if state := self.round_state:
            indexes = state.sensors.job_index[sensors]
            gateways[indexes >= 0] = state.jobs.decisions["gateway"][indexes[indexes >= 0]]
        return gateways

    def get_partition_forecast(self, now_s: float) -> PartitionForecast:
        if self._policy:
            return self._get_open_round_forecast(self._policy, now_s)
        count = self._statistics.reachable_count
        return PartitionForecast(
            self._statistics.round_id,
            reachable_count=count or 0.0,
            has_forecast=count is not None,
            sustainable_count=self._statistics.sustainable_count,
            arrived_count=self._statistics.known_count,
            sensor_count=self.fleet.sensors.row_count,
            farm_count=self.fleet.farm_count,
        )

    def explain_sensor(self, sensor: int, now_s: float) -> Explanation:
        balances, history = self.ledger.get_balances(np.array([sensor]), now_s), self._history
        costs = compute_costs(self.fleet, balances, np.ones(self.fleet.gateways.row_count, bool))
        has_link = costs.local_j.min() < np.inf
        return Explanation(
            round_id=int(history.decided_round_id[sensor]),
            reported_j=float(self.ledger.reports.energy_j[sensor]),
            report_age_s=float(now_s - balances.measured_at_s[0]),
            budget_j=float(balances.budget_j[0]),
            local_j=float(costs.local_j.min()) if has_link else None,
            offload_j=float(costs.offload_j.min()) if has_link else None,
            mode=int(history.mode[sensor]),
            reason=int(history.reason[sensor]),
            gateway=int(history.gateway[sensor]),
            cost_scale=float(balances.cost_scales[0]),
            decided_budget_j=float(history.decided_budget_j[sensor]),
            previous_round_id=int(history.previous_round_id[sensor]),
            previous_mode=int(history.previous_mode[sensor]),
            previous_reason=int(history.previous_reason[sensor]),
            previous_budget_j=float(history.previous_budget_j[sensor]),
        )

    def get_gateway_job_counts(self) -> Indexes:
        """Return each gateway's number of offloads in the current or last round."""
        table = self.fleet.gateways
        return table.job_count[: table.row_count if table.farm[-1] >= 0 else 0].copy()

    def get_budgets(self, now_s: float) -> Floats:
        """Return every sensor's budget before the reserve is subtracted; NaN without a report."""
        return self.ledger.get_balances(np.arange(self.fleet.sensors.row_count), now_s).budget_j

    def export_state(self) -> bytes:
        """Return a checkpoint. It omits the open round, so call this between rounds."""
        return encode_checkpoint(self._statistics, self._get_tables())

    @classmethod
    def import_state(cls, data: bytes) -> Self:
        planner = cls()
        planner._statistics = decode_checkpoint(data, planner._get_tables())
        planner.ledger.load_declarations()
        return planner

    def _get_tables(self) -> dict[str, Table]:
        return {
            "sensors": self.fleet.sensors,
            "gateways": self.fleet.gateways,
            "farms": self.fleet.farms,
            "reports": self.ledger.reports,
            "energy": self.ledger.energy,
            "batteries": self.ledger.batteries,
            "expiries": self.ledger.expiries,
            "history": self._history,
        }

    def _get_open_round_forecast(self, policy: Policy, now_s: float) -> PartitionForecast:
        state = policy.state
        interval_s = compute_tally_interval(state, now_s)
        if not self._forecast or not 0 < now_s - self._forecast.created_at_s < interval_s:
            self._forecast = policy.build_partition_forecast(
                Tally(state, state.build_empty_batch(now_s), self._peers)
            )
            self._tallied_job_count = state.jobs.row_count
        forecast = policy.update_partition_forecast(self._forecast)
        change = (
            state.jobs.row_count - self._tallied_job_count - (state.accepted_count - forecast.accepted_count)
        )
        return replace(
            forecast,
            created_at_s=now_s,
            accepted_count=state.accepted_count,
            arrived_count=state.arrivals.arrived_count,
            pending_count=max(forecast.pending_count + change, 0.0),
        )

    def _observe_reports(self, reports: Reports, now_s: float) -> _Proposal:
        update = self.ledger.build_update(reports, now_s)
        balances, sensors, batch = update.balances, update.balances.sensors, None
        liveness = observe_relays(
            self.fleet.gateways, self.ledger.reports.relay[sensors], balances.relays, now_s
        )
        if self._policy:
            tags, served_tags = self._history.merge_observation_tags(sensors, reports.rows["observation_tag"])
            batch = self._policy.state.build_batch(balances, tags != served_tags, liveness, now_s)
        return _Proposal(now_s, update, liveness, batch)

    def _end_jobs(self, sensors: Indexes, status: JobPhase, now_s: float) -> None:
        if self._policy and len(sensors):
            self._proposal = None
            self._policy.state.end_jobs(sensors, status, now_s)

    def _count_returning_sensors(self, balances: Balances) -> None:
        """Add to the next round's forecast the sensors that it left out as silent, if they can have a job."""
        statistics, sensors = self._statistics, balances.sensors
        if statistics.reachable_count is None:
            return
        was_silent = self._history.seen_round_number[sensors] <= statistics.round_number - KNOWN_ROUND_COUNT
        was_silent |= np.isnan(self.ledger.reports.energy_j[sensors])
        costs = compute_costs(self.fleet, balances, np.ones(self.fleet.gateways.row_count, bool))
        can_pay = (
            np.minimum(costs.local_j, costs.offload_j).min(axis=1) <= balances.budget_j - statistics.reserve_j
        )
        update_count = statistics.local_success_rate * int(
            np.count_nonzero(was_silent & can_pay & balances.has_labels)
        )
        statistics.reachable_count += update_count
        statistics.sustainable_count += update_count
        statistics.known_count += int(np.count_nonzero(was_silent))

    def _record_check_ins(self, balances: Balances, reported_tags: Indexes, now_s: float) -> None:
        history, sensors, statistics = self._history, balances.sensors, self._statistics
        history.seen_round_number[sensors] = statistics.round_number
        tags = history.merge_observation_tags(sensors, reported_tags)
        history.observation_tag[sensors], history.served_observation_tag[sensors] = tags
        if statistics.opened_at_s is not None:
            rows = (history.arrival_s[sensors] == np.inf).nonzero()[0]
            history.arrival_s[sensors[rows]] = max(now_s - statistics.opened_at_s, 0.0)
            history.budget_j[sensors[rows]] = balances.budget_j[rows]


def _is_proposed(proposal: _Proposal, reports: Reports, plan: Plan, now_s: float) -> bool:
    proposed, jobs = proposal.update.reports, proposal.selection.jobs if proposal.selection else NO_JOBS
    pairs = (
        (proposed.rows, reports.rows),
        (proposed.goodput_bps, reports.goodput_bps),
        (jobs, plan.assignments),
    )
    return proposal.now_s == now_s and all(
        left is right or left.tobytes() == right.tobytes() for left, right in pairs
    )
