"""A world whose sensors and gateways come from spreadsheets. A scenario supplies what they leave out."""

import time
import zlib
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec.structs import astuple, replace

from joulefed.csv_files.energy import (
    GAUGE_COLUMNS,
    STORAGE_COLUMNS,
    parse_charges,
    parse_energy_storages,
)
from joulefed.csv_files.gateways import group_gateway_rows
from joulefed.csv_files.spreadsheet import Spreadsheet, read_spreadsheet
from joulefed.errors import InputError
from joulefed.planner.types import Floats, Indexes
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.simulation.world.devices import (
    Devices,
    Farms,
    Gateways,
    Sensors,
    compute_goodput,
    draw_gateways,
    draw_sensors,
)
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario
from joulefed.simulation.world.scenario_files import override_scenario

MIN_POSITIVE = 1e-9
MAX_COUNT = 2**31 - 1
# The (minimum, maximum) of each optional column that replaces a drawn attribute.
SENSOR_LIMITS = {
    "harvest_j": (0.0, MAX_QUANTITY),
    "storage_j": (MIN_POSITIVE, MAX_QUANTITY),
    "idle_j": (0.0, MAX_QUANTITY),
    "message_j": (0.0, MAX_QUANTITY),
    "train_j": (0.0, MAX_QUANTITY),
    "train_power_w": (MIN_POSITIVE, MAX_QUANTITY),
    "tx_power_w": (0.0, MAX_QUANTITY),
    "rx_power_w": (0.0, MAX_QUANTITY),
    "gauge_bias_j": (-MAX_QUANTITY, MAX_QUANTITY),
    "raw_bytes": (0.0, MAX_COUNT),
    "reading_bytes": (0.0, MAX_COUNT),
    "cost_scale": (MIN_POSITIVE, MAX_QUANTITY),
    "slice_bytes": (1.0, MAX_COUNT),
}
# Columns of `sensor import` that state an attribute in another unit.
EQUIVALENT_COLUMNS = {"train_s": "train_power_w", "idle_power_w": "idle_j"}
GATEWAY_LIMITS = {
    "capacity": (0.0, MAX_COUNT),
    "core_count": (1.0, 100_000),
    "job_cpu_s": (0.0, MAX_QUANTITY),
    "backhaul_bps": (MIN_POSITIVE, MAX_QUANTITY),
    "backhaul_rtt_s": (0.0, MAX_QUANTITY),
}
NO_GATEWAY_ID = ""  # Of the unreachable placeholder on a farm that the gateway file omits.


@dataclass(frozen=True, slots=True)
class ImportedFleet:
    world: World  # Its sensors are in the order of the file's rows.
    energy_j: Floats
    report_age_s: Floats
    notes: list[str]  # What was ignored or assumed.


def import_fleet(
    scenario: Scenario, sensors_path: Path, gateways_path: Path | None = None, quorum: int | None = None
) -> ImportedFleet:
    """Replace the fleet of `scenario` with the listed devices. `quorum` overrides the scenario's."""
    optional = [*SENSOR_LIMITS, "goodput_bps", "distance_m", "report_age_s", *GAUGE_COLUMNS, *STORAGE_COLUMNS]
    notes: list[str] = []
    sheet = read_spreadsheet(
        sensors_path, ["sensor_id", "farm_id"], [*optional, *EQUIVALENT_COLUMNS], notes=notes
    )
    sensor_ids = sheet.parse_ids("sensor_id", is_unique=True)
    farm_indexes: dict[str, int] = {}
    sensor_farms = np.array(
        [farm_indexes.setdefault(name, len(farm_indexes)) for name in sheet.parse_ids("farm_id")]
    )
    sizes = np.bincount(sensor_farms)
    scenario = override_scenario(scenario, quorum=quorum, farm_sizes=sizes.tolist())
    # Only the sheet says which sensors have cells. Any `reading_bytes` turns incremental uploads on.
    sensor_table = replace(scenario.sensor, cell_fraction=0.0)
    if "reading_bytes" in sheet and sensor_table.reading_bytes is None:
        sensor_table = replace(sensor_table, reading_bytes=MAX_COUNT)
    scenario = replace(scenario, sensor=sensor_table)
    sheet.note_ignored_columns()
    if gateways_path:
        gateways = _import_gateways(scenario, gateways_path, farm_indexes, notes)
    else:
        slots = range(scenario.fleet.gateways_per_farm)
        gateway_ids = [f"{farm_id}-gateway-{slot + 1}" for farm_id in farm_indexes for slot in slots]
        gateways = draw_gateways(scenario, gateway_ids, np.repeat(np.arange(len(sizes)), len(slots)))
    farms = Farms(list(farm_indexes), sizes, np.flatnonzero(gateways.slot == 0))
    # Draws are keyed by id, so that adding or sorting rows changes no other sensor's attributes.
    keys = np.array([zlib.crc32(sensor_id.encode()) for sensor_id in sensor_ids], dtype=np.int64)
    sensors = draw_sensors(scenario, sensor_ids, keys, sensor_farms, gateways)
    energy_j = _import_energy(sheet, sensors)
    _import_equivalent_columns(sheet, scenario, sensors)
    _import_links(sheet, scenario, sensors)
    has_gateway = np.array([gateways.ids[gateway] != NO_GATEWAY_ID for gateway in farms.first_gateway])
    sensors.goodput_bps[~has_gateway[sensor_farms]] = 0
    for columns in (["train_j"], ["goodput_bps", "distance_m"]):
        if not any(column in sheet for column in columns):
            notes.append(
                f"{sensors_path}: no column {' or '.join(columns)}; its values are drawn as in the scenario"
            )
    report_age_s = sheet.parse_numbers("report_age_s", default=0.0)
    return ImportedFleet(World(scenario, Devices(farms, gateways, sensors)), energy_j, report_age_s, notes)


def _import_energy(sheet: Spreadsheet, sensors: Sensors) -> Floats:
    """Apply the sheet's attributes to `sensors`, and return `energy_j`, which sets the initial charge."""
    if not (gauges := [column for column in GAUGE_COLUMNS if column in sheet]):
        raise InputError(f"{sheet.path}: no column {' or '.join(GAUGE_COLUMNS)} in the header")
    capacity_j, step_j, end_unix_s, life_s = np.zeros((4, sheet.row_count))
    if gauges == ["energy_j"] and not any(column in sheet for column in STORAGE_COLUMNS):
        energy_j = sheet.parse_numbers("energy_j")
    else:
        charges = parse_charges(sheet, parse_energy_storages(sheet))
        energy_j, capacity_j, step_j, end_unix_s, life_s = np.array(
            [(charge_j, *astuple(battery)) for charge_j, battery in charges]
        ).T
        sheet.check_cells(gauges[0], ~np.isnan(energy_j), "is missing")
    np.maximum(sensors.storage_j, energy_j, out=sensors.storage_j)
    _replace_attributes(sheet, SENSOR_LIMITS, sensors, np.arange(sheet.row_count))
    # As in a cluster, `battery_capacity_j` takes precedence over `storage_j`.
    np.copyto(sensors.storage_j, np.maximum(capacity_j, energy_j), where=capacity_j > 0)
    cells = np.flatnonzero(end_unix_s)
    sensors.install_cells(cells, (end_unix_s - life_s)[cells] - time.time(), life_s[cells], step_j[cells])
    sheet.check_cells("storage_j", energy_j <= sensors.storage_j, "is below the row's energy")
    sensors.initial_charge[:] = energy_j / sensors.storage_j
    return energy_j


def _import_equivalent_columns(sheet: Spreadsheet, scenario: Scenario, sensors: Sensors) -> None:
    """Apply the cells of EQUIVALENT_COLUMNS. `sensors.train_j` must be final."""
    train_s = sheet.parse_numbers("train_s", 0.0, MAX_QUANTITY, default=np.nan)
    idle_power_w = sheet.parse_numbers("idle_power_w", 0.0, MAX_QUANTITY, default=np.nan)
    # The duration of a pass is train_j / train_power_w, which requires train_j > 0.
    np.maximum(sensors.train_j, MIN_POSITIVE, out=sensors.train_j, where=~np.isnan(train_s))
    converted = {
        "train_s": sensors.train_j / np.maximum(train_s, MIN_POSITIVE),
        "idle_power_w": idle_power_w * scenario.round.period_s,
    }
    for column, attribute in EQUIVALENT_COLUMNS.items():
        is_empty = np.isnan(converted[column])
        is_valid = is_empty | np.isnan(sheet.parse_numbers(attribute, default=np.nan))
        sheet.check_cells(column, is_valid, f"conflicts: fill only one of {column}, {attribute}")
        np.copyto(getattr(sensors, attribute), converted[column], where=~is_empty)


def _import_links(sheet: Spreadsheet, scenario: Scenario, sensors: Sensors) -> None:
    """Apply a row's `goodput_bps`, or else its `distance_m`, to every gateway of the sensor's farm."""
    goodput_bps = sheet.parse_numbers("goodput_bps", default=np.nan)
    from_distance = compute_goodput(scenario.link, sheet.parse_numbers("distance_m", default=np.nan))
    goodput_bps = np.where(np.isnan(goodput_bps), from_distance, goodput_bps)[:, None]
    np.copyto(sensors.goodput_bps, goodput_bps, where=(sensors.goodput_bps > 0) & ~np.isnan(goodput_bps))


def _import_gateways(
    scenario: Scenario, path: Path, farm_indexes: dict[str, int], notes: list[str]
) -> Gateways:
    sheet = read_spreadsheet(path, ["gateway_id", "farm_id"], list(GATEWAY_LIMITS), notes=notes)
    rows_by_farm = group_gateway_rows(sheet, sheet.parse_ids("farm_id", known_ids=farm_indexes))
    sheet.note_ignored_columns()
    for unmatched, problem in (
        (farm_indexes.keys() - rows_by_farm.keys(), "sensors and no gateway"),
        (rows_by_farm.keys() - farm_indexes.keys(), "a gateway and no sensors"),
    ):
        if unmatched:
            notes.append(f"{path}: {len(unmatched)} farm(s) have {problem}, such as {min(unmatched)!r}")
    entries = [
        (gateway_id, farm, row)
        for farm_id, farm in farm_indexes.items()
        for gateway_id, row in rows_by_farm.get(farm_id, {NO_GATEWAY_ID: -1}).items()
    ]
    ids, farms, rows = zip(*entries, strict=True)
    gateways = draw_gateways(scenario, ids, np.array(farms))
    _replace_attributes(sheet, GATEWAY_LIMITS, gateways, np.array(rows))
    gateways.capacity[np.array(rows) < 0] = 0
    return gateways


def _replace_attributes(
    sheet: Spreadsheet, limits: dict[str, tuple[float, float]], devices: Sensors | Gateways, rows: Indexes
) -> None:
    """Overwrite the attributes of device `i` with the non-empty cells of row `rows[i]`."""
    for column, (minimum, maximum) in limits.items():
        attribute = getattr(devices, column)
        values = sheet.parse_numbers(
            column, minimum, maximum, default=np.nan, is_integer=attribute.dtype.kind == "i"
        )[rows]
        attribute[~np.isnan(values)] = values[~np.isnan(values)]
