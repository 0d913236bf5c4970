"""What the commands that give a cluster with groups new replicas share."""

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
from joulefed.protocol.membership import Membership, MemberState

LOCATION_HELP = "[NAME=]HOST[:PORT][@ZONE]. Port: 7400."
WaitOption = Annotated[bool, typer.Option("--wait", help="Also wait until the change has ended.")]


def run_addition(
    deployment: Deployment,
    config_path: Path | None,
    register_replicas: Callable[[OperatorClient], Awaitable[list[str]]],
    waits: bool,
    as_json: bool,
) -> None:
    """`register_replicas` returns the names of the new replicas."""

    async def register_and_follow(client: OperatorClient) -> tuple[list[str], Membership]:
        names = await register_replicas(client)
        if waits:
            await follow_moves(deployment, client, print_progress)
        return names, client.membership

    names, membership = call_cluster(
        deployment.choose_operator_config(config_path), register_and_follow, CHANGE_TIMEOUT_S
    )
    if any(map(membership.is_leaving, names)):
        raise JoulefedError(f"a later command has removed {', '.join(names)}")
    groups = (item for item in membership.lasting_groups if not item.replica_names.isdisjoint(names))
    group = next(groups, None)
    paths = {name: deployment.get_replica_config_path(name) for name in names}
    voter_names = sorted(membership.planned_voters or membership.owner_names)
    message = f"The voters are {', '.join(voter_names)}."
    if membership.is_changing_groups:
        message = _describe_registration(membership, paths, voter_names)
    elif group is not None:
        message = f"{group.name} has the partitions {' '.join(map(str, group.partitions))}. {message}"
    placement = {"group": group and group.name, "partitions": group.partitions if group else ()}
    print_outcome(placement | {"replicas": paths, "voters": voter_names}, as_json, message)


def _describe_registration(membership: Membership, paths: dict[str, Path], voter_names: list[str]) -> str:
    bundles = ", ".join(
        f"{paths[member.name].parent} to {member.address.host}"
        for member in membership.all_members
        if member.name in paths and member.state is not MemberState.ACTIVE
    )
    sentences = [f"Copy {bundles}, and start `joulefed coordinator run` there."] if bundles else []
    new_voter_names = [name for name in voter_names if name not in membership.owner_names]
    if new_voter_names:
        sentences.append(f"etcd must be installed on {', '.join(new_voter_names)}.")
    return " ".join(["The change has begun.", *sentences, "Repeat this command with --wait to follow it."])
