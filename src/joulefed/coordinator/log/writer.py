"""Steps 2 to 4 of a group commit: store an entry on a majority, swap the head, and apply the entry."""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine

from msgspec.structs import replace

from joulefed.config import ReplicaConfig
from joulefed.coordinator.log.formats import RoundArchive, Segment, StoredSegment
from joulefed.coordinator.log.payloads import choose_hedge_delay, separate_payload
from joulefed.coordinator.log.records import (
    Floors,
    Head,
    LogPosition,
    StallTotals,
    Stored,
    View,
    encode_stored,
    get_head_key,
)
from joulefed.coordinator.log.staging import BatchStager
from joulefed.coordinator.state.growth import build_registry_copy, build_split, is_log_awaited
from joulefed.coordinator.state.partition import Partition, advance_position
from joulefed.coordinator.state.retention import (
    Quotas,
    choose_age_floor,
    choose_floors,
    compute_group_quotas,
    measure_retained_bytes,
)
from joulefed.coordinator.state.stalls import MIN_REFRESH_INTERVAL_S, REFRESH_INTERVAL_S, extend_stall_totals
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.protocol.outcomes import RoundPhase
from joulefed.runtime.limits import trim_heap
from joulefed.runtime.tasks import BackgroundTasks, gather_or_cancel
from joulefed.storage.local_replica import compute_digest_async
from joulefed.storage.refs import LOG_TIERS, BlobKind, BlobRef
from joulefed.storage.replication import ReplicatedBlobStore

# The head has a forecast, with which the leader and the other partitions plan. A commit swaps it before the
# segment is applied, and peers take an old one for a stall, so the head is also rewritten without a commit.
REFRESH_DELAY_S = 1.0  # After a commit, on the cluster clock. REFRESH_INTERVAL_S applies from then on.
MIN_HEDGED_CHECKPOINT_BYTES = 2**22
CHECKPOINT_HEDGE_DELAY_S = 5.0
QUOTA_CHECK_INTERVAL_S = 1.0  # Between checkpoints, when only payloads expire.


class OwnershipLostError(Exception):
    """Another worker has swapped the partition's head."""


class ViewChangedError(Exception):
    """A key of `View.select_fence` changed during a commit, so the commit had no effect."""


class LogWriter:
    """Appends to the log of `partition`, whose head this worker last wrote at `head_revision`.

    After an `UnavailableError` a swap may still land, so the writer must be discarded. A `DiskFullError`
    precedes the swap.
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
        self._quota_check_due_s = -math.inf
        self._log_size_bytes = tracker.view.heads[partition.index].log_size_bytes
        self.partition = partition
        self.exceeds_quota = False  # Even after the last expiry of all tiers.
        self.stager = BatchStager(partition, blobs)
        self.swapped_at_s = time.monotonic()
        # Returns the monotonic time at which the oldest unanswered request was due.
        self.get_reply_due_time: Callable[[], float] = lambda: math.inf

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
        if time.monotonic() >= self._quota_check_due_s:
            await self._expire_rounds(view, expires_all_tiers=False)
        ref = await self._wait_for_write(self._store_segment(self.stager.build_stored_segment(segment, view)))
        await self._advance_head(advance_position(self.partition.position, segment, ref), view)
        self.partition.apply_segment(segment, ref)
        self._is_head_outdated = True

    async def commit_checkpoint(self, view: View) -> None:
        trim_heap()  # Checkpoints are too large for the holes that planning has left (journal/memory.md).
        partition = self.partition
        if is_split := partition.position.is_split_due(view.control) and not partition.segment_count:
            registry = build_registry_copy(partition)
            registry_ref = await self._write_blob(BlobKind.RECEIPTS, registry.round_id, registry)
            checkpoint = build_split(partition, view, registry_ref)
        else:
            retained_round_id = await self._expire_rounds(view, expires_all_tiers=True)
            checkpoint = partition.build_checkpoint(await self._store_receipts(), retained_round_id)
        ref = await self._write_blob(BlobKind.CHECKPOINT, checkpoint.round_id, checkpoint)
        # The leader sums the heads once all have split, so this one must not count the farms that it drops.
        split = Partition.load_checkpoint(checkpoint, ref) if is_split else None
        await self._advance_head(replace(checkpoint.position, newest=ref), view, split)
        partition.apply_checkpoint(checkpoint, ref)
        self._is_head_outdated = True

    async def build_archive(self, view: View) -> RoundArchive:
        """Store the ended round's receipts, and return the content of the segment that archives it."""
        trim_heap()
        retained_round_id = await self._expire_rounds(view, expires_all_tiers=True)
        return self.partition.build_archive(await self._store_receipts(), retained_round_id)

    async def _store_receipts(self) -> BlobRef | None:
        partition = self.partition
        if not partition.receipts:
            return None
        return await self._write_blob(
            BlobKind.RECEIPTS, partition.position.round_id, partition.build_receipts()
        )

    async def _expire_rounds(self, view: View, expires_all_tiers: bool) -> int:
        """Commit the floors of the payloads and decisions, and return that of the receipts for a checkpoint.

        Each replica deletes blobs only after it has read their floor from the head. This precedes the next
        write, which may need the space.
        """
        partition = self.partition
        self._quota_check_due_s = time.monotonic() + QUOTA_CHECK_INTERVAL_S
        floors = committed = self._tracker.view.heads[partition.index].get_floors()
        sizes = list(map(self._blobs.get_round_sizes, LOG_TIERS))
        if not is_log_awaited(view, partition.index):
            own_bytes = measure_retained_bytes(floors, sizes)
            spaces = self._blobs.get_disk_spaces()
            quotas = compute_group_quotas(
                view, partition.index, own_bytes, self._config.segment_quota_bytes, spaces
            )
            if expires_all_tiers:
                age_floor = choose_age_floor(partition, self._config.retention_s)
                floors = Floors._make(max(floor, age_floor) for floor in floors)
            else:
                quotas = Quotas(quotas.payloads)
            floors = choose_floors(partition, floors, sizes, quotas)
            if expires_all_tiers:
                self.exceeds_quota = measure_retained_bytes(floors, sizes) > quotas.decisions
        self._log_size_bytes = measure_retained_bytes(floors, sizes)
        if (floors.payloads, floors.decisions) != (committed.payloads, committed.decisions):
            await self._advance_head(partition.position, view, floors=floors)
        return floors.receipts

    async def _store_segment(self, segment: StoredSegment) -> BlobRef:
        """Write the segment and its payload to a majority, both at once."""
        writes = []
        segment, payload = separate_payload(segment)
        if payload is not None:
            data = encode_stored(payload)
            digest = await compute_digest_async(data)
            ref = BlobRef(self.partition.index, BlobKind.PAYLOAD, segment.round_id, digest)
            segment = replace(segment, payload=ref)
            delay_s = choose_hedge_delay(len(data))
            writes.append(self._blobs.write_to_majority(ref.kind, ref.round_id, data, delay_s, digest))
        writes.append(
            self._blobs.write_to_majority(BlobKind.SEGMENT, segment.round_id, encode_stored(segment))
        )
        return (await gather_or_cancel(*writes))[-1]

    async def _write_blob(self, kind: BlobKind, round_id: int, value: Stored) -> BlobRef:
        data = encode_stored(value)
        # Two copies at once would fill the link, and delay etcd.
        hedge_delay_s = CHECKPOINT_HEDGE_DELAY_S if len(data) >= MIN_HEDGED_CHECKPOINT_BYTES else 0.0
        return await self._wait_for_write(self._blobs.write_to_majority(kind, round_id, data, hedge_delay_s))

    async def _wait_for_write(self, operation: Coroutine[None, None, BlobRef]) -> BlobRef:
        """A slow write is not a stuck partition: a successor would wait for the same disks."""
        write = self._writes.start_task(operation)
        while True:
            await asyncio.wait([write], timeout=self._config.failover_timeout_s)
            if write.done():
                return write.result()
            await self.refresh_head()

    def _count_stalls(self) -> StallTotals:
        view = self._tracker.view
        now_s = self._tracker.clock.get_time()
        time_scale = self._config.time_scale
        overdue_since_s = now_s - (time.monotonic() - self.get_reply_due_time()) * time_scale
        totals = view.heads[self.partition.index].stalls
        return extend_stall_totals(totals, view.round, self._config.name, now_s, time_scale, overdue_since_s)

    async def _advance_head(
        self,
        position: LogPosition,
        view: View | None,
        split: Partition | None = None,
        floors: Floors | None = None,
    ) -> None:
        partition = split or self.partition
        floors = floors or self._tracker.view.heads[partition.index].get_floors()
        partition.planner.update_gateway_models(partition.registry, self._tracker.view.control)
        head = Head(
            owner=self._config.name,
            position=position,
            forecast=partition.planner.get_partition_forecast(self._tracker.clock.get_time()),
            sensor_count=partition.registry.sensor_count,
            gateway_count=partition.registry.gateway_count,
            log_size_bytes=self._log_size_bytes,
            payload_round_id=floors.payloads,
            decision_round_id=floors.decisions,
            stalls=self._count_stalls(),
        )
        expected = {self._key: self._head_revision}
        if view is not None:
            expected.update(view.select_fence(partition.index))
        swapped = await self._tracker.swap_values(expected, {self._key: head})
        if swapped is None:
            self.check_ownership()
            raise ViewChangedError
        self._head_revision, self._is_head_outdated = swapped.revisions[self._key], False
        self.swapped_at_s = time.monotonic()
