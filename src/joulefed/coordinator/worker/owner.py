"""The loop of a partition's owner: follow the round, and commit waiting requests in groups.

A commit costs two synchronous writes on a majority, whatever its size, so the owner keeps one in flight and
queues the requests that arrive meanwhile. It decides on a group from its current view, which may be outdated.
The commit's swap compares that view, and no reply is sent before the swap has succeeded. If the view has
changed, the group returns to the queue and is decided again. So a stalled or deposed owner answers nothing.
"""

import asyncio
import math
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain

import structlog
from msgspec.structs import replace

from joulefed.config import ReplicaConfig
from joulefed.coordinator.api.metrics import WorkerMetrics
from joulefed.coordinator.log.formats import BlobReader, RoundEnd, Segment
from joulefed.coordinator.log.history import find_record
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, View, get_head_key
from joulefed.coordinator.log.summing import CheckedBatches, RoundSummer, are_batches_large
from joulefed.coordinator.log.writer import LogWriter, ViewChangedError
from joulefed.coordinator.state import scheduling
from joulefed.coordinator.state.batches import BatchCheck, check_batches, needs_check
from joulefed.coordinator.state.checkpoints import compute_partition_spacing
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.scheduling import Action, CommitPacer, OwnerState, QueueLoad, Wait
from joulefed.coordinator.state.segments import build_registration, propose_segment
from joulefed.coordinator.state.stalls import TOLERANCE_S
from joulefed.coordinator.worker.queueing import (
    MAX_WAIT_FOR_CHECK_INS_S,
    CompactRequest,
    QueuedRequest,
    RequestQueue,
    build_overload_reply,
    expand_request,
    list_declarations,
)
from joulefed.coordinator.worker.views import MetadataUnavailableError, ViewTracker
from joulefed.errors import UnavailableError
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import Batch, Decisions, Reply, Retry
from joulefed.protocol.outcomes import RetryCause, RoundPhase
from joulefed.protocol.uploads import count_copies
from joulefed.runtime.threads import COMPUTATION_THREAD_COUNT, run_computation
from joulefed.runtime.timeouts import wait_for_event
from joulefed.storage.blobs import DiskFullError

CHECKPOINT_RETRY_INTERVAL_S = 120.0
BACKLOG_CHECK_INTERVAL_S = 2.0  # A checkpoint on top of the fetches would fill the link.
# The caller routes such a request again.
RELEASED_REPLY = Retry(RetryCause.NOT_OWNER, 0.1)


class PartitionOwner:
    """Carries out the actions of `scheduling`. The queue outlives a `log` that has failed."""

    def __init__(
        self,
        config: ReplicaConfig,
        tracker: ViewTracker,
        read_blob: BlobReader,
        log: LogWriter,
        metrics: WorkerMetrics,
        restored_key_ids: Mapping[str, int],
    ) -> None:
        self.log = log
        self.summer: RoundSummer | None = None  # While the partition's round has updates and has not ended.
        self.has_fetch_backlog: Callable[[], bool] = lambda: False
        self._config = config
        self._tracker = tracker
        self._read_blob = read_blob
        self._metrics = metrics
        self._queue = RequestQueue()
        self._wakeup = asyncio.Event()
        self._stagings: set[asyncio.Task[bytes | None]] = set()
        interval_s = config.commit_interval_s
        if tracker.view.control.former_partition_counts:  # The file was written for fewer partitions.
            interval_s = max(interval_s, scheduling.choose_commit_interval(config.partition_count))
        self._pacer = CommitPacer(
            interval_s / config.time_scale, config.partition_count, tracker.created_at_s
        )
        self._step_started_at_s = math.inf
        self._taken_queued_at_s = math.inf  # Of the oldest request in the commit that is in flight.
        self._missing_update_count = math.inf
        self._checkpoint_allowed_at_s = -math.inf
        self._restored_key_ids = restored_key_ids

    @property
    def partition(self) -> Partition:
        return self.log.partition

    @property
    def has_room_for_reports(self) -> bool:
        return self._queue.has_room_for_reports

    def compute_link_share(self) -> float:
        """Return the part of this replica's link that is for the partition's batches.

        The replica also receives copies from its peers, as many as it sends them for a majority. One of few
        spares receives fewer, so the copies that it sends are its limit.
        """
        view = self._tracker.view
        membership = (view.membership or self._config.seed_membership).select_partition(self.partition.index)
        owned_count = max(sum(head.owner == self._config.name for head in view.heads), 1)
        copy_count = count_copies(len(membership.owner_names))
        if self._config.name in membership.preferred_names and len(membership.preferred_names) < copy_count:
            copy_count -= 1
        return 1 / (copy_count * owned_count)

    @property
    def commit_interval_s(self) -> float:
        return self._pacer.interval_s

    @property
    def busy_since_s(self) -> float:
        """The monotonic time since which work has been pending without a swap; infinity without work."""
        return max(min(self._step_started_at_s, self._queue.oldest_queued_at_s), self.log.swapped_at_s)

    def submit_request(
        self, sender: Identity, request: CompactRequest, send_reply: Callable[[Reply], None]
    ) -> None:
        if (
            isinstance(request, Batch)
            and self._tracker.view.round.phase is RoundPhase.OPEN
            and self.log.stager.claim_batch(sender, request, self._tracker.view)
        ):
            staging = asyncio.create_task(self.log.stager.stage_batch(request, self._tracker.view))
            staging.add_done_callback(partial(self._finish_staging, sender, request, send_reply))
            self._stagings.add(staging)
        else:
            self._queue_request(sender, request, send_reply)

    def _finish_staging(
        self,
        sender: Identity,
        batch: Batch,
        send_reply: Callable[[Reply], None],
        staging: asyncio.Task[bytes | None],
    ) -> None:
        if staging in self._stagings:
            self._stagings.remove(staging)
            self._queue_request(sender, batch, send_reply, staging.result())
        else:
            send_reply(RELEASED_REPLY)

    def _queue_request(
        self,
        sender: Identity,
        request: CompactRequest,
        send_reply: Callable[[Reply], None],
        digest: bytes | None = None,
    ) -> None:
        was_empty = self._queue.item_count == 0
        self._queue.add_request(sender, request, send_reply, digest)
        if was_empty or self._is_commit_urgent():
            self._wakeup.set()

    def release_requests(self) -> None:
        """Answer every waiting request with `RELEASED_REPLY`. Called once the loop has ended."""
        while self._stagings:
            self._stagings.pop().cancel()
        self._queue.reply_to_all_requests(RELEASED_REPLY)
        self._discard_summer()
        self._metrics.queued_items.set(0)

    async def run_commits(self) -> None:
        """Run until `OwnershipLostError` or `UnavailableError`."""
        self.log.get_reply_due_time = self._get_reply_due_time
        head_keys = map(get_head_key, range(len(self._tracker.view.heads)))
        with self._tracker.subscribe_event(self._wakeup, ROUND_KEY, CONTROL_KEY, *head_keys):
            while True:
                self.log.check_ownership()
                self._step_started_at_s = time.monotonic()
                self._taken_queued_at_s = math.inf
                self._update_summer()
                with suppress(ViewChangedError):
                    await self._run_step(self._tracker.view)

    def _get_reply_due_time(self) -> float:
        queued_at_s = min(self._queue.oldest_queued_at_s, self._taken_queued_at_s)
        return queued_at_s + self._pacer.interval_s + TOLERANCE_S

    def _update_summer(self, newest_batches: CheckedBatches | None = None) -> None:
        """Sum the segments that are new to the summer: after a takeover, all those of the round."""
        partition = self.partition
        segments = partition.update_segments
        if self.summer is not None and self.summer.segments[:1] != segments[:1]:
            self._discard_summer()
        if segments:
            if self.summer is None:
                layouts = {
                    key: item.specification.layout for key, item in self._tracker.view.control.models.items()
                }
                self.summer = RoundSummer(self._read_blob, layouts, partition.update_sizes)
            for ref in segments[len(self.summer.segments) :]:
                self.summer.add_segment(ref, newest_batches if ref == segments[-1] else None)

    def _discard_summer(self) -> None:
        if self.summer is not None:
            self.summer.cancel_summing()
        self.summer = None

    async def _run_step(self, view: View) -> None:
        clock, position, entry = self._tracker.clock, self.partition.position, view.round
        now_s, time_s = clock.get_time(), time.monotonic()
        self._missing_update_count = scheduling.count_missing_updates(view)
        self._metrics.queued_items.set(self._queue.item_count)
        state = OwnerState(
            self.partition,
            view,
            self._measure_queue(),
            self._pacer.due_at_s,
            self.log.refresh_due_s,
            clock.time_scale,
            self.log.exceeds_quota,
            self._checkpoint_allowed_at_s,
        )
        segment = Segment(round_id=position.round_id, previous=position.newest, now_s=now_s)
        match scheduling.choose_next_action(state, now_s, time_s):
            case Action.END_ROUND:
                end = await self._find_round_end(view)
                self.partition.planner.learn_round(end.is_published, end.closed_at_s)
                await self.log.commit_segment(replace(segment, ended=end), view)
            case Action.ARCHIVE_ROUND:
                await self.log.commit_segment(
                    replace(segment, archive=await self.log.build_archive(view)), view
                )
            case Action.CHECKPOINT:
                await self.log.commit_checkpoint(view)
            case Action.IDLE_CHECKPOINT if self.has_fetch_backlog():
                delay_s = BACKLOG_CHECK_INTERVAL_S + self.partition.index * compute_partition_spacing(view)
                self._checkpoint_allowed_at_s = time_s + delay_s
            case Action.IDLE_CHECKPOINT:
                await self._try_checkpoint(view)
            case Action.OPEN_ROUND:
                spec = replace(entry.build_spec(), link_count=len(view.heads) * self.compute_link_share())
                await self.log.commit_segment(replace(segment, round_id=entry.round_id, opened=spec), view)
            case Action.COMMIT_REQUESTS:
                await self._commit_requests(view, now_s)
            case Action.REFRESH_HEAD:
                await self.log.refresh_head()
            case Wait(until_s):
                self._step_started_at_s = math.inf
                self._wakeup.clear()
                await wait_for_event(self._wakeup, until_s - time_s)

    async def _try_checkpoint(self, view: View) -> None:
        """Replicas that are too slow for a checkpoint may still store segments, so the owner carries on."""
        try:
            await self.log.commit_checkpoint(view)
        except MetadataUnavailableError:
            raise  # The swap may still land.
        except UnavailableError as error:
            structlog.get_logger().warning("checkpoint_deferred", cause=str(error))
            self._checkpoint_allowed_at_s = time.monotonic() + CHECKPOINT_RETRY_INTERVAL_S

    async def _find_round_end(self, view: View) -> RoundEnd:
        """Return the outcome of the partition's round, which may be older than the view's."""
        spec = self.partition.spec
        assert spec is not None
        if view.round.round_id == spec.round_id:
            return RoundEnd(view.round.phase is RoundPhase.PUBLISHED, view.round.closed_at_s)
        record = await find_record(
            self._read_blob, view.round.record, lambda item: item.round_id > spec.round_id
        )
        assert record is not None
        summary = record.summary
        return RoundEnd(summary.phase is RoundPhase.PUBLISHED, spec.opened_at_s + summary.close_delay_s)

    def _measure_queue(self) -> QueueLoad:
        return QueueLoad(self._queue.item_count, self._queue.update_count, self._queue.fills_segment)

    def _is_commit_urgent(self) -> bool:
        return scheduling.is_commit_urgent(self._measure_queue(), self._missing_update_count)

    async def _commit_requests(self, view: View, now_s: float) -> None:
        """Commit the oldest requests as one segment; reply only after the swap has succeeded."""
        started_at_s = time.monotonic()
        if not self._is_commit_urgent():
            self._pacer.record_commit(started_at_s)
        self._taken_queued_at_s = self._queue.oldest_queued_at_s
        taken = []
        # A backlog of reports must not delay the batches that may complete the quorum.
        for queued in self._queue.take_requests(self._queue.update_count >= self._missing_update_count):
            # The swap compares `control`, so these checks cover every change that precedes the commit.
            has_moved = compute_partition(queued.sender.farm_id, len(view.heads)) != self.partition.index
            if has_moved or queued.sender.serial in view.control.revoked_serials:
                queued.send_reply(RELEASED_REPLY)
            else:
                taken.append(queued)
        try:
            registration = build_registration(self.partition, list_declarations(taken), now_s)
            if not registration.is_empty:
                await self.log.commit_segment(registration, view)
            checks = await self._check_batches(taken, view)
            requests = ((queued.sender, expand_request(queued.request)) for queued in taken)
            stepped_at_s = self._tracker.clock.stepped_at_s
            proposal = propose_segment(
                self.partition, view, requests, now_s, checks, self._restored_key_ids, stepped_at_s
            )
            with proposal as (segment, replies):
                await self.log.commit_segment(segment, view)
        except DiskFullError as refusal:
            self._defer_batches(taken, refusal)
            return
        except BaseException:
            self._queue.restore_requests(taken)
            raise
        if error := self.partition.planner.pop_error():
            event = "plan_rejected" if segment.planner_error else "forecast_failed"
            structlog.get_logger().error(event, exc_info=error)
        for queued, reply in zip(taken, replies, strict=True):
            queued.send_reply(reply)
            if segment.plan is None and isinstance(reply, Decisions) and reply.decisions:
                self.partition.registry.record_check_in(queued.sender, now_s)
        decoders = {id(taken[index].request): check.decoder for index, check in checks.items()}
        self._update_summer([(accepted, decoders.get(id(accepted.batch))) for accepted in segment.batches])
        self._metrics.commit_duration.observe(time.monotonic() - started_at_s)

    def _defer_batches(self, taken: list[QueuedRequest], error: DiskFullError) -> None:
        """Their gateways retry, while older payloads expire. A successor would find the same disks."""
        structlog.get_logger().warning("batches_deferred", cause=str(error))
        for queued in taken:
            if queued.update_count:
                queued.send_reply(build_overload_reply(MAX_WAIT_FOR_CHECK_INS_S))
        self._queue.restore_requests([queued for queued in taken if not queued.update_count])

    async def _check_batches(self, taken: Sequence[QueuedRequest], view: View) -> dict[int, BatchCheck]:
        """Validate the batches that need it, large ones in threads. The keys are indexes of `taken`."""
        indexes, batches, digests = [], [], []
        for index, queued in enumerate(taken):
            batch = queued.request
            if isinstance(batch, Batch) and needs_check(self.partition, view.round, queued.sender, batch):
                indexes.append(index)
                batches.append(batch)
                digests.append(queued.digest)
        if batches and self.summer is not None:
            await self.summer.wait_for_cache_room()

        def check_part(part: slice) -> Iterable[tuple[int, BatchCheck]]:
            checks = check_batches(batches[part], digests[part], view)
            return zip(indexes[part], checks, strict=True)

        if not are_batches_large(batches):
            return dict(check_part(slice(None)))
        part_count = min(COMPUTATION_THREAD_COUNT, len(batches))
        parts = [partial(check_part, slice(start, None, part_count)) for start in range(part_count)]
        return dict(chain.from_iterable(await asyncio.gather(*map(run_computation, parts))))
