"""`joulefed settings`."""

from typing import Annotated, Any

import msgspec
import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_json, print_table
from joulefed.errors import InputError


def run_command(
    config: ConfigOption,
    assignments: Annotated[
        list[str] | None, typer.Argument(metavar="[KEY=VALUE]...", help="Changes, such as quorum=8000.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show the round settings, or change them from the next announced round on."""
    changes: dict[str, Any] = {}
    for assignment in assignments or ():
        key, separator, value = assignment.partition("=")
        if not separator:
            raise InputError(f"{assignment!r} is not of the form KEY=VALUE")
        table_name, _, name = key.removeprefix("round.").partition(".")
        if table_name != "hyperparameters":
            changes[key.removeprefix("round.")] = value
        elif name:
            changes.setdefault(table_name, {})[name] = value or None
        else:
            raise InputError(f"{assignment!r} is not of the form hyperparameters.NAME=VALUE")
    status = call_cluster(
        config, lambda client: client.update_settings(changes) if changes else client.get_status(False)
    )
    if as_json:
        print_json(status.settings)
    else:
        rows = msgspec.structs.asdict(status.settings)
        rows |= {f"hyperparameters.{name}": value for name, value in rows.pop("hyperparameters").items()}
        print_table(["key", "value"], rows.items())
