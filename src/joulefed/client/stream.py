"""A gateway's WebSocket to one worker, which carries concurrent requests."""

import asyncio
import itertools
import math
import time

import aiohttp

from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import REPLY_CHUNK_BYTES, REQUEST_ID_BYTES
from joulefed.runtime.timeouts import limit_wait

CLOSE_TIMEOUT_S = 0.5
SILENCE_TIMEOUT_S = 14.0
# uvloop raises RuntimeError on a closed transport.
_SEND_ERRORS = (aiohttp.ClientError, OSError, RuntimeError)


class StreamRefusedError(UnavailableError):
    """The worker answered the opening handshake with an HTTP error, so no request was sent."""


class Stream:
    """Connects when created. Once it has failed or closed, it stays closed."""

    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._url = url
        self._socket: aiohttp.ClientWebSocketResponse | None = None
        self._is_settled = asyncio.Event()  # The socket is open, or will never be.
        self._request_numbers = itertools.count()
        self._replies: dict[bytes, asyncio.Future[bytes | None]] = {}
        self._chunks: list[bytes] = []
        self._silent_since_s = math.inf  # The first request since the last received chunk.
        self._error_type = UnavailableError
        self._cause = "the connection closed"
        self.is_closed = False
        self.reader = asyncio.create_task(self._receive_replies(session))

    async def exchange(self, request: bytes, timeout_s: float) -> bytes:
        request_id = (next(self._request_numbers) % 256**REQUEST_ID_BYTES).to_bytes(REQUEST_ID_BYTES)
        reply = self._replies[request_id] = asyncio.Future[bytes | None]()
        self._silent_since_s = min(self._silent_since_s, time.monotonic())
        try:
            async with limit_wait(timeout_s):
                await self._is_settled.wait()
                if self._socket is not None and not self.is_closed:
                    await self._socket.send_bytes(request_id + request)
                    if (content := await reply) is not None:
                        return content
        except TimeoutError:
            cause = f"no response within {timeout_s:g} s"
            if time.monotonic() - self._silent_since_s < SILENCE_TIMEOUT_S:
                # Closing would restart a large reply on a slow link, and cost a busy worker a handshake.
                raise UnavailableError(f"{self._url}: {cause}") from None
            self.close(cause)
        except _SEND_ERRORS as error:
            self.close(str(error))
        finally:
            del self._replies[request_id]
        raise self._error_type(f"{self._url}: {self._cause}")

    def close(self, cause: str | None = None) -> None:
        """Fail every unanswered request, and end the connection."""
        if self.is_closed:
            return
        self.is_closed = True
        self._cause = cause or self._cause
        self._is_settled.set()
        for reply in self._replies.values():
            if not reply.done():
                reply.set_result(None)
        if self.reader is not asyncio.current_task():
            self.reader.cancel()

    async def _receive_replies(self, session: aiohttp.ClientSession) -> None:
        timeout = aiohttp.ClientWSTimeout(ws_close=CLOSE_TIMEOUT_S)
        try:
            async with session.ws_connect(self._url, max_msg_size=0, timeout=timeout) as socket:
                self._socket = socket
                self._is_settled.set()
                while (message := await socket.receive()).type is aiohttp.WSMsgType.BINARY:
                    self._add_chunk(message.data[:REQUEST_ID_BYTES], message.data[REQUEST_ID_BYTES:])
        except aiohttp.WSServerHandshakeError:
            self._error_type = StreamRefusedError
        except (aiohttp.ClientError, OSError) as error:
            self._cause = str(error)
        finally:
            self.close()

    def _add_chunk(self, request_id: bytes, chunk: bytes) -> None:
        self._chunks.append(chunk)
        self._silent_since_s = math.inf
        if len(chunk) < REPLY_CHUNK_BYTES:
            reply = self._replies.get(request_id)
            if reply is not None and not reply.done():
                reply.set_result(b"".join(self._chunks))
            self._chunks.clear()
