"""Planning of one segment's check-ins, and conversion of the plan to decisions."""

import math
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from joulefed.coordinator.log.formats import GatewayEntry, PlanEntry
from joulefed.coordinator.log.records import Control, View
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import UNKNOWN_SENSOR, RegisteredFarm, Registry
from joulefed.coordinator.state.rounds import OVERDUE_POLL_S, is_opening_due
from joulefed.planner.batteries import write_batteries
from joulefed.planner.guard import BudgetViolationError, check_plan
from joulefed.planner.types import REPORT_DTYPE, Indexes, Plan, Records, Reports
from joulefed.protocol.decision_reasons import UNREGISTERED_DECISION
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import MAX_SENSORS_PER_FARM, CheckIn, CheckIns, Decision, Rejected
from joulefed.protocol.outcomes import DecisionReason, ErrorCode, Mode, RoundPhase

_MODES = {mode.value: mode for mode in Mode}
_REASONS = {reason.value: reason for reason in DecisionReason}
_COPIED_FIELDS = [name for name in CheckIn.__struct_fields__ if name in (REPORT_DTYPE.names or ())]

OrderT = TypeVar("OrderT", int, Indexes)


class ResolvedCheckIns(msgspec.Struct, frozen=True, gc=False):
    """A request with the planner's indexes of its gateway and its sensors."""

    message: CheckIns
    farm: RegisteredFarm
    gateway: int
    entry: GatewayEntry
    sensors: list[int]  # By check-in; may be UNKNOWN_SENSOR.


class PlannedCheckIns(NamedTuple):
    entry: PlanEntry | None
    first_check_in_count: int  # Sensors that had not yet checked in during the round.
    decisions: list[Decision]  # One per check-in, in the order of the requests.
    holds_s: dict[int, float]  # By gateway: how long it may hold the updates of all its new jobs.
    planner_error: str | None = None


def get_report_order(boot_count: OrderT, sequence: OrderT) -> OrderT:
    """Return (boot_count, sequence) as one integer with the same ordering."""
    return boot_count << 31 | sequence


def resolve_check_ins(registry: Registry, sender: Identity, request: CheckIns) -> ResolvedCheckIns | Rejected:
    """The profiles in `request` are registered already, unless they exceed the farm's limit."""
    gateway = registry.find_declared_gateway(sender)
    if gateway is None:
        return Rejected(ErrorCode.STALE_CONNECTION, "send Connect and Declare before CheckIns")
    farm = registry.farms[sender.farm_id]
    sensors = [farm.sensors.get(item.sensor_id, UNKNOWN_SENSOR) for item in request.check_ins]
    if UNKNOWN_SENSOR in sensors and any(
        item.profile is not None and item.sensor_id not in farm.sensors for item in request.check_ins
    ):
        detail = f"farm {sender.farm_id!r} would have more than {MAX_SENSORS_PER_FARM} sensors"
        return Rejected(ErrorCode.LIMIT_EXCEEDED, detail)
    return ResolvedCheckIns(request, farm, gateway.index, gateway.entry, sensors)


def plan_check_ins(
    partition: Partition, view: View, requests: Sequence[ResolvedCheckIns], now_s: float
) -> PlannedCheckIns:
    received = _build_reports(requests, view)
    _reject_unregistered(partition, requests, received.rows, now_s)
    reports, report_rows = _merge_reports(received)
    if not len(reports.rows):
        return PlannedCheckIns(None, 0, [UNREGISTERED_DECISION] * len(report_rows), {})
    exclusions = _find_exclusions(view.control, requests, reports.rows, now_s)
    is_outdated, _ = partition.planner.ledger.compare_counters(reports.rows, now_s)
    exclusions[is_outdated & (exclusions < 0)] = DecisionReason.STALE_REPORT.value
    # For the planner, an excluded sensor has nothing to train on, so no forecast counts on it either.
    reports.rows["has_labels"][exclusions >= 0] = False
    plan, planner_error = _build_plan(partition, view, reports, now_s)
    reasons = plan.decisions["reason"]
    np.copyto(reasons, exclusions, where=(exclusions >= 0) & (reasons == DecisionReason.NO_LABELS.value))
    # While a failover delays the opening, sensors poll instead of sleeping through the round.
    default_wait_s = OVERDUE_POLL_S if is_opening_due(view, now_s) else None
    decisions = [*_build_decisions(plan.decisions, requests, now_s, default_wait_s), UNREGISTERED_DECISION]
    answers = [decisions[row] for row in report_rows.tolist()]
    limits_bytes = np.append(plan.decisions["upload_limit_bytes"], 0)[report_rows]
    for index in np.flatnonzero((limits_bytes > 0) & (received.rows["missing_bytes"] > 0)).tolist():
        answers[index] = msgspec.structs.replace(answers[index], upload_limit_bytes=limits_bytes.item(index))
    first_check_in_count = int(np.count_nonzero(~partition.has_checked_in[reports.rows["sensor"]]))
    # Retention deletes whole rounds, so the log of a paused cluster would grow without bound.
    is_logged = first_check_in_count > 0 or not (view.control.is_paused and view.round.has_ended)
    return PlannedCheckIns(
        PlanEntry.pack_arrays(reports, plan) if is_logged else None,
        first_check_in_count,
        answers,
        _find_holds(plan.assignments, now_s),
        planner_error,
    )


def _reject_unregistered(
    partition: Partition, requests: Sequence[ResolvedCheckIns], rows: Records, now_s: float
) -> None:
    """Set UNKNOWN_SENSOR in the `rows` that would count, but whose sensor may have another profile."""
    known = (rows["sensor"] != UNKNOWN_SENSOR).nonzero()[0]
    is_outdated, is_reset = partition.planner.ledger.compare_counters(rows.take(known), now_s)
    lacks_profile = ~partition.planner.fleet.sensors.has_profile[rows["sensor"][known]] & ~is_outdated
    if is_reset.any():
        is_absent = [item.profile is None for request in requests for item in request.message.check_ins]
        lacks_profile |= is_reset & np.take(is_absent, known)
    rows["sensor"][known[lacks_profile]] = UNKNOWN_SENSOR


def _find_exclusions(
    control: Control, requests: Sequence[ResolvedCheckIns], rows: Records, now_s: float
) -> Indexes:
    """Return the DecisionReason for which each report in `rows` may get no job, or -1."""
    reasons = np.where(now_s - rows["age_s"] < control.restored_at_s, DecisionReason.STALE_REPORT.value, -1)
    if relays := [item.gateway for item in requests if item.entry.farm_id in control.quarantined_farm_ids]:
        reasons[np.isin(rows["gateway"], relays)] = DecisionReason.QUARANTINED.value
    return reasons


def _find_holds(jobs: Records, now_s: float) -> dict[int, float]:
    order = (-jobs["hold_until_s"]).argsort()  # The last entry of a gateway, its shortest, stays.
    return dict(
        zip(
            jobs["gateway"][order].tolist(),
            (jobs["hold_until_s"][order] - now_s).clip(0).tolist(),
            strict=True,
        )
    )


def build_report_rows(check_ins: Sequence[CheckIn]) -> Records:
    """Return REPORT_DTYPE rows whose `sensor` and `gateway` the caller fills in."""
    rows = np.zeros(len(check_ins), REPORT_DTYPE)
    for name in _COPIED_FIELDS:
        rows[name] = np.fromiter(map(attrgetter(name), check_ins), REPORT_DTYPE[name], len(check_ins))
    return rows


def _build_reports(requests: Sequence[ResolvedCheckIns], view: View) -> Reports:
    """Return one row per check-in, so a sensor may be repeated."""
    check_ins = [item for request in requests for item in request.message.check_ins]
    rows = build_report_rows(check_ins)
    rows["sensor"] = [sensor for request in requests for sensor in request.sensors]
    rows["gateway"] = [request.gateway for request in requests for _ in request.sensors]
    write_batteries(rows, [item.battery for item in check_ins], view.round.written_unix_s)
    slot_count = max((len(request.farm.gateways) for request in requests), default=0)
    columns = [[0.0] * len(rows) for _ in range(slot_count)]
    end = 0
    for request in requests:
        start, end = end, end + len(request.sensors)
        for gateway_id, gateway in request.farm.gateways.items():
            if gateway.entry.can_serve_jobs and gateway.entry.serial not in view.control.revoked_serials:
                columns[gateway.slot][start:end] = [
                    item.goodput_bps.get(gateway_id, 0.0) for item in request.message.check_ins
                ]
    return Reports(rows, np.array(columns).reshape(slot_count, len(rows)).T)


def _merge_reports(reports: Reports) -> tuple[Reports, Indexes]:
    """Return each sensor's newest report, and each check-in's row in them: -1 for an unknown sensor."""
    rows, goodput_bps = reports.rows, reports.goodput_bps
    newest_first = np.argsort(-get_report_order(rows["boot_count"], rows["sequence"]), kind="stable")
    sensors, indexes = np.unique(rows["sensor"][newest_first], return_index=True)
    newest = newest_first[indexes]
    selected = np.sort(newest[sensors != UNKNOWN_SENSOR])
    report_rows = np.full(len(rows), -1)
    report_rows[selected] = np.arange(len(selected))
    reports = Reports(rows.take(selected), goodput_bps.take(selected, axis=0))
    return reports, report_rows[newest[sensors.searchsorted(rows["sensor"])]]


def _build_plan(partition: Partition, view: View, reports: Reports, now_s: float) -> tuple[Plan, str | None]:
    """Return a plan that keeps the budget promise, and why the policy's own was rejected, if it was."""
    planner = partition.planner
    peers = [head.outlook for index, head in enumerate(view.heads) if index != partition.index]
    plan = planner.build_plan(reports, now_s, peers, is_open=view.round.phase is RoundPhase.OPEN)
    try:
        check_plan(planner, reports, plan, now_s)
    except BudgetViolationError as error:
        # A defect in a policy makes this batch sit out; it must not stop the partition.
        plan = planner.build_plan(reports, now_s, peers, is_open=False)
        check_plan(planner, reports, plan, now_s)
        return plan, str(error)
    return plan, None


def _build_decisions(
    rows: Records, requests: Sequence[ResolvedCheckIns], now_s: float, default_wait_s: float | None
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
