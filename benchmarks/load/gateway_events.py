"""A scenario's outages and capacity changes of gateways."""

import asyncio
import heapq
import math
import time

from msgspec.structs import replace

from joulefed.client.gateway import GatewayClient
from joulefed.config import ClientConfig
from joulefed.protocol.messages import MAX_WATCH_TIMEOUT_S, WatchRound
from load.farm_round import StormGateway
from load.farms import GeneratedFarm
from load.jobs import JobTimeline

POLL_INTERVAL_S = 0.25
_round_watches: dict[int, asyncio.Task] = {}  # By round id, for all gateways of the process.


class EventfulGateway(StormGateway):
    """While it is off, its link carries nothing. It starts again with a new core, and keeps its batches."""

    def __init__(self, config: ClientConfig, farm: GeneratedFarm, siblings: list[StormGateway]) -> None:
        super().__init__(config, farm, siblings)
        self._config = config
        self._checked_until_s = -math.inf  # In the scenario's time.

    async def _finish_round(self, opening_s: float) -> None:
        """As in the simulator, the round does not wait for a gateway that is off, or beyond its period."""
        finish = asyncio.create_task(super()._finish_round(opening_s))
        end_s = opening_s + self.farm.world.period_s
        while not finish.done() and time.monotonic() < end_s:
            self._apply_events(time.monotonic() - self.farm.origin_s)
            if not self.is_powered and self._start_round_watch().done():
                break
            await asyncio.wait([finish], timeout=POLL_INTERVAL_S)
        if finish.cancel():
            self._record.version_fetched_at_s = end_s if self.is_powered else math.nan
            await self._settle_batches()

    def _apply_events(self, scenario_time_s: float) -> None:
        events = self.farm.world.events
        gateway = self.farm.gateway_indexes[self.slot]
        start_s = min(self._checked_until_s, scenario_time_s)
        powers = events.gateway_power.list_values(start_s, scenario_time_s)[:, gateway]
        self._checked_until_s = scenario_time_s
        if self.is_powered and not powers.all():
            self._power_off()
        capacity = int(events.capacity_override.get_value(self.farm.index, scenario_time_s))
        if capacity < 0:
            capacity = self.farm.gateway_profiles[self.slot].capacity
        is_starting = not self.is_powered and events.gateway_power.get_value(gateway, scenario_time_s) > 0
        if is_starting or (self.is_powered and capacity != self.profile.capacity):
            self.is_powered = True
            self.profile = self._core.profile = replace(self.profile, capacity=capacity)
            self._start_request(self._declare_change(is_starting))

    def _power_off(self) -> None:
        self.is_powered = False
        self._core = self._create_core()
        self._jobs = JobTimeline(self.farm, self, self.slot)
        self._events[:] = [event for event in self._events if event[2] == self._answer_request]
        heapq.heapify(self._events)

    async def _declare_change(self, is_starting: bool) -> None:
        core = self._core
        if is_starting:
            self.declaration = await self.declare_profile(self.profile)
        sequence = self.declaration.sequence + 1
        self.declaration = replace(self.declaration, sequence=sequence, profile=self.profile)
        reply = await self.client.send_request(self.declaration)
        core.record_connection(self.declaration.connection_number)
        core.record_status(reply.status, time.monotonic())
        self._send_due_requests(self._handle_due_events())

    def _start_round_watch(self) -> asyncio.Task:
        if self._round_id not in _round_watches:
            _round_watches[self._round_id] = self._start_request(self._watch_round_directly())
        return _round_watches[self._round_id]

    async def _watch_round_directly(self) -> None:
        async with GatewayClient(self._config, self.farm.farm_id) as client:
            status = self.status
            while (status.round_id, status.phase.has_ended) < (self._round_id, True):
                request = WatchRound(0, status.revision, MAX_WATCH_TIMEOUT_S, self.protocol_version)
                status = (await client.send_request(request)).status

    async def _settle_batches(self) -> None:
        """Ask, bypassing the link, which unanswered batches the ended round has saved."""
        batches, self._unanswered_batches = self._unanswered_batches, {}
        for task in batches:
            task.cancel()
        for batch, sealed_at_s in batches.values():
            async with GatewayClient(self._config, self.farm.farm_id) as client:
                is_saved = self.record_batch_reply(batch, await client.send_request(batch))
            self._record_receipt(batch, sealed_at_s, is_saved)
