"""Summaries of a partition's farms and sensors for the operator. No I/O."""

import math
from collections.abc import Iterable, Iterator, Mapping, Set
from itertools import islice

import numpy as np
from msgspec.structs import asdict, replace

from joulefed.coordinator.log.records import Control, GatewaySerials, View
from joulefed.coordinator.state.batteries import (
    build_battery_statuses,
    describe_battery,
    find_mqtt_sensors,
    find_silent_sensors,
)
from joulefed.coordinator.state.catalog import list_gateway_models
from joulefed.coordinator.state.explanations import Explanation, describe_sensor, explain_sensor
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import (
    INACTIVITY_TIMEOUT_S,
    RegisteredFarm,
    RegisteredGateway,
    Registry,
)
from joulefed.csv_files.ids import list_common_spellings
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.models import get_model_index
from joulefed.protocol.operator import (
    ENERGY_BIN_EDGES_J,
    FarmStatus,
    GatewayLoad,
    SensorExplanation,
    SensorList,
    SensorQuery,
)
from joulefed.protocol.ordering import compute_natural_key
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.settings import RoundSettings

SILENT_PERIOD_COUNT = 2
MQTT_NOTE = (
    "It is an MQTT sensor: its gateway checks in for it and runs its jobs. The cluster knows neither its "
    "battery nor its last uplink; the gateway's forecast page shows the age of its readings."
)


def summarize_farms(partition: Partition, view: View, now_s: float) -> list[FarmStatus]:
    farms = describe_farms(partition, partition.registry.farms, view, now_s)
    return add_refused_gateways(farms, partition, view, now_s)


def describe_farms(
    partition: Partition, farm_ids: Iterable[str], view: View, now_s: float
) -> list[FarmStatus]:
    """Omit those of `farm_ids` that the partition lacks."""
    registry = partition.registry
    job_counts = partition.ledger.gateways.job_count
    farms = []
    for farm_id in filter(registry.farms.__contains__, farm_ids):
        farm = registry.farms[farm_id]
        indexes = [gateway.index for gateway in farm.gateways.values()]
        times_s = [time_s for index in indexes if (time_s := registry.last_check_in_at_s[index]) is not None]
        silent_s = max(now_s - max(times_s), 0.0) if times_s else None
        loads = [
            _describe_gateway(registry, item, job_counts.item(item.index), view.control, now_s)
            for item in farm.gateways.values()
        ]
        update_count = sum(registry.update_counts.get(index, 0) for index in indexes)
        is_silent = silent_s is None or silent_s > SILENT_PERIOD_COUNT * view.round.settings.period_s
        is_silent &= not all(load.is_revoked for load in loads)
        key_id = farm.get_label_key_id()
        farms.append(FarmStatus(farm_id, len(farm.sensors), update_count, silent_s, is_silent, loads, key_id))
    return farms


def add_refused_gateways(
    farms: list[FarmStatus], partition: Partition, view: View, now_s: float
) -> list[FarmStatus]:
    """Mark the gateways that are being refused as outdated. The registry may lack them, or their farms."""
    farms_by_id = {farm.farm_id: farm for farm in farms}
    for sender, refused_at_s in partition.refused_at_s.items():
        registered = partition.registry.find_gateway(sender.farm_id, sender.name)
        declared_at_s = registered.entry.declared_at_s if registered else None
        if (
            (declared_at_s is not None and declared_at_s >= refused_at_s)
            or refused_at_s < now_s - INACTIVITY_TIMEOUT_S
            or sender.serial in view.control.revoked_serials
            or compute_partition(sender.farm_id, len(view.heads)) != partition.index
        ):
            continue
        farm = farms_by_id.get(sender.farm_id) or FarmStatus(sender.farm_id, 0, 0, None, True, [])
        loads = {load.gateway_id: load for load in farm.gateways}
        loads[sender.name] = replace(
            loads.get(sender.name) or GatewayLoad(sender.name, 0, 0),
            is_outdated=True,
            last_contact_s=max(now_s - refused_at_s, 0.0),
            certificate_serial=sender.serial,
            certificate_expiry_unix_s=sender.expiry_unix_s or None,
            is_revoked=False,
        )
        farms_by_id[sender.farm_id] = replace(farm, gateways=list(loads.values()))
    return list(farms_by_id.values())


def _describe_gateway(
    registry: Registry,
    gateway: RegisteredGateway,
    job_count: int,
    control: Control,
    now_s: float,
) -> GatewayLoad:
    entry = gateway.entry
    revoked_serials = control.revoked_serials
    contacts_s = (registry.last_check_in_at_s[gateway.index], entry.declared_at_s)
    return GatewayLoad(
        entry.gateway_id,
        entry.profile.capacity if entry.profile else 0,
        job_count,
        entry.label_policy,
        entry.is_outdated and registry.is_active(gateway, revoked_serials, now_s),
        last_contact_s=min((max(now_s - at_s, 0.0) for at_s in contacts_s if at_s is not None), default=None),
        certificate_serial=entry.serial or None,
        certificate_expiry_unix_s=entry.certificate_expiry_unix_s or None,
        protocol_version=entry.protocol_version,
        is_revoked=entry.serial in revoked_serials,
        models=list_gateway_models(control, entry) if control.added_models else (),
        **(asdict(entry.health) if entry.health else {}),
    )


def count_missing_farms(farms: list[FarmStatus], view: View, restored: GatewaySerials) -> int:
    """Count the farms of `restored` that are not in `farms`, and have an unrevoked gateway."""
    return sum(
        not view.control.revoked_serials.issuperset(restored[farm_id].values())
        for farm_id in restored.keys() - {farm.farm_id for farm in farms}
    )


def count_sensors_by_budget(partition: Partition, now_s: float) -> list[int]:
    """Return the count of each bin of `ENERGY_BIN_EDGES_J`."""
    sensors = np.arange(partition.ledger.sensors.row_count)
    budgets_j = partition.ledger.get_budgets(sensors[~find_mqtt_sensors(partition, sensors)], now_s)
    counts, _ = np.histogram(budgets_j[~np.isnan(budgets_j)].clip(min=0.0), [*ENERGY_BIN_EDGES_J, math.inf])
    return [int(count) for count in counts]


def explain_sensors(
    partition: Partition,
    query: SensorQuery,
    settings: RoundSettings,
    now_s: float,
    model_names: Mapping[int, str] = {},
) -> SensorList:
    """`model_names` has the round's models by id. It is empty while the cluster has one model."""
    explanations = []
    for farm_id, farm, sensor_id in islice(
        _match_sensors(partition, query), query.offset, query.offset + query.limit
    ):
        sensor = farm.sensors[sensor_id]
        explanation = explain_sensor(partition.ledger, sensor, now_s)
        has_saved_update = partition.registry.saved_round_ids[sensor] == explanation.round_id
        is_silent = bool(find_silent_sensors(partition, np.array([sensor])).item())
        summary, notes = describe_sensor(explanation, settings.reserve_j, has_saved_update, is_silent)
        model_name = _find_model_name(partition, sensor, explanation, model_names)
        if model_name is not None:
            notes = (f"The job is for the model {model_name!r}.", *notes)
        battery = None
        is_mqtt = find_mqtt_sensors(partition, np.array([sensor])).item()
        if is_mqtt:
            notes = (*notes, MQTT_NOTE)
        elif partition.ledger.batteries.capacity_j[sensor]:
            (battery,) = build_battery_statuses(partition, np.array([sensor]), [(farm_id, sensor_id)], now_s)
            if battery.service_days_left is not None and explanation.reason == DecisionReason.LOW_ENERGY:
                summary = f"{summary} {describe_battery(battery)}"
            else:
                notes = (*notes, describe_battery(battery))
        result = SensorExplanation(
            sensor_id=sensor_id,
            farm_id=farm_id,
            round_id=explanation.round_id,
            reported_j=battery.charge_j if battery else explanation.reported_j,
            report_age_s=explanation.report_age_s,
            budget_j=explanation.budget_j,
            reserve_j=settings.reserve_j,
            local_j=explanation.local_j,
            offload_j=explanation.offload_j,
            mode=Mode(explanation.mode).name.lower(),
            reason=DecisionReason(explanation.reason).name.lower(),
            gateway_id=partition.registry.gateway_ids.get(explanation.gateway),
            has_saved_update=has_saved_update,
            cost_scale=explanation.cost_scale,
            is_silent=is_silent,
            summary=summary,
            notes=notes,
            battery=battery,
            model_name=model_name,
        )
        if is_mqtt:
            result = replace(
                result, reported_j=None, report_age_s=None, budget_j=None, local_j=None, offload_j=None
            )
        explanations.append(result)
    return SensorList(explanations)


def _find_model_name(
    partition: Partition, sensor: int, explanation: Explanation, model_names: Mapping[int, str]
) -> str | None:
    """Return the model of the sensor's job in the partition's newest round."""
    if explanation.mode == Mode.SIT_OUT or explanation.round_id != partition.ledger.round_id:
        return None
    names = {get_model_index(model_id): name for model_id, name in model_names.items()}
    return names.get(partition.ledger.jobs.model.item(sensor))


def _match_sensors(partition: Partition, query: SensorQuery) -> Iterator[tuple[str, RegisteredFarm, str]]:
    """Other spellings are looked up, because normalizing every stored id would stall the partition."""
    spellings = list_common_spellings(query.sensor_id or "")
    for farm_id, farm in partition.registry.select_farms(query.farm_id):
        sensor_ids: Set[str] = farm.sensors.keys()
        if query.sensor_id is not None:
            sensor_ids = sensor_ids & {query.sensor_id} or sensor_ids & spellings
        for sensor_id in sorted(sensor_ids, key=compute_natural_key):
            yield farm_id, farm, sensor_id
