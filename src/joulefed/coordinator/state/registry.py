"""The mapping from a partition's farm, gateway and sensor ids to the planner's dense indexes."""

import math
import struct
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property, lru_cache
from itertools import groupby
from operator import attrgetter

import msgspec
import numpy as np
from msgspec.structs import astuple

from joulefed.coordinator.log.formats import GatewayEntry, SensorEntry
from joulefed.coordinator.log.records import Control
from joulefed.planner.types import GATEWAY_DTYPE, SENSOR_DTYPE, Records
from joulefed.protocol.cohorts import compute_farm_position
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import GatewayProfile, SensorProfile

UNKNOWN_SENSOR = -1
MAX_SILENCE_S = 30 * 86400.0  # A device that is silent for longer no longer counts towards its farm's limits.
INACTIVITY_TIMEOUT_S = 86400.0
UNDECLARED_PROFILE = GatewayProfile(capacity=0, core_count=1, job_cpu_s=0.0)
MAX_ENCODED_SENSOR_COUNT = 1000

_pack_profile = struct.Struct(f"<16x{len(SensorProfile.__struct_fields__)}d").pack  # As SENSOR_DTYPE.
_SENSORS_DECODER = msgspec.msgpack.Decoder(dict[str, int])
_decode_sensors = lru_cache(maxsize=1)(_SENSORS_DECODER.decode)


class RegisteredGateway(msgspec.Struct):
    index: int
    slot: int
    entry: GatewayEntry


class RegisteredFarm(msgspec.Struct, dict=True):
    index: int
    gateways: dict[str, RegisteredGateway] = msgspec.field(default_factory=dict)
    # A dict takes 120 bytes a sensor, and its encoding a tenth. Only an owner needs the dict in every round.
    stored_sensors: dict[str, int] | bytes = msgspec.field(default_factory=dict, name="sensors")

    @property
    def sensors(self) -> Mapping[str, int]:
        stored: dict[str, int] | bytes = vars(self).get("expanded_sensors", self.stored_sensors)
        return _decode_sensors(stored) if isinstance(stored, bytes) else stored

    @cached_property
    def expanded_sensors(self) -> dict[str, int]:
        """`sensors`, which then stay decoded."""
        stored = self.stored_sensors
        return _SENSORS_DECODER.decode(stored) if isinstance(stored, bytes) else stored

    def store_sensors(self, sensors: dict[str, int]) -> None:
        is_small = 0 < len(sensors) <= MAX_ENCODED_SENSOR_COUNT
        # The copy frees the spare capacity of the encoder's buffer.
        self.stored_sensors = bytes(memoryview(msgspec.msgpack.encode(sensors))) if is_small else sensors
        if "expanded_sensors" in vars(self):
            self.expanded_sensors = sensors

    def get_label_key_id(self) -> int | None:
        entries = (gateway.entry for gateway in self.gateways.values())
        return max(entries, key=lambda entry: entry.label_key_generation).label_key_id


class Registry(msgspec.Struct, dict=True):
    """Gateway and sensor ids are unique within a farm, so no farm can name another's devices."""

    farms: dict[str, RegisteredFarm] = msgspec.field(default_factory=dict)
    last_check_in_at_s: list[float | None] = msgspec.field(default_factory=list)  # By gateway.
    update_counts: dict[int, int] = msgspec.field(default_factory=dict)  # By gateway, in the last round.
    saved_round_ids: list[int] = msgspec.field(default_factory=list)  # By sensor; -1 without an update.
    free_sensors: list[int] = msgspec.field(default_factory=list)  # Indexes of forgotten sensors.

    @property
    def gateway_count(self) -> int:
        return len(self.last_check_in_at_s)

    @property
    def sensor_index_count(self) -> int:
        return len(self.saved_round_ids)

    @property
    def sensor_count(self) -> int:
        return len(self.saved_round_ids) - len(self.free_sensors)

    @cached_property
    def gateway_ids(self) -> dict[int, str]:
        return {item.index: name for farm in self.farms.values() for name, item in farm.gateways.items()}

    @cached_property
    def outdated_gateways(self) -> list[int]:
        gateways = (gateway for farm in self.farms.values() for gateway in farm.gateways.values())
        return [gateway.index for gateway in gateways if gateway.entry.is_outdated]

    @cached_property
    def sensor_ids(self) -> list[str]:
        """By index. Only an owner that makes offers needs them."""
        names = [""] * self.sensor_index_count
        for farm in self.farms.values():
            for name, sensor in farm.expanded_sensors.items():
                names[sensor] = name
        return names

    def compact_sensors(self) -> None:
        """Encode the small farms' ids. Free `expanded_sensors`, unless `sensor_ids` shares the strings."""
        for farm in self.farms.values():
            if isinstance(farm.stored_sensors, dict):
                farm.store_sensors(farm.stored_sensors)
            if "sensor_ids" not in vars(self):
                vars(farm).pop("expanded_sensors", None)

    def pop_changed_gateways(self, lists_all: bool) -> list[RegisteredGateway]:
        """Return the gateways that were registered since the last call, or all of them."""
        changed = vars(self).get("_changed_gateways")
        vars(self)["_changed_gateways"] = {}
        if changed is None or lists_all:
            return [gateway for farm in self.farms.values() for gateway in farm.gateways.values()]
        return list(changed.values())

    def list_excluded_gateways(self, control: Control) -> list[int]:
        """Return the gateways that are revoked, or whose farm is in quarantine."""
        farms = self.farms.items() if control.revoked_serials or control.quarantined_farm_ids else ()
        return [
            gateway.index
            for farm_id, farm in farms
            for gateway in farm.gateways.values()
            if gateway.entry.serial in control.revoked_serials or farm_id in control.quarantined_farm_ids
        ]

    def is_active(self, gateway: RegisteredGateway, revoked_serials: frozenset[str], now_s: float) -> bool:
        heard_at_s = self.last_check_in_at_s[gateway.index]
        is_silent = heard_at_s is not None and heard_at_s < now_s - INACTIVITY_TIMEOUT_S
        return not is_silent and gateway.entry.serial not in revoked_serials

    def list_active_gateways(self, revoked_serials: frozenset[str], now_s: float) -> list[RegisteredGateway]:
        gateways = (gateway for farm in self.farms.values() for gateway in farm.gateways.values())
        return [gateway for gateway in gateways if self.is_active(gateway, revoked_serials, now_s)]

    def select_farms(self, farm_id: str | None) -> Iterable[tuple[str, RegisteredFarm]]:
        """Return the id and the entry of `farm_id`, if it is registered; with None, of every farm."""
        if farm_id is None:
            return self.farms.items()
        return [(farm_id, self.farms[farm_id])] if farm_id in self.farms else []

    def find_gateway(self, farm_id: str, gateway_id: str) -> RegisteredGateway | None:
        farm = self.farms.get(farm_id)
        return None if farm is None else farm.gateways.get(gateway_id)

    def find_declared_gateway(self, sender: Identity) -> RegisteredGateway | None:
        """Return the gateway of `sender`, unless it is undeclared, outdated or has a replaced label key."""
        gateway = self.find_gateway(sender.farm_id, sender.name)
        if gateway is None or gateway.entry.profile is None or gateway.entry.is_outdated:
            return None
        farm_key_id = self.farms[sender.farm_id].get_label_key_id()
        return gateway if gateway.entry.label_key_id in (None, farm_key_id) else None

    def record_check_in(self, sender: Identity, now_s: float) -> None:
        """Record a check-in that no segment holds. A failover may forget it."""
        if gateway := self.find_gateway(sender.farm_id, sender.name):
            self.last_check_in_at_s[gateway.index] = now_s

    def register_gateways(self, entries: Sequence[GatewayEntry]) -> Records:
        """Insert or update `entries`, and return their GATEWAY_DTYPE rows."""
        vars(self).pop("gateway_ids", None)
        vars(self).pop("outdated_gateways", None)
        rows = []
        for entry in entries:
            farm = self.farms.setdefault(entry.farm_id, RegisteredFarm(len(self.farms)))
            if entry.replaced_gateway_id and entry.gateway_id not in farm.gateways:
                farm.gateways[entry.gateway_id] = farm.gateways.pop(entry.replaced_gateway_id)
                self.last_check_in_at_s[farm.gateways[entry.gateway_id].index] = None
            if entry.gateway_id not in farm.gateways:
                farm.gateways[entry.gateway_id] = RegisteredGateway(
                    self.gateway_count, len(farm.gateways), entry
                )
                self.last_check_in_at_s.append(None)
            gateway = farm.gateways[entry.gateway_id]
            gateway.entry = entry
            vars(self).get("_changed_gateways", {})[gateway.index] = gateway
            profile = entry.profile or UNDECLARED_PROFILE
            backhaul_bps = entry.health.backhaul_bps if entry.health else None
            # A gateway of release 0.4.0 declares no sensors, and takes part in every round.
            position = compute_farm_position(entry.farm_id) if profile.sensor_count else math.nan
            rows.append(
                (gateway.index, farm.index, gateway.slot, *astuple(profile), backhaul_bps or 0, position)
            )
        return np.array(rows, GATEWAY_DTYPE)

    def forget_sensors(self, sensors: Sequence[int]) -> None:
        forgotten = set(sensors)
        for farm in self.farms.values():
            if not forgotten.isdisjoint(farm.sensors.values()):
                farm.store_sensors(
                    {name: index for name, index in farm.sensors.items() if index not in forgotten}
                )
        for sensor in sensors:
            self.saved_round_ids[sensor] = -1
        self.free_sensors += sensors

    def register_sensors(self, entries: Sequence[SensorEntry]) -> Records:
        """Insert or update `entries`, and return their SENSOR_DTYPE rows."""
        rows, sensors, names = build_profile_rows(entries), [], vars(self).get("sensor_ids")
        for farm_id, farm_entries in groupby(entries, attrgetter("farm_id")):
            farm = self.farms[farm_id]
            indexes = farm.stored_sensors = farm.expanded_sensors  # Until `compact_sensors`.
            for entry in farm_entries:
                if self.free_sensors and entry.sensor_id not in indexes:
                    indexes[entry.sensor_id] = self.free_sensors.pop()
                sensors.append(sensor := indexes.setdefault(entry.sensor_id, len(self.saved_round_ids)))
                if sensor == len(self.saved_round_ids):
                    self.saved_round_ids.append(-1)
                if names is not None:
                    names[sensor : sensor + 1] = [entry.sensor_id]
        rows["sensor"], rows["farm"] = sensors, [self.farms[entry.farm_id].index for entry in entries]
        return rows


def build_profile_rows(entries: Sequence[SensorEntry]) -> Records:
    """Return SENSOR_DTYPE rows whose `sensor` and `farm` the caller fills in."""
    packed = bytearray().join([_pack_profile(*astuple(entry.profile)) for entry in entries])
    return np.frombuffer(packed, SENSOR_DTYPE)


class _FormerFields(msgspec.Struct):
    profile_orders: list[int] = []  # Until release 0.2.0: by sensor, the counters of its profile's report.
    updated_sensors: set[int] = set()  # Release 0.1.0, instead of `saved_round_ids`.


def decode_registry(data: bytes, round_id: int) -> tuple[Registry, list[int]]:
    """Return the registry in the checkpoint of `round_id`, and its `profile_orders` if it has any."""
    registry = msgspec.msgpack.decode(data, type=Registry)
    registry.compact_sensors()
    former = msgspec.msgpack.decode(data, type=_FormerFields)
    if not registry.saved_round_ids:
        sensors = range(len(former.profile_orders))
        registry.saved_round_ids = [round_id if i in former.updated_sensors else -1 for i in sensors]
    return registry, former.profile_orders
