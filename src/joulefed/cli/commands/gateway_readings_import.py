"""`joulefed gateway readings import`."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.output import JsonOption, print_json, print_notes
from joulefed.cli.sensor_options import (
    ColumnOption,
    GatewayConfigOption,
    ReadingsSensorOption,
    TimeZoneOption,
)
from joulefed.config import load_config
from joulefed.deployment.sensors.readings_file import ReadingsFile
from joulefed.gateway.config import GatewayConfig


def run_command(
    file: Annotated[Path, typer.Argument(help="A CSV file with sensor_id, time and the trainer's channels.")],
    config: GatewayConfigOption,
    sensor: ReadingsSensorOption = None,
    mappings: ColumnOption = None,
    time_zone: TimeZoneOption = None,
    as_json: JsonOption = False,
) -> None:
    """Store past readings on a gateway, running or not. A value replaces one of the same sensor and time."""
    notes: list[str] = []
    by_sensor = ReadingsFile(
        load_config(config, GatewayConfig), file, sensor, mappings or (), notes, time_zone
    ).import_rows()
    print_notes(notes)
    reading_count = sum(len(readings.times_s) for readings in by_sensor.values())
    oldest_s = min(int(readings.times_s[0]) for readings in by_sensor.values())
    newest_s = max(int(readings.times_s[-1]) for readings in by_sensor.values())
    if as_json:
        counts = {"reading_count": reading_count, "sensor_count": len(by_sensor)}
        print_json({**counts, "oldest_unix_s": oldest_s, "newest_unix_s": newest_s})
    else:
        span = " to ".join(f"{datetime.fromtimestamp(time_s, UTC):%F %R}" for time_s in (oldest_s, newest_s))
        print(f"Stored {reading_count} readings of {len(by_sensor)} sensors, from {span} UTC.")
