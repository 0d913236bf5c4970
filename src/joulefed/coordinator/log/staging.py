"""Replication of large batches ahead of their commit, so that they do not wait for one another."""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from functools import cache

from joulefed.coordinator.log.formats import Segment, StoredBatch, StoredSegment, convert_struct
from joulefed.coordinator.log.records import View
from joulefed.coordinator.state.batches import find_member_indexes
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import UNKNOWN_SENSOR
from joulefed.errors import UnavailableError
from joulefed.learning.blocks import VALUE_DTYPE
from joulefed.protocol.codec import encode_message
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import Batch
from joulefed.storage import backlog
from joulefed.storage.refs import BlobKind
from joulefed.storage.replication import ReplicatedBlobStore

MAX_INLINE_SUMS_BYTES = 2**19
MAX_CONCURRENT_WRITE_COUNT = 8
# Sending a batch to both peers at once would halve the link's rate for the copy that the commit needs.
HEDGE_DELAY_S = 1.0


def _measure_largest_model(view: View) -> int:
    """Return the bytes of the largest model that the newest round trains."""
    models = (view.control.models[model_id] for model_id in view.round.due_models)
    return VALUE_DTYPE.itemsize * max((model.specification.parameter_count for model in models), default=1)


def _create_write_slots(model_bytes: int) -> asyncio.Semaphore:
    """A backlog that staged batches fill would refuse the segment that commits them."""
    write_count = max(backlog.MAX_BYTES // (2 * model_bytes), 1)
    return asyncio.Semaphore(min(write_count, MAX_CONCURRENT_WRITE_COUNT))


class BatchStager:
    """Stores a batch as a blob of its own. Only a committed segment that refers to the blob accepts it."""

    def __init__(self, partition: Partition, blobs: ReplicatedBlobStore) -> None:
        self._partition = partition
        self._blobs = blobs
        self._get_write_slots = cache(_create_write_slots)
        self._round_id = 0
        self._claimed_sensors: set[int] = set()
        self._epoch_revisions: dict[bytes, Mapping[str, int]] = {}  # By batch digest, before the write.

    def claim_batch(self, sender: Identity, batch: Batch, view: View) -> bool:
        """Return whether to stage `batch`. One blob per job bounds the blobs of refused batches."""
        partition = self._partition
        if len(batch.sums) <= MAX_INLINE_SUMS_BYTES or batch.round_id != partition.position.round_id:
            return False
        if len(batch.sums) > _measure_largest_model(view):
            return False
        if batch.round_id != self._round_id:
            self._round_id, self._claimed_sensors, self._epoch_revisions = batch.round_id, set(), {}
        sensor = find_member_indexes(partition.registry, sender.farm_id, batch)[0]
        if sensor == UNKNOWN_SENSOR or sensor in self._claimed_sensors:
            return False
        if not partition.ledger.jobs.update_slots[sensor]:
            return False
        self._claimed_sensors.add(sensor)
        return True

    async def stage_batch(self, batch: Batch, view: View) -> bytes | None:
        """Write `batch` to a majority, and return its digest. If that fails, its segment will contain it."""
        with suppress(UnavailableError):
            async with self._get_write_slots(_measure_largest_model(view)):
                ref = await self._blobs.write_to_majority(
                    BlobKind.BATCH, batch.round_id, encode_message(batch), HEDGE_DELAY_S
                )
            digest = bytes.fromhex(ref.digest)
            self._epoch_revisions[digest] = view.select_epochs(self._partition.index)
            return digest
        return None

    def build_stored_segment(self, segment: Segment, view: View) -> StoredSegment:
        """Return the stored form of `segment`, whose swap compares the `epoch` of `view`.

        A batch that was staged in an earlier epoch stays in it, since a replica may have lost its copy.
        """
        if not self._epoch_revisions:
            return segment
        epochs = view.select_epochs(self._partition.index)
        batches = (
            convert_struct(accepted, StoredBatch, batch=None)
            if self._epoch_revisions.get(accepted.receipt.batch_digest) == epochs
            else accepted
            for accepted in segment.batches
        )
        return convert_struct(segment, StoredSegment, batches=tuple(batches))
