"""Conversion of the gateways' `CheckIns` to the ledger's arrays, without the items that are invalid.

A report can arrive twice, late, or from a gateway that has restarted since. A release in such a report could
free the charge of an offer that the gateway received afterwards. Each report therefore has a *report number*:
its connection's number, followed by its sequence on that connection. An offer records the number of the
report that it answers, and only a higher number of the same connection can release it.

An invalid release or hand-over is dropped without an error, because that only leaves the offer charged.
"""

from collections.abc import Sequence
from itertools import chain, repeat
from operator import attrgetter
from typing import TypeVar

import msgspec
import numpy as np

from joulefed.coordinator.log.formats import GatewayEntry
from joulefed.coordinator.log.records import Control, View
from joulefed.coordinator.state.registry import UNKNOWN_SENSOR, RegisteredFarm, Registry
from joulefed.planner.ledger.batteries import write_batteries
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.types import (
    HAND_OVER_DTYPE,
    REPORT_DTYPE,
    SEQUENCE_BITS,
    Floats,
    Indexes,
    Records,
    Reports,
)
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import MAX_SENSORS_PER_FARM, CheckIn, CheckIns, Rejected
from joulefed.protocol.outcomes import ErrorCode

_COPIED_FIELDS = [name for name in CheckIn.__struct_fields__ if name in (REPORT_DTYPE.names or ())]

OrderT = TypeVar("OrderT", int, Indexes)


class ResolvedCheckIns(msgspec.Struct, frozen=True, gc=False):
    """A request with the ledger's indexes of its gateway and its sensors."""

    message: CheckIns
    farm: RegisteredFarm
    gateway: int
    entry: GatewayEntry
    sensors: list[int]  # By check-in; may be UNKNOWN_SENSOR.
    # As in `Reports`. 0 if the gateway takes no offers, and -1 for a request of an earlier connection.
    report_number: int


def get_report_order(boot_count: OrderT, sequence: OrderT) -> OrderT:
    """Return (boot_count, sequence) as one integer with the same ordering."""
    return boot_count << 31 | sequence


def resolve_check_ins(registry: Registry, sender: Identity, request: CheckIns) -> ResolvedCheckIns | Rejected:
    """The profiles in `request` are registered already, unless they exceed the farm's limit."""
    gateway = registry.find_declared_gateway(sender)
    if gateway is None:
        return Rejected(ErrorCode.STALE_CONNECTION, "send Connect and Declare before CheckIns")
    farm = registry.farms[sender.farm_id]
    sensors = list(
        map(farm.sensors.get, map(attrgetter("sensor_id"), request.check_ins), repeat(UNKNOWN_SENSOR))
    )
    if UNKNOWN_SENSOR in sensors and any(
        item.profile is not None and item.sensor_id not in farm.sensors for item in request.check_ins
    ):
        detail = f"farm {sender.farm_id!r} would have more than {MAX_SENSORS_PER_FARM} sensors"
        return Rejected(ErrorCode.LIMIT_EXCEEDED, detail)
    number = 0
    if 0 < request.sequence < 2**SEQUENCE_BITS:
        is_newest = request.connection_number == gateway.entry.connection_number
        number = request.connection_number << SEQUENCE_BITS | request.sequence if is_newest else -1
    return ResolvedCheckIns(request, farm, gateway.index, gateway.entry, sensors, number)


def build_reports(
    ledger: Ledger, view: View, requests: Sequence[ResolvedCheckIns], now_s: float
) -> tuple[Reports, Records, Indexes]:
    """Return the reports, a REPORT_DTYPE row per check-in, and the row in the reports that answers each.

    A sensor's check-ins share the row of its newest. That row is -1 if the sensor must send its profile.
    """
    check_ins = list(chain.from_iterable(request.message.check_ins for request in requests))
    rows = build_report_rows(check_ins)
    rows["sensor"] = np.fromiter(
        chain.from_iterable(request.sensors for request in requests), np.int64, len(rows)
    )
    row_counts = [len(item.sensors) for item in requests]
    rows["gateway"] = gateways = np.repeat([item.gateway for item in requests], row_counts)
    # A report with a new number was sent after the reply to the previous one. Of any other, nothing is known.
    is_new = (
        np.repeat([item.report_number for item in requests], row_counts)
        > ledger.gateways.report_number[gateways]
    )
    rows["max_delay_s"] = np.where(
        is_new, np.maximum(now_s - ledger.gateways.numbered_at_s[gateways], 0), np.inf
    )
    write_batteries(rows, [item.battery for item in check_ins], view.round.written_unix_s)
    _reject_unregistered(ledger, check_ins, rows, now_s)
    selected, report_rows = _select_newest(rows)
    senders, takes_offers, report_numbers = _list_senders(ledger, view.control, requests)
    reports = Reports(
        rows.take(selected),
        _build_goodputs(view.control, requests, len(rows)).take(selected, axis=0),
        senders,
        takes_offers != 0,
        _build_hand_overs(ledger, requests, now_s),
        _find_releases(ledger, requests),
        report_numbers,
    )
    return reports, rows, report_rows


def build_report_rows(check_ins: Sequence[CheckIn]) -> Records:
    """Return REPORT_DTYPE rows whose `sensor` and `gateway` the caller fills in."""
    rows = np.zeros(len(check_ins), REPORT_DTYPE)
    for name in _COPIED_FIELDS:
        rows[name] = np.fromiter(map(attrgetter(name), check_ins), REPORT_DTYPE[name], len(check_ins))
    return rows


def find_lost_sensors(ledger: Ledger, requests: Sequence[ResolvedCheckIns]) -> Indexes:
    """Return the sensors whose job of this round was reported lost.

    Any gateway of the farm may report it: the one that relays a check-in can withhold its sibling's job.
    """
    claims = {
        request.farm.sensors[job.sensor_id]
        for request in requests
        for job in request.message.lost_jobs
        if job.round_id == ledger.round_id and job.sensor_id in request.farm.sensors
    }
    sensors = np.array(sorted(claims), np.int64)
    return sensors.compress(ledger.jobs.update_slots[sensors] != 0)


def _reject_unregistered(ledger: Ledger, check_ins: Sequence[CheckIn], rows: Records, now_s: float) -> None:
    """Set UNKNOWN_SENSOR in the `rows` that would count, but whose sensor may have another profile."""
    known = (rows["sensor"] != UNKNOWN_SENSOR).nonzero()[0]
    sensors = rows["sensor"][known]
    _, is_outdated = ledger.compare_counters(rows.take(known), now_s)
    lacks_profile, boot_counts = ~ledger.sensors.has_profile[sensors], ledger.reports.boot_count[sensors]
    # New firmware shows as another `boot_count`, and the gateway that got its profile may have crashed.
    for row in ((boot_counts >= 0) & (boot_counts != rows["boot_count"][known])).nonzero()[0].tolist():
        lacks_profile[row] |= check_ins[known[row]].profile is None
    rows["sensor"][known[lacks_profile & ~is_outdated]] = UNKNOWN_SENSOR


def _select_newest(rows: Records) -> tuple[Indexes, Indexes]:
    """Return the row of each sensor's newest report, and each row's index among those; -1 if unknown."""
    newest_first = np.argsort(-get_report_order(rows["boot_count"], rows["sequence"]), kind="stable")
    sensors, indexes = np.unique(rows["sensor"][newest_first], return_index=True)
    newest = newest_first[indexes]
    selected = np.sort(newest[sensors != UNKNOWN_SENSOR])
    report_rows = np.full(len(rows), -1)
    report_rows[selected] = np.arange(len(selected))
    return selected, report_rows[newest[sensors.searchsorted(rows["sensor"])]]


def _build_goodputs(control: Control, requests: Sequence[ResolvedCheckIns], row_count: int) -> Floats:
    """Return an array of shape (row_count, slot_count)."""
    columns = [[0.0] * row_count for _ in range(max(len(request.farm.gateways) for request in requests))]
    end = 0
    for request in requests:
        start, end = end, end + len(request.sensors)
        for gateway_id, gateway in request.farm.gateways.items() if request.sensors else ():
            if gateway.entry.can_serve_jobs and gateway.entry.serial not in control.revoked_serials:
                columns[gateway.slot][start:end] = [
                    item.goodput_bps.get(gateway_id, 0.0) for item in request.message.check_ins
                ]
    return np.array(columns, np.float64).T


def _list_senders(ledger: Ledger, control: Control, requests: Sequence[ResolvedCheckIns]) -> Indexes:
    """Return three rows: the gateways, whether each takes offers, and the number of its newest report."""
    senders = {}
    for request in sorted(requests, key=attrgetter("report_number")):
        number, recorded_number = request.report_number, ledger.gateways.report_number.item(request.gateway)
        if number == 0 or number >= recorded_number:
            takes_offers = number > 0 and request.entry.farm_id not in control.quarantined_farm_ids
            senders[request.gateway] = (request.gateway, takes_offers, max(number, recorded_number))
    return np.array(list(senders.values()), np.int64).reshape(-1, 3).T.copy()


def _build_hand_overs(ledger: Ledger, requests: Sequence[ResolvedCheckIns], now_s: float) -> Records:
    claims, charged_round_ids = {}, ledger.charges.job_round_ids[:, -1]
    for request in requests:
        for item in request.message.hand_overs:
            sensor = request.farm.sensors.get(item.sensor_id)
            gateway = request.farm.gateways.get(item.gateway_id)
            if (
                sensor is not None
                and gateway
                and item.mode
                and item.round_id == charged_round_ids.item(sensor)
            ):
                wake_at_s, is_earlier = now_s + item.start_after_s, item.round_id < ledger.round_id
                claims[sensor] = (sensor, item.mode, gateway.index, wake_at_s, item.estimated_j, is_earlier)
    rows = np.array(list(claims.values()), HAND_OVER_DTYPE)
    is_offered = ledger.find_jobs_at(rows["sensor"], rows["gateway"]) & ~ledger.find_new_offloads(rows)
    return rows.compress(is_offered | rows["is_of_earlier_round"])


def _find_releases(ledger: Ledger, requests: Sequence[ResolvedCheckIns]) -> Indexes:
    claims = [
        (sensor, item.round_id, request.gateway, request.report_number)
        for request in requests
        for item in request.message.releases
        if (sensor := request.farm.sensors.get(item.sensor_id)) is not None
    ]
    columns = np.fromiter(chain.from_iterable(claims), np.int64).reshape(-1, 4).T
    return np.unique(columns[0].compress(ledger.find_releasable_offers(*columns)))
