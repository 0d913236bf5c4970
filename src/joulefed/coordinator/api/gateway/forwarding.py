"""Forwarding of requests and probes from a standby to the partition's owner."""

import asyncio
import itertools
import ssl
import time
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from joulefed.client.stream import OutgoingStream
from joulefed.coordinator.api.gateway.notices import Notifier, Subscriber
from joulefed.coordinator.api.gateway.replies import ReplyCallback
from joulefed.coordinator.worker.owner import RELEASED_REPLY
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.coordinator.worker.queueing import MAX_QUEUED_BYTES, MAX_QUEUED_ITEMS, build_overload_reply
from joulefed.protocol.codec import encode_message
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import Request, Retry
from joulefed.protocol.outcomes import RetryCause
from joulefed.protocol.streams import (
    MEMBERS_ID,
    NOTICE_ID,
    PEER_PROTOCOL_NAME,
    ForwardedRequest,
    decode_forwarded_request,
    decode_notice,
)
from joulefed.tls import create_client_context

RETRY_AFTER_S = 0.2
UNAVAILABLE_REPLY = Retry(RetryCause.UNAVAILABLE, RETRY_AFTER_S)
_RELEASED_MESSAGE = encode_message(RELEASED_REPLY)
FORWARDING_TIMEOUT_S = 12.0  # Above a takeover plus any wait in the owner's queue.
PROBE_RETRY_S = 1.0  # A worker that is still starting drops a probe.
ISOLATION_FACTOR = 2.0  # Of the failover timeout. No etcd election makes the store fail for this long.


class _HeldRequest(NamedTuple):
    message: bytes  # An encoded `ForwardedRequest`.
    send_reply: ReplyCallback
    arrived_at_s: float


class _PeerStream(OutgoingStream):
    protocol_name = PEER_PROTOCOL_NAME

    def __init__(
        self, context: ssl.SSLContext, url: str, on_message: Callable[[int, memoryview], None]
    ) -> None:
        super().__init__(context, url)
        self.active_at_s = time.monotonic()
        self._on_message = on_message

    def handle_message(self, request_id: int, message: memoryview) -> None:
        self.active_at_s = time.monotonic()
        self._on_message(request_id, message)


class Forwarder:
    """Holds each request until an owner has answered it. Requests are idempotent, so it may send one twice.

    If this worker becomes the owner, the held requests go to `route_request`. With `other_partition`, it
    serves the gateways that have not followed a split, and forwards even to this replica's own worker.
    """

    def __init__(
        self,
        worker: Worker,
        route_request: Callable[[Identity, Request, ReplyCallback], None],
        other_partition: int | None = None,
    ) -> None:
        self._other_partition = other_partition
        self._worker = worker
        self._route_request = route_request
        self._notifier = Notifier(worker)
        self._context = create_client_context(worker.config.tls, [PEER_PROTOCOL_NAME])
        self._stream: _PeerStream | None = None
        self._request_numbers = itertools.count()
        self._requests: dict[int, _HeldRequest] = {}  # Oldest first.
        self._returned_ids: list[int] = []  # Requests that the presumed owner did not take.
        self._size_bytes = 0
        self._probed_at_s = self._reprobed_at_s = 0.0
        self._timer: asyncio.TimerHandle | None = None

    def forward_request(self, sender: Identity, request: Request, send_reply: ReplyCallback) -> None:
        if self._size_bytes >= MAX_QUEUED_BYTES or len(self._requests) >= MAX_QUEUED_ITEMS:
            send_reply(build_overload_reply())
            return
        self._worker.metrics.forwarded_requests.inc()
        request_id = next(self._request_numbers) % NOTICE_ID
        message = msgspec.msgpack.encode(ForwardedRequest(sender, request))
        self._requests[request_id] = _HeldRequest(message, send_reply, time.monotonic())
        self._size_bytes += len(message)
        self._send_frame(request_id, message)

    def handle_probe(self, stream: Subscriber) -> None:
        """Answer once the owner has responded. Concurrent probes share one to the owner."""
        is_first = not self._notifier.probe_times_s
        self._notifier.add_probe(stream)
        if self._worker.owner is not None:
            self._notifier.answer_probes()
        elif is_first:
            self._probe_owner()

    def follow_owner(self) -> None:
        """Call this after each change of the view, and after a takeover."""
        self._notifier.announce_changes()
        self._close_outdated_stream()
        if self._worker.owner is not None:
            self._notifier.answer_probes()
            for held in map(self._remove_request, list(self._requests)):
                forwarded = decode_forwarded_request(held.message)
                self._route_request(forwarded.sender, forwarded.request, held.send_reply)
        elif self._stream is None:
            self._open_stream()

    @property
    def _has_work(self) -> bool:
        return bool(self._requests or self._notifier.probe_times_s)

    def _get_owner_url(self) -> str | None:
        worker = self._worker
        if self._other_partition is not None:
            return worker.find_owner_url(self._other_partition)
        is_owner = worker.tracker.view.heads[worker.index].owner == worker.config.name
        return None if is_owner else worker.find_owner_url(worker.index)

    def _close_outdated_stream(self) -> None:
        if self._stream is not None and self._stream.url != self._get_owner_url():
            self._stream.close()
            self._stream = None

    def _probe_owner(self) -> None:
        self._probed_at_s = time.monotonic()
        self._send_frame(NOTICE_ID, b"")

    def _send_frame(self, request_id: int, message: bytes) -> None:
        if self._stream is not None and not self._stream.is_closed:
            self._stream.send_frame(request_id, message)
        elif self._timer is None:
            self._open_stream()
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(RETRY_AFTER_S, self._retry_requests)

    def _open_stream(self) -> None:
        if self._has_work and (url := self._get_owner_url()):
            self._stream, self._returned_ids = _PeerStream(self._context, url, self._handle_reply), []
            generation = self._worker.cluster_membership.generation
            if generation:  # An owner that has resumed from an earlier snapshot then refuses the requests.
                self._stream.send_frame(MEMBERS_ID, generation.to_bytes(8, "little"))
            self._stream.send_probe()
            for request_id, held in self._requests.items():
                self._stream.send_frame(request_id, held.message)

    def _retry_requests(self) -> None:
        if self._has_work:
            self._worker.tracker.request_heartbeats()
        self._expire_requests()
        self._close_outdated_stream()
        if self._stream is None or self._stream.is_closed:
            self._open_stream()
        elif (
            self._notifier.probe_times_s
            and (time_s := time.monotonic()) > max(self._probed_at_s, self._reprobed_at_s) + PROBE_RETRY_S
        ):
            self._reprobed_at_s = time_s
            self._stream.send_probe()
        returned_ids, self._returned_ids = self._returned_ids, []
        for request_id in filter(self._requests.__contains__, returned_ids):
            self._send_frame(request_id, self._requests[request_id].message)
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(RETRY_AFTER_S, self._retry_requests) if self._has_work else None

    def _expire_requests(self) -> None:
        time_s, worker = time.monotonic(), self._worker
        is_isolated = (
            time_s - worker.tracker.failing_since_s > ISOLATION_FACTOR * worker.config.failover_timeout_s
        )
        for request_id, held in list(self._requests.items()):
            if not is_isolated and time_s < held.arrived_at_s + FORWARDING_TIMEOUT_S:
                break
            self._remove_request(request_id).send_reply(UNAVAILABLE_REPLY)
            if self._stream is not None and self._stream.active_at_s < time_s - FORWARDING_TIMEOUT_S:
                self._stream.close()

    def _handle_reply(self, request_id: int, message: memoryview) -> None:
        if request_id == NOTICE_ID:
            if decode_notice(message).answers_probe:
                self._notifier.answer_probes(self._probed_at_s)
                if self._notifier.probe_times_s:
                    self._probe_owner()
        elif request_id in self._requests:
            if message == _RELEASED_MESSAGE:
                self._returned_ids.append(request_id)
            else:
                self._remove_request(request_id).send_reply(msgspec.Raw(bytes(message)))

    def _remove_request(self, request_id: int) -> _HeldRequest:
        held = self._requests.pop(request_id)
        self._size_bytes -= len(held.message)
        return held
