"""The coordinator of the virtual-time runner. It is the planner's only source of information."""

import math

import numpy as np
from msgspec.structs import replace

from joulefed.coordinator.log.records import Control, Counts, Head, LogPosition, RoundEntry, View
from joulefed.coordinator.state import rounds
from joulefed.planner.types import Floats, Indexes, Records
from joulefed.protocol.settings import RoundSettings
from joulefed.simulation.virtual.check_ins import Repair
from joulefed.simulation.virtual.hand_overs import Offers
from joulefed.simulation.virtual.partition import VirtualPartition
from joulefed.simulation.virtual.queues import DueQueue
from joulefed.simulation.virtual.report_forwarder import ReportBatch
from joulefed.simulation.world.model import World
from joulefed.storage.refs import BlobKind, BlobRef

_NO_BLOB = BlobRef(0, BlobKind.MODEL, 0, "")


class SensorRegistry:
    """Maps the world's sensors to the planner's, which a real cluster numbers in order of first check-in."""

    def __init__(self, profiles: Records) -> None:
        self._profiles = profiles
        self._declared_count = 0
        self.planner_indexes: Indexes = np.full(len(profiles), -1)
        self.world_indexes: Indexes = np.full(len(profiles), -1)

    def declare_sensors(self, planner: VirtualPartition, sensors: Indexes) -> None:
        """Declare to `planner` the world's `sensors`, which it does not know."""
        profiles = self._profiles.take(sensors)
        profiles["sensor"] = indexes = self._declared_count + np.arange(len(sensors))
        self._declared_count += len(sensors)
        self.planner_indexes[sensors] = indexes
        self.world_indexes[indexes] = sensors
        planner.declare_sensors(profiles)


class VirtualRound:
    """One round of the cluster's state machine, with one partition and no storage."""

    def __init__(
        self,
        planner: VirtualPartition,
        registry: SensorRegistry,
        index: int,
        settings: RoundSettings,
        world: World,
        previous: "VirtualRound | None",
    ) -> None:
        scenario = world.scenario
        self._events = world.events
        self._planner = planner
        self._registry = registry
        self._latencies = scenario.coordinator
        self._updates = DueQueue()
        self.opened_s = index * settings.period_s
        ended = replace(rounds.build_initial_round(settings, _NO_BLOB, _NO_BLOB, 0.0), round_id=index)
        if previous:
            ended = replace(
                ended, cohort=previous.entry.cohort, closed_at_s=previous.closed_s - previous.opened_s
            )
        control = Control(partition_count=1, model=scenario.model, settings=settings, is_paused=False)
        heads = [Head(forecast=planner.get_partition_forecast(self.opened_s))]
        view = View(revisions={}, round=ended, control=control, heads=heads)
        self.entry: RoundEntry = rounds.open_round(view, self.opened_s, 0.0)
        self._view = replace(view, round=self.entry)
        self._close_by_s = self.entry.close_by_s
        self.closed_s: float = math.inf
        self.published_s: float | None = None
        self.has_ended = False
        self.is_accepted = np.zeros(len(registry.planner_indexes), dtype=np.bool_)  # By sensor.
        self._accepted_count = 0
        planner.open_round(self.entry.build_spec())

    def receive_updates(self, sensors: Indexes, arrival_s: Floats) -> None:
        self._updates.push_events(sensors, arrival_s + self._latencies.commit_s)

    def get_next_time(self) -> float:
        if self.closed_s == math.inf:
            return min(self._updates.next_due_s, self._close_by_s)
        return math.inf if self.has_ended else self._find_end_time()

    def advance_time(self, now_s: float, is_period_over: bool) -> None:
        """Commit what has arrived by `now_s`, and close or end the round if that is due."""
        if self.closed_s == math.inf:
            self._commit_results(min(now_s, self._close_by_s))
        ended_s = self._find_end_time()
        if not self.has_ended and (ended_s <= now_s or is_period_over):
            self.has_ended = True
            if rounds.has_quorum(self._view):
                self.published_s = min(ended_s, now_s)
            self._planner.end_round(self.published_s is not None, self.closed_s)

    def answer_reports(self, batch: ReportBatch, last_job_round_ids: Indexes, now_s: float) -> Repair:
        """Commit `batch`. `last_job_round_ids` is by sensor, and only sums the offers' charges."""
        planner, registry, reports = self._planner, self._registry, batch.reports
        committed_s = batch.arrival_s + self._latencies.commit_s
        new = batch.check_ins.filter_rows(registry.planner_indexes[batch.check_ins.sensors] < 0)
        if len(new.sensors):
            registry.declare_sensors(planner, new.sensors)
            # A profile takes a commit of its own.
            committed_s[reports.senders.searchsorted(new.gateways)] += self._latencies.commit_s
        reports.rows["sensor"] = registry.planner_indexes[batch.check_ins.sensors]
        reports.hand_overs["sensor"] = registry.planner_indexes[reports.hand_overs["sensor"]]
        reports = reports._replace(releases=registry.planner_indexes[reports.releases])
        is_open = now_s < self.closed_s
        lost_sensors = registry.planner_indexes[batch.lost_sensors if is_open else slice(0)]
        plan = planner.commit_reports(reports, now_s, lost_sensors=lost_sensors, is_open=is_open)
        offers = self._complete_offers(plan.offers, last_job_round_ids)
        plan.decisions["sensor"] = batch.check_ins.sensors
        for records in (plan.assignments, plan.offers):
            records["sensor"] = registry.world_indexes[records["sensor"]]
        return Repair(
            plan._replace(cancelled=registry.world_indexes[plan.cancelled]), offers, now_s, committed_s
        )

    def _complete_offers(self, rows: Records, last_job_round_ids: Indexes) -> Offers:
        ledger, sensors = self._planner.ledger, rows["sensor"].copy()
        reported_ids = last_job_round_ids[self._registry.world_indexes[sensors]]
        min_round_ids, round_ids, pending_j = ledger.get_earlier_charges(sensors)
        pending_j *= round_ids > reported_ids
        pending_j[min_round_ids > reported_ids] = np.inf
        min_energy_j = ledger.batteries.compute_last_resort_levels(sensors, ledger.sensors.idle_power_w)
        boot_counts = ledger.reports.boot_count[sensors]
        return Offers(rows, ledger.get_cost_scales(sensors), boot_counts, pending_j, min_energy_j)

    def _find_end_time(self) -> float:
        publish_s = self._latencies.publish_s
        return float(self._events.find_coordinator_time(self.closed_s, publish_s)) + publish_s

    def _commit_results(self, now_s: float) -> None:
        if self._updates.next_due_s <= now_s:
            sensors, committed_s = self._updates.pop_due(now_s)
            if len(sensors) >= (missing_count := self.entry.quorum - self._accepted_count):
                now_s = float(np.sort(committed_s)[missing_count - 1])
                sensors = sensors[committed_s <= now_s]
            self.is_accepted[sensors] = True
            self._accepted_count += len(sensors)
            if len(sensors) >= missing_count:  # No lower count changes what the round does.
                counts = Counts(update_count=self._accepted_count)
                self._view.heads[0] = Head(position=LogPosition(round_id=self.entry.round_id, counts=counts))
            self._planner.record_updates(self._registry.planner_indexes[sensors], now_s)
        if rounds.is_closing_due(self._view, now_s):
            self.closed_s = now_s
