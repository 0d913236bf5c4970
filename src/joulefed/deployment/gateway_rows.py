"""The CSV file of `gateway enroll`."""

import math
from collections import Counter
from pathlib import Path
from typing import Any

import msgspec

from joulefed.config import MAX_PORT
from joulefed.csv_files.spreadsheet import Spreadsheet, read_spreadsheet
from joulefed.gateway.config import MAX_CORE_COUNT
from joulefed.learning.labels import MIN_LABEL_EPSILON, LabelEpsilon
from joulefed.protocol.messages import MAX_GATEWAYS_PER_FARM

TEXT_COLUMNS = ("listen_host", "forecast_host")
NUMBER_COLUMNS = {  # Minimum, maximum and type.
    "listen_port": (0, MAX_PORT, int),
    "forecast_port": (0, MAX_PORT, int),
    "capacity": (0, 2**31 - 1, int),
    "core_count": (1, MAX_CORE_COUNT, int),
    "job_cpu_s": (0, 10**9, float),
}


def read_gateway_spreadsheet(path: Path) -> Spreadsheet:
    return read_spreadsheet(
        path, ["gateway_id", "farm_id"], [*TEXT_COLUMNS, *NUMBER_COLUMNS, "label_epsilon"]
    )


def parse_gateway_rows(sheet: Spreadsheet) -> list[dict[str, Any]]:
    """Return the fields of GatewayConfig in each row. An empty cell yields no field."""
    rows: list[dict[str, Any]] = []
    seen_keys: set[tuple[str, str]] = set()
    gateway_counts: Counter[str] = Counter()
    sheet.parse_ids("gateway_id")
    for farm_id, gateway_id in zip(sheet.parse_ids("farm_id"), sheet.get_texts("gateway_id"), strict=True):
        if farm_id != sheet.get_texts("farm_id")[len(rows)]:  # A wrong guess would be in a certificate.
            raise sheet.build_cell_error("farm_id", len(rows), f"is another spelling of {farm_id!r}")
        if (farm_id, gateway_id) in seen_keys:
            raise sheet.build_cell_error("gateway_id", len(rows), f"occurs twice in farm {farm_id!r}")
        if gateway_counts[farm_id] == MAX_GATEWAYS_PER_FARM:
            raise sheet.build_cell_error("farm_id", len(rows), f"has over {MAX_GATEWAYS_PER_FARM} gateways")
        seen_keys.add((farm_id, gateway_id))
        gateway_counts[farm_id] += 1
        rows.append({"farm_id": farm_id, "gateway_id": gateway_id})
    for column in TEXT_COLUMNS:
        for row, text in zip(rows, sheet.get_texts(column), strict=True):
            if text:
                row[column] = text
    for column, (minimum, maximum, number_type) in NUMBER_COLUMNS.items():
        values = sheet.parse_numbers(
            column, minimum, maximum, default=math.nan, is_integer=number_type is int
        )
        for row, value in zip(rows, values.tolist(), strict=True):
            if not math.isnan(value):
                row[column] = number_type(value)
    for index, text in enumerate(sheet.get_texts("label_epsilon")):
        if text:
            try:  # Not `parse_numbers`, which refuses infinity.
                rows[index]["label_epsilon"] = msgspec.convert(float(text.replace(",", ".")), LabelEpsilon)
            except (ValueError, msgspec.ValidationError) as error:
                cause = f"is neither inf nor a number of at least {MIN_LABEL_EPSILON}"
                raise sheet.build_cell_error("label_epsilon", index, cause) from error
    return rows
