"""`joulefed audit`."""

from typing import Annotated

import typer

from joulefed.audit.auditor import AuditReport, audit_cluster
from joulefed.cli.connection import call_cluster, load_client_config
from joulefed.cli.output import ConfigOption, JsonOption, print_json
from joulefed.client.replicas import describe_missing_partitions
from joulefed.errors import UnavailableError


def describe_recomputation(report: AuditReport) -> str:
    recomputed = "no version"
    if report.recomputed_count:
        recomputed = f"back to version {report.oldest_recomputed_version}"
    return (
        f"checked back to round {report.oldest_round_id}, and recomputed {recomputed}; "
        f"versions with expired payloads or pruned weights: {report.skipped_count}"
    )


def run_command(
    config: ConfigOption,
    rounds: Annotated[
        int | None, typer.Option(min=1, help="Audit only this many of the newest rounds.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Replay the retained log against the promises and recompute each version. Exits 1 on a violation."""
    report = call_cluster(
        config, lambda _: audit_cluster(load_client_config(config), rounds, is_partial=True)
    )
    if as_json:
        print_json(report)
    else:
        for violation in report.violations:
            print(violation)
        if report.skipped_count:
            print(describe_recomputation(report))
        print(
            f"{report.round_count} rounds, {report.update_count} updates, {report.violation_count} violations"
        )
    if report.violations:
        raise typer.Exit(1)
    for note in describe_missing_partitions(report.missing_partitions):
        raise UnavailableError(f"the audit is incomplete: {note}, and so is each round with their updates")
