"""`joulefed gateway readings import`."""

from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.output import JsonOption, print_json, print_notes
from joulefed.cli.sensor_options import ColumnOption, GatewayConfigOption
from joulefed.config import load_config
from joulefed.csv_files.ids import resolve_spellings
from joulefed.csv_files.readings import load_readings
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.isolation.loading import load_trainer


def run_command(
    file: Annotated[Path, typer.Argument(help="A CSV file with sensor_id, time and the trainer's channels.")],
    config: GatewayConfigOption,
    sensor: Annotated[
        str | None,
        typer.Option(help="The only sensor to import. Default without sensor_id: the file's name."),
    ] = None,
    mappings: ColumnOption = None,
    as_json: JsonOption = False,
) -> None:
    """Store past readings on a gateway, running or not. A row replaces one of the same sensor and time."""
    gateway = load_config(config, GatewayConfig)
    trainer = load_trainer(gateway.model)
    with FarmStore(gateway.data_directory) as farm_store:
        enrolled_ids = {record.sensor_id for record in farm_store.list_sensors()}
    (default_id,) = resolve_spellings([sensor or file.stem], enrolled_ids).values()
    store = ReadingsStore(gateway.data_directory, trainer.channel_names, gateway.readings_quota_bytes)
    notes: list[str] = []
    by_sensor = load_readings(
        file,
        trainer,
        default_id,
        mappings or (),
        known_ids=[default_id] if sensor else enrolled_ids,
        skip_unknown=True,
        farm_id=gateway.farm_id,
        latest_s=store.get_latest_time(),
        notes=notes,
    )
    if not by_sensor.keys() <= enrolled_ids:
        raise InputError(
            f"sensor {default_id!r} is not enrolled on gateway {gateway.gateway_id!r}: "
            "run `sensor import` first, or name the file's sensor with --sensor"
        )
    with store:
        store.import_readings(by_sensor)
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
