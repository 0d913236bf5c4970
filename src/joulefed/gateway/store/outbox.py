"""Small updates and sealed batches that await a final answer, and each sensor's last job state, in SQLite.

The file lets updates survive a restart, but no promise rests on it: an update counts as saved only when the
coordinator has acknowledged it, and the coordinator refuses duplicates. So a full or read-only disk must not
cost a round. The outbox then moves to memory, and moves back when the file can be written again. A restart in
between finds an old disk.
"""

import sqlite3
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import structlog
from blake3 import blake3

from joulefed.gateway.store.database import (
    CorruptDatabaseError,
    Database,
    StorageError,
    open_verified_database,
    rename_corrupt_files,
)
from joulefed.learning.aggregation import Update
from joulefed.learning.blocks import BLOCK_DTYPE, VALUE_DTYPE
from joulefed.protocol.codec import compute_batch_digest, encode_message
from joulefed.protocol.messages import Batch
from joulefed.protocol.sensor_messages import JobState, JobStatus

FILE_NAME = "outbox.sqlite"
DISK_RETRY_INTERVAL_S = 10.0  # Real seconds.
# A larger update is stored only as a part of its batch: 60 of 2 MB per round would write 11 GB a day.
MAX_STORED_UPDATE_BYTES = 2**14
_JOB_CHECKSUM = "crc32(CAST(quote(sensor_id) || quote(round_id) || '/' || quote(state) AS BLOB))"
_MIGRATIONS = [
    """
CREATE TABLE IF NOT EXISTS batches (digest BLOB PRIMARY KEY, checksum BLOB NOT NULL, content BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS jobs (
    sensor_id TEXT PRIMARY KEY, round_id INTEGER NOT NULL, state INTEGER NOT NULL
) WITHOUT ROWID;
""",
    """
CREATE TABLE updates (
    round_id INTEGER NOT NULL, sensor_id TEXT NOT NULL, checksum BLOB NOT NULL, content BLOB NOT NULL,
    UNIQUE (round_id, sensor_id)
);
""",
    f"ALTER TABLE jobs ADD COLUMN checksum INTEGER; UPDATE jobs SET checksum = {_JOB_CHECKSUM}",
]
# The batch and, in a row of release 0.1.0, each member's (blocks, delta).
_decode_batch = msgspec.msgpack.Decoder(tuple[Batch, list[tuple[bytes, bytes]]]).decode

logger = structlog.get_logger()


class StoredUpdate(msgspec.Struct, frozen=True, array_like=True):
    round_id: int
    base_version: int
    sensor_id: str
    weight: float
    blocks: bytes
    delta: bytes
    day_count: int = 1  # Release 0.4.0 stored none.

    @classmethod
    def pack_update(
        cls, round_id: int, base_version: int, sensor_id: str, update: Update, day_count: int = 1
    ) -> "StoredUpdate":
        blocks = np.asarray(update.blocks, BLOCK_DTYPE).tobytes()
        delta = np.asarray(update.delta, VALUE_DTYPE).tobytes()
        return cls(round_id, base_version, sensor_id, float(update.weight), blocks, delta, day_count)

    def unpack_update(self) -> Update:
        blocks = np.frombuffer(self.blocks, BLOCK_DTYPE)
        return Update(blocks, np.frombuffer(self.delta, VALUE_DTYPE).reshape(len(blocks), -1), self.weight)


_decode_update = msgspec.msgpack.Decoder(StoredUpdate).decode


class SealedBatch(NamedTuple):
    """A batch that is resent unchanged."""

    digest: bytes
    batch: Batch


@dataclass
class OutboxChanges:
    """One transaction. Its parts take effect in the order of the fields."""

    updates: list[StoredUpdate] = field(default_factory=list)
    answered_digests: list[bytes] = field(default_factory=list)
    finished_jobs: list[tuple[str, JobStatus]] = field(default_factory=list)  # Their updates are deleted.
    batches: list[SealedBatch] = field(default_factory=list)


class Outbox:
    """`outbox.sqlite` in a gateway's `data_directory`."""

    def __init__(self, data_directory: Path) -> None:
        """Open the outbox. A damaged file is renamed: it holds no update that was reported as saved."""
        self._path = data_directory / FILE_NAME
        try:
            self._database = self._file = open_verified_database(self._path, _MIGRATIONS, is_shared=False)
        except CorruptDatabaseError as error:
            self._replace_file(error)
        self._retry_at_s = 0.0

    def close(self) -> None:
        self._database.close()
        self._file.close()

    def commit_changes(self, changes: OutboxChanges) -> None:
        """Apply `changes` atomically, and durably if the disk allows it."""
        if self._database is not self._file and time.monotonic() >= self._retry_at_s:
            self._move_to_file()
        try:
            self._apply_changes(changes)
            return
        except CorruptDatabaseError as error:
            self.close()
            self._replace_file(error)
        except StorageError as error:
            logger.error("outbox_write_failed", error=str(error), effect="a restart loses unsent updates")
            self._move_to_memory()
        self._apply_changes(changes)

    def _replace_file(self, error: CorruptDatabaseError) -> None:
        logger.warning("outbox_replaced", error=str(error))
        rename_corrupt_files(self._path, f"corrupt-{FILE_NAME}", error.inode)
        self._database = self._file = open_verified_database(self._path, _MIGRATIONS, is_shared=False)

    def _move_to_memory(self) -> None:
        self._retry_at_s = time.monotonic() + DISK_RETRY_INTERVAL_S
        memory = Database(None)
        memory.replace_content(self._database)
        self._database = memory

    def _move_to_file(self) -> None:
        self._retry_at_s = time.monotonic() + DISK_RETRY_INTERVAL_S
        with suppress(StorageError):
            self._file.replace_content(self._database)
            self._database.close()
            self._database = self._file
            logger.info("outbox_write_recovered")

    def _apply_changes(self, changes: OutboxChanges) -> None:
        jobs = [(sensor_id, job.round_id, job.state) for sensor_id, job in changes.finished_jobs]
        with self._database.begin_transaction() as connection:
            for update in changes.updates:
                _insert_update(connection, update)
            connection.executemany("DELETE FROM batches WHERE digest = ?", zip(changes.answered_digests))
            connection.executemany(
                "DELETE FROM updates WHERE sensor_id = ? AND round_id = ?", [job[:2] for job in jobs]
            )
            connection.executemany(
                f"INSERT INTO jobs SELECT *, {_JOB_CHECKSUM} "
                "FROM (SELECT ? AS sensor_id, ? AS round_id, ? AS state) WHERE TRUE ON CONFLICT (sensor_id) "
                "DO UPDATE SET round_id = excluded.round_id, state = excluded.state, "
                "checksum = excluded.checksum "
                f"WHERE excluded.round_id >= round_id OR checksum IS NOT {_JOB_CHECKSUM}",
                jobs,
            )
            for digest, batch in changes.batches:
                content = encode_message((batch, []))
                row = (digest, blake3(content).digest(), content)
                connection.execute("INSERT OR REPLACE INTO batches VALUES (?, ?, ?)", row)

    def load_batches(self) -> list[SealedBatch]:
        """Return the unanswered batches, oldest first."""
        batches = []
        with self._database.begin_transaction() as connection:
            for batch, arrays in map(_decode_batch, _read_intact_rows(connection, "batches")):
                batches.append(SealedBatch(compute_batch_digest(batch), batch))
                for member, member_arrays in zip(batch.members, arrays, strict=False):
                    fields = (batch.round_id, batch.base_version, member.sensor_id, member.weight)
                    _insert_update(connection, StoredUpdate(*fields, *member_arrays))
        return batches

    def list_unrandomized_digests(self) -> list[bytes]:
        """Return the digests of the batches that release 0.1.0 sealed, which depend on true labels."""
        with self._database.begin_transaction() as connection:
            rows = map(_decode_batch, _read_intact_rows(connection, "batches"))
            return [compute_batch_digest(batch) for batch, arrays in rows if arrays]

    def read_updates(self) -> Iterator[StoredUpdate]:
        """Yield the updates that have no final answer, sealed or not. Release 0.4.0 stored dense ones too."""
        with self._database.begin_transaction() as connection:
            yield from map(_decode_update, _read_intact_rows(connection, "updates"))

    def load_jobs(self) -> dict[str, JobStatus]:
        """Return each sensor's last final state. A damaged row counts as missing."""
        query = f"SELECT sensor_id, round_id, state FROM jobs WHERE checksum = {_JOB_CHECKSUM}"
        with self._database.begin_transaction() as connection:
            rows = connection.execute(query).fetchall()
        states = {state.value: state for state in JobState}  # A row can be older than its checksum.
        return {key: JobStatus(round_id, states[state]) for key, round_id, state in rows if state in states}


def _insert_update(connection: sqlite3.Connection, update: StoredUpdate) -> None:
    content = msgspec.msgpack.encode(update)
    connection.execute(
        "INSERT OR REPLACE INTO updates VALUES (?, ?, ?, ?)",
        (update.round_id, update.sensor_id, blake3(content).digest(), content),
    )


def _read_intact_rows(connection: sqlite3.Connection, table: str) -> Iterator[bytes]:
    """Yield the contents of `table`, oldest first. Delete those that are damaged."""
    query = f"SELECT rowid, CAST(checksum AS BLOB), CAST(content AS BLOB) FROM {table} ORDER BY rowid"
    for row_id, checksum, content in connection.execute(query):
        if content and blake3(content).digest() == checksum:
            yield content
        else:
            logger.warning("corrupt_row_deleted", table=table, row_id=row_id)
            connection.execute(f"DELETE FROM {table} WHERE rowid = ?", (row_id,))
