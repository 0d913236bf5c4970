"""A sensor inventory, as `sensor import` reads it."""

from collections import Counter
from collections.abc import Collection, Iterable
from copy import copy
from pathlib import Path
from typing import Any, NamedTuple

from joulefed.csv_files.energy import (
    GAUGE_COLUMNS,
    STORAGE_COLUMNS,
    StorageChanges,
    parse_charges,
    parse_storage_changes,
    update_storage,
)
from joulefed.csv_files.observations import group_farm_rows
from joulefed.csv_files.spreadsheet import Spreadsheet, read_spreadsheet
from joulefed.protocol.sensor_energy import EnergyStorage

_BYTE_COLUMNS = dict.fromkeys(("raw_bytes", "slice_bytes"), (1, 2**31 - 1, int))
_PROFILE_COLUMNS = (
    "train_j",
    "train_s",
    "tx_power_w",
    "rx_power_w",
    "idle_power_w",
    "message_j",
    "storage_j",
)
_SETTING_COLUMNS = (*GAUGE_COLUMNS, *_PROFILE_COLUMNS, *_BYTE_COLUMNS, "wake_window_s")


class SensorRow(NamedTuple):
    sensor_id: str
    attributes: dict[str, str]  # Every cell that is not empty.
    settings: dict[str, Any]  # Fields of FileSensorConfig.
    link: dict[str, float]  # Fields of GatewayAddress.
    storage: StorageChanges


class Inventory:
    """A file of sensors, which may list many farms."""

    def __init__(self, path: Path, notes: list[str]) -> None:
        optional = ("farm_id", "plot_id", "goodput_bps", *_SETTING_COLUMNS, *STORAGE_COLUMNS)
        self._sheet = read_spreadsheet(path, ("sensor_id",), optional, keep_unknown=True, notes=notes)
        self._farm_counts = _count_farms_by_variety(self._sheet)

    def group_rows(self, farm_ids: Collection[str]) -> dict[str, list[int]]:
        """Return the row indexes of each of `farm_ids` that the file lists."""
        return group_farm_rows(self._sheet, farm_ids)

    def parse_rows(
        self, rows: list[int], known_ids: Iterable[str], known_plot_ids: Iterable[str]
    ) -> list[SensorRow]:
        sheet = copy(self._sheet)
        sheet.keep_rows(rows)
        return _parse_sheet(sheet, self._farm_counts, known_ids, known_plot_ids)


def _parse_sheet(
    sheet: Spreadsheet, farm_counts: Counter[str], known_ids: Iterable[str], known_plot_ids: Iterable[str]
) -> list[SensorRow]:
    columns = {name: sheet.get_texts(name) for name in sheet.column_names}
    if "variety" in sheet:
        columns["variety_farm_count"] = [str(farm_counts[name.casefold()]) for name in columns["variety"]]
    sensor_ids = columns["sensor_id"] = sheet.parse_ids("sensor_id", is_unique=True, known_ids=known_ids)
    if "plot_id" in sheet:
        columns["plot_id"] = sheet.parse_ids("plot_id", known_ids=known_plot_ids)
    storages = parse_storage_changes(sheet)
    # Refuses a gauge that the gateway could not convert.
    parse_charges(sheet, [update_storage(EnergyStorage(), changes) for changes in storages])
    settings = sheet.parse_filled_numbers(_SETTING_COLUMNS, limits=_BYTE_COLUMNS)
    links = sheet.parse_filled_numbers(("goodput_bps",))
    return [
        SensorRow(
            sensor_ids[row],
            {name: cells[row] for name, cells in columns.items() if cells[row]},
            settings[row],
            links[row],
            storages[row],
        )
        for row in range(sheet.row_count)
    ]


def _count_farms_by_variety(sheet: Spreadsheet) -> Counter[str]:
    farm_ids = sheet.parse_ids("farm_id") if "farm_id" in sheet else [""] * sheet.row_count
    pairs = set(zip(map(str.casefold, sheet.get_texts("variety")), farm_ids, strict=True))
    return Counter(variety for variety, _ in pairs)
