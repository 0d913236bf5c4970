"""`joulefed gateway readings delete`."""

from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.output import JsonOption, print_notes, print_outcome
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
    file: Annotated[Path, typer.Argument(help="The CSV file. Give the options of its import.")],
    config: GatewayConfigOption,
    sensor: ReadingsSensorOption = None,
    mappings: ColumnOption = None,
    time_zone: TimeZoneOption = None,
    as_json: JsonOption = False,
) -> None:
    """Undo an import: delete a gateway's readings that have the sensor, time and values of a row."""
    gateway = load_config(config, GatewayConfig)
    notes: list[str] = []
    deleted_count, reading_count = ReadingsFile(
        gateway, file, sensor, mappings or (), notes, time_zone
    ).delete_rows()
    print_notes(notes)
    print_outcome(
        {"reading_count": reading_count, "deleted_count": deleted_count},
        as_json,
        f"Deleted {deleted_count} of the file's {reading_count} readings.",
    )
