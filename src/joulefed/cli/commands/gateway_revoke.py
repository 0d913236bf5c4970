"""`joulefed gateway revoke`."""

from typing import Annotated

import typer

from joulefed.cli.deployment_options import ClusterOption, OperatorConfigOption, run_revocation
from joulefed.cli.output import JsonOption
from joulefed.deployment.access import find_gateway_serials
from joulefed.deployment.bundles import Deployment


def run_command(
    cluster_directory: ClusterOption,
    farm_id: Annotated[str, typer.Option("--farm", help="The gateway's farm.")],
    gateway_id: Annotated[str, typer.Option("--gateway", help="The gateway's id.")],
    config_path: OperatorConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Refuse every certificate that a gateway has had, and end its open connections."""
    deployment = Deployment(cluster_directory)
    serials = find_gateway_serials(deployment.authority, farm_id, gateway_id)
    run_revocation(deployment, config_path, serials, as_json, (farm_id, gateway_id))
