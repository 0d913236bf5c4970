"""The blocks of the newest version that a gateway's sensors use, in memory and on disk."""

import asyncio
from pathlib import Path
from typing import NamedTuple, cast

import msgspec
import structlog
from blake3 import blake3

from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.hooks import Backhaul, GatewayHooks
from joulefed.learning.blocks import BLOCK_DTYPE, Blocks, ModelSlice, Values, parse_blocks, parse_values
from joulefed.protocol.messages import FetchModel, ModelBlocks
from joulefed.protocol.settings import ModelLayout
from joulefed.runtime.fsync import replace_file

FORMAT_VERSION = 1
MODEL_FILE_NAME = "model.bin"
_CHECKSUM_BYTES = 32

logger = structlog.get_logger()


class CachedModel(NamedTuple):
    version: int
    blocks: Blocks
    values: Values  # (k, block_size)

    def find_slice(self, blocks: Blocks) -> ModelSlice | None:
        """Return a copy of `blocks`, or None unless all of them are cached."""
        rows = self.blocks.searchsorted(blocks)
        if rows[-1] >= len(self.blocks) or (self.blocks[rows] != blocks).any():
            return None
        return ModelSlice(blocks, self.values[rows])


class _ModelFile(msgspec.Struct):
    format_version: int
    layout: ModelLayout
    version: int
    blocks: bytes
    values: bytes


def load_cached_model(
    data_directory: Path, layout: ModelLayout, file_name: str = MODEL_FILE_NAME
) -> CachedModel | None:
    """Return the model that the gateway last stored; None if it is absent, damaged or of another layout."""
    try:
        data = (data_directory / file_name).read_bytes()
        checksum, content = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
        stored = msgspec.msgpack.decode(content, type=_ModelFile)
    except (OSError, ValueError, msgspec.DecodeError):
        return None
    if (checksum, stored.format_version, stored.layout) != (blake3(content).digest(), FORMAT_VERSION, layout):
        return None
    blocks = parse_blocks(stored.blocks, layout)
    return CachedModel(stored.version, blocks, parse_values(stored.values, len(blocks), layout))


def save_cached_model(
    data_directory: Path, layout: ModelLayout, model: CachedModel, file_name: str = MODEL_FILE_NAME
) -> None:
    stored = _ModelFile(FORMAT_VERSION, layout, model.version, model.blocks.tobytes(), model.values.tobytes())
    content = msgspec.msgpack.encode(stored)
    path = data_directory / file_name
    replace_file(path, blake3(content).digest() + content, path.with_suffix(".tmp"))


class ModelCache:
    """Fetches each version as soon as it is published. `model.version` never decreases."""

    def __init__(
        self,
        data_directory: Path,
        layout: ModelLayout,
        backhaul: Backhaul,
        rounds: RoundTracker,
        hooks: GatewayHooks,
    ) -> None:
        self.model = load_cached_model(data_directory, layout)
        self._data_directory = data_directory
        self._layout = layout
        self._backhaul = backhaul
        self._rounds = rounds
        self._hooks = hooks
        self._required_blocks = b""
        self._fetched_blocks = b""  # Empty at start: jobs never train on what the disk held.
        if self.model is not None:
            rounds.record_version(self.model.version)

    def require_blocks(self, blocks: Blocks) -> None:
        """Cache exactly `blocks` from now on."""
        self._required_blocks = blocks.astype(BLOCK_DTYPE).tobytes()
        self._rounds.changes.notify_waiters()

    async def wait_for_slice(self, round_id: int, blocks: Blocks) -> ModelSlice | None:
        """Return `blocks` of the base version of round `round_id`, or None once that round is not open."""
        rounds = self._rounds
        await rounds.changes.wait_until(lambda: not rounds.is_open(round_id) or self._find_base_slice(blocks))
        return self._find_base_slice(blocks) if rounds.is_open(round_id) else None

    async def fetch_versions(self) -> None:
        """Fetch whenever the version or the required blocks change, forever."""
        while True:
            await self._rounds.changes.wait_until(self._is_outdated)
            encoded_blocks = self._required_blocks
            request = FetchModel(self._rounds.min_version, encoded_blocks)
            reply = cast(ModelBlocks, await self._backhaul.send_request(request))
            if reply.version < request.min_version:
                logger.error("older_version_ignored", version=reply.version, min_version=request.min_version)
                await asyncio.sleep(1.0)
                continue
            blocks = parse_blocks(encoded_blocks, self._layout)
            self.model = CachedModel(
                reply.version, blocks, parse_values(reply.values, len(blocks), self._layout)
            )
            self._fetched_blocks = encoded_blocks
            self._rounds.record_version(reply.version)
            self._hooks.record_version(reply.version)
            try:
                await asyncio.to_thread(save_cached_model, self._data_directory, self._layout, self.model)
            except OSError as error:
                logger.warning("model_not_stored", version=reply.version, error=str(error))

    def _is_outdated(self) -> bool:
        if not self._required_blocks:
            return False
        if self.model is None or self._fetched_blocks != self._required_blocks:
            return True
        return self.model.version < self._rounds.min_version

    def _find_base_slice(self, blocks: Blocks) -> ModelSlice | None:
        if (
            self.model is None
            or not self._fetched_blocks
            or self.model.version != self._rounds.status.version
        ):
            return None
        return self.model.find_slice(blocks)
