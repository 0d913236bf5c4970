"""The readings that have reached a gateway, within a quota. They never leave the farm.

`readings.sqlite` has one chunk per sensor and UTC day, so a write touches one page and memory use does not
grow with the history. A series is a sensor under one list of channels: after a change of the trainer, the
chunks of other channels stay until the quota evicts them.
"""

import asyncio
import math
import sqlite3
import threading
import zlib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal, Self

import msgspec
import numpy as np
import structlog

from joulefed.errors import InputError
from joulefed.gateway.store.database import CorruptDatabaseError, Database, StorageError, rename_corrupt_files
from joulefed.gateway.wall_clock import WallClock
from joulefed.learning.series import (
    MAX_TIME_S,
    Readings,
    Times,
    decode_readings,
    decode_rows,
    encode_rows,
    merge_readings,
)

FILE_NAME = "readings.sqlite"
CHUNK_S = 86400
MAX_CLOCK_SKEW_S = 900
WRITE_INTERVAL_S = 10.0  # Real seconds.
MAX_UNWRITTEN_ROW_COUNT = 2048  # Per sensor, while writes fail.

_MIGRATIONS = [
    """
CREATE TABLE IF NOT EXISTS series (
    series_id INTEGER PRIMARY KEY, sensor_id TEXT NOT NULL, channels TEXT NOT NULL,
    UNIQUE (sensor_id, channels)
);
CREATE TABLE IF NOT EXISTS chunks (
    series_id INTEGER NOT NULL, day INTEGER NOT NULL, checksum INTEGER NOT NULL, content BLOB NOT NULL,
    UNIQUE (series_id, day)
);
CREATE INDEX IF NOT EXISTS chunks_by_day ON chunks (day);
""",
]
# Both parameters are the last readable day, all of whose rows may still be ahead of the clock.
_FIRST_AND_LAST_DAYS = """day IN (
    (SELECT min(day) FROM chunks WHERE series_id = series.series_id),
    (SELECT max(day) FROM chunks WHERE series_id = series.series_id AND day < ?),
    ?
)"""
_EVICTION_BATCH_SIZE = 16

logger = structlog.get_logger()


class _RecentReadingsFile(msgspec.Struct):
    """`recent-readings.bin` of release 0.1.0."""

    format_version: Literal[1]
    sensors: dict[str, bytes]


class ReadingsStore:
    """Thread-safe. Other processes may open the same directory. A row replaces one of the same time.

    A read never raises: what a damaged file has lost counts as missing. A row that is ahead of the gateway's
    clock is stored, because that clock may be the wrong one, but is not read until its time.
    """

    def __init__(self, data_directory: Path, channel_names: Sequence[str], quota_bytes: int) -> None:
        self.channel_names = channel_names
        self.wall_clock = WallClock(data_directory)
        self._path = data_directory / FILE_NAME
        self._channel_count = len(channel_names)
        self._channels = msgspec.json.encode(list(channel_names)).decode()
        self._quota_bytes = quota_bytes
        self._queued: dict[str, Readings] = {}
        self._queue_lock = threading.Lock()
        self._flush_lock = threading.Lock()
        self._corruption: CorruptDatabaseError | None = None

    def __enter__(self) -> Self:
        try:
            self._open_databases()
        except CorruptDatabaseError as error:
            self._replace_file(error)
        self._migrate_recent_readings()
        return self

    def __exit__(self, *_: object) -> None:
        self.flush_queue()
        self._close_databases()

    def get_latest_time(self) -> int:
        """Return the Unix time after which a reading is ahead of the gateway's clock."""
        return int(self.wall_clock.get_unix_time()) + MAX_CLOCK_SKEW_S

    def queue_readings(self, sensor_id: str, readings: Readings) -> None:
        """Make `readings` readable now, and durable at the next flush. Never waits for the disk."""
        if len(readings.times_s):
            with self._queue_lock:
                self._queued[sensor_id] = merge_readings(self._get_queued(sensor_id), readings)

    def flush_queue(self) -> bool:
        """Write the queued readings, evict the oldest days beyond the quota, and return True on success."""
        with self._flush_lock:
            queued = self._queued.copy()
            try:
                if self._corruption:
                    self._close_databases()
                    self._replace_file(self._corruption)
                if queued:
                    self._write_readings(queued, may_evict=True)
            except StorageError as error:
                self._record_error("readings_not_stored", error)
                self._truncate_queue()
                return False
            with self._queue_lock:
                self._queued = {
                    key: rows for key, rows in self._queued.items() if rows is not queued.get(key)
                }
            return True

    async def flush_periodically(self) -> None:
        while True:
            await asyncio.sleep(WRITE_INTERVAL_S)
            if self._queued:
                await asyncio.to_thread(self.flush_queue)

    def import_readings(self, by_sensor: Mapping[str, Readings]) -> None:
        """Store all of `by_sensor` durably, or raise InputError and store nothing if it exceeds the quota."""
        self._write_readings({key: merge_readings(rows) for key, rows in by_sensor.items()}, may_evict=False)

    def delete_readings(self, by_sensor: Mapping[str, Times]) -> None:
        """Delete each sensor's stored rows at the given times, in one transaction."""
        with self._writer.begin_transaction() as connection:
            connection.execute("BEGIN IMMEDIATE")
            for sensor_id, times_s in by_sensor.items():
                for day in np.unique(times_s // CHUNK_S).tolist():
                    content = b"".join(self._select_chunks(connection, sensor_id, "day = ?", day))
                    stored = self._decode_chunk(content)
                    is_kept = ~np.isin(stored.times_s, times_s)
                    content = encode_rows(stored.times_s[is_kept], stored.values[is_kept])
                    self._replace_chunk(connection, sensor_id, day, content)

    def read_range(
        self, sensor_id: str, after_s: int = -1, until_s: int = MAX_TIME_S, max_bytes: float = math.inf
    ) -> Readings:
        """Return the rows with `after_s` < time <= `until_s`. Past `max_bytes`, older days are left out."""
        until_s = min(until_s, self.get_latest_time())
        queued = self._get_queued(sensor_id)  # First, because a concurrent flush moves rows to the file.
        contents = self._read_chunks(
            sensor_id, "day BETWEEN ? AND ?", after_s // CHUNK_S, until_s // CHUNK_S, max_bytes=max_bytes
        )
        stored = self._decode_chunk(b"".join(contents))
        rows = merge_readings(stored, queued) if len(queued.times_s) else stored
        return rows.select_range(after_s, until_s)

    def read_windows(
        self, sensor_id: str, times_s: Times, history_s: int, max_bytes: float = math.inf
    ) -> Readings:
        """Return the rows of the `history_s` up to each of `times_s`, both ends included.

        Past `max_bytes`, older days are left out.
        """
        times_s, windows = np.unique(times_s), [self._decode_chunk(b"")]
        for group in reversed(np.split(times_s, np.flatnonzero(np.diff(times_s) > history_s) + 1)):
            if len(group) and max_bytes > 0:
                rows = self.read_range(sensor_id, int(group[0]) - history_s - 1, int(group[-1]), max_bytes)
                max_bytes -= rows.values.itemsize * (rows.times_s.size + rows.values.size)
                windows.append(rows)
        return merge_readings(*reversed(windows))

    def read_newest(self, sensor_id: str, history_s: int, max_bytes: float = math.inf) -> Readings:
        """Return the sensor's newest row and those of the `history_s` before it."""
        return self.read_windows(sensor_id, self.read_span(sensor_id)[-1:], history_s, max_bytes)

    def read_span(self, sensor_id: str) -> Times:
        """Return the times of the sensor's oldest and newest rows, or none if it has no row."""
        queued = self._get_queued(sensor_id)
        latest_s = self.get_latest_time()
        contents = self._read_chunks(
            sensor_id, _FIRST_AND_LAST_DAYS, latest_s // CHUNK_S, latest_s // CHUNK_S
        )
        times_s = np.concatenate((self._decode_chunk(b"".join(contents)).times_s, queued.times_s))
        times_s = times_s[times_s <= latest_s]
        return np.array((times_s.min(), times_s.max())) if len(times_s) else times_s

    def _get_queued(self, sensor_id: str) -> Readings:
        return self._queued.get(sensor_id) or self._decode_chunk(b"")

    def _decode_chunk(self, content: bytes) -> Readings:
        return Readings(*decode_rows(content, self._channel_count))

    def _read_chunks(
        self, sensor_id: str, condition: str, *parameters: int, max_bytes: float = math.inf
    ) -> list[bytes]:
        """Return the newest chunks that reach `max_bytes`, oldest first."""
        contents: list[bytes] = []
        try:
            with self._reader.begin_transaction() as connection:
                for content in self._select_chunks(connection, sensor_id, condition, *parameters):
                    max_bytes -= len(content) if contents else 0  # The last day may lie mostly out of range.
                    contents.append(content)
                    if max_bytes < 0:
                        break
        except StorageError as error:
            self._record_error("readings_not_read", error)
        return contents[::-1]

    def _select_chunks(
        self, connection: sqlite3.Connection, sensor_id: str, condition: str, *parameters: int
    ) -> Iterator[bytes]:
        """Return the contents that match the SQL `condition` and their checksum, newest first."""
        rows = connection.execute(
            "SELECT checksum, content FROM series JOIN chunks USING (series_id) "
            f"WHERE sensor_id = ? AND channels = ? AND {condition} ORDER BY day DESC",
            (sensor_id, self._channels, *parameters),
        )
        return (content for checksum, content in rows if zlib.crc32(content) == checksum)

    def _write_readings(self, by_sensor: Mapping[str, Readings], may_evict: bool) -> None:
        with self._writer.begin_transaction() as connection:
            connection.execute("BEGIN IMMEDIATE")  # Another process must not write between read and write.
            for sensor_id, readings in by_sensor.items():
                connection.execute(
                    "INSERT OR IGNORE INTO series VALUES (NULL, ?, ?)", (sensor_id, self._channels)
                )
                for day in np.unique(readings.times_s // CHUNK_S).tolist():
                    rows = readings.select_range(day * CHUNK_S - 1, (day + 1) * CHUNK_S - 1)
                    self._write_chunk(connection, sensor_id, day, rows)
            self._enforce_quota(connection, may_evict)

    def _write_chunk(self, connection: sqlite3.Connection, sensor_id: str, day: int, rows: Readings) -> None:
        stored = b"".join(self._select_chunks(connection, sensor_id, "day = ?", day))
        content = encode_rows(*rows)
        if not content.startswith(stored):
            content = encode_rows(*merge_readings(self._decode_chunk(stored), rows))
        if content != stored:
            self._replace_chunk(connection, sensor_id, day, content)

    def _replace_chunk(
        self, connection: sqlite3.Connection, sensor_id: str, day: int, content: bytes
    ) -> None:
        series, key = "FROM series WHERE sensor_id = ? AND channels = ?", (sensor_id, self._channels)
        if content:
            connection.execute(
                f"INSERT INTO chunks SELECT series_id, ?, ?, ? {series} ON CONFLICT (series_id, day) "
                "DO UPDATE SET checksum = excluded.checksum, content = excluded.content",
                (day, zlib.crc32(content), content, *key),
            )
        else:
            connection.execute(
                f"DELETE FROM chunks WHERE day = ? AND series_id = (SELECT series_id {series})", (day, *key)
            )

    def _enforce_quota(self, connection: sqlite3.Connection, may_evict: bool) -> None:
        while (used_bytes := _measure_used_bytes(connection)) > self._quota_bytes:
            if not may_evict:
                raise InputError(
                    f"{self._path} would hold {used_bytes} bytes, above readings_quota_bytes="
                    f"{self._quota_bytes}: nothing was stored; raise that setting or import fewer rows"
                )
            oldest = "SELECT rowid FROM chunks ORDER BY day LIMIT ?"
            deletion = connection.execute(
                f"DELETE FROM chunks WHERE rowid IN ({oldest})", (_EVICTION_BATCH_SIZE,)
            )
            if deletion.rowcount == 0:
                return

    def _truncate_queue(self) -> None:
        newest = slice(-MAX_UNWRITTEN_ROW_COUNT, None)
        with self._queue_lock:
            self._queued = {
                sensor_id: Readings(rows.times_s[newest].copy(), rows.values[newest].copy())
                for sensor_id, rows in self._queued.items()
            }

    def _record_error(self, event: str, error: StorageError) -> None:
        logger.warning(event, error=str(error))
        if isinstance(error, CorruptDatabaseError):
            self._corruption = error

    def _open_databases(self) -> None:
        """Open two connections, so that a read never waits for a write."""
        self._writer = Database(self._path, _MIGRATIONS)
        self._reader = Database(self._path, _MIGRATIONS)

    def _close_databases(self) -> None:
        self._reader.close()
        self._writer.close()

    def _replace_file(self, error: CorruptDatabaseError) -> None:
        logger.warning("readings_store_replaced", error=str(error), fix="import the files of readings again")
        rename_corrupt_files(self._path)
        self._open_databases()
        self._corruption = None

    def _migrate_recent_readings(self) -> None:
        path = self._path.with_name("recent-readings.bin")
        try:
            for sensor_id, data in msgspec.msgpack.decode(
                path.read_bytes(), type=_RecentReadingsFile
            ).sensors.items():
                self.queue_readings(sensor_id, decode_readings(data, self._channel_count))
            if self.flush_queue():
                path.unlink()
        except FileNotFoundError:
            return
        except (OSError, ValueError, msgspec.DecodeError) as error:
            logger.warning("recent_readings_ignored", path=str(path), error=str(error))


def _measure_used_bytes(connection: sqlite3.Connection) -> int:
    page_count, free_count, page_bytes = (
        int(connection.execute(f"PRAGMA {name}").fetchone()[0])
        for name in ("page_count", "freelist_count", "page_size")
    )
    return (page_count - free_count) * page_bytes
