"""The rate of model replies that a bottleneck outside the machine carries without a long queue.

A switch or a cloud's cap drops what exceeds its rate, and TCP does not prevent that: each of thousands of
replies fits its connection's first few windows. The same queue delays etcd and the heartbeats. So a replica's
processes divide `round.link_bps` among them, and each lowers its rate while it sees a queue, since the link
may be slower or busy. It times TCP handshakes with other replicas, which cross that queue but no gateway's
own link, and which a peer's kernel answers however busy its processes are (journal/serving-versions.md).
"""

import asyncio
import math
import socket
import struct
from collections import deque
from collections.abc import Collection, Sequence
from contextlib import suppress

from joulefed.client.stream import NO_LINGER, resolve_address
from joulefed.coordinator.log.records import View
from joulefed.runtime.timeouts import limit_wait

MAX_LINK_FRACTION = 0.9  # Of `round.link_bps`. Packet headers take another 5%.
TARGET_DELAY_S = 0.015
FILTER_COUNT = 4  # A queue delays this many probes in a row. The jitter of a virtual network does not.
PROBE_INTERVAL_S = 0.025
PROBE_TIMEOUT_S = 0.06  # Beyond the peer's base round trip. The packet was probably dropped.
PROBE_TICK_COUNT = 6
IDLE_PROBE_TIMEOUT_S = 2.0
BASE_SAMPLE_COUNT = 8
JITTER_FRACTION = 0.25  # Of a base round trip, which does not count as a queue.
# Per probe, as natural logarithms of the factor on the rate.
MAX_INCREASE = 0.04
MAX_DECREASE = 0.1
TREND_GAIN = 0.1  # Of the overload that the queue's growth implies. More oscillates, since TCP adds a lag.

_TCP_INFO_RTT = struct.Struct("68xI")  # Linux's `tcpi_rtt`, in microseconds.

Peer = tuple[str, int]  # A host and a port.


def compute_max_rate(view: View, replica_name: str, partitions: Collection[int]) -> float:
    """Return the bytes per second of the process that runs `partitions`. Gateways fetch from their owner."""
    owned_partitions = {index for index, head in enumerate(view.heads) if head.owner == replica_name}
    share = max(len(owned_partitions.intersection(partitions)), 1) / max(len(owned_partitions), 1)
    return share * MAX_LINK_FRACTION * view.round.settings.link_bps / 8


class RateController:
    """The fraction of its highest rate at which a process sends. It is kept from one version to the next."""

    def __init__(self) -> None:
        self.fraction = 1.0
        self._delays_s = deque([0.0], maxlen=FILTER_COUNT)

    def record_delay(self, delay_s: float, is_rate_limited: bool, min_fraction: float) -> None:
        """Record one probe's queueing delay, and whether the rate has delayed a reply since the last one."""
        previous_queue_s = min(self._delays_s)
        self._delays_s.append(delay_s)
        queue_s = min(self._delays_s)
        overload = (queue_s - previous_queue_s) / PROBE_INTERVAL_S
        change = MAX_INCREASE * (1 - queue_s / TARGET_DELAY_S) - TREND_GAIN * overload
        change = min(max(change, -MAX_DECREASE), MAX_INCREASE if is_rate_limited else 0.0)
        self.fraction = min(max(self.fraction * math.exp(change), min_fraction), 1.0)


class QueueProbe:
    def __init__(self) -> None:
        self._addresses: dict[Peer, tuple[int, tuple[object, ...]]] = {}  # The family and the socket address.
        self._base_samples_s: dict[Peer, deque[float]] = {}  # Only of peers that have answered.

    @property
    def has_peers(self) -> bool:
        return bool(self._base_samples_s)

    async def measure_base_delays(self, peers: Sequence[Peer]) -> None:
        """Measure the round trips of the idle link. A peer that does not answer is left out until it does."""
        round_trips_s = await asyncio.gather(*map(self._measure_idle_round_trip, peers))
        previous_samples_s = self._base_samples_s
        self._base_samples_s = {}
        for peer, round_trip_s in zip(peers, round_trips_s, strict=True):
            if round_trip_s is not None:
                samples_s = previous_samples_s.get(peer, deque(maxlen=BASE_SAMPLE_COUNT))
                samples_s.append(round_trip_s)
                self._base_samples_s[peer] = samples_s

    async def measure_queue_delay(self, max_delay_s: float = PROBE_TIMEOUT_S) -> float | None:
        """Return the delay towards the first peer that answers, or None if none accepts connections."""
        bases_s = {peer: min(samples_s) for peer, samples_s in self._base_samples_s.items()}
        timeout_s = max(bases_s.values(), default=0.0) + max_delay_s
        pending = {asyncio.create_task(self._time_handshake(peer)): peer for peer in bases_s}
        try:
            while pending:
                try:
                    async with limit_wait(timeout_s, PROBE_TICK_COUNT):  # A busy event loop is no queue.
                        done, _ = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                except TimeoutError:
                    return max_delay_s
                results = [(task.result(), bases_s[pending.pop(task)]) for task in done]
                delays_s = [
                    round_trip_s - (1 + JITTER_FRACTION) * base_s
                    for round_trip_s, base_s in results
                    if round_trip_s is not None
                ]
                if delays_s:
                    return max(min(delays_s), 0.0)
            return None
        finally:
            for task in pending:
                task.cancel()

    async def _measure_idle_round_trip(self, peer: Peer) -> float | None:
        with suppress(OSError):
            async with asyncio.timeout(IDLE_PROBE_TIMEOUT_S):
                for family, *_, address in await resolve_address(*peer):
                    self._addresses[peer] = (family, address)
                    round_trip_s = await self._time_handshake(peer)
                    if round_trip_s is not None:
                        return round_trip_s
        return None

    async def _time_handshake(self, peer: Peer) -> float | None:
        """Return the kernel's measurement, which a busy event loop does not lengthen."""
        family, address = self._addresses[peer]
        with suppress(OSError), socket.socket(family) as connection:
            connection.setblocking(False)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, NO_LINGER)
            await asyncio.get_running_loop().sock_connect(connection, address)
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO_RTT.size)
            return float(_TCP_INFO_RTT.unpack(info)[0]) / 1e6
        return None
