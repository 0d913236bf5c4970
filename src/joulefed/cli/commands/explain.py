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
    round_id: Annotated[
        int | None, typer.Option("--round", min=0, metavar="ID", help="Show it as of this ended round.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show a sensor's budget, both costs, and the reason for its last decision."""
    if round_id is None:
        explanation = call_cluster(config, lambda client: client.explain_sensor(sensor, farm))
    else:
        from joulefed.archive.reader import explain_sensor_in_round  # It imports NumPy and the planner.

        explanation = call_cluster(
            config, lambda client: explain_sensor_in_round(client, round_id, sensor, farm)
        )
    if as_json:
        print_json(explanation)
    else:
        fields = msgspec.structs.asdict(explanation)
        if battery := fields.pop("battery"):
            fields |= msgspec.structs.asdict(battery)
        print(fields.pop("summary"), *fields.pop("notes"), "", sep="\n")
        print_table(["field", "value"], ([name, _format_value(value)] for name, value in fields.items()))


def _format_value(value: object) -> object:
    if not isinstance(value, float):
        return value
    return f"{value:.3g}" if 0 < abs(value) < 0.1 else f"{value:.3f}"
