"""`joulefed model prune`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import NameOption, check_default_model
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.protocol.models import DEFAULT_MODEL_NAME


def run_command(
    before: Annotated[int, typer.Option(min=0, help="The oldest version to keep.")],
    config: ConfigOption,
    name: NameOption = DEFAULT_MODEL_NAME,
    as_json: JsonOption = False,
) -> None:
    """Delete the weights of old versions from every replica. This cannot be undone."""
    check_default_model(config, name, may_be_retired=True)
    status = call_cluster(config, lambda client: client.prune_models(before, name))
    print_outcome(status, as_json, f"The replicas are deleting the versions before {before}.")
