"""An HTTP body that is written in chunks."""

from aiohttp import Payload
from aiohttp.abc import AbstractStreamWriter

CHUNK_BYTES = 2**18


class ChunkedBody(Payload):
    """A TLS connection's buffer grows to its largest single write and never shrinks (journal/scaling.md)."""

    _autoclose = True

    def __init__(self, data: bytes) -> None:
        super().__init__(data)
        self._size = len(data)

    async def write(self, writer: AbstractStreamWriter) -> None:
        view = memoryview(self._value)
        for start in range(0, len(view), CHUNK_BYTES):
            await writer.write(view[start : start + CHUNK_BYTES])

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return str(self._value, encoding, errors)
