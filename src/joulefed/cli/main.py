"""Command discovery and error reporting."""

import importlib
import io
import os
import pkgutil
import sys
from collections.abc import Sequence

import typer

from joulefed.cli import commands
from joulefed.errors import InputError, JoulefedError

GROUP_HELP = {
    "cluster": "Create, back up and restore a cluster.",
    "certificate": "Issue, renew and revoke certificates.",
    "coordinator": "Run a coordinator replica.",
    "gateway": "Enroll and run gateways.",
    "model": "Export, apply and roll back the model.",
    "observations": "Manage the scouting results on a gateway.",
    "sensor": "Manage the sensors of a farm.",
}


def build_app(arguments: Sequence[str]) -> typer.Typer:
    """Return an application with the command that `arguments` names, or with all if it names none.

    Importing only one command keeps aiohttp and aiocoap out of the start-up time of the others.
    """
    paths = [tuple(module.name.split("_")) for module in pkgutil.iter_modules(commands.__path__)]
    selected = [path for path in paths if tuple(arguments[: len(path)]) == path]
    app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)
    app.callback(help="Coordinate energy-budgeted federated learning on sensor fleets.")(lambda: None)
    groups: dict[tuple[str, ...], typer.Typer] = {(): app}
    for path in selected or paths:
        for depth, name in enumerate(path[:-1], start=1):
            if path[:depth] not in groups:
                groups[path[:depth]] = typer.Typer(no_args_is_help=True, help=GROUP_HELP[name])
                groups[path[: depth - 1]].add_typer(groups[path[:depth]], name=name)
        module = importlib.import_module(f"{commands.__name__}.{'_'.join(path)}")
        groups[path[:-1]].command(path[-1])(module.run_command)
    return app


def main() -> None:
    # joulefed scales by processes; a BLAS thread pool in each would oversubscribe the cores.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8")
    try:
        sys.exit(build_app(sys.argv[1:])(prog_name="joulefed"))
    except JoulefedError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2 if isinstance(error, InputError) else 1)
