"""`joulefed cluster grow`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.deployment_options import CHANGE_TIMEOUT_S, ClusterOption, OperatorConfigOption
from joulefed.cli.output import JsonOption, print_outcome, print_progress
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.growth import MAX_UNFORCED_FACTOR, grow_cluster


def run_command(
    sensor_count: Annotated[int, typer.Option("--sensors", min=1, help="The number of sensors to plan for.")],
    cluster_directory: ClusterOption,
    force: Annotated[
        bool, typer.Option("--force", help=f"Accept over {MAX_UNFORCED_FACTOR} times the partitions.")
    ] = False,
    config_path: OperatorConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Split the partitions for a larger fleet, between two rounds. Their number never falls."""
    deployment = Deployment(cluster_directory)
    membership = call_cluster(
        deployment.choose_operator_config(config_path),
        lambda client: grow_cluster(client, sensor_count, print_progress, force),
        CHANGE_TIMEOUT_S,
    )
    deployment.record_membership(membership)
    count = membership.partition_count
    print_outcome(
        {"partition_count": count},
        as_json,
        f"The partition count is {count}, which suits {sensor_count:,} sensors.",
    )
