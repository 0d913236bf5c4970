"""`joulefed model promote`."""

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import NameArgument, describe_role
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.cli.signing import SignerOption, sign_if_retired


def run_command(
    name: NameArgument, config: ConfigOption, cluster: SignerOption = None, as_json: JsonOption = False
) -> None:
    """Make a model serve the forecast of its kind of label. The one that did so trains on as a candidate."""
    sign_if_retired(config, cluster, name)
    status = call_cluster(config, lambda client: client.promote_model(name))
    print_outcome(status.get_model(name), as_json, describe_role(status, name))
