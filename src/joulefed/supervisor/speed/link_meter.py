"""The speed of the link."""

import asyncio
import math
import time
from collections.abc import Callable, Sequence

import aiohttp
import psutil

from joulefed.config import ReplicaAddress
from joulefed.errors import UnavailableError
from joulefed.runtime.http import send_http_request
from joulefed.runtime.tasks import gather_or_cancel, wait_for_first
from joulefed.supervisor.speed.meters import (
    REQUEST_TIMEOUT_S,
    TEST_DURATION_S,
    Meter,
    Operation,
)

ECHO_PATH = "/v1/speed/echo"
MAX_ECHO_BYTES = 2**18


class LinkMeter(Meter):
    """Peers echo data. Full speed is half of `round.link_bps`, or less if Python or the distance limit it."""

    PROBE_BYTES = 2**14  # It needs packets of the full size, also with jumbo frames.
    MAX_QUEUE_DELAY_S = 0.015
    JITTER_FACTOR = 1.25  # Of a base round trip.
    STREAM_COUNT = 4
    MAX_SUFFICIENT_BPS = 250e6
    ROUND_TRIPS_PER_ECHO = 10  # With the handshake and TCP's slow start.
    ROUND_TRIPS_PER_TEST = 30
    POLL_INTERVAL_S = 0.03
    SURPLUS_FACTOR = 1.2  # The echoes pause above this speed.

    def __init__(
        self,
        session: aiohttp.ClientSession,
        list_peers: Callable[[], Sequence[ReplicaAddress]],
        get_link_bps: Callable[[], float],
    ) -> None:
        self._session = session
        self._list_peers = list_peers
        self._get_link_bps = get_link_bps
        self._peer_index = 0  # Of the probed peer. It advances at each delay, which may be the peer's.
        self._operations: dict[str, Operation] = {}
        self._base_round_trips_s: dict[str, float] = {}

    async def probe_delay(self) -> bool:
        peers = self._list_peers()
        if not peers:
            return False
        peer = peers[self._peer_index % len(peers)]
        base_s = self._base_round_trips_s.get(peer.name, 0.0)
        max_latency_s = self.JITTER_FACTOR * base_s + self.MAX_QUEUE_DELAY_S
        operation = self._operations.setdefault(peer.name, Operation())
        latency_s = await operation.measure_latency(
            lambda: self._send_echo(peer, self.PROBE_BYTES), max_latency_s
        )
        is_delayed = latency_s > max_latency_s
        self._peer_index += is_delayed
        return is_delayed

    async def measure_speed(self, peers: Sequence[ReplicaAddress], target_speed: float = 1.0) -> float:
        if not peers:
            return 0.0
        base_s = min(self._base_round_trips_s.get(peer.name, 0.0) for peer in peers)
        sufficient_bytes_per_s = min(self._get_link_bps() / 2, self.MAX_SUFFICIENT_BPS) / 8
        if base_s:
            max_bytes_per_s = self.STREAM_COUNT * MAX_ECHO_BYTES / (self.ROUND_TRIPS_PER_ECHO * base_s)
            sufficient_bytes_per_s = min(sufficient_bytes_per_s, max_bytes_per_s)
        duration_s = min(max(TEST_DURATION_S, self.ROUND_TRIPS_PER_TEST * base_s), 2 * REQUEST_TIMEOUT_S)
        started_at_s = time.monotonic()
        start = _read_interface_bytes()
        echoed_bytes = 0
        is_load_needed = asyncio.Event()  # A busy link passes without echoes.

        def compute_speed() -> float:
            end = _read_interface_bytes()
            size_bytes = max([echoed_bytes, *(end[key] - start[key] for key in start.keys() & end.keys())])
            return size_bytes / ((time.monotonic() - started_at_s) * sufficient_bytes_per_s)

        async def send_echoes(peer: ReplicaAddress) -> None:
            nonlocal echoed_bytes
            size_bytes = self.PROBE_BYTES  # It doubles, so that a slow link is left with no long queue.
            while True:
                await is_load_needed.wait()
                try:
                    await self._send_echo(peer, size_bytes)
                except UnavailableError:
                    await asyncio.sleep(self.POLL_INTERVAL_S)
                else:
                    echoed_bytes += size_bytes
                    size_bytes = min(2 * size_bytes, MAX_ECHO_BYTES)

        async def wait_for_result() -> float:
            """A result of 1 makes another replica slow, so it must last for the whole test."""
            while True:
                await asyncio.sleep(self.POLL_INTERVAL_S)
                speed = compute_speed()
                has_passed = target_speed < 1 and speed >= target_speed
                if has_passed or time.monotonic() >= started_at_s + duration_s:
                    return min(speed, 1.0)
                if speed < self.SURPLUS_FACTOR:
                    is_load_needed.set()
                else:
                    is_load_needed.clear()

        stream_count = max(self.STREAM_COUNT, len(peers))
        streams = gather_or_cancel(*(send_echoes(peers[index % len(peers)]) for index in range(stream_count)))
        speed = await wait_for_first(wait_for_result(), streams)
        assert isinstance(speed, float)
        return speed

    async def _send_echo(self, peer: ReplicaAddress, size_bytes: int) -> None:
        started_at_s = time.monotonic()
        url = peer.supervisor_url + ECHO_PATH
        status, content = await send_http_request(self._session, url, REQUEST_TIMEOUT_S, bytes(size_bytes))
        if status != 200 or len(content) != size_bytes:
            raise UnavailableError(f"{url} answered {status} with {len(content)} of {size_bytes} bytes")
        latency_s = time.monotonic() - started_at_s
        self._base_round_trips_s[peer.name] = min(
            self._base_round_trips_s.get(peer.name, math.inf), latency_s
        )


def _read_interface_bytes() -> dict[tuple[str, str], int]:
    """Return the bytes so far by interface and direction. Other programs' traffic can only raise a speed."""
    return {
        (name, direction): getattr(counters, direction)
        for name, counters in psutil.net_io_counters(pernic=True).items()
        if name not in ("lo", "lo0")
        for direction in ("bytes_sent", "bytes_recv")
    }
