"""`joulefed model sign`."""

from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.model_options import NameArgument, describe_trainer, fetch_model_status
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.cli.signing import SignerOption, sign_again


def run_command(
    name: NameArgument,
    config: ConfigOption,
    file: Annotated[
        Path | None,
        typer.Argument(help="The .py or .whl file that it was added with, if the authority is new."),
    ] = None,
    cluster: SignerOption = None,
    as_json: JsonOption = False,
) -> None:
    """Sign a model's trainer again, if gateways refuse its signature after a restore."""
    model = sign_again(config, cluster, fetch_model_status(config, name), file).get_model(name)
    print_outcome(model, as_json, f"Signed {describe_trainer(model)} for model {name!r}.")
