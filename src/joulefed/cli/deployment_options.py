"""Options and steps that the deployment commands share."""

import asyncio
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any

import typer

from joulefed.cli.connection import load_client_config
from joulefed.cli.output import print_outcome
from joulefed.deployment.access import revoke_serials
from joulefed.deployment.bundles import Deployment

CHANGE_TIMEOUT_S = 30.0  # For each call during a change of members.
ClusterOption = Annotated[
    Path, typer.Option("--cluster", metavar="DIR", help="The directory that `cluster init` wrote.")
]
OperatorConfigOption = Annotated[
    Path | None,
    typer.Option("--config", metavar="FILE", help="Default: clients/operator/client.toml under --cluster."),
]


def select_given_options(**options: Any) -> dict[str, Any]:
    return {name: value for name, value in options.items() if value is not None}


def run_revocation(
    deployment: Deployment,
    config_path: Path | None,
    serials: Sequence[str],
    as_json: bool,
    gateway: tuple[str, str] | None = None,
) -> None:
    config = load_client_config(deployment.choose_operator_config(config_path))
    revoked_serials = asyncio.run(revoke_serials(deployment.authority, config, serials, gateway))
    message = f"Revoked {len(serials)} certificate(s). The cluster refuses {len(revoked_serials)} in all."
    print_outcome({"revoked_serials": revoked_serials}, as_json, message)
