"""`joulefed gateway install`."""

from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.output import JsonOption, print_notes, print_outcome
from joulefed.deployment.installation import CONFIG_FILE_NAME, check_machine, install_bundle, start_service


def run_command(
    bundle: Annotated[Path, typer.Argument(help="The directory that `gateway enroll` wrote.")],
    replace_sensors: Annotated[
        bool,
        typer.Option("--replace-sensors", help="Give an installed gateway exactly the bundle's sensors."),
    ] = False,
    root: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Only write the files, below this directory.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Install a gateway's bundle on this machine, and start its service. Repeating it keeps all data."""
    if root is None:
        check_machine()
    notes: list[str] = []
    directory = install_bundle(bundle, root or Path("/"), replace_sensors, notes)
    print_notes(notes)
    if root is None:
        start_service(directory)
    config_path = directory / CONFIG_FILE_NAME
    message = (
        f"{'Wrote' if root else 'Started the gateway with'} {config_path}. Check it with `joulefed doctor`."
    )
    print_outcome({"config": config_path}, as_json, message)
