"""Runs the planner against the world in virtual time."""

import numpy as np

from joulefed.coordinator.state.rounds import ANNOUNCEMENT_LEAD_S
from joulefed.protocol.outcomes import PolicyName
from joulefed.simulation.reporting.measures import JobColumns, Outcome, RoundResult, compute_round_delay
from joulefed.simulation.virtual.backhaul import VirtualBackhaul
from joulefed.simulation.virtual.check_ins import CheckInRelay
from joulefed.simulation.virtual.coordinator import SensorRegistry, VirtualRound, build_control
from joulefed.simulation.virtual.energy_meter import EnergyMeter
from joulefed.simulation.virtual.gateways import VirtualGateways
from joulefed.simulation.virtual.job_log import JobLog, Jobs, extract_jobs
from joulefed.simulation.virtual.jobs import JobRunner
from joulefed.simulation.virtual.partition import VirtualPartition
from joulefed.simulation.virtual.queues import BatchIntervals
from joulefed.simulation.virtual.report_forwarder import ReportBatch, ReportForwarder
from joulefed.simulation.virtual.sensors import CheckInSender, SensorReports, SensorState
from joulefed.simulation.world.energy import EnergyLedger
from joulefed.simulation.world.model import World

# Once a round has ended and the fleet has woken, no decision depends on timing, so batches can be longer.
IDLE_BATCH_INTERVAL_S = 10.0
# Jobs and polls stop this fraction of a period before the next opening, so no rounding carries them past it.
PERIOD_MARGIN = 1e-6


class Simulation:
    """The state that outlasts a round. `planner` sees only declarations, reports and results."""

    def __init__(
        self, world: World, policy: PolicyName | None = None, planner: VirtualPartition | None = None
    ) -> None:
        self.world = world
        self.settings = world.scenario.build_round_settings(policy)
        self.control = build_control(world.scenario, policy)
        self.planner = planner or VirtualPartition(seed=world.scenario.seed)
        self.ledger = EnergyLedger(world)
        self.backhaul = VirtualBackhaul(world)
        self.round_index = 0
        self.ended_s = 0.0  # Of the newest round.
        self.newest_round: VirtualRound | None = None
        self.gateway_profiles = world.build_gateway_profiles(0.0)
        self.planner.declare_gateways(self.gateway_profiles.copy())
        if world.scenario.added_model:
            self.planner.ledger.model_bits = world.model_bits
            self.planner.ledger.model_job_cpu_s = world.gateways.job_cpu_s[:, None] * world.job_cpu_scales
        self.registry = SensorRegistry(world.build_sensor_profiles())
        if planner:  # An injected planner gets the whole fleet at once, so that its indexes are the world's.
            self.registry.declare_sensors(planner, world.all_sensors)
        self.sensor_state = SensorState(world)
        self.is_up = np.ones(len(self.gateway_profiles), dtype=np.bool_)

    def run_round(self) -> RoundResult:
        result = RoundRunner(self).run_to_end()
        self.round_index += 1
        return result

    def declare_gateways(self, now_s: float) -> None:
        """Declare each gateway that is up, and has restarted or changed its capacity."""
        profiles = self.world.build_gateway_profiles(now_s)
        profiles["backhaul_bps"] = self.backhaul.get_measured_rates()
        is_up = self.world.events.gateway_power.get_values(profiles["gateway"], now_s) > 0
        if len(changed := profiles[is_up & ((profiles != self.gateway_profiles) | ~self.is_up)]):
            self.gateway_profiles[changed["gateway"]] = changed
            self.planner.declare_gateways(changed)
            self.backhaul.request_count += len(changed)
        self.is_up = is_up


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
        self._round = simulation.newest_round = VirtualRound(
            simulation.planner,
            simulation.registry,
            round_index,
            simulation.control,
            world,
            simulation.newest_round,
        )
        self._meter = EnergyMeter(world, ledger, round_index)
        self._sender = CheckInSender(world, state, self._meter, round_index)
        self._reports = reports = SensorReports(world, ledger, round_index)
        self._forwarder = ReportForwarder(world, state, reports, backhaul, intervals, round_index)
        if cohort := self._round.entry.cohort:
            self._forwarder.start_standby(cohort, opened_s + simulation.settings.deadline_s)
        self._forwarder.record_power(simulation.is_up, opened_s)
        self._gateways = VirtualGateways(world, backhaul, self._round, self._forwarder, intervals)
        self._job_runner = JobRunner(world, round_index, state, reports, self._meter, self._gateways, end_s)
        self._charges = ledger.energy_j / world.sensors.storage_j
        self._awake = np.flatnonzero(ledger.is_live & world.draw_attendance(round_index))
        self._check_ins = CheckInRelay(
            self._sender, self._forwarder, backhaul, intervals, self._job_runner.lookahead_s, self._awake
        )
        functions = world.events.capacity_override, world.events.gateway_power
        changes_s = [time_s for function in functions for time_s in function.list_changes(opened_s, end_s)]
        self._profile_changes_s = sorted([*changes_s, np.inf])
        self._job_log = JobLog(world, state, simulation.gateway_profiles["capacity"])

    def run_to_end(self) -> RoundResult:
        simulation, round_, forwarder = self._simulation, self._round, self._forwarder
        now_s, end_s = self._intervals.opened_s, self._intervals.end_s
        if (lead_s := min(ANNOUNCEMENT_LEAD_S, (now_s - simulation.ended_s) / 2)) > 0:
            forwarder.send_reports(now_s - lead_s)
            if forwarder.get_arrival_time() <= now_s - lead_s / 2:
                batch = forwarder.collect_reports(now_s - lead_s / 2)
                self._answer_reports(batch, float(batch.arrival_s.max()))
        round_delay_s, has_closed = None, False
        while now_s < end_s:
            sensors_due_s = min(
                self._check_ins.get_next_time(is_open=not has_closed),
                self._job_runner.get_next_time(),
                forwarder.get_send_time(),
                self._profile_changes_s[0],
                end_s,
            )
            if self._gateways.outboxes.has_large_batches:  # Such a batch depends on the booked jobs.
                sensors_due_s = min(sensors_due_s, self._gateways.get_next_time())
            now_s = self._find_next_batch_time(now_s, sensors_due_s)
            # Nothing that happens within an interval reaches the coordinator before the interval's end.
            round_.advance_time(now_s, is_period_over=now_s == end_s)
            is_closing = not has_closed and round_.closed_s < np.inf
            if is_closing or sensors_due_s <= now_s + 1e-6:
                self._advance_sensors(now_s)
            if is_closing:
                has_closed = True
                forwarder.record_close(round_.closed_s + simulation.backhaul.latency_s)
            if round_delay_s is None and round_.published_s is not None:
                round_delay_s = self._distribute_version(round_.published_s)
            if self._profile_changes_s[0] <= now_s:
                self._profile_changes_s = [time_s for time_s in self._profile_changes_s if time_s > now_s]
                simulation.declare_gateways(now_s)
                forwarder.record_power(simulation.is_up, now_s)
            forwarder.send_reports(now_s)
            self._gateways.send_batches(now_s)
            if forwarder.get_arrival_time() <= (until_s := now_s + self._intervals.interval_s):
                self._answer_reports(forwarder.collect_reports(until_s), now_s)
        self._meter.settle_activities()
        # The next announcement must not precede a report that the planner has already seen.
        ended_s = round_.closed_s + self._world.scenario.coordinator.publish_s
        simulation.ended_s = float(simulation.sensor_state.recorded["reported_s"].max(initial=ended_s))
        jobs = self._finish_jobs()
        simulation.ledger.advance_time(self._world.cell_sensors, end_s)
        return RoundResult(
            round_index=simulation.round_index,
            quorum=round_.entry.quorum,
            publish_delay_s=None if round_.published_s is None else round_.published_s - round_.opened_s,
            round_delay_s=round_delay_s,
            message_energy_j=self._meter.message_energy_j,
            committed_jobs=jobs,
            wake_count=len(self._awake),
            sensor_message_count=self._meter.message_count,
            backhaul_request_count=simulation.backhaul.request_count,
            cell_energy_j=simulation.ledger.energy_j[self._world.cell_sensors],
            first_reply_job_count=self._check_ins.first_reply_job_count,
            batch_count=int(simulation.backhaul.batch_counts.sum()),
            batch_sender_count=int(np.count_nonzero(simulation.backhaul.batch_counts)),
            batch_bytes=simulation.backhaul.batch_bytes,
            model_outcomes=round_.get_model_outcomes(),
        )

    def _find_next_batch_time(self, now_s: float, sensors_due_s: float) -> float:
        """Return the end of the next batching interval in which anything happens."""
        opened_s, interval_s = self._intervals.opened_s, self._intervals.interval_s
        next_s = min(
            sensors_due_s,
            self._round.get_next_time(),
            self._gateways.get_next_time(),
            self._forwarder.get_arrival_time() - interval_s,
        )
        if self._round.has_ended and now_s > opened_s + self._world.scenario.fleet.wake_window_s + interval_s:
            interval_s = max(interval_s, IDLE_BATCH_INTERVAL_S)
        return self._intervals.find_end(max(next_s, now_s + interval_s - self._intervals.interval_s / 2))

    def _advance_sensors(self, now_s: float) -> None:
        closed_s = self._round.closed_s + self._simulation.backhaul.latency_s
        for sensors, collected_s, start_s, hand_overs in self._check_ins.answer_requests(now_s, closed_s):
            if hand_overs is not None:
                self._record_jobs(hand_overs)
            self._job_runner.start_jobs(sensors, collected_s, start_s)
        self._job_runner.advance_time(now_s)

    def _answer_reports(self, batch: ReportBatch, now_s: float) -> None:
        self._job_log.release_offers(batch.reports.releases)
        repair = self._round.answer_reports(batch, self._reports.last_job_round_id, now_s)
        rows, offers, terms = repair.plan.assignments, repair.plan.offers, repair.plan.terms
        if len(rows := rows.compress(~self._check_ins.has_job[rows["sensor"]])):
            self._record_jobs(jobs := extract_jobs(rows, "estimated_j"))
            gateways = jobs.gateways[~jobs.is_local]
            self._gateways.count_offloads(gateways, self._simulation.gateway_profiles["capacity"][gateways])
            self._gateways.outboxes.set_holds(jobs.gateways, rows["hold_until_s"])
        if len(offers):
            self._job_log.add_jobs(extract_jobs(offers, "limit_j"), is_offer=True)
        if len(terms):
            self._gateways.outboxes.set_holds(terms["gateway"], terms["hold_until_s"])
        if len(repair.plan.holds):
            self._gateways.outboxes.set_large_holds(repair.plan.holds)
        self._simulation.backhaul.called_round_ids[repair.plan.called] = self._round.entry.round_id + 1
        self._check_ins.receive_repair(batch, repair)

    def _record_jobs(self, jobs: Jobs) -> None:
        self._job_runner.record_assignments(jobs)
        self._job_log.add_jobs(jobs)

    def _finish_jobs(self) -> JobColumns:
        """Return the round's jobs with their outcomes. A job that no other outcome fits was cancelled."""
        outcomes, ended_s = self._job_runner.outcomes, self._job_runner.ended_s
        is_interrupted = self._job_runner.outage_s < self._round.closed_s
        outcomes[(outcomes == Outcome.CANCELLED) & is_interrupted] = Outcome.DROPOUT
        outcomes[self._sender.has_browned_out] = Outcome.BROWNOUT
        outcomes[self._gateways.find_stored_updates()] = Outcome.LATE
        accepted = self._round.is_accepted.nonzero()[0]
        is_applied = np.isin(self._gateways.job_models[accepted], self._round.published_ids)
        outcomes[accepted] = np.where(is_applied, Outcome.APPLIED, Outcome.ABANDONED)
        self._simulation.ledger.last_job_round_id[np.isfinite(ended_s)] = self._simulation.round_index + 1
        return self._job_log.finish_jobs(
            {
                "outcome": outcomes,
                "reported_j": self._reports.energy_j,
                "measured_s": self._reports.times.measured_s,
                "reported_s": self._reports.times.wake_s,
                "ended_s": ended_s,
                "actual_j": self._meter.spent_j,
                "charge": self._charges,
            }
        )

    def _distribute_version(self, published_s: float) -> float:
        """Have the gateways fetch the new version, and return the round delay."""
        backhaul = self._simulation.backhaul
        early_s = np.minimum(self._forwarder.get_fetch_times(), self._gateways.outboxes.get_fetch_times())
        backhaul.fetch_version(published_s, early_s, self._round.published_ids)
        return compute_round_delay(self._world, self._round.opened_s, published_s, backhaul.model_ready_s)
