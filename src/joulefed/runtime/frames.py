"""Length-prefixed frames on a TLS connection."""

import asyncio
import struct
from abc import ABC, abstractmethod
from typing import cast

FRAME_HEADER = struct.Struct(">II")  # The request id, and the size of the message that follows.
HEADER_BYTES = FRAME_HEADER.size
MIN_READ_BYTES = 448  # Within the size classes of CPython's small-object allocator.


class FrameProtocol(asyncio.BufferedProtocol, ABC):
    """Callbacks instead of coroutines: a task switch costs more than a check-in (journal/batching.md)."""

    def __init__(self, max_message_bytes: int) -> None:
        self.transport: asyncio.Transport | None = None
        self._max_message_bytes = max_message_bytes
        self._read_buffer = bytearray()
        self._incomplete_frame = bytearray()
        self._required_bytes = 0

    @abstractmethod
    def handle_message(self, request_id: int, message: memoryview) -> None:
        """Process one frame. The buffer of `message` is never reused."""

    def handle_oversized_message(self, request_id: int, size_bytes: int) -> None:
        """Respond to a header that exceeds `max_message_bytes`. The connection closes afterwards."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport = None

    def get_buffer(self, sizehint: int) -> memoryview:
        """With a plain `Protocol`, each TLS read allocates 256 KiB (journal/cpu-per-update.md)."""
        self._read_buffer = bytearray(max(sizehint, MIN_READ_BYTES))
        return memoryview(self._read_buffer)

    def buffer_updated(self, nbytes: int) -> None:
        data, self._read_buffer = self._read_buffer[:nbytes], bytearray()
        self.data_received(data)

    def data_received(self, data: bytes | bytearray) -> None:
        if self._incomplete_frame:
            self._incomplete_frame += data
            if len(self._incomplete_frame) < self._required_bytes:
                return
            data, self._incomplete_frame = self._incomplete_frame, bytearray()
        remaining = memoryview(data)
        while remaining and self.transport is not None:
            end = HEADER_BYTES
            if len(remaining) >= HEADER_BYTES:
                request_id, size_bytes = FRAME_HEADER.unpack_from(remaining)
                if size_bytes > self._max_message_bytes:
                    transport = self.transport
                    self.handle_oversized_message(request_id, size_bytes)
                    self.transport = None
                    transport.close()
                    return
                end += size_bytes
            if len(remaining) < end:
                self._incomplete_frame += remaining
                self._required_bytes = end
                return
            self.handle_message(request_id, remaining[HEADER_BYTES:end])
            remaining = remaining[end:]

    def write_data(self, data: bytes | memoryview) -> None:
        """Send `data`, or discard it if the connection has closed."""
        if self.transport is not None and not self.transport.is_closing():
            self.transport.write(data)

    def abort_connection(self) -> None:
        transport, self.transport = self.transport, None
        if transport is not None:
            transport.abort()
