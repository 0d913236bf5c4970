"""The worker's end of a stream from a gateway or a forwarding replica."""

import asyncio
import math
import socket
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial

import msgspec

from joulefed.coordinator.api.gateway.link_pacing import ModelTransfer, has_queued_packets
from joulefed.coordinator.api.gateway.replies import CHUNK_BYTES, ModelReply, ReplyCallback, ServiceReply
from joulefed.coordinator.api.gateway.report_intake import ReportIntake
from joulefed.coordinator.api.gateway.service import MAX_REQUESTS_PER_GATEWAY, build_size_rejection
from joulefed.coordinator.worker.queueing import MAX_WAIT_FOR_CHECK_INS_S, build_overload_reply
from joulefed.protocol.codec import encode_message, select_farm_members
from joulefed.protocol.compression import compress_bytes, decompress_bytes, is_compressed
from joulefed.protocol.endpoints import MAX_STREAM_REPLY_BYTES, MAX_STREAM_REQUEST_BYTES
from joulefed.protocol.membership import Membership
from joulefed.protocol.messages import Rejected
from joulefed.protocol.outcomes import ErrorCode
from joulefed.protocol.streams import MEMBERS_ID, NOTICE_ID
from joulefed.runtime.frames import FRAME_HEADER, FrameProtocol
from joulefed.runtime.http import split_chunks
from joulefed.storage.pilot_marker import compute_clock_offset

# A gateway that sends requests and reads no replies loses its stream.
MAX_UNSENT_REPLY_COUNT = 4 * MAX_REQUESTS_PER_GATEWAY
MIN_COMPRESSED_BYTES = 400  # A shorter reply has few rows, and hardly shrinks.


class GatewayStream(FrameProtocol):
    max_request_bytes = MAX_STREAM_REQUEST_BYTES
    max_unsent_count: float = MAX_UNSENT_REPLY_COUNT

    def __init__(
        self,
        submit_message: Callable[[memoryview, ReplyCallback, "GatewayStream"], None],
        add_transfer: Callable[[ModelTransfer], None],
        handle_probe: Callable[["GatewayStream"], None] = lambda _: None,
    ) -> None:
        super().__init__(self.max_request_bytes)
        self.farm_id = ""  # Of a gateway.
        self.intake: ReportIntake | None = None
        self.member_generation = 0  # The newest that the other end has stated, or was sent.
        self.record_stored_generation: Callable[[int], None] = lambda _: None
        self.clock_offset_s = 0.0  # How far the clock of the other end is ahead.
        self._handle_probe = handle_probe
        self._submit_message = submit_message
        self._add_transfer = add_transfer
        self._unsent_count = 0  # Includes the replies that wait in the pacer.
        self._unsent_replies: deque[Iterator[bytes | memoryview]] = deque()
        self._is_writable = True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        assert self.transport is not None
        self.transport.set_write_buffer_limits(CHUNK_BYTES)
        self._socket: socket.socket = transport.get_extra_info("socket")
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable = True
        self._write_unsent_replies()

    def handle_message(self, request_id: int, message: memoryview) -> None:
        if request_id == NOTICE_ID and not message:
            self._handle_probe(self)
        elif request_id == MEMBERS_ID:
            self.member_generation = int.from_bytes(message[:8], "little")
            self.record_stored_generation(int.from_bytes(message[8:16], "little"))
            self.clock_offset_s = compute_clock_offset(int.from_bytes(message[16:24], "little"))
        elif not is_compressed(message):
            self._submit_message(message, partial(self._send_reply, request_id), self)
        elif self.intake is None:
            self._submit_compressed(request_id, message)
        else:  # Only reports are compressed. The copy frees the read buffer.
            submit_report = partial(self._submit_compressed, request_id, bytes(message))
            if not self.intake.submit_report(self, len(message), submit_report):
                self._send_reply(request_id, build_overload_reply(MAX_WAIT_FOR_CHECK_INS_S))

    def _submit_compressed(self, request_id: int, frame: bytes | memoryview) -> None:
        """The sender of a compressed request accepts a compressed reply."""
        try:
            message = decompress_bytes(frame, self.max_request_bytes)
        except ValueError as error:
            self._send_reply(request_id, Rejected(ErrorCode.MALFORMED, str(error)))
            return
        send_reply = partial(self._send_reply, request_id, may_compress=True)
        self._submit_message(memoryview(message), send_reply, self)

    def send_notice(self, message: bytes) -> None:
        self.send_frame(NOTICE_ID, message)

    def send_newer_membership(self, membership: Membership) -> None:
        if membership.generation > self.member_generation:
            self.member_generation = membership.generation
            self.send_frame(MEMBERS_ID, msgspec.msgpack.encode(select_farm_members(membership, self.farm_id)))

    def handle_oversized_message(self, request_id: int, size_bytes: int) -> None:
        self._send_reply(request_id, build_size_rejection(size_bytes, self.max_request_bytes))

    def _send_reply(self, request_id: int, reply: ServiceReply, may_compress: bool = False) -> None:
        if isinstance(reply, ModelReply):
            self._count_unsent_reply()
            start_sending = partial(self._send_model, request_id, reply)
            is_queued = partial(has_queued_packets, self._socket)
            transfer = ModelTransfer(
                start_sending,
                is_queued,
                reply.estimated_bytes,
                reply.is_urgent,
                lambda: self.transport is None,
            )
            self._add_transfer(transfer)
        else:
            message = encode_message(reply)
            if may_compress and len(message) >= MIN_COMPRESSED_BYTES:
                message = compress_bytes(message)
            self.send_frame(request_id, message)

    def send_frame(self, request_id: int, message: bytes) -> None:
        frame = FRAME_HEADER.pack(request_id, len(message)) + message
        if self._is_writable and len(frame) <= CHUNK_BYTES and not self._unsent_replies:
            self.write_data(frame)
        else:
            self._count_unsent_reply()
            self._send_chunks(split_chunks(frame, CHUNK_BYTES))

    def _count_unsent_reply(self) -> None:
        self._unsent_count += 1
        if self._unsent_count > self.max_unsent_count:
            self.abort_connection()

    def _send_model(self, request_id: int, reply: ModelReply) -> None:
        self._send_chunks(reply.encode_chunks(FRAME_HEADER.pack(request_id, reply.size_bytes)))

    def _send_chunks(self, chunks: Iterator[bytes | memoryview]) -> None:
        self._unsent_replies.append(chunks)
        self._write_unsent_replies()

    def _write_unsent_replies(self) -> None:
        while self._unsent_replies and self._is_writable and self.transport is not None:
            if (chunk := next(self._unsent_replies[0], None)) is None:
                self._unsent_replies.popleft()
                self._unsent_count -= 1
            else:
                self.write_data(chunk)


class ForwardingStream(GatewayStream):
    """Carries the requests of many gateways. The forwarding replica bounds their number."""

    max_request_bytes = MAX_STREAM_REPLY_BYTES
    max_unsent_count = math.inf


class RefusedStream(GatewayStream):
    """Sends `reply` to every request, also to one that exceeds `max_request_bytes`."""

    def __init__(self, reply: ServiceReply) -> None:
        super().__init__(lambda _, send_reply, __: send_reply(reply), lambda _: None)
        self._reply = reply

    def handle_oversized_message(self, request_id: int, size_bytes: int) -> None:
        self._send_reply(request_id, self._reply)
