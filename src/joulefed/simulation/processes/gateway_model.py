"""A real gateway on the scenario's hardware: its cores, backhaul, outages and scouting results."""

import asyncio
import itertools
import math
import time

import numpy as np
from msgspec.structs import replace

from joulefed.client.gateway import GatewayClient
from joulefed.gateway.daemon import Gateway
from joulefed.gateway.hooks import Backhaul, GatewayHooks
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.runtime.tasks import wait_for_first
from joulefed.simulation.dataset import DAY_S
from joulefed.simulation.processes.backhaul import SimulatedBackhaul
from joulefed.simulation.processes.deployment import FleetDeployment
from joulefed.simulation.processes.reports import Reporter
from joulefed.simulation.processes.scenario_clock import ScenarioClock


class SimulatedGateway(GatewayHooks):
    def __init__(
        self, deployment: FleetDeployment, gateway: int, clock: ScenarioClock, reporter: Reporter
    ) -> None:
        self._deployment = deployment
        self._world = deployment.world
        self._gateway = gateway
        self._clock = clock
        self._reporter = reporter
        self._config = deployment.gateway_configs[gateway]
        self._farm = self._world.gateways.farm.item(gateway)
        self._sensors = np.flatnonzero(self._world.sensors.farm == self._farm)

    async def run(self) -> None:
        """Enroll the farm's sensors, then run the gateway whenever it has power, until cancelled."""
        with FarmStore(self._config.data_directory) as store:
            store.set_farm_key(self._deployment.dataset.label_key)
            store.add_sensors(self._deployment.build_sensor_records(self._sensors, self._config.gateway_id))
        self._store_observations(0.0)
        async with GatewayClient(self._config, self._config.farm_id) as client:
            backhaul = SimulatedBackhaul(client, self._world, self._gateway, self._clock, self._reporter)
            await wait_for_first(self._follow_outages(backhaul), self._store_daily_observations())

    async def occupy_core(self, round_id: int, sensor_id: str) -> None:
        await self._clock.sleep(self._config.job_cpu_s)

    def record_version(self, version: int) -> None:
        self._reporter.report.held_versions.append((self._gateway, version, time.time()))

    async def _follow_outages(self, backhaul: Backhaul) -> None:
        while True:
            daemon = Gateway(replace(self._config, capacity=self._get_capacity()), backhaul, self)
            await wait_for_first(daemon.run(), self._follow_capacity(daemon), self._wait_for_power(False))
            await self._wait_for_power(True)

    async def _wait_for_power(self, is_on: bool) -> None:
        power = self._world.events.gateway_power
        await self._clock.is_started.wait()
        now_s = self._clock.get_time()
        times_s = [now_s, *power.list_changes(now_s, math.inf)]
        matches_s = (time_s for time_s in times_s if power.get_value(self._gateway, time_s) == is_on)
        await self._clock.sleep_until(next(matches_s, math.inf))

    async def _follow_capacity(self, daemon: Gateway) -> None:
        capacity = self._get_capacity()
        await daemon.is_declared.wait()
        self._reporter.report.declared_gateway_count += 1
        for time_s in [*self._world.events.capacity_override.change_times_s, math.inf]:
            await self._clock.sleep_until(time_s)
            if capacity != (capacity := self._get_capacity()):
                daemon.set_profile(replace(self._config.profile, capacity=capacity))

    def _get_capacity(self) -> int:
        return int(self._world.get_capacity(np.array([self._gateway]), max(self._clock.get_time(), 0.0))[0])

    async def _store_daily_observations(self) -> None:
        for time_s in itertools.count(DAY_S, DAY_S):
            await self._clock.sleep_until(time_s)
            await asyncio.to_thread(self._store_observations, time_s)

    def _store_observations(self, time_s: float) -> None:
        dataset, sensor_ids = self._deployment.dataset, self._world.sensors.ids
        with FarmStore(self._config.data_directory) as store:
            store.add_observations(
                (sensor_ids[sensor], observed_s, value)
                for sensor in self._sensors.tolist()
                for observed_s, value in zip(*dataset.get_observations(sensor, time_s), strict=True)
            )
