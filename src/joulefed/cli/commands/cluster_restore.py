"""`joulefed cluster restore`."""

from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.config import ReplicaConfig, load_config
from joulefed.deployment.backup import restore_replica


def run_command(
    directory: Annotated[Path, typer.Argument(help="The directory of `cluster backup`.")],
    config_path: ConfigOption,
    is_alone: Annotated[
        bool, typer.Option("--alone", help="Make this the only replica: the others are lost.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Initialize a stopped replica's empty data directory from a backup. Do so on every replica."""
    config = load_config(config_path, ReplicaConfig)
    entry = restore_replica(config, directory, is_alone).round
    version = entry.version
    subject = "each model's newest version" if entry.added_models else f"version {version}"
    message = f"Restored replica {config.name}. The cluster will republish {subject} and stay paused."
    print_outcome({"name": config.name, "source_version": version}, as_json, message)
