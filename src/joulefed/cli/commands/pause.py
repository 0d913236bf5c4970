"""`joulefed pause`."""

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.client.operator import OperatorClient


def run_command(config: ConfigOption, as_json: JsonOption = False) -> None:
    """Announce no further round. Returns when the round in progress has ended."""
    status = call_cluster(config, OperatorClient.pause)
    version = "" if len(status.models) > 1 else f", at version {status.model_version}"
    print_outcome(status, as_json, f"Paused after round {status.round_id}{version}.")
