"""The CSV file of `gateway enroll`."""

from pathlib import Path
from typing import Any

import msgspec

from joulefed.csv_files.gateways import group_gateway_rows
from joulefed.csv_files.spreadsheet import read_spreadsheet
from joulefed.gateway.config import MAX_CORE_COUNT
from joulefed.learning.labels import MIN_LABEL_EPSILON, LabelEpsilon
from joulefed.learning.noise import MIN_SIGNAL_RATIO, SignalRatio
from joulefed.protocol.membership import MAX_PORT

ID_COLUMNS = ("gateway_id", "farm_id")
TEXT_COLUMNS = ("listen_host", "forecast_host")
NUMBER_COLUMNS = {  # Minimum, maximum and type.
    "listen_port": (0, MAX_PORT, int),
    "forecast_port": (0, MAX_PORT, int),
    "capacity": (0, 2**31 - 1, int),
    "core_count": (1, MAX_CORE_COUNT, int),
    "job_cpu_s": (0, 10**9, float),
}
PRIVACY_COLUMNS = {  # Minimum and type. They may be infinite, which `parse_numbers` refuses.
    "label_epsilon": (MIN_LABEL_EPSILON, LabelEpsilon),
    "update_signal_ratio": (MIN_SIGNAL_RATIO, SignalRatio),
}


def load_gateway_rows(path: Path, notes: list[str]) -> list[dict[str, Any]]:
    """Return the fields of GatewayConfig in each row. An empty cell yields no field."""
    sheet = read_spreadsheet(
        path, ID_COLUMNS, [*TEXT_COLUMNS, *NUMBER_COLUMNS, *PRIVACY_COLUMNS], notes=notes
    )
    sheet.note_ignored_columns()
    farm_ids = sheet.parse_ids("farm_id")
    for index, (farm_id, text) in enumerate(zip(farm_ids, sheet.get_texts("farm_id"), strict=True)):
        if text != farm_id:  # A wrong guess would be in a certificate.
            raise sheet.build_cell_error("farm_id", index, f"is another spelling of {farm_id!r}")
    group_gateway_rows(sheet, farm_ids)
    rows = sheet.parse_filled_numbers(NUMBER_COLUMNS, limits=NUMBER_COLUMNS)
    for column in (*ID_COLUMNS, *TEXT_COLUMNS):
        for row, text in zip(rows, sheet.get_texts(column), strict=True):
            if text:
                row[column] = text
    for column, (minimum, value_type) in PRIVACY_COLUMNS.items():
        for index, text in enumerate(sheet.get_texts(column)):
            if text:
                try:
                    rows[index][column] = msgspec.convert(float(text.replace(",", ".")), value_type)
                except (ValueError, msgspec.ValidationError) as error:
                    cause = f"is neither inf nor a number of at least {minimum}"
                    raise sheet.build_cell_error(column, index, cause) from error
    return rows
