"""The columns of a sensor inventory that describe a battery or capacitor."""

import math
from collections.abc import Sequence

import msgspec

from joulefed.csv_files.spreadsheet import Spreadsheet
from joulefed.csv_files.times import parse_times
from joulefed.protocol.messages import Battery
from joulefed.protocol.sensor_energy import EnergyStorage, EnergyUnit

_POSITIVE_COLUMNS = ("battery_capacity_j", "capacitance_f", "service_life_days")
_NUMBER_COLUMNS = (*_POSITIVE_COLUMNS, "cutoff_mv", "gauge_step_percent")
STORAGE_COLUMNS = (*_NUMBER_COLUMNS, "installed_on")
GAUGE_COLUMNS = {
    "energy_j": EnergyUnit.JOULES,
    "battery_percent": EnergyUnit.BATTERY_PERCENT,
    "voltage_mv": EnergyUnit.CAPACITOR_MILLIVOLTS,
}
StorageChanges = dict[str, float | None]  # By field of EnergyStorage. None stands for an empty cell.


def parse_energy_storages(sheet: Spreadsheet) -> list[EnergyStorage]:
    """Return each row's storage from STORAGE_COLUMNS."""
    return [update_storage(EnergyStorage(), changes) for changes in parse_storage_changes(sheet)]


def update_storage(storage: EnergyStorage, changes: StorageChanges) -> EnergyStorage:
    """Return `storage` with `changes`. Raises msgspec.ValidationError if a cell then lacks a field."""
    fields = msgspec.structs.asdict(storage) | changes
    if fields["service_life_days"] is None:
        del fields["installed_unix_s"]
    return msgspec.convert(
        {name: value for name, value in fields.items() if value is not None}, EnergyStorage
    )


def parse_storage_changes(sheet: Spreadsheet) -> list[StorageChanges]:
    """Return each row's cells in those of STORAGE_COLUMNS that the file has."""
    installed_s = parse_times(sheet, "installed_on", default_s=0, ignore_title=True).tolist()
    empty_fields = dict.fromkeys(filter(sheet.__contains__, _NUMBER_COLUMNS))
    changes = []
    for row, fields in enumerate(sheet.parse_filled_numbers(_NUMBER_COLUMNS)):
        for column, value in fields.items():
            if value == 0 and column in _POSITIVE_COLUMNS:
                raise sheet.build_cell_error(column, row, "is not positive: leave an unused cell empty")
        if fields.get("gauge_step_percent", 0) > 100:
            raise sheet.build_cell_error("gauge_step_percent", row, "exceeds 100")
        if "service_life_days" in fields and not ("battery_capacity_j" in fields and installed_s[row]):
            raise sheet.build_cell_error(
                "service_life_days", row, "requires battery_capacity_j and installed_on"
            )
        if "installed_on" in sheet:
            fields["installed_unix_s"] = installed_s[row] or None
        changes.append(empty_fields | fields)
    return changes


def parse_charges(sheet: Spreadsheet, storages: Sequence[EnergyStorage]) -> list[tuple[float, Battery]]:
    """Return the joules of each row's one cell in GAUGE_COLUMNS, or NaN, and its battery's declaration."""
    charges = [(math.nan, Battery())] * sheet.row_count
    for row, levels in enumerate(sheet.parse_filled_numbers(GAUGE_COLUMNS)):
        for column, level in levels.items():
            if len(levels) > 1:
                raise sheet.build_cell_error(column, row, f"conflicts: fill only one of {', '.join(levels)}")
            storage, unit = storages[row], GAUGE_COLUMNS[column]
            try:
                charges[row] = storage.compute_charge(level, unit), storage.describe_battery(unit)
            except ValueError as error:
                raise sheet.build_cell_error(column, row, f"cannot be converted: {error}") from error
    return charges
