"""`joulefed certificate renew`."""

from typing import Annotated

import typer

from joulefed.cli.deployment_options import ClusterOption
from joulefed.cli.output import JsonOption, print_json
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import DEFAULT_VALIDITY_DAYS, RENEWAL_DAYS, ROOT_VALIDITY_DAYS


def run_command(
    cluster_directory: ClusterOption,
    within_days: Annotated[
        int, typer.Option(min=0, max=ROOT_VALIDITY_DAYS, help="Renew what expires within this many days.")
    ] = RENEWAL_DAYS,
    validity_days: Annotated[
        int, typer.Option(min=1, max=ROOT_VALIDITY_DAYS, help="Lifetime of the new certificates.")
    ] = DEFAULT_VALIDITY_DAYS,
    as_json: JsonOption = False,
) -> None:
    """Write a new key and certificate into each bundle that expires soon. The old ones stay valid."""
    directories = Deployment(cluster_directory).renew_certificates(within_days, validity_days)
    if as_json:
        print_json({"renewed": directories})
    elif directories:
        print(
            *directories, "Copy each bundle's .pem files to its machine, and restart its service.", sep="\n"
        )
    else:
        print(f"No certificate expires within {within_days} days.")
