"""An HTTPS client on a thread of its own, so that encrypting large bodies uses another core."""

import asyncio
import ssl
import threading
from collections.abc import Callable
from functools import cached_property

import aiohttp

from joulefed.runtime.http import create_session, send_http_request


class HttpThread:
    """Starts at its first request, and runs until the process ends."""

    def __init__(self, create_context: Callable[[], ssl.SSLContext]) -> None:
        self._create_context = create_context

    async def put_body(self, url: str, body: bytes, timeout_s: float) -> tuple[int, bytes]:
        """Return the status and content, or raise `UnavailableError`."""

        async def send_request() -> tuple[int, bytes]:
            return await send_http_request(self._session, url, timeout_s, body, "PUT")

        return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(send_request(), self._loop))

    @cached_property
    def _loop(self) -> asyncio.AbstractEventLoop:
        loop = asyncio.SelectorEventLoop()  # uvloop would hold the GIL while it writes to a socket.
        threading.Thread(target=loop.run_forever, name="http", daemon=True).start()
        return loop

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        return create_session(self._create_context())
