"""Single HTTPS requests, and bodies that are written in chunks."""

import math
import ssl
from collections.abc import Callable, Iterator
from typing import Any

import aiohttp
from aiohttp.abc import AbstractStreamWriter

from joulefed.errors import UnavailableError
from joulefed.runtime.timeouts import limit_wait

BODY_CHUNK_BYTES = 2**18
KEEPALIVE_TIMEOUT_S = 60.0


def split_chunks(data: bytes | memoryview, chunk_bytes: int) -> Iterator[memoryview]:
    """A TLS connection's buffer grows to its largest single write and never shrinks (journal/scaling.md)."""
    view = memoryview(data).cast("B")
    return (view[start : start + chunk_bytes] for start in range(0, len(view), chunk_bytes))


class ChunkedBody(aiohttp.Payload):
    _autoclose = True

    def __init__(self, data: bytes) -> None:
        super().__init__(data)
        self._size = len(data)

    async def write(self, writer: AbstractStreamWriter) -> None:
        for chunk in split_chunks(self._value, BODY_CHUNK_BYTES):
            await writer.write(chunk)

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return str(self._value, encoding, errors)


def create_session(ssl_context: ssl.SSLContext, **options: Any) -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(ssl=ssl_context, limit=0, keepalive_timeout=KEEPALIVE_TIMEOUT_S)
    return aiohttp.ClientSession(
        connector=connector, timeout=aiohttp.ClientTimeout(), cookie_jar=aiohttp.DummyCookieJar(), **options
    )


async def send_http_request(
    session: aiohttp.ClientSession,
    url: str,
    timeout_s: float,
    body: bytes | None = None,
    method: str = "POST",
    min_bytes_per_s: float = math.inf,
    idle_timeout_s: float | None = None,
    on_headers: Callable[[], None] = lambda: None,
    **options: Any,
) -> tuple[int, bytes]:
    """GET `url`, or send `body` with `method`. Return the status and content, or raise `UnavailableError`.

    `timeout_s` applies to the headers, and then to the content beyond its duration at `min_bytes_per_s`.
    With `idle_timeout_s`, the content instead times out only if none of it arrives for that long.
    """
    method, data = ("GET", None) if body is None else (method, ChunkedBody(body))
    try:
        async with limit_wait(timeout_s):
            response = await session.request(method, url, data=data, **options)
        on_headers()
        if idle_timeout_s is not None:
            async with response:
                return response.status, await _read_content(response, idle_timeout_s)
        async with response, limit_wait(timeout_s + (response.content_length or 0) / min_bytes_per_s):
            return response.status, await response.read()
    except (aiohttp.ClientError, OSError) as error:  # `TimeoutError` is an `OSError` without a message.
        raise UnavailableError(f"{url}: {str(error) or f'no response within {timeout_s:g} s'}") from error
    except RuntimeError as error:
        if session.closed:  # A request's handler can outlive the gate driver that it uses.
            raise UnavailableError(f"{url}: {error}") from error
        raise


async def _read_content(response: aiohttp.ClientResponse, idle_timeout_s: float) -> bytes:
    chunks: list[bytes] = []
    try:
        while not chunks or chunks[-1]:
            async with limit_wait(idle_timeout_s):
                chunks.append(await response.content.readany())
    except TimeoutError as error:
        raise TimeoutError(f"the response stalled for {idle_timeout_s:g} s") from error
    return b"".join(chunks)
