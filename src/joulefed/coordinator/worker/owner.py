"""The loop of a partition's owner: follow the round, and commit waiting requests in groups."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from joulefed.config import ReplicaConfig
from joulefed.coordinator.api.metrics import COMMIT_DURATION, QUEUED_ITEMS
from joulefed.coordinator.log.formats import BlobReader, RoundEnd, Segment
from joulefed.coordinator.log.history import find_record
from joulefed.coordinator.log.records import View
from joulefed.coordinator.log.writer import LogWriter, ViewChangedError
from joulefed.coordinator.state.commit_pacing import CommitPacer
from joulefed.coordinator.state.segments import LoggedRequest, build_registration, build_segment
from joulefed.coordinator.worker.queueing import RequestQueue
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.planner.types import RoundSpec
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import Batch, Decisions, Reply, Retry
from joulefed.protocol.outcomes import RetryCause, RoundPhase
from joulefed.runtime.tasks import BackgroundTasks, wait_for_first
from joulefed.runtime.timeouts import wait_for_event

TRANSITION_POLL_INTERVAL_S = 0.03  # While the round is about to open, close or publish.
MAX_CLUSTER_POLLS_PER_S = 200
LEADER_POLL_FRACTION = 0.1  # Of the round's age: a short round can pass its quorum between two heartbeats.
NEAR_QUORUM_FRACTION = 0.97
MAX_OPENING_WAIT_S = 1.0
CHECKPOINT_DELAY_S = 20.0  # On the cluster clock; the gateways fetch the new version first.
MAX_IDLE_SEGMENT_COUNT = 2000
READ_COALESCING_S = 0.1
MIN_COALESCED_REQUEST_COUNT = 64  # In the previous commit.


class PartitionOwner:
    """Times in this class are monotonic real seconds, except `now_s`, which is on the cluster clock."""

    def __init__(
        self, config: ReplicaConfig, tracker: ViewTracker, read_blob: BlobReader, log: LogWriter
    ) -> None:
        self._tracker = tracker
        self._read_blob = read_blob
        self._log = log
        self._queue = RequestQueue()
        self._wakeup = asyncio.Event()
        self._is_released = asyncio.Event()
        self._tasks = BackgroundTasks()
        self._pacer = CommitPacer(config.commit_interval_s / config.time_scale, config.partition_count)
        self._poll_interval_s = TRANSITION_POLL_INTERVAL_S
        if log.partition.index > 0:  # Only the leader's polls delay the close.
            self._poll_interval_s = max(
                TRANSITION_POLL_INTERVAL_S, config.partition_count / MAX_CLUSTER_POLLS_PER_S
            )
        self._committed_request_count = 0
        self._missing_update_count = math.inf
        self.partition = log.partition

    def submit_request(
        self, sender: Identity, request: LoggedRequest, send_reply: Callable[[Reply], None]
    ) -> None:
        if (
            isinstance(request, Batch)
            and self._tracker.view.round.phase is RoundPhase.OPEN
            and self._log.stager.claim_batch(sender, request)
        ):
            self._tasks.start_task(self._stage_batch(sender, request, send_reply))
        else:
            self._queue_request(sender, request, send_reply)

    async def _stage_batch(self, sender: Identity, batch: Batch, send_reply: Callable[[Reply], None]) -> None:
        try:
            await wait_for_first(
                self._log.stager.stage_batch(batch, self._tracker.view), self._is_released.wait()
            )
        finally:
            self._queue_request(sender, batch, send_reply)
            if self._is_released.is_set():
                self.release_requests()

    def _queue_request(
        self, sender: Identity, request: LoggedRequest, send_reply: Callable[[Reply], None]
    ) -> None:
        was_empty = self._queue.item_count == 0
        self._queue.add_request(sender, request, send_reply)
        if was_empty or self._is_commit_urgent():
            self._wakeup.set()

    def release_requests(self) -> None:
        """Tell every waiting request to retry. Called once the loop has ended."""
        self._is_released.set()
        self._queue.reply_to_all_requests(Retry(RetryCause.UNAVAILABLE, 0.1))
        QUEUED_ITEMS.set(0)

    async def run_commits(self) -> None:
        """Run until `OwnershipLostError` or `UnavailableError`."""
        while True:
            self._log.check_ownership()
            with suppress(ViewChangedError):
                await self._run_step(self._tracker.view)

    async def forward_status_changes(self) -> None:
        """Wake the commit loop when another task of this worker sees the round change."""
        while True:
            await self._tracker.status_changed.wait()
            self._wakeup.set()

    async def _run_step(self, view: View) -> None:
        partition, entry = self.partition, view.round
        now_s = self._tracker.clock.get_time()
        is_behind = entry.round_id > partition.position.round_id
        must_open = is_behind and entry.phase is RoundPhase.OPEN
        segment = Segment(
            round_id=partition.position.round_id, previous=partition.position.newest, now_s=now_s
        )
        if partition.is_round_active and (is_behind or entry.has_ended):
            await self._log.commit_segment(replace(segment, ended=await self._find_round_end(view)), view)
        elif self._is_checkpoint_due(now_s, must_open):
            await self._log.commit_checkpoint(view)
        elif must_open:
            spec = RoundSpec(entry.round_id, entry.opened_at_s, entry.quorum, entry.settings)
            await self._log.commit_segment(replace(segment, round_id=entry.round_id, opened=spec), view)
        else:
            await self._serve_requests(view, now_s)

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

    def _is_checkpoint_due(self, now_s: float, must_open: bool) -> bool:
        partition = self.partition
        if partition.spec is None:
            return partition.segment_count >= MAX_IDLE_SEGMENT_COUNT
        is_overdue = now_s >= self._tracker.view.round.written_at_s + CHECKPOINT_DELAY_S
        return not partition.is_round_active and (must_open or is_overdue)

    async def _serve_requests(self, view: View, now_s: float) -> None:
        """Do whichever of a commit, a heartbeat and a read is due, or wait until one may be."""
        is_open = view.round.phase is RoundPhase.OPEN
        self._missing_update_count = (
            view.round.quorum - view.sum_counts().update_count if is_open else math.inf
        )
        QUEUED_ITEMS.set(self._queue.item_count)
        time_s = time.monotonic()
        opening_s = math.inf
        if view.round.has_ended and not view.control.is_paused:
            opening_s = time_s + (view.round.next_open_at_s - now_s) / self._tracker.clock.time_scale
        commit_due_s = self._schedule_commit(time_s, opening_s)
        read_due_s = self._schedule_read(view, opening_s)
        if commit_due_s <= time_s:
            await self._commit_requests(view, now_s)
        elif self._log.heartbeat_due_s <= time_s:
            await self._log.send_heartbeat()
        elif read_due_s <= time_s:
            await self._tracker.read_view()
        else:
            await self._wait_for_requests(
                min(commit_due_s, self._log.heartbeat_due_s, read_due_s) - time_s, view
            )

    async def _wait_for_requests(self, timeout_s: float, view: View) -> None:
        self._wakeup.clear()
        is_busy = self._queue.item_count > 0 and self._committed_request_count >= MIN_COALESCED_REQUEST_COUNT
        if is_busy and view.round.phase is RoundPhase.OPEN and not self._is_close_near(view):
            # Requests wait for the commit in any case. Blocking the loop leaves them in their sockets, and
            # reading many at once costs far less than waking up for each (journal/batching.md).
            time.sleep(min(timeout_s, READ_COALESCING_S))
            timeout_s = 0.0
        await wait_for_event(self._wakeup, timeout_s)

    def _is_close_near(self, view: View) -> bool:
        is_near_quorum = self._missing_update_count <= (1 - NEAR_QUORUM_FRACTION) * view.round.quorum + 100
        return is_near_quorum and self._missing_update_count < view.round.quorum

    def _is_commit_urgent(self) -> bool:
        return self._queue.fills_segment or self._queue.update_count >= max(self._missing_update_count, 1)

    def _schedule_commit(self, time_s: float, opening_s: float) -> float:
        if self._queue.item_count == 0:
            return math.inf
        due_s = time_s if self._is_commit_urgent() else self._pacer.due_at_s
        # Check-ins that race with the opening wait for it, which saves each sensor a poll.
        return max(due_s, opening_s + MAX_OPENING_WAIT_S) if opening_s <= time_s else due_s

    def _schedule_read(self, view: View, opening_s: float) -> float:
        """Heartbeats refresh the view often enough, except around a change of the round's phase."""
        poll_s = self._tracker.current_at_s + self._poll_interval_s
        if len(view.heads) > 1 and (self._is_close_near(view) or view.round.phase is RoundPhase.CLOSED):
            return poll_s
        if len(view.heads) > 1 and self.partition.index == 0 and view.round.phase is RoundPhase.OPEN:
            clock = self._tracker.clock
            return (
                poll_s
                + LEADER_POLL_FRACTION
                * max(clock.get_time() - view.round.opened_at_s, 0.0)
                / clock.time_scale
            )
        return max(poll_s, opening_s)

    async def _commit_requests(self, view: View, now_s: float) -> None:
        """Commit the oldest requests as one segment; reply only after the swap has succeeded."""
        started_at_s = time.monotonic()
        if not self._is_commit_urgent():
            self._pacer.record_commit(started_at_s)
        taken = self._queue.take_requests()
        self._committed_request_count = len(taken)
        try:
            requests = [(queued.sender, queued.request) for queued in taken]
            registration = build_registration(self.partition, requests, now_s)
            if not registration.is_empty:
                await self._log.commit_segment(registration, view)
            segment, replies = build_segment(self.partition, view, requests, now_s)
            await self._log.commit_segment(segment, view)
        except BaseException:
            self._queue.restore_requests(taken)
            raise
        for queued, reply in zip(taken, replies, strict=True):
            queued.send_reply(reply)
            if segment.plan is None and isinstance(reply, Decisions) and reply.decisions:
                self.partition.registry.record_check_in(queued.sender, now_s)
        COMMIT_DURATION.observe(time.monotonic() - started_at_s)
