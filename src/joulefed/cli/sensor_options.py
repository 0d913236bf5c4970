"""What the `sensor` commands share."""

from collections.abc import Sequence
from datetime import tzinfo
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from joulefed.csv_files.time_zones import parse_zone_option
from joulefed.protocol.models import LabelKind

DEFAULT_SENSOR_DIRECTORY = Path("sensors")

GatewayConfigOption = Annotated[
    Path, typer.Option("--config", metavar="FILE", help="The gateway's TOML file.")
]
SensorDirectoryOption = Annotated[
    Path, typer.Option(metavar="DIR", help="The sensors' files, with their secrets. Keep it off the gateway.")
]
ReadingsSensorOption = Annotated[
    str | None, typer.Option(help="The only sensor to read. Default without sensor_id: the file's name.")
]
ColumnOption = Annotated[
    list[str] | None,
    typer.Option(
        "--column",
        metavar="TARGET=NAME[:UNIT]",
        help="The readings file's own name and unit of a column: 'temperature_c=Temp Out:fahrenheit'.",
    ),
]


def _parse_time_zone(text: str) -> tzinfo:
    try:
        return parse_zone_option(text)
    except ValueError as error:
        raise typer.BadParameter(str(error)) from error


TimeZoneOption = Annotated[
    tzinfo | None,
    typer.Option(
        "--time-zone",
        parser=_parse_time_zone,
        metavar="ZONE",
        help="Of times for which the file states no zone: Europe/Berlin or UTC-8. Default: the local one.",
    ),
]


def _parse_label_kind(text: str) -> str:
    try:
        return str(msgspec.convert(text, LabelKind))
    except msgspec.ValidationError as error:
        message = f"{text!r} is not a lowercase letter and up to 31 of a-z, 0-9, _ and -"
        raise typer.BadParameter(message) from error


LabelKindOption = Annotated[
    str,
    typer.Option(
        "--kind", parser=_parse_label_kind, metavar="KIND", help="The kind of label, such as frost."
    ),
]


def print_remaining_gateways(gateway_ids: Sequence[str]) -> None:
    if gateway_ids:
        print(
            f"Unless already done, repeat this command on the gateways {', '.join(map(repr, gateway_ids))}."
        )
