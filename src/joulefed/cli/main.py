"""Command discovery and error reporting."""

import ast
import gc
import importlib
import io
import os
import pkgutil
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Annotated, NoReturn

import typer

from joulefed import __version__
from joulefed.cli import commands
from joulefed.cli.init_process import fork_if_init
from joulefed.errors import InputError, JoulefedError

MAX_MESSAGE_LENGTH = 2000
GROUP_HELP = {
    "cluster": "Create, grow, back up and restore a cluster.",
    "certificate": "Issue, renew and revoke certificates.",
    "coordinator": "Run a coordinator replica.",
    "farm": "Exclude a farm from training, and admit it again.",
    "fleet": "Inspect and export the running fleet.",
    "gateway": "Enroll and run gateways.",
    "group": "Add and drain groups of replicas.",
    "model": "Add, promote, retire, export and roll back models.",
    "observations": "Manage the scouting results on a gateway.",
    "readings": "Manage the sensors' readings on a gateway.",
    "replica": "Add, replace and remove replicas.",
    "sensor": "Manage the sensors of a farm.",
}


def build_app(arguments: Sequence[str]) -> typer.Typer:
    """Return an application with the command that `arguments` names, or else with every command's summary.

    Only the named command is imported, which keeps the others' dependencies out of its start-up time.
    """
    words = tuple(argument for argument in arguments if argument != "--")
    paths = [tuple(module.name.split("_")) for module in pkgutil.iter_modules(commands.__path__)]
    selected = [path for path in paths if words[: len(path)] == path]
    app = typer.Typer(add_completion=False, pretty_exceptions_enable=False, rich_markup_mode=None)
    app.callback()(_declare_root_options)
    groups: dict[tuple[str, ...], typer.Typer] = {(): app}
    for path in selected or paths:
        for depth, name in enumerate(path[:-1], start=1):
            if path[:depth] not in groups:
                groups[path[:depth]] = typer.Typer(help=GROUP_HELP[name])
                groups[path[: depth - 1]].add_typer(groups[path[:depth]], name=name)
        group, module_name = groups[path[:-1]], "_".join(path)
        if selected:
            group.command(path[-1])(importlib.import_module(f"{commands.__name__}.{module_name}").run_command)
        else:
            group.add_typer(typer.Typer(), name=path[-1], short_help=_read_summary(module_name))
    return app


def _read_summary(module_name: str) -> str | None:
    """Return the docstring of a command's `run_command` without importing its module."""
    tree = ast.parse(Path(commands.__path__[0], f"{module_name}.py").read_bytes())
    functions = {node.name: node for node in tree.body if isinstance(node, ast.FunctionDef)}
    return ast.get_docstring(functions["run_command"])


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"joulefed {__version__}")
        raise typer.Exit


def _declare_root_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Show the version and exit.")
    ] = False,
) -> None:
    """Coordinate energy-budgeted federated learning on sensor fleets."""


def _exit_with_error(message: str, exit_code: int) -> NoReturn:
    """Print `message`, which can quote any input, as one line of bounded length without control codes."""
    if len(message) > MAX_MESSAGE_LENGTH:
        message = f"{message[: MAX_MESSAGE_LENGTH // 2]} ... {message[-MAX_MESSAGE_LENGTH // 2 :]}"
    line = "".join(character if character.isprintable() else repr(character)[1:-1] for character in message)
    print(f"error: {line}", file=sys.stderr)
    sys.exit(exit_code)


def main() -> None:
    fork_if_init()
    # joulefed scales by processes; a BLAS thread pool in each would oversubscribe the cores.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8", errors="backslashreplace")
    arguments = sys.argv[1:]
    if all(argument in GROUP_HELP for argument in arguments):
        arguments.append("--help")
    # Imported objects are never garbage. Scanning them, also at exit, would take a fifth of a short command.
    gc.disable()
    app = build_app(arguments)
    gc.freeze()
    gc.enable()
    try:
        exit_code = app(arguments, prog_name="joulefed", standalone_mode=False)
        print(end="", flush=True)
    except typer.TyperException as error:
        _exit_with_error(error.format_message().replace("Value error, ", ""), error.exit_code)
    except JoulefedError as error:
        _exit_with_error(str(error), 2 if isinstance(error, InputError) else 1)
    except OSError as error:
        with suppress(OSError):
            sys.stdout.close()  # Otherwise the interpreter repeats a failed flush at exit.
        _exit_with_error(str(error) or repr(error), 1)
    sys.exit(exit_code)
