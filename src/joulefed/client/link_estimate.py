"""How long a gateway's backhaul may take to carry an exchange. No I/O."""

MIN_BYTES_PER_S = 125.0  # The slowest supported backhaul: 1 kbit/s.
REPLY_DELAY_S = 1.0  # A healthy owner normally commits a request within this time.


class LinkEstimate:
    """The best uplink rate and round trip that the link has shown. A late reply worsens both."""

    def __init__(self) -> None:
        self._bytes_per_s = MIN_BYTES_PER_S
        self.round_trip_s = 0.0

    def bound_transfer_time(self, size_bytes: int) -> float:
        """Return the time for `size_bytes`, and for a reply of the same size."""
        return 2 * size_bytes / self._bytes_per_s

    def bound_latency(self, size_bytes: int) -> float:
        return REPLY_DELAY_S + self.round_trip_s + self.bound_transfer_time(size_bytes)

    def record_reply(self, request_bytes: int, latency_s: float) -> None:
        limit_s = self.bound_latency(request_bytes)
        if latency_s > limit_s:
            self._bytes_per_s = max(self._bytes_per_s / 2, MIN_BYTES_PER_S)
            self.round_trip_s += REPLY_DELAY_S / 2
        # Only the excess over `REPLY_DELAY_S / 2` counts, so a fast link has a `round_trip_s` of 0.
        self.round_trip_s = min(self.round_trip_s, max(latency_s - REPLY_DELAY_S / 2, 0.0))
        self._bytes_per_s = max(self._bytes_per_s, request_bytes / max(latency_s, 0.001))
