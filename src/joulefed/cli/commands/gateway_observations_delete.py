"""`joulefed gateway observations delete`."""

from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.output import JsonOption, print_notes, print_outcome
from joulefed.cli.sensor_options import GatewayConfigOption, LabelKindOption, TimeZoneOption
from joulefed.config import load_config
from joulefed.deployment.sensors import scouting_files
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.protocol.models import DEFAULT_LABEL_KIND


def run_command(
    file: Annotated[Path, typer.Argument(help="A CSV file with the rows to delete, as they were imported.")],
    config: GatewayConfigOption,
    kind: LabelKindOption = DEFAULT_LABEL_KIND,
    time_zone: TimeZoneOption = None,
    as_json: JsonOption = False,
) -> None:
    """Delete a gateway's scouting results that have the plot and time of a row."""
    gateway = load_config(config, GatewayConfig)
    notes: list[str] = []
    with FarmStore(gateway.data_directory) as store:
        key_path = scouting_files.get_key_path(file, gateway.farm_id)
        value_range = scouting_files.choose_value_range(gateway, store, key_path, kind)
        observations = scouting_files.read_scouting_file(file, gateway, store, value_range, notes, time_zone)
        deleted_count = store.remove_observations(observations, kind)
    print_notes(notes)
    print_outcome(
        {"observation_count": len(observations), "deleted_count": deleted_count},
        as_json,
        f"Deleted {deleted_count} of the file's {len(observations)} observations.",
    )
