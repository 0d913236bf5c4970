"""Planning of one segment's check-ins, and conversion of the plan to decisions."""

import math
from collections.abc import Sequence
from typing import NamedTuple, TypeVar

import numpy as np
import structlog

from joulefed.coordinator.log.formats import PlanEntry
from joulefed.coordinator.log.records import View
from joulefed.coordinator.state.packing import PackedCheckIns
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import UNKNOWN_SENSOR
from joulefed.coordinator.state.rounds import OVERDUE_POLL_S, is_opening_due
from joulefed.planner.guard import BudgetViolationError, check_plan
from joulefed.planner.types import REPORT_DTYPE, Indexes, Plan, Records, Reports
from joulefed.protocol.messages import Decision
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase

_UNREGISTERED = Decision(Mode.SIT_OUT, DecisionReason.UNREGISTERED, wait_s=0.0)
_MODES = {mode.value: mode for mode in Mode}
_REASONS = {reason.value: reason for reason in DecisionReason}

OrderT = TypeVar("OrderT", int, Indexes)

logger = structlog.get_logger()


class PlannedCheckIns(NamedTuple):
    entry: PlanEntry | None
    first_check_in_count: int  # Sensors that had not yet checked in during the round.
    decisions: list[Decision]  # One per check-in, in the order of the requests.


def get_report_order(boot_count: OrderT, sequence: OrderT) -> OrderT:
    """Return (boot_count, sequence) as one integer with the same ordering."""
    return boot_count << 31 | sequence


def plan_check_ins(
    partition: Partition, view: View, requests: Sequence[PackedCheckIns], now_s: float
) -> PlannedCheckIns:
    reports, report_rows = _merge_reports(requests)
    if not len(reports.rows):
        return PlannedCheckIns(None, 0, [_UNREGISTERED] * len(report_rows))
    plan = _build_plan(partition, view, reports, now_s)
    # While a failover delays the opening, sensors poll instead of sleeping through the round.
    default_wait_s = OVERDUE_POLL_S if is_opening_due(view, now_s) else None
    decisions = [*_build_decisions(plan.decisions, requests, now_s, default_wait_s), _UNREGISTERED]
    return PlannedCheckIns(
        PlanEntry.pack_arrays(reports, plan),
        int(np.count_nonzero(~partition.has_checked_in[reports.rows["sensor"]])),
        [decisions[row] for row in report_rows.tolist()],
    )


def _merge_reports(requests: Sequence[PackedCheckIns]) -> tuple[Reports, Indexes]:
    """Return each sensor's newest report, and each check-in's row in them: -1 for an unknown sensor."""
    rows = np.frombuffer(b"".join([request.reports for request in requests]), REPORT_DTYPE)
    goodput_bps = np.empty((len(rows), max((len(request.farm.gateways) for request in requests), default=0)))
    for slot in range(goodput_bps.shape[1]):
        parts = [request.goodput_bps.get(slot) or bytes(8 * request.check_in_count) for request in requests]
        goodput_bps[:, slot] = np.frombuffer(b"".join(parts))
    newest_first = np.argsort(-get_report_order(rows["boot_count"], rows["sequence"]), kind="stable")
    sensors, indexes = np.unique(rows["sensor"][newest_first], return_index=True)
    newest = newest_first[indexes]
    selected = np.sort(newest[sensors != UNKNOWN_SENSOR])
    report_rows = np.full(len(rows), -1)
    report_rows[selected] = np.arange(len(selected))
    reports = Reports(rows.take(selected), goodput_bps.take(selected, axis=0))
    return reports, report_rows[newest[sensors.searchsorted(rows["sensor"])]]


def _build_plan(partition: Partition, view: View, reports: Reports, now_s: float) -> Plan:
    planner = partition.planner
    peers = [head.outlook for index, head in enumerate(view.heads) if index != partition.index]
    plan = planner.build_plan(reports, now_s, peers, is_open=view.round.phase is RoundPhase.OPEN)
    try:
        check_plan(planner, reports, plan, now_s)
    except BudgetViolationError as error:
        # A defect in a policy makes this batch sit out; it must not stop the partition.
        logger.error("plan_rejected", cause=str(error))
        plan = planner.build_plan(reports, now_s, peers, is_open=False)
        check_plan(planner, reports, plan, now_s)
    return plan


def _build_decisions(
    rows: Records, requests: Sequence[PackedCheckIns], now_s: float, default_wait_s: float | None
) -> list[Decision]:
    gateway_ids: dict[int, str] = {}
    for request in requests:
        gateway_ids |= request.farm.get_gateway_ids()
    waits_s = np.maximum(rows["wake_at_s"] - now_s, 0.0).tolist()
    columns = (
        [_MODES[mode] for mode in rows["mode"].tolist()],
        [_REASONS[reason] for reason in rows["reason"].tolist()],
        map(gateway_ids.get, rows["gateway"].tolist()),
        rows["estimated_j"].tolist(),
        rows["budget_j"].tolist(),
        [wait_s if wait_s < math.inf else default_wait_s for wait_s in waits_s],
    )
    return list(map(Decision, *columns))
