"""Reading a partition's log."""

from collections.abc import Callable, Iterable

import msgspec
from msgspec.structs import replace

from joulefed.coordinator.log.formats import BlobReader, Checkpoint, LogEntry, Segment
from joulefed.coordinator.log.records import decode_stored
from joulefed.coordinator.state.partition import Partition, accumulate_batches
from joulefed.learning.aggregation import Accumulator
from joulefed.protocol.messages import Batch
from joulefed.protocol.settings import ModelLayout
from joulefed.storage.refs import BlobKind, BlobRef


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


async def read_segment(read_blob: BlobReader, ref: BlobRef) -> Segment:
    """Return the segment with the sums of its staged batches."""
    segment = decode_stored(await read_blob(ref), Segment)
    batches = list(segment.batches)
    for index, accepted in enumerate(batches):
        if not accepted.batch.sums:
            batch_ref = BlobRef(
                ref.partition, BlobKind.BATCH, ref.round_id, accepted.receipt.batch_digest.hex()
            )
            batches[index] = replace(
                accepted, batch=msgspec.msgpack.decode(await read_blob(batch_ref), type=Batch)
            )
    return replace(segment, batches=tuple(batches))


async def replay_log(read_blob: BlobReader, partition: Partition, newest: BlobRef | None) -> Partition:
    """Return the state at `newest`: `partition` advanced, or a new object if there is a later checkpoint."""
    applied = partition.position.newest
    for ref in await list_log(read_blob, newest, lambda ref: ref != applied):
        if ref.kind is BlobKind.CHECKPOINT:
            checkpoint = decode_stored(await read_blob(ref), Checkpoint)
            partition = Partition.load_checkpoint(checkpoint, ref, partition.layout)
        else:
            partition.apply_segment(await read_segment(read_blob, ref), ref)
    return partition


async def sum_round_updates(
    read_blob: BlobReader, update_segment: BlobRef, layout: ModelLayout
) -> Accumulator:
    """Return the sums of one partition's updates in the round of `update_segment`, up to that segment."""
    refs = await list_log(read_blob, update_segment, lambda ref: ref.round_id == update_segment.round_id)
    return await sum_segments(read_blob, refs, layout)


async def sum_segments(read_blob: BlobReader, refs: Iterable[BlobRef], layout: ModelLayout) -> Accumulator:
    """Return the sums of the batches in the segments `refs`, added in that order."""
    accumulator = Accumulator(layout)
    for ref in refs:
        accumulate_batches(accumulator, await read_segment(read_blob, ref), layout)
    return accumulator
