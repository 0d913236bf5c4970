"""The state of the open round, which every policy shares."""

from enum import IntEnum
from typing import ClassVar

import numpy as np

from joulefed.planner.arrivals import Arrivals
from joulefed.planner.budget import Balances, Ledger
from joulefed.planner.costs import compute_costs
from joulefed.planner.decisions import overwrite_decisions
from joulefed.planner.fleet import DeclaredFleet
from joulefed.planner.history import SensorHistory, Statistics
from joulefed.planner.options import Options, build_options
from joulefed.planner.queues import Queues
from joulefed.planner.stalls import StallDetector
from joulefed.planner.table import Table
from joulefed.planner.types import DECISION_DTYPE, Floats, Indexes, Mask, Records, RoundSpec
from joulefed.protocol.outcomes import Mode

KNOWN_ROUND_COUNT = 2  # A sensor is expected to check in if it was seen within this many rounds.


class JobPhase(IntEnum):
    RUNNING = 0
    ACCEPTED = 1
    LOST = 2


class JobTable(Table):
    """The round's jobs, in order of assignment."""

    COLUMNS: ClassVar = {
        "decisions": (DECISION_DTYPE, 0),
        "airtime_s": ("f8", 0.0),
        "status": ("i1", 0),
        "ended_at_s": ("f8", np.inf),
    }
    decisions: Records
    airtime_s: Floats
    status: Indexes
    ended_at_s: Floats  # When the update or the loss was recorded.


class RoundSensors(Table):
    COLUMNS: ClassVar = {"job_index": ("i8", -1), "is_known": ("?", False), "has_arrived": ("?", False)}
    job_index: Indexes
    is_known: Mask
    has_arrived: Mask


class RoundFarms(Table):
    COLUMNS: ClassVar = {"known_count": ("i8", 0), "contact_at_s": ("f8", 0.0)}
    known_count: Indexes
    contact_at_s: Floats  # Of the last check-in, update or loss.


class RoundState:
    def __init__(
        self,
        spec: RoundSpec,
        fleet: DeclaredFleet,
        ledger: Ledger,
        history: SensorHistory,
        statistics: Statistics,
    ) -> None:
        self.spec, self.fleet, self.ledger = spec, fleet, ledger
        self.history, self.statistics = history, statistics
        self.limit_at_s = spec.opened_at_s + spec.settings.close_after_s
        self.salt = statistics.seed * 1_000_003 + spec.round_id
        self.queues = Queues(fleet.gateways)
        self.stalls = StallDetector(spec.opened_at_s, spec.settings.batch_interval_s)
        self.jobs = JobTable()
        self.accepted_count = 0
        self.lost_count = 0
        self.sensors = RoundSensors(fleet.sensors.row_count)
        self.sensors.is_known[:] = history.seen_round_number >= statistics.round_number - KNOWN_ROUND_COUNT
        self.arrivals = Arrivals(int(self.sensors.is_known.sum()), statistics.wake_windows_s)
        self.farms = RoundFarms(fleet.farms.row_count)
        self.farms.known_count[:] = self.count_missing_sensors()
        self.farms.contact_at_s[:] = spec.opened_at_s

    def get_elapsed_time(self, now_s: float) -> float:
        return max(now_s - self.spec.opened_at_s, 0.0)

    def has_window_ended(self, now_s: float) -> bool:
        return self.arrivals.is_complete(self.get_elapsed_time(self.stalls.get_evidence_time(now_s)))

    def expects_unknown_sensors(self, now_s: float) -> bool:
        return self.arrivals.expects_unknown_sensors(
            self.get_elapsed_time(self.stalls.get_evidence_time(now_s))
        )

    def build_options(self, balances: Balances, now_s: float) -> Options:
        reserve_j = self.spec.settings.reserve_j
        return build_options(self.fleet, self.fleet.gateways, balances, reserve_j, self.limit_at_s - now_s)

    def build_opening_options(self, balances: Balances) -> Options:
        """Return the options at the opening of a round with the same settings."""
        settings, gateways = self.spec.settings, self.fleet.gateways.copy_without_jobs()
        return build_options(self.fleet, gateways, balances, settings.reserve_j, settings.close_after_s)

    def load_declarations(self) -> None:
        self.sensors.ensure_rows(self.fleet.sensors.row_count)
        self.farms.ensure_rows(self.fleet.farms.row_count)
        self.queues.load_declarations()

    def count_missing_sensors(self) -> Indexes:
        """Return each farm's number of known sensors that have not checked in."""
        farms = self.fleet.sensors.farm[self.sensors.is_known & ~self.sensors.has_arrived]
        return np.bincount(farms, minlength=self.farms.row_count)

    def record_arrivals(self, sensors: Indexes, now_s: float) -> Mask:
        """Return which of `sensors` check in for the first time in this round."""
        is_first = ~self.sensors.has_arrived[sensors]
        self.sensors.has_arrived[sensors] = True
        self._record_contact(sensors, now_s)
        self.arrivals.record_arrivals(self.sensors.is_known[sensors[is_first]], self.get_elapsed_time(now_s))
        return is_first

    def record_jobs(self, assignments: Records, now_s: float) -> None:
        """Charge `assignments` to budgets, capacity and queues."""
        jobs = assignments.take(assignments["gateway"].argsort(kind="stable"))
        sensors, gateways = jobs["sensor"].copy(), jobs["gateway"].copy()
        is_offload = jobs["mode"] == Mode.OFFLOAD.value
        self.ledger.charge_jobs(sensors, jobs["estimated_j"], self.spec.round_id)
        np.add.at(self.fleet.gateways.job_count, gateways[is_offload], 1)

        costs = compute_costs(self.fleet, self.ledger.get_balances(sensors, now_s))
        cells = np.arange(len(jobs)), self.fleet.gateways.slot[gateways]
        airtime_s = np.where(is_offload, costs.offload_airtime_s[cells], costs.local_airtime_s[cells])
        if not is_offload.all():
            is_local = ~is_offload
            train_s = self.fleet.sensors.train_s[sensors[is_local]]
            self.queues.admit_local_jobs(gateways[is_local], airtime_s[is_local], train_s, now_s, np.inf)
        self.queues.admit_offloads(gateways[is_offload], airtime_s[is_offload], now_s, np.inf)

        indexes = np.arange(self.jobs.row_count, self.jobs.row_count + len(jobs))
        self.jobs.ensure_rows(self.jobs.row_count + len(jobs))
        overwrite_decisions(self.jobs.decisions, indexes, jobs)
        self.jobs.airtime_s[indexes] = airtime_s
        self.sensors.job_index[sensors] = indexes

    def end_jobs(self, sensors: Indexes, status: JobPhase, now_s: float) -> None:
        """Set the status of the jobs of `sensors`. An update overrides a loss, and is final."""
        self._record_contact(sensors, now_s)
        jobs, indexes = self.jobs, self.sensors.job_index[sensors]
        indexes = indexes[indexes >= 0]
        previous = jobs.status[indexes]
        indexes = indexes[(previous != JobPhase.ACCEPTED.value) & (previous != status.value)]
        jobs.status[indexes], jobs.ended_at_s[indexes] = status.value, now_s
        self.accepted_count = int(np.count_nonzero(jobs.status == JobPhase.ACCEPTED.value))
        self.lost_count = int(np.count_nonzero(jobs.status)) - self.accepted_count

    def _record_contact(self, sensors: Indexes, now_s: float) -> None:
        self.farms.contact_at_s[self.fleet.sensors.farm[sensors]] = now_s
        self.stalls.record_messages(len(sensors), now_s)
