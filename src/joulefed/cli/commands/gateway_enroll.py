"""`joulefed gateway enroll`."""

import math
import sys
from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.deployment_options import ClusterOption, select_given_options
from joulefed.cli.output import JsonOption, print_json, print_notes, print_table
from joulefed.config import load_config
from joulefed.deployment.bundles import Deployment, GatewayBundle
from joulefed.deployment.gateway_rows import load_gateway_rows
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig
from joulefed.isolation.loading import load_trainer
from joulefed.learning.labels import POLICY_FIXES, accepts_randomized_labels
from joulefed.learning.noise import DEFAULT_SIGNAL_RATIO
from joulefed.protocol.outcomes import LabelPolicy
from joulefed.protocol.settings import ModelSettings


def run_command(
    cluster_directory: ClusterOption,
    file: Annotated[
        Path | None, typer.Argument(help="A CSV file with farm_id, gateway_id and any option as columns.")
    ] = None,
    farm_id: Annotated[str | None, typer.Option("--farm", help="The farm of a single gateway.")] = None,
    gateway_id: Annotated[str | None, typer.Option("--gateway", help="The id of a single gateway.")] = None,
    listen_host: Annotated[str | None, typer.Option(help="Faces the sensors. Default: 127.0.0.1.")] = None,
    listen_port: Annotated[int | None, typer.Option(help="Default: 5683.")] = None,
    capacity: Annotated[int | None, typer.Option(help="Offloaded jobs per round. Default: 60.")] = None,
    core_count: Annotated[int | None, typer.Option(help="Concurrent jobs. Default: 4.")] = None,
    job_cpu_s: Annotated[float | None, typer.Option(help="Duration of one job. Default: 4.")] = None,
    forecast_host: Annotated[str | None, typer.Option(help="Default: 127.0.0.1.")] = None,
    forecast_port: Annotated[int | None, typer.Option(help="Serve the forecast page on this port.")] = None,
    label_epsilon: Annotated[
        float | None, typer.Option(help="Lower hides scouting results better; inf not at all. Default: 2.")
    ] = None,
    update_signal_ratio: Annotated[
        float | None,
        typer.Option(help=f"Lower hides readings better; inf not at all. Default: {DEFAULT_SIGNAL_RATIO:g}."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Write a bundle for one gateway or for each row of a CSV file. Repeating it keeps valid certificates."""
    deployment = Deployment(cluster_directory)
    if file is not None and farm_id is None and gateway_id is None:
        notes: list[str] = []
        rows = load_gateway_rows(file, notes)
        print_notes(notes)
    elif file is None and farm_id is not None and gateway_id is not None:
        rows = [{"farm_id": farm_id, "gateway_id": gateway_id}]
    else:
        raise InputError("pass either a CSV file, or both --farm and --gateway")
    defaults = select_given_options(
        listen_host=listen_host,
        listen_port=listen_port,
        capacity=capacity,
        core_count=core_count,
        job_cpu_s=job_cpu_s,
        forecast_host=forecast_host,
        forecast_port=forecast_port,
        label_epsilon=label_epsilon,
        update_signal_ratio=update_signal_ratio,
    )
    bundles = deployment.enroll_gateways([defaults | row for row in rows])
    _warn_of_withheld_labels(deployment.specification.model, bundles)
    if as_json:
        print_json({"gateways": bundles})
    else:
        cells = [
            (item.farm_id, item.gateway_id, "new" if item.has_new_certificate else "kept", item.config)
            for item in bundles
        ]
        print_table(("farm", "gateway", "certificate", "configuration"), cells)


def _warn_of_withheld_labels(model: ModelSettings, bundles: list[GatewayBundle]) -> None:
    farm_ids = [
        bundle.farm_id
        for bundle in bundles
        if math.isfinite(load_config(bundle.config, GatewayConfig).label_epsilon)
    ]
    try:
        if not farm_ids or accepts_randomized_labels(load_trainer(model)):
            return
        cause = f"Trainer {model.trainer} does not accept randomized labels, so"
    except InputError:  # The operator's machine need not have the trainer.
        cause = f"Unless trainer {model.trainer} accepts randomized labels,"
    fix = POLICY_FIXES[LabelPolicy.UNSUPPORTED_TRAINER]
    print(
        f"{cause} the sensors of {len(farm_ids)} gateway(s), such as on farm {farm_ids[0]!r}, sit out: "
        f"{fix}. --label-epsilon inf does the former.",
        file=sys.stderr,
    )
