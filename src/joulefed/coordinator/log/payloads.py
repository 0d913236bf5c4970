"""The batches of a segment, which are stored apart from its decisions so that they can expire first.

A batch is in one of three blobs: the segment's *payload*, a blob of its own if it was staged, or the segment
itself, if the commit is small or of a release before 0.5.0.
"""

import asyncio
from collections.abc import Container

import msgspec
from msgspec.structs import replace

from joulefed.coordinator.log.formats import (
    AcceptedBatch,
    BlobReader,
    Payload,
    Segment,
    StoredBatch,
    StoredSegment,
    convert_struct,
)
from joulefed.coordinator.log.records import decode_stored
from joulefed.protocol.messages import Batch
from joulefed.storage.refs import BlobKind, BlobRef

MAX_INLINE_PAYLOAD_BYTES = 2**14  # Less does not justify a second file and its fsync.
# A larger payload goes to a majority only, which spares the other replicas' links until the round has ended.
MIN_HEDGED_PAYLOAD_BYTES = 2**18
HEDGE_DELAY_S = 0.5
HEDGE_BYTES_PER_S = 20e6


def separate_payload(segment: StoredSegment) -> tuple[StoredSegment, Payload | None]:
    """Move the batches that `segment` contains into a payload. The caller adds the reference to it."""
    size_bytes = sum(len(item.batch.sums) + len(item.batch.buffers) for item in segment.batches if item.batch)
    if size_bytes <= MAX_INLINE_PAYLOAD_BYTES:
        return segment, None
    contents: list[Batch] = []
    batches = []
    for item in segment.batches:
        if item.batch is None:
            batches.append(item)
        else:
            batches.append(convert_struct(item, StoredBatch, batch=None, payload_index=len(contents)))
            contents.append(item.batch)
    return convert_struct(segment, StoredSegment, batches=tuple(batches)), Payload(batches=tuple(contents))


def choose_hedge_delay(payload_bytes: int) -> float:
    if payload_bytes < MIN_HEDGED_PAYLOAD_BYTES:
        return 0.0
    return HEDGE_DELAY_S + payload_bytes / HEDGE_BYTES_PER_S


async def read_segment(read_blob: BlobReader, ref: BlobRef, farms: Container[int] | None = None) -> Segment:
    """Return the segment with the content of its batches. With `farms`, it omits those of other farms."""
    segment = decode_stored(await read_blob(ref), StoredSegment)
    if farms is not None:
        segment = replace(segment, batches=tuple(item for item in segment.batches if item.farm in farms))
    return await read_batches(read_blob, ref.partition, segment)


async def read_batches(read_blob: BlobReader, partition: int, segment: StoredSegment) -> Segment:
    """Return `segment`, which is in the log of `partition`, with the content of its batches."""
    payload: tuple[Batch, ...] = ()
    if segment.payload is not None and any(item.payload_index >= 0 for item in segment.batches):
        payload = decode_stored(await read_blob(segment.payload), Payload).batches
    contents = [
        payload[item.payload_index] if item.payload_index >= 0 else item.get_inline_batch()
        for item in segment.batches
    ]
    staged_refs = [
        BlobRef(partition, BlobKind.BATCH, segment.round_id, item.receipt.batch_digest.hex())
        for item, content in zip(segment.batches, contents, strict=True)
        if content is None
    ]
    staged = (
        msgspec.msgpack.decode(data, type=Batch)
        for data in await asyncio.gather(*map(read_blob, staged_refs))
    )
    batches = (
        convert_struct(item, AcceptedBatch, batch=content or next(staged), payload_index=-1)
        for item, content in zip(segment.batches, contents, strict=True)
    )
    return convert_struct(segment, Segment, batches=tuple(batches), payload=None)
