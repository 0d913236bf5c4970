"""`joulefed resume`."""

from typing import Annotated

import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome


def run_command(
    config: ConfigOption,
    after: Annotated[
        float | None,
        typer.Option(min=0, help="Seconds until the next round. Default: when the sensors next wake."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Open rounds again."""
    status = call_cluster(config, lambda client: client.resume(after))
    print_outcome(status, as_json, f"The next round opens in {status.next_round_after_s:.0f} s.")
