"""`joulefed farm release`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.deployment.access import QuarantineRecord, find_authority


def run_command(
    farm: Annotated[str, typer.Argument(help="The farm's id.")],
    config: ConfigOption,
    as_json: JsonOption = False,
) -> None:
    """End a farm's quarantine."""
    status = call_cluster(config, lambda client: client.release_farm(farm))
    if authority := find_authority(config):
        QuarantineRecord(authority).remove_farm(farm)
    print_outcome(status, as_json, f"The sensors of farm {farm!r} can train from their next check-in on.")
