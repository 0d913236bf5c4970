"""Measures the backhaul from the requests that the gateway sends anyway."""

import statistics
from collections import deque

from joulefed.clock import Clock
from joulefed.gateway.hooks import Backhaul
from joulefed.protocol.messages import Batch, CheckIns, Reply, Request

SAMPLE_COUNT = 128
MIN_BATCH_COUNT = 12
MIN_TRANSFER_S = 0.001  # A shorter transfer is lost in the noise of the round trip.


class MeteredBackhaul:
    """Times reports and batches, which the coordinator answers as soon as it has committed them."""

    def __init__(self, backhaul: Backhaul, clock: Clock) -> None:
        self._backhaul = backhaul
        self._clock = clock
        self._report_latencies_s: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._batches: deque[tuple[int, float]] = deque(maxlen=SAMPLE_COUNT)  # (bytes, latency)

    async def send_request(self, request: Request) -> Reply:
        sent_at_s = self._clock.get_time()
        reply = await self._backhaul.send_request(request)
        latency_s = self._clock.get_time() - sent_at_s
        if isinstance(request, CheckIns):
            self._report_latencies_s.append(latency_s)
        elif isinstance(request, Batch):
            self._batches.append((len(request.sums), latency_s))
        return reply

    def estimate_link(self) -> tuple[float, float] | None:
        """Return the uplink's bits per second and the round trip."""
        if len(self._batches) < MIN_BATCH_COUNT or not self._report_latencies_s:
            return None
        round_trip_s = statistics.median(self._report_latencies_s)  # With the wait for a commit.
        largest = sorted(self._batches)[3 * len(self._batches) // 4 :]
        rates_bps = (8 * size / max(latency_s - round_trip_s, MIN_TRANSFER_S) for size, latency_s in largest)
        return max(rates_bps), round_trip_s  # A busy coordinator or an outage only ever lowers a sample.
