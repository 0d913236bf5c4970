"""`joulefed group drain`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.deployment_options import CHANGE_TIMEOUT_S, ClusterOption, OperatorConfigOption
from joulefed.cli.output import JsonOption, print_outcome, print_progress
from joulefed.client.operator import OperatorClient
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.groups import drain_group, follow_moves
from joulefed.errors import JoulefedError


def run_command(
    name: Annotated[str, typer.Argument(help="A group that `joulefed status` lists.")],
    cluster_directory: ClusterOption,
    lost_name: Annotated[
        str | None, typer.Option("--without", metavar="REPLICA", help="Do not wait for this lost replica.")
    ] = None,
    config_path: OperatorConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Move a group's partitions to the others, and remove its replicas, while rounds go on."""
    deployment = Deployment(cluster_directory)
    known_names = {address.name for address in deployment.specification.all_replicas}

    async def run_drain(client: OperatorClient) -> list[str]:
        await drain_group(deployment, client, name, lost_name)
        await follow_moves(deployment, client, print_progress)
        if client.membership.get_group(name) is not None:
            raise JoulefedError(f"a later command has ended the drain of {name}: repeat this one")
        return sorted(known_names & client.membership.removed_names)

    removed_names = call_cluster(deployment.choose_operator_config(config_path), run_drain, CHANGE_TIMEOUT_S)
    message = f"Drained {name}."
    if removed_names:
        message += f" You can switch off {', '.join(removed_names)}."
    spare_names = deployment.specification.membership.spare_names
    if spare_names:
        message += f" The voters {', '.join(spare_names)} stay as spares, until `joulefed replica remove`."
    print_outcome({"name": name, "removed_replicas": removed_names}, as_json, message)
