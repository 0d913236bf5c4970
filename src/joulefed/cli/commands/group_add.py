"""`joulefed group add`."""

from typing import Annotated

import typer

from joulefed.cli.deployment_options import ClusterOption, OperatorConfigOption
from joulefed.cli.new_replicas import LOCATION_HELP, WaitOption, run_addition
from joulefed.cli.output import JsonOption
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.groups import add_group
from joulefed.deployment.specification import parse_location


def run_command(
    texts: Annotated[list[str], typer.Argument(metavar="HOST HOST HOST", help=LOCATION_HELP)],
    cluster_directory: ClusterOption,
    waits: WaitOption = False,
    config_path: OperatorConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Register three replicas and write their bundles. Once they run, partitions move to them."""
    locations = [parse_location(text, "") for text in texts]
    deployment = Deployment(cluster_directory)
    run_addition(
        deployment, config_path, lambda client: add_group(deployment, client, locations), waits, as_json
    )
