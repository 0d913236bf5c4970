"""`joulefed explain`."""

from typing import Annotated

import msgspec
import typer

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import ConfigOption, JsonOption, print_json, print_table


def run_command(
    sensor: Annotated[str, typer.Argument(help="The sensor's id.")],
    config: ConfigOption,
    farm: Annotated[str | None, typer.Option(help="The farm, if several have a sensor with this id.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Show a sensor's budget, both costs, and the reason for its last decision."""
    explanation = call_cluster(config, lambda client: client.explain_sensor(sensor, farm))
    if as_json:
        print_json(explanation)
    else:
        fields = msgspec.structs.asdict(explanation)
        print(fields.pop("summary"), *fields.pop("notes"), "", sep="\n")
        rows = (
            [name, f"{value:.3f}" if isinstance(value, float) else value] for name, value in fields.items()
        )
        print_table(["field", "value"], rows)
