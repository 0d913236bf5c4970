"""`joulefed doctor`."""

import typer

from joulefed.cli.output import ConfigOption, JsonOption, print_json, print_table
from joulefed.deployment.doctor import diagnose_config
from joulefed.deployment.findings import Severity


def run_command(config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Check a bundle's certificate, clocks, ports, disk and etcd. Exits with code 1 if a check fails."""
    findings = diagnose_config(config_path)
    failure_count = sum(finding.status is Severity.FAILED for finding in findings)
    if as_json:
        print_json({"failure_count": failure_count, "checks": findings})
    else:
        rows = []
        for finding in findings:
            rows.append((finding.check, finding.status.value, finding.detail))
            if finding.fix is not None:
                rows.append(("", "", f"fix: {finding.fix}"))
        print_table(("check", "status", "detail"), rows)
    if failure_count:
        raise typer.Exit(1)
