"""`joulefed replica replace`."""

from typing import Annotated

import typer

from joulefed.cli.deployment_options import ClusterOption, OperatorConfigOption
from joulefed.cli.new_replicas import LOCATION_HELP, WaitOption, run_addition
from joulefed.cli.output import JsonOption
from joulefed.client.operator import OperatorClient
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.groups import replace_replica
from joulefed.deployment.specification import parse_location


def run_command(
    name: Annotated[str, typer.Argument(help="A running or a lost replica of a cluster with groups.")],
    cluster_directory: ClusterOption,
    text: Annotated[
        str | None, typer.Argument(metavar="[HOST]", help=f"{LOCATION_HELP} Default: a spare.")
    ] = None,
    waits: WaitOption = False,
    config_path: OperatorConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Give a replica's place to a spare, or to a new replica once that runs with the bundle written here."""
    location = None if text is None else parse_location(text, "")
    deployment = Deployment(cluster_directory)

    async def register_replica(client: OperatorClient) -> list[str]:
        return await replace_replica(deployment, client, name, location)

    run_addition(deployment, config_path, register_replica, waits, as_json)
