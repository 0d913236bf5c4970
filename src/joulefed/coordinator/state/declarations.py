"""Decisions on gateway connections, gateway declarations and sensor profiles."""

from collections import Counter
from collections.abc import Iterable, Mapping
from itertools import compress

import msgspec
import numpy as np
from msgspec.structs import replace

from joulefed import __version__
from joulefed.coordinator.log.formats import GatewayEntry, SensorEntry
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import MAX_SILENCE_S, Registry, build_profile_rows
from joulefed.coordinator.state.reports import build_report_rows, get_report_order
from joulefed.learning.tensors import get_model_table
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import (
    MAX_GATEWAYS_PER_FARM,
    MAX_SENSORS_PER_FARM,
    MIN_PROTOCOL_VERSION,
    PROTOCOL_VERSION,
    CheckIn,
    CheckIns,
    Connect,
    Connected,
    Declare,
    Declared,
    ModelDeclaration,
    Rejected,
    Request,
    RoundStatus,
)
from joulefed.protocol.outcomes import ErrorCode, LabelPolicy
from joulefed.protocol.settings import ModelSettings
from joulefed.protocol.tensors import TENSOR_PROTOCOL_VERSION

UNKNOWN_KEY_ID = 0  # Stands for a label key that a restore may have forgotten.
OUTDATED_REJECTION = Rejected(
    ErrorCode.FORBIDDEN,
    f"protocol_version is below {MIN_PROTOCOL_VERSION}: a gateway before release 0.4.0 is refused, because "
    f"it can deliver a job that its sensor cannot afford; upgrade the gateway to release {__version__}",
)


class Declarations:
    """The gateway entries of one segment. The registry itself changes when the segment is applied."""

    def __init__(
        self,
        registry: Registry,
        model: ModelSettings,
        status: RoundStatus,
        revoked_serials: frozenset[str],
        restored_key_ids: Mapping[str, int],
        unknown_key_farm_ids: frozenset[str],
        now_s: float,
    ) -> None:
        self._restored_key_ids = restored_key_ids
        self._unknown_key_farm_ids = unknown_key_farm_ids
        self._revoked_serials = revoked_serials
        self._now_s = now_s
        self._registry = registry
        self._model = model
        self._status = status
        self._new_gateway_counts: Counter[str] = Counter()
        self.gateways: dict[tuple[str, str], GatewayEntry] = {}

    def _find_entry(self, sender: Identity) -> GatewayEntry | None:
        gateway = self._registry.find_gateway(sender.farm_id, sender.name)
        return self.gateways.get((sender.farm_id, sender.name), None if gateway is None else gateway.entry)

    def is_sender_outdated(self, sender: Identity, request: Request) -> bool:
        """A gateway that kept running through the replicas' upgrade sends no new `Connect`."""
        if isinstance(request, Connect):
            return request.protocol_version < MIN_PROTOCOL_VERSION
        return (entry := self._find_entry(sender)) is not None and entry.is_outdated

    def _find_replaceable_gateway(self, farm_id: str) -> str | None:
        """Return a gateway of the farm that is revoked or long silent, and that this segment leaves alone."""
        farm = self._registry.farms.get(farm_id)
        entries = [entry for entry in self.gateways.values() if entry.farm_id == farm_id]
        used_ids = {name for entry in entries for name in (entry.gateway_id, entry.replaced_gateway_id)}
        for gateway_id, gateway in farm.gateways.items() if farm else ():
            contacts_s = (self._registry.last_check_in_at_s[gateway.index], gateway.entry.declared_at_s)
            is_silent = all(at_s is None or at_s < self._now_s - MAX_SILENCE_S for at_s in contacts_s)
            if (is_silent or gateway.entry.serial in self._revoked_serials) and gateway_id not in used_ids:
                return gateway_id
        return None

    def connect_gateway(self, sender: Identity, request: Connect) -> Connected | Rejected:
        if rejection := _check_compatibility(request, self._model):
            return rejection
        entry = self._find_entry(sender)
        if entry is None:
            farm = self._registry.farms.get(sender.farm_id)
            gateway_count = self._new_gateway_counts[sender.farm_id] + (len(farm.gateways) if farm else 0)
            replaced_id = (
                self._find_replaceable_gateway(sender.farm_id)
                if gateway_count >= MAX_GATEWAYS_PER_FARM
                else None
            )
            if gateway_count >= MAX_GATEWAYS_PER_FARM and replaced_id is None:
                detail = f"farm {sender.farm_id!r} already has {MAX_GATEWAYS_PER_FARM} gateways; revoke one"
                return Rejected(ErrorCode.LIMIT_EXCEEDED, detail)
            self._new_gateway_counts[sender.farm_id] += 1
            # The ledger orders the reports of a slot by their connection numbers.
            number = farm.gateways[replaced_id].entry.connection_number if farm and replaced_id else 0
            entry = GatewayEntry(
                sender.farm_id,
                sender.name,
                number,
                -1,
                None,
                replaced_gateway_id=replaced_id,
                declared_at_s=self._now_s,
            )
        entry = replace(
            entry,
            connection_number=entry.connection_number + 1,
            sequence=-1,
            serial=sender.serial,
            protocol_version=request.protocol_version,
        )
        self.gateways[sender.farm_id, sender.name] = entry
        return Connected(entry.connection_number, self._status, tensors=get_model_table(self._model).tensors)

    def declare_gateway(self, sender: Identity, request: Declare) -> Declared | Rejected:
        entry = self._find_entry(sender)
        if entry is None or entry.connection_number != request.connection_number:
            newest_number = entry.connection_number if entry else None
            detail = f"connection_number={request.connection_number} is not the newest, {newest_number}"
            return Rejected(ErrorCode.STALE_CONNECTION, detail)
        if request.sequence > entry.sequence:
            generation, key_id = self._choose_label_key(sender.farm_id, request)
            entry = replace(
                entry,
                sequence=request.sequence,
                serial=sender.serial,
                profile=request.profile,
                label_policy=request.label_policy,
                scores=request.scores,
                validation=request.validation or entry.validation,
                models=tuple(_keep_validation(item, entry) for item in request.models),
                label_key_id=key_id,
                label_key_generation=generation,
                certificate_expiry_unix_s=sender.expiry_unix_s,
                health=request.health,
                declared_at_s=self._now_s,
            )
            if request.label_key_id not in (None, key_id):
                policy = LabelPolicy.MISSING_KEY
                models = tuple(ModelDeclaration(item.model_id, policy, item.fault) for item in entry.models)
                entry = replace(entry, label_policy=policy, scores=None, validation=None, models=models)
            self.gateways[sender.farm_id, sender.name] = entry
        key_id = entry.label_key_id
        if key_id is None and self._may_be_second_key(sender.farm_id, request):
            key_id = UNKNOWN_KEY_ID
        return Declared(self._status, None if request.label_key_id is None else key_id)

    def _may_be_second_key(self, farm_id: str, request: Declare) -> bool:
        return request.is_label_key_new and farm_id in self._unknown_key_farm_ids

    def _choose_label_key(self, farm_id: str, request: Declare) -> tuple[int, int | None]:
        """Return the generation and id of the farm's key: its first, until a successor names that one.

        A key outlives its gateways and a restore, because a replacement imports the same observations.
        """
        farm = self._registry.farms.get(farm_id)
        entries = [gateway.entry for gateway in farm.gateways.values()] if farm else []
        entries += [entry for entry in self.gateways.values() if entry.farm_id == farm_id]
        newest = max(entries, key=lambda entry: entry.label_key_generation)
        key_id = self._restored_key_ids.get(farm_id) if newest.label_key_id is None else newest.label_key_id
        if (
            request.label_key_id is not None
            and key_id in (None, request.replaced_key_id)
            and not self._may_be_second_key(farm_id, request)
        ):
            key_id = request.label_key_id
        return newest.label_key_generation + (key_id != newest.label_key_id), key_id


def _keep_validation(declaration: ModelDeclaration, entry: GatewayEntry) -> ModelDeclaration:
    previous = entry.find_model(declaration.model_id)
    if declaration.validation is not None or previous is None:
        return declaration
    return replace(declaration, validation=previous.validation)


def _check_compatibility(request: Connect, model: ModelSettings) -> Rejected | None:
    if request.protocol_version > PROTOCOL_VERSION:
        detail = f"protocol_version={request.protocol_version} exceeds the cluster's {PROTOCOL_VERSION}"
        return Rejected(ErrorCode.MALFORMED, detail)
    if request.layout != model.layout:
        detail = f"layout={request.layout} differs from the cluster's {model.layout}"
        return Rejected(ErrorCode.LAYOUT_MISMATCH, detail)
    if request.trainer not in (None, model.trainer):
        detail = f"model.trainer={request.trainer} differs from the cluster's {model.trainer}"
        return Rejected(ErrorCode.TRAINER_MISMATCH, detail)
    table = get_model_table(model)
    has_units = table.has_statistics and not table.has_absolute_statistics
    if has_units and request.protocol_version < TENSOR_PROTOCOL_VERSION:
        detail = f"the model has running statistics, so the gateway needs release {__version__}"
        return Rejected(ErrorCode.LAYOUT_MISMATCH, detail)
    return None


def declare_sensors(
    partition: Partition, requests: Iterable[tuple[Identity, CheckIns]], forgotten: set[int], now_s: float
) -> tuple[list[SensorEntry], list[int]]:
    """Return the new profiles in `requests`, and the sensors whose recorded profile they dispute.

    A profile counts exactly when the report that carries it counts. Another profile on an outdated report is
    either a delayed copy or the true one of an erased device, so the sensor must then state it again.
    That takes a new measurement, since a copy of the recorded report may be from before the erasure.
    """
    found = _collect_profiles(partition.registry, requests, forgotten)
    new = [item for item in found if item.sensor is None]
    known = [item for item in found if item.sensor is not None]
    disputed = []
    if known:
        ledger, rows = partition.ledger, build_report_rows([item.check_in for item in known])
        profiles = build_profile_rows([item.entry for item in known])
        rows["sensor"] = profiles["sensor"] = [item.sensor for item in known]
        differs = ledger.find_changed_profiles(profiles)
        has_profile = ledger.sensors.has_profile[rows["sensor"]]
        steps, is_outdated = ledger.compare_counters(rows, now_s)
        new += compress(known, ~is_outdated & np.where(has_profile, differs, steps != 0))
        disputed = rows["sensor"][is_outdated & differs & has_profile].tolist()
    return [item.entry for item in new], disputed


class _DeclaredSensor(msgspec.Struct, gc=False):
    sensor: int | None  # None for a new sensor.
    check_in: CheckIn
    entry: SensorEntry


def _collect_profiles(
    registry: Registry, requests: Iterable[tuple[Identity, CheckIns]], forgotten: set[int]
) -> list[_DeclaredSensor]:
    """Return each sensor's newest profile in `requests`. The sensors `forgotten` count as new.

    A request adds none if its gateway must first declare itself, or if its farm would exceed its limit.
    """
    found: dict[str, dict[str, _DeclaredSensor]] = {}  # By farm id and sensor id.
    added_counts: Counter[str] = Counter()
    for sender, request in requests:
        if registry.find_declared_gateway(sender) is None:
            continue
        farm_id = sender.farm_id
        known = registry.farms[farm_id].expanded_sensors
        if forgotten:
            known = {name: sensor for name, sensor in known.items() if sensor not in forgotten}
        newest = found.setdefault(farm_id, {})
        sensor_ids = {item.sensor_id for item in request.check_ins if item.profile is not None}
        added_count = len(sensor_ids.difference(known).difference(newest))
        if len(known) + added_counts[farm_id] + added_count > MAX_SENSORS_PER_FARM:
            continue
        added_counts[farm_id] += added_count
        for item in request.check_ins:
            if item.profile is not None:
                sensor_id = item.sensor_id
                order = get_report_order(item.boot_count, item.sequence)
                if sensor_id not in newest or order > newest[sensor_id].entry.report_order:
                    entry = SensorEntry(farm_id, sensor_id, order, item.profile)
                    newest[sensor_id] = _DeclaredSensor(known.get(sensor_id), item, entry)
    return [item for newest in found.values() for item in newest.values()]
