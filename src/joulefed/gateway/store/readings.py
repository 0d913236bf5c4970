"""The readings that have reached a gateway, within a quota. They never leave the farm.

`readings.sqlite` has one chunk per sensor and UTC day, so a write touches one page and memory use does not
grow with the history. A series is a sensor under one list of channels: after a change of the trainer, the
chunks of other channels stay until the quota evicts them.
"""

import asyncio
import math
import shutil
import sqlite3
import threading
import zlib
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Literal, NamedTuple, Self, TypeVar

import msgspec
import numpy as np
import structlog

from joulefed.errors import InputError
from joulefed.gateway.store.database import (
    CorruptDatabaseError,
    Database,
    StorageError,
    get_inode,
    open_verified_database,
    rename_corrupt_files,
)
from joulefed.gateway.store.salvage import SalvagedChunk, read_intact_chunks
from joulefed.gateway.wall_clock import WallClock
from joulefed.learning.series import (
    MAX_TIME_S,
    Readings,
    Times,
    decode_readings,
    decode_rows,
    encode_rows,
    merge_readings,
    merge_windows,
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
    # A third copy of each key, so that a salvage can tell which one is damaged.
    "CREATE INDEX series_copy ON series (channels, sensor_id)",
    "CREATE TABLE frames (sensor_id TEXT PRIMARY KEY, content BLOB, checksum INTEGER) WITHOUT ROWID",
]
# Both parameters are the last readable day, all of whose rows may still be ahead of the clock.
_FIRST_AND_LAST_DAYS = """day IN (
    (SELECT min(day) FROM chunks WHERE series_id = series.series_id),
    (SELECT max(day) FROM chunks WHERE series_id = series.series_id AND day < ?),
    ?
)"""
# A damaged index could lead to another sensor's row.
_ARE_KEYS_INTACT = """
    (sensor_id, channels) = (SELECT sensor_id, channels FROM series AS t WHERE t.rowid = series.rowid)
    AND (series.series_id, day) = (SELECT series_id, day FROM chunks AS t WHERE t.rowid = chunks.rowid)
"""
_FRAMES_CHECKSUM = "crc32(CAST(quote(sensor_id) || quote(content) AS BLOB))"
_UNSALVAGED_NAME = "unsalvaged-{}-" + FILE_NAME
_SALVAGE_BATCH_BYTES = 2**22
_MAX_QUERY_BYTES = 2**22
_MAX_QUERY_DAY_COUNT = 900  # SQLite before 3.32 allows 999 parameters.

ResultT = TypeVar("ResultT")

logger = structlog.get_logger()


class _RecentReadingsFile(msgspec.Struct):
    """`recent-readings.bin` of release 0.1.0."""

    format_version: Literal[1]
    sensors: dict[str, bytes]


class _Series(NamedTuple):
    sensor_id: str
    channels: str


class ReadingsStore:
    """Thread-safe. Other processes may open the same directory.

    A value replaces the one of the same time and channel. A missing value (NaN) replaces none.

    A read never raises: what a damaged file has lost counts as missing. A row that is ahead of the gateway's
    clock is stored, because that clock may be the wrong one, but is not read until its time.
    """

    def __init__(self, data_directory: Path, channel_names: Sequence[str], quota_bytes: int) -> None:
        self.channel_names = channel_names
        self.wall_clock = WallClock(data_directory)
        self.truncation_count = 0  # Of the failed flushes that have discarded queued rows.
        self.error_count = 0  # Of the failed reads and writes.
        self._path = data_directory / FILE_NAME
        self._channel_count = len(channel_names)
        self._channels = msgspec.json.encode(list(channel_names)).decode()
        self._quota_bytes = quota_bytes
        self._queued: dict[str, Readings] = {}
        self._queued_frames: dict[str, bytes] = {}
        self._queued_deletions: dict[str, Readings] = {}
        self._queue_lock = threading.Lock()
        self._flush_lock = threading.Lock()
        self._corruption: CorruptDatabaseError | None = None

    def __enter__(self) -> Self:
        try:
            self._open_databases()
        except CorruptDatabaseError as error:
            self._rename_damaged_file(error)
            self._open_databases()
        self._salvage_files()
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
                self._queued[sensor_id] = _merge_values(self._get_queued(sensor_id), readings)

    def queue_deletion(self, sensor_id: str, readings: Readings) -> None:
        """Let the next flush delete each stored value that equals one of `readings`. A failure forgets it."""
        with self._queue_lock:
            self._queued_deletions[sensor_id] = readings

    def queue_frames(self, sensor_id: str, content: bytes) -> None:
        """Replace the list of the sensor's recent radio frames. It is durable before any later reading."""
        with self._queue_lock:
            self._queued_frames[sensor_id] = content

    def read_frames(self, sensor_id: str) -> bytes:
        if content := self._queued_frames.get(sensor_id):
            return content
        query = f"SELECT content FROM frames WHERE sensor_id = ? AND checksum = {_FRAMES_CHECKSUM}"
        with suppress(StorageError), self._reader.begin_transaction() as connection:
            (content,) = connection.execute(query, (sensor_id,)).fetchone() or (None,)
        return content or b""

    def flush_queue(self) -> bool:
        """Write the queued readings, evict the oldest days beyond the quota, and return True on success."""
        with self._flush_lock:
            queued, frames = self._queued.copy(), self._queued_frames.copy().items()
            with self._queue_lock:
                deletions = self._queued_deletions
                self._queued_deletions = {}
            try:
                if self._corruption:
                    self._replace_file(self._corruption)
                if queued:
                    self._write_readings(queued, may_refuse=False, frames=frames)
                if deletions:
                    self.delete_readings(deletions)
            except StorageError as error:
                self._record_error("readings_not_stored", error)
                self._truncate_queue()
                return False
            with self._queue_lock:
                self._queued = {
                    key: rows for key, rows in self._queued.items() if rows is not queued.get(key)
                }
                if queued:
                    self._queued_frames = dict(self._queued_frames.items() - frames)
            return True

    async def flush_periodically(self) -> None:
        while True:
            await asyncio.sleep(WRITE_INTERVAL_S)
            if self._queued or self._queued_deletions or self._corruption:
                await asyncio.to_thread(self.flush_queue)

    def import_readings(self, by_sensor: Mapping[str, Readings]) -> dict[str, int]:
        """Store `by_sensor` durably. Return the time up to which the quota has evicted each sensor's rows.

        If that includes some of `by_sensor`, raise InputError instead, unless it repeats a stored day, as a
        cumulative export does, and its newest day fits.
        """
        merged = {key: merge_readings(rows) for key, rows in by_sensor.items()}
        return {
            series.sensor_id: (day + 1) * CHUNK_S - 1
            for series, day in self._write_readings(merged, may_refuse=True)
            if series.channels == self._channels
        }

    def delete_readings(self, by_sensor: Mapping[str, Readings]) -> int:
        """Delete the values of each row whose values all are stored, atomically. Return the count of rows."""
        chunks = self._split_into_chunks(by_sensor)
        return self._commit_changes(
            lambda connection: sum(
                self._delete_values(connection, *key, rows) for key, rows in chunks.items()
            )
        )

    def read_range(
        self, sensor_id: str, after_s: int = -1, until_s: int = MAX_TIME_S, max_bytes: float = math.inf
    ) -> Readings:
        """Return the rows with `after_s` < time <= `until_s`. Past `max_bytes`, older days are left out."""
        until_s = min(until_s, self.get_latest_time())
        queued = self._get_queued(sensor_id)  # First, because a concurrent flush moves rows to the file.
        contents = self._read_chunks(
            sensor_id, "day BETWEEN ? AND ?", after_s // CHUNK_S, until_s // CHUNK_S, max_bytes=max_bytes
        )
        return self._add_queued_rows(b"".join(contents), queued).select_range(after_s, until_s)

    def read_days(self, sensor_id: str, ranges_s: Times, max_bytes: float) -> Readings | None:
        """Return at least the rows of `ranges_s` (n, 2), in one query; None if they are too many."""
        days = _list_days(ranges_s)
        if len(days) > _MAX_QUERY_DAY_COUNT:
            return None
        queued = self._get_queued(sensor_id)
        condition = _build_day_condition(days)
        max_bytes = min(max_bytes, _MAX_QUERY_BYTES)
        content = b"".join(self._read_chunks(sensor_id, condition, *days, max_bytes=max_bytes))
        if len(content) > max_bytes:
            return None
        return self._add_queued_rows(content, queued).select_range(-1, self.get_latest_time())

    def compute_digest(self, sensor_id: str, ranges_s: Times) -> bytes | None:
        """Return a value that changes with the rows of the sorted `ranges_s`; None if it cannot tell."""
        days = _list_days(ranges_s)
        if not 0 < len(days) <= _MAX_QUERY_DAY_COUNT or ranges_s[-1, 1] > self.get_latest_time():
            return None
        if (self._get_queued(sensor_id).times_s[:1] <= ranges_s[-1, 1]).any():
            return None
        query = (
            "SELECT CAST(group_concat(day || ':' || checksum) AS BLOB) FROM series JOIN chunks "
            f"USING (series_id) WHERE sensor_id = ? AND channels = ? AND {_build_day_condition(days)}"
        )
        with suppress(StorageError), self._reader.begin_transaction() as connection:
            digest: bytes | None = connection.execute(query, (sensor_id, self._channels, *days)).fetchone()[0]
            return digest
        return None

    def read_windows(
        self,
        sensor_id: str,
        times_s: Times,
        history_s: int,
        max_bytes: float = math.inf,
        transform_rows: Callable[[Readings], Readings] = lambda rows: rows,
    ) -> Readings:
        """Return the rows of the `history_s` up to each of `times_s`, both ends included.

        Past `max_bytes`, older days are left out. `transform_rows` is applied to each consecutive range.
        """
        windows = [transform_rows(self._decode_chunk(b""))]
        for after_s, until_s in reversed(merge_windows(times_s, history_s).tolist()):
            if max_bytes > 0:
                rows = self.read_range(sensor_id, after_s, until_s, max_bytes)
                max_bytes -= rows.values.itemsize * (rows.times_s.size + rows.values.size)
                windows.append(transform_rows(rows))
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

    def select_channels(self, rows: Readings, channel_names: Sequence[str]) -> Readings:
        """Return the columns `channel_names` of the stored `rows`, without rows that have none of them."""
        if tuple(channel_names) == tuple(self.channel_names):
            return rows
        values = rows.values[:, [self.channel_names.index(name) for name in channel_names]]
        has_value = ~np.isnan(values).all(axis=1)
        return Readings(rows.times_s[has_value], values[has_value])

    def _get_queued(self, sensor_id: str) -> Readings:
        return self._queued.get(sensor_id) or self._decode_chunk(b"")

    def _add_queued_rows(self, content: bytes, queued: Readings) -> Readings:
        stored = self._decode_chunk(content)
        return _merge_values(stored, queued) if len(queued.times_s) else stored

    def _decode_chunk(self, content: bytes) -> Readings:
        return Readings(*decode_rows(content, self._channel_count))

    def _read_chunks(
        self, sensor_id: str, condition: str, *parameters: int, max_bytes: float = math.inf
    ) -> list[bytes]:
        """Return the newest chunks that reach `max_bytes`, oldest first."""
        contents: list[bytes] = []
        series = _Series(sensor_id, self._channels)
        try:
            with self._reader.begin_transaction() as connection:
                for content in _select_chunks(connection, series, condition, *parameters):
                    max_bytes -= len(content) if contents else 0  # The last day may lie mostly out of range.
                    contents.append(content)
                    if max_bytes < 0:
                        break
        except StorageError as error:
            self._record_error("readings_not_read", error)
        return contents[::-1]

    def _split_into_chunks(self, by_sensor: Mapping[str, Readings]) -> dict[tuple[_Series, int], Readings]:
        return {
            (_Series(sensor_id, self._channels), day): rows.select_range(
                day * CHUNK_S - 1, (day + 1) * CHUNK_S - 1
            )
            for sensor_id, rows in by_sensor.items()
            for day in np.unique(rows.times_s // CHUNK_S).tolist()
        }

    def _commit_changes(
        self, apply_changes: Callable[[sqlite3.Connection], ResultT], may_replace_file: bool = True
    ) -> ResultT:
        try:
            with self._writer.begin_transaction() as connection:
                connection.execute("BEGIN IMMEDIATE")  # No other process may write between read and write.
                return apply_changes(connection)
        except CorruptDatabaseError as error:
            if not may_replace_file:
                raise
            self._replace_file(error)
        return self._commit_changes(apply_changes, may_replace_file=False)

    def _write_readings(
        self, by_sensor: Mapping[str, Readings], may_refuse: bool, frames: Collection[tuple[str, bytes]] = ()
    ) -> list[tuple[_Series, int]]:
        def write_chunks(connection: sqlite3.Connection) -> list[tuple[_Series, int]]:
            connection.executemany(
                f"REPLACE INTO frames SELECT *, {_FRAMES_CHECKSUM} "
                "FROM (SELECT ? AS sensor_id, ? AS content)",
                frames,
            )
            changed_count = sum(_write_chunk(connection, *key, rows) for key, rows in chunks.items())
            required = chunks
            if may_refuse and changed_count < len(chunks):
                newest_day = max(day for _, day in chunks)
                required = {key: rows for key, rows in chunks.items() if key[1] == newest_day}
            return self._enforce_quota(connection, required, may_refuse)

        chunks = self._split_into_chunks(by_sensor)
        if evicted := self._commit_changes(write_chunks):
            logger.info(
                "readings_evicted",
                newest_date=str(np.datetime64(evicted[-1][1], "D")),
                sensor_day_count=len(evicted),
                readings_quota_bytes=self._quota_bytes,
            )
        return evicted

    def _delete_values(
        self, connection: sqlite3.Connection, series: _Series, day: int, rows: Readings
    ) -> int:
        stored = self._decode_chunk(b"".join(_select_chunks(connection, series, "day = ?", day)))
        _, indexes, stored_indexes = np.intersect1d(rows.times_s, stored.times_s, return_indices=True)
        stated = np.full_like(stored.values, np.nan)
        stated[stored_indexes] = rows.values[indexes]
        is_equal = stated == stored.values
        is_match = (is_equal | np.isnan(stated)).all(axis=1) & is_equal.any(axis=1)
        values = np.where(is_equal & is_match[:, None], np.float32(np.nan), stored.values)
        is_kept = ~(is_match & np.isnan(values).all(axis=1))
        _replace_chunk(connection, series, day, encode_rows(stored.times_s[is_kept], values[is_kept]))
        return int(is_match.sum())

    def _enforce_quota(
        self,
        connection: sqlite3.Connection,
        written: Mapping[tuple[_Series, int], Readings],
        may_refuse: bool,
    ) -> list[tuple[_Series, int]]:
        """Evict the oldest chunks beyond the quota, except for the rows `written`. Return the key of each."""
        evicted, keys = [], _list_oldest_chunks(connection)
        while _measure_used_bytes(connection) > self._quota_bytes and (key := next(keys, None)):
            if key in written and may_refuse:
                raise InputError(
                    f"{self._path} cannot keep the rows of {np.datetime64(key[1], 'D')} within "
                    f"readings_quota_bytes={self._quota_bytes}: nothing was stored; "
                    "raise that setting or leave out the oldest rows"
                )
            _replace_chunk(connection, *key, encode_rows(*written[key]) if key in written else b"")
            evicted.append(key)
        return evicted

    def _truncate_queue(self) -> None:
        newest = slice(-MAX_UNWRITTEN_ROW_COUNT, None)
        with self._queue_lock:
            self.truncation_count += any(
                len(rows.times_s) > MAX_UNWRITTEN_ROW_COUNT for rows in self._queued.values()
            )
            self._queued = {
                sensor_id: Readings(rows.times_s[newest].copy(), rows.values[newest].copy())
                for sensor_id, rows in self._queued.items()
            }

    def _record_error(self, event: str, error: StorageError) -> None:
        logger.warning(event, error=str(error))
        self.error_count += 1
        if isinstance(error, CorruptDatabaseError):
            self._corruption = error

    def _open_databases(self) -> None:
        """Open two connections, so that a read never waits for a write."""
        self._writer = open_verified_database(self._path, _MIGRATIONS, is_replaceable=True)
        try:
            self._reader = Database(self._path, _MIGRATIONS, is_replaceable=True)
        except StorageError:
            self._writer.close()
            raise

    def _close_databases(self) -> None:
        self._reader.close()
        self._writer.close()

    def _replace_file(self, error: CorruptDatabaseError) -> None:
        """Every process that has the store open follows with its next transaction."""
        self._rename_damaged_file(error)
        self._corruption = None
        self._salvage_files()

    def _rename_damaged_file(self, error: CorruptDatabaseError) -> None:
        logger.warning("readings_store_replaced", error=str(error), fix="import the files of readings again")
        rename_corrupt_files(self._path, _UNSALVAGED_NAME.format(error.inode), error.inode)

    def _salvage_files(self) -> None:
        """Copy the intact chunks of each damaged file. If that fails, the next start repeats it."""
        for path in self._path.parent.glob(_UNSALVAGED_NAME.format("*")):
            try:
                with self._writer.begin_transaction() as connection:
                    required_bytes = path.stat().st_size - _measure_used_bytes(connection)
                if shutil.disk_usage(path).free < required_bytes:  # New readings come first.
                    raise StorageError(f"{path}: free {required_bytes} bytes, and restart the gateway")
                chunks, chunk_count = read_intact_chunks(path, _MIGRATIONS), 0
                while batch_count := self._write_salvaged_chunks(chunks):
                    chunk_count += batch_count
                rename_corrupt_files(path, f"corrupt-{FILE_NAME}", get_inode(path))
                logger.info("readings_salvaged", sensor_day_count=chunk_count)
            except (StorageError, OSError) as error:
                logger.warning("readings_not_salvaged", error=str(error))

    def _write_salvaged_chunks(self, chunks: Iterator[SalvagedChunk]) -> int:
        """Store the next batch of `chunks`, and return its length."""
        chunk_count = batch_bytes = 0
        with self._writer.begin_transaction() as connection:
            connection.execute("BEGIN IMMEDIATE")
            for sensor_id, channels, content in chunks:
                with suppress(ValueError, msgspec.DecodeError):  # The only copy of `channels` is damaged.
                    rows = Readings(*decode_rows(content, len(msgspec.json.decode(channels, type=list[str]))))
                    day = int(rows.times_s[0]) // CHUNK_S
                    _write_chunk(connection, _Series(sensor_id, channels), day, rows, is_older=True)
                chunk_count, batch_bytes = chunk_count + 1, batch_bytes + len(content)
                if batch_bytes >= _SALVAGE_BATCH_BYTES:
                    break
        return chunk_count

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


def read_newest_times(data_directory: Path, sensor_ids: Iterable[str]) -> dict[str, int]:
    """Return the time of each sensor's newest intact row, even if it is ahead of the clock, or else -1."""
    times_s, path = dict.fromkeys(sensor_ids, -1), data_directory / FILE_NAME
    if path.exists():
        with (
            suppress(CorruptDatabaseError),
            closing(Database(path, _MIGRATIONS, is_replaceable=True)) as database,
            database.begin_transaction() as connection,
        ):
            for series in map(_Series._make, connection.execute("SELECT sensor_id, channels FROM series")):
                if series.sensor_id in times_s:
                    content = next(_select_chunks(connection, series, "TRUE"), b"")
                    stored_times_s, _ = decode_rows(content, len(msgspec.json.decode(series.channels)))
                    times_s[series.sensor_id] = int(stored_times_s.max(initial=times_s[series.sensor_id]))
    return times_s


def _list_days(ranges_s: Times) -> list[int]:
    return sorted({day for first, last in (ranges_s // CHUNK_S).tolist() for day in range(first, last + 1)})


def _build_day_condition(days: Sequence[int]) -> str:
    return f"day IN ({','.join('?' * len(days))})"


def _merge_values(*parts: Readings) -> Readings:
    """Return, for each time and channel, the last value of `parts` that is not missing."""
    merged = merge_readings(*parts)
    is_missing = np.isnan(merged.values)
    for channel in np.flatnonzero(is_missing.any(axis=0)) if is_missing.any() else ():
        for times_s, values in parts:
            is_present = ~np.isnan(values[:, channel])
            present = merge_readings(Readings(times_s[is_present], values[is_present]))
            merged.values[merged.times_s.searchsorted(present.times_s), channel] = present.values[:, channel]
    return merged


def _select_chunks(
    connection: sqlite3.Connection, series: _Series, condition: str, *parameters: int
) -> Iterator[bytes]:
    """Yield the intact contents that match the SQL `condition`, newest first. Then raise for any other."""
    is_damaged = False
    for checksum, content, are_keys_intact in connection.execute(
        f"SELECT checksum + 0, CAST(content AS BLOB), {_ARE_KEYS_INTACT} FROM series JOIN chunks "
        f"USING (series_id) WHERE sensor_id = ? AND channels = ? AND {condition} ORDER BY day DESC",
        (*series, *parameters),
    ):
        if are_keys_intact and content and zlib.crc32(content) == checksum:
            yield content
        else:
            is_damaged = True
    if is_damaged:
        raise CorruptDatabaseError(f"{FILE_NAME} has a damaged day of sensor_id={series.sensor_id!r}")


def _write_chunk(
    connection: sqlite3.Connection, series: _Series, day: int, rows: Readings, is_older: bool = False
) -> bool:
    """Merge `rows` into the stored chunk, which has priority if `is_older`. Return True if it has changed."""
    stored = b"".join(_select_chunks(connection, series, "day = ?", day))
    content = encode_rows(*rows)
    if not content.startswith(stored):
        parts = (Readings(*decode_rows(stored, rows.values.shape[1])), rows)
        content = encode_rows(*_merge_values(*(parts[::-1] if is_older else parts)))
    if content != stored:
        connection.execute("INSERT OR IGNORE INTO series VALUES (NULL, ?, ?)", series)
        _replace_chunk(connection, series, day, content)
    return content != stored


def _replace_chunk(connection: sqlite3.Connection, series: _Series, day: int, content: bytes) -> None:
    source = "FROM series WHERE sensor_id = ? AND channels = ?"
    if content:
        connection.execute(
            f"INSERT INTO chunks SELECT series_id, ?, ?, ? {source} ON CONFLICT (series_id, day) "
            "DO UPDATE SET checksum = excluded.checksum, content = excluded.content",
            (day, zlib.crc32(content), content, *series),
        )
    else:
        connection.execute(
            f"DELETE FROM chunks WHERE day = ? AND series_id = (SELECT series_id {source})", (day, *series)
        )


def _list_oldest_chunks(connection: sqlite3.Connection) -> Iterator[tuple[_Series, int]]:
    """Yield the series and day of each chunk, oldest first. The caller may change them meanwhile."""
    query = (
        "SELECT sensor_id, channels, day FROM chunks JOIN series USING (series_id) "
        "WHERE day = (SELECT min(day) FROM chunks WHERE day > ?)"
    )
    day = -1
    while rows := connection.execute(query, (day,)).fetchall():
        for sensor_id, channels, day in rows:
            yield _Series(sensor_id, channels), day


def _measure_used_bytes(connection: sqlite3.Connection) -> int:
    page_count, free_count, page_bytes = (
        int(connection.execute(f"PRAGMA {name}").fetchone()[0])
        for name in ("page_count", "freelist_count", "page_size")
    )
    return (page_count - free_count) * page_bytes
