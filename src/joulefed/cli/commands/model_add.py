"""`joulefed model add`."""

from typing import Annotated

import typer

from joulefed.cli import model_options
from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.config import convert_fields
from joulefed.deployment.new_model import build_new_model
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.protocol.settings import ModelSettings

UPLOAD_TIMEOUT_S = 120.0  # The largest model takes that long at 1.5 Mbit/s.


def run_command(
    name: Annotated[str, typer.Argument(help="Lowercase letters, digits, - and _. It is never reused.")],
    config: ConfigOption,
    trainer: Annotated[str, typer.Option(help="MODULE:FACTORY, importable here and on the gateways.")],
    quorum: Annotated[int, typer.Option(min=1, help="The updates that each of its versions needs.")],
    assignments: Annotated[
        list[str] | None,
        typer.Argument(metavar="[KEY=VALUE]...", help="Its other settings, such as priority=1."),
    ] = None,
    label_kind: Annotated[
        str, typer.Option(help="The kind of the observations that it trains on.")
    ] = DEFAULT_LABEL_KIND,
    farm_ids: model_options.FarmsOption = None,
    fraction: model_options.FractionOption = None,
    parameter_count: model_options.ParameterCountOption = None,
    block_size: model_options.BlockSizeOption = None,
    initial_weights: model_options.InitialWeightsOption = None,
    tensor_kinds: model_options.TensorKindsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Add a model to the running cluster. It trains from the next announced round on."""
    fields = model_options.build_model_fields(
        trainer, parameter_count, block_size, initial_weights, tensor_kinds
    )
    request = build_new_model(
        name,
        convert_fields(fields, ModelSettings),
        model_options.parse_assignments(assignments) | {"quorum": quorum},
        label_kind,
        model_options.parse_trial(farm_ids, fraction),
    )
    call_cluster(config, lambda client: client.get_status(include_replicas=False))  # Fails sooner.
    status = call_cluster(config, lambda client: client.add_model(request), UPLOAD_TIMEOUT_S)
    print_outcome(status.get_model(name), as_json, model_options.describe_role(status, name))
