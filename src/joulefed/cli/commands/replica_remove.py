"""`joulefed replica remove`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.deployment_options import CHANGE_TIMEOUT_S, ClusterOption, OperatorConfigOption
from joulefed.cli.output import JsonOption, print_outcome, print_progress
from joulefed.client.operator import OperatorClient
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.groups import follow_moves, remove_spare
from joulefed.deployment.members import remove_replica
from joulefed.errors import JoulefedError


def run_command(
    name: Annotated[str, typer.Argument(help="A replica that `joulefed status` lists.")],
    cluster_directory: ClusterOption,
    config_path: OperatorConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Remove a running or a lost replica for good, while rounds go on."""
    deployment = Deployment(cluster_directory)

    async def run_removal(client: OperatorClient) -> None:
        if not (await client.get_membership()).groups:
            await remove_replica(deployment, client, name, print_progress)
            return
        await remove_spare(deployment, client, name)
        await follow_moves(deployment, client, print_progress)
        if name not in client.membership.removed_names:
            raise JoulefedError(f"a later command has ended the removal of {name}: repeat this one")

    call_cluster(deployment.choose_operator_config(config_path), run_removal, CHANGE_TIMEOUT_S)
    names = [replica.name for replica in deployment.specification.all_replicas]
    message = f"Removed {name}; you can switch it off. The replicas are {', '.join(names)}."
    if len(names) == 2:
        message += " Two replicas tolerate no failure: add a third."
    print_outcome({"name": name, "state": "removed", "replicas": names}, as_json, message)
