"""What the commands that give a group new replicas share."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.deployment_options import CHANGE_TIMEOUT_S
from joulefed.cli.output import print_outcome, print_progress
from joulefed.client.operator import OperatorClient
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.groups import follow_moves
from joulefed.errors import JoulefedError

LOCATION_HELP = "[NAME=]HOST[:PORT][@ZONE]. Port: 7400."
WaitOption = Annotated[bool, typer.Option("--wait", help="Also wait until the partitions have moved.")]


def run_addition(
    deployment: Deployment,
    config_path: Path | None,
    register_replicas: Callable[[OperatorClient], Awaitable[list[str]]],
    waits: bool,
    as_json: bool,
) -> None:
    """`register_replicas` returns the names of the new replicas."""

    async def register_and_follow(client: OperatorClient) -> list[str]:
        names = await register_replicas(client)
        if waits:
            await follow_moves(deployment, client, print_progress)
        return names

    names = call_cluster(
        deployment.choose_operator_config(config_path), register_and_follow, CHANGE_TIMEOUT_S
    )
    groups = deployment.specification.groups or ()
    group = next((item for item in groups if item.replica_names.issuperset(names)), None)
    if group is None:
        raise JoulefedError(f"a later command has removed {', '.join(names)}")
    paths = {name: deployment.get_replica_config_path(name) for name in names}
    message = f"{group.name} has the partitions {' '.join(map(str, group.partitions))}."
    if not group.partitions:
        bundles = ", ".join(
            f"{paths[item.name].parent} to {item.host}" for item in group.replicas if item.name in paths
        )
        message = (
            f"Registered {group.name}. Copy {bundles}, and start `joulefed coordinator run` there. "
            "Repeat this command with --wait to follow the move."
        )
    print_outcome({"group": group.name, "partitions": group.partitions, "replicas": paths}, as_json, message)
