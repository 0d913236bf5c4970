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
    name: Annotated[str, typer.Argument(help="A running or a lost replica of a group.")],
    text: Annotated[str, typer.Argument(metavar="HOST", help=LOCATION_HELP)],
    cluster_directory: ClusterOption,
    waits: WaitOption = False,
    config_path: OperatorConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Register a replica and write its bundle. Once it runs, it takes the place of another in its group."""
    location = parse_location(text, "")
    deployment = Deployment(cluster_directory)

    async def register_replica(client: OperatorClient) -> list[str]:
        return [await replace_replica(deployment, client, name, location)]

    run_addition(deployment, config_path, register_replica, waits, as_json)
