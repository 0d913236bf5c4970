"""`joulefed audit`."""

from typing import Annotated

import typer

from joulefed.audit.auditor import audit_cluster
from joulefed.cli.connection import call_cluster, load_client_config
from joulefed.cli.output import ConfigOption, JsonOption, print_json


def run_command(
    config: ConfigOption,
    rounds: Annotated[
        int | None, typer.Option(min=1, help="Audit only this many of the newest rounds.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Replay the retained log against the promises and recompute each version. Exits 1 on a violation."""
    report = call_cluster(config, lambda _: audit_cluster(load_client_config(config), rounds))
    if as_json:
        print_json(report)
    else:
        for violation in report.violations:
            print(violation)
        print(
            f"{report.round_count} rounds, {report.update_count} updates, {report.violation_count} violations"
        )
    if report.violations:
        raise typer.Exit(1)
