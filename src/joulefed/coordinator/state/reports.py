"""Conversion of the gateways' `CheckIns` to the ledger's arrays, without the items that are invalid.

A report can arrive twice, late, or from a gateway that has restarted since. A release in such a report could
free the charge of an offer that the gateway received afterwards. Each report therefore has a *report number*:
its connection's number, followed by its sequence on that connection. An offer records the number of the
report that it answers, and only a higher number of the same connection can release it.

An invalid release or hand-over is dropped without an error, because that only leaves the offer charged.

A decoded check-in takes ten Python objects, and a segment can have tens of thousands. Each report is
therefore packed into bytes by itself, while its objects are in the processor's cache, and they are freed
before the next report is decoded.
"""

import struct
from array import array
from collections.abc import Iterable, Mapping, Sequence
from operator import attrgetter
from typing import TypeVar

import msgspec
import numpy as np

from joulefed.coordinator.log.formats import GatewayEntry
from joulefed.coordinator.log.records import Control, View
from joulefed.coordinator.state.registry import UNKNOWN_SENSOR, RegisteredFarm, Registry
from joulefed.planner.arrays import build_records
from joulefed.planner.ledger.batteries import BatteryKind, compute_elapsed_life
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.types import (
    HAND_OVER_DTYPE,
    REPORT_DTYPE,
    SEQUENCE_BITS,
    Floats,
    Indexes,
    Mask,
    Records,
    Reports,
)
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import (
    MAX_SENSORS_PER_FARM,
    Battery,
    CheckIn,
    CheckIns,
    LostJob,
    Rejected,
    Release,
)
from joulefed.protocol.models import DEFAULT_MODEL_ID, get_model_bit, get_model_index
from joulefed.protocol.outcomes import ErrorCode, Mode

OrderT = TypeVar("OrderT", int, Indexes)


class _RowFormat:
    """A row that `struct` writes and NumPy reads. Each keyword is a field's name and its type code."""

    def __init__(self, **codes: str) -> None:
        self.pack_row = struct.Struct("<" + "".join(codes.values())).pack
        self._dtype = np.dtype([(name, "<" + code) for name, code in codes.items()])

    def unpack_rows(self, parts: Iterable[bytes]) -> Records:
        return np.frombuffer(b"".join(parts), self._dtype)


_CHECK_IN = _RowFormat(
    sensor="i",
    boot_count="i",
    sequence="i",
    energy_j="d",
    age_s="d",
    last_job_round_id="q",
    has_labels="?",
    missing_bytes="i",
    observation_tag="i",
    waited_s="d",
    poll_after_s="d",
    has_profile="?",
    has_battery="?",
    capacity_j="d",
    gauge_step_j="d",
    service_end_unix_s="d",
    service_life_s="d",
    excluded_model_bits="i",
)
_HAND_OVER = _RowFormat(
    sensor="q",
    round_id="q",
    mode="q",
    gateway="q",
    start_after_s="d",
    start_to_deadline_s="d",
    estimated_j="d",
    upload_limit_bytes="q",
    model="q",
)
_JOB_CLAIM = _RowFormat(sensor="q", round_id="q", gateway="q", report_number="q")  # A release or a lost job.
_NO_BATTERY = Battery()


class ResolvedCheckIns(msgspec.Struct, frozen=True, gc=False):
    """A report's packed rows, with the ledger's indexes of its gateway and its sensors."""

    farm: RegisteredFarm
    gateway: int
    entry: GatewayEntry
    # As in `Reports`. 0 for a report without a `sequence`, and -1 for a request of an earlier connection.
    report_number: int
    min_version: int
    check_in_count: int
    has_profile: bool
    check_ins: bytes  # `sensor` may be UNKNOWN_SENSOR.
    goodputs_bps: list["array[float]"]  # By gateway of `farm`, and then by check-in.
    hand_overs: bytes
    releases: bytes
    undelivered_jobs: bytes
    lost_jobs: bytes
    other_model_sensors: list[int]  # Those with `CheckIn.has_other_model`.
    queried_sensor_ids: tuple[str, ...]


def get_report_order(boot_count: OrderT, sequence: OrderT) -> OrderT:
    """Return (boot_count, sequence) as one integer with the same ordering."""
    return boot_count << 31 | sequence


def resolve_check_ins(registry: Registry, sender: Identity, request: CheckIns) -> ResolvedCheckIns | Rejected:
    """The profiles in `request` are registered already, unless they exceed the farm's limit."""
    gateway = registry.find_declared_gateway(sender)
    if gateway is None:
        return Rejected(ErrorCode.STALE_CONNECTION, "send Connect and Declare before CheckIns")
    farm = registry.farms[sender.farm_id]
    sensors = farm.expanded_sensors
    check_ins = request.check_ins
    declared_ids = [item.sensor_id for item in check_ins if item.profile is not None]
    if not all(map(sensors.__contains__, declared_ids)):
        detail = f"farm {sender.farm_id!r} would have more than {MAX_SENSORS_PER_FARM} sensors"
        return Rejected(ErrorCode.LIMIT_EXCEEDED, detail)
    number = 0
    if 0 < request.sequence < 2**SEQUENCE_BITS:
        is_newest = request.connection_number == gateway.entry.connection_number
        number = request.connection_number << SEQUENCE_BITS | request.sequence if is_newest else -1

    def pack_claims(items: Sequence[Release | LostJob]) -> bytes:
        if not items:
            return b""
        pack_row, index = _JOB_CLAIM.pack_row, gateway.index
        known = (item for item in items if item.sensor_id in sensors)
        return b"".join([pack_row(sensors[item.sensor_id], item.round_id, index, number) for item in known])

    hand_overs = [
        _HAND_OVER.pack_row(
            sensors[item.sensor_id],
            item.round_id,
            item.mode,
            carrier.index,
            item.start_after_s,
            item.start_to_deadline_s,
            item.estimated_j,
            item.upload_limit_bytes,
            get_model_index(item.model_id),
        )
        for item in request.hand_overs
        if item.sensor_id in sensors and (carrier := farm.gateways.get(item.gateway_id))
    ]
    return ResolvedCheckIns(
        farm,
        gateway.index,
        gateway.entry,
        number,
        request.min_version,
        len(check_ins),
        bool(declared_ids),
        _pack_check_ins(check_ins, sensors),
        [array("d", [item.goodput_bps.get(name, 0.0) for item in check_ins]) for name in farm.gateways],
        b"".join(hand_overs),
        pack_claims(request.releases),
        pack_claims(request.undelivered_jobs),
        pack_claims(request.lost_jobs),
        [sensors.get(item.sensor_id, UNKNOWN_SENSOR) for item in check_ins if item.has_other_model],
        request.queried_sensor_ids,
    )


def _pack_check_ins(check_ins: Sequence[CheckIn], sensors: Mapping[str, int]) -> bytes:
    pack_row = _CHECK_IN.pack_row
    rows = [
        pack_row(
            sensors.get(item.sensor_id, UNKNOWN_SENSOR),
            item.boot_count,
            item.sequence,
            item.energy_j,
            item.age_s,
            item.last_job_round_id,
            item.has_labels,
            item.missing_bytes,
            item.observation_tag,
            item.waited_s,
            item.poll_after_s,
            item.profile is not None,
            item.battery is not None,
            (battery := item.battery if item.battery and item.battery.capacity_j else _NO_BATTERY).capacity_j,
            battery.gauge_step_j,
            battery.service_end_unix_s,
            battery.service_life_s,
            item.excluded_model_bits,
        )
        for item in check_ins
    ]
    return b"".join(rows)


def build_reports(
    ledger: Ledger, view: View, requests: Sequence[ResolvedCheckIns], now_s: float
) -> tuple[Reports, Records, Indexes]:
    """Return the reports, a REPORT_DTYPE row per check-in, and the row in the reports that answers each.

    A sensor's check-ins share the row of its newest. That row is -1 if the sensor must send its profile.
    """
    packed = _CHECK_IN.unpack_rows(item.check_ins for item in requests)
    rows = _convert_check_ins(packed, view.round.written_unix_s)
    row_counts = [item.check_in_count for item in requests]
    rows["gateway"] = gateways = np.repeat([item.gateway for item in requests], row_counts)
    _merge_labels(ledger, view.control, rows)
    # A report with a new number was sent after the reply to the previous one. Of any other, nothing is known.
    is_new = (
        np.repeat([item.report_number for item in requests], row_counts)
        > ledger.gateways.report_number[gateways]
    )
    rows["max_delay_s"] = np.where(
        is_new, np.maximum(now_s - ledger.gateways.numbered_at_s[gateways], 0), np.inf
    )
    _reject_unregistered(ledger, rows, packed["has_profile"], now_s)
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


def _merge_labels(ledger: Ledger, control: Control, rows: Records) -> None:
    """Make `has_labels` of `rows` say whether a sensor can train any model, and not only model 0."""
    if not control.added_models:
        return
    model_bits = ledger.get_model_bits()[rows["gateway"]]
    if DEFAULT_MODEL_ID in control.active_models:
        default_bit = get_model_bit(DEFAULT_MODEL_ID)
        lacks_labels = rows["has_labels"] == 0
        rows["excluded_model_bits"] = rows["excluded_model_bits"] & ~default_bit | default_bit * lacks_labels
        model_bits |= default_bit  # A sibling of the relay may serve the job.
    rows["has_labels"] = model_bits & ~rows["excluded_model_bits"] != 0


def build_report_rows(check_ins: Sequence[CheckIn], unix_s: float = 0.0) -> Records:
    """Return REPORT_DTYPE rows whose `sensor` and `gateway` the caller fills in."""
    return _convert_check_ins(_CHECK_IN.unpack_rows([_pack_check_ins(check_ins, {})]), unix_s)


def _convert_check_ins(packed: Records, unix_s: float) -> Records:
    """Return the REPORT_DTYPE rows of `packed`. `unix_s` is the cluster's time."""
    end_unix_s = packed["service_end_unix_s"]
    kinds = np.where(packed["has_battery"], BatteryKind.ORDINARY.value, BatteryKind.UNSTATED.value)
    return build_records(
        REPORT_DTYPE,
        len(packed),
        battery_kind=np.where(end_unix_s > 0, BatteryKind.CELL.value, kinds),
        remaining_life_s=np.maximum(end_unix_s - unix_s, 0.0),
        elapsed_life_fraction=compute_elapsed_life(end_unix_s - unix_s, packed["service_life_s"]),
        **{name: packed[name] for name in packed.dtype.names or () if name in (REPORT_DTYPE.names or ())},
    )


def find_lost_sensors(ledger: Ledger, requests: Sequence[ResolvedCheckIns]) -> Indexes:
    """Return the sensors whose job of this round was reported lost.

    Any gateway of the farm may report it: the one that relays a check-in can withhold its sibling's job.
    """
    claims = _JOB_CLAIM.unpack_rows(request.lost_jobs for request in requests)
    sensors = np.unique(claims["sensor"].compress(claims["round_id"] == ledger.round_id))
    return sensors.compress(ledger.jobs.update_slots[sensors] != 0)


def _reject_unregistered(ledger: Ledger, rows: Records, has_profile: Mask, now_s: float) -> None:
    """Set UNKNOWN_SENSOR in the `rows` that would count, but whose sensor may have another profile."""
    known = (rows["sensor"] != UNKNOWN_SENSOR).nonzero()[0]
    sensors = rows["sensor"][known]
    boot_counts = ledger.reports.boot_count[sensors]
    # New firmware shows as another `boot_count`, and the gateway that got its profile may have crashed.
    has_rebooted = (boot_counts >= 0) & (boot_counts != rows["boot_count"][known])
    unregistered = known[~ledger.sensors.has_profile[sensors] | (has_rebooted & ~has_profile[known])]
    if len(unregistered):
        steps, is_outdated = ledger.compare_counters(rows.take(unregistered), now_s)
        is_outdated |= (steps == 0) & has_profile[unregistered]  # Asking again would not help.
        rows["sensor"][unregistered[~is_outdated]] = UNKNOWN_SENSOR


def _select_newest(rows: Records) -> tuple[Indexes, Indexes]:
    """Return the row of each sensor's newest report, and each row's index among those; -1 if unknown."""
    if np.diff(np.sort(rows["sensor"]), prepend=UNKNOWN_SENSOR).all():  # All are known and distinct.
        return np.arange(len(rows)), np.arange(len(rows))
    newest_first = np.argsort(-get_report_order(rows["boot_count"], rows["sequence"]), kind="stable")
    sensors, indexes = np.unique(rows["sensor"][newest_first], return_index=True)
    newest = newest_first[indexes]
    selected = np.sort(newest[sensors != UNKNOWN_SENSOR])
    report_rows = np.full(len(rows), -1)
    report_rows[selected] = np.arange(len(selected))
    return selected, report_rows[newest[sensors.searchsorted(rows["sensor"])]]


def _build_goodputs(control: Control, requests: Sequence[ResolvedCheckIns], row_count: int) -> Floats:
    """Return an array of shape (row_count, slot_count)."""
    goodputs_bps, end = np.zeros((row_count, max(len(request.goodputs_bps) for request in requests))), 0
    for request in requests:
        start, end = end, end + request.check_in_count
        for gateway, column in zip(request.farm.gateways.values(), request.goodputs_bps, strict=True):
            entry = gateway.entry
            if entry.can_serve_jobs and not entry.is_outdated and entry.serial not in control.revoked_serials:
                goodputs_bps[start:end, gateway.slot] = column
    return goodputs_bps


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
    claims = _HAND_OVER.unpack_rows(request.hand_overs for request in requests)
    is_charged = claims["round_id"] == ledger.charges.job_round_ids[claims["sensor"], -1]
    claims = claims.compress(is_charged & (claims["mode"] != Mode.SIT_OUT.value))[::-1]
    claims = claims.take(np.unique(claims["sensor"], return_index=True)[1])  # Each sensor's last.
    # A message's delay only makes either time later.
    latest_start_s = ledger.expiries.ends_at_s[-1] - claims["start_to_deadline_s"]
    rows = build_records(
        HAND_OVER_DTYPE,
        len(claims),
        wake_at_s=np.minimum(now_s + claims["start_after_s"], latest_start_s),
        is_of_earlier_round=claims["round_id"] < ledger.round_id,
        **{name: claims[name] for name in claims.dtype.names or () if name in (HAND_OVER_DTYPE.names or ())},
    )
    is_offered = ledger.find_jobs_at(rows["sensor"], rows["gateway"], rows["model"])
    is_offered &= ~ledger.find_new_offloads(rows)
    return rows.compress(is_offered | rows["is_of_earlier_round"])


def _find_releases(ledger: Ledger, requests: Sequence[ResolvedCheckIns]) -> Indexes:
    columns = _JOB_CLAIM.unpack_rows(request.releases for request in requests).view("<i8").reshape(-1, 4).T
    jobs = _JOB_CLAIM.unpack_rows(request.undelivered_jobs for request in requests)
    is_valid = ledger.find_releasable_jobs(jobs["sensor"], jobs["round_id"], jobs["gateway"])
    sensors = np.append(
        columns[0].compress(ledger.find_releasable_offers(*columns)), jobs["sensor"][is_valid]
    )
    return np.unique(sensors, return_index=True)[0]
