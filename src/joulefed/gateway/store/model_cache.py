"""The blocks of the newest version that a gateway's sensors use, in memory and on disk."""

import asyncio
import math
from collections.abc import Callable
from pathlib import Path

import msgspec
import structlog
from blake3 import blake3

from joulefed.client.versions import NO_VERSION_ID, CachedModel, VersionFetcher
from joulefed.clock import Clock
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.hooks import Backhaul, GatewayHooks
from joulefed.learning.blocks import BLOCK_DTYPE, Blocks, ModelSlice, parse_blocks, parse_values
from joulefed.protocol.settings import ModelLayout, ModelSettings
from joulefed.runtime.fsync import replace_file

FORMAT_VERSION = 1
MODEL_FILE_NAME = "model.bin"
_CHECKSUM_BYTES = 32

logger = structlog.get_logger()


class _ModelFile(msgspec.Struct):
    format_version: int
    layout: ModelLayout
    version: int
    blocks: bytes
    values: bytes
    version_id: int = NO_VERSION_ID
    trainer: str | None = None


def load_cached_model(
    data_directory: Path, settings: ModelSettings, file_name: str = MODEL_FILE_NAME
) -> CachedModel | None:
    """Return the model that was last stored; None if it is absent, damaged or of other `settings`."""
    layout = settings.layout
    try:
        data = (data_directory / file_name).read_bytes()
        checksum, content = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
        stored = msgspec.msgpack.decode(content, type=_ModelFile)
    except (OSError, ValueError, msgspec.DecodeError):
        return None
    if (checksum, stored.format_version, stored.layout) != (blake3(content).digest(), FORMAT_VERSION, layout):
        return None
    if stored.trainer not in (None, settings.trainer):
        return None
    blocks = parse_blocks(stored.blocks, layout)
    return CachedModel(
        stored.version, blocks, parse_values(stored.values, len(blocks), layout), stored.version_id
    )


def save_cached_model(
    data_directory: Path, settings: ModelSettings, model: CachedModel, file_name: str = MODEL_FILE_NAME
) -> None:
    arrays = (model.blocks.tobytes(), model.values.tobytes())
    stored = _ModelFile(
        FORMAT_VERSION, settings.layout, model.version, *arrays, model.version_id, settings.trainer
    )
    content = msgspec.msgpack.encode(stored)
    path = data_directory / file_name
    replace_file(path, blake3(content).digest() + content)


class ModelCache:
    """Fetches each version as soon as it is published. `model.version` never decreases."""

    def __init__(
        self,
        data_directory: Path,
        settings: ModelSettings,
        backhaul: Backhaul,
        rounds: RoundTracker,
        clock: Clock,
        hooks: GatewayHooks,
    ) -> None:
        self.model = load_cached_model(data_directory, settings)
        # Returns a republished version whose weights the gateway has under an older number.
        self.find_copy: Callable[[], CachedModel | None] = lambda: None
        self._data_directory = data_directory
        self._settings = settings
        self._fetcher = VersionFetcher(backhaul.send_request, settings.layout, clock, rounds.get_idle_time)
        self._rounds = rounds
        self._clock = clock
        self._hooks = hooks
        self._required_blocks = b""
        self._fetched_blocks = b""  # Empty at start: jobs wait until the cluster confirms what the disk held.
        if self.model is not None:
            rounds.record_version(self.model.version)

    def require_blocks(self, blocks: Blocks) -> None:
        """Cache exactly `blocks` from now on."""
        self._required_blocks = blocks.astype(BLOCK_DTYPE).tobytes()
        self._rounds.core_changes.notify_waiters()

    def find_base_slice(self, blocks: Blocks) -> ModelSlice | None:
        """Return `blocks` of the base version of the newest round, or None until they have been fetched."""
        if self.model and self._fetched_blocks and self.model.version == self._rounds.status.version:
            return self.model.find_slice(blocks)
        return None

    async def wait_for_slice(self, round_id: int, blocks: Blocks) -> ModelSlice | None:
        """Return `blocks` of the base version of round `round_id`, or None once that round is not open."""
        rounds = self._rounds
        await rounds.changes.wait_until(lambda: not rounds.is_open(round_id) or self.find_base_slice(blocks))
        return self.find_base_slice(blocks) if rounds.is_open(round_id) else None

    async def fetch_versions(self) -> None:
        """Fetch whenever the version or the required blocks change, and shortly before a round ends."""
        while True:
            await self._rounds.wait_until_due(
                lambda: -math.inf if self._is_outdated() else self._get_fetch_time()
            )
            hold_s = 0.0 if self._is_outdated() else self._rounds.core.take_fetch_hold(self._clock.get_time())
            encoded_blocks = self._required_blocks
            blocks = parse_blocks(encoded_blocks, self._settings.layout)
            self.model = model = await self._fetcher.fetch_blocks(
                blocks, self._rounds.min_version, self._choose_base(), hold_s
            )
            self._fetched_blocks = encoded_blocks
            self._rounds.record_version(model.version)
            self._hooks.record_version(model.version)
            try:
                await asyncio.to_thread(save_cached_model, self._data_directory, self._settings, self.model)
            except OSError as error:
                logger.warning("model_not_stored", version=model.version, error=str(error))

    def _choose_base(self) -> CachedModel | None:
        models = [model for model in (self.model, self.find_copy()) if model]
        return max(models, key=lambda model: model.version, default=None)

    def _get_fetch_time(self) -> float:
        return self._rounds.core.get_fetch_time() if self._required_blocks else math.inf

    def _is_outdated(self) -> bool:
        if not self._required_blocks:
            return False
        if self.model is None or self._fetched_blocks != self._required_blocks:
            return True
        return self.model.version < self._rounds.min_version
