"""The models that a gateway runs. It starts and stops them as the cluster's catalog changes.

An added model's fault never reaches the daemon. The gateway declares a fixed code for it, so that the model
gets no jobs here, and tries the model again later.
"""

import asyncio
import math
import statistics
from collections.abc import AsyncGenerator
from contextlib import suppress
from dataclasses import replace

import structlog

from joulefed.client.packages import fetch_package_parts
from joulefed.gateway.backhaul.declared_model import DeclaredModel
from joulefed.gateway.backhaul.round_tracker import ModelView
from joulefed.gateway.config import ModelConfig
from joulefed.gateway.connection_faults import ConnectionFault, FaultCause
from joulefed.gateway.jobs.comparison import Comparer
from joulefed.gateway.jobs.delivered_code import DeliveredCode
from joulefed.gateway.jobs.model_faults import FAULT_FIXES, ModelFaultError
from joulefed.gateway.jobs.model_runner import ModelRunner, SharedServices
from joulefed.gateway.jobs.model_trainers import find_local_code, open_trainer
from joulefed.gateway.store.database import StorageError
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.model_catalog import ModelCatalog
from joulefed.isolation.memory import MemoryMonitor
from joulefed.isolation.trainer import MemoryLimitError, TrainerCode, load_isolated_trainer
from joulefed.learning.tensors import get_table
from joulefed.protocol.messages import CatalogEntry
from joulefed.protocol.models import DEFAULT_LABEL_KIND, DEFAULT_MODEL_ID, ModelFault
from joulefed.protocol.packages import SignedPackage
from joulefed.runtime.tasks import wait_for_first

# Real seconds until a model with a fault is tried again. The delay doubles while each try starts a process.
MIN_RETRY_DELAY_S = 2.0
MAX_RETRY_DELAY_S = 300.0
FETCH_NOTICE_DELAY_S = 2.0  # A shorter download is not worth a declaration.
MIN_START_LEAD_S = 1.0  # Before a round's opening, for the declaration.
# Rounds without jobs after a model's jobs have failed. Each try costs its sensors' energy, so this doubles.
MIN_SUSPENDED_ROUND_COUNT = 2
MAX_SUSPENDED_ROUND_COUNT = 96

logger = structlog.get_logger()


class ModelSet:
    def __init__(self, services: SharedServices, default_view: ModelView) -> None:
        config = services.config
        self.catalog = ModelCatalog(config, services.backhaul, services.rounds, services.clock)
        # Sensors have its layout and send its channels, so it remains after its retirement.
        self.default = ModelRunner(
            services, default_view, load_isolated_trainer(config.model), services.declarer.default
        )
        self.added: dict[int, ModelRunner] = {}  # By model id: those that have loaded their trainers.
        self.errors: dict[str, ModelFaultError] = {}  # By model name.
        self._services = services
        self._memory_monitor = MemoryMonitor(config.trainer_memory_bytes)
        self._first_round_id = math.inf  # At this run's first declaration.
        services.delivery.on_sealed = self._declare_obstacles

    def list_runners(self) -> list[ModelRunner]:
        return [self.default, *self.added.values()]

    def find_runner(self, model_id: int) -> ModelRunner | None:
        """Return None for a model that is retired or does not run here."""
        if model_id != DEFAULT_MODEL_ID:
            return self.added.get(model_id)
        return self.default if self.catalog.find_entry(model_id) else None

    def has_added_models(self) -> bool:
        return any(model_id != DEFAULT_MODEL_ID for model_id in self._list_entries())

    def is_starting(self, model_id: int) -> bool:
        """Return whether an added model is still loading its trainer."""
        entry = self._list_entries().get(model_id)
        return entry is not None and model_id not in self.added and entry.name not in self.errors

    def find_fault(self) -> ConnectionFault | None:
        for name, error in self.errors.items():
            text = f"model {name!r} gets no jobs: {error}"
            return ConnectionFault(FaultCause.MODEL_UNAVAILABLE, text, FAULT_FIXES[error.fault])
        return None

    def find_clipping_fault(self) -> ConnectionFault | None:
        for runner in self.list_runners():
            fault = runner.jobs.clipper.find_fault()
            if fault and not runner.config.is_default:
                return ConnectionFault(
                    fault.cause, f"in model {runner.config.name!r}, {fault.error}", fault.fix
                )
            if fault:
                return fault
        return None

    async def run_models(self) -> None:
        """Run each model that this farm trains or serves, forever."""
        running: dict[tuple[ModelConfig, SignedPackage | None], asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.catalog.follow_revisions())
            tasks.create_task(self._record_first_round())
            while True:
                catalog = self.catalog.catalog
                entries = {
                    (self._services.config.describe_model(entry), entry.package): entry
                    for entry in self._list_entries().values()
                }
                stopped_tasks = [running.pop(key) for key in running.keys() - entries.keys()]
                for task in stopped_tasks:
                    task.cancel()
                await asyncio.gather(*stopped_tasks, return_exceptions=True)
                self.catalog.remove_retired_files()
                for key in entries.keys() - running.keys():
                    config, _ = key
                    run = self.default.run() if config.is_default else self._run_added(config, entries[key])
                    running[key] = tasks.create_task(run)
                while self.catalog.catalog is catalog:
                    await self._services.rounds.changes.wait_for_change(math.inf)

    async def _record_first_round(self) -> None:
        await self._services.declarer.is_declared.wait()
        self._first_round_id = self._services.rounds.status.round_id

    async def _wait_between_rounds(self) -> None:
        """A model that joined a round late would get too few jobs for its quorum, and waste their energy.

        After a restart, the round in progress may already have jobs for it.
        """
        rounds = self._services.rounds
        round_id = rounds.status.round_id
        if round_id > self._first_round_id and rounds.get_time_to_opening() < MIN_START_LEAD_S:
            while rounds.is_open(round_id):
                await rounds.changes.wait_for_change(MIN_RETRY_DELAY_S)

    def _list_entries(self) -> dict[int, CatalogEntry]:
        """Return the models that the farm needs, by id."""
        return {
            entry.model_id: entry
            for entry in self.catalog.catalog.models
            if entry.is_selected or entry.promotion_number is not None or entry.model_id == DEFAULT_MODEL_ID
        }

    async def _run_added(self, config: ModelConfig, entry: CatalogEntry) -> None:
        view = ModelView(self._services.rounds, self._services.backhaul, config)
        name = config.name
        structlog.contextvars.bind_contextvars(model=name)
        declared = self._services.declarer.add_model(config.model_id)
        delivered = DeliveredCode(self._services.config, entry, entry.package) if entry.package else None
        delay_s = MIN_RETRY_DELAY_S
        try:
            while True:
                try:
                    view.tensors = get_table(entry.layout, entry.tensors)
                    if delivered is None:
                        code = find_local_code(self._services.config, config.settings)
                        await self._run_until_fault(view, declared, code)
                    else:
                        code = await self._fetch_code(delivered, declared)
                        await wait_for_first(
                            self._run_until_fault(view, declared, code), delivered.enforce_approval()
                        )
                except Exception as error:
                    fault = self._record_error(name, declared, error)
                if delivered and fault is ModelFault.TRAINER_NOT_APPROVED:
                    await delivered.wait_for_approval()
                    continue
                await asyncio.sleep(delay_s)
                if fault is not ModelFault.TRAINER_NOT_ALLOWED:
                    delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
        finally:
            self.errors.pop(name, None)
            self._services.rounds.core.job_times_s.pop(config.model_id, None)
            self._services.declarer.remove_model(declared)

    async def _fetch_code(self, delivered: DeliveredCode, declared: DeclaredModel) -> TrainerCode:
        services = self._services

        def fetch_parts(offset: int) -> AsyncGenerator[bytes, None]:
            send_request = services.backhaul.send_request
            get_idle_time = services.rounds.get_idle_time
            return fetch_package_parts(send_request, delivered.package, offset, services.clock, get_idle_time)

        delivered.check_signature(self.catalog.serials)
        loop = asyncio.get_running_loop()
        notice = loop.call_later(FETCH_NOTICE_DELAY_S, declared.set_fault, ModelFault.FETCHING_PACKAGE)
        try:
            await delivered.download_package(fetch_parts)
        finally:
            notice.cancel()
        code = await asyncio.to_thread(delivered.unpack_code)
        return code._replace(memory_monitor=self._memory_monitor)

    async def _run_until_fault(self, view: ModelView, declared: DeclaredModel, code: TrainerCode) -> None:
        config = view.config
        channel_names = self._services.readings.channel_names
        async with open_trainer(self._services.config, config.settings, code, channel_names) as trainer:
            await self._wait_between_rounds()
            with suppress(OSError):  # Versions then stay in memory.
                config.directory.mkdir(parents=True, exist_ok=True)
            runner = ModelRunner(self._services, view, trainer, declared)
            try:
                await wait_for_first(
                    self._follow_farm(runner),
                    runner.run(),
                    self._suspend_failing_jobs(runner),
                    self._declare_job_times(runner),
                    self._compare_model(runner),
                )
            finally:
                self.added.pop(config.model_id, None)
                declared.set_label_policy(None, None)
                runner.labels.save_uses()

    async def _follow_farm(self, runner: ModelRunner) -> None:
        """Load the model's labels whenever the default model's are loaded. The first load starts its jobs."""
        store = runner.labels.store = self.default.labels.store
        assert store is not None
        while True:
            default_farm = self.default.labels.farm
            try:
                await asyncio.to_thread(self._check_label_range, runner, store)
                farm = await asyncio.to_thread(runner.labels.load_farm, store)
            except StorageError as error:
                logger.error("farm_not_reloaded", error=str(error))
                await asyncio.sleep(MIN_RETRY_DELAY_S)
                continue
            runner.set_farm(replace(farm, sensors=default_farm.sensors))
            if runner.config.model_id not in self.added:
                self.added[runner.config.model_id] = runner
                self._clear_error(runner)
                entry = self.catalog.find_entry(runner.config.model_id)
                if entry and entry.is_small_trial:  # The coordinator can call it only from that round on.
                    self._services.rounds.core.join_next_round()
                logger.info("model_started")
            while self.default.labels.farm is default_farm:
                await self._services.rounds.changes.wait_for_change(math.inf)

    async def _suspend_failing_jobs(self, runner: ModelRunner) -> None:
        rounds = self._services.rounds
        round_count = MIN_SUSPENDED_ROUND_COUNT
        while True:
            success_count = runner.jobs.success_count
            await rounds.changes.wait_until(runner.jobs.find_fault)
            if runner.jobs.success_count > success_count:
                round_count = MIN_SUSPENDED_ROUND_COUNT
            fault = ModelFault.JOBS_FAILING
            if isinstance(runner.jobs.last_error, MemoryLimitError):
                fault = ModelFault.MEMORY_EXCEEDED
            error = ModelFaultError(fault, str(runner.jobs.last_error))
            self._record_error(runner.config.name, runner.declared, error)
            await rounds.wait_for_round_after(rounds.status.round_id + round_count - 1)
            runner.jobs.allow_retry()
            self._clear_error(runner)
            round_count = min(2 * round_count, MAX_SUSPENDED_ROUND_COUNT)

    async def _declare_job_times(self, runner: ModelRunner) -> None:
        """Declare the median after each round, when the coordinator is idle."""
        rounds = self._services.rounds
        success_count = 0
        while True:
            while runner.jobs.success_count == success_count or not rounds.status.phase.has_ended:
                await rounds.changes.wait_for_change(math.inf)
            success_count = runner.jobs.success_count
            await rounds.wait_for_scoring_time()
            if runner.jobs.job_times_s:
                runner.declared.set_job_time(statistics.median(runner.jobs.job_times_s))
                rounds.core.job_times_s[runner.config.model_id] = runner.declared.job_cpu_s

    async def _compare_model(self, runner: ModelRunner) -> None:
        def find_serving_runner() -> ModelRunner | None:
            entry = self.catalog.find_serving_entry(runner.config.label_kind)
            serving = self.find_runner(entry.model_id) if entry else None
            return None if serving is runner else serving

        await Comparer(self._services, runner, find_serving_runner).report_comparisons()

    def _record_error(self, name: str, declared: DeclaredModel, error: Exception) -> ModelFault:
        is_expected = isinstance(error, ModelFaultError)
        if not isinstance(error, ModelFaultError):
            error = ModelFaultError(ModelFault.JOBS_FAILING, repr(error))
        if str(error) != str(self.errors.get(name)):
            fix = FAULT_FIXES[error.fault]
            logger.error(
                "model_unavailable",
                cause=error.fault.value,
                error=str(error),
                fix=fix,
                exc_info=not is_expected,
            )
        self.errors[name] = error
        declared.set_fault(error.fault)
        self._services.rounds.changes.notify_waiters()
        return error.fault

    def _clear_error(self, runner: ModelRunner) -> None:
        self.errors.pop(runner.config.name, None)
        runner.declared.set_fault(None)

    def _check_label_range(self, runner: ModelRunner, store: FarmStore) -> None:
        """A label is rounded within the range, so labels under two ranges would reveal its flip."""
        kind = runner.config.label_kind
        ranges = store.read_label_ranges() | {DEFAULT_LABEL_KIND: self.default.trainer.observation_range}
        trainer_range = tuple(runner.trainer.observation_range)
        if kind in ranges and tuple(ranges[kind]) != trainer_range:
            detail = f"its observation_range={trainer_range} differs from {ranges[kind]} of the kind {kind!r}"
            raise ModelFaultError(ModelFault.OTHER_LABEL_RANGE, detail)

    def _declare_obstacles(self) -> None:
        for runner in self.list_runners():
            runner.declare_obstacle()
