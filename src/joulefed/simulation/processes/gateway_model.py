"""A real gateway on the scenario's hardware: its cores, backhaul, outages and scouting results."""

import asyncio
import itertools
import math
import time

import numpy as np
from msgspec.structs import replace

from joulefed.client.gateway import GatewayClient
from joulefed.gateway.daemon import Gateway
from joulefed.gateway.hooks import GatewayHooks
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.labels import LabelKey
from joulefed.planner.types import Indexes
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.runtime.tasks import wait_for_first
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
        self._newest_times_s: dict[str, int] = {}  # Of the stored observations, by plot.
        self._has_model = asyncio.Event()
        self._cores = asyncio.Semaphore(self._config.core_count)  # Overdue jobs share them too.
        self._sensors = np.flatnonzero(self._world.sensors.farm == self._world.gateways.farm[gateway])

    async def run(self) -> None:
        """Enroll the farm's sensors, then run the gateway whenever it has power, until cancelled."""
        with FarmStore(self._config.data_directory) as store:
            store.set_label_key(LabelKey(self._deployment.dataset.label_key))
            store.add_sensors(self._deployment.build_sensor_records(self._sensors, self._config.gateway_id))
            for model in self._world.scenario.added_model:
                store.add_label_kind(model.name, self._deployment.observation_range)
        self._store_observations(self._sensors, 0.0)
        async with GatewayClient(self._config, self._config.farm_id) as client:
            self._backhaul = SimulatedBackhaul(
                client, self._world, self._gateway, self._clock, self._reporter
            )
            await wait_for_first(self._follow_outages(), self._store_new_observations())

    async def occupy_core(self, round_id: int, sensor_id: str) -> None:
        scale = self._world.job_cpu_scales.item(self._backhaul.job_model_ids.get(sensor_id, 0))
        async with self._cores:
            await self._clock.sleep(scale * self._config.job_cpu_s)

    def record_version(self, version: int) -> None:
        self._reporter.report.held_versions.append((self._gateway, version, time.time()))
        self._has_model.set()

    async def _follow_outages(self) -> None:
        while True:
            daemon = Gateway(replace(self._config, capacity=self._get_capacity()), self._backhaul, self)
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
        await self._has_model.wait()  # As in virtual time, the first round finds version 0 at every gateway.
        await self._backhaul.has_declared_models.wait()
        self._reporter.report.declared_gateway_count += 1
        for time_s in [*self._world.events.capacity_override.change_times_s, math.inf]:
            await self._clock.sleep_until(time_s)
            if capacity != (capacity := self._get_capacity()):
                daemon.set_profile(replace(self._config.profile, capacity=capacity))

    def _get_capacity(self) -> int:
        return int(self._world.get_capacity(np.array([self._gateway]), max(self._clock.get_time(), 0.0))[0])

    async def _store_new_observations(self) -> None:
        """Store each observation as it arrives. Those of one real second share a transaction."""
        world, sensors, now_s = self._world, self._sensors, 0.0
        while True:
            arrival_s = world.get_observation_times(sensors, world.count_observations(sensors, now_s))
            await self._clock.sleep_until(now_s := max(arrival_s.min(), now_s) + self._clock.time_scale)
            await asyncio.to_thread(self._store_observations, sensors[arrival_s < now_s], now_s)

    def _store_observations(self, sensors: Indexes, time_s: float) -> None:
        """Store the dataset's results. A plot without a new one gets a second result for its newest day.

        Each added model has its own kind of label, with the same results for the plots that have it.
        """
        added_models = self._world.scenario.added_model
        kinds = [DEFAULT_LABEL_KIND, *(model.name for model in added_models)]
        rows: dict[str, list[tuple[str, int, float]]] = {kind: [] for kind in kinds}
        for sensor in sensors.tolist():
            plot_id = self._world.sensors.ids[sensor]
            times_s, values = (
                column.tolist() for column in self._deployment.dataset.get_observations(sensor, time_s)
            )
            times_s[-1] = max(times_s[-1], self._newest_times_s.get(plot_id, 0) + 1)
            self._newest_times_s[plot_id] = times_s[-1]
            for model_id, kind in enumerate(kinds):
                if not self._world.excluded_model_bits[sensor] >> model_id & 1:
                    rows[kind] += zip(itertools.repeat(plot_id), times_s, values)
        with FarmStore(self._config.data_directory) as store:
            for kind, kind_rows in rows.items():
                store.add_observations(kind_rows, kind=kind)
