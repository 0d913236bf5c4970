"""Steps 2 to 4 of a group commit: store an entry on a majority, swap the head, and apply the entry."""

import asyncio
import time

from msgspec.structs import replace

from joulefed.config import ReplicaConfig
from joulefed.coordinator.log.formats import Segment
from joulefed.coordinator.log.records import (
    Head,
    LogPosition,
    Stored,
    View,
    encode_stored,
    get_head_key,
)
from joulefed.coordinator.log.staging import BatchStager
from joulefed.coordinator.state.partition import Partition, advance_position
from joulefed.coordinator.state.retention import choose_retained_round
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.storage.refs import BlobKind, BlobRef
from joulefed.storage.replication import ReplicatedBlobStore

HEARTBEATS_PER_TIMEOUT = 4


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
        self.partition = partition
        self.stager = BatchStager(partition, blobs)
        self.swapped_at_s = time.monotonic()

    @property
    def heartbeat_due_s(self) -> float:
        """The monotonic time by which the head must be swapped again."""
        return self.swapped_at_s + self._config.failover_timeout_s / HEARTBEATS_PER_TIMEOUT

    def check_ownership(self) -> None:
        if self._tracker.view.revisions[self._key] != self._head_revision:
            raise OwnershipLostError

    async def send_heartbeat(self) -> None:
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

    async def commit_checkpoint(self, view: View) -> None:
        partition, config = self.partition, self._config
        round_id = partition.position.round_id
        receipts = None
        if partition.receipts:
            receipts = await self._write_blob(BlobKind.RECEIPTS, round_id, partition.build_receipts())
        retained_round_id = choose_retained_round(
            partition,
            self._blobs.get_round_sizes(),
            retention_s=config.retention_s,
            quota_bytes=config.segment_quota_bytes / config.partition_count,
        )
        checkpoint = partition.build_checkpoint(receipts, retained_round_id)
        ref = await self._write_blob(BlobKind.CHECKPOINT, round_id, checkpoint)
        await self._advance_head(replace(checkpoint.position, newest=ref), view)
        partition.apply_checkpoint(checkpoint, ref)

    async def _write_blob(self, kind: BlobKind, round_id: int, value: Stored) -> BlobRef:
        """Heartbeats continue during the write: a successor would wait for the same slow disks."""
        write = self._writes.start_task(self._blobs.write_to_majority(kind, round_id, encode_stored(value)))
        while True:
            await asyncio.wait([write], timeout=max(self.heartbeat_due_s - time.monotonic(), 0.1))
            if write.done():
                return write.result()
            await self.send_heartbeat()

    async def _advance_head(self, position: LogPosition, view: View | None) -> None:
        partition = self.partition
        head = Head(
            owner=self._config.name,
            position=position,
            outlook=partition.planner.get_partition_forecast(self._tracker.clock.get_time()),
            sensor_count=partition.registry.sensor_count,
            gateway_count=partition.registry.gateway_count,
        )
        expected = {self._key: self._head_revision}
        if view is not None:
            expected.update(view.select_fence())
        swapped = await self._tracker.swap_values(expected, {self._key: head})
        if swapped is None:
            self.check_ownership()
            raise ViewChangedError
        self._head_revision = swapped.revisions[self._key]
        self.swapped_at_s = time.monotonic()
