"""`joulefed model demote`."""

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import NameArgument, describe_role
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome


def run_command(name: NameArgument, config: ConfigOption, as_json: JsonOption = False) -> None:
    """Undo a model's promotion: its predecessor serves the forecast again."""
    status = call_cluster(config, lambda client: client.demote_model(name))
    print_outcome(status.get_model(name), as_json, describe_role(status, name))
