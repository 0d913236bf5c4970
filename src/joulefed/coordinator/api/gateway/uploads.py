"""An owner's answers to the gateways that ask before they send a large batch."""

import asyncio
import math
import time
from collections.abc import Callable, Hashable
from typing import NamedTuple

from msgspec.structs import replace

from joulefed.coordinator.api.gateway.link_pacing import LinkPacer
from joulefed.coordinator.log.records import ROUND_KEY
from joulefed.coordinator.state.batches import find_receipt
from joulefed.coordinator.state.upload_window import MAX_QUEUE_DELAY_S, Upload, UploadPhase, UploadWindow
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import Admission, Batch, Decisions, Reply, RequestUpload
from joulefed.protocol.outcomes import RoundPhase, UploadAction
from joulefed.protocol.uploads import LINK_FRACTION, measure_content_size, needs_admission
from joulefed.runtime.tasks import gather_or_cancel
from joulefed.runtime.timeouts import wait_for_event

MAX_HOLD_S = 8.0  # Below the time for which a standby waits for the owner's reply.
PROBE_COUNT = 5  # The least of their delays is the link's standing queue.
PROBE_INTERVAL_S = 0.1

ReplyCallback = Callable[[Reply], None]


class _HeldRequest(NamedTuple):
    sender: Identity
    request: RequestUpload
    send_reply: ReplyCallback
    arrived_at_s: float


class UploadAdmission:
    """Nothing here is stored or confirmed by a swap, since only the batch itself has any effect."""

    def __init__(self, worker: Worker, pacer: LinkPacer) -> None:
        self._worker = worker
        self._pacer = pacer
        self._backlog = pacer.upload_backlog
        self._tracker = worker.tracker
        self._window = UploadWindow()
        self._held: dict[Hashable, _HeldRequest] = {}
        self._wakeup = asyncio.Event()
        self._has_uploads = asyncio.Event()

    def submit_request(self, sender: Identity, request: RequestUpload, send_reply: ReplyCallback) -> None:
        key = (sender.serial, request.round_id, request.first_sensor_id)
        self._answer_request(key, UploadAction.ASK_AGAIN)  # That of an attempt that has failed.
        self._held[key] = _HeldRequest(sender, request, send_reply, time.monotonic())
        earlier = self._window.uploads.get(key)
        if earlier is None or earlier.phase is not UploadPhase.RECEIVED:
            self._queue_request(key)

    def track_batch(self, sender: Identity, batch: Batch, send_reply: ReplyCallback) -> ReplyCallback:
        """Count `batch` in the window until the returned function sends its reply."""
        self._window.end_reservation((sender.serial, batch.round_id, None))
        if self._worker.owner is None or not needs_admission(batch):
            return send_reply
        commit_interval_s = self._worker.owner.commit_interval_s
        key = (sender.serial, batch.round_id, batch.members[0].sensor_id)
        upload = Upload(key, self._find_gateway(sender), measure_content_size(batch), len(batch.members))
        self._window.record_arrival(upload, time.monotonic())

        def finish_batch(reply: Reply) -> None:
            self._window.record_reply(upload, commit_interval_s, time.monotonic())
            if key in self._held:  # Its gateway has missed this reply.
                self._queue_request(key)
            self._wakeup.set()
            send_reply(reply)

        return finish_batch

    def add_report_gap(self, reply: Decisions) -> Decisions:
        gap_s = self._backlog.choose_report_gap(time.monotonic())
        return replace(reply, report_gap_s=gap_s) if gap_s else reply

    async def run_admission(self) -> None:
        await gather_or_cancel(self._admit_uploads(), self._follow_link(), self._follow_round())

    async def _admit_uploads(self) -> None:
        while True:
            self._wakeup.clear()
            now_s = time.monotonic()
            if owner := self._worker.owner:
                link_bps = LINK_FRACTION * self._tracker.view.round.settings.link_bps
                for upload in self._window.admit_uploads(owner.compute_link_share() * link_bps / 8, now_s):
                    self._answer_request(upload.key, UploadAction.SEND)
            due_s = math.inf if self._worker.owner is None else self._window.get_admission_time()
            await wait_for_event(self._wakeup, due_s - now_s)

    async def _follow_link(self) -> None:
        while True:
            if not (self._window.uploads or self._held):
                self._has_uploads.clear()
                await self._has_uploads.wait()
            end_s = time.monotonic() + PROBE_COUNT * PROBE_INTERVAL_S
            queue_s = math.inf
            while (now_s := time.monotonic()) < end_s:
                if queue_s > MAX_QUEUE_DELAY_S:
                    queue_s = min(queue_s, await self._pacer.measure_queue_delay())
                await asyncio.sleep(now_s + PROBE_INTERVAL_S - time.monotonic())
            self._window.record_link_state(queue_s, now_s)
            if self._window.may_drop_packets:
                self._tracker.loop_lag.record_full_link(now_s)
            if self._window.is_link_full:
                self._pacer.record_full_link()
            has_backlog = self._window.has_backlog(now_s)
            if has_backlog:
                self._backlog.record_backlog(now_s)
            if owner := self._worker.owner:
                owner.partition.planner.pending_gateways = self._window.list_gateways()
                owner.partition.planner.is_overloaded = (
                    has_backlog and self._backlog.choose_report_gap(now_s) > 0
                )
            for key, held in list(self._held.items()):
                if now_s > held.arrived_at_s + MAX_HOLD_S or self._worker.owner is None:
                    self._dismiss_request(key, UploadAction.ASK_AGAIN)
            self._wakeup.set()

    async def _follow_round(self) -> None:
        while True:
            view = self._tracker.view
            for key, held in list(self._held.items()):
                if self._has_round_closed(held.request):
                    self._dismiss_request(key, UploadAction.OMIT_CONTENT)
            if view.round.phase is not RoundPhase.OPEN:
                self._window.reset_upload_counts()
            await self._tracker.wait_for_change(view, ROUND_KEY)

    def _queue_request(self, key: Hashable) -> None:
        sender, request, _, _ = self._held[key]
        if (owner := self._worker.owner) is None:
            self._dismiss_request(key, UploadAction.ASK_AGAIN)
            return
        receipt = None
        if request.first_sensor_id is not None:
            receipt = find_receipt(owner.partition, sender.farm_id, request.first_sensor_id)
        # A closed round stays closed and a receipt stays valid, so no later owner needs the content either.
        if self._has_round_closed(request) or (receipt and receipt.batch_digest == request.digest):
            self._dismiss_request(key, UploadAction.OMIT_CONTENT)
            return
        self._window.add_waiting(
            Upload(key, self._find_gateway(sender), request.size_bytes, request.update_count)
        )
        self._wakeup.set()
        self._has_uploads.set()

    def _has_round_closed(self, request: RequestUpload) -> bool:
        entry = self._tracker.view.round
        return request.round_id < entry.round_id + (entry.phase is not RoundPhase.OPEN)

    def _dismiss_request(self, key: Hashable, action: UploadAction) -> None:
        upload = self._window.uploads.get(key)
        if upload is not None and upload.phase is not UploadPhase.RECEIVED:
            self._window.remove_upload(key)
        self._answer_request(key, action)

    def _answer_request(self, key: Hashable, action: UploadAction) -> None:
        held = self._held.pop(key, None)
        if held is not None:
            held.send_reply(Admission(action))

    def _find_gateway(self, sender: Identity) -> int:
        owner = self._worker.owner
        gateway = owner.partition.registry.find_gateway(sender.farm_id, sender.name) if owner else None
        return -1 if gateway is None else gateway.index
