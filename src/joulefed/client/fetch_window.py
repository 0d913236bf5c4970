"""How many bytes of a version a gateway requests at a time. This module performs no I/O.

TCP fills a slow link's buffer with whatever was requested, and a later reply waits behind all of it.
Only the receiver's restraint therefore keeps decisions and receipts prompt.
"""

import math
from typing import NamedTuple

from joulefed.protocol.messages import MAX_FETCH_BYTES

MAX_REQUEST_COUNT = 4  # In flight, so that the link stays busy while a reply is answered.
MIN_REQUEST_BYTES = 1024  # Most of one packet.
MIN_QUEUE_DELAY_S = 0.5
MAX_QUEUE_DELAY_S = 30.0  # Also bounds what a broken connection loses.


class PendingRequest(NamedTuple):
    max_bytes: int
    sent_at_s: float
    delivered_bytes: int  # The window's total when the request was sent.


class FetchWindow:
    """Keeps in flight what the link delivers in one round trip plus the permitted queue delay."""

    def __init__(self) -> None:
        self._pending: list[PendingRequest] = []
        self._delivered_bytes = 0
        self._request_bytes = MIN_REQUEST_BYTES
        self._bytes_per_s = 0.0
        self._round_trip_s = math.inf
        self._measured_since_s = -math.inf
        self._is_link_shared = False

    def start_fetch(self) -> None:
        self._pending.clear()
        self._request_bytes = MIN_REQUEST_BYTES
        self._is_link_shared = False

    def start_request(self, now_s: float, idle_s: float) -> PendingRequest | None:
        """Return the next request, or None if the window is full. No round needs the link for `idle_s`."""
        queue_delay_s = min(idle_s / 2, MAX_QUEUE_DELAY_S)
        was_shared, self._is_link_shared = self._is_link_shared, queue_delay_s < MIN_QUEUE_DELAY_S
        if self._is_link_shared and not was_shared:
            # The last rate may be outdated, and large replies have inflated the round trip.
            self._bytes_per_s, self._round_trip_s, self._measured_since_s = 0.0, math.inf, now_s
            self._request_bytes = MIN_REQUEST_BYTES
        window_bytes = 0.0
        if self._bytes_per_s:
            window_s = self._round_trip_s + max(queue_delay_s, MIN_QUEUE_DELAY_S, self._round_trip_s)
            window_bytes = self._bytes_per_s * window_s
        # A smaller window has fewer requests. Smaller ones would add work to a replica that is already slow.
        max_bytes = int(min(max(window_bytes / MAX_REQUEST_COUNT, self._request_bytes), MAX_FETCH_BYTES))
        self._request_bytes = max_bytes
        # Requests and blocks are rounded up, or a window of a few blocks could never grow.
        requested_bytes = sum(request.max_bytes for request in self._pending)
        if len(self._pending) >= MAX_REQUEST_COUNT or (self._pending and requested_bytes >= window_bytes):
            return None
        self._pending.append(PendingRequest(max_bytes, now_s, self._delivered_bytes))
        return self._pending[-1]

    def start_first_request(self, now_s: float, hold_s: float, min_bytes: float) -> PendingRequest:
        """Return a request for what the link delivers in `hold_s`. Its wait will count as transfer time."""
        max_bytes = int(min(max(self._bytes_per_s * hold_s, min_bytes, MIN_REQUEST_BYTES), MAX_FETCH_BYTES))
        self._pending.append(PendingRequest(max_bytes, now_s, self._delivered_bytes))
        return self._pending[-1]

    def record_reply(self, request: PendingRequest, size_bytes: int, now_s: float) -> None:
        self._pending.remove(request)
        self._delivered_bytes += size_bytes
        if request.sent_at_s >= self._measured_since_s and now_s > request.sent_at_s:
            latency_s = now_s - request.sent_at_s
            self._round_trip_s = min(self._round_trip_s, latency_s)
            self._bytes_per_s = (self._delivered_bytes - request.delivered_bytes) / latency_s
