"""Writes a running fleet as the input files of `plan` and `simulate`.

The devices are those of the newest round. What a single round shows only with much noise, such as the rate of
lost jobs and the real cost of a job, is measured over the last SAMPLED_ROUND_COUNT rounds.
"""

import math
from collections import Counter
from collections.abc import Container, Iterable
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import asdict

from joulefed.archive.reader import LoadedRound, load_round
from joulefed.archive.rounds import find_expected_sensors
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import UNDECLARED_PROFILE
from joulefed.csv_files.ids import normalize_eui
from joulefed.csv_files.spreadsheet import MAX_ID_LENGTH, ROUNDED_ID
from joulefed.csv_files.writer import SpreadsheetWriter, escape_text
from joulefed.errors import InputError, translate_errors
from joulefed.planner.estimates.history import DEFAULT_ATTENDANCE, History
from joulefed.planner.ledger.batteries import TREND_WINDOW_S
from joulefed.planner.ledger.energy import compute_full_level
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.types import Floats, Indexes
from joulefed.protocol.messages import SensorProfile
from joulefed.protocol.models import DEFAULT_MODEL_ID, ModelRole
from joulefed.protocol.operator import ArchivedRound, ClusterStatus
from joulefed.protocol.sensor_energy import DAY_S
from joulefed.runtime.output_files import stage_output_file

FILE_NAMES = ("sensors.csv", "gateways.csv", "scenario.toml")
SAMPLED_ROUND_COUNT = 12
SIGNIFICANT_SIGMA_COUNT = 3
MIN_JOB_TO_MESSAGE_RATIO = 20  # Of energy. The gauge cannot tell a cheaper job from its own messages.
MAX_REPORT_AGE_PERIODS = 100  # Within the limit of a scenario.
_ROUND_KEYS = ("period_s", "deadline_s", "reserve_j", "batch_interval_s", "precision_bits")

Columns = dict[str, list[Any]]


class FleetExport(msgspec.Struct, frozen=True):
    round_id: int
    sensor_count: int
    gateway_count: int
    files: list[Path]
    unmeasured_backhaul_count: int = 0
    missing_partitions: tuple[int, ...] = ()  # Of lost groups.


class RoundSample(NamedTuple):
    behaviour: Floats  # As `_list_behaviour` returns it, over all partitions.
    # By sensor, of all partitions.
    measured_at_s: Floats
    reading_j: Floats  # NaN if the gauge is coarse, a job may have been running, or the battery may be full.
    job_j: Floats  # `BatteryTable.job_j`.
    min_job_j: Floats  # NaN if the round's charge is not the estimate of a finished job.


async def export_fleet(client: OperatorClient, directory: Path) -> FleetExport:
    """Write FILE_NAMES into `directory`."""
    missing_partitions = await client.list_lost_partitions()
    loaded = await _load_unrevoked_farms(client, None, missing_partitions)
    archived, paths = loaded.archived, [directory / name for name in FILE_NAMES]
    if not sum(_count_sensors(loaded)):
        raise InputError(
            f"no sensor had checked in by the end of round {archived.summary.round_id}, or all are revoked"
        )
    samples = [_sample_round(loaded)]
    with suppress(InputError):  # The older rounds have no log either.
        for summary in await client.list_rounds(SAMPLED_ROUND_COUNT - 1, archived.summary.round_id):
            if summary.update_count:
                earlier = await _load_unrevoked_farms(client, summary.round_id, missing_partitions)
                # A split renumbers the sensors.
                if len(earlier.partitions) == len(loaded.partitions) and any(_count_sensors(earlier)):
                    samples.insert(0, _sample_round(earlier))
    scenario, cost_scale, id_counts = (
        _build_scenario(loaded, samples),
        estimate_cost_scale(samples),
        Counter[str](),
    )
    _add_models(scenario, await client.get_status(include_replicas=False), sum(_count_sensors(loaded)))
    with translate_errors(OSError, directory):
        directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        sensors_path, gateways_path, scenario_path = (
            stack.enter_context(stage_output_file(path)) for path in paths
        )
        sensor_count = _write_parts(
            sensors_path, (_list_sensors(item, archived, cost_scale, id_counts) for item in loaded.partitions)
        )
        gateway_parts = [_list_gateways(item, archived.revocation_round_ids) for item in loaded.partitions]
        gateway_count = _write_parts(gateways_path, gateway_parts)
        scenario_path.write_bytes(msgspec.toml.encode(scenario))
    unmeasured_count = sum(part["backhaul_bps"].count("") for part in gateway_parts)
    return FleetExport(
        archived.summary.round_id, sensor_count, gateway_count, paths, unmeasured_count, missing_partitions
    )


async def _load_unrevoked_farms(
    client: OperatorClient, round_id: int | None, missing_partitions: tuple[int, ...]
) -> LoadedRound:
    """Return the round without the reports of each farm whose gateways are now all revoked."""
    loaded = await load_round(client, round_id, missing_partitions)
    for partition in loaded.partitions:
        reports, revoked = partition.ledger.reports, loaded.archived.revocation_round_ids
        for farm in partition.registry.farms.values():
            if all(item.entry.serial in revoked for item in farm.gateways.values()):
                sensors = list(farm.sensors.values())
                reports.measured_at_s[sensors], reports.relay[sensors] = np.nan, -1
    return loaded


def _count_sensors(loaded: LoadedRound) -> list[int]:
    return [len(find_expected_sensors(partition.ledger)) for partition in loaded.partitions]


def _sample_round(loaded: LoadedRound) -> RoundSample:
    parts = []
    for ledger in (partition.ledger for partition in loaded.partitions):
        batteries, reports, jobs = ledger.batteries, ledger.reports, ledger.jobs
        is_exact = (batteries.gauge_step_j == 0) & (reports.pending_j <= jobs.charge_j + 1e-9)
        is_exact &= batteries.reading_j < compute_full_level(batteries.capacity_j)
        is_spent = np.isclose(jobs.charge_j, jobs.estimated_j * (jobs.phase == JobPhase.ACCEPTED))
        reading_j = np.where(is_exact, batteries.reading_j, np.nan)
        min_job_j = np.where(is_spent, MIN_JOB_TO_MESSAGE_RATIO * ledger.sensors.message_j, np.nan)
        parts.append([reports.measured_at_s, reading_j, batteries.job_j, min_job_j])
    behaviour = np.average(
        list(map(_list_behaviour, loaded.partitions)), axis=0, weights=_count_sensors(loaded)
    )
    return RoundSample(behaviour, *np.concatenate(parts, axis=1))


def estimate_cost_scale(samples: list[RoundSample]) -> float:
    """Return the fleet's real over the planner's estimated cost of a job; 1 if they differ only by noise.

    The planner learns each sensor's cost alone, and misses an excess that is small against the gauge's error.
    This fits all changes between consecutive readings at once, with one harvest per sensor.
    """
    # A registration shifts the sensors of the later partitions.
    comparable = [sample[1:] for sample in samples if len(sample.job_j) == len(samples[-1].job_j)]
    measured_at_s, reading_j, job_sums_j, min_job_j = np.array(comparable).swapaxes(0, 1)
    elapsed_s, loss_j = np.diff(measured_at_s[1:], axis=0), -np.diff(reading_j[1:], axis=0)
    job_j = job_sums_j[2:] - job_sums_j[1:-1] * np.exp(elapsed_s / -TREND_WINDOW_S)
    min_job_j = np.maximum(min_job_j[:-2], min_job_j[1:-1])  # An old report follows the job before the last.
    is_usable = (
        (elapsed_s > 0) & np.isfinite(loss_j) & ((job_j > min_job_j) | (np.abs(job_j) <= min_job_j / 100))
    )
    elapsed_s, loss_j, job_j = np.where(is_usable, [elapsed_s, loss_j, job_j * (job_j > min_job_j)], 0.0)
    for values in (loss_j, job_j):
        values -= elapsed_s * (values * elapsed_s).sum(axis=0) / (elapsed_s**2).sum(axis=0).clip(1e-9)
    free_count, job_squares = is_usable.sum() - is_usable.any(axis=0).sum() - 1, (job_j**2).sum()
    if free_count < SAMPLED_ROUND_COUNT or job_squares < 1e-9:
        return 1.0
    scale = float((job_j * loss_j).sum() / job_squares)
    error = math.sqrt(((loss_j - scale * job_j) ** 2).sum() / free_count / job_squares)
    return scale if min(abs(scale - 1), scale) > SIGNIFICANT_SIGMA_COUNT * error else 1.0


def _write_parts(path: Path, parts: Iterable[Columns]) -> int:
    """Write `parts`, which have the same columns, as one CSV file. Return its row count."""
    row_count, writer = 0, None
    with path.open("w", encoding="utf-8", newline="") as file:
        for columns in parts:
            writer = writer or SpreadsheetWriter(file, list(columns))
            writer.write_columns(*columns.values())
            row_count += len(columns["farm_id"])
    return row_count


def _list_sensors(
    partition: Partition, archived: ArchivedRound, cost_scale: float, id_counts: Counter[str]
) -> Columns:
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
    net_w = (batteries.change_j + cost_scale * batteries.job_j)[sensors] / np.where(
        observed_s > 1, observed_s, np.nan
    )
    harvest_w = np.where(is_cell, 0.0, net_w + ledger.compute_standing_power(sensors)).clip(0)
    numbers = {name: getattr(ledger.sensors, name)[sensors] for name in SensorProfile.__struct_fields__} | {
        "energy_j": charge_j,
        "storage_j": capacity_j,
        "slice_bytes": ledger.sensors.slice_bytes[sensors].clip(1),
        "harvest_j": harvest_w * archived.settings.period_s,
        "goodput_bps": ledger.reports.goodput_bps[sensors].max(axis=1),
        "cost_scale": cost_scale * ledger.get_cost_scales(sensors),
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
    """A cluster's ids are unique within a farm, but those of `plan` within its file.

    A gateway may also have stored an id that `Spreadsheet.get_ids` refuses. That too gets a suffix.
    """
    name = text = escape_text(sensor_id.strip())
    key = normalize_eui(text)
    while not 0 < len(name) <= MAX_ID_LENGTH or ROUNDED_ID.match(name) or id_counts[normalize_eui(name)]:
        id_counts[key] += 1
        name = f"{text[:56]}~{id_counts[key]}"
    id_counts[normalize_eui(name)] = 1
    return name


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


def _list_gateways(partition: Partition, revoked_serials: Container[str] = ()) -> Columns:
    """Leave out a gateway that was not heard within a day of its farm's last contact, as a replaced one."""
    contact_at_s, entries = partition.ledger.gateways.contact_at_s, []
    for farm in partition.registry.farms.values():
        since_s = max(contact_at_s[item.index] for item in farm.gateways.values()) - DAY_S
        entries += [item.entry for item in farm.gateways.values() if contact_at_s[item.index] >= since_s]
    entries = [entry for entry in entries if entry.serial not in revoked_serials]
    rows = [
        asdict(entry.profile or UNDECLARED_PROFILE) | (asdict(entry.health) if entry.health else {})
        for entry in entries
    ]
    for row in rows:
        if row.get("release") == "0.3.0":  # It declared an upper bound.
            del row["backhaul_bps"]
    return {
        "gateway_id": [entry.gateway_id for entry in entries],
        "farm_id": [entry.farm_id for entry in entries],
        **{
            name: [_format_number(row.get(name)) for row in rows]
            for name in ("capacity", "core_count", "job_cpu_s", "backhaul_bps", "backhaul_rtt_s")
        },
    }


def _build_scenario(loaded: LoadedRound, samples: list[RoundSample]) -> dict[str, Any]:
    """Return the round settings, and what the planners have learned about the fleet as a whole."""
    archived, settings, sensor_count = loaded.archived, loaded.archived.settings, sum(_count_sensors(loaded))
    behaviour = np.mean([sample.behaviour for sample in samples], axis=0)
    window_s, exponent, absence, dropout, age_s = behaviour.round(3).tolist()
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


def _add_models(scenario: dict[str, Any], status: ClusterStatus, sensor_count: int) -> None:
    """A scenario always has `default`, so a retired one gets the lowest quorum."""
    for model in status.list_models():
        is_retired = model.role is ModelRole.RETIRED
        if model.model_id == DEFAULT_MODEL_ID:
            scenario["round"] |= {"quorum": 1, "min_quorum": 1} if is_retired else {}
        elif not is_retired:
            table = {
                "name": model.name,
                "quorum": min(model.settings.quorum, sensor_count),
                "min_quorum": min(model.settings.lowest_quorum, sensor_count),
                "priority": model.settings.priority,
                "training_period_s": model.settings.training_period_s,
                "parameter_count": model.specification.parameter_count,
            }
            if model.trial:
                total_count = max(status.gateway_count, 1)
                table["farm_fraction"] = model.trial.estimate_farm_count(total_count) / total_count
            tables = scenario.setdefault("added_model", [])
            tables.append({key: value for key, value in table.items() if value is not None})


def _list_behaviour(partition: Partition) -> list[float]:
    """Return the wake window and exponent, the absence and dropout probabilities, and the mean report age."""
    statistics = History.decode(partition.planner.export_estimates()).statistics
    quantiles_s = np.median(statistics.wake_quantiles_s or [[0.0]], axis=0)
    median_fraction = np.median(quantiles_s) / quantiles_s[-1] if quantiles_s[-1] else 0.5
    attendance = statistics.attendance_rate
    return [
        quantiles_s[-1],
        -math.log2(np.clip(median_fraction, 0.01, 0.9)),
        1 - attendance if attendance < DEFAULT_ATTENDANCE else 0.0,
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
