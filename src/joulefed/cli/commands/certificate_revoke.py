"""`joulefed certificate revoke`."""

from typing import Annotated

import typer

from joulefed.cli.deployment_options import ClusterOption, OperatorConfigOption, run_revocation
from joulefed.cli.output import JsonOption
from joulefed.deployment.bundles import Deployment


def run_command(
    cluster_directory: ClusterOption,
    serials: Annotated[list[str] | None, typer.Argument(help="From `certificate list`.")] = None,
    config_path: OperatorConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Revoke certificates. Without a serial number, resend the earlier revocations, as after a restore."""
    run_revocation(Deployment(cluster_directory), config_path, serials or [], as_json)
