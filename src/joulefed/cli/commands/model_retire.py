"""`joulefed model retire`."""

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import NameArgument, describe_role
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome


def run_command(name: NameArgument, config: ConfigOption, as_json: JsonOption = False) -> None:
    """Stop training and serving a model. Its versions remain, and `model trial` or `promote` resumes it."""
    status = call_cluster(config, lambda client: client.retire_model(name))
    print_outcome(status.get_model(name), as_json, describe_role(status, name))
