"""The gateway's client: finds the partition's owner and retries until the reply is final."""

import asyncio
import itertools
import random
import time
from contextlib import suppress
from dataclasses import dataclass
from typing import overload

from msgspec.structs import replace

from joulefed.client.transport import GatewayTransport
from joulefed.config import ClientConfig
from joulefed.errors import JoulefedError, UnavailableError
from joulefed.protocol import messages
from joulefed.protocol.codec import compute_partition, rank_replicas
from joulefed.protocol.messages import Reply, Request, Retry
from joulefed.protocol.outcomes import ErrorCode, RetryCause
from joulefed.runtime.closing import AsyncClosable
from joulefed.tls import create_client_context

BASE_TIMEOUT_S = 5.0
MAX_TIMEOUT_DOUBLING_COUNT = 4
MIN_BACKHAUL_BYTES_PER_S = 10_000
FETCH_TIMEOUT_S = 120.0
PROBE_DELAY_S = 2.0  # No takeover happens earlier, and a probe costs a TLS handshake.
PROBE_INTERVAL_S = 0.5
MIN_BACKOFF_S = 0.2
MAX_BACKOFF_S = 15.0
BACKOFF_FRACTION = 0.1  # Of the time that the request has been failing.


class RequestRejectedError(JoulefedError):
    def __init__(self, code: ErrorCode, detail: str) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code
        self.detail = detail


@dataclass(eq=False, slots=True)
class _Attempt:
    target: str
    slow_at_s: float
    interruption: asyncio.Timeout


class GatewayClient(AsyncClosable):
    """Times are real seconds. Create the client inside the event loop that uses it.

    A slow backhaul and a frozen owner look alike, so a short timeout would be wrong for one of them. An
    attempt therefore has a long timeout, and while it is slow the client asks the other replicas who the
    owner is. A change of owner ends every attempt at once.
    """

    def __init__(self, config: ClientConfig, farm_id: str) -> None:
        partition = compute_partition(farm_id, config.partition_count)
        self._urls = {replica.name: replica.get_worker_url(partition) for replica in config.replicas}
        self._ranking = rank_replicas(list(self._urls), partition)
        self._target = self._ranking[0]
        self._transport = GatewayTransport(create_client_context(config.tls))
        self._attempts: set[_Attempt] = set()
        self._prober: asyncio.Task[None] | None = None
        self.last_error: str | None = None  # Why the last attempt failed; None after a final reply.

    async def close(self) -> None:
        if self._prober is not None:
            self._prober.cancel()
        await self._transport.close()

    @overload
    async def send_request(self, request: messages.Connect) -> messages.Connected: ...
    @overload
    async def send_request(self, request: messages.Declare) -> messages.Declared: ...
    @overload
    async def send_request(self, request: messages.CheckIns) -> messages.Decisions: ...
    @overload
    async def send_request(self, request: messages.Batch) -> messages.BatchReply: ...
    @overload
    async def send_request(self, request: messages.WatchRound) -> messages.RoundChanged: ...
    @overload
    async def send_request(self, request: messages.FetchModel) -> messages.ModelBlocks: ...
    async def send_request(self, request: Request) -> Reply:
        """Return the final reply, however long that takes, or raise `RequestRejectedError`."""
        started_at_s = time.monotonic()
        attempt, failure_count = request, 0
        while True:
            target = self._target
            reply = await self._send_attempt(target, attempt, failure_count)
            if isinstance(reply, messages.Rejected):
                raise RequestRejectedError(reply.code, reply.detail)
            if not isinstance(reply, Retry):
                self.last_error = None
                if isinstance(reply, messages.Decisions | messages.Accepted):
                    self._confirm_owner(target)
                return reply
            failure_count += 1
            if reply.cause is not RetryCause.OVERLOADED and target == self._target:
                self._target = reply.owner if reply.owner in self._urls else self._get_next_replica(target)
            # Every second failure waits, which also ends a cycle of outdated redirections.
            if self._target == target or failure_count % 2 == 0:
                backoff_s = min(BACKOFF_FRACTION * (time.monotonic() - started_at_s), MAX_BACKOFF_S)
                await asyncio.sleep(max(backoff_s, reply.retry_after_s) * random.uniform(0.5, 1.5))
            attempt = _add_report_age(request, time.monotonic() - started_at_s)

    def _get_next_replica(self, name: str) -> str:
        return self._ranking[(self._ranking.index(name) + 1) % len(self._ranking)]

    async def _send_attempt(self, target: str, request: Request, failure_count: int) -> Reply:
        timeout_s = _compute_timeout(request) * 2 ** min(failure_count // 3, MAX_TIMEOUT_DOUBLING_COUNT)
        wait_s = request.timeout_s if isinstance(request, messages.WatchRound) else 0.0
        attempt = _Attempt(target, time.monotonic() + wait_s + PROBE_DELAY_S, asyncio.timeout(None))
        self._attempts.add(attempt)
        if wait_s == 0 and len(self._ranking) > 1 and (self._prober is None or self._prober.done()):
            self._prober = asyncio.create_task(self._probe_while_slow())
        try:
            async with attempt.interruption:
                return await self._transport.exchange(self._urls[target], request, timeout_s)
        except (UnavailableError, TimeoutError) as error:
            self.last_error = str(error) or "the partition's owner changed"
            return Retry(RetryCause.UNAVAILABLE, MIN_BACKOFF_S)
        finally:
            self._attempts.discard(attempt)

    async def _probe_while_slow(self) -> None:
        """Run until no attempt is slow or about to be."""
        names = itertools.cycle(self._ranking)
        while self._attempts:
            slowest = min(self._attempts, key=lambda attempt: attempt.slow_at_s)
            delay_s = slowest.slow_at_s - time.monotonic()
            if delay_s > PROBE_DELAY_S:
                return
            if delay_s <= 0:
                with suppress(UnavailableError):
                    await self._probe_replica(next(name for name in names if name != slowest.target))
            await asyncio.sleep(max(delay_s, PROBE_INTERVAL_S, -delay_s * BACKOFF_FRACTION))

    async def _probe_replica(self, name: str) -> None:
        reply = await self._transport.exchange(self._urls[name], messages.WatchRound(0, 0, 0), BASE_TIMEOUT_S)
        if isinstance(reply, messages.RoundChanged):
            self._confirm_owner(name)
        elif isinstance(reply, Retry) and reply.owner in self._urls:
            self._confirm_owner(reply.owner)

    def _confirm_owner(self, owner: str) -> None:
        """Send to `owner` from now on, and end the attempts that wait for another replica."""
        self._target = owner
        for attempt in self._attempts:
            if attempt.target != owner and attempt.interruption.when() is None:
                attempt.interruption.reschedule(0)


def _compute_timeout(request: Request) -> float:
    match request:
        case messages.WatchRound():
            return BASE_TIMEOUT_S + request.timeout_s
        case messages.FetchModel():
            return FETCH_TIMEOUT_S
        case messages.Batch():
            return BASE_TIMEOUT_S + len(request.sums) / MIN_BACKHAUL_BYTES_PER_S
    return BASE_TIMEOUT_S


def _add_report_age(request: Request, elapsed_s: float) -> Request:
    if not isinstance(request, messages.CheckIns):
        return request
    return replace(
        request, check_ins=[replace(item, age_s=item.age_s + elapsed_s) for item in request.check_ins]
    )
