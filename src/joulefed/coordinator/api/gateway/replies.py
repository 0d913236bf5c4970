"""Replies to gateways, encoded one chunk at a time."""

import struct
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property

import msgspec

from joulefed.learning.blocks import Blocks, Values
from joulefed.learning.packed_values import PackedValues
from joulefed.learning.steps import StepParts
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import ModelBlocks, ModelStep, PackagePart, Reply, Step
from joulefed.runtime.frames import HEADER_BYTES
from joulefed.runtime.http import split_chunks
from joulefed.runtime.tls_server import RECORD_BYTES

# A gateway on a slow link leaves up to two chunks unsent, which thousands of connections multiply.
CHUNK_BYTES = 2**15
FIRST_CHUNK_BYTES = RECORD_BYTES - HEADER_BYTES  # With its frame's header, it fills one TLS record.
# A push to every stream yields to the event loop after this many, about 2 ms, so the link is not left idle.
PUSHES_PER_TURN = 32

_EMPTY_BINARY = encode_message(b"")
_HEADER_32 = struct.Struct(">BI")  # MessagePack: a marker, and the count of the bytes or items that follow.
_BIN_32_MARKER = 0xC6
_ARRAY_32_MARKER = 0xDD


@dataclass(frozen=True, slots=True)
class ModelSelection:
    """A `ModelBlocks` reply that refers to the shared model, since all gateways fetch at the same time."""

    version: int
    weights: Values
    blocks: Blocks
    version_id: int = 0
    is_urgent: bool = False

    @property
    def size_bytes(self) -> int:
        return len(self._encode_header()) + self.estimated_bytes

    def encode_chunks(self, prefix: bytes = b"") -> Iterator[bytes | memoryview]:
        """Yield `prefix` and the encoded reply, in chunks of at most `CHUNK_BYTES`."""
        yield prefix + self._encode_header()
        if len(self.blocks) == len(self.weights):
            yield from split_chunks(self.weights.data, CHUNK_BYTES)
            return
        step = max(1, CHUNK_BYTES // self.weights[0].nbytes)
        for start in range(0, len(self.blocks), step):
            yield from split_chunks(
                self.weights.take(self.blocks[start : start + step], axis=0).data, CHUNK_BYTES
            )

    @property
    def estimated_bytes(self) -> int:
        return len(self.blocks) * int(self.weights[0].nbytes)

    def _encode_header(self) -> bytes:
        reply = ModelBlocks(self.version, b"", self.version_id, len(self.blocks) if self.version_id else 0)
        return _encode_until_field(reply, "values") + _HEADER_32.pack(_BIN_32_MARKER, self.estimated_bytes)


@dataclass(frozen=True)
class PackedSelection:
    """A `ModelBlocks` reply with `packed_values`. Its pieces are shared, and copied only as they are sent."""

    version: int
    values: PackedValues
    blocks: range
    version_id: int
    is_urgent: bool

    @cached_property
    def estimated_bytes(self) -> float:
        return self.values.estimate_size(self.blocks)

    @property
    def size_bytes(self) -> int:
        return len(self._encode_header()) + sum(_HEADER_32.size + len(piece) for piece in self._pieces)

    def encode_chunks(self, prefix: bytes = b"") -> Iterator[bytes | memoryview]:
        prefix += self._encode_header()
        for piece in self._pieces:
            yield from split_chunks(prefix + _HEADER_32.pack(_BIN_32_MARKER, len(piece)) + piece, CHUNK_BYTES)
            prefix = b""

    @cached_property
    def _pieces(self) -> list[bytes]:
        return self.values.select_pieces(self.blocks)

    def _encode_header(self) -> bytes:
        reply = ModelBlocks(self.version, b"", self.version_id, len(self.blocks))
        return _encode_until_field(reply, "packed_values") + _HEADER_32.pack(
            _ARRAY_32_MARKER, len(self._pieces)
        )


def _encode_until_field(reply: ModelBlocks | PackagePart, name: str) -> bytes:
    """Return the encoding up to the value of the field `name`, which it moves to the end of the map."""
    fields = msgspec.to_builtins(reply, builtin_types=(bytes,))
    fields.pop(name, None)
    return encode_message(fields | {name: b""}).removesuffix(_EMPTY_BINARY)


@dataclass(frozen=True)
class StepSelection:
    """A `ModelBlocks` reply with steps. It is encoded when its first transfer starts."""

    version: int
    steps: list[StepParts]
    blocks: Blocks
    version_id: int
    reached_id: int = 0
    other_models: tuple[ModelStep, ...] = ()
    is_urgent: bool = False

    @cached_property
    def estimated_bytes(self) -> float:
        own_bytes = sum(step.estimate_size(self.blocks) for step in self.steps)
        return own_bytes + sum(measure_steps(item.steps) for item in self.other_models)

    @property
    def size_bytes(self) -> int:
        return sum(map(len, self._chunks))

    def encode_chunks(self, prefix: bytes = b"") -> Iterator[bytes | memoryview]:
        return iter((prefix + self._chunks[0], *self._chunks[1:]))

    @cached_property
    def _chunks(self) -> list[bytes]:
        """A transport keeps `bytes` without a copy, so thousands of connections can share these."""
        steps = tuple(step for parts in self.steps for step in parts.select_steps(self.blocks))
        reply = ModelBlocks(
            self.version, b"", self.version_id, len(self.blocks), steps, self.reached_id, self.other_models
        )
        message = encode_message(reply)
        remainder = memoryview(message)[FIRST_CHUNK_BYTES:]
        return [message[:FIRST_CHUNK_BYTES], *map(bytes, split_chunks(remainder, CHUNK_BYTES))]


@dataclass(frozen=True, slots=True)
class PackageSelection:
    """A `PackagePart` reply that refers to the cached wheel. Every version that a round needs goes first."""

    data: memoryview
    is_urgent: bool = False

    @property
    def estimated_bytes(self) -> int:
        return len(self.data)

    @property
    def size_bytes(self) -> int:
        return len(self._encode_header()) + len(self.data)

    def encode_chunks(self, prefix: bytes = b"") -> Iterator[bytes | memoryview]:
        yield prefix + self._encode_header()
        yield from split_chunks(self.data, CHUNK_BYTES)

    def _encode_header(self) -> bytes:
        return _encode_until_field(PackagePart(b""), "data") + _HEADER_32.pack(_BIN_32_MARKER, len(self.data))


def measure_steps(steps: Iterable[Step]) -> int:
    return sum(len(step.data) + len(step.buffers) for step in steps)


ModelReply = ModelSelection | PackedSelection | StepSelection | PackageSelection
ServiceReply = Reply | ModelReply | msgspec.Raw  # A forwarded reply stays encoded.
ReplyCallback = Callable[[ServiceReply], None]
