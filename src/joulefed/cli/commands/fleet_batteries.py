"""`joulefed fleet batteries`."""

from typing import Annotated

import typer
from msgspec.structs import astuple

from joulefed.cli.connection import call_cluster
from joulefed.cli.output import (
    ConfigOption,
    CsvOption,
    JsonOption,
    get_result_stream,
    print_json,
    print_notes,
    print_table,
)
from joulefed.client.replicas import describe_missing_partitions
from joulefed.csv_files.writer import SpreadsheetWriter
from joulefed.errors import InputError
from joulefed.protocol.operator import MAX_LISTED_BATTERY_COUNT, BatteryQuery, BatteryStatus

DEFAULT_LIMIT = BatteryQuery().limit


def run_command(
    config: ConfigOption,
    farm: Annotated[str | None, typer.Option(help="List only this farm's sensors.")] = None,
    limit: Annotated[
        int, typer.Option(min=1, max=MAX_LISTED_BATTERY_COUNT, help="Number of sensors.")
    ] = DEFAULT_LIMIT,
    as_csv: CsvOption = False,
    as_json: JsonOption = False,
) -> None:
    """List the sensors whose batteries will run out first."""
    if as_csv and as_json:
        raise InputError("--csv and --json exclude each other")
    result = call_cluster(config, lambda client: client.list_batteries(farm, limit))
    header, rows = BatteryStatus.__struct_fields__, list(map(astuple, result.batteries))
    if as_json:
        print_json(result)
    elif as_csv:
        SpreadsheetWriter(get_result_stream(), header).write_columns(*zip(*rows, strict=True))
    else:
        print_table(header, rows)
    print_notes(describe_missing_partitions(result.missing_partitions))
    if not rows:
        print_notes([f"no sensor {'' if farm is None else f'of farm {farm!r} '}has reported its battery"])
    elif result.sensor_count > len(rows):
        print_notes(
            [f"these are the first {len(rows):,} of {result.sensor_count:,} sensors; see --limit and --farm"]
        )
