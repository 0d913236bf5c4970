"""Decisions on gateway connections, gateway declarations and sensor profiles."""

from collections import Counter

from msgspec.structs import replace

from joulefed.coordinator.log.formats import GatewayEntry, SensorEntry
from joulefed.coordinator.state.check_ins import get_report_order
from joulefed.coordinator.state.registry import Registry
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import (
    MAX_GATEWAYS_PER_FARM,
    MAX_SENSORS_PER_FARM,
    CheckIns,
    Connect,
    Connected,
    Declare,
    Declared,
    Rejected,
    RoundStatus,
)
from joulefed.protocol.outcomes import ErrorCode
from joulefed.protocol.settings import ModelLayout


class Declarations:
    """The registry changes of one segment. The registry itself changes when the segment is applied."""

    def __init__(self, registry: Registry, layout: ModelLayout, status: RoundStatus) -> None:
        self._registry = registry
        self._layout = layout
        self._status = status
        self._new_gateway_counts: Counter[str] = Counter()
        self._new_sensor_counts: Counter[str] = Counter()
        self.gateways: dict[tuple[str, str], GatewayEntry] = {}
        self.sensors: dict[tuple[str, str], SensorEntry] = {}

    def _find_entry(self, sender: Identity) -> GatewayEntry | None:
        gateway = self._registry.find_gateway(sender.farm_id, sender.name)
        return self.gateways.get((sender.farm_id, sender.name), None if gateway is None else gateway.entry)

    def connect_gateway(self, sender: Identity, request: Connect) -> Connected | Rejected:
        if request.layout != self._layout:
            detail = f"layout={request.layout} differs from the cluster's {self._layout}"
            return Rejected(ErrorCode.LAYOUT_MISMATCH, detail)
        entry = self._find_entry(sender)
        if entry is None:
            farm = self._registry.farms.get(sender.farm_id)
            gateway_count = self._new_gateway_counts[sender.farm_id] + (len(farm.gateways) if farm else 0)
            if gateway_count >= MAX_GATEWAYS_PER_FARM:
                detail = f"farm {sender.farm_id!r} already has {MAX_GATEWAYS_PER_FARM} gateways"
                return Rejected(ErrorCode.LIMIT_EXCEEDED, detail)
            self._new_gateway_counts[sender.farm_id] += 1
            entry = GatewayEntry(sender.farm_id, sender.name, 0, -1, None)
        entry = replace(entry, connection_number=entry.connection_number + 1, sequence=-1)
        self.gateways[sender.farm_id, sender.name] = entry
        return Connected(entry.connection_number, self._status)

    def declare_gateway(self, sender: Identity, request: Declare) -> Declared | Rejected:
        entry = self._find_entry(sender)
        if entry is None or entry.connection_number != request.connection_number:
            detail = f"connection_number={request.connection_number} is not the gateway's newest"
            return Rejected(ErrorCode.STALE_CONNECTION, detail)
        if request.sequence > entry.sequence:
            entry = replace(entry, sequence=request.sequence, profile=request.profile)
            self.gateways[sender.farm_id, sender.name] = entry
        return Declared(self._status)

    def declare_sensors(self, farm_id: str, request: CheckIns) -> CheckIns | Rejected:
        """Record the profiles in `request`, and return the request without them."""
        known = self._registry.farms[farm_id].sensors
        declared_ids = {check_in.sensor_id for check_in in request.check_ins if check_in.profile is not None}
        new_count = sum(name not in known and (farm_id, name) not in self.sensors for name in declared_ids)
        if len(known) + self._new_sensor_counts[farm_id] + new_count > MAX_SENSORS_PER_FARM:
            detail = f"farm {farm_id!r} would have more than {MAX_SENSORS_PER_FARM} sensors"
            return Rejected(ErrorCode.LIMIT_EXCEEDED, detail)
        self._new_sensor_counts[farm_id] += new_count
        for check_in in request.check_ins:
            key, order = (
                (farm_id, check_in.sensor_id),
                get_report_order(check_in.boot_count, check_in.sequence),
            )
            sensor = known.get(check_in.sensor_id)
            stored_order = -1 if sensor is None else self._registry.profile_orders[sensor]
            newest_order = self.sensors[key].report_order if key in self.sensors else stored_order
            if check_in.profile is not None and order > newest_order:
                self.sensors[key] = SensorEntry(*key, order, check_in.profile)
        return replace(request, check_ins=[replace(check_in, profile=None) for check_in in request.check_ins])
