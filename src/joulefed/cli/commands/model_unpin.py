"""`joulefed model unpin`."""

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.client.operator import OperatorClient


def run_command(config: ConfigOption, as_json: JsonOption = False) -> None:
    """Let forecasts follow the training again."""
    print_outcome(call_cluster(config, OperatorClient.unpin_model), as_json, "No version is pinned.")
