"""`joulefed model export`."""

from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import NameOption, check_default_model
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.modelfile import check_model_suffix, save_model
from joulefed.protocol.models import DEFAULT_MODEL_NAME


def run_command(
    file: Annotated[Path, typer.Argument(help="A .safetensors or .npz file to write.")],
    config: ConfigOption,
    version: Annotated[int | None, typer.Option(min=0, help="Default: the newest.")] = None,
    name: NameOption = DEFAULT_MODEL_NAME,
    as_json: JsonOption = False,
) -> None:
    """Write a published version to a file."""
    check_model_suffix(file)
    check_default_model(config, name, may_be_retired=True)
    exported_version, weights = call_cluster(config, lambda client: client.fetch_model(version, name))
    status = call_cluster(config, lambda client: client.get_status(include_replicas=False))
    settings = status.get_model(name).specification
    save_model(file, weights, exported_version, settings.tensor_shapes, settings.trainer)
    result = {"file": file, "model_version": exported_version, "parameter_count": weights.size}
    print_outcome(result, as_json, f"Wrote version {exported_version} to {file}.")
