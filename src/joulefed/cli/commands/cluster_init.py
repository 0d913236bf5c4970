"""`joulefed cluster init`."""

from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli import model_options
from joulefed.cli.deployment_options import select_given_options
from joulefed.cli.output import JsonOption, print_json, print_table
from joulefed.config import convert_fields, get_seed_fields
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.placement import place_replicas
from joulefed.deployment.specification import (
    ClusterSpecification,
    choose_batch_interval,
    choose_partition_count,
    parse_replicas,
)
from joulefed.errors import InputError
from joulefed.modelfile import create_initial_weights, read_tensor_kinds
from joulefed.protocol.membership import MAX_MACHINE_COUNT, Membership
from joulefed.protocol.settings import ModelSettings


def run_command(
    directory: Annotated[Path, typer.Argument(help="A new directory for the authority and the bundles.")],
    replicas: Annotated[
        list[str],
        typer.Option("--replica", help="[NAME=]HOST[:PORT][@ZONE], 1, 3, or 5 to 30 times. Port: 7400."),
    ],
    sensor_count: Annotated[
        int, typer.Option("--sensors", min=1, max=10**8, help="The expected number of sensors.")
    ],
    quorum: Annotated[int | None, typer.Option(help="Default: a quarter of --sensors.")] = None,
    min_quorum: Annotated[int | None, typer.Option(help="Default: the quorum.")] = None,
    period_s: Annotated[float | None, typer.Option(help="Time between rounds. Default: 900.")] = None,
    deadline_s: Annotated[float | None, typer.Option(help="Default: two thirds of the period.")] = None,
    reserve_j: Annotated[float | None, typer.Option(help="Energy that no job may use. Default: 2.")] = None,
    partitions: Annotated[
        int | None,
        typer.Option(min=1, help="Default: by --sensors, the model and the replicas."),
    ] = None,
    trainer: Annotated[str | None, typer.Option(help="MODULE:FACTORY. Default: the disease model.")] = None,
    parameter_count: model_options.ParameterCountOption = None,
    block_size: model_options.BlockSizeOption = None,
    initial_weights: model_options.InitialWeightsOption = None,
    tensor_kinds: model_options.TensorKindsOption = None,
    precision_bits: Annotated[
        int | None, typer.Option(help="32, 8, 4 or 1 per parameter sent. Default: 1, and 4 for slices.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Write a new cluster's certificate authority, and a bundle for each replica and for the operator."""
    # A majority of 2 or 4 tolerates no more failures than one of 1 or 3.
    if len(replicas) in (2, 4) or len(replicas) > MAX_MACHINE_COUNT:
        raise InputError(f"a new cluster has 1, 3, or 5 to {MAX_MACHINE_COUNT} replicas, not {len(replicas)}")
    if deadline_s is None and period_s is not None:
        deadline_s = period_s * 2 / 3
    model = model_options.build_model_fields(
        trainer, parameter_count, block_size, initial_weights, tensor_kinds
    )
    # A custom trainer may give every sensor the whole model.
    is_custom = trainer not in (None, ModelSettings().trainer)
    dense_parameter_count = model.get("parameter_count", ModelSettings().parameter_count) if is_custom else 0
    partition_count = partitions or choose_partition_count(sensor_count, len(replicas), dense_parameter_count)
    addresses, zones = parse_replicas(replicas)
    membership = place_replicas(addresses, partition_count, zones)
    fields = get_seed_fields(membership) | {
        "zones": zones or None,
        "round": select_given_options(
            quorum=max(sensor_count // 4, 1) if quorum is None else quorum,
            min_quorum=min_quorum,
            period_s=period_s,
            deadline_s=deadline_s,
            reserve_j=reserve_j,
            precision_bits=precision_bits,
            batch_interval_s=choose_batch_interval(sensor_count),
        ),
        "model": model,
    }
    specification = convert_fields(fields, ClusterSpecification)
    create_initial_weights(specification.model)  # Refuses a bad trainer or file before anything is written.
    buffer_kinds = read_tensor_kinds(specification.model)
    deployment = Deployment.create(directory, specification)
    paths = {item.name: deployment.get_replica_config_path(item.name) for item in specification.all_replicas}
    operator_path = deployment.get_client_config_path()
    if as_json:
        groups = {group.name: [item.name for item in group.replicas] for group in membership.groups}
        voters = [member.name for member in membership.members]
        result = {"partition_count": partition_count, "replicas": paths, "operator": operator_path}
        print_json(result | {"groups": groups, "voters": voters})
        return
    _print_replicas(membership, zones, paths)
    if buffer_kinds:
        counts = ", ".join(f"{count} {kind}" for kind, count in Counter(buffer_kinds.values()).items())
        print(f"\nTensors that are not gradients: {counts}.")
    print(f"\nThe operator's configuration is {operator_path}.")
    print(
        "Copy each replica's bundle to its machine; there, run `cluster bootstrap`, then `coordinator run`."
    )


def _print_replicas(membership: Membership, zones: dict[str, str], paths: dict[str, Path]) -> None:
    group_names = {name: group.name for group in membership.groups for name in group.replica_names}
    has_groups = bool(group_names)
    rows = []
    for member in membership.all_members:
        name, address = member.name, member.address
        ports = f"{address.port}-{address.get_worker_port(membership.partition_count - 1)}"
        runs_etcd = "no" if membership.is_storage_only(name) else "yes"
        placement = [zones.get(name, "-"), group_names.get(name, "-"), runs_etcd] * has_groups
        rows.append([name, address.host, ports, *placement, paths[name]])
    print_table(["replica", "host", "ports", *["zone", "group", "etcd"] * has_groups, "configuration"], rows)
