"""Steps 2 to 4 of a group commit: store an entry on a majority, swap the head, and apply the entry."""

import asyncio
import math
import time

from msgspec.structs import replace

from joulefed.config import ReplicaConfig
from joulefed.coordinator.log.formats import Checkpoint, Segment
from joulefed.coordinator.log.records import (
    Head,
    LogPosition,
    Stored,
    View,
    encode_stored,
    get_head_key,
)
from joulefed.coordinator.log.staging import BatchStager
from joulefed.coordinator.state.growth import build_split
from joulefed.coordinator.state.partition import Partition, advance_position
from joulefed.coordinator.state.retention import choose_retained_round, compute_partition_quota
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.protocol.outcomes import RoundPhase
from joulefed.runtime.limits import trim_heap
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.storage.refs import BlobKind, BlobRef
from joulefed.storage.replication import ReplicatedBlobStore

# The head has a forecast, with which the leader and the other partitions plan. A commit swaps it before the
# segment is applied, and peers take an old one for a stall, so the head is also rewritten without a commit.
REFRESH_DELAY_S = 1.0  # After a commit, on the cluster clock.
REFRESH_INTERVAL_S = 3.0  # From then on, while the round is open.
MIN_REFRESH_INTERVAL_S = 0.5  # In real seconds.


class OwnershipLostError(Exception):
    """Another worker has swapped the partition's head."""


class ViewChangedError(Exception):
    """A key of `View.select_fence` changed during a commit, so the commit had no effect."""


class LogWriter:
    """Appends to the log of `partition`, whose head this worker last wrote at `head_revision`.

    After an `UnavailableError` a swap may still land, so the writer must be discarded.
    """

    def __init__(
        self,
        config: ReplicaConfig,
        tracker: ViewTracker,
        blobs: ReplicatedBlobStore,
        partition: Partition,
        head_revision: int,
    ) -> None:
        self._config = config
        self._tracker = tracker
        self._blobs = blobs
        self._key = get_head_key(partition.index)
        self._head_revision = head_revision
        self._writes = BackgroundTasks()
        self._is_head_outdated = True
        self._log_size_bytes = tracker.view.heads[partition.index].log_size_bytes
        self.partition = partition
        self.stager = BatchStager(partition, blobs)
        self.swapped_at_s = time.monotonic()

    @property
    def refresh_due_s(self) -> float:
        """The monotonic time at which an unchanged head is due to be rewritten."""
        is_open = self._tracker.view.round.phase is RoundPhase.OPEN
        delay_s = REFRESH_DELAY_S if self._is_head_outdated else REFRESH_INTERVAL_S if is_open else math.inf
        return self.swapped_at_s + max(delay_s / self._config.time_scale, MIN_REFRESH_INTERVAL_S)

    def check_ownership(self) -> None:
        if self._tracker.view.revisions[self._key] != self._head_revision:
            raise OwnershipLostError

    async def refresh_head(self) -> None:
        await self._advance_head(self.partition.position, None)

    async def commit_segment(self, segment: Segment, view: View) -> None:
        """Commit `segment`, which was built from `view`. An empty one only proves that `view` still holds."""
        if segment.is_empty:
            await self._advance_head(self.partition.position, view)
            return
        ref = await self._write_blob(
            BlobKind.SEGMENT, segment.round_id, self.stager.build_stored_segment(segment, view)
        )
        await self._advance_head(advance_position(self.partition.position, segment, ref), view)
        self.partition.apply_segment(segment, ref)
        self._is_head_outdated = True

    async def commit_checkpoint(self, view: View) -> None:
        trim_heap()  # Checkpoints are too large for the holes that planning has left (journal/memory.md).
        partition = self.partition
        if is_split := partition.position.is_split_due(view.control) and not partition.segment_count:
            checkpoint = build_split(partition, view)
        else:
            checkpoint = await self._build_checkpoint(view)
        ref = await self._write_blob(BlobKind.CHECKPOINT, checkpoint.round_id, checkpoint)
        # The leader sums the heads once all have split, so this one must not count the farms that it drops.
        split = Partition.load_checkpoint(checkpoint, ref, partition.layout) if is_split else None
        await self._advance_head(replace(checkpoint.position, newest=ref), view, split)
        partition.apply_checkpoint(checkpoint, ref)
        self._is_head_outdated = True

    async def _build_checkpoint(self, view: View) -> Checkpoint:
        partition, config = self.partition, self._config
        round_id, retained_round_id = partition.position.round_id, partition.position.retained_round_id
        receipts = None
        if partition.receipts:
            receipts = await self._write_blob(BlobKind.RECEIPTS, round_id, partition.build_receipts())
        round_sizes = self._blobs.get_round_sizes()
        # A new partition needs its parent's log until it has split.
        if not any(head.position.is_split_due(view.control) for head in view.heads):
            retained_round_id = choose_retained_round(
                partition,
                round_sizes,
                retention_s=config.retention_s,
                quota_bytes=compute_partition_quota(view.heads, partition.index, config.segment_quota_bytes),
            )
        self._log_size_bytes = sum(size for key, size in round_sizes.items() if key >= retained_round_id)
        return partition.build_checkpoint(receipts, retained_round_id)

    async def _write_blob(self, kind: BlobKind, round_id: int, value: Stored) -> BlobRef:
        """A slow write is not a stuck partition: a successor would wait for the same disks."""
        write = self._writes.start_task(self._blobs.write_to_majority(kind, round_id, encode_stored(value)))
        while True:
            await asyncio.wait([write], timeout=self._config.failover_timeout_s)
            if write.done():
                return write.result()
            await self.refresh_head()

    async def _advance_head(
        self, position: LogPosition, view: View | None, split: Partition | None = None
    ) -> None:
        partition = split or self.partition
        head = Head(
            owner=self._config.name,
            position=position,
            forecast=partition.planner.get_partition_forecast(self._tracker.clock.get_time()),
            sensor_count=partition.registry.sensor_count,
            gateway_count=partition.registry.gateway_count,
            log_size_bytes=self._log_size_bytes,
        )
        expected = {self._key: self._head_revision}
        if view is not None:
            expected.update(view.select_fence())
        swapped = await self._tracker.swap_values(expected, {self._key: head})
        if swapped is None:
            self.check_ownership()
            raise ViewChangedError
        self._head_revision, self._is_head_outdated = swapped.revisions[self._key], False
        self.swapped_at_s = time.monotonic()
