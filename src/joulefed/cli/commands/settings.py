"""`joulefed settings`."""

from typing import Annotated

import msgspec
import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import NameOption, check_default_model, parse_assignments
from joulefed.cli.output import ConfigOption, JsonOption, print_json, print_table
from joulefed.errors import InputError
from joulefed.protocol.models import DEFAULT_MODEL_NAME
from joulefed.protocol.settings import PER_MODEL_SETTING_NAMES


def run_command(
    config: ConfigOption,
    assignments: Annotated[
        list[str] | None, typer.Argument(metavar="[KEY=VALUE]...", help="Changes, such as quorum=8000.")
    ] = None,
    name: NameOption = DEFAULT_MODEL_NAME,
    as_json: JsonOption = False,
) -> None:
    """Show the round settings, or change them from the next announced round on."""
    changes = parse_assignments(assignments)
    if changes.keys() & PER_MODEL_SETTING_NAMES:
        check_default_model(config, name)
    status = call_cluster(
        config, lambda client: client.update_settings(changes, name) if changes else client.get_status(False)
    )
    if all(model.name != name for model in status.list_models()):
        raise InputError(f"no model has name={name!r}: `joulefed model list` lists them")
    settings = status.get_model(name).settings
    if as_json:
        print_json(settings)
    else:
        rows = msgspec.structs.asdict(settings)
        rows |= {f"hyperparameters.{key}": value for key, value in rows.pop("hyperparameters").items()}
        print_table(["key", "value"], rows.items())
