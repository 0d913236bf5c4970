"""The blocks of the newest version that a gateway's sensors use, in memory and on disk."""

import asyncio
import math
from collections.abc import Callable
from pathlib import Path
from typing import cast

import msgspec
import structlog
from msgspec.structs import replace

from joulefed.client.versions import NO_VERSION_ID, CachedModel, VersionFetcher
from joulefed.clock import Clock
from joulefed.gateway.backhaul.round_tracker import ModelView
from joulefed.gateway.hooks import GatewayHooks
from joulefed.gateway.store.checked_files import read_checked_file, write_checked_file
from joulefed.learning.blocks import BLOCK_DTYPE, Blocks, ModelSlice, parse_blocks, parse_values
from joulefed.learning.steps import add_step
from joulefed.protocol.messages import FetchModel, ModelBlocks, ModelStep, Reply, StepRequest
from joulefed.protocol.settings import ModelLayout, ModelSettings

FORMAT_VERSION = 1
MODEL_FILE_NAME = "model.bin"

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
        stored = read_checked_file(data_directory / file_name, _ModelFile)
    except (OSError, ValueError):
        return None
    if (stored.format_version, stored.layout) != (FORMAT_VERSION, layout):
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
    write_checked_file(data_directory / file_name, stored)


class ModelCache:
    """Fetches each version as soon as it is published. `model.version` never decreases.

    One cache of a gateway sends the round's held fetch, whose reply also has the steps of the others.
    """

    def __init__(
        self, view: ModelView, clock: Clock, hooks: GatewayHooks, caches: dict[int, "ModelCache"]
    ) -> None:
        """The gateway's caches share `caches`, in which each is listed by model id while it fetches."""
        self.model = load_cached_model(view.config.directory, view.config.settings)
        # Returns a republished version whose weights the gateway has under an older number.
        self.find_copy: Callable[[], CachedModel | None] = lambda: None
        self._view = view
        self._layout = view.config.settings.layout
        self._rounds = view.rounds
        self._fetcher = VersionFetcher(self._send_request, self._layout, clock, view.rounds.get_idle_time)
        self._clock = clock
        self._hooks = hooks
        self._caches = caches
        self._required_blocks = b""
        self._fetched_blocks = b""  # Empty at start: jobs wait until the cluster confirms what the disk held.
        self._is_step_requested = False  # By another cache's held fetch.
        self._step: tuple[CachedModel, ModelStep] | None = None  # The answer, with its base.
        if self.model is not None:
            view.record_version(self.model.version)

    def require_blocks(self, blocks: Blocks) -> None:
        """Cache exactly `blocks` from now on."""
        self._required_blocks = blocks.astype(BLOCK_DTYPE).tobytes()
        self._rounds.core_changes.notify_waiters()

    def has_base_version(self) -> bool:
        """Return whether the required blocks of the newest round's base version have been fetched."""
        return bool(
            self.model and self._fetched_blocks and self.model.version == self._view.find_base_version()
        )

    def find_base_slice(self, blocks: Blocks) -> ModelSlice | None:
        """Return `blocks` of the base version of the newest round, or None until they have been fetched."""
        if self.model and self.has_base_version():
            return self.model.find_slice(blocks)
        return None

    async def wait_for_slice(self, round_id: int, blocks: Blocks) -> ModelSlice | None:
        """Return `blocks` of the base version of round `round_id`, or None once that round is not open."""
        rounds = self._rounds
        await rounds.changes.wait_until(lambda: not rounds.is_open(round_id) or self.find_base_slice(blocks))
        return self.find_base_slice(blocks) if rounds.is_open(round_id) else None

    async def fetch_versions(self) -> None:
        """Fetch whenever the version or the required blocks change, and shortly before a round ends."""
        config = self._view.config
        self._caches[config.model_id] = self
        try:
            while True:
                await self._rounds.wait_until_due(self._get_due_time)
                model = self.model = self._apply_step() or await self._fetch_version()
                self._view.record_version(model.version)
                if config.is_default:
                    self._hooks.record_version(model.version)
                try:
                    await asyncio.to_thread(save_cached_model, config.directory, config.settings, model)
                except OSError as error:
                    logger.warning("model_not_stored", version=model.version, error=str(error))
        finally:
            del self._caches[config.model_id]

    async def _fetch_version(self) -> CachedModel:
        hold_s = 0.0 if self._is_outdated() else self._rounds.core.take_fetch_hold(self._clock.get_time())
        encoded_blocks = self._required_blocks
        blocks = parse_blocks(encoded_blocks, self._layout)
        model = await self._fetcher.fetch_blocks(blocks, self._view.min_version, self._choose_base(), hold_s)
        self._fetched_blocks = encoded_blocks
        return model

    async def _send_request(self, request: FetchModel) -> Reply:
        bases = {
            model_id: (cache, base)
            for model_id, cache in self._caches.items()
            if request.hold_s and cache is not self and (base := cache._find_step_base())
        }
        for cache, _ in bases.values():
            cache._is_step_requested = True
        step_requests = tuple(StepRequest(model_id, base.version_id) for model_id, (_, base) in bases.items())
        try:
            reply = cast(
                ModelBlocks, await self._view.send_request(replace(request, other_models=step_requests))
            )
            for step in reply.other_models:
                cache, base = bases[step.model_id]
                cache._step = (base, step)
            return reply
        finally:
            for cache, _ in bases.values():
                cache._is_step_requested = False
                self._rounds.core_changes.notify_waiters()

    def _find_step_base(self) -> CachedModel | None:
        """Return the cached model if it is whole and current, and the open round may replace it."""
        model = self.model
        if model is None or self._is_outdated() or not self._view.is_due():
            return None
        return model if len(model.blocks) == self._layout.block_count else None

    def _apply_step(self) -> CachedModel | None:
        if self._step is None:
            return None
        base, step = self._step
        self._step = None
        if base is not self.model or step.version <= base.version:
            return self.model
        values = base.values.copy()
        for part in step.steps:
            add_step(values, base.blocks, part, self._layout)
        return CachedModel(step.version, base.blocks, values, step.version_id)

    def _choose_base(self) -> CachedModel | None:
        models = [model for model in (self.model, self.find_copy()) if model]
        return max(models, key=lambda model: model.version, default=None)

    def _get_due_time(self) -> float:
        if self._is_step_requested or not self._required_blocks or self._view.is_retired():
            return math.inf
        if self._step or self._is_outdated():
            return -math.inf
        due_ids = [model_id for model_id, cache in self._caches.items() if cache._view.is_due()]
        is_holder = self._view.config.model_id == min(due_ids, default=None)
        return self._rounds.core.get_fetch_time() if is_holder else math.inf

    def _is_outdated(self) -> bool:
        if self.model is None or self._fetched_blocks != self._required_blocks:
            return True
        return self.model.version < self._view.min_version
