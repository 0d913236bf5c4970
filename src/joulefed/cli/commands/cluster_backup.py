"""`joulefed cluster backup`."""

from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_notes, print_outcome
from joulefed.client.operator import OperatorClient
from joulefed.client.replicas import describe_missing_partitions
from joulefed.deployment.backup import write_backup


def run_command(
    directory: Annotated[Path, typer.Argument(help="A new directory, or an earlier backup to update.")],
    config_path: ConfigOption,
    as_json: JsonOption = False,
) -> None:
    """Copy the running cluster's settings, round records and model versions."""
    entry = call_cluster(config_path, lambda client: write_backup(client, directory)).round
    for note in describe_missing_partitions(call_cluster(config_path, OperatorClient.list_lost_partitions)):
        print_notes([f"{note}; their label key digests are those of the last backup in {directory}, if any"])
    round_id, version = entry.record.round_id, entry.version
    content = f"of {len(entry.models)} models" if entry.added_models else f"and version {version}"
    message = f"{directory} holds the history up to round {round_id} {content}."
    print_outcome({"directory": directory, "round_id": round_id, "model_version": version}, as_json, message)
