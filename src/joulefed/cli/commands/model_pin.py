"""`joulefed model pin`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import NameOption, check_default_model
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.protocol.models import DEFAULT_MODEL_NAME


def run_command(
    version: Annotated[int, typer.Argument(min=0, help="The version whose weights the forecasts use.")],
    config: ConfigOption,
    name: NameOption = DEFAULT_MODEL_NAME,
    as_json: JsonOption = False,
) -> None:
    """Roll back to a version, and keep every forecast on it while training goes on."""
    check_default_model(config, name)
    status = call_cluster(config, lambda client: client.roll_back_model(version, is_pinned=True, name=name))
    message = (
        f"Forecasts are pinned to version {status.rollback_version}, with the weights of version {version}."
    )
    print_outcome(status, as_json, message)
