"""Routing of a gateway's requests to the owner of its partition. Times are real seconds."""

import asyncio
import itertools
import random
import time
from dataclasses import dataclass

from joulefed.client.transport import GatewayTransport
from joulefed.config import ClientConfig
from joulefed.errors import UnavailableError
from joulefed.protocol import messages
from joulefed.protocol.codec import compute_partition, rank_replicas
from joulefed.protocol.messages import Reply, Request, Retry
from joulefed.protocol.outcomes import RetryCause

BASE_TIMEOUT_S = 15.0  # Above any wait in an owner's queue: a resent request doubles its work.
PROBE_TIMEOUT_S = 5.0
MAX_TIMEOUT_DOUBLING_COUNT = 2
MIN_BACKHAUL_BYTES_PER_S = 10_000
FETCH_TIMEOUT_S = 120.0
FETCH_WAIT_S = 13.0  # Two replicas with 1 Gbit/s links send a version to 7,500 gateways in this time.
PROBE_DELAY_S = 2.0  # No takeover happens earlier, and a probe costs a TLS handshake.
PROBE_LATENCY_FACTOR = 3  # After a slow reply, the probe delay is this multiple of its latency.
PROBE_INTERVAL_S = 0.5
TAKEOVER_WAIT_S = 2.0  # An owner that keeps its partition this long after the first probe is only busy.
RECLAIM_TIMEOUT_S = 1.0  # An owner whose commit failed in an etcd election usually resumes within this time.
MIN_BACKOFF_S = 0.2
MAX_BACKOFF_S = 15.0
BACKOFF_FRACTION = 0.1  # Of the time since the first failure.

_PROBE = messages.WatchRound(min_version=0, timeout_s=0)


def is_overload_reply(reply: Reply | None) -> bool:
    return isinstance(reply, Retry) and reply.cause is RetryCause.OVERLOADED


async def sleep_with_backoff(started_at_s: float, min_delay_s: float = MIN_BACKOFF_S) -> None:
    backoff_s = min(BACKOFF_FRACTION * (time.monotonic() - started_at_s), MAX_BACKOFF_S)
    await asyncio.sleep(max(backoff_s, min_delay_s) * random.uniform(0.5, 1.5))


@dataclass(eq=False, slots=True)
class _Attempt:
    target: str
    slow_at_s: float
    interruption: asyncio.Timeout


class OwnerRouter:
    """Sends attempts to the presumed owner.

    A slow backhaul and a frozen owner look alike, so a short timeout would be wrong for one of them. An
    attempt therefore has a long timeout, and while it is slow the router asks the other replicas who the
    owner is. A change of owner ends every attempt at once.
    """

    def __init__(self, config: ClientConfig, farm_id: str, transport: GatewayTransport) -> None:
        partition = compute_partition(farm_id, config.partition_count)
        self._urls = {replica.name: replica.get_worker_url(partition) for replica in config.replicas}
        self._ranking = rank_replicas(list(self._urls), partition)
        self._attempts: set[_Attempt] = set()
        self._prober: asyncio.Task[None] | None = None
        self._search: asyncio.Task[None] | None = None
        self._transport = transport
        self._next_probe_at_s = 0.0  # An owner that still answers is busy, not frozen.
        self.target = self._ranking[0]
        self.last_error: str | None = None

    def cancel_tasks(self) -> None:
        for task in (self._prober, self._search):
            if task is not None:
                task.cancel()

    def start_search(self) -> None:
        """One search serves all failed requests. Separate retries would slow a successor's replay."""
        if self._search is None or self._search.done():
            self._search = asyncio.create_task(self._search_owner())

    async def wait_for_search(self) -> bool:
        """Return whether a search was in progress."""
        if self._search is None or self._search.done():
            return False
        await asyncio.shield(self._search)
        return True

    async def send_attempt(self, request: Request, failure_count: int) -> Reply | None:
        """Send `request` to `target` once. Return None if no reply arrived."""
        timeout_s = _compute_timeout(request) * 2 ** min(failure_count // 3, MAX_TIMEOUT_DOUBLING_COUNT)
        started_at_s = time.monotonic()
        probe_delay_s = _get_expected_wait(request) + PROBE_DELAY_S
        attempt = _Attempt(self.target, started_at_s + probe_delay_s, asyncio.timeout(None))
        self._attempts.add(attempt)
        probe_timer = asyncio.get_running_loop().call_later(probe_delay_s, self._start_probing)
        try:
            async with attempt.interruption:
                reply = await self._transport.exchange(self._urls[attempt.target], request, timeout_s)
        except (UnavailableError, TimeoutError) as error:
            self.last_error = str(error) or "the partition's owner changed"
            return None
        finally:
            probe_timer.cancel()
            self._attempts.discard(attempt)
        if not isinstance(reply, Retry):
            self.last_error = None
        if isinstance(reply, messages.Decisions | messages.Accepted):
            self._confirm_owner(attempt.target)
            self._defer_probes(PROBE_LATENCY_FACTOR * (time.monotonic() - started_at_s))
        elif is_overload_reply(reply):
            self._defer_probes(BASE_TIMEOUT_S)
        return reply

    async def _search_owner(self) -> None:
        started_at_s = time.monotonic()
        for failure_count in itertools.count():
            target = self.target
            reply = await self.send_attempt(_PROBE, failure_count)
            if reply is not None and (not isinstance(reply, Retry) or is_overload_reply(reply)):
                return
            if self.target != target:
                continue
            if reply is not None and reply.owner in self._urls:
                self.target = reply.owner
            elif reply is None or time.monotonic() > started_at_s + RECLAIM_TIMEOUT_S:
                self.target = self._ranking[(self._ranking.index(target) + 1) % len(self._ranking)]
            # Every second failure waits, which also slows a cycle of outdated redirections.
            if self.target == target or failure_count % 2:
                await sleep_with_backoff(started_at_s)

    def _defer_probes(self, delay_s: float) -> None:
        self._next_probe_at_s = time.monotonic() + min(max(delay_s, PROBE_DELAY_S), BASE_TIMEOUT_S)

    def _start_probing(self) -> None:
        if len(self._ranking) > 1 and (self._prober is None or self._prober.done()):
            self._prober = asyncio.create_task(self._probe_while_slow())

    async def _probe_while_slow(self) -> None:
        """Run until no attempt is slow or about to be. A standby is asked until it names no owner."""
        failure_count = 0
        while self._attempts:
            slowest = min(self._attempts, key=lambda attempt: attempt.slow_at_s)
            delay_s = max(slowest.slow_at_s, self._next_probe_at_s) - time.monotonic()
            if delay_s > PROBE_DELAY_S:
                return
            if delay_s <= 0:
                standbys = [name for name in self._ranking if name != slowest.target]
                failure_count += not await self._probe_replica(standbys[failure_count % len(standbys)])
            backoff_s = min((-delay_s - TAKEOVER_WAIT_S) / 2, PROBE_TIMEOUT_S)
            await asyncio.sleep(delay_s + 0.001 if delay_s > 0 else max(PROBE_INTERVAL_S, backoff_s))

    async def _probe_replica(self, name: str) -> bool:
        """Return whether the replica named an owner."""
        try:
            reply = await self._transport.exchange(self._urls[name], _PROBE, PROBE_TIMEOUT_S)
        except UnavailableError:
            return False
        owner = reply.owner if isinstance(reply, Retry) else None
        if isinstance(reply, messages.RoundChanged):
            owner = name
        if owner is None or owner not in self._urls:
            return False
        self._confirm_owner(owner)
        return True

    def _confirm_owner(self, owner: str) -> None:
        """Send to `owner` from now on, and end the attempts that wait for another replica."""
        self.target = owner
        for attempt in self._attempts:
            if attempt.target != owner and attempt.interruption.when() is None:
                attempt.interruption.reschedule(0)


def _get_expected_wait(request: Request) -> float:
    """Return how long a healthy owner may hold `request`."""
    if isinstance(request, messages.WatchRound):
        return request.timeout_s
    return FETCH_WAIT_S if isinstance(request, messages.FetchModel) else 0.0


def _compute_timeout(request: Request) -> float:
    match request:
        case messages.WatchRound():
            return BASE_TIMEOUT_S + request.timeout_s
        case messages.FetchModel():
            return FETCH_TIMEOUT_S
        case messages.Batch():
            return BASE_TIMEOUT_S + len(request.sums) / MIN_BACKHAUL_BYTES_PER_S
    return BASE_TIMEOUT_S
