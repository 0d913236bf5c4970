"""A second gateway beside each farm's, which sends only check-ins of sensors without energy."""

import asyncio
import itertools
import time
from collections import Counter

from joulefed.client.gateway import GatewayClient
from joulefed.client.transport import GatewayTransport
from joulefed.config import ClientConfig
from joulefed.protocol.messages import CheckIn, CheckIns, Decisions
from load.farms import GeneratedFarm
from load.gateway import REPLY_TIMEOUT_S, get_preferred_owner_url
from tests.support.scripted_gateway import ScriptedGateway

GATEWAY_ID = "gateway"
REQUEST_SIZE = 64
# A sensor is rarely in two queued requests, which the coordinator would merge.
DISTINCT_REQUEST_COUNT = 8
CLOSED_LOOP_REQUEST_COUNT = 4


class FloodRecord:
    def __init__(self) -> None:
        # Check-ins by whole second after the opening.
        self.answered_counts: Counter[int] = Counter()
        self.overloaded_counts: Counter[int] = Counter()
        self.max_latency_s = 0.0
        self.max_retry_after_s = 0.0


class FloodGateway(ScriptedGateway):
    def __init__(self, config: ClientConfig, farm_id: str, farm: GeneratedFarm) -> None:
        self._transport = GatewayTransport(config.tls)
        super().__init__(GatewayClient(config, farm_id, self._transport), farm.scenario.model.layout)
        self._farm = farm
        self._owner_url = get_preferred_owner_url(config, farm_id)

    async def register_sensors(self) -> None:
        await self.declare_profile(self._farm.gateway_profiles[0])
        for request in self._build_requests(has_profiles=True):
            await self.client.send_request(request)

    async def send_requests(self, rate_per_s: float | None, opening_s: float, end_s: float) -> FloodRecord:
        """Send `rate_per_s` check-ins a second whatever the replies are, or without a rate in a closed loop.

        No request is retried, so the coordinator receives exactly that rate.
        """
        record, requests = FloodRecord(), itertools.cycle(self._build_requests(has_profiles=False))

        async def send_request(due_s: float) -> None:
            reply = await self._transport.exchange(self._owner_url, next(requests), REPLY_TIMEOUT_S)
            now_s = time.monotonic()
            record.max_latency_s = max(record.max_latency_s, now_s - due_s)
            if isinstance(reply, Decisions):
                record.answered_counts[int(now_s - opening_s)] += len(reply.decisions)
            else:
                record.overloaded_counts[int(now_s - opening_s)] += REQUEST_SIZE
                record.max_retry_after_s = max(record.max_retry_after_s, reply.retry_after_s)

        async def run_closed_loop() -> None:
            while (now_s := time.monotonic()) < end_s:
                await send_request(now_s)

        await asyncio.sleep(opening_s - time.monotonic())
        async with asyncio.TaskGroup() as tasks:
            if rate_per_s is None:
                for _ in range(CLOSED_LOOP_REQUEST_COUNT):
                    tasks.create_task(run_closed_loop())
            else:
                due_s = opening_s
                while (due_s := due_s + self._farm.random.exponential(REQUEST_SIZE / rate_per_s)) < end_s:
                    await asyncio.sleep(due_s - time.monotonic())
                    tasks.create_task(send_request(due_s))
        return record

    def _build_requests(self, has_profiles: bool) -> list[CheckIns]:
        links = {GATEWAY_ID: self._farm.goodput_bps.item(0)}
        profile = self._farm.profiles[0] if has_profiles else None
        check_ins = [
            CheckIn(f"sensor-{index}", 0, 1, 0.0, 0.0, 0, links, True, profile)
            for index in range(REQUEST_SIZE * DISTINCT_REQUEST_COUNT)
        ]
        return [
            CheckIns(0, check_ins[index::DISTINCT_REQUEST_COUNT]) for index in range(DISTINCT_REQUEST_COUNT)
        ]
