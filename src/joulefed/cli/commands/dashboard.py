"""`joulefed dashboard`: the live view of a cluster."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import tzinfo
from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.connection import load_client_config
from joulefed.cli.daemon import run_until_signal
from joulefed.cli.model_source import load_model_source, wrap_weights
from joulefed.cli.output import ConfigOption, print_notes
from joulefed.cli.sensor_options import ColumnOption, TimeZoneOption
from joulefed.client.operator import OperatorClient
from joulefed.dashboard.losses import track_losses
from joulefed.dashboard.server import serve_dashboard
from joulefed.deployment.access import resend_revocations
from joulefed.errors import InputError, JoulefedError
from joulefed.learning.blocks import Values
from joulefed.protocol.membership import MAX_PORT
from joulefed.protocol.models import DEFAULT_MODEL_NAME

LossFunction = Callable[[Values], float]


def run_command(
    config: ConfigOption,
    port: Annotated[
        int, typer.Option(min=0, max=MAX_PORT, help="Port on 127.0.0.1; 0 picks a free one.")
    ] = 8080,
    readings: Annotated[
        Path | None,
        typer.Option(metavar="CSV", help="Held-out readings, as in `model predict`, to plot the loss."),
    ] = None,
    observations: Annotated[Path | None, typer.Option(metavar="CSV", help="Held-out observations.")] = None,
    gateway_config: Annotated[
        Path | None, typer.Option(metavar="FILE", help="The gateway that knows the held-out sensors' plots.")
    ] = None,
    mappings: ColumnOption = None,
    time_zone: TimeZoneOption = None,
    name: Annotated[
        str, typer.Option(metavar="MODEL", help="The model whose held-out loss to plot.")
    ] = DEFAULT_MODEL_NAME,
) -> None:
    """Serve a read-only live view of the cluster on localhost."""
    compute_loss = None
    if readings and observations:
        compute_loss = _create_loss_function(
            gateway_config or config, name, readings, observations, mappings or (), time_zone
        )
    elif readings or observations or gateway_config or mappings or time_zone or name != DEFAULT_MODEL_NAME:
        raise InputError("the held-out loss requires both --readings and --observations")
    run_until_signal(_serve_forever(config, port, name, compute_loss))


def _create_loss_function(
    config: Path,
    name: str,
    readings: Path,
    observations: Path,
    mappings: Sequence[str],
    time_zone: tzinfo | None,
) -> LossFunction:
    source = load_model_source(config, None, None, name)
    predictor = source.create_predictor(readings, mappings, time_zone)
    label_file = predictor.load_labels(observations, source.farm_id)
    predictor.compute_score(label_file)  # Refuses files without a common plot and time.
    print_notes(predictor.notes)

    def compute_loss(weights: Values) -> float:
        return predictor.compute_score(label_file, wrap_weights(None, weights)).loss

    return compute_loss


async def _serve_forever(config_path: Path, port: int, name: str, compute_loss: LossFunction | None) -> None:
    config = load_client_config(config_path)
    losses: dict[int, float] = {}
    async with (
        OperatorClient(config) as client,
        serve_dashboard(client, port, losses if compute_loss else None) as url,
    ):
        print(url, flush=True)
        with suppress(JoulefedError, PermissionError):  # The page shows an outage and a pending restore.
            if (await client.get_status(include_replicas=False)).awaits_revocations:
                await resend_revocations(config_path, config)
        await (track_losses(client, compute_loss, losses, name) if compute_loss else asyncio.Event().wait())
