"""Real gateway daemons, and the reference sensors and MQTT sensors that reach all of them."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Sequence

import numpy as np
from msgspec.structs import asdict

from joulefed.deployment.local import LOOPBACK_HOST, LocalCluster
from joulefed.deployment.ports import reserve_ports
from joulefed.gateway.config import GatewayConfig, MqttSettings, format_coap_uri
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.labels import LabelKey
from joulefed.learning.wetness import CHANNEL_NAMES
from joulefed.protocol.sensor_keys import derive_master_secret
from joulefed.sensor.config import GatewayAddress, SensorConfig
from joulefed.sensor.device import Sensor
from joulefed.sensor.transport import SensorTransport
from tests.faults.devices.gateway_process import GatewayProcess
from tests.faults.devices.hardware import UnreliableHardware
from tests.faults.devices.recording_gateway import observe_nonces
from tests.faults.devices.series import INITIAL_ROW_COUNT, OBSERVATION_TIMES_S, create_readings
from tests.faults.devices.trainer import RecomputableTrainer
from tests.faults.devices.uplinks import UplinkPublisher
from tests.faults.history import DeviceSensor, History, StoredUplinks
from tests.faults.injection.disk import Disk
from tests.faults.workload.fleet import ScriptedFleet
from tests.support.gateway_farm import LABEL_KEY, get_secret

DEVICE_TRAINER = f"{RecomputableTrainer.__module__}:{RecomputableTrainer.__name__}"
DEVICE_FARM_ID = "device-farm"
_COAP_SENSOR_COUNT = 16
_MQTT_SENSOR_COUNT = 4
_PLOT_COUNT = 4


class DeviceFarm:
    def __init__(
        self, cluster: LocalCluster, history: History, fleet: ScriptedFleet, disk_type: type[Disk]
    ) -> None:
        self.gateways: list[GatewayProcess] = []
        self.publisher: UplinkPublisher | None = None
        self._disk_type = disk_type
        self._cluster = cluster
        self._history = history
        self._fleet = fleet
        self._addresses: list[GatewayAddress] = []
        self._stack = contextlib.AsyncExitStack()
        self._model = next(iter(cluster.replica_configs.values())).model

    async def start(self, transports: Sequence[str], wait_for_opening: Callable[[], Awaitable]) -> None:
        context = self._fleet.context
        self._create_sensors()
        mqtt = MqttSettings(port=self._stack.enter_context(reserve_ports(LOOPBACK_HOST)))
        self.publisher = UplinkPublisher(self._cluster.directory, mqtt.port, self._history, context.generator)
        context.start_task(self._stack.enter_context(self.publisher).publish_uplinks())
        for transport in transports:
            self._add_gateway(f"device-gateway-{transport}", transport, mqtt)
        self._stack.enter_context(observe_nonces(self._history.nonce_digests.append))
        trainer = RecomputableTrainer(self._model.layout)
        for number, (sensor_id, record) in enumerate(self._history.device_sensors.items()):
            if record.is_mqtt:
                continue
            config = SensorConfig(
                sensor_id=sensor_id,
                secret=get_secret(sensor_id),
                gateways=tuple(self._addresses),
                model=self._model,
                time_scale=self._history.time_scale,
                incremental_uploads=number % 3 > 0,
            )
            goodput_bps = {item.gateway_id: context.generator.uniform(2e6, 4e6) for item in self._addresses}
            hardware = UnreliableHardware(
                record, goodput_bps, context.clock, context.generator, wait_for_opening
            )
            sockets = await self._stack.enter_async_context(SensorTransport())
            context.start_task(Sensor(config, hardware, sockets, trainer).run())
        await self.wait_for_check_ins()
        for gateway in self.gateways:  # The broker keeps nothing for a gateway that has never subscribed.
            await self._wait_for_uplink(gateway, 0.0)
            gateway.readings_lost_at_s = time.monotonic()

    async def wait_for_check_ins(self) -> None:
        """Wait until every sensor has had a new check-in decided, which shows that none is locked out."""
        start_s = time.monotonic()
        for sensor in self._history.device_sensors.values():
            while sensor.decided_at_s < start_s:
                await asyncio.sleep(0.05)

    async def record_stored_uplinks(self) -> None:
        """Add each gateway's stored uplinks to the history, once it has caught up with the broker."""
        end_s = time.monotonic()
        for gateway in self.gateways:
            await self._wait_for_uplink(gateway, end_s)
            async with gateway.keep_stopped():
                stored = StoredUplinks(gateway.readings_lost_at_s, end_s, gateway.read_uplinks())
            self._history.stored_uplinks[gateway.config.gateway_id] = stored

    def import_farm(self, config: GatewayConfig) -> None:
        """Import the sensors, the observations and the MQTT sensors' past readings into an empty gateway."""
        sensors = self._history.device_sensors
        with FarmStore(config.data_directory) as store:
            store.set_label_key(LabelKey(LABEL_KEY))
            store.add_observations(
                (plot_id, time_s, label)
                for plot_id, labels in self._history.true_labels.items()
                for time_s, label in zip(OBSERVATION_TIMES_S, labels, strict=True)
            )
            store.add_sensors(
                SensorRecord(
                    sensor_id=sensor_id,
                    plot_id=sensor.plot_id,
                    blocks=np.array(sensor.blocks, "<u4").tobytes(),
                    master_secret=derive_master_secret(get_secret(sensor_id), config.gateway_id, 0),
                    is_mqtt=sensor.is_mqtt,
                )
                for sensor_id, sensor in sensors.items()
            )
        past_readings = {
            sensor_id: create_readings(sensor.reading_value, range(INITIAL_ROW_COUNT))
            for sensor_id, sensor in sensors.items()
            if sensor.is_mqtt
        }
        with ReadingsStore(config.data_directory, CHANNEL_NAMES, config.readings_quota_bytes) as store:
            store.import_readings(past_readings)

    async def close(self) -> None:
        await self._stack.aclose()

    def _create_sensors(self) -> None:
        generator, observation_count = self._fleet.context.generator, len(OBSERVATION_TIMES_S)
        for number in range(_PLOT_COUNT):
            self._history.true_labels[f"plot-{number}"] = generator.choices((0, 1), k=observation_count)
        for number in range(_COAP_SENSOR_COUNT + _MQTT_SENSOR_COUNT):
            is_mqtt = number >= _COAP_SENSOR_COUNT
            sensor_id = f"{number:016x}" if is_mqtt else f"device-sensor-{number}"
            reading_value = float(np.float32(generator.uniform(-0.05, 0.05)))
            self._history.device_sensors[sensor_id] = DeviceSensor(
                [0, number + 1], reading_value, plot_id=f"plot-{number % _PLOT_COUNT}", is_mqtt=is_mqtt
            )

    async def _wait_for_uplink(self, gateway: GatewayProcess, start_s: float) -> None:
        """Wait until `gateway` has stored an uplink from after `start_s`. The broker delivers in order."""
        while True:
            new_uplinks = {uplink for sent_at_s, uplink in self._history.uplinks if sent_at_s > start_s}
            if new_uplinks.intersection(await asyncio.to_thread(gateway.read_uplinks)):
                return
            await asyncio.sleep(0.2)

    def _add_gateway(self, gateway_id: str, transport: str, mqtt: MqttSettings) -> None:
        directory = self._cluster.directory / gateway_id
        port = self._stack.enter_context(reserve_ports(LOOPBACK_HOST))
        config = GatewayConfig(
            **asdict(self._cluster.issue_gateway_config(DEVICE_FARM_ID, gateway_id)),
            farm_id=DEVICE_FARM_ID,
            gateway_id=gateway_id,
            data_directory=directory / "data",
            model=self._model,
            update_signal_ratio=math.inf,  # The checker recomputes each update.
            listen_port=port,
            transports=(transport,),
            job_cpu_s=1.0,
            mqtt=mqtt,
            time_scale=self._history.time_scale,
        )
        self.import_farm(config)
        self._addresses.append(GatewayAddress(gateway_id, format_coap_uri(transport, LOOPBACK_HOST, port)))
        self.gateways.append(GatewayProcess(directory, config, self._history, self._disk_type))
        self._stack.callback(self.gateways[-1].disk.close)
        self._fleet.context.start_task(self.gateways[-1].keep_running())
        self._fleet.add_client(DEVICE_FARM_ID, gateway_id)  # It resolves the batches that a lost disk held.
