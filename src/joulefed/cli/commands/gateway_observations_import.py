"""`joulefed gateway observations import`."""

import time
from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.output import JsonOption, print_json, print_notes
from joulefed.cli.sensor_options import GatewayConfigOption, LabelKindOption, TimeZoneOption
from joulefed.config import load_config
from joulefed.deployment.sensors import scouting_files
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.wall_clock import WallClock
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.runtime.locks import lock_directory

MAX_LISTED_PLOT_COUNT = 10


def run_command(
    file: Annotated[Path, typer.Argument(help="A CSV file with the columns plot_id, date and value.")],
    config: GatewayConfigOption,
    kind: LabelKindOption = DEFAULT_LABEL_KIND,
    requested_range: Annotated[
        tuple[float, float] | None,
        typer.Option("--range", metavar="LOW HIGH", help="The valid values of a new kind. Default: 0 1."),
    ] = None,
    is_key_lost: Annotated[
        bool,
        typer.Option("--new-label-key", help="Replace a lost label key. Jobs then get only later results."),
    ] = False,
    time_zone: TimeZoneOption = None,
    as_json: JsonOption = False,
) -> None:
    """Store scouting results on a gateway, running or not. A row replaces one of the same plot and time."""
    gateway = load_config(config, GatewayConfig)
    notes: list[str] = []
    # The farm's gateways share the label files beside `file`.
    with FarmStore(gateway.data_directory) as store, lock_directory(file.parent, gateway.data_directory):
        known_ids = store.list_plot_ids()
        key_path = scouting_files.get_key_path(file, gateway.farm_id)
        value_range = scouting_files.choose_value_range(gateway, store, key_path, kind, requested_range)
        observations = scouting_files.read_scouting_file(file, gateway, store, value_range, notes, time_zone)
        scouting_files.import_label_key(store, key_path)  # First, or a running gateway would create its own.
        if is_key_lost:
            scouting_files.replace_lost_key(store, WallClock(gateway.data_directory))
        if kind != DEFAULT_LABEL_KIND:
            store.add_label_kind(kind, value_range)
        scouting_files.store_observations(gateway, store, observations, key_path, kind)
        notes += scouting_files.export_label_key(store, key_path)
        notes += scouting_files.describe_withheld_results(gateway, store)
        without_observations = sorted(
            plot_id for plot_id in known_ids if not len(store.read_observations(plot_id, kind).times_s)
        )
    plot_ids = {observation.plot_id for observation in observations}
    without_sensors = sorted(plot_ids - known_ids)
    print_notes(notes)
    if as_json:
        print_json(
            {
                "observation_count": len(observations),
                "plot_count": len(plot_ids),
                "local_time_zone": time.tzname[0],
                "plots_without_sensors": without_sensors,
                "plots_without_observations": without_observations,
            }
        )
    else:
        print(f"Stored {len(observations)} observations of {len(plot_ids)} plots.")
        _print_plots("Plots without a sensor, whose observations are unused", without_sensors)
        _print_plots("Plots without observations, whose sensors sit out", without_observations)


def _print_plots(title: str, plot_ids: list[str]) -> None:
    if plot_ids:
        print(f"{title} ({len(plot_ids)}): {', '.join(map(repr, plot_ids[:MAX_LISTED_PLOT_COUNT]))}")
