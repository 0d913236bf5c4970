"""Everything that a gateway keeps and runs for one model."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from joulefed.clock import Clock
from joulefed.gateway.backhaul.declarations import Declarer
from joulefed.gateway.backhaul.declared_model import DeclaredModel
from joulefed.gateway.backhaul.delivery import UpdateDelivery
from joulefed.gateway.backhaul.reports import ReportSender
from joulefed.gateway.backhaul.round_tracker import ModelView, RoundTracker
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.hooks import Backhaul, GatewayHooks
from joulefed.gateway.jobs.core_pool import CorePool
from joulefed.gateway.jobs.job_labels import Farm, JobLabels
from joulefed.gateway.jobs.job_pool import JobPool
from joulefed.gateway.jobs.job_readings import SensorHealth
from joulefed.gateway.jobs.score_noise import ScoreNoise, ScoreSeries
from joulefed.gateway.jobs.validation import Validator
from joulefed.gateway.store.farm_store import LabelKeyState, SensorRecord, assign_slices
from joulefed.gateway.store.kept_versions import KeptVersions
from joulefed.gateway.store.model_cache import ModelCache
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.blocks import BLOCK_DTYPE, Blocks, parse_blocks
from joulefed.learning.series import Times
from joulefed.learning.trainer import Trainer
from joulefed.protocol.outcomes import LabelPolicy


@dataclass(frozen=True)
class SharedServices:
    """What all models of a gateway use together."""

    config: GatewayConfig
    clock: Clock
    backhaul: Backhaul
    hooks: GatewayHooks
    readings: ReadingsStore
    rounds: RoundTracker
    declarer: Declarer
    reports: ReportSender
    delivery: UpdateDelivery
    cores: CorePool
    caches: dict[int, ModelCache]  # By model id: those that are fetching versions.


class ModelRunner:
    def __init__(
        self, services: SharedServices, view: ModelView, trainer: Trainer, declared: DeclaredModel
    ) -> None:
        config = services.config
        clock = services.clock
        self.config = view.config
        self.view = view
        self.trainer = trainer
        self.declared = declared
        self.on_key_change: Callable[[], None] = lambda: None
        self.labels = JobLabels(config, trainer, declared.set_label_policy, view.config)
        self.health = SensorHealth(trainer, services.readings)
        self.cache = ModelCache(view, clock, services.hooks, services.caches)
        self.versions = KeptVersions(view, clock, self.cache)
        self.jobs = JobPool(
            trainer,
            view,
            clock,
            self.cache,
            services.delivery,
            services.reports,
            services.hooks,
            services.cores,
        )
        series = None
        if self.config.adds_noise:
            series = ScoreSeries(ScoreNoise(services.delivery.sealer.store, config.update_signal_ratio))
        self.validator = Validator(
            trainer, self.labels, services.readings, view, self.versions, declared, series
        )
        self._services = services
        self._all_blocks = self.config.encode_all_blocks()
        declared.on_key_answer = self._record_key_answer
        declared.is_key_new = self.labels.is_key_new

    def set_farm(self, farm: Farm) -> None:
        """Serve `farm`, whose sensors are as enrolled."""
        if not self.config.is_default:
            farm = replace(farm, sensors=assign_slices(self.config, farm.sensors))
        self.labels.set_farm(farm)
        self.declare_obstacle()
        blocks = np.frombuffer(b"".join({sensor.blocks for sensor in farm.sensors}), BLOCK_DTYPE)
        self.cache.require_blocks(np.unique(blocks))
        self._services.rounds.changes.notify_waiters()

    def get_blocks(self, sensor: SensorRecord) -> Blocks:
        encoded_blocks = sensor.blocks if self.config.is_default else self._all_blocks
        return parse_blocks(encoded_blocks, self.config.settings.layout)

    def find_obstacle(self, times_s: Times) -> LabelPolicy | None:
        return self._services.delivery.sealer.find_obstacle(times_s, self.config)

    def declare_obstacle(self) -> None:
        """Tell the operator if the noise's rules leave no plot that may train."""
        histories = map(self.labels.get_training_history, self.labels.farm.observations)
        obstacles = {self.find_obstacle(history.times_s) for history in histories}
        self.declared.set_obstacle(obstacles.pop() if len(obstacles) == 1 else None)

    async def run(self) -> None:
        """Follow the model's versions and run its jobs, from the first declaration until cancelled."""
        await self._services.declarer.is_declared.wait()  # The coordinator has accepted the default layout.
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.cache.fetch_versions())
            tasks.create_task(self.versions.follow_terms())
            if self.config.settings.is_validated:
                tasks.create_task(self.validator.report_validations())
            tasks.create_task(self.jobs.run_jobs())

    def _record_key_answer(self, state: LabelKeyState) -> None:
        if self.labels.record_key_answer(state):
            self.on_key_change()
            self._services.rounds.changes.notify_waiters()
