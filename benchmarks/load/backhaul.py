"""Each gateway's backhaul, modelled inside the generator: a rate in each direction, and a round trip.

The model lies between the client and its real connections. A request is written to the socket once the link
would have delivered it, and a reply is read at once and withheld until then. A replica therefore sees the
right arrival times, but no slow reader and no message that arrives packet by packet.
"""

import asyncio
import math
import ssl
import time
from array import array
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from joulefed.client.stream import Stream, StreamObserver
from joulefed.client.transport import GatewayTransport, fits_stream
from joulefed.config import TlsFiles
from joulefed.gateway.round.waiting_updates import MAX_BATCHES_IN_FLIGHT
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import Batch, CheckIns, Request
from joulefed.runtime.http import create_session
from joulefed.simulation.world.model import World

TIMER_RESOLUTION_S = 0.001
PACKET_PAYLOAD_BYTES = 1448
PACKET_HEADER_BYTES = 52  # IPv4, and TCP with timestamps.
TLS_RECORD_BYTES = 2**14
TLS_HEADER_BYTES = 22
HANDSHAKE_BYTES = 1300  # In each direction, with a certificate.
PROGRESS_INTERVAL_S = 0.25  # A long reply reaches the client in parts, at least this far apart.
INITIAL_SCENARIO_TIME_S = -1e7  # Before every event.


def count_wire_bytes(size_bytes: int) -> int:
    """Add the headers of TLS, TCP and IP. Acknowledgements and keepalives are not counted."""
    size_bytes += TLS_HEADER_BYTES * math.ceil(size_bytes / TLS_RECORD_BYTES)
    return size_bytes + PACKET_HEADER_BYTES * max(math.ceil(size_bytes / PACKET_PAYLOAD_BYTES), 1)


@dataclass(slots=True)
class _Transfer:
    connection: object
    size_bytes: int
    deliver: Callable[[], object]
    arrival_s: float = math.inf


class LinkDirection:
    """One FIFO queue for all of a gateway's connections."""

    def __init__(self, link: "BackhaulLink") -> None:
        self.delivered_bytes = 0
        self._link = link
        self._transfers: deque[_Transfer] = deque()
        self._timer: asyncio.TimerHandle | None = None

    def send_data(self, connection: object, size_bytes: int, deliver: Callable[[], object]) -> None:
        self._queue_transfer(_Transfer(connection, count_wire_bytes(size_bytes), deliver))
        if self._timer is None:
            self._start_timer()

    async def transfer_data(self, size_bytes: int) -> None:
        """Return once `size_bytes` have arrived. Cancelling the call frees the link."""
        arrival = asyncio.Event()
        self.send_data(arrival, size_bytes, arrival.set)
        try:
            await arrival.wait()
        finally:
            self.drop_transfers(arrival)

    def drop_transfers(self, connection: object) -> None:
        transfers = list(self._transfers)
        indexes = [index for index, transfer in enumerate(transfers) if transfer.connection is connection]
        if indexes:
            self._transfers = deque(
                transfer for transfer in transfers if transfer.connection is not connection
            )
            self.restart_transfers(indexes[0])

    def restart_transfers(self, first_index: int = 0) -> None:
        restarted = [self._transfers.pop() for _ in range(first_index, len(self._transfers))]
        self._link.end_busy_interval()
        for transfer in reversed(restarted):
            self._queue_transfer(transfer)
        self._start_timer()

    def _queue_transfer(self, transfer: _Transfer) -> None:
        previous_arrival_s = self._transfers[-1].arrival_s if self._transfers else -math.inf
        transfer.arrival_s = self._link.schedule_arrival(transfer.size_bytes, previous_arrival_s)
        self._transfers.append(transfer)

    def _start_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = None
        if self._transfers and self._transfers[0].arrival_s < math.inf:
            delay_s = self._transfers[0].arrival_s - time.monotonic()
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._deliver_transfers)

    def _deliver_transfers(self) -> None:
        now_s = time.monotonic()
        while self._transfers and self._transfers[0].arrival_s <= now_s + TIMER_RESOLUTION_S:
            transfer = self._transfers.popleft()
            self._link.lag_s = max(self._link.lag_s, now_s - transfer.arrival_s)
            self.delivered_bytes += transfer.size_bytes
            transfer.deliver()
        self._start_timer()


class BackhaulLink:
    """The link of the gateway with index `gateway` in `world`, with the scenario's events."""

    def __init__(self, world: World, gateway: int) -> None:
        self.rate_bps = world.gateways.backhaul_bps.item(gateway)
        self.uplink = LinkDirection(self)
        self.downlink = LinkDirection(self)
        self.lag_s = 0.0  # The longest delay of a delivery by the generator.
        self.busy_times_s = array("d")  # Disjoint (start, end) pairs: data was on its way in some direction.
        self.connection_attempt_count = 0  # Of streams, in this period.
        self.handshake_times_s: list[float] = []
        self._latency_s = world.gateways.backhaul_rtt_s.item(gateway) / 2
        self._scale = world.events.backhaul_scale
        self._gateway = gateway
        self._origin_s = time.monotonic() - INITIAL_SCENARIO_TIME_S

    def start_period(self, origin_s: float) -> None:
        """From now on, the scenario's time 0 is the monotonic time `origin_s`."""
        self._origin_s = origin_s
        self.lag_s = 0.0
        self.connection_attempt_count = 0
        self.handshake_times_s = []
        self.busy_times_s = array("d")
        if self._scale.change_times_s:
            self.uplink.restart_transfers()
            self.downlink.restart_transfers()

    def schedule_arrival(self, size_bytes: int, previous_arrival_s: float) -> float:
        now_s = time.monotonic()
        start_s = max(previous_arrival_s - self._latency_s, now_s) - self._origin_s
        sent_s = self._scale.find_finish_time(self._gateway, start_s, 8 * size_bytes / self.rate_bps)
        arrival_s = self._origin_s + sent_s + self._latency_s
        if self.busy_times_s and self.busy_times_s[-1] >= now_s:
            self.busy_times_s[-1] = max(self.busy_times_s[-1], arrival_s)
        else:
            self.busy_times_s.extend((now_s, arrival_s))
        return arrival_s

    def end_busy_interval(self) -> None:
        if self.busy_times_s:
            self.busy_times_s[-1] = min(self.busy_times_s[-1], time.monotonic())

    async def exchange_handshakes(self) -> None:
        """One round trip for TCP, and one for TLS 1.3."""
        for size_bytes in (0, HANDSHAKE_BYTES):
            await self.uplink.transfer_data(size_bytes)
            await self.downlink.transfer_data(size_bytes)


class _ShapedStream(Stream):
    def __init__(
        self, ssl_context: ssl.SSLContext, url: str, observer: StreamObserver, link: BackhaulLink
    ) -> None:
        self._link = link
        self._part_bytes = max(TLS_RECORD_BYTES, int(link.rate_bps / 8 * PROGRESS_INTERVAL_S))
        super().__init__(ssl_context, url, observer)

    def write_data(self, data: bytes | memoryview) -> None:
        if not self.is_closed:
            self._link.uplink.send_data(self, len(data), partial(super().write_data, data))

    def data_received(self, data: bytes | bytearray) -> None:
        for start in range(0, len(data), self._part_bytes):
            part = data if len(data) <= self._part_bytes else data[start : start + self._part_bytes]
            self._link.downlink.send_data(self, len(part), partial(super().data_received, part))

    def close(self, cause: str = "") -> None:
        self._link.uplink.drop_transfers(self)
        self._link.downlink.drop_transfers(self)
        super().close(cause)

    async def _open_connection(self, ssl_context: ssl.SSLContext) -> None:
        self._link.connection_attempt_count += 1
        await self._link.exchange_handshakes()
        await super()._open_connection(ssl_context)
        if not self.is_closed:
            self._link.handshake_times_s.append(time.monotonic())


class ShapedTransport(GatewayTransport):
    def __init__(self, tls: TlsFiles, link: BackhaulLink) -> None:
        super().__init__(tls)
        self.repeated_bytes = 0  # Of the reports and batches that it has begun to send a further time.
        self._link = link
        self._last_keys: deque[object] = deque(maxlen=2 * MAX_BATCHES_IN_FLIGHT)
        self._post_urls: set[str] = set()  # Each has an open connection for POST requests.

    def open_stream(self, worker_url: str) -> Stream:
        stream = self._streams.get(worker_url)
        if stream is None or stream.is_closed:
            stream = _ShapedStream(self._stream_context, worker_url, self.observer, self._link)
            self._streams[worker_url] = stream
        return stream

    async def close_post_connections(self) -> None:
        """They would expire in the part of the period that the benchmark skips."""
        if self._post_urls:
            self._post_urls.clear()
            session = self._session
            self._session = create_session(self._http_context)
            await session.close()

    def _count_repetition(self, request: Request, size_bytes: int) -> None:
        if isinstance(request, Batch):
            key = (request.round_id, request.members[0].sensor_id)
        elif isinstance(request, CheckIns):
            key = (request.connection_number, request.sequence)
        else:
            return
        if key in self._last_keys:
            self.repeated_bytes += size_bytes
        else:
            self._last_keys.append(key)

    async def _send_message(
        self, worker_url: str, request: Request, timeout_s: float | None
    ) -> bytes | memoryview:
        size_bytes = len(encode_message(request))
        self._count_repetition(request, size_bytes)
        if fits_stream(request, size_bytes):
            return await super()._send_message(worker_url, request, timeout_s)
        if worker_url not in self._post_urls:
            await self._link.exchange_handshakes()
            self._post_urls.add(worker_url)
        await self._link.uplink.transfer_data(size_bytes)
        content = await super()._send_message(worker_url, request, timeout_s)
        await self._link.downlink.transfer_data(len(content))
        return content
