"""The coordinator of the virtual-time runner. It is the planner's only source of information."""

import math

import numpy as np
from msgspec.structs import replace

from joulefed.coordinator.log.records import Control, Counts, Head, LogPosition, View
from joulefed.coordinator.state import rounds
from joulefed.planner.guard import check_plan
from joulefed.planner.planner import Planner
from joulefed.planner.types import Floats, Indexes, Plan, RoundSpec
from joulefed.protocol.outcomes import PolicyName
from joulefed.protocol.settings import RoundSettings
from joulefed.simulation.virtual.due_queue import DueQueue
from joulefed.simulation.virtual.registry import SensorRegistry
from joulefed.simulation.virtual.report_forwarder import ReportBatch
from joulefed.simulation.world.model import World
from joulefed.storage.refs import BlobKind, BlobRef

_NO_BLOB = BlobRef(0, BlobKind.MODEL, 0, "")


class VirtualRound:
    """One round of the cluster's state machine, with one partition and no storage."""

    def __init__(
        self,
        planner: Planner,
        registry: SensorRegistry,
        index: int,
        settings: RoundSettings,
        world: World,
    ) -> None:
        scenario = world.scenario
        self._events = world.events
        self._planner = planner
        self._registry = registry
        self._latencies = scenario.coordinator
        self._is_guarded = settings.policy is not PolicyName.GREEDY
        self._updates, self._losses = DueQueue(), DueQueue()
        self.opened_s = index * settings.period_s
        previous = replace(rounds.build_initial_round(settings, _NO_BLOB, _NO_BLOB, 0.0), round_id=index)
        control = Control(partition_count=1, model=scenario.model, settings=settings, is_paused=False)
        heads = [Head(outlook=planner.get_partition_forecast(self.opened_s))]
        view = View(revisions={}, round=previous, control=control, heads=heads)
        self.entry = rounds.open_round(view, self.opened_s, 0.0)
        self._view = replace(view, round=self.entry)
        self._close_by_s = self.entry.close_by_s
        self.closed_s = math.inf
        self.published_s: float | None = None
        self.has_ended = False
        self.is_accepted = np.zeros(len(registry.planner_indexes), dtype=np.bool_)  # By sensor.
        self._accepted_count = 0
        planner.open_round(RoundSpec(self.entry.round_id, self.opened_s, self.entry.quorum, settings))

    def receive_updates(self, sensors: Indexes, arrival_s: Floats) -> None:
        self._updates.push_events(sensors, arrival_s + self._latencies.commit_s)

    def receive_losses(self, sensors: Indexes, arrival_s: Floats) -> None:
        self._losses.push_events(sensors, arrival_s + self._latencies.commit_s)

    def get_next_time(self) -> float:
        if self.closed_s == math.inf:
            return min(self._updates.next_due_s, self._losses.next_due_s, self._close_by_s)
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

    def decide_check_ins(self, batch: ReportBatch, now_s: float) -> tuple[Plan, Floats]:
        """Return the plan, with the planner's sensor indexes, and when each decision is committed."""
        reports, indexes = batch.reports, self._registry.planner_indexes[batch.sensors]
        committed_s = batch.arrival_s + self._latencies.commit_s
        if len(rows := (indexes < 0).nonzero()[0]):
            indexes[rows] = self._registry.declare_sensors(self._planner, batch.sensors[rows])
            committed_s[rows] += self._latencies.commit_s  # A profile takes a commit of its own.
        reports.rows["sensor"] = indexes
        plan = self._planner.build_plan(reports, now_s, is_open=now_s < self.closed_s)
        if self._is_guarded:
            check_plan(self._planner, reports, plan, now_s)
        self._planner.apply_plan(reports, plan, now_s)
        return plan, committed_s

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
        if self._losses.next_due_s <= now_s:
            sensors, _ = self._losses.pop_due(now_s)
            self._planner.record_lost_jobs(self._registry.planner_indexes[sensors], now_s)
        if rounds.is_closing_due(self._view, now_s):
            self.closed_s = now_s
