"""`joulefed gateway observations delete`."""

from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.output import JsonOption, print_notes, print_outcome
from joulefed.cli.sensor_options import GatewayConfigOption, TimeZoneOption
from joulefed.config import load_config
from joulefed.deployment.sensors import scouting_files
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore


def run_command(
    file: Annotated[Path, typer.Argument(help="A CSV file with the rows to delete, as they were imported.")],
    config: GatewayConfigOption,
    time_zone: TimeZoneOption = None,
    as_json: JsonOption = False,
) -> None:
    """Delete a gateway's scouting results that have the plot and time of a row."""
    gateway = load_config(config, GatewayConfig)
    notes: list[str] = []
    with FarmStore(gateway.data_directory) as store:
        observations = scouting_files.read_scouting_file(file, gateway, store, notes, time_zone)
        deleted_count = store.remove_observations(observations)
    print_notes(notes)
    print_outcome(
        {"observation_count": len(observations), "deleted_count": deleted_count},
        as_json,
        f"Deleted {deleted_count} of the file's {len(observations)} observations.",
    )
