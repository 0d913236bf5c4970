"""`joulefed farm quarantine`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.deployment.access import QuarantineRecord, find_authority


def run_command(
    farm: Annotated[str, typer.Argument(help="The farm's id.")],
    config: ConfigOption,
    force: Annotated[bool, typer.Option("--force", help="Accept a farm that has not connected yet.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Make a farm's sensors sit out. Its gateways keep their access and their forecast."""
    status = call_cluster(config, lambda client: client.quarantine_farm(farm, force))
    message = f"Farm {farm!r} gets no further jobs."
    if not status.phase.has_ended:
        message += f" Those that round {status.round_id} has assigned still count."
    if authority := find_authority(config):
        QuarantineRecord(authority).add_farm(farm, status.command_count)
    else:
        message += " --config is outside the cluster directory, so only a later backup records this."
    print_outcome(status, as_json, f"{message} `joulefed model rollback` removes its earlier updates.")
