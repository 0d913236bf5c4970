"""`joulefed fleet export`."""

import shlex
from pathlib import Path
from typing import Annotated

import typer

from joulefed.archive.export import FILE_NAMES, export_fleet
from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_notes, print_outcome
from joulefed.client.replicas import describe_missing_partitions
from joulefed.errors import InputError


def run_command(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help=f"Gets {', '.join(FILE_NAMES)}.")],
    config: ConfigOption,
    force: Annotated[bool, typer.Option("--force", help="Replace these files if they exist.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Write the running fleet as the input files of `plan` and `simulate`."""
    # A farm's own inventory has the same file names, and cannot be recreated from an export.
    if not force and (existing := [name for name in FILE_NAMES if (directory / name).exists()]):
        raise InputError(f"{directory / existing[0]} exists: choose another directory, or pass --force")
    export = call_cluster(config, lambda client: export_fleet(client, directory))
    print_notes(describe_missing_partitions(export.missing_partitions))
    if count := export.unmeasured_backhaul_count:
        cause = f"the updates of {count:,} gateway(s) were too few or too small to time the backhaul"
        print_notes([f"{cause}: fill in backhaul_bps, or the scenario's default applies"])
    sensors_path, gateways_path, scenario_path = (shlex.quote(str(path)) for path in export.files)
    print_outcome(
        export,
        as_json,
        f"Wrote {export.sensor_count:,} sensors and {export.gateway_count:,} gateways, "
        f"as of round {export.round_id}. To simulate them:\n"
        f"joulefed simulate {scenario_path} --sensors {sensors_path} --gateways {gateways_path}",
    )
