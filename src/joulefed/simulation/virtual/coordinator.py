"""The coordinator of the virtual-time runner. It is the planner's only source of information."""

import math

import numpy as np

from joulefed.planner.guard import check_plan
from joulefed.planner.planner import Planner
from joulefed.planner.quorum import choose_quorum
from joulefed.planner.types import Plan, Reports, RoundSpec
from joulefed.protocol.outcomes import PolicyName
from joulefed.protocol.settings import RoundSettings
from joulefed.simulation.scenario import CoordinatorTable
from joulefed.simulation.virtual.timeline import Process, Timeline


class VirtualRound:
    """One round, which opens at the timeline's current time and closes at its quorum or its deadline."""

    def __init__(
        self,
        planner: Planner,
        round_id: int,
        settings: RoundSettings,
        latencies: CoordinatorTable,
        timeline: Timeline,
    ) -> None:
        self._planner = planner
        self._timeline = timeline
        self._publish_s = latencies.publish_s
        self._is_guarded = settings.policy is not PolicyName.GREEDY
        self.opened_s = timeline.now_s
        self.quorum = choose_quorum(settings, [planner.get_outlook(self.opened_s)])
        self.closed_s = math.inf
        self.published_s: float | None = None
        self.has_ended = False
        self.accepted_sensors: list[int] = []
        self._recorded_count = 0
        self._lost_sensors: list[int] = []
        planner.open_round(RoundSpec(round_id, self.opened_s, self.quorum, settings))
        timeline.start_process(self.opened_s + settings.close_after_s, self._close_round())

    def decide_check_ins(self, reports: Reports) -> Plan:
        now_s = self._timeline.now_s
        plan = self._planner.build_plan(reports, now_s, is_open=now_s < self.closed_s)
        if self._is_guarded:
            check_plan(self._planner, reports, plan, now_s)
        self._planner.apply_plan(reports, plan, now_s)
        return plan

    def commit_batch(self, sensors: list[int]) -> None:
        """Accept the updates of `sensors`, unless the round has closed."""
        if self._timeline.now_s < self.closed_s:
            self.accepted_sensors += sensors
            if len(self.accepted_sensors) >= self.quorum:
                self._timeline.start_process(self._timeline.now_s, self._close_round())

    def report_lost_job(self, sensor: int) -> None:
        if self._timeline.now_s < self.closed_s:
            self._lost_sensors.append(sensor)

    def record_results(self) -> None:
        """Tell the planner of the updates and losses since the last call."""
        if sensors := self.accepted_sensors[self._recorded_count :]:
            self._planner.record_updates(np.array(sensors), self._timeline.now_s)
            self._recorded_count = len(self.accepted_sensors)
        if self._lost_sensors:
            self._planner.record_lost_jobs(np.array(self._lost_sensors), self._timeline.now_s)
            self._lost_sensors.clear()

    def end_round(self) -> None:
        """Publish or abandon the closed round, unless it has ended."""
        if not self.has_ended:
            self.has_ended = True
            if len(self.accepted_sensors) >= self.quorum:
                self.published_s = self._timeline.now_s
            self._planner.end_round(self.published_s is not None, self.closed_s)

    def _close_round(self) -> Process:
        if self.closed_s == math.inf:
            self.closed_s = self._timeline.now_s
            self.record_results()
            yield self.closed_s + self._publish_s
            self.end_round()
