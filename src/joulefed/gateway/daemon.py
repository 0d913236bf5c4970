"""Assembly and lifetime of one gateway. A process can run many on one event loop."""

import asyncio
from contextlib import AsyncExitStack, closing
from dataclasses import replace

import numpy as np
import structlog

from joulefed.client.versions import CachedModel
from joulefed.clock import Clock
from joulefed.errors import InputError, JoulefedError
from joulefed.gateway.backhaul.declarations import Declarer
from joulefed.gateway.backhaul.delivery import UpdateDelivery
from joulefed.gateway.backhaul.meter import MeteredBackhaul
from joulefed.gateway.backhaul.reports import ReportSender
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.backhaul.sealing import BatchSealer
from joulefed.gateway.coap.authentication import ProtectedSite, UnprotectedSite
from joulefed.gateway.coap.listener import open_listener
from joulefed.gateway.coap.resources import SensorResources
from joulefed.gateway.config import GatewayConfig, Transport
from joulefed.gateway.health import HealthMonitor
from joulefed.gateway.hooks import Backhaul, GatewayHooks
from joulefed.gateway.jobs.job_labels import Farm, JobLabels
from joulefed.gateway.jobs.job_pool import JobPool
from joulefed.gateway.jobs.scoring import Scorer
from joulefed.gateway.jobs.service import SensorService
from joulefed.gateway.jobs.validation import Validator
from joulefed.gateway.metrics import GatewayMetrics
from joulefed.gateway.mqtt.sensors import MqttSensors
from joulefed.gateway.mqtt.subscriber import SessionFile, UplinkSubscriber
from joulefed.gateway.store.database import StorageError
from joulefed.gateway.store.farm_store import FarmStore, LabelKeyState, SensorRecord
from joulefed.gateway.store.kept_versions import KeptVersions, Selection
from joulefed.gateway.store.model_cache import ModelCache
from joulefed.gateway.store.outbox import Outbox
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.isolation.trainer import load_isolated_trainer
from joulefed.learning.blocks import BLOCK_DTYPE, parse_blocks
from joulefed.learning.labels import accepts_randomized_labels
from joulefed.protocol.messages import GatewayProfile

RELOAD_INTERVAL_S = 1.0  # Real seconds.

logger = structlog.get_logger()


class Gateway:
    """One run of a gateway. To restart it, create another on the same `config`."""

    def __init__(self, config: GatewayConfig, backhaul: Backhaul, hooks: GatewayHooks | None = None) -> None:
        hooks = hooks or GatewayHooks()
        clock = Clock(config.time_scale)
        self.trainer = load_isolated_trainer(config.model)
        # Open while `run` serves.
        self.readings = ReadingsStore(
            config.data_directory, self.trainer.channel_names, config.readings_quota_bytes
        )
        backhaul = meter = MeteredBackhaul(backhaul, clock)
        rounds = RoundTracker(backhaul, clock, config.gateway_id, config.profile, config.farm_id)
        declarer = Declarer(backhaul, rounds, config.model, config.profile)
        models = ModelCache(config.data_directory, config.model, backhaul, rounds, clock, hooks)
        reports = ReportSender(backhaul, rounds, declarer, clock)
        sealer = BatchSealer(config, self.readings.wall_clock.get_unix_time)
        declarer.withholds_results = sealer.is_formal
        delivery = UpdateDelivery(backhaul, rounds, clock, sealer)
        delivery.on_sealed = self._declare_obstacle
        jobs = JobPool(self.trainer, rounds, clock, models, delivery, reports, hooks)
        self._config = config
        self._labels = JobLabels(config, self.trainer, declarer.set_label_policy)
        declarer.on_key_answer = self._record_key_answer
        declarer.is_key_new = self._labels.is_key_new
        self._service = SensorService(
            config,
            self.trainer,
            clock,
            self.readings,
            rounds,
            declarer,
            models,
            reports,
            jobs,
            delivery,
            self._labels,
        )
        uses_likelihood = config.model.is_validated and accepts_randomized_labels(self.trainer)
        self._scorer = Scorer(
            self.trainer,
            self._labels,
            self.readings,
            rounds,
            models,
            declarer,
            uses_likelihood,
            sealer.adds_noise,
        )
        self._versions = KeptVersions(config.data_directory, config.model, backhaul, rounds, clock, models)
        self._validator = Validator(
            config.farm_id,
            self.trainer,
            self._labels,
            self.readings,
            rounds,
            self._versions,
            declarer,
            clock,
            config.adds_noise,
        )
        self._health = HealthMonitor(config, self.readings.wall_clock, rounds, declarer)
        self._health.signal_ratio = sealer.signal_ratio
        self._health.estimate_link = meter.estimate_link
        self.is_listening = asyncio.Event()  # Does not depend on the backhaul.
        self.metrics = GatewayMetrics(
            self._service, self._scorer, self._health.fault_sources, self.is_listening
        )
        self._session = SessionFile(config)
        self._subscriber = (
            UplinkSubscriber(config.mqtt, self._session, self.readings) if config.mqtt else None
        )
        if self._subscriber:
            self._health.fault_sources["broker"] = self._subscriber.find_fault
        resources = SensorResources(self._service)
        self._protected_site = ProtectedSite(resources)
        self._health.fault_sources["sensors"] = self._protected_site.find_fault
        self._health.fault_sources["check_ins"] = self._service.faults.find_fault
        self._health.fault_sources["trainer"] = jobs.find_fault
        self._health.fault_sources["updates"] = jobs.clipper.find_fault
        self._unprotected_site = UnprotectedSite(resources)
        self.uris: dict[Transport, str] = {}  # Complete once `is_listening` is set.
        self.unprotected_uris: dict[Transport, str] = {}
        self.repeat_declaration = declarer.repeat_declaration
        self.is_declared = declarer.is_declared  # Implies `is_listening`.

    @property
    def farm(self) -> Farm:
        return self._labels.farm

    @property
    def model(self) -> CachedModel | None:
        """The newest blocks that the gateway holds, from its disk until the first fetch."""
        return self._service.models.model

    @property
    def selection(self) -> Selection:
        return self._versions.selection

    @property
    def confirmed_version(self) -> int | None:
        """The highest version known, or None until the cluster has answered in this run."""
        return self._service.rounds.min_version if self.is_declared.is_set() else None

    def set_profile(self, profile: GatewayProfile) -> None:
        """Declare `profile`. Assigned jobs go on, and the pool keeps its configured `core_count`."""
        self._service.declarer.set_profile(profile)

    def set_farm(self, farm: Farm) -> None:
        """Serve `farm` until `farm.sqlite` next changes."""
        sensors = [sensor for sensor in farm.sensors if self._check_blocks(sensor)]
        self._labels.set_farm(replace(farm, sensors=sensors))
        self._declare_obstacle()
        self._scorer.record_reload()
        coap_sensors = [sensor for sensor in sensors if not sensor.is_mqtt]
        self._protected_site.set_sensors(coap_sensors)
        self._unprotected_site.set_sensors(coap_sensors)
        if self._subscriber:
            self._subscriber.set_sensors(sensor.sensor_id for sensor in sensors if sensor.is_mqtt)
        blocks = np.frombuffer(b"".join({sensor.blocks for sensor in sensors}), BLOCK_DTYPE)
        self._service.models.require_blocks(np.unique(blocks))
        block_count = max((len(sensor.blocks) for sensor in sensors), default=0) // BLOCK_DTYPE.itemsize
        self._service.declarer.set_sensors(len(sensors), block_count * self._config.model.block_size)

    async def run(self) -> None:
        """Serve until cancelled. Raises JoulefedError for a fault that needs an operator."""
        config = self._config
        async with AsyncExitStack() as stack:
            store = stack.enter_context(await asyncio.to_thread(FarmStore, config.data_directory))
            self._labels.store = store
            stack.callback(self._labels.save_uses)
            await self._session.save_changes()
            outbox = stack.enter_context(closing(await asyncio.to_thread(Outbox, config.data_directory)))
            stack.enter_context(self.readings)
            data_version = store.read_data_version()
            store.remove_plot_blocks(config.model)
            self.set_farm(self._labels.load_farm(store))
            self._service.delivery.recover_state(outbox)
            await self._open_listeners(stack)
            try:
                await self._run_tasks(store, data_version, outbox)
            except ExceptionGroup as group:
                error: Exception | None = group.subgroup(JoulefedError)
                while isinstance(error, ExceptionGroup):
                    error = error.exceptions[0]
                raise error or group from None

    async def _open_listeners(self, stack: AsyncExitStack) -> None:
        config = self._config
        for transport in dict.fromkeys(config.transports):
            listener = open_listener(self._protected_site, transport, config.listen_host, config.listen_port)
            self.uris[transport] = await stack.enter_async_context(listener)
            if config.unprotected_port is not None:
                listener = open_listener(
                    self._unprotected_site, transport, "127.0.0.1", config.unprotected_port
                )
                self.unprotected_uris[transport] = await stack.enter_async_context(listener)
                logger.warning("listening_without_oscore", uri=self.unprotected_uris[transport])
        logger.info("listening", uris=list(self.uris.values()), sensor_count=len(self.farm.sensors))
        self.is_listening.set()

    async def _run_tasks(self, store: FarmStore, data_version: int, outbox: Outbox) -> None:
        service = self._service
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(service.declarer.send_declarations())
            tasks.create_task(service.reports.send_reports())
            tasks.create_task(self._reload_farm(store, data_version))
            tasks.create_task(self._health.watch_machine())
            tasks.create_task(self.readings.flush_periodically())
            tasks.create_task(self._scorer.report_scores(store.scores))
            if self._subscriber:
                tasks.create_task(self._subscriber.receive_uplinks())
            await self.is_declared.wait()  # The coordinator has now accepted the model layout.
            logger.info("declared", round_id=service.rounds.status.round_id)
            if service.rounds.status.version < service.rounds.min_version:
                logger.error(
                    "waiting_for_stored_version",
                    version=service.rounds.min_version,
                    fix="if this is a new cluster, stop the gateway and delete model*.bin and outbox.sqlite*",
                )
            tasks.create_task(service.rounds.watch_rounds())
            tasks.create_task(service.models.fetch_versions())
            tasks.create_task(self._versions.follow_terms())
            if self._config.model.is_validated:
                tasks.create_task(self._validator.report_validations())
            tasks.create_task(service.delivery.deliver_batches(outbox))
            tasks.create_task(service.jobs.run_jobs(self._config.core_count))
            tasks.create_task(MqttSensors(service).run_rounds())

    async def _reload_farm(self, store: FarmStore, loaded_version: int) -> None:
        while True:
            await asyncio.sleep(RELOAD_INTERVAL_S)
            try:
                await asyncio.to_thread(self._labels.save_uses)
                await self._labels.save_key_answer(store)
                # A write of scores holds the connection for as long as it waits for an import.
                if (data_version := await asyncio.to_thread(store.read_data_version)) != loaded_version:
                    self.set_farm(await asyncio.to_thread(self._labels.load_farm, store))
                    loaded_version = data_version
                if len(self.farm.retirements) > 0 and await asyncio.to_thread(
                    store.confirm_retirements, self.readings.wall_clock
                ):
                    loaded_version = -1  # A commit of this connection leaves the version unchanged.
            except StorageError as error:
                logger.error("farm_not_reloaded", error=str(error))

    def _record_key_answer(self, state: LabelKeyState) -> None:
        if self._labels.record_key_answer(state):
            self._scorer.record_reload()

    def _declare_obstacle(self) -> None:
        """Tell the operator if the noise's rules leave no plot that may train."""
        sealer = self._service.delivery.sealer
        histories = map(self._labels.get_training_history, self.farm.observations)
        obstacles = {sealer.find_obstacle(history.times_s) for history in histories}
        self._service.declarer.set_obstacle(obstacles.pop() if len(obstacles) == 1 else None)

    def _check_blocks(self, sensor: SensorRecord) -> bool:
        try:
            parse_blocks(sensor.blocks, self._config.model.layout)
        except InputError as error:
            logger.error("sensor_ignored", sensor_id=sensor.sensor_id, error=str(error))
            return False
        return True
