"""`joulefed model promote`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import NameArgument, describe_role, fetch_model_status
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.cli.signing import SignerOption, sign_if_retired
from joulefed.errors import InputError
from joulefed.protocol.models import ModelRole


def run_command(
    name: NameArgument,
    config: ConfigOption,
    force: Annotated[bool, typer.Option("--force", help="Also if no round has trained it.")] = False,
    cluster: SignerOption = None,
    as_json: JsonOption = False,
) -> None:
    """Make a model serve the forecast of its kind of label. The one that did so trains on as a candidate."""
    previous = fetch_model_status(config, name)
    is_untrained = previous.version == previous.untrained_version
    if is_untrained and previous.role is not ModelRole.SERVING and not force:
        raise InputError(
            f"no round has trained model {name!r}: `joulefed rounds --name {name}` says why, "
            "and --force promotes it anyway"
        )
    sign_if_retired(config, cluster, name)
    status = call_cluster(config, lambda client: client.promote_model(name))
    message = describe_role(status, name)
    if status.get_model(name).settings.quorum != previous.settings.quorum:
        message += f" Its trial had quorum={previous.settings.quorum}."
    print_outcome(status.get_model(name), as_json, message)
