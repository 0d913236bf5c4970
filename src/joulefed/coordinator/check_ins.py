"""Conversion of check-ins to the planner's arrays, and of its plan to decisions."""

import math

import numpy as np
import structlog

from joulefed.coordinator.formats import PlanEntry
from joulefed.coordinator.partition import Partition
from joulefed.coordinator.records import View
from joulefed.coordinator.registry import Farm
from joulefed.coordinator.rounds import OVERDUE_POLL_S, is_opening_due
from joulefed.planner.guard import BudgetViolationError, check_plan
from joulefed.planner.types import REPORT_DTYPE, Reports
from joulefed.protocol.messages import CheckIn, Decision
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase

_UNREGISTERED = Decision(Mode.SIT_OUT, DecisionReason.UNREGISTERED, wait_s=0.0)
_MODES = {mode.value: mode for mode in Mode}
_REASONS = {reason.value: reason for reason in DecisionReason}
_DECISION_FIELDS = ["mode", "reason", "gateway", "estimated_j", "budget_j", "wake_at_s"]

logger = structlog.get_logger()


def get_report_order(check_in: CheckIn) -> int:
    """Return (boot_count, sequence) as one integer with the same ordering."""
    return check_in.boot_count << 31 | check_in.sequence


class CheckInBatch:
    """The check-ins of one segment, with the newest report of each sensor."""

    def __init__(self, partition: Partition, view: View, now_s: float) -> None:
        self._partition = partition
        self._view = view
        self._now_s = now_s
        self._reports: dict[int, tuple[CheckIn, Farm, int]] = {}
        self._decisions: dict[int, tuple[int, int, int, float, float, float]] = {}
        # While a failover delays the opening, sensors poll instead of sleeping through the round.
        self._default_wait_s = OVERDUE_POLL_S if is_opening_due(view, now_s) else None

    def add_check_ins(self, farm: Farm, gateway: int, check_ins: list[CheckIn]) -> None:
        for check_in in check_ins:
            sensor = farm.sensors.get(check_in.sensor_id)
            if sensor is not None:
                earlier = self._reports.get(sensor)
                if earlier is None or get_report_order(check_in) > get_report_order(earlier[0]):
                    self._reports[sensor] = (check_in, farm, gateway)

    def count_first_check_ins(self) -> int:
        return len(set(self._reports) - self._partition.checked_in)

    def build_plan(self) -> PlanEntry | None:
        if not self._reports:
            return None
        planner, now_s = self._partition.planner, self._now_s
        reports = self._build_reports()
        peers = [
            head.outlook for index, head in enumerate(self._view.heads) if index != self._partition.index
        ]
        plan = planner.build_plan(reports, now_s, peers, is_open=self._view.round.phase is RoundPhase.OPEN)
        try:
            check_plan(planner, reports, plan, now_s)
        except BudgetViolationError as error:
            # A defect in a policy makes this batch sit out; it must not stop the partition.
            logger.error("plan_rejected", cause=str(error))
            plan = planner.build_plan(reports, now_s, peers, is_open=False)
            check_plan(planner, reports, plan, now_s)
        self._decisions = dict(zip(self._reports, plan.decisions[_DECISION_FIELDS].tolist(), strict=True))
        return PlanEntry.pack_arrays(reports, plan)

    def _build_reports(self) -> Reports:
        slot_count = max(len(farm.gateways) for _, farm, _ in self._reports.values())
        goodput_bps = [0.0] * (len(self._reports) * slot_count)
        rows: list[tuple[float, ...]] = []
        for sensor, (check_in, farm, relay) in self._reports.items():
            for gateway_id, rate_bps in check_in.goodput_bps.items():
                gateway = farm.gateways.get(gateway_id)
                if gateway is not None and gateway.entry.profile is not None:
                    goodput_bps[len(rows) * slot_count + gateway.slot] = rate_bps
            rows.append(
                (
                    sensor,
                    relay,
                    check_in.boot_count,
                    check_in.sequence,
                    check_in.energy_j,
                    check_in.age_s,
                    check_in.last_job_round_id,
                    check_in.has_labels,
                )
            )
        return Reports(
            np.array(rows, REPORT_DTYPE), np.array(goodput_bps, np.float64).reshape(-1, slot_count)
        )

    def get_decisions(self, farm: Farm, check_ins: list[CheckIn]) -> list[Decision]:
        """Return the answers to `check_ins`, which were added before `build_plan`."""
        gateway_ids = farm.get_gateway_ids()
        decisions = []
        for check_in in check_ins:
            sensor = farm.sensors.get(check_in.sensor_id)
            if sensor is None:
                decisions.append(_UNREGISTERED)
                continue
            mode, reason, gateway, estimated_j, budget_j, wake_at_s = self._decisions[sensor]
            wait_s = max(wake_at_s - self._now_s, 0.0) if wake_at_s < math.inf else self._default_wait_s
            decisions.append(
                Decision(
                    _MODES[mode], _REASONS[reason], gateway_ids.get(gateway), estimated_j, budget_j, wait_s
                )
            )
        return decisions
