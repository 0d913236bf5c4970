"""`joulefed replica add`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.deployment_options import CHANGE_TIMEOUT_S, ClusterOption, OperatorConfigOption
from joulefed.cli.new_replicas import LOCATION_HELP
from joulefed.cli.output import JsonOption, print_outcome, print_progress
from joulefed.client.operator import OperatorClient
from joulefed.deployment.access import send_replica_expiries
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.groups import add_spare, follow_moves
from joulefed.deployment.members import add_replica, follow_change
from joulefed.deployment.specification import parse_location
from joulefed.errors import JoulefedError
from joulefed.protocol.membership import Member, MemberState


def run_command(
    text: Annotated[str, typer.Argument(metavar="HOST", help=LOCATION_HELP)],
    cluster_directory: ClusterOption,
    waits: Annotated[bool, typer.Option("--wait", help="Also wait for the replica's first start.")] = False,
    config_path: OperatorConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Register a replica and write its bundle. Once it runs, repeat this to follow its progress."""
    address, zone = parse_location(text, "")
    deployment = Deployment(cluster_directory)

    async def run_addition(client: OperatorClient) -> Member:
        await client.get_status(include_replicas=False)  # Brings the client's member list up to date.
        if client.membership.groups:
            name = await add_spare(deployment, client, (address, zone))
        else:
            name = await add_replica(deployment, client, address, zone)
            await send_replica_expiries(deployment.authority, client)
        if waits or name not in client.membership.select_names(MemberState.REGISTERED):
            print_progress(f"{name} has the bundle {deployment.get_replica_config_path(name).parent}")
            await follow_change(client, name, print_progress)
        if waits and client.membership.groups:  # Another replica ceases to be a voter.
            await follow_moves(deployment, client, print_progress)
        if (member := client.membership.find_member(name)) is None:
            raise JoulefedError(f"{name} was removed meanwhile")
        return member

    member = call_cluster(deployment.choose_operator_config(config_path), run_addition, CHANGE_TIMEOUT_S)
    path, message = deployment.get_replica_config_path(member.name), f"{member.name} is a member."
    if member.state is MemberState.REGISTERED:
        message = (
            f"Registered {member.name}. Copy {path.parent} to {member.address.host}, and start "
            "`joulefed coordinator run` there, without `cluster bootstrap`. It then joins by itself."
        )
    print_outcome({"name": member.name, "state": member.state, "config": path}, as_json, message)
