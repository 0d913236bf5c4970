"""CSV files of readings: a time, one column per channel of the trainer, and optionally `sensor_id`."""

import math
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from joulefed.csv_files.spreadsheet import read_spreadsheet
from joulefed.csv_files.times import TIME_COLUMNS, find_time_column, parse_times
from joulefed.errors import InputError
from joulefed.learning.series import Readings
from joulefed.protocol.fields import MAX_QUANTITY


def load_readings(path: Path, channel_names: Sequence[str], default_sensor_id: str) -> dict[str, Readings]:
    """Return each sensor's readings. An empty cell of a channel is a missing value.

    A file without a `sensor_id` column belongs to `default_sensor_id`.
    """
    sheet = read_spreadsheet(path, channel_names, ("sensor_id", *TIME_COLUMNS))
    sensor_ids = (
        sheet.parse_ids("sensor_id") if "sensor_id" in sheet else [default_sensor_id] * sheet.row_count
    )
    times_s = parse_times(sheet, find_time_column(sheet))
    channels = [
        sheet.parse_numbers(name, -MAX_QUANTITY, default=math.nan, has_missing_markers=True)
        for name in channel_names
    ]
    values = np.stack(channels, axis=1, dtype=np.float32)
    sensor_rows = defaultdict(list)
    for row in times_s.argsort(kind="stable").tolist():
        sensor_rows[sensor_ids[row]].append(row)
    # A local hour repeats once a year. More repeats mean several sensors under an unrecognized header.
    if "sensor_id" not in sheet and len(np.unique(times_s)) < 0.9 * len(times_s):
        raise InputError(f"{path}: many rows have the same time, and the header has no column sensor_id")
    return {sensor_id: Readings(times_s[rows], values[rows]) for sensor_id, rows in sensor_rows.items()}


def load_sensor_readings(path: Path, channel_names: Sequence[str], sensor_id: str) -> Readings:
    readings = load_readings(path, channel_names, sensor_id)
    if sensor_id not in readings:
        raise InputError(f"{path}: no row has sensor_id={sensor_id!r}")
    return readings[sensor_id]
