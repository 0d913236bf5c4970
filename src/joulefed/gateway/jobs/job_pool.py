"""The queue of offloaded jobs, and the tasks that train them."""

import asyncio
import time
from collections import deque
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import NamedTuple

import structlog

from joulefed.clock import Clock
from joulefed.errors import InputError
from joulefed.gateway.backhaul.delivery import UpdateDelivery
from joulefed.gateway.backhaul.reports import ReportSender
from joulefed.gateway.backhaul.round_tracker import ModelView
from joulefed.gateway.connection_faults import ConnectionFault, FaultCause
from joulefed.gateway.hooks import GatewayHooks
from joulefed.gateway.jobs.update_clipper import UpdateClipper
from joulefed.gateway.store.model_cache import ModelCache
from joulefed.isolation.trainer import MAX_OVERDUE_JOB_COUNT, run_in_trainer_thread
from joulefed.learning.aggregation import Update
from joulefed.learning.blocks import Blocks, ModelSlice
from joulefed.learning.job_context import JobContext, get_hyperparameter_defaults
from joulefed.learning.series import decode_observations
from joulefed.learning.trainer import Trainer, TrainerError, run_job
from joulefed.protocol.messages import RoundStatus
from joulefed.protocol.sensor_messages import JobState, JobStatus

MAX_DETAIL_LENGTH = 100
# A job is overdue after this multiple of `job_cpu_s`, or of the last successful job's duration if longer.
OVERDUE_FACTOR = 1.5
MIN_OVERDUE_S = 1.0  # Real seconds.
JOB_TIME_SAMPLE_COUNT = 15
MIN_REPORTED_FAILURE_COUNT = 3  # Consecutive jobs that failed in the trainer.

logger = structlog.get_logger()


class OffloadedJob(NamedTuple):
    status: RoundStatus
    sensor_id: str
    blocks: Blocks
    readings: bytes
    observations: bytes


@dataclass
class JobPool:
    """Runs one model's jobs in order of arrival. A restart loses the unfinished ones, which are in memory."""

    trainer: Trainer
    view: ModelView
    clock: Clock
    models: ModelCache
    delivery: UpdateDelivery
    reports: ReportSender
    hooks: GatewayHooks
    cores: asyncio.Semaphore  # Shared by all models.
    clipper: UpdateClipper = field(default_factory=UpdateClipper)  # Also of the updates of local jobs.
    _queue: asyncio.Queue[OffloadedJob] = field(default_factory=asyncio.Queue)
    _round_id: int = 0
    _unfinished_count: int = 0
    _last_duration_s: float = 0.0  # Real seconds.
    _failure_count: int = 0  # Of the trainer, since its last successful job.
    last_error: str = ""
    success_count: int = 0
    # How long each of the last successful jobs held its core.
    job_times_s: deque[float] = field(default_factory=lambda: deque(maxlen=JOB_TIME_SAMPLE_COUNT))
    _overdue_slots: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_OVERDUE_JOB_COUNT)
    )

    def __post_init__(self) -> None:
        self.rounds = self.view.rounds

    def clear_failures(self) -> None:
        self._failure_count = 0

    def count_unfinished_jobs(self, round_id: int) -> int:
        return self._unfinished_count if round_id == self._round_id else 0

    def find_fault(self) -> ConnectionFault | None:
        if self._failure_count < MIN_REPORTED_FAILURE_COUNT:
            return None
        error = f"at least {MIN_REPORTED_FAILURE_COUNT} consecutive jobs failed: {self.last_error}"
        return ConnectionFault(FaultCause.JOBS_FAILING, error, "see `job_failed` in the gateway's log")

    def find_context(self, round_id: int) -> JobContext | None:
        """Return None while the round's hyperparameters are unknown, if the trainer has any."""
        if not get_hyperparameter_defaults(self.trainer):
            return JobContext(round_id, {})
        terms = self.view.find_terms(round_id)
        return None if terms is None else JobContext(round_id, terms.hyperparameters or {})

    def submit_job(self, job: OffloadedJob) -> None:
        """Queue `job`, which belongs to the newest round."""
        self._unfinished_count = self.count_unfinished_jobs(job.status.round_id) + 1
        self._round_id = job.status.round_id
        self._queue.put_nowait(job)

    async def run_jobs(self, core_count: int) -> None:
        """Run `core_count` jobs at a time, forever."""
        async with asyncio.TaskGroup() as tasks:
            for _ in range(core_count):
                tasks.create_task(self._run_worker(tasks))

    async def _run_worker(self, tasks: asyncio.TaskGroup) -> None:
        while True:
            job, is_core_free = await self._queue.get(), asyncio.Event()
            tasks.create_task(self._complete_job(job, is_core_free))
            await is_core_free.wait()

    async def _complete_job(self, job: OffloadedJob, is_core_free: asyncio.Event) -> None:
        round_id = job.status.round_id
        model_slice = await self.models.wait_for_slice(round_id, job.blocks)
        job = job._replace(status=self.view.adapt_status(job.status))
        result = await self._run_job(job, model_slice, is_core_free)
        if isinstance(result, JobStatus):
            self.delivery.set_job_status(job.sensor_id, result)
            self.reports.report_lost_job(round_id, job.sensor_id)
            self.rounds.changes.notify_waiters()
        else:
            times_s = decode_observations(job.observations).times_s
            self.delivery.add_update(round_id, job.status.version, job.sensor_id, result, times_s, self.view)
        if round_id == self._round_id:
            self._unfinished_count -= 1
        is_core_free.set()

    async def _run_job(
        self, job: OffloadedJob, model_slice: ModelSlice | None, is_core_free: asyncio.Event
    ) -> Update | JobStatus:
        round_id = job.status.round_id
        await self.rounds.changes.wait_until(
            lambda: self.find_context(round_id) or not self.rounds.is_open(round_id)
        )
        context = self.find_context(round_id)
        if model_slice is None or context is None:
            return JobStatus(round_id, JobState.LATE, "the round closed before the job started")
        with ExitStack() as core:
            await self.cores.acquire()
            core.callback(self.cores.release)
            start_s = self.clock.get_time()
            result, _ = await asyncio.gather(
                self._run_training(job, model_slice, context, core, is_core_free),
                self.hooks.occupy_core(round_id, job.sensor_id),
            )
        if not isinstance(result, JobStatus):
            self.job_times_s.append(self.clock.get_time() - start_s)
        return result

    async def _run_training(
        self,
        job: OffloadedJob,
        model_slice: ModelSlice,
        context: JobContext,
        core: ExitStack,
        is_core_free: asyncio.Event,
    ) -> Update | JobStatus:
        timeout_s, start_s = self.rounds.get_time_to_deadline() / self.clock.time_scale, time.monotonic()
        timer = asyncio.create_task(self._release_core_when_overdue(core, is_core_free))
        try:
            result = await run_in_trainer_thread(
                timeout_s, self._train_slice, job, model_slice, context, trainer=self.trainer
            )
        finally:
            timer.cancel()
        if not isinstance(result, JobStatus):
            self._last_duration_s = time.monotonic() - start_s
            self._failure_count = 0
            self.success_count += 1
        return result

    async def _release_core_when_overdue(self, core: ExitStack, is_core_free: asyncio.Event) -> None:
        """Let the next job start beside one that may be stuck, which keeps its time until the deadline."""
        declared_s = self.rounds.core.profile.job_cpu_s / self.clock.time_scale
        await asyncio.sleep(max(OVERDUE_FACTOR * max(declared_s, self._last_duration_s), MIN_OVERDUE_S))
        core.close()  # For other models, even if this one has no overdue slot left.
        async with self._overdue_slots:
            is_core_free.set()
            await asyncio.Future()

    def _train_slice(
        self, job: OffloadedJob, model_slice: ModelSlice, context: JobContext
    ) -> Update | JobStatus:
        try:
            update = run_job(self.trainer, model_slice, job.readings, job.observations, context)
            return self.clipper.clip_update(update, model_slice, self.view.tensors, job.status)
        except Exception as error:  # A fault in the user's trainer fails one job, not the gateway.
            if isinstance(error, TrainerError):
                self.last_error = str(error)
                self._failure_count += 1
            is_unexpected = not isinstance(error, InputError)
            logger.warning("job_failed", sensor_id=job.sensor_id, error=str(error), exc_info=is_unexpected)
            return JobStatus(job.status.round_id, JobState.INVALID_UPDATE, str(error)[:MAX_DETAIL_LENGTH])
