"""Sealed batches that await a final answer, and each sensor's last final job state, in SQLite."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import structlog
from blake3 import blake3

from joulefed.gateway.store.database import CorruptDatabaseError, Database, rename_corrupt_files
from joulefed.learning.aggregation import Update, build_batch
from joulefed.learning.blocks import BLOCK_DTYPE, VALUE_DTYPE
from joulefed.protocol.codec import compute_batch_digest, encode_message
from joulefed.protocol.messages import Batch
from joulefed.protocol.sensor_messages import JobState, JobStatus

_MIGRATIONS = [
    """
CREATE TABLE IF NOT EXISTS batches (digest BLOB PRIMARY KEY, checksum BLOB NOT NULL, content BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS jobs (
    sensor_id TEXT PRIMARY KEY, round_id INTEGER NOT NULL, state INTEGER NOT NULL
) WITHOUT ROWID;
""",
]
# The batch, and each member's (blocks, delta).
_decode_content = msgspec.msgpack.Decoder(tuple[Batch, list[tuple[bytes, bytes]]]).decode

logger = structlog.get_logger()


class SealedBatch(NamedTuple):
    """A batch that is resent unchanged, with the single updates from which a subset can be sealed again."""

    digest: bytes
    batch: Batch
    updates: Mapping[str, Update]


def seal_batch(round_id: int, base_version: int, updates: Mapping[str, Update]) -> SealedBatch:
    batch = build_batch(round_id, base_version, updates)
    return SealedBatch(compute_batch_digest(batch), batch, updates)


class Outbox:
    """`outbox.sqlite` in a gateway's `data_directory`."""

    def __init__(self, data_directory: Path) -> None:
        """Open the outbox. A damaged file is renamed: it holds no update that was reported as saved."""
        path = data_directory / "outbox.sqlite"
        try:
            self._database = _open_checked_database(path)
        except CorruptDatabaseError as error:
            logger.warning("outbox_replaced", error=str(error))
            rename_corrupt_files(path)
            self._database = _open_checked_database(path)

    def close(self) -> None:
        self._database.close()

    def commit_changes(
        self, sealed: Sequence[SealedBatch], answered_digests: Sequence[bytes], jobs: Mapping[str, JobStatus]
    ) -> None:
        """Atomically remove `answered_digests`, and store `sealed` and the final `jobs`. Idempotent."""
        contents = [(batch.digest, _encode_batch(batch)) for batch in sealed]
        with self._database.begin_transaction() as connection:
            connection.executemany("DELETE FROM batches WHERE digest = ?", zip(answered_digests))
            connection.executemany(
                "INSERT OR REPLACE INTO batches VALUES (?, ?, ?)",
                [(digest, blake3(content).digest(), content) for digest, content in contents],
            )
            connection.executemany(
                "INSERT OR REPLACE INTO jobs VALUES (?, ?, ?)",
                [(sensor_id, job.round_id, job.state) for sensor_id, job in jobs.items()],
            )

    def load_batches(self) -> list[SealedBatch]:
        """Return the unanswered batches, oldest first. A batch that fails its checksum is deleted."""
        batches = []
        with self._database.begin_transaction() as connection:
            rows = connection.execute(
                "SELECT rowid, checksum, content FROM batches ORDER BY rowid"
            ).fetchall()
            for row_id, checksum, content in rows:
                if blake3(content).digest() == checksum:
                    batches.append(_decode_batch(content))
                else:
                    logger.warning("corrupt_batch_deleted", row_id=row_id)
                    connection.execute("DELETE FROM batches WHERE rowid = ?", (row_id,))
        return batches

    def load_jobs(self) -> dict[str, JobStatus]:
        with self._database.begin_transaction() as connection:
            rows = connection.execute("SELECT sensor_id, round_id, state FROM jobs").fetchall()
        return {sensor_id: JobStatus(round_id, JobState(state)) for sensor_id, round_id, state in rows}


def _open_checked_database(path: Path) -> Database:
    database = Database(path, _MIGRATIONS)
    try:
        with database.begin_transaction() as connection:
            (result,) = connection.execute("PRAGMA quick_check(1)").fetchone()
        if result != "ok":
            raise CorruptDatabaseError(f"{path}: {result}")
    except CorruptDatabaseError:
        database.close()
        raise
    return database


def _encode_batch(sealed: SealedBatch) -> bytes:
    arrays = [
        (np.asarray(update.blocks, BLOCK_DTYPE).tobytes(), np.asarray(update.delta, VALUE_DTYPE).tobytes())
        for update in sealed.updates.values()
    ]
    return encode_message((sealed.batch, arrays))


def _decode_batch(content: bytes) -> SealedBatch:
    batch, arrays = _decode_content(content)
    updates = {}
    for member, (encoded_blocks, encoded_delta) in zip(batch.members, arrays, strict=True):
        blocks = np.frombuffer(encoded_blocks, BLOCK_DTYPE)
        delta = np.frombuffer(encoded_delta, VALUE_DTYPE).reshape(len(blocks), -1)
        updates[member.sensor_id] = Update(blocks, delta, member.weight)
    return SealedBatch(compute_batch_digest(batch), batch, updates)
