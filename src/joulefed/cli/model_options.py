"""Options and texts that the commands about models share."""

import re
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import print_notes
from joulefed.config import convert_fields
from joulefed.errors import InputError, UnavailableError
from joulefed.protocol.models import DEFAULT_MODEL_NAME, MODEL_NAME_PATTERN, ModelRole, Trial
from joulefed.protocol.operator import ClusterStatus, ModelStatus
from joulefed.protocol.packages import SHORT_DIGEST_LENGTH
from joulefed.protocol.tensors import TensorKind

NameArgument = Annotated[str, typer.Argument(help="The model's name.")]
NameOption = Annotated[str, typer.Option("--name", metavar="MODEL", help="The model's name.")]
FarmsOption = Annotated[
    list[str] | None, typer.Option("--farm", metavar="ID", help="Train it only on this farm. Repeatable.")
]
FractionOption = Annotated[
    float | None, typer.Option(min=0, max=1, help="Train it only on this fraction of the farms.")
]
ParameterCountOption = Annotated[
    int | None, typer.Option(help="Default: 524288, or what named tensors need.")
]
BlockSizeOption = Annotated[int | None, typer.Option(help="Parameters per block. Default: 256.")]
InitialWeightsOption = Annotated[Path | None, typer.Option(help="A .safetensors or .npz file.")]
TensorKindsOption = Annotated[
    list[str] | None,
    typer.Option("--tensor-kind", help=f"NAME=KIND, one of {', '.join(TensorKind)}. Default: inferred."),
]


def build_model_fields(
    trainer: str | None,
    parameter_count: int | None,
    block_size: int | None,
    initial_weights: Path | None,
    tensor_kinds: Sequence[str] | None,
) -> dict[str, Any]:
    """Return the fields of `ModelSettings` that the options give."""
    if initial_weights is not None and parameter_count is None:
        from joulefed.modelfile import count_named_parameters  # It imports NumPy.

        parameter_count = count_named_parameters(initial_weights, block_size)
    fields = {
        "trainer": trainer,
        "parameter_count": parameter_count,
        "block_size": block_size,
        "initial_weights": initial_weights,
        "tensor_kinds": dict(map(_parse_tensor_kind, tensor_kinds)) if tensor_kinds else None,
    }
    return {name: value for name, value in fields.items() if value is not None}


def check_identifier(description: str, text: str) -> None:
    if not re.match(MODEL_NAME_PATTERN, text):
        raise InputError(
            f"{description} {text!r} must be a lowercase letter, and up to 31 further ones, digits, - or _"
        )


def fetch_model_status(config_path: Path, name: str) -> ModelStatus:
    status = call_cluster(config_path, lambda client: client.get_status(include_replicas=False))
    for model in status.list_models():
        if model.name == name:
            return model
    raise InputError(f"no model has name={name!r}: `joulefed model list` lists them")


def check_default_model(config_path: Path, name: str, *, may_be_retired: bool = False) -> None:
    """A command without --name concerns `default`, even if another model has replaced it."""
    if name != DEFAULT_MODEL_NAME:
        return
    status = call_cluster(config_path, lambda client: client.get_status(include_replicas=False))
    role = status.get_model(name).role
    if role is ModelRole.RETIRED and not may_be_retired:
        raise InputError(f"{describe_role(status, name)} Choose a model with --name")
    if role is not ModelRole.SERVING:
        print_notes([f"this concerns {name!r}, and --name chooses another. {describe_role(status, name)}"])


def warn_of_unknown_farms(config_path: Path, farm_ids: Sequence[str] | None) -> None:
    """A trial may name a farm that joins later, so a misspelled one is no error."""
    if not farm_ids:
        return
    try:
        fleet = call_cluster(config_path, lambda client: client.get_fleet())
    except UnavailableError:
        return
    unknown_ids = sorted(set(farm_ids) - {farm.farm_id for farm in fleet.farms})
    print_notes(f"no gateway of farm {farm_id!r} has connected" for farm_id in unknown_ids)


def parse_trial(farm_ids: Sequence[str] | None, fraction: float | None) -> Trial | None:
    if not farm_ids and fraction is None:
        return None
    return convert_fields({"farm_ids": farm_ids or [], "fraction": fraction or 0.0}, Trial)


def parse_assignments(assignments: Sequence[str] | None) -> dict[str, Any]:
    """Return the changes of round settings that KEY=VALUE texts state."""
    changes: dict[str, Any] = {}
    for assignment in assignments or ():
        key, separator, value = assignment.partition("=")
        if not separator:
            raise InputError(f"{assignment!r} is not of the form KEY=VALUE")
        table_name, _, name = key.removeprefix("round.").partition(".")
        if table_name != "hyperparameters":
            changes[key.removeprefix("round.")] = value
        elif name:
            changes.setdefault(table_name, {})[name] = value or None
        else:
            raise InputError(f"{assignment!r} is not of the form hyperparameters.NAME=VALUE")
    return changes


def describe_trainer(model: ModelStatus) -> str:
    digest = f"@{model.package.digest[:SHORT_DIGEST_LENGTH]}" if model.package else ""
    return model.specification.trainer + digest


def describe_farms(model: ModelStatus) -> str | None:
    if model.role is ModelRole.RETIRED:
        return None
    if model.trial is None:
        return "all"
    parts = sorted(map(repr, model.trial.farm_ids))
    if model.trial.fraction:
        parts.append(f"{100 * model.trial.fraction:g}%")
    return ", ".join(parts)


def describe_role(status: ClusterStatus, name: str) -> str:
    """Return sentences on what the model does now, and on the forecast of its kind of label."""
    model = status.get_model(name)
    forecast = f"the forecast of the label kind {model.label_kind!r}"
    if model.role is ModelRole.SERVING:
        return (
            f"Model {name!r} serves {forecast}, and trains on all farms with quorum={model.settings.quorum}."
        )
    serving_names = (
        f"Model {item.name!r}"
        for item in status.models
        if item.role is ModelRole.SERVING and item.label_kind == model.label_kind
    )
    role = (
        "is retired"
        if model.role is ModelRole.RETIRED
        else f"is a candidate on farms: {describe_farms(model)}"
    )
    return f"Model {name!r} {role}. {next(serving_names, 'No model')} serves {forecast}."


def _parse_tensor_kind(text: str) -> tuple[str, TensorKind]:
    name, _, kind = text.rpartition("=")
    if not name or kind not in tuple(TensorKind):
        raise InputError(f"--tensor-kind {text!r} is not NAME=KIND with one of {', '.join(TensorKind)}")
    return name, TensorKind(kind)
