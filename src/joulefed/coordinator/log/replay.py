"""Reading a partition's log."""

import time
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from joulefed.coordinator.log.blob_cache import cache_blobs
from joulefed.coordinator.log.formats import BlobReader, Checkpoint, LogEntry, StoredSegment
from joulefed.coordinator.log.records import decode_stored
from joulefed.coordinator.state.partition import Partition
from joulefed.storage.blobs import BlobNotFoundError
from joulefed.storage.refs import BlobKind, BlobRef

MAX_RUN_BYTES = 2**20
MAX_RUN_DURATION_S = 0.5


async def list_log(
    read_blob: BlobReader,
    newest: BlobRef | None,
    is_included: Callable[[BlobRef], bool],
    *,
    stop_at_checkpoint: bool = True,
) -> list[BlobRef]:
    """Return the included entries up to `newest`, oldest first.

    Only references are kept, and the caller reads each entry again, so memory does not grow with the log.
    """
    refs = []
    while newest is not None and is_included(newest):
        refs.append(newest)
        if stop_at_checkpoint and newest.kind is BlobKind.CHECKPOINT:
            break
        newest = decode_stored(await read_blob(newest), LogEntry).previous
    return refs[::-1]


async def read_segment_run(read_blob: BlobReader, newest: BlobRef) -> list[bytes]:
    """Return the segment `newest` and some of those before it in its round, newest first."""
    segments = [await read_blob(newest)]
    size_bytes = len(segments[0])
    deadline_s = time.monotonic() + MAX_RUN_DURATION_S
    with suppress(BlobNotFoundError):  # A request for that segment reports it.
        while size_bytes < MAX_RUN_BYTES and time.monotonic() < deadline_s:
            ref = decode_stored(segments[-1], LogEntry).previous
            if ref is None or replace(ref, digest=newest.digest) != newest:
                break
            segments.append(await read_blob(ref))
            size_bytes += len(segments[-1])
    return segments


async def replay_log(read_blob: BlobReader, partition: Partition, newest: BlobRef | None) -> Partition:
    """Return the state at `newest`: `partition` advanced, or a new object if it lags behind a checkpoint.

    Payloads are not read: that would slow a standby's writes, for which the owner waits.
    """
    read_blob, applied = cache_blobs(read_blob), partition.position.newest
    for ref in await list_log(read_blob, newest, lambda ref: ref != applied):
        if ref.kind is BlobKind.CHECKPOINT:
            checkpoint = decode_stored(await read_blob(ref), Checkpoint)
            if applied is not None and checkpoint.previous == applied:
                partition.apply_checkpoint(checkpoint, ref)
            else:
                partition = Partition.load_checkpoint(checkpoint, ref, partition.index)
        else:
            partition.apply_segment(decode_stored(await read_blob(ref), StoredSegment), ref)
    return partition
