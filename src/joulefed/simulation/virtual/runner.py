"""Runs the planner against the world in virtual time."""

import numpy as np

from joulefed.planner.decisions import concatenate_decisions
from joulefed.planner.planner import Planner
from joulefed.planner.types import Indexes, Records
from joulefed.protocol.messages import WatchRound
from joulefed.protocol.outcomes import Mode, PolicyName
from joulefed.simulation.reporting.measures import (
    JOB_DTYPE,
    Outcome,
    RoundResult,
    compute_round_delay,
    count_running_gateways,
)
from joulefed.simulation.virtual.backhaul import VirtualBackhaul
from joulefed.simulation.virtual.batch_queue import BatchIntervals
from joulefed.simulation.virtual.check_ins import CheckInRelay, DecisionBatch
from joulefed.simulation.virtual.coordinator import VirtualRound
from joulefed.simulation.virtual.energy_meter import EnergyMeter
from joulefed.simulation.virtual.gateways import VirtualGateways
from joulefed.simulation.virtual.jobs import JobRunner
from joulefed.simulation.virtual.registry import SensorRegistry
from joulefed.simulation.virtual.report_forwarder import ReportBatch, ReportForwarder
from joulefed.simulation.virtual.sensor_messages import CheckInSender
from joulefed.simulation.virtual.sensor_state import SensorState
from joulefed.simulation.world.energy import EnergyLedger
from joulefed.simulation.world.model import World

# Once a round has ended and the fleet has woken, no decision depends on timing, so batches can be longer.
IDLE_BATCH_INTERVAL_S = 10.0
# Jobs and polls stop this fraction of a period before the next opening, so no rounding carries them past it.
PERIOD_MARGIN = 1e-6


class Simulation:
    """The state that outlasts a round. `planner` sees only declarations, reports and results."""

    def __init__(
        self, world: World, policy: PolicyName | None = None, planner: Planner | None = None
    ) -> None:
        self.world = world
        self.settings = world.scenario.build_round_settings(policy)
        self.planner = planner or Planner(seed=world.scenario.seed)
        self.ledger = EnergyLedger(world)
        self.backhaul = VirtualBackhaul(world)
        self.round_index = 0
        self.gateway_profiles = world.build_gateway_profiles(0.0)
        self.planner.declare_gateways(self.gateway_profiles.copy())
        self.registry = SensorRegistry(world.build_sensor_profiles())
        if planner:  # An injected planner gets the whole fleet at once, so that its indexes are the world's.
            self.registry.declare_sensors(planner, world.all_sensors)
        self.sensor_state = SensorState(world)
        self._is_declared = np.ones(len(self.gateway_profiles), dtype=np.bool_)
        self.has_relayed = self._is_declared.copy()  # By gateway, in the newest round.

    def run_round(self) -> RoundResult:
        self._is_declared &= self.has_relayed
        self.has_relayed[:] = False
        result = RoundRunner(self).run_to_end()
        self.round_index += 1
        return result

    def declare_gateways(self, now_s: float) -> None:
        """Declare each gateway that is up, and has restarted, changed its capacity or idled for a round."""
        profiles = self.world.build_gateway_profiles(now_s)
        is_up = self.world.events.gateway_power.get_values(profiles["gateway"], now_s) > 0
        if len(changed := profiles[is_up & ((profiles != self.gateway_profiles) | ~self._is_declared)]):
            self.gateway_profiles[changed["gateway"]] = changed
            self.planner.declare_gateways(changed)
            self.backhaul.request_count += len(changed)
        self._is_declared = is_up


class RoundRunner:
    """Connects the sensors, the gateways and the coordinator for one period."""

    def __init__(self, simulation: Simulation) -> None:
        world, round_index = simulation.world, simulation.round_index
        self._simulation = simulation
        self._world = world
        opened_s, end_s = round_index * world.period_s, (round_index + 1 - PERIOD_MARGIN) * world.period_s
        self._intervals = intervals = BatchIntervals(opened_s, simulation.settings.batch_interval_s, end_s)
        state, ledger, backhaul = simulation.sensor_state, simulation.ledger, simulation.backhaul
        ledger.open_round(round_index)
        backhaul.discard_messages()
        simulation.declare_gateways(opened_s)
        self._round = VirtualRound(
            simulation.planner, simulation.registry, round_index, simulation.settings, world
        )
        self._gateways = VirtualGateways(world, backhaul, self._round, intervals)
        self._meter = EnergyMeter(world, ledger, round_index)
        self._job_runner = JobRunner(world, round_index, state, self._meter, self._gateways, end_s)
        self._sender = CheckInSender(world, state, self._meter, round_index)
        self._forwarder = ReportForwarder(world, state, ledger, backhaul, intervals, round_index)
        self._check_ins = CheckInRelay(
            self._sender, self._forwarder, backhaul, intervals, self._job_runner.lookahead_s
        )
        functions = world.events.capacity_override, world.events.gateway_power
        changes_s = [time_s for function in functions for time_s in function.list_changes(opened_s, end_s)]
        self._profile_changes_s = sorted([*changes_s, np.inf])
        self._assignments: list[Records] = []  # Of the plans since the polls were last answered.
        self._recorded_assignments: list[Records] = []
        self._capacities: list[Indexes] = [np.zeros(0, dtype=np.int64)]  # Of the recorded jobs' gateways.

    def run_to_end(self) -> RoundResult:
        now_s, end_s = self._intervals.opened_s, self._intervals.end_s
        ledger, round_index = self._simulation.ledger, self._simulation.round_index
        charges = ledger.energy_j / self._world.sensors.storage_j
        awake = np.flatnonzero(ledger.is_live & self._world.draw_attendance(round_index))
        self._check_ins.answer_check_ins(awake)
        round_delay_s = None
        while now_s < end_s:
            sensors_due_s = min(self._check_ins.get_next_time(), self._job_runner.get_next_time(), end_s)
            now_s = self._find_next_batch_time(now_s, sensors_due_s)
            if self._profile_changes_s[0] <= now_s:
                self._profile_changes_s = [time_s for time_s in self._profile_changes_s if time_s > now_s]
                self._record_assignments()
                self._simulation.declare_gateways(now_s)
            # Nothing that happens within an interval reaches the coordinator before the interval's end.
            self._round.advance_time(now_s, is_period_over=now_s == end_s)
            if round_delay_s is None and self._round.published_s is not None:
                self._advance_sensors(now_s)  # The decisions so far precede the fetch.
                round_delay_s = self._distribute_version(self._round.published_s)
            elif sensors_due_s <= now_s:
                self._advance_sensors(now_s)
            self._forwarder.send_reports(now_s, self._round.closed_s)
            self._gateways.send_batches(now_s)
            if batch := self._forwarder.collect_reports(now_s):
                self._decide_check_ins(batch, now_s)
        self._meter.settle_activities()
        published_s = self._round.published_s
        jobs = self._finish_jobs()
        jobs["charge"] = charges[jobs["sensor"]]
        ledger.advance_time(self._world.cell_sensors, end_s)
        return RoundResult(
            round_index=round_index,
            quorum=self._round.entry.quorum,
            publish_delay_s=None if published_s is None else published_s - self._round.opened_s,
            round_delay_s=round_delay_s,
            message_energy_j=self._meter.message_energy_j,
            committed_jobs=jobs,
            wake_count=len(awake),
            sensor_message_count=self._meter.message_count,
            backhaul_request_count=self._simulation.backhaul.request_count + self._count_long_polls(),
            cell_energy_j=ledger.energy_j[self._world.cell_sensors],
        )

    def _count_long_polls(self) -> int:
        """Return the period's `WatchRound` requests. Each ends at a timeout, or when the phase changes."""
        times_s = [
            self._round.opened_s,
            min(self._round.closed_s, self._intervals.end_s),
            self._intervals.end_s,
        ]
        poll_count = 1 + int(np.ceil(np.diff(times_s) / WatchRound(0).timeout_s).sum())
        return poll_count * count_running_gateways(self._world, self._simulation.round_index)

    def _find_next_batch_time(self, now_s: float, sensors_due_s: float) -> float:
        """Return the end of the next batching interval in which anything happens."""
        opened_s, interval_s = self._intervals.opened_s, self._intervals.interval_s
        if self._round.has_ended and now_s > opened_s + self._world.scenario.fleet.wake_window_s + interval_s:
            interval_s = max(interval_s, IDLE_BATCH_INTERVAL_S)
        next_s = min(
            sensors_due_s,
            self._profile_changes_s[0],
            self._round.get_next_time(),
            self._gateways.get_next_time(),
            self._forwarder.get_next_time(),
        )
        return self._intervals.find_end(max(next_s, now_s + interval_s - self._intervals.interval_s / 2))

    def _advance_sensors(self, now_s: float) -> None:
        self._record_assignments()
        for jobs in self._check_ins.answer_polls(now_s, self._round.closed_s):
            self._job_runner.start_jobs(*jobs)
        self._job_runner.advance_time(now_s)

    def _decide_check_ins(self, batch: ReportBatch, now_s: float) -> None:
        self._simulation.has_relayed[batch.reports.rows["gateway"]] = True
        plan, committed_s = self._round.decide_check_ins(batch, now_s)
        if len(plan.assignments):
            self._assignments.append(plan.assignments)
        self._check_ins.receive_decisions(
            DecisionBatch(batch.sensors, plan.decisions, batch.sent_s, now_s, committed_s)
        )

    def _record_assignments(self) -> None:
        if not self._assignments:
            return
        assignments, self._assignments = concatenate_decisions(self._assignments).copy(), []
        assignments["sensor"] = self._simulation.registry.world_indexes[assignments["sensor"]]
        self._job_runner.record_assignments(assignments)
        capacities = self._simulation.gateway_profiles["capacity"][assignments["gateway"]]
        is_offload = assignments["mode"] == Mode.OFFLOAD.value
        self._gateways.count_offloads(assignments["gateway"][is_offload], capacities[is_offload])
        self._recorded_assignments.append(assignments)
        self._capacities.append(capacities)

    def _finish_jobs(self) -> Records:
        """Return the round's jobs with their outcomes. A job that no other outcome fits was cancelled."""
        outcomes, ended_s = self._job_runner.outcomes, self._job_runner.ended_s
        is_interrupted = self._job_runner.outage_s < self._round.closed_s
        outcomes[(outcomes == Outcome.CANCELLED) & is_interrupted] = Outcome.DROPOUT
        outcomes[self._sender.has_browned_out] = Outcome.BROWNOUT
        outcomes[self._gateways.find_stored_updates()] = Outcome.LATE
        is_abandoned = self._round.published_s is None
        outcomes[self._round.is_accepted] = Outcome.ABANDONED if is_abandoned else Outcome.APPLIED
        self._simulation.ledger.last_job_round_id[np.isfinite(ended_s)] = self._simulation.round_index + 1
        assignments = concatenate_decisions(self._recorded_assignments)
        jobs, sensors = np.zeros(len(assignments), dtype=JOB_DTYPE), assignments["sensor"].copy()
        for name in ("sensor", "gateway", "mode", "budget_j", "estimated_j"):
            jobs[name] = assignments[name]
        jobs["capacity"] = np.concatenate(self._capacities)
        jobs["outcome"] = outcomes[sensors]
        jobs["reported_j"] = self._forwarder.reported_j[sensors]
        jobs["measured_s"] = self._forwarder.times.measured_s[sensors]
        jobs["reported_s"] = self._forwarder.times.wake_s[sensors]
        jobs["ended_s"] = ended_s[sensors]
        jobs["actual_j"] = self._meter.spent_j[sensors]
        return jobs

    def _distribute_version(self, published_s: float) -> float:
        """Have the gateways fetch the new version, and return the round delay."""
        backhaul = self._simulation.backhaul
        backhaul.fetch_version(published_s)
        return compute_round_delay(self._world, self._round.opened_s, published_s, backhaul.model_ready_s)
