"""The delivery of updates to the coordinator, in batches."""

import asyncio
import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import cast

import structlog

from joulefed.client.gateway import RequestRejectedError
from joulefed.clock import Clock
from joulefed.errors import JoulefedError
from joulefed.gateway.backhaul.round_tracker import ModelView
from joulefed.gateway.backhaul.sealing import BatchSealer, BatchWithheldError, SealTerms
from joulefed.gateway.hooks import Backhaul
from joulefed.gateway.round.waiting_updates import MAX_BATCHES_IN_FLIGHT
from joulefed.gateway.store.outbox import (
    MAX_STORED_UPDATE_BYTES,
    Outbox,
    OutboxChanges,
    SealedBatch,
    StoredUpdate,
)
from joulefed.gateway.store.update_pool import PartialSum, UpdatePool
from joulefed.learning.aggregation import Update
from joulefed.learning.series import Times
from joulefed.protocol.codec import compute_batch_digest
from joulefed.protocol.messages import (
    Accepted,
    Admission,
    Expired,
    ModelTerms,
    Refusal,
    Refused,
    RequestUpload,
)
from joulefed.protocol.outcomes import ErrorCode, UploadAction
from joulefed.protocol.sensor_messages import JobState, JobStatus
from joulefed.protocol.uploads import estimate_content_size

_NO_JOB = JobStatus(0, JobState.UNKNOWN)

logger = structlog.get_logger()


class UpdateDelivery:
    """Stores every batch in the outbox before its first attempt, and resends it until the answer is final."""

    def __init__(
        self, backhaul: Backhaul, default_view: ModelView, clock: Clock, sealer: BatchSealer
    ) -> None:
        self.sealer = sealer
        self.on_sealed: Callable[[], None] = lambda: None
        self._backhaul = backhaul
        self._default_view = default_view
        self._rounds = rounds = default_view.rounds
        self._clock = clock
        self._pool = UpdatePool()
        self._views: dict[tuple[int, str], ModelView] = {}  # By (round_id, sensor_id), of this run's updates.
        self._jobs: dict[str, JobStatus] = {}
        self._core = rounds.core
        self._unanswered: dict[bytes, SealedBatch] = {}  # By digest.
        self._withheld_digests: list[bytes] = []
        self._recovered_round_id = 0  # The newest round of an earlier run's updates.
        self._recovered_jobs: set[tuple[int, str]] = set()  # Their (round_id, sensor_id).
        self._request_slots = asyncio.Semaphore(MAX_BATCHES_IN_FLIGHT)
        self._changes = OutboxChanges()

    def recover_state(self, outbox: Outbox) -> None:
        """Load what an earlier run left in `outbox`."""
        self._jobs = outbox.load_jobs()
        self._unanswered = {sealed.digest: sealed for sealed in outbox.load_batches()}
        self._withheld_digests = outbox.list_unrandomized_digests()
        if self.sealer.adds_noise:
            sealed_batches = self._unanswered.values()
            self._withheld_digests += [digest for digest, batch in sealed_batches if not batch.noise_std]
        sealed_jobs = _list_jobs(self._unanswered.values())
        self._recovered_jobs = set(sealed_jobs)
        for stored in outbox.read_updates():
            self._recovered_jobs.add((stored.round_id, stored.sensor_id))
            self._pool.add_update(stored.round_id, stored.sensor_id, stored.unpack_update(), stored.day_count)
            if (stored.round_id, stored.sensor_id) not in sealed_jobs:
                self._core.record_update(stored.round_id, stored.base_version, stored.sensor_id)
        for round_id, sensor_id in self._recovered_jobs:
            self._recovered_round_id = max(self._recovered_round_id, round_id)
            self.set_job_status(sensor_id, JobStatus(round_id, JobState.RECEIVED))

    def get_job_status(self, sensor_id: str) -> JobStatus:
        """Return the status of the newest upload of `sensor_id`."""
        return self._jobs.get(sensor_id, _NO_JOB)

    def set_job_status(self, sensor_id: str, status: JobStatus) -> None:
        if status.round_id >= self.get_job_status(sensor_id).round_id:
            self._jobs[sensor_id] = status
        if status.state is not JobState.RECEIVED:
            self._pool.remove_update(status.round_id, sensor_id)
            self._views.pop((status.round_id, sensor_id), None)
            self._changes.finished_jobs.append((sensor_id, status))
            self._rounds.core_changes.notify_waiters()

    def add_update(
        self,
        round_id: int,
        base_version: int,
        sensor_id: str,
        clipped_update: Update,
        times_s: Times,
        view: ModelView,
    ) -> None:
        """Queue the update of a job that had observations at `times_s`."""
        model = view.config
        max_weight = self._rounds.status.max_weight
        update, day_count = self.sealer.weigh_update(clipped_update, times_s, max_weight, model)
        self._pool.add_update(round_id, sensor_id, update, day_count, model.model_id)
        self._views[round_id, sensor_id] = view
        if model.is_default and update.delta.nbytes <= MAX_STORED_UPDATE_BYTES:
            stored = StoredUpdate.pack_update(round_id, base_version, sensor_id, update, day_count)
            self._changes.updates.append(stored)
        size_bytes = estimate_content_size(update.delta.size, self._rounds.get_precision(round_id))
        blocks = update.blocks.tobytes()
        self._core.record_update(round_id, base_version, sensor_id, blocks, model.model_id, size_bytes)
        self._rounds.core_changes.notify_waiters()

    async def deliver_batches(self, outbox: Outbox) -> None:
        """Store the default model's small updates at once, and seal and deliver all when due, forever."""
        batches = list(self._unanswered.values())
        async with asyncio.TaskGroup() as tasks:
            while True:
                for sealed in batches:
                    self._unanswered[sealed.digest] = sealed
                    tasks.create_task(self._deliver_batch(sealed))
                await self._rounds.wait_until_due(self._get_commit_time)
                now_s = self._clock.get_time()
                if self._get_seal_time() <= now_s and (request := self._core.take_upload_request()):
                    tasks.create_task(self._request_upload(request))
                batches = await self._commit_changes(outbox, now_s)

    async def _request_upload(self, request: RequestUpload) -> None:
        action = UploadAction.SEND
        with suppress(RequestRejectedError):  # If the cause applies to a batch, its own request will show it.
            action = cast(Admission, await self._backhaul.send_request(request)).action
        self._core.record_admission(action, self._clock.get_time())
        self._rounds.core_changes.notify_waiters()

    def _get_seal_time(self) -> float:
        return self._core.get_seal_time([len(batch.sums) for _, batch in self._unanswered.values()])

    def _get_commit_time(self) -> float:
        return self._get_seal_time() if self._changes == OutboxChanges() else -math.inf

    async def _commit_changes(self, outbox: Outbox, now_s: float) -> list[SealedBatch]:
        if self._get_seal_time() <= now_s:
            groups = list(self._core.take_update_groups(now_s))
            # Before the first `await`, so that no later update joins one of these sums.
            parts = [self._pool.freeze_parts(round_id, sensor_ids) for round_id, _, sensor_ids in groups]
            for group, group_parts in zip(groups, parts, strict=True):
                await self._seal_group(*group, group_parts)
        changes = self._changes
        self._changes = OutboxChanges()
        await asyncio.to_thread(outbox.commit_changes, changes)
        return changes.batches

    async def _seal_group(
        self, round_id: int, base_version: int, sensor_ids: list[str], parts: list[PartialSum]
    ) -> None:
        status = self._rounds.status
        # An earlier run may have sent an update that an old disk lists as unsealed.
        if self._recovered_round_id < round_id and self._core.view.has_closed(round_id):
            for sensor_id in sensor_ids:
                self.set_job_status(sensor_id, JobStatus(round_id, JobState.LATE))
            return
        pooled_ids = {sensor_id for part in parts for sensor_id in part.members}
        self._report_lost_jobs(set(sensor_ids) - pooled_ids, JobStatus(round_id, JobState.UNKNOWN))
        if not parts:
            return
        view = self._views.get((round_id, min(pooled_ids)), self._default_view)
        terms = SealTerms(
            round_id,
            base_version,
            self._rounds.get_precision(round_id),
            view.adapt_status(status).clip_norm,
            view.tensors,
            view.terms or ModelTerms(),
            view.config,
        )
        try:
            batch = await asyncio.to_thread(self.sealer.seal_batch, parts, terms)
        except BatchWithheldError as error:
            logger.error("batch_withheld", round_id=round_id, error=str(error))
            self._report_lost_jobs(pooled_ids, JobStatus(round_id, JobState.NO_LABELS))
        else:
            self._changes.batches.append(SealedBatch(compute_batch_digest(batch), batch))
            self.on_sealed()

    def _report_lost_jobs(self, sensor_ids: Iterable[str], status: JobStatus) -> None:
        for sensor_id in sensor_ids:
            self.set_job_status(sensor_id, status)
            self._core.record_lost_job(status.round_id, sensor_id, self._clock.get_time())

    async def _deliver_batch(self, sealed: SealedBatch) -> None:
        async with self._request_slots:
            states = await self._send_batch(sealed)
        batch = self._unanswered.pop(sealed.digest).batch
        self._changes.answered_digests.append(sealed.digest)
        for sensor_id in (member.sensor_id for member in batch.members):
            if sensor_id in states:
                self.set_job_status(sensor_id, JobStatus(batch.round_id, states[sensor_id]))
            else:
                self._core.record_update(
                    batch.round_id, batch.base_version, sensor_id, model_id=batch.model_id
                )
        self._rounds.core_changes.notify_waiters()

    async def _send_batch(self, sealed: SealedBatch) -> dict[str, JobState]:
        """Return the final state of each member that has one."""
        sensor_ids = {member.sensor_id for member in sealed.batch.members}
        if sealed.digest in self._withheld_digests:
            return dict.fromkeys(sensor_ids, JobState.EXPIRED)
        try:
            reply = await self._backhaul.send_request(sealed.batch)
        except RequestRejectedError as error:
            if error.code is ErrorCode.FORBIDDEN:
                raise
            logger.error("batch_rejected", round_id=sealed.batch.round_id, error=str(error))
            return dict.fromkeys(sensor_ids, JobState.INVALID_UPDATE)
        match reply:
            case Accepted():
                return dict.fromkeys(sensor_ids, JobState.SAVED)
            case Expired():
                return dict.fromkeys(sensor_ids, JobState.EXPIRED)
            case Refused(refusals) if any(refusal.sensor_id in sensor_ids for refusal in refusals):
                return {refusal.sensor_id: self._get_refused_state(sealed, refusal) for refusal in refusals}
        raise JoulefedError(f"the coordinator answered batch {sealed.digest.hex()} with {reply!r}")

    def _get_refused_state(self, sealed: SealedBatch, refusal: Refusal) -> JobState:
        if refusal.receipt is not None:
            if refusal.receipt.batch_digest == sealed.digest:
                return JobState.SAVED  # It acknowledges an earlier attempt whose reply was lost.
            if (sealed.batch.round_id, refusal.sensor_id) in self._recovered_jobs:
                # The run that left an old disk may have sent this very update in another batch.
                return JobState.UNKNOWN
        return JobState[refusal.reason.name]


def _list_jobs(batches: Iterable[SealedBatch]) -> set[tuple[int, str]]:
    return {(batch.round_id, member.sensor_id) for _, batch in batches for member in batch.members}
