"""The queue of offloaded jobs, and the tasks that train them."""

import asyncio
from dataclasses import dataclass, field
from typing import NamedTuple

import structlog

from joulefed.clock import Clock
from joulefed.errors import InputError
from joulefed.gateway.backhaul.delivery import UpdateDelivery
from joulefed.gateway.backhaul.reports import ReportSender
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.hooks import GatewayHooks
from joulefed.gateway.store.model_cache import ModelCache
from joulefed.isolation.trainer import run_in_trainer_thread
from joulefed.learning.aggregation import Update, clip_update
from joulefed.learning.blocks import Blocks, ModelSlice
from joulefed.learning.trainer import Trainer, run_job
from joulefed.protocol.messages import RoundStatus
from joulefed.protocol.sensor_messages import JobState, JobStatus

MAX_DETAIL_LENGTH = 100

logger = structlog.get_logger()


class OffloadedJob(NamedTuple):
    status: RoundStatus
    sensor_id: str
    blocks: Blocks
    readings: bytes
    observations: bytes


@dataclass
class JobPool:
    """Runs jobs in order of arrival. Readings stay in memory, so a restart loses the unfinished jobs."""

    trainer: Trainer
    rounds: RoundTracker
    clock: Clock
    models: ModelCache
    delivery: UpdateDelivery
    reports: ReportSender
    hooks: GatewayHooks
    _queue: asyncio.Queue[OffloadedJob] = field(default_factory=asyncio.Queue)
    _round_id: int = 0
    _unfinished_count: int = 0

    def count_unfinished_jobs(self, round_id: int) -> int:
        return self._unfinished_count if round_id == self._round_id else 0

    def submit_job(self, job: OffloadedJob) -> None:
        """Queue `job`, which belongs to the newest round."""
        self._unfinished_count = self.count_unfinished_jobs(job.status.round_id) + 1
        self._round_id = job.status.round_id
        self._queue.put_nowait(job)

    async def run_jobs(self, core_count: int) -> None:
        """Run `core_count` jobs at a time, forever."""
        async with asyncio.TaskGroup() as tasks:
            for _ in range(core_count):
                tasks.create_task(self._run_worker())

    async def _run_worker(self) -> None:
        while True:
            job = await self._queue.get()
            round_id = job.status.round_id
            result = await self._run_job(job)
            if isinstance(result, JobStatus):
                self.delivery.set_job_status(job.sensor_id, result)
                self.reports.report_lost_job(round_id, job.sensor_id)
            else:
                self.delivery.add_update(round_id, job.status.version, job.sensor_id, result)
            if round_id == self._round_id:
                self._unfinished_count -= 1

    async def _run_job(self, job: OffloadedJob) -> Update | JobStatus:
        round_id = job.status.round_id
        model_slice = await self.models.wait_for_slice(round_id, job.blocks)
        if model_slice is None:
            return JobStatus(round_id, JobState.LATE, "the round closed before the job started")
        timeout_s = self.rounds.get_time_to_deadline() / self.clock.time_scale
        result, _ = await asyncio.gather(
            run_in_trainer_thread(timeout_s, self._train_slice, job, model_slice),
            self.hooks.occupy_core(round_id, job.sensor_id),
        )
        return result

    def _train_slice(self, job: OffloadedJob, model_slice: ModelSlice) -> Update | JobStatus:
        try:
            update = run_job(self.trainer, model_slice, job.readings, job.observations)
            return clip_update(update, job.status.clip_norm, job.status.max_weight)
        except Exception as error:  # A fault in the user's trainer fails one job, not the gateway.
            is_unexpected = not isinstance(error, InputError)
            logger.warning("job_failed", sensor_id=job.sensor_id, error=str(error), exc_info=is_unexpected)
            return JobStatus(job.status.round_id, JobState.INVALID_UPDATE, str(error)[:MAX_DETAIL_LENGTH])
