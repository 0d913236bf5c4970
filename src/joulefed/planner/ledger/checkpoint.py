"""Serialization of the ledger. Columns are compressed one by one, so it is never in memory twice."""

import zlib

import msgspec
import numpy as np
import zstandard
from msgspec.structs import astuple

from joulefed.errors import InputError
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.table import Columns, Table
from joulefed.protocol.sensor_energy import DAY_S

FORMAT_VERSION = 3


class _Column(msgspec.Struct, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    data: memoryview  # The values in C order, or one value if all are equal.
    is_compressed: bool = False  # With Zstandard. Format version 1 used zlib.


StoredTable = dict[str, _Column]


class _Header(msgspec.Struct):
    format_version: int


class _Statistics(msgspec.Struct):
    round_id: int
    round_number: int
    drain_rates: list[list[float]] = []


class _Checkpoint(_Header):
    statistics: _Statistics
    tables: dict[str, StoredTable]


def encode_ledger(ledger: Ledger) -> bytes:
    """Return a checkpoint. It omits `ledger.spec`, so call this between rounds."""
    tables = {name: encode_table(table) for name, table in ledger.get_tables().items()}
    statistics = _Statistics(ledger.round_id, ledger.round_number, ledger.drain_rates)
    return msgspec.msgpack.encode(_Checkpoint(FORMAT_VERSION, statistics, tables))


def decode_ledger(data: bytes | memoryview) -> Ledger:
    try:
        version = msgspec.msgpack.decode(data, type=_Header).format_version
        if not 1 <= version <= FORMAT_VERSION:
            raise ValueError(f"format_version={version}, expected at most {FORMAT_VERSION}")
        checkpoint = msgspec.msgpack.decode(data, type=_Checkpoint)
        stored = checkpoint.tables
        if version == 1:  # Until release 0.2.0, two other tables had the columns of these two.
            stored["reports"] = stored["charges"] = stored["reports"] | stored["history"]
        ledger = Ledger()
        ledger.round_id, ledger.round_number, ledger.drain_rates = astuple(checkpoint.statistics)
        for name, table in ledger.get_tables().items():
            if name in stored:
                table.load_columns(decode_table(stored[name], version))
    except (msgspec.DecodeError, zlib.error, zstandard.ZstdError, KeyError, TypeError, ValueError) as error:
        raise InputError(f"invalid planner checkpoint: {error}") from error
    for table in ledger.get_sensor_tables():
        table.ensure_rows(ledger.sensors.row_count)
    if "counted_until_s" not in stored.get("batteries", ()):  # Until release 0.3.0.
        excess_age_s = np.maximum(ledger.reports.age_s - DAY_S, 0.0)
        ledger.batteries.counted_until_s[:] = ledger.reports.measured_at_s + excess_age_s
    if version == 1:
        ledger.update_profile_tags(np.arange(ledger.sensors.row_count))
    return ledger


def encode_table(table: Table) -> StoredTable:
    columns = {}
    for name, values in table.get_columns().items():
        flat = values.reshape(-1)
        data = zstandard.compress((flat[:1] if (flat == flat[:1]).all() else flat).data, level=1)
        # The copy frees the buffer of `data`, which has the uncompressed size.
        columns[name] = _Column(values.dtype.str, values.shape, memoryview(bytearray(data)), True)
    return columns


def decode_table(columns: StoredTable, version: int = FORMAT_VERSION) -> Columns:
    arrays = {}
    for name, column in columns.items():
        data = zstandard.decompress(column.data) if column.is_compressed else column.data
        flat = np.frombuffer(zlib.decompress(data) if version == 1 else data, column.dtype)
        arrays[name] = np.broadcast_to(flat, column.shape) if len(flat) == 1 else flat.reshape(column.shape)
    return arrays
