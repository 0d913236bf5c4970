"""`joulefed rounds`."""

from datetime import UTC, datetime
from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_json, print_table
from joulefed.protocol.operator import RoundHistory, RoundSummary


def run_command(
    config: ConfigOption,
    limit: Annotated[int, typer.Option(min=1, help="Number of rounds.")] = 20,
    before: Annotated[int | None, typer.Option(min=0, help="List only rounds with a lower id.")] = None,
    as_json: JsonOption = False,
) -> None:
    """List ended rounds, newest first."""
    rounds = call_cluster(config, lambda client: client.list_rounds(limit, before))
    if as_json:
        print_json(RoundHistory(rounds))
    else:
        header = [
            "round",
            "opened (UTC)",
            "outcome",
            "version",
            "jobs",
            "updates",
            "quorum",
            "delay_s",
            "note",
        ]
        print_table(header, map(_format_row, rounds))


def _format_row(summary: RoundSummary) -> list[object]:
    notes = [
        summary.abandon_reason,
        summary.is_quorum_lowered and "quorum lowered",
        summary.is_deadline_missed and not summary.abandon_reason and "deadline missed",
        summary.source_version is not None and f"{summary.kind} of version {summary.source_version}",
    ]
    return [
        summary.round_id,
        f"{datetime.fromtimestamp(summary.opened_unix_s, UTC):%Y-%m-%d %H:%M:%S}",
        summary.phase,
        summary.version,
        summary.assigned_count,
        summary.update_count,
        summary.quorum,
        None if summary.publish_delay_s is None else f"{summary.publish_delay_s:.1f}",
        ", ".join(str(note) for note in notes if note),
    ]
