"""Measures the backhaul from the requests that the gateway sends anyway."""

import statistics
from collections import deque

from joulefed.clock import Clock
from joulefed.gateway.hooks import Backhaul
from joulefed.protocol.messages import Batch, CheckIns, Reply, Request

SAMPLE_COUNT = 128
MIN_BATCH_COUNT = 12
# A gateway whose batches have this size sends few, and each is a better sample.
LARGE_BATCH_BYTES = 2**14
MIN_LARGE_BATCH_COUNT = 3
MIN_JITTER_S = 0.01
MIN_TRANSFER_TO_JITTER_RATIO = 4  # It bounds the rate's error to about a quarter.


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

    def estimate_link(self) -> tuple[float | None, float] | None:
        """Return the uplink's bits per second, or None if the batches are too small, and the round trip."""
        large_count = sum(size >= LARGE_BATCH_BYTES for size, _ in self._batches)
        has_samples = len(self._batches) >= MIN_BATCH_COUNT or large_count >= MIN_LARGE_BATCH_COUNT
        if not (has_samples and self._report_latencies_s):
            return None
        round_trip_s = statistics.median(self._report_latencies_s)  # With the wait for a commit.
        largest = sorted(self._batches)[-max(len(self._batches) // 4, large_count) :]
        # A busy coordinator or an outage only ever slows a sample, so the fastest one counts.
        size, latency_s = min(largest, key=lambda batch: (batch[1] - round_trip_s) / max(batch[0], 1))
        # Its own round trip may have been as short as the shortest report's.
        jitter_s = max(round_trip_s - min(self._report_latencies_s), MIN_JITTER_S)
        if (transfer_s := latency_s - round_trip_s) < MIN_TRANSFER_TO_JITTER_RATIO * jitter_s:
            return None, round_trip_s
        return 8 * size / transfer_s, round_trip_s
