"""`joulefed model unpin`."""

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import NameOption, check_default_model
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.protocol.models import DEFAULT_MODEL_NAME


def run_command(
    config: ConfigOption, name: NameOption = DEFAULT_MODEL_NAME, as_json: JsonOption = False
) -> None:
    """Let forecasts follow the training again."""
    check_default_model(config, name)
    print_outcome(
        call_cluster(config, lambda client: client.unpin_model(name)), as_json, "No version is pinned."
    )
