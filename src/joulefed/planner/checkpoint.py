"""Serialization of the planner's state between rounds."""

import zlib
from collections.abc import Mapping

import msgspec
import numpy as np

from joulefed.errors import InputError
from joulefed.planner.history import Statistics
from joulefed.planner.table import Table

FORMAT_VERSION = 1


class _Header(msgspec.Struct):
    format_version: int


class _Column(msgspec.Struct, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    data: bytes  # zlib of the values in C order, or of one value if all are equal.


class _Checkpoint(_Header):
    statistics: Statistics
    tables: dict[str, dict[str, _Column]]


def encode_checkpoint(statistics: Statistics, tables: Mapping[str, Table]) -> bytes:
    encoded: dict[str, dict[str, _Column]] = {name: {} for name in tables}
    for table_name, table in tables.items():
        for name, values in table.get_columns().items():
            flat = values.reshape(-1)
            stored = flat[:1] if (flat == flat[:1]).all() else flat
            data = zlib.compress(stored.tobytes(), 0)  # The log compresses all columns together.
            encoded[table_name][name] = _Column(values.dtype.str, values.shape, data)
    return msgspec.msgpack.encode(_Checkpoint(FORMAT_VERSION, statistics, encoded))


def decode_checkpoint(data: bytes, tables: Mapping[str, Table]) -> Statistics:
    """Load the columns in `data` into `tables`, and return the statistics."""
    try:
        version = msgspec.msgpack.decode(data, type=_Header).format_version
        if version != FORMAT_VERSION:
            raise ValueError(f"format_version={version}, expected {FORMAT_VERSION}")
        checkpoint = msgspec.msgpack.decode(data, type=_Checkpoint)
        for table_name in tables.keys() & checkpoint.tables.keys():
            columns = {}
            for name, column in checkpoint.tables[table_name].items():
                flat = np.frombuffer(zlib.decompress(column.data), column.dtype)
                columns[name] = (
                    np.broadcast_to(flat, column.shape) if len(flat) == 1 else flat.reshape(column.shape)
                )
            tables[table_name].load_columns(columns)
    except (msgspec.DecodeError, zlib.error, KeyError, TypeError, ValueError) as error:
        raise InputError(f"invalid planner checkpoint: {error}") from error
    return checkpoint.statistics
