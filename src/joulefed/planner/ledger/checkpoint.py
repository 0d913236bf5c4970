"""Serialization of the ledger."""

import zlib

import msgspec
import numpy as np
from msgspec.structs import astuple

from joulefed.errors import InputError
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.table import Columns, Table
from joulefed.planner.types import Indexes

FORMAT_VERSION = 2


class _Column(msgspec.Struct, array_like=True):
    dtype: str
    shape: tuple[int, ...]
    data: memoryview  # The values in C order, or one value if all are equal. The log compresses them.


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


def decode_ledger(data: bytes) -> Ledger:
    try:
        version = msgspec.msgpack.decode(data, type=_Header).format_version
        if not 1 <= version <= FORMAT_VERSION:
            raise ValueError(f"format_version={version}, expected at most {FORMAT_VERSION}")
        checkpoint = msgspec.msgpack.decode(data, type=_Checkpoint)
        stored = {name: decode_table(columns, version) for name, columns in checkpoint.tables.items()}
        if version == 1:  # Until release 0.2.0, two other tables had the columns of these two.
            stored["reports"] = stored["charges"] = stored["reports"] | stored["history"]
        ledger = Ledger()
        ledger.round_id, ledger.round_number, ledger.drain_rates = astuple(checkpoint.statistics)
        for name, table in ledger.get_tables().items():
            if name in stored:
                table.load_columns(stored[name])
    except (msgspec.DecodeError, zlib.error, KeyError, TypeError, ValueError) as error:
        raise InputError(f"invalid planner checkpoint: {error}") from error
    for table in ledger.get_sensor_tables():
        table.ensure_rows(ledger.sensors.row_count)
    if version == 1:
        ledger.update_profile_tags(np.arange(ledger.sensors.row_count))
    return ledger


def encode_table(table: Table) -> StoredTable:
    columns = {}
    for name, values in table.get_columns().items():
        flat = values.reshape(-1)
        stored = flat[:1] if (flat == flat[:1]).all() else flat
        columns[name] = _Column(values.dtype.str, values.shape, stored.view(np.uint8).data)
    return columns


def decode_table(columns: StoredTable, version: int = FORMAT_VERSION) -> Columns:
    arrays = {}
    for name, column in columns.items():
        flat = np.frombuffer(zlib.decompress(column.data) if version == 1 else column.data, column.dtype)
        arrays[name] = np.broadcast_to(flat, column.shape) if len(flat) == 1 else flat.reshape(column.shape)
    return arrays


def select_farms(source: Ledger, farms: Indexes, gateways: Indexes, sensors: Indexes) -> Ledger:
    """Return a ledger between rounds with only `farms` and their devices, renumbered in the given order."""
    ledger = Ledger()
    ledger.round_id, ledger.round_number, ledger.drain_rates = (
        source.round_id,
        source.round_number,
        source.drain_rates,
    )
    selections = {"farms": farms, "gateways": gateways, "expiries": np.arange(source.expiries.row_count)}
    for name, table in source.get_tables().items():
        rows = selections.get(name, sensors)
        ledger.get_tables()[name].load_columns({key: item[rows] for key, item in table.get_columns().items()})
    gateway_columns = (ledger.farms.gateways, ledger.reports.relay, ledger.reports.gateway)
    for rows, table, columns in (
        (farms, source.farms, [ledger.gateways.farm, ledger.sensors.farm]),
        (
            gateways,
            source.gateways,
            [*gateway_columns, ledger.charges.resolver, ledger.jobs.gateway, ledger.jobs.holder],
        ),
    ):
        new_indexes = np.full(table.row_count + 1, -1)  # The last entry keeps -1, which stands for none.
        new_indexes[rows] = np.arange(len(rows))
        for column in columns:
            column[:] = new_indexes[column]
    ledger.gateways.ensure_rows(1)
    return ledger
