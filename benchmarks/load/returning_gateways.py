"""Gateways that all need the cluster at the same instant: new ones, and those that return."""

import asyncio
import time
from contextlib import nullcontext

from joulefed.client.gateway import GatewayClient
from joulefed.config import ClientConfig
from load.backhaul import ShapedTransport
from load.farm_round import StormGateway
from load.farms import GeneratedFarm
from load.records import RoundRecord


class NewGateway(StormGateway):
    """It connects without waiting for a slot, and fetches version 0 itself."""

    connection_slots = nullcontext()

    async def fetch_first_version(self) -> None:
        await self.fetch_version()


class ReturningGateway(StormGateway):
    """Every second farm is off before the rounds of `return_delays_s`, and restarts with version 0.

    It has taken part in the rounds between, so the planner still counts on it.
    """

    return_delays_s: dict[int, float]  # From the opening, by the round's index.

    def __init__(self, config: ClientConfig, farm: GeneratedFarm, siblings: list[StormGateway]) -> None:
        super().__init__(config, farm, siblings)
        self._config = config
        self._waiting_sensors: list[int] = []  # Their jobs need the round's base version.

    async def connect(self) -> None:
        await super().connect()
        self._first_model = self.model

    async def prepare_round(self) -> None:
        await super().prepare_round()
        if self.farm.index % 2 and self.farm.round_index in self.return_delays_s:
            await self._power_off()

    async def run_round(self, round_id: int, opening_s: float) -> RoundRecord:
        if self.model is None:
            self._start_request(self._restart(opening_s + self.return_delays_s[self.farm.round_index]))
        return await super().run_round(round_id, opening_s)

    async def _finish_round(self, opening_s: float) -> None:
        await asyncio.gather(*self._requests if self.model is None else ())  # Its restart.
        await super()._finish_round(opening_s)

    def record_update(self, sensor: int, now_s: float) -> None:
        if self.model is None or self.model.version < self.status.version:
            self._waiting_sensors.append(sensor)
        else:
            super().record_update(sensor, now_s)

    async def fetch_version(self, hold_s: float = 0.0) -> None:
        await super().fetch_version(hold_s)
        for index, sensor in enumerate(self._waiting_sensors):
            training_s = self.profile.job_cpu_s * (index // self.profile.core_count + 1)
            self.schedule_event(time.monotonic() + training_s, self.record_update, sensor)
        self._waiting_sensors.clear()

    async def _power_off(self) -> None:
        self.is_powered = False
        self.model = None
        self._core = self._create_core()
        tasks = [self._watcher, *self._requests]
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        await self.client.close()
        self._transport = ShapedTransport(self._config.tls, self.link)
        self.client = GatewayClient(self._config, self.farm.farm_id, self._transport)
        self._fetcher = self._create_fetcher()

    async def _restart(self, start_s: float) -> None:
        await asyncio.sleep(start_s - time.monotonic())
        self.is_powered = True
        self.declaration = await self.declare_profile(self.profile)
        self.status = None
        self._watcher = asyncio.create_task(self.watch_rounds())
        await self.wait_for_status(bool)
        self.model = self._first_model
        self._core.record_connection(self.declaration.connection_number)
        self._send_due_requests(self._handle_due_events())
