"""`joulefed certificate renew`."""

from datetime import UTC, datetime, timedelta
from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.deployment_options import ClusterOption, OperatorConfigOption
from joulefed.cli.output import JsonOption, print_json, print_notes
from joulefed.client.operator import OperatorClient
from joulefed.client.replicas import describe_missing_partitions
from joulefed.deployment.access import renew_keys_in_use, send_renewals, send_replica_expiries
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import DEFAULT_VALIDITY_DAYS, RENEWAL_DAYS, ROOT_VALIDITY_DAYS
from joulefed.errors import UnavailableError


def run_command(
    cluster_directory: ClusterOption,
    within_days: Annotated[
        int, typer.Option(min=0, max=ROOT_VALIDITY_DAYS, help="Renew what expires within this many days.")
    ] = RENEWAL_DAYS,
    validity_days: Annotated[
        int, typer.Option(min=1, max=ROOT_VALIDITY_DAYS, help="Lifetime of the new certificates.")
    ] = DEFAULT_VALIDITY_DAYS,
    config_path: OperatorConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Renew each certificate that expires soon. The cluster passes the gateways' on to them."""
    deployment = Deployment(cluster_directory)
    config_path = deployment.choose_operator_config(config_path)
    # A certificate that this run has already extended expires later than this.
    threshold = datetime.now(UTC) + timedelta(days=min(within_days, validity_days), seconds=-1)
    directories = deployment.renew_certificates(within_days, validity_days)
    gateway_directory, is_sent = cluster_directory / "gateways", False

    async def update_cluster(client: OperatorClient) -> None:
        missing_partitions = await renew_keys_in_use(deployment.authority, client, threshold, validity_days)
        for note in describe_missing_partitions(missing_partitions):
            print_notes([f"{note}: repeat this command once it is back"])
        await send_renewals(deployment.authority, client)
        await send_replica_expiries(deployment.authority, client)

    try:
        call_cluster(config_path, update_cluster)
        is_sent = True
    except UnavailableError as error:  # The replicas may need their new certificates first.
        print_notes([f"no gateway is renewed until you repeat this command on a running cluster: {error}"])
    if as_json:
        print_json({"renewed": directories, "is_sent": is_sent})
        return
    manual = [path for path in directories if not path.is_relative_to(gateway_directory)]
    if manual:
        print(*manual, "Copy each bundle's .pem files to its machine, and restart its service.", sep="\n")
    if not directories:
        print(f"No bundle's certificate expires within {within_days} days.")
    elif is_sent and (gateway_count := len(directories) - len(manual)):
        print(
            f"Renewed {gateway_count} gateway(s). Each gets its newest certificate as soon "
            "as it is connected; `joulefed fleet gateways` shows the one in use."
        )
