"""Replies to gateways, encoded one chunk at a time."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from joulefed.learning.blocks import Blocks, Values
from joulefed.protocol.codec import encode_message
from joulefed.protocol.endpoints import REPLY_CHUNK_BYTES
from joulefed.protocol.messages import ModelBlocks, Reply

_EMPTY_BINARY = encode_message(b"")
_BIN_32_MARKER = b"\xc6"  # MessagePack: a 32-bit length and that many bytes follow.


@dataclass(frozen=True, slots=True)
class ModelSelection:
    """A `ModelBlocks` reply that refers to the shared model, since all gateways fetch at the same time."""

    version: int
    weights: Values
    blocks: Blocks | None  # None selects every block.

    @property
    def size_bytes(self) -> int:
        return len(self._encode_header()) + self._value_bytes

    def encode_parts(self) -> Iterator[bytes | memoryview]:
        yield self._encode_header()
        if self.blocks is None or len(self.blocks) == len(self.weights):
            yield self.weights.data.cast("B")
            return
        step = max(1, REPLY_CHUNK_BYTES // self.weights[0].nbytes)
        for start in range(0, len(self.blocks), step):
            yield self.weights.take(self.blocks[start : start + step], axis=0).data.cast("B")

    @property
    def _value_bytes(self) -> int:
        return len(self.weights if self.blocks is None else self.blocks) * int(self.weights[0].nbytes)

    def _encode_header(self) -> bytes:
        """Return the encoding up to the content of `values`, which is the message's last field."""
        prefix = encode_message(ModelBlocks(self.version, b"")).removesuffix(_EMPTY_BINARY)
        return prefix + _BIN_32_MARKER + self._value_bytes.to_bytes(4)


ServiceReply = Reply | ModelSelection


def encode_chunks(reply: ServiceReply) -> Iterable[bytes]:
    """Return chunks of `REPLY_CHUNK_BYTES`, and then one shorter chunk, which may be empty."""
    if isinstance(reply, ModelSelection):
        return _split_chunks(reply.encode_parts())
    data = encode_message(reply)
    return [data] if len(data) < REPLY_CHUNK_BYTES else _split_chunks([memoryview(data)])


def _split_chunks(parts: Iterable[bytes | memoryview]) -> Iterator[bytes]:
    chunk = b""
    for part in parts:
        while len(part) >= (missing_bytes := REPLY_CHUNK_BYTES - len(chunk)):
            yield chunk + part[:missing_bytes]
            chunk, part = b"", part[missing_bytes:]
        chunk += part
    yield chunk
