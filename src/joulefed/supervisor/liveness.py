"""`GET /livez` in plain HTTP on the supervisor's port, for a probe that has no client certificate.

The reply shows only that the supervisor runs. It restarts its own children, and a replica that waits for its
peers must not be killed. The first byte of a connection tells this request from a TLS handshake.
"""

import asyncio
import socket
from contextlib import closing, suppress

from joulefed.runtime.tasks import BackgroundTasks
from joulefed.runtime.tls_acceptor import TlsAcceptor

MAX_REQUEST_BYTES = 8192
TLS_HANDSHAKE_BYTE = b"\x16"

_tasks = BackgroundTasks()


class LivenessAcceptor(TlsAcceptor):
    def serve_socket(self, connection: socket.socket) -> None:
        _tasks.start_task(self._choose_protocol(connection))

    async def _choose_protocol(self, connection: socket.socket) -> None:
        with connection, suppress(OSError, asyncio.IncompleteReadError, asyncio.LimitOverrunError):
            async with asyncio.timeout(self.handshake_timeout_s):
                if await _peek_byte(connection) == TLS_HANDSHAKE_BYTE:
                    super().serve_socket(connection)
                else:
                    await _answer_probe(connection.dup())


async def _peek_byte(connection: socket.socket) -> bytes:
    loop = asyncio.get_running_loop()
    is_readable = asyncio.Event()
    loop.add_reader(connection, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(connection)
    return connection.recv(1, socket.MSG_PEEK)


async def _answer_probe(connection: socket.socket) -> None:
    reader, writer = await asyncio.open_connection(sock=connection, limit=MAX_REQUEST_BYTES)
    with closing(writer):
        request = await reader.readuntil(b"\r\n\r\n")
        is_probe = request.startswith((b"GET /livez ", b"HEAD /livez "))
        status = b"200 OK" if is_probe else b"426 Upgrade Required"
        writer.write(b"HTTP/1.1 %b\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % status)
