"""`joulefed model rollback`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import NameOption, check_default_model
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.protocol.models import DEFAULT_MODEL_NAME


def run_command(
    version: Annotated[int, typer.Argument(min=0, help="The version whose weights to restore.")],
    config: ConfigOption,
    name: NameOption = DEFAULT_MODEL_NAME,
    as_json: JsonOption = False,
) -> None:
    """Republish old weights as the next version, once the round in progress has ended."""
    check_default_model(config, name)
    status = call_cluster(config, lambda client: client.roll_back_model(version, name=name))
    print_outcome(status, as_json, f"Version {status.rollback_version} has the weights of version {version}.")
