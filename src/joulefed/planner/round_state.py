"""The state of the open round, which every policy shares."""

import copy
from typing import NamedTuple

import numpy as np

from joulefed.planner.arrivals import Arrivals
from joulefed.planner.budget import Balances, Ledger
from joulefed.planner.decisions import overwrite_decisions
from joulefed.planner.fleet import DeclaredFleet
from joulefed.planner.forecast.errors import ErrorTrap
from joulefed.planner.history import CYCLE_ROUND_COUNT, SensorHistory, Statistics
from joulefed.planner.liveness import Liveness, expect_contact, record_contact
from joulefed.planner.options import Options, build_options
from joulefed.planner.queues import Queues
from joulefed.planner.schedule import JobPhase, JobTable, compute_overdue_times, simulate_jobs
from joulefed.planner.stalls import StallDetector
from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask, Plan, Records, RoundSpec
from joulefed.protocol.outcomes import DecisionReason, Mode

FORECAST_FRACTION = 1 / 3  # Of a round: the part in which only the forecast decides.


class RoundSensors(Table):
    job_index: Indexes = add_column("i8", -1)
    is_job_withdrawn: Mask = add_column("?", False)  # It was priced with an earlier profile.
    is_known: Mask = add_column("?", False)  # Expected to check in.
    has_arrived: Mask = add_column("?", False)
    can_train: Mask = add_column("?", False)  # At the last check-in.
    is_last_resort: Mask = add_column("?", False)
    poll_at_s: Floats = add_column("f8", np.inf)  # Infinite unless the sensor waits for a job.


class CheckInBatch(NamedTuple):
    """A batch of check-ins, possibly empty, and what the round will know once it is committed."""

    now_s: float
    options: Options
    is_first: Mask  # Excludes polls and retries.
    has_new_observation: Mask
    liveness: Liveness
    arrivals: Arrivals
    stalls: StallDetector
    evidence_at_s: float  # Up to this time, a message that has not arrived counts as missing.
    has_window_ended: bool
    expects_unknown_sensors: bool
    is_energy_scarce: bool


class WaitingSensors(NamedTuple):
    """The eligible sensors that have checked in and have no job."""

    sensors: Indexes
    can_train: Mask
    poll_at_s: Floats


class RoundState:
    def __init__(
        self,
        spec: RoundSpec,
        fleet: DeclaredFleet,
        ledger: Ledger,
        history: SensorHistory,
        statistics: Statistics,
        forecast_errors: ErrorTrap,
    ) -> None:
        self.spec, self.fleet, self.ledger = spec, fleet, ledger
        self.history, self.statistics, self.forecast_errors = history, statistics, forecast_errors
        self.limit_at_s = spec.opened_at_s + spec.settings.close_after_s
        self.forecast_only_s = FORECAST_FRACTION * spec.settings.close_after_s
        self.salt = statistics.seed * 1_000_003 + spec.round_id
        scarce_number = statistics.scarce_round_number
        self.was_energy_scarce = bool(
            scarce_number and statistics.round_number - scarce_number <= CYCLE_ROUND_COUNT
        )
        self.jobs = JobTable()
        self.accepted_count = 0
        self.sensors = RoundSensors(fleet.sensors.row_count)
        self.sensors.is_known[:] = history.find_known_sensors(statistics.round_number)
        self.farm_job_counts: Indexes = np.zeros(fleet.farms.row_count, np.int64)
        self.arrivals = Arrivals(int(self.sensors.is_known.sum()), statistics.wake_windows_s)
        self._stalls = StallDetector(spec.opened_at_s, spec.settings)
        self._queues: Queues | None = None

    def get_elapsed_time(self, now_s: float) -> float:
        return max(now_s - self.spec.opened_at_s, 0.0)

    def get_queues(self) -> Queues:
        return self._queues or simulate_jobs(self.jobs, self.fleet.gateways).queues

    def build_options(self, balances: Balances, liveness: Liveness, now_s: float) -> Options:
        return build_options(
            self.fleet,
            balances,
            self.fleet.gateways.count_free_slots(),
            liveness.find_live_gateways(self._stalls.get_evidence_time(now_s)),
            liveness.contact_at_s > -np.inf,
            self.spec.settings.reserve_j,
            self.limit_at_s - now_s,
        )

    def build_opening_options(self, balances: Balances, is_live: Mask) -> Options:
        """Return the options at the opening of a round with the same settings. `is_live` is by gateway."""
        settings, table = self.spec.settings, self.fleet.gateways
        # A farm whose gateways are all down has one back by the time that its sensors check in.
        is_live = is_live | (np.bincount(table.farm + 1, is_live)[table.farm + 1] == 0)
        return build_options(
            self.fleet, balances, table.capacity, is_live, is_live, settings.reserve_j, settings.close_after_s
        )

    def build_batch(
        self, balances: Balances, has_new_observation: Mask, liveness: Liveness, now_s: float
    ) -> CheckInBatch:
        sensors, arrivals, stalls = balances.sensors, copy.copy(self.arrivals), copy.copy(self._stalls)
        options = self.build_options(balances, liveness, now_s)
        is_first = ~self.sensors.has_arrived[sensors]
        if len(sensors):
            is_low = options.reasons[is_first] == DecisionReason.LOW_ENERGY.value
            arrivals.record_arrivals(
                self.sensors.is_known[sensors[is_first]], is_low, self.get_elapsed_time(now_s)
            )
            # Polls come in bursts, so the silence between them is no stall.
            stalls.record_messages(len(is_low), now_s)
        evidence_at_s = stalls.get_evidence_time(now_s)
        return CheckInBatch(
            now_s,
            options,
            is_first,
            has_new_observation,
            liveness,
            arrivals,
            stalls,
            evidence_at_s,
            arrivals.is_complete(self.get_elapsed_time(evidence_at_s)),
            arrivals.expects_unknown_sensors(self.get_elapsed_time(evidence_at_s)),
            self.was_energy_scarce or 2 * arrivals.low_energy_count > arrivals.arrived_count,
        )

    def build_empty_batch(self, now_s: float) -> CheckInBatch:
        table, balances = self.fleet.gateways, self.ledger.get_balances(np.empty(0, np.int64), now_s)
        return self.build_batch(
            balances, np.empty(0, bool), Liveness(table.down_at_s, table.contact_at_s), now_s
        )

    def find_jobless_rows(self, options: Options) -> Indexes:
        """Return the rows of `options` whose sensors can have a job, and have none."""
        return (options.is_feasible & (self.sensors.job_index[options.sensors] < 0)).nonzero()[0]

    def find_missing_sensors(self, batch: CheckInBatch) -> Indexes:
        """Return the known sensors that are still expected to check in."""
        if batch.has_window_ended:
            return np.empty(0, np.int64)
        is_missing = self.sensors.is_known & ~self.sensors.has_arrived
        is_missing[batch.options.sensors] = False
        return is_missing.nonzero()[0]

    def find_waiting_sensors(self, batch: CheckInBatch) -> WaitingSensors:
        """The sensors of `batch` come last, in the order of `find_jobless_rows`."""
        table, options = self.sensors, batch.options
        is_waiting = (table.poll_at_s < np.inf) & ~table.is_last_resort
        is_waiting[options.sensors] = False
        others, rows = is_waiting.nonzero()[0], self.find_jobless_rows(options)
        has_time = self.fleet.sensors.train_s[others] < self.limit_at_s - batch.now_s
        return WaitingSensors(
            np.concatenate((others, options.sensors[rows])),
            np.concatenate((table.can_train[others] & has_time, options.local_airtime_s[rows] < np.inf)),
            np.concatenate((table.poll_at_s[others], np.full(len(rows), batch.now_s))),
        )

    def load_declarations(self, *, resets_queues: bool = False) -> None:
        self.sensors.ensure_rows(self.fleet.sensors.row_count)
        if added_count := self.fleet.farms.row_count - len(self.farm_job_counts):
            self.farm_job_counts = np.pad(self.farm_job_counts, (0, added_count))
        if resets_queues:
            self._queues = None

    def apply_batch(self, batch: CheckInBatch, plan: Plan, queues: Queues | None) -> None:
        """Commit `batch` and its `plan`. `queues`, if given, contain the plan's jobs."""
        table, sensors = self.sensors, batch.options.sensors
        self.arrivals, self._stalls = batch.arrivals, batch.stalls
        table.has_arrived[sensors] = True
        table.is_last_resort[sensors] = batch.options.reasons == DecisionReason.LAST_RESORT.value
        table.can_train[sensors] = batch.options.local_airtime_s < np.inf
        is_sit_out = plan.decisions["mode"] == Mode.SIT_OUT.value
        table.poll_at_s[sensors] = np.where(is_sit_out, plan.decisions["wake_at_s"], np.inf)
        if len(plan.assignments):
            self._record_jobs(plan.assignments)
        if queues or len(plan.assignments):
            self._queues = queues

    def end_jobs(self, sensors: Indexes, status: JobPhase, now_s: float) -> None:
        """Set the status of the jobs of the distinct `sensors`. An update overrides a loss, and is final."""
        jobs, indexes = self.jobs, self.sensors.job_index[sensors]
        indexes = indexes[indexes >= 0]
        self._stalls.record_messages(len(sensors), now_s)
        record_contact(self.fleet.gateways, jobs.decisions["gateway"][indexes], now_s)
        previous = jobs.status[indexes]
        indexes = indexes[(previous != JobPhase.ACCEPTED.value) & (previous != status.value)]
        jobs.status[indexes], jobs.ended_at_s[indexes] = status.value, now_s
        self.accepted_count += len(indexes) * (status is JobPhase.ACCEPTED)

    def _record_jobs(self, jobs: Records) -> None:
        """Charge `jobs` to budgets, capacity and the farms' shares."""
        fleet, sensors, gateways = self.fleet, jobs["sensor"].copy(), jobs["gateway"].copy()
        is_offload = jobs["mode"] == Mode.OFFLOAD.value
        self.ledger.charge_jobs(sensors, jobs["estimated_j"], self.spec.round_id)
        np.add.at(fleet.gateways.job_count, gateways[is_offload], 1)
        np.add.at(self.farm_job_counts, fleet.sensors.farm[sensors], 1)
        due_at_s = np.maximum(jobs["finish_at_s"], jobs["hold_until_s"] + fleet.gateways.latency_s[gateways])
        rows = (is_offload & (due_at_s < np.inf)).nonzero()[0]
        expect_contact(
            fleet.gateways, gateways[rows], compute_overdue_times(jobs["wake_at_s"][rows], due_at_s[rows])
        )

        start, end = self.jobs.row_count, self.jobs.row_count + len(jobs)
        self.jobs.ensure_rows(end)
        overwrite_decisions(self.jobs.decisions, slice(start, end), jobs)
        # A release without incremental uploads logged no byte limit.
        upload_bytes = np.where(
            jobs["upload_limit_bytes"], jobs["upload_limit_bytes"], fleet.sensors.raw_bytes[sensors]
        )
        byte_counts = np.where(is_offload, upload_bytes, 2 * fleet.sensors.slice_bytes[sensors])
        goodput_bps = self.ledger.reports.goodput_bps[sensors, fleet.gateways.slot[gateways]]
        self.jobs.airtime_s[start:] = 8 * byte_counts / goodput_bps
        self.jobs.train_s[start:] = fleet.sensors.train_s[sensors]
        self.jobs.observation_tag[start:] = self.history.observation_tag[sensors]
        self.sensors.job_index[sensors] = np.arange(start, end)
        self.sensors.poll_at_s[sensors] = np.inf
