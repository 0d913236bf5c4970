"""Sealing of updates into batches, and their delivery to the coordinator."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Mapping

import structlog

from joulefed.client.gateway import RequestRejectedError
from joulefed.clock import Clock
from joulefed.errors import JoulefedError
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.hooks import Backhaul
from joulefed.gateway.store.database import CorruptDatabaseError, StorageError
from joulefed.gateway.store.outbox import Outbox, SealedBatch, seal_batch
from joulefed.learning.aggregation import Update
from joulefed.protocol.messages import MAX_ITEMS_PER_REQUEST, Accepted, Expired, Refused
from joulefed.protocol.outcomes import ErrorCode
from joulefed.protocol.sensor_messages import JobState, JobStatus

MAX_BATCHES_IN_FLIGHT = 4
DISK_RETRY_INTERVAL_S = 1.0  # Real seconds.
MAX_SEAL_DELAY_S = 1.0  # Real seconds.
_NO_JOB = JobStatus(0, JobState.UNKNOWN)

logger = structlog.get_logger()


class UpdateDelivery:
    """Stores every batch in the outbox before its first attempt, and resends it until the answer is final."""

    def __init__(self, backhaul: Backhaul, rounds: RoundTracker, clock: Clock) -> None:
        self._backhaul = backhaul
        self._rounds = rounds
        self._clock = clock
        self._jobs: dict[str, JobStatus] = {}
        self._recovered: list[SealedBatch] = []
        self._request_slots = asyncio.Semaphore(MAX_BATCHES_IN_FLIGHT)
        # The next outbox transaction. Updates are grouped by (round_id, base_version).
        self._unsealed: defaultdict[tuple[int, int], dict[str, Update]] = defaultdict(dict)
        self._answered_digests: list[bytes] = []
        self._finished_jobs: dict[str, JobStatus] = {}
        self._has_changes = asyncio.Event()

    def recover_state(self, outbox: Outbox) -> None:
        """Load what an earlier run left in `outbox`."""
        self._jobs = outbox.load_jobs()
        self._recovered = outbox.load_batches()
        for sealed in self._recovered:
            for sensor_id in sealed.updates:
                self.set_job_status(sensor_id, JobStatus(sealed.batch.round_id, JobState.RECEIVED))

    def get_job_status(self, sensor_id: str) -> JobStatus:
        """Return the status of the newest upload of `sensor_id`."""
        return self._jobs.get(sensor_id, _NO_JOB)

    def set_job_status(self, sensor_id: str, status: JobStatus) -> None:
        if status.round_id < self.get_job_status(sensor_id).round_id:
            return
        self._jobs[sensor_id] = status
        if status.state is not JobState.RECEIVED:
            self._finished_jobs[sensor_id] = status
            self._has_changes.set()

    def add_update(self, round_id: int, base_version: int, sensor_id: str, clipped_update: Update) -> None:
        self._unsealed[round_id, base_version][sensor_id] = clipped_update
        self._has_changes.set()

    async def deliver_batches(self, outbox: Outbox) -> None:
        """Seal the waiting updates at most once per batch interval, and deliver them, forever."""
        batches, self._recovered = self._recovered, []
        async with asyncio.TaskGroup() as tasks:
            next_seal_at_s = self._clock.get_time()
            while True:
                for sealed in batches:
                    tasks.create_task(self._deliver_batch(sealed))
                if batches:
                    await self._clock.sleep(next_seal_at_s - self._clock.get_time())
                await self._has_changes.wait()
                await self._wait_for_request_slot()
                next_seal_at_s = self._clock.get_time() + self._rounds.status.batch_interval_s
                batches = await self._commit_changes(outbox)

    async def _wait_for_request_slot(self) -> None:
        """Let a slow backhaul receive larger batches, while an outage still moves updates to the disk."""
        try:
            async with asyncio.timeout(MAX_SEAL_DELAY_S), self._request_slots:
                return
        except TimeoutError:
            return

    async def _commit_changes(self, outbox: Outbox) -> list[SealedBatch]:
        self._has_changes.clear()
        unsealed, self._unsealed = self._unsealed, defaultdict(dict)
        answered_digests, self._answered_digests = self._answered_digests, []
        finished_jobs, self._finished_jobs = self._finished_jobs, {}
        batches = list(_seal_updates(unsealed))
        while True:
            try:
                await asyncio.to_thread(outbox.commit_changes, batches, answered_digests, finished_jobs)
                return batches
            except CorruptDatabaseError:
                raise  # The next start replaces the file.
            except StorageError as error:
                logger.error("outbox_write_failed", error=str(error))
                await asyncio.sleep(DISK_RETRY_INTERVAL_S)

    async def _deliver_batch(self, sealed: SealedBatch) -> None:
        async with self._request_slots:
            states = await self._send_batch(sealed)
        # No await from here on: one transaction removes this batch and seals its remaining members.
        batch = sealed.batch
        self._answered_digests.append(sealed.digest)
        for sensor_id, update in sealed.updates.items():
            if sensor_id in states:
                self.set_job_status(sensor_id, JobStatus(batch.round_id, states[sensor_id]))
            else:
                self.add_update(batch.round_id, batch.base_version, sensor_id, update)
        self._has_changes.set()

    async def _send_batch(self, sealed: SealedBatch) -> dict[str, JobState]:
        """Return the final state of each member that has one."""
        try:
            reply = await self._backhaul.send_request(sealed.batch)
        except RequestRejectedError as error:
            if error.code is ErrorCode.FORBIDDEN:
                raise
            logger.error("batch_rejected", round_id=sealed.batch.round_id, error=str(error))
            return dict.fromkeys(sealed.updates, JobState.INVALID_UPDATE)
        match reply:
            case Accepted():
                return dict.fromkeys(sealed.updates, JobState.SAVED)
            case Expired():
                return dict.fromkeys(sealed.updates, JobState.EXPIRED)
            case Refused(refusals) if any(refusal.sensor_id in sealed.updates for refusal in refusals):
                # A receipt for this very batch acknowledges an earlier attempt whose reply was lost.
                return {
                    refusal.sensor_id: JobState.SAVED
                    if refusal.receipt is not None and refusal.receipt.batch_digest == sealed.digest
                    else JobState[refusal.reason.name]
                    for refusal in refusals
                }
        raise JoulefedError(f"the coordinator answered batch {sealed.digest.hex()} with {reply!r}")


def _seal_updates(unsealed: Mapping[tuple[int, int], dict[str, Update]]) -> Iterable[SealedBatch]:
    for (round_id, base_version), updates in unsealed.items():
        items = list(updates.items())
        for start in range(0, len(items), MAX_ITEMS_PER_REQUEST):
            yield seal_batch(round_id, base_version, dict(items[start : start + MAX_ITEMS_PER_REQUEST]))
