"""Replies to gateways, encoded one chunk at a time."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from joulefed.learning.blocks import Blocks, Values
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import ModelBlocks, Reply
from joulefed.runtime.http import split_chunks

# A TLS connection keeps a buffer as large as its largest write, which thousands of connections multiply.
CHUNK_BYTES = 2**15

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

    def encode_chunks(self, prefix: bytes = b"") -> Iterator[bytes | memoryview]:
        """Yield `prefix` and the encoded reply, in chunks of at most `CHUNK_BYTES`."""
        yield prefix + self._encode_header()
        if self.blocks is None or len(self.blocks) == len(self.weights):
            yield from split_chunks(self.weights.data, CHUNK_BYTES)
            return
        step = max(1, CHUNK_BYTES // self.weights[0].nbytes)
        for start in range(0, len(self.blocks), step):
            yield from split_chunks(
                self.weights.take(self.blocks[start : start + step], axis=0).data, CHUNK_BYTES
            )

    @property
    def _value_bytes(self) -> int:
        return len(self.weights if self.blocks is None else self.blocks) * int(self.weights[0].nbytes)

    def _encode_header(self) -> bytes:
        """Return the encoding up to the content of `values`, which is the message's last field."""
        prefix = encode_message(ModelBlocks(self.version, b"")).removesuffix(_EMPTY_BINARY)
        return prefix + _BIN_32_MARKER + self._value_bytes.to_bytes(4)


ServiceReply = Reply | ModelSelection
ReplyCallback = Callable[[ServiceReply], None]
