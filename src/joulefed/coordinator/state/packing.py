"""Conversion of one request's check-ins to rows of the planner's arrays."""

import struct
from array import array

import msgspec

from joulefed.coordinator.state.registry import UNKNOWN_SENSOR, RegisteredFarm, Registry
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import CheckIns, LostJob

_pack_report = struct.Struct("<qqqqddqq").pack  # One row of REPORT_DTYPE.


class PackedCheckIns(msgspec.Struct, frozen=True, gc=False):
    farm: RegisteredFarm
    gateway: int
    check_in_count: int
    has_unknown_sensor: bool
    reports: bytes  # REPORT_DTYPE (check_in_count,); `sensor` may be UNKNOWN_SENSOR.
    goodput_bps: dict[int, bytes]  # By the slot of each declared gateway: float64 (check_in_count,).
    lost_jobs: tuple[LostJob, ...]


def pack_check_ins(registry: Registry, sender: Identity, request: CheckIns) -> PackedCheckIns | None:
    """Return None if `sender` has never connected, or if `request` has a profile to register first.

    The result stays valid while the registry grows, because no index ever changes.
    """
    relay = registry.find_gateway(sender.farm_id, sender.name)
    if relay is None:
        return None
    farm, check_ins = registry.farms[sender.farm_id], request.check_ins
    sensors = [farm.sensors.get(item.sensor_id, UNKNOWN_SENSOR) for item in check_ins if item.profile is None]
    if len(sensors) < len(check_ins):
        return None
    reports = [
        _pack_report(
            sensor,
            relay.index,
            item.boot_count,
            item.sequence,
            item.energy_j,
            item.age_s,
            item.last_job_round_id,
            item.has_labels,
        )
        for sensor, item in zip(sensors, check_ins, strict=True)
    ]
    goodput_bps = {
        gateway.slot: array("d", [item.goodput_bps.get(gateway_id, 0.0) for item in check_ins]).tobytes()
        for gateway_id, gateway in farm.gateways.items()
        if gateway.entry.profile is not None
    }
    return PackedCheckIns(
        farm,
        relay.index,
        len(sensors),
        UNKNOWN_SENSOR in sensors,
        b"".join(reports),
        goodput_bps,
        request.lost_jobs,
    )
