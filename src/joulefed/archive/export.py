"""Writes a running fleet as the input files of `plan` and `simulate`."""

import math
from collections import Counter
from collections.abc import Iterable
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import asdict

from joulefed.archive.reader import LoadedRound
from joulefed.archive.rounds import find_expected_sensors
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import UNDECLARED_PROFILE
from joulefed.csv_files.ids import normalize_eui
from joulefed.csv_files.writer import SpreadsheetWriter
from joulefed.errors import InputError, translate_errors
from joulefed.planner.estimates.arrivals import DEFAULT_ATTENDANCE
from joulefed.planner.estimates.history import History
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.types import Floats, Indexes
from joulefed.protocol.messages import GatewayProfile, SensorProfile
from joulefed.protocol.operator import ArchivedRound
from joulefed.protocol.sensor_energy import DAY_S
from joulefed.runtime.output_files import stage_output_file

FILE_NAMES = ("sensors.csv", "gateways.csv", "scenario.toml")
MAX_REPORT_AGE_PERIODS = 100  # Within the limit of a scenario.
_ROUND_KEYS = ("period_s", "deadline_s", "reserve_j", "batch_interval_s", "precision_bits")

Columns = dict[str, list[Any]]


class FleetExport(msgspec.Struct, frozen=True):
    round_id: int
    sensor_count: int
    gateway_count: int
    files: list[Path]


def export_fleet(loaded: LoadedRound, directory: Path) -> FleetExport:
    """Write FILE_NAMES into `directory`. They describe the fleet as it was at the end of the round."""
    archived, paths = loaded.archived, [directory / name for name in FILE_NAMES]
    scenario, id_counts = _build_scenario(loaded), Counter[str]()
    with translate_errors(OSError, directory):
        directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        sensors_path, gateways_path, scenario_path = (
            stack.enter_context(stage_output_file(path)) for path in paths
        )
        sensor_count = _write_parts(
            sensors_path, (_list_sensors(item, archived, id_counts) for item in loaded.partitions)
        )
        gateway_count = _write_parts(gateways_path, map(_list_gateways, loaded.partitions))
        scenario_path.write_bytes(msgspec.toml.encode(scenario))
    return FleetExport(archived.summary.round_id, sensor_count, gateway_count, paths)


def _write_parts(path: Path, parts: Iterable[Columns]) -> int:
    """Write `parts`, which have the same columns, as one CSV file. Return its row count."""
    row_count, writer = 0, None
    with path.open("w", encoding="utf-8", newline="") as file:
        for columns in parts:
            writer = writer or SpreadsheetWriter(file, list(columns))
            writer.write_columns(*columns.values())
            row_count += len(columns["farm_id"])
    return row_count


def _list_sensors(partition: Partition, archived: ArchivedRound, id_counts: Counter[str]) -> Columns:
    ledger, batteries = partition.ledger, partition.ledger.batteries
    expected = set(find_expected_sensors(ledger).tolist())
    names = {
        sensor: (sensor_id, farm_id)
        for farm_id, farm in partition.registry.farms.items()
        for sensor_id, sensor in sorted(farm.sensors.items())
        if sensor in expected
    }
    sensors = np.fromiter(names, np.int64)
    is_cell = batteries.is_cell[sensors]
    charge_j = np.fmax(batteries.reading_j, ledger.reports.energy_j)[sensors]
    capacity_j = np.maximum(batteries.capacity_j[sensors], charge_j).clip(1e-6)
    observed_s = batteries.observed_s[sensors]
    net_w = (batteries.change_j + batteries.job_j)[sensors] / np.where(observed_s > 1, observed_s, np.nan)
    harvest_w = np.where(is_cell, 0.0, net_w + ledger.compute_standing_power(sensors)).clip(0)
    numbers = {name: getattr(ledger.sensors, name)[sensors] for name in SensorProfile.__struct_fields__} | {
        "energy_j": charge_j,
        "storage_j": capacity_j,
        "slice_bytes": ledger.sensors.slice_bytes[sensors].clip(1),
        "harvest_j": harvest_w * archived.settings.period_s,
        "goodput_bps": ledger.reports.goodput_bps[sensors].max(axis=1),
        "cost_scale": ledger.get_cost_scales(sensors),
        "reading_bytes": _estimate_reading_bytes(ledger, sensors),
        # The cluster knows only when a service life ends, so the exported one starts on the day of the round.
        "service_life_days": np.where(
            is_cell, (batteries.remaining_life_s[sensors] / DAY_S).clip(1e-3), np.nan
        ),
        "battery_capacity_j": np.where(is_cell, capacity_j, np.nan),
        "gauge_step_percent": np.where(
            is_cell, (100 * batteries.gauge_step_j[sensors] / capacity_j).clip(0, 100), np.nan
        ),
    }
    opened = datetime.fromtimestamp(archived.summary.opened_unix_s, UTC).isoformat(timespec="seconds")
    return {
        "sensor_id": [_make_id_unique(sensor_id, id_counts) for sensor_id, _ in names.values()],
        "farm_id": [farm_id for _, farm_id in names.values()],
        **{name: list(map(_format_number, values.tolist())) for name, values in numbers.items()},
        "installed_on": [opened * has_cell for has_cell in is_cell.tolist()],
    }


def _make_id_unique(sensor_id: str, id_counts: Counter[str]) -> str:
    """A cluster's ids are unique within a farm, but those of `plan` within its file."""
    id_counts[key := normalize_eui(sensor_id)] += 1
    return sensor_id if id_counts[key] == 1 else f"{sensor_id[:56]}~{id_counts[key]}"


def _estimate_reading_bytes(ledger: Ledger, sensors: Indexes) -> Floats:
    """Return each sensor's new readings per round. One whose gateway holds none gets the median."""
    missing_bytes, raw_bytes = ledger.reports.missing_bytes[sensors], ledger.sensors.raw_bytes[sensors]
    round_counts = (ledger.reports.seen_round_number - ledger.reports.served_round_number)[sensors].clip(1)
    if not (is_partial := (missing_bytes > 0) & (missing_bytes < raw_bytes)).any():
        return raw_bytes
    new_bytes = np.where(is_partial, missing_bytes / round_counts, raw_bytes)
    new_bytes[missing_bytes >= raw_bytes] = np.median(new_bytes[is_partial])
    rounded_bytes: Floats = np.ceil(new_bytes)
    return rounded_bytes


def _format_number(value: float | None) -> str:
    if value is None or math.isnan(value):
        return ""
    return f"{value:.0f}" if value >= 1e5 else f"{value:.6g}"


def _list_gateways(partition: Partition) -> Columns:
    """Leave out a gateway that was not heard within a day of its farm's last contact, as a replaced one."""
    contact_at_s, entries = partition.ledger.gateways.contact_at_s, []
    for farm in partition.registry.farms.values():
        since_s = max(contact_at_s[item.index] for item in farm.gateways.values()) - DAY_S
        entries += [item.entry for item in farm.gateways.values() if contact_at_s[item.index] >= since_s]
    rows = [
        asdict(entry.profile or UNDECLARED_PROFILE) | (asdict(entry.health) if entry.health else {})
        for entry in entries
    ]
    return {
        "gateway_id": [entry.gateway_id for entry in entries],
        "farm_id": [entry.farm_id for entry in entries],
        **{
            name: [_format_number(row.get(name)) for row in rows]
            for name in (*GatewayProfile.__struct_fields__, "backhaul_bps", "backhaul_rtt_s")
        },
    }


def _build_scenario(loaded: LoadedRound) -> dict[str, dict[str, object]]:
    """Return the round settings, and what the planners have learned about the fleet as a whole."""
    archived, settings = loaded.archived, loaded.archived.settings
    counts = [len(find_expected_sensors(partition.ledger)) for partition in loaded.partitions]
    if not (sensor_count := sum(counts)):
        raise InputError(f"no sensor had checked in by the end of round {archived.summary.round_id}")
    learned = [_list_behaviour(partition) for partition in loaded.partitions]
    window_s, exponent, absence, dropout, age_s = (
        np.average(learned, axis=0, weights=counts).round(3).tolist()
    )
    quorums = {"quorum": settings.quorum, "min_quorum": settings.lowest_quorum}
    return {
        "round": {
            **{name: getattr(settings, name) for name in _ROUND_KEYS},
            **{name: min(quorum, sensor_count) for name, quorum in quorums.items()},
        },
        "fleet": {
            "farm_sizes": [sensor_count],  # `--sensors` replaces it.
            "wake_window_s": min(window_s, settings.period_s),
            "wake_exponent": exponent,
            "absence_probability": absence,
        },
        "sensor": {
            "dropout_probability": dropout,
            "report_age_s": [0, min(2 * age_s, MAX_REPORT_AGE_PERIODS * settings.period_s)],
            "observation_interval_s": _estimate_observation_interval(loaded),
            "gauge_bias_j": 0,
            "slice_bytes": _choose_slice_bytes(loaded),
        },
        "model": {"parameter_count": archived.model.parameter_count, "block_size": archived.model.block_size},
    }


def _list_behaviour(partition: Partition) -> list[float]:
    """Return the wake window and exponent, the absence and dropout probabilities, and the mean report age."""
    statistics = History.decode(partition.planner.export_estimates()).statistics
    quantiles_s = np.median(statistics.wake_quantiles_s or [[0.0]], axis=0)
    median_fraction = np.median(quantiles_s) / quantiles_s[-1] if quantiles_s[-1] else 0.5
    attendance = (statistics.attendance or DEFAULT_ATTENDANCE)[0]
    return [
        quantiles_s[-1],
        -math.log2(np.clip(median_fraction, 0.01, 0.9)),
        1 - attendance if attendance < DEFAULT_ATTENDANCE[0] else 0.0,
        min(max(1 - statistics.offload_success_rate, 0.0), 1.0),
        statistics.report_age_s,
    ]


def _estimate_observation_interval(loaded: LoadedRound) -> int:
    """Return the interval that explains how many plots have an observation since their last update.

    Such sensors are served first whatever they cost, so the interval changes a round's energy and delay.
    """
    round_counts, new_count = [], 0
    for ledger in (partition.ledger for partition in loaded.partitions):
        reports, sensors = ledger.reports, find_expected_sensors(ledger)
        round_counts.append((reports.seen_round_number - reports.served_round_number)[sensors].clip(0))
        new_count += int(np.sum((reports.observation_tag != reports.served_observation_tag)[sensors]))
    ages, sensor_counts = np.unique(np.concatenate(round_counts), return_counts=True)
    intervals = np.geomspace(10_000, 1, 200)  # In rounds. Of equally good ones, the longest is chosen.
    errors = np.abs(np.minimum(ages / intervals[:, None], 1) @ sensor_counts - new_count)
    return math.ceil(intervals.item(errors.argmin()) * loaded.archived.settings.period_s)


def _choose_slice_bytes(loaded: LoadedRound) -> int:
    model = loaded.archived.model
    sizes = np.concatenate([partition.ledger.sensors.slice_bytes for partition in loaded.partitions])
    return int(np.clip(np.median(sizes), 4 * model.block_size, 4 * model.parameter_count))
