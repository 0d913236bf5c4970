"""`joulefed cluster init`."""

from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli import model_options
from joulefed.cli.deployment_options import select_given_options
from joulefed.cli.output import JsonOption, print_json, print_table
from joulefed.config import convert_fields
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.specification import (
    ClusterSpecification,
    choose_batch_interval,
    choose_partition_count,
    parse_replica_address,
)
from joulefed.errors import InputError
from joulefed.modelfile import create_initial_weights, read_tensor_kinds
from joulefed.protocol.settings import ModelSettings


def run_command(
    directory: Annotated[Path, typer.Argument(help="A new directory for the authority and the bundles.")],
    replicas: Annotated[
        list[str],
        typer.Option("--replica", help="HOST, HOST:PORT or NAME=HOST:PORT, 1, 3, 5 or 7 times. Port: 7400."),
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
        int | None, typer.Option(min=1, help="Default: one per 170,000 sensors, and 3 for a large model.")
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
    if len(replicas) % 2 == 0:  # An even count tolerates no more failures than the one below it.
        raise InputError(f"a new cluster has 1, 3, 5 or 7 replicas, not {len(replicas)}")
    if deadline_s is None and period_s is not None:
        deadline_s = period_s * 2 / 3
    model = model_options.build_model_fields(
        trainer, parameter_count, block_size, initial_weights, tensor_kinds
    )
    # A custom trainer may give every sensor the whole model.
    is_custom = trainer not in (None, ModelSettings().trainer)
    dense_parameter_count = model.get("parameter_count", ModelSettings().parameter_count) if is_custom else 0
    fields = {
        "partition_count": partitions
        or choose_partition_count(sensor_count, len(replicas), dense_parameter_count),
        "replicas": [parse_replica_address(text, f"replica-{i}") for i, text in enumerate(replicas, start=1)],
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
    paths = {item.name: deployment.get_replica_config_path(item.name) for item in specification.replicas}
    operator_path, partition_count = deployment.get_client_config_path(), specification.partition_count
    if as_json:
        print_json({"partition_count": partition_count, "replicas": paths, "operator": operator_path})
        return
    rows = [
        (item.name, item.host, f"{item.port}-{item.get_worker_port(partition_count - 1)}", paths[item.name])
        for item in specification.replicas
    ]
    print_table(("replica", "host", "ports", "configuration"), rows)
    if buffer_kinds:
        counts = ", ".join(f"{count} {kind}" for kind, count in Counter(buffer_kinds.values()).items())
        print(f"\nTensors that are not gradients: {counts}.")
    print(f"\nThe operator's configuration is {operator_path}.")
    print(
        "Copy each replica's bundle to its machine; there, run `cluster bootstrap`, then `coordinator run`."
    )
