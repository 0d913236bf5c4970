"""The queue of offloaded jobs, and the tasks that train them."""

import asyncio
from collections import deque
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
from joulefed.gateway.jobs.core_pool import CorePool
from joulefed.gateway.jobs.update_clipper import UpdateClipper
from joulefed.gateway.store.model_cache import ModelCache
from joulefed.isolation.trainer import run_in_trainer_thread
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
    cores: CorePool
    clipper: UpdateClipper = field(default_factory=UpdateClipper)  # Also of the updates of local jobs.
    _queue: asyncio.Queue[OffloadedJob] = field(default_factory=asyncio.Queue)
    _round_id: int = 0
    _unfinished_count: int = 0
    _failure_count: int = 0  # Of the trainer, since its last successful job.
    last_error: TrainerError | None = None
    success_count: int = 0
    # How long each of the last successful jobs held its core.
    job_times_s: deque[float] = field(default_factory=lambda: deque(maxlen=JOB_TIME_SAMPLE_COUNT))

    def __post_init__(self) -> None:
        self.rounds = self.view.rounds

    def allow_retry(self) -> None:
        """End the fault until the next job fails. A small quorum may bring only one job in a round."""
        self._failure_count = min(self._failure_count, MIN_REPORTED_FAILURE_COUNT - 1)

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

    async def run_jobs(self) -> None:
        """Run the submitted jobs, forever."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(self._complete_job(await self._queue.get()))

    async def _complete_job(self, job: OffloadedJob) -> None:
        round_id = job.status.round_id
        await self.rounds.changes.wait_until(
            lambda: self._has_inputs(round_id) or not self.rounds.is_open(round_id)
        )
        job = job._replace(status=self.view.adapt_status(job.status))
        async with self.cores.use_core(self.view.config.model_id, self._get_overdue_time):
            result = await self._run_job(job)
        if isinstance(result, JobStatus):
            self.delivery.set_job_status(job.sensor_id, result)
            self.reports.report_lost_job(round_id, job.sensor_id)
            self.rounds.changes.notify_waiters()
        else:
            times_s = decode_observations(job.observations).times_s
            self.delivery.add_update(round_id, job.status.version, job.sensor_id, result, times_s, self.view)
        if round_id == self._round_id:
            self._unfinished_count -= 1

    def _has_inputs(self, round_id: int) -> bool:
        return self.models.has_base_version() and self.find_context(round_id) is not None

    def _get_overdue_time(self) -> float:
        """Return real seconds."""
        last_duration_s = self.job_times_s[-1] if self.job_times_s else 0.0
        expected_s = max(self.rounds.core.profile.job_cpu_s, last_duration_s)
        return max(OVERDUE_FACTOR * expected_s / self.clock.time_scale, MIN_OVERDUE_S)

    async def _run_job(self, job: OffloadedJob) -> Update | JobStatus:
        round_id = job.status.round_id
        model_slice = await self.models.wait_for_slice(round_id, job.blocks)
        context = self.find_context(round_id)
        if model_slice is None or context is None:
            return JobStatus(round_id, JobState.LATE, "the round closed before the job started")
        start_s = self.clock.get_time()
        timeout_s = self.rounds.get_time_to_deadline() / self.clock.time_scale
        result, _ = await asyncio.gather(
            run_in_trainer_thread(
                timeout_s, self._train_slice, job, model_slice, context, trainer=self.trainer
            ),
            self.hooks.occupy_core(round_id, job.sensor_id),
        )
        if not isinstance(result, JobStatus):
            self.job_times_s.append(self.clock.get_time() - start_s)
            self._failure_count = 0
            self.success_count += 1
        return result

    def _train_slice(
        self, job: OffloadedJob, model_slice: ModelSlice, context: JobContext
    ) -> Update | JobStatus:
        try:
            update = run_job(self.trainer, model_slice, job.readings, job.observations, context)
            return self.clipper.clip_update(update, model_slice, self.view.tensors, job.status)
        except Exception as error:  # A fault in the user's trainer fails one job, not the gateway.
            if isinstance(error, TrainerError):
                self.last_error = error.with_traceback(None)
                self._failure_count += 1
            is_unexpected = not isinstance(error, InputError)
            logger.warning("job_failed", sensor_id=job.sensor_id, error=str(error), exc_info=is_unexpected)
            return JobStatus(job.status.round_id, JobState.INVALID_UPDATE, str(error)[:MAX_DETAIL_LENGTH])
