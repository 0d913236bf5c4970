"""A TLS server whose idle connections hold no buffers.

The event loops' own TLS transports pass every byte through a read buffer of 256 KiB and two memory BIOs per
connection, and a BIO never shrinks. A worker has thousands of connections that each carry a large message a
few times a period, so those buffers were a quarter of its memory (journal/memory.md).

Here OpenSSL reads and writes the non-blocking socket itself, and frees its record buffers when they are
empty. The event loop only reports their readiness. The context must require TLS 1.3:
without renegotiation, a read never waits for a writable socket, nor a write for a readable one.

TLS checks the dates only at the handshake. Here a connection also ends when the peer's certificate expires.
"""

import asyncio
import math
import os
import socket
import ssl
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial

from joulefed.runtime.frames import FrameProtocol

RECORD_BYTES = 2**14  # The largest plaintext of a TLS record. A read returns at most one record.
MAX_RECORDS_PER_READ = 16
DEFAULT_HIGH_WATER_BYTES = 2**16
CLOSE_TIMEOUT_S = 30.0
MAX_EXPIRY_CHECK_INTERVAL_S = 60.0  # The wall clock can jump.

ProtocolFactory = Callable[["TlsTransport"], asyncio.Protocol | FrameProtocol]
# Is called when the client's first bytes have arrived, with the function that starts the handshake.
HandshakeScheduler = Callable[[ssl.SSLSocket, Callable[[], None]], None]


class TlsTransport(asyncio.Transport):
    def __init__(
        self,
        connection: ssl.SSLSocket,
        create_protocol: ProtocolFactory,
        handshake_timeout_s: float,
        schedule_handshake: HandshakeScheduler,
    ) -> None:
        self._extra_info: dict[str, object] = {"socket": connection, "ssl_object": connection}
        super().__init__(self._extra_info)
        self._socket = connection
        self._descriptor = connection.fileno()
        self._loop = asyncio.get_running_loop()
        self._protocol: asyncio.Protocol | FrameProtocol = asyncio.Protocol()
        self._unsent: deque[memoryview] = deque()
        self._unsent_bytes = 0
        self._high_water_bytes = DEFAULT_HIGH_WATER_BYTES
        self._is_reading = self._is_writing_paused = self._is_closing = False
        self._timeout = self._loop.call_later(handshake_timeout_s, self.abort)
        self._expiry_unix_s = math.inf
        connection.setblocking(False)
        self._loop.add_reader(self._descriptor, self._handle_hello, create_protocol, schedule_handshake)

    def is_closing(self) -> bool:
        return self._is_closing

    def ignore_expiry(self) -> None:
        """Stay open although the peer's certificate has expired. The protocol must handle no request."""
        self._expiry_unix_s = math.inf

    def pause_reading(self) -> None:
        if not self._is_closing:
            self._is_reading = False
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not self._is_reading and not self._is_closing:
            self._is_reading = True
            self._loop.add_reader(self._descriptor, self._read_records)

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        """Writing resumes when the buffer is empty, whatever `low` is."""
        self._high_water_bytes = DEFAULT_HIGH_WATER_BYTES if high is None else high

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._is_closing or not data:
            return
        self._unsent.append(view := memoryview(bytes(data)))
        self._unsent_bytes += len(view)
        if len(self._unsent) == 1:
            self._send_records()
            if self._unsent:
                self._loop.add_writer(self._descriptor, self._resume_sending)
        if self._unsent_bytes > self._high_water_bytes and not self._is_writing_paused:
            self._is_writing_paused = True
            self._protocol.pause_writing()

    def close(self) -> None:
        """Send the buffered data, and discard what arrives until the peer closes or `CLOSE_TIMEOUT_S` passes.

        Closing a socket with unread data would reset the connection, and the peer could lose the last reply.
        """
        if not self._is_closing:
            self.pause_reading()
            self._is_closing = True
            self._timeout.cancel()
            self._timeout = self._loop.call_later(CLOSE_TIMEOUT_S, self.abort)
            self._resume_sending()

    def abort(self, error: Exception | None = None) -> None:
        if self._socket.fileno() >= 0:
            self._is_reading, self._is_closing, self._unsent_bytes = False, True, 0
            self._unsent.clear()
            self._timeout.cancel()
            self._loop.remove_reader(self._descriptor)
            self._loop.remove_writer(self._descriptor)
            self._socket.close()
            self._loop.call_soon(self._protocol.connection_lost, error)
            self._protocol = asyncio.Protocol()

    def _handle_hello(self, create_protocol: ProtocolFactory, schedule_handshake: HandshakeScheduler) -> None:
        self._loop.remove_reader(self._descriptor)
        schedule_handshake(self._socket, partial(self._start_handshake, create_protocol))

    def _start_handshake(self, create_protocol: ProtocolFactory) -> None:
        if self._is_closing or self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            self.abort()  # The client has stopped waiting.
            return
        self._loop.add_reader(self._descriptor, self._continue_handshake, create_protocol)
        self._continue_handshake(create_protocol)

    def _continue_handshake(self, create_protocol: ProtocolFactory) -> None:
        self._loop.remove_writer(self._descriptor)
        try:
            self._socket.do_handshake()
            self._timeout.cancel()
            if certificate := self._socket.getpeercert():
                self._expiry_unix_s = ssl.cert_time_to_seconds(str(certificate["notAfter"]))
            self._extra_info.update(peercert=certificate, sslcontext=self._socket.context)
            self.resume_reading()
            self._protocol = create_protocol(self)
            self._protocol.connection_made(self)
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLWantWriteError:
            self._loop.add_writer(self._descriptor, self._continue_handshake, create_protocol)
        except Exception as error:
            self._handle_error(error)
        else:
            self._schedule_expiry_check()
            self._read_records()

    def _schedule_expiry_check(self) -> None:
        remaining_s = self._abort_if_expired()
        if not self._is_closing:
            delay_s = min(remaining_s, MAX_EXPIRY_CHECK_INTERVAL_S)
            self._timeout = self._loop.call_later(delay_s, self._schedule_expiry_check)

    def _abort_if_expired(self) -> float:
        """Return the seconds until the peer's certificate expires."""
        if (remaining_s := self._expiry_unix_s - datetime.now(UTC).timestamp()) <= 0:
            self.abort()
        return remaining_s

    def _read_records(self) -> None:
        """Read until the socket would block, since uvloop reports a reset connection only once."""
        self._abort_if_expired()  # The timer is late after a pause or a jump of the clock.
        try:
            for _ in range(MAX_RECORDS_PER_READ):
                if not self._is_reading:
                    return
                if self._is_closing:
                    if not os.read(self._descriptor, RECORD_BYTES):
                        self.abort()
                elif data := self._socket.read(RECORD_BYTES):
                    self._protocol.data_received(data)
                else:
                    self.close()
            if self._is_reading:  # Other connections get their turn. A new registration is reported again.
                self._loop.remove_reader(self._descriptor)
                self._loop.add_reader(self._descriptor, self._read_records)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError, BlockingIOError):
            pass
        except Exception as error:
            self._handle_error(error)

    def _send_records(self) -> None:
        try:
            while self._unsent:
                sent_bytes = self._socket.write(self._unsent[0])
                self._unsent_bytes -= sent_bytes
                if remainder := self._unsent.popleft()[sent_bytes:]:
                    self._unsent.appendleft(remainder)
        except ssl.SSLWantWriteError:
            pass
        except OSError as error:
            self.abort(error)

    def _resume_sending(self) -> None:
        self._send_records()
        if self._unsent or self._socket.fileno() < 0:
            return
        self._loop.remove_writer(self._descriptor)
        if self._is_closing:
            self._is_reading = True
            self._loop.add_reader(self._descriptor, self._read_records)
            with suppress(OSError):
                self._socket.unwrap()  # Sends close_notify, and fails unless the peer's has arrived.
                self.abort()
        elif self._is_writing_paused:
            self._is_writing_paused = False
            self._protocol.resume_writing()

    def _handle_error(self, error: Exception) -> None:
        """Any error but the connection's own is a defect of the protocol, which the event loop logs."""
        self.abort(error)
        if not isinstance(error, OSError):
            raise error
