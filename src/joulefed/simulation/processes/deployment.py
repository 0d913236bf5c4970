"""The configuration and keys of every device of a stand-in fleet."""

import math
import secrets
import socket
import time
from contextlib import ExitStack

import numpy as np
from blake3 import blake3
from msgspec.structs import asdict

from joulefed.deployment.local import LOOPBACK_HOST, LocalCluster
from joulefed.gateway.config import GatewayConfig, format_coap_uri
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.isolation.loading import load_trainer
from joulefed.planner.types import Indexes
from joulefed.protocol.sensor_energy import DAY_S, EnergyStorage
from joulefed.protocol.sensor_keys import SECRET_BYTES, Algorithm, derive_master_secret
from joulefed.sensor.config import GatewayAddress, SensorConfig
from joulefed.simulation.dataset import choose_epsilon
from joulefed.simulation.training import build_dataset
from joulefed.simulation.world.model import World

# With TCP, GCM sends an upload as one message, at a fraction of the CPU time of block-wise UDP.
ALGORITHM = Algorithm.GCM


class FleetDeployment:
    """Built once, before the fleet's processes fork. `stack` holds the gateways' ports until it closes."""

    def __init__(self, world: World, time_scale: float, cluster: LocalCluster, stack: ExitStack) -> None:
        self.world = world
        self.time_scale = time_scale
        self.dataset = build_dataset(world)
        trainer = load_trainer(world.scenario.model)
        self.observation_range = trainer.observation_range
        self._label_epsilon = choose_epsilon(trainer)
        self._started_unix_s = time.time()
        self._fleet_key = secrets.token_bytes(32)
        self.gateway_configs = [
            self._build_gateway_config(gateway, cluster, _reserve_port(stack))
            for gateway in range(len(world.gateways.ids))
        ]
        self._farm_addresses: list[list[GatewayAddress]] = [[] for _ in world.farms.ids]
        for farm, config in zip(world.gateways.farm, self.gateway_configs, strict=True):
            uri = format_coap_uri("tcp", config.listen_host, config.listen_port)
            self._farm_addresses[farm].append(GatewayAddress(config.gateway_id, uri))

    def build_sensor_config(self, sensor: int) -> SensorConfig:
        sensor_id = self.world.sensors.ids[sensor]
        return SensorConfig(
            sensor_id=sensor_id,
            secret=self._derive_secret(sensor_id),
            gateways=tuple(self._farm_addresses[self.world.sensors.farm[sensor]]),
            algorithm=ALGORITHM,
            incremental_uploads=self.world.scenario.sensor.reading_bytes is not None,
            model=self.world.scenario.model,
            time_scale=self.time_scale,
        )

    def build_sensor_records(self, sensors: Indexes, gateway_id: str) -> list[SensorRecord]:
        """Return what `gateway_id` stores about `sensors`. Each sensor has its own plot."""
        sensor_ids = [self.world.sensors.ids[sensor] for sensor in sensors]
        return [
            SensorRecord(
                sensor_id=sensor_id,
                plot_id=sensor_id,
                blocks=blocks.tobytes(),
                master_secret=derive_master_secret(self._derive_secret(sensor_id), gateway_id, 0),
                algorithm=ALGORITHM,
                energy=self._describe_storage(sensor),
            )
            for sensor, sensor_id, blocks in zip(
                sensors, sensor_ids, self.world.draw_blocks(sensors), strict=True
            )
        ]

    def _describe_storage(self, sensor: int) -> EnergyStorage:
        columns = self.world.sensors
        if not columns.service_life_s[sensor]:
            return EnergyStorage()
        end_unix_s = (
            self._started_unix_s + columns.installed_s.item(sensor) + columns.service_life_s.item(sensor)
        )
        # An installation before 1970 could not be stored.
        installed_unix_s = max(self._started_unix_s + columns.installed_s.item(sensor), 0.0)
        return EnergyStorage(
            battery_capacity_j=columns.storage_j.item(sensor),
            service_life_days=max(end_unix_s - installed_unix_s, 1.0) / DAY_S,
            installed_unix_s=installed_unix_s,
            gauge_step_percent=100.0 * self.world.scenario.sensor.cell_gauge_step,
        )

    def _derive_secret(self, sensor_id: str) -> bytes:
        return blake3(sensor_id.encode(), key=self._fleet_key).digest(SECRET_BYTES)

    def _build_gateway_config(self, gateway: int, cluster: LocalCluster, port: int) -> GatewayConfig:
        world, gateways = self.world, self.world.gateways
        farm_id, gateway_id = world.farms.ids[gateways.farm[gateway]], gateways.ids[gateway]
        return GatewayConfig(
            **asdict(cluster.issue_gateway_config(farm_id, gateway_id)),
            farm_id=farm_id,
            gateway_id=gateway_id,
            data_directory=cluster.directory / "gateways" / gateway_id,
            model=world.scenario.model,
            label_epsilon=self._label_epsilon,
            update_signal_ratio=math.inf,  # As in virtual time, which adds no noise.
            listen_host=LOOPBACK_HOST,
            listen_port=port,
            transports=("tcp",),
            capacity=world.get_capacity(np.array([gateway]), 0.0).item(),
            core_count=gateways.core_count.item(gateway),
            job_cpu_s=gateways.job_cpu_s.item(gateway),
            max_readings_bytes=int(world.sensors.raw_bytes.max()),
            time_scale=self.time_scale,
        )


def _reserve_port(stack: ExitStack) -> int:
    """Return a port that a gateway can listen on, and that no outgoing connection takes during an outage."""
    reservation = stack.enter_context(socket.socket())
    reservation.bind((LOOPBACK_HOST, 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
    return int(reservation.getsockname()[1])
