"""Clients that record every request and reply in a history."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable, Mapping
from unittest import mock

from msgspec.structs import replace

from joulefed.client import gateway
from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.client.transport import GatewayTransport
from joulefed.config import ClientConfig, ReplicaConfig
from joulefed.errors import UnavailableError
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.messages import CheckIns, Rejected, Reply, Request, Retry
from tests.faults.history import ANY_REPLICA, Exchange, History

_ATTEMPT_TIMEOUT_S = 1.5
_LATE_REPLY_TIMEOUT_S = 10.0
_MISROUTE_PROBABILITY = 0.03


def scale_report_ages(time_scale: float) -> contextlib.AbstractContextManager:
    """Make the product's client add scaled seconds to the age of a report that it resends."""
    add_age = gateway._add_report_age
    return mock.patch.object(
        gateway, "_add_report_age", lambda request, elapsed_s: add_age(request, elapsed_s * time_scale)
    )


class Recorder:
    """Appends the exchanges of one gateway to `history`, and passes each answered one to `on_reply`."""

    def __init__(
        self, history: History, farm_id: str, gateway_id: str, on_reply: Callable[[Exchange], None]
    ) -> None:
        self.farm_id = farm_id
        self._gateway_id = gateway_id
        self.history = history
        self._on_reply = on_reply

    async def record_exchange(self, replica: str, request: Request, call: Awaitable[Reply]) -> Reply | None:
        exchange = Exchange(self.farm_id, self._gateway_id, replica, request, time.monotonic())
        self.history.exchanges.append(exchange)
        with contextlib.suppress(UnavailableError):
            exchange.reply = await call
            exchange.received_at_s = time.monotonic()
            self._on_reply(exchange)
        return exchange.reply


class ProbingClient:
    """Retries like a gateway, but also asks other replicas and records replies that arrive after a retry.

    Those are the replies that a deposed owner sends.
    """

    def __init__(
        self,
        config: ClientConfig,
        recorder: Recorder,
        generator: random.Random,
        replica_configs: Mapping[str, ReplicaConfig],
    ) -> None:
        """It keeps its first partition, and asks every replica of `replica_configs`, even a removed one."""
        self._partition = compute_partition(recorder.farm_id, config.partition_count)
        self._port_offset = config.replicas[0].port - replica_configs[config.replicas[0].name].address.port
        self._replica_configs = replica_configs
        self._transport = GatewayTransport(config.tls)
        self._recorder = recorder
        self._generator = generator
        self._owner = config.replicas[0].name
        self._used_urls: set[str] = set()
        self._attempts: set[asyncio.Task] = set()

    async def send_attempt(self, replica: str, request: Request) -> Reply | None:
        address = self._replica_configs[replica].address
        address = replace(address, port=address.port + self._port_offset)
        self._used_urls.add(url := address.get_worker_url(self._partition))
        call = self._transport.exchange(url, request, _LATE_REPLY_TIMEOUT_S)
        return await self._recorder.record_exchange(replica, request, call)

    async def send_request(self, request: Request) -> Reply:
        """Resend `request` until the reply is final."""
        is_misrouted = self._generator.random() < _MISROUTE_PROBABILITY
        replica = self._choose_replica() if is_misrouted else self._owner
        backoff_s = 0.02
        while True:
            sent_at_s = time.monotonic()
            attempt = asyncio.create_task(self.send_attempt(replica, request))
            self._attempts.add(attempt)
            attempt.add_done_callback(self._attempts.discard)
            await asyncio.wait([attempt], timeout=_ATTEMPT_TIMEOUT_S)
            reply = attempt.result() if attempt.done() else None
            if reply is not None and not isinstance(reply, Retry):
                return reply
            if reply and reply.owner in self._replica_configs.keys() - {replica}:
                self._owner = reply.owner
            elif self._owner == replica:
                self._owner = self._choose_replica()
            await asyncio.sleep(self._generator.uniform(0, backoff_s))
            replica, backoff_s = self._owner, min(2 * backoff_s, 0.8)
            if isinstance(request, CheckIns):
                delay_s = (time.monotonic() - sent_at_s) * self._recorder.history.time_scale
                check_ins = [replace(item, age_s=item.age_s + delay_s) for item in request.check_ins]
                request = replace(request, check_ins=check_ins)

    def state_generation(self, generation: int) -> None:
        self._transport.observer.member_generation = generation
        self.close_streams()

    def close_streams(self) -> None:
        for url in self._used_urls:
            self._transport.close_stream(url, "the stream is silent")

    async def close(self) -> None:
        for attempt in self._attempts:
            attempt.cancel()
        await asyncio.gather(*self._attempts, return_exceptions=True)
        await self._transport.close()

    def _choose_replica(self) -> str:
        return self._generator.choice(list(self._replica_configs))


class ProductClient:
    """Records the final replies of the product's own client, whose retries determine the failover time."""

    def __init__(self, config: ClientConfig, recorder: Recorder) -> None:
        self._client = GatewayClient(config, recorder.farm_id)
        self._recorder = recorder

    async def send_request(self, request: Request) -> Reply:
        return await self._recorder.record_exchange(ANY_REPLICA, request, self._fetch_reply(request))

    async def _fetch_reply(self, request: Request) -> Reply:
        try:
            return await self._client.send_request(request)
        except RequestRejectedError as error:
            return Rejected(error.code, error.detail)

    async def close(self) -> None:
        await self._client.close()
