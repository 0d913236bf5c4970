"""Assembly and lifetime of one gateway. A process can run many on one event loop."""

import asyncio
from contextlib import AsyncExitStack, closing
from dataclasses import replace

import structlog

from joulefed.client.versions import CachedModel
from joulefed.clock import Clock
from joulefed.errors import InputError, JoulefedError
from joulefed.gateway.backhaul.declarations import Declarer
from joulefed.gateway.backhaul.delivery import UpdateDelivery
from joulefed.gateway.backhaul.meter import MeteredBackhaul
from joulefed.gateway.backhaul.reports import ReportSender
from joulefed.gateway.backhaul.round_tracker import ModelView, RoundTracker
from joulefed.gateway.backhaul.sealing import BatchSealer
from joulefed.gateway.coap.authentication import ProtectedSite, UnprotectedSite
from joulefed.gateway.coap.listener import open_listener
from joulefed.gateway.coap.request_queue import RequestQueue
from joulefed.gateway.coap.resources import SensorResources
from joulefed.gateway.config import GatewayConfig, Transport
from joulefed.gateway.health import HealthMonitor
from joulefed.gateway.hooks import Backhaul, GatewayHooks
from joulefed.gateway.jobs.core_pool import CorePool
from joulefed.gateway.jobs.job_labels import Farm
from joulefed.gateway.jobs.model_runner import SharedServices
from joulefed.gateway.jobs.model_set import ModelSet
from joulefed.gateway.jobs.scoring import Scorer
from joulefed.gateway.jobs.service import SensorService
from joulefed.gateway.metrics import GatewayMetrics
from joulefed.gateway.mqtt.sensors import MqttSensors
from joulefed.gateway.mqtt.subscriber import SessionFile, UplinkSubscriber
from joulefed.gateway.store.database import StorageError
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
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
        default_view = ModelView(rounds, backhaul, config.default_model)
        sealer = BatchSealer(config, self.readings.wall_clock.get_unix_time)
        declarer = Declarer(backhaul, default_view, clock, config.profile, sealer.is_formal)
        reports = ReportSender(backhaul, rounds, declarer, clock)
        delivery = UpdateDelivery(backhaul, default_view, clock, sealer)
        cores = CorePool(config.core_count)
        services = SharedServices(
            config, clock, backhaul, hooks, self.readings, rounds, declarer, reports, delivery, cores, {}
        )
        self.models = ModelSet(services, default_view)
        default = self.models.default
        self._config = config
        self._labels = default.labels
        self._service = SensorService(
            config, clock, self.readings, rounds, declarer, reports, delivery, self.models
        )
        uses_likelihood = config.model.is_validated and accepts_randomized_labels(self.trainer)
        self._scorer = Scorer(
            self.trainer,
            self._labels,
            self.readings,
            rounds,
            default.cache,
            default.declared,
            uses_likelihood,
            sealer.adds_noise,
        )
        default.on_key_change = self._scorer.record_reload
        self._health = HealthMonitor(config, self.readings.wall_clock, rounds, declarer)
        self._health.get_signal_ratio = lambda: (
            sealer.signal_ratio
            if any(runner.config.adds_noise for runner in self.models.list_runners())
            else None
        )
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
        self._health.fault_sources["trainer"] = default.jobs.find_fault
        self._health.fault_sources["models"] = self.models.find_fault
        self._health.fault_sources["updates"] = self.models.find_clipping_fault
        self._unprotected_site = UnprotectedSite(resources)
        self.uris: dict[Transport, str] = {}  # Complete once `is_listening` is set.
        self.unprotected_uris: dict[Transport, str] = {}
        self.repeat_declaration = declarer.repeat_declaration
        self.is_declared = declarer.is_declared  # Implies `is_listening`.

    def is_short_of_cpu(self) -> bool:
        """Return whether work that can wait should do so until the round has ended."""
        return self._service.reports.is_short_of_cpu()

    @property
    def farm(self) -> Farm:
        return self._labels.farm

    @property
    def model(self) -> CachedModel | None:
        """The default model's newest blocks, from the gateway's disk until the first fetch."""
        return self.models.default.cache.model

    def set_profile(self, profile: GatewayProfile) -> None:
        """Declare `profile`. Assigned jobs go on, and the pool keeps its configured `core_count`."""
        self._service.declarer.set_profile(profile)

    def set_farm(self, farm: Farm) -> None:
        """Serve `farm` until `farm.sqlite` next changes."""
        sensors = [sensor for sensor in farm.sensors if self._check_blocks(sensor)]
        self.models.default.set_farm(replace(farm, sensors=sensors))
        self._scorer.record_reload()
        coap_sensors = [sensor for sensor in sensors if not sensor.is_mqtt]
        self._protected_site.set_sensors(coap_sensors)
        self._unprotected_site.set_sensors(coap_sensors)
        if self._subscriber:
            self._subscriber.set_sensors(sensor.sensor_id for sensor in sensors if sensor.is_mqtt)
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
        site = self._protected_site
        queue = RequestQueue(
            lambda request: self._service.has_job(site.find_claimed_sensor(request)),
            self._service.reports.record_overload,
        )
        for transport in dict.fromkeys(config.transports):
            listener = open_listener(site, transport, config.listen_host, config.listen_port, queue)
            self.uris[transport] = await stack.enter_async_context(listener)
            if config.unprotected_port is not None:
                listener = open_listener(
                    self._unprotected_site, transport, "127.0.0.1", config.unprotected_port, queue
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
            tasks.create_task(self.models.run_models())  # Forecasts need their trainers without a backhaul.
            if self._subscriber:
                tasks.create_task(self._subscriber.receive_uplinks())
            await self.is_declared.wait()  # The coordinator has now accepted the model layout.
            logger.info("declared", round_id=service.rounds.status.round_id)
            if service.rounds.status.version < service.rounds.min_version:
                logger.error(
                    "waiting_for_stored_version",
                    version=service.rounds.min_version,
                    fix="if this is a new cluster, stop the gateway and delete model* and outbox.sqlite*",
                )
            tasks.create_task(service.rounds.watch_rounds())
            tasks.create_task(service.delivery.deliver_batches(outbox))
            tasks.create_task(service.queue_deferred_uploads())
            tasks.create_task(MqttSensors(service).run_rounds())

    async def _reload_farm(self, store: FarmStore, loaded_version: int) -> None:
        while True:
            await asyncio.sleep(RELOAD_INTERVAL_S)
            try:
                for runner in self.models.list_runners():
                    await asyncio.to_thread(runner.labels.save_uses)
                    await runner.labels.save_key_answer(store)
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

    def _check_blocks(self, sensor: SensorRecord) -> bool:
        try:
            parse_blocks(sensor.blocks, self._config.model.layout)
        except InputError as error:
            logger.error("sensor_ignored", sensor_id=sensor.sensor_id, error=str(error))
            return False
        return True
