"""The versions besides the newest that a gateway keeps: recent ones, the best one and a pinned one."""

import asyncio
from contextlib import suppress
from typing import NamedTuple

import msgspec
import numpy as np
import structlog
from msgspec.structs import replace

from joulefed.client.gateway import RequestRejectedError
from joulefed.client.versions import CachedModel, VersionFetcher
from joulefed.clock import Clock
from joulefed.gateway.backhaul.round_tracker import ModelView
from joulefed.gateway.config import ModelConfig
from joulefed.gateway.store.model_cache import ModelCache, load_cached_model, save_cached_model
from joulefed.protocol.messages import FetchModel, ModelTerms, Reply
from joulefed.protocol.training import RECENT_VERSION_COUNT
from joulefed.runtime.fsync import replace_file
from joulefed.runtime.state_files import read_state_file

SELECTION_FILE_NAME = "model-selection.bin"  # Operators who delete the models delete model*.
SELECTED_FILE_NAME = "model-selected.bin"

logger = structlog.get_logger()


class Selection(NamedTuple):
    """What the cluster has decided about the forecast's version."""

    served_version: int | None = None  # None if the gateway chooses.
    rollback_version: int = 0
    model: CachedModel | None = None  # `served_version`, or an earlier selection until that has been fetched.
    # Whether the farm adds noise. The fleet's choice is then uncertain, so the forecast checks it.
    is_checked: bool = False

    def explains_version(self, forecast_version: int | None) -> bool:
        """Return whether the cluster's decision is why the forecast has no newer version."""
        if self.is_checked and self.model is not None and forecast_version is not None:
            return forecast_version >= self.model.version
        return self.served_version is not None

    @property
    def is_pending(self) -> bool:
        return self.served_version is not None and self.model is None


class _SelectionFile(msgspec.Struct, frozen=True):
    served_version: int | None = None
    rollback_version: int = 0


def load_selection(config: ModelConfig) -> Selection:
    stored = read_state_file(config.directory / SELECTION_FILE_NAME, _SelectionFile) or _SelectionFile()
    model = None
    if stored.served_version is not None:
        model = load_cached_model(config.directory, config.settings, SELECTED_FILE_NAME)
    return Selection(stored.served_version, stored.rollback_version, model, config.adds_noise)


class KeptVersions:
    """`selection` is stored, so that the forecast keeps it across a restart without a backhaul."""

    def __init__(self, view: ModelView, clock: Clock, cache: ModelCache) -> None:
        data_directory = view.config.directory
        settings = view.config.settings
        self.selection = load_selection(view.config)
        self.models = {model.version: model for model in (self.selection.model, cache.model) if model}
        self._data_directory = data_directory
        self._settings = settings
        self._view = view
        self._rounds = view.rounds
        self._clock = clock
        self._cache = cache
        self._recent_count = RECENT_VERSION_COUNT if settings.is_validated else 1
        cache.find_copy = self._find_copy

    def list_scored_models(self) -> list[CachedModel]:
        """Return the recent versions and the best one, oldest first."""
        best_version = self._view.terms.best_version if self._view.terms else None
        versions = {best_version, *sorted(self.models)[-self._recent_count :]}
        return [model for version, model in sorted(self.models.items()) if version in versions]

    async def follow_terms(self) -> None:
        """Keep each version that the cache gets, and fetch those that the terms name, forever."""
        while True:
            newest = self._cache.model
            terms = self._view.terms
            if newest is not None:
                self.models[newest.version] = newest
            if terms is not None:
                await self._apply_terms(terms, newest)
            self._rounds.changes.notify_waiters()
            while self._cache.model is newest and self._view.terms == terms:
                await self._rounds.changes.wait_for_change(np.inf)

    async def _apply_terms(self, terms: ModelTerms, newest: CachedModel | None) -> None:
        served_version = terms.best_version if terms.pinned_version is None else terms.pinned_version
        await self._store_selection(served_version, terms.rollback_version)
        if newest is None:
            return
        kept_versions = {item for item in (terms.best_version, terms.pinned_version) if item is not None}
        recent_versions = sorted(self.models)[-self._recent_count :]
        for version in sorted(kept_versions):
            model = self.models.get(version)
            # The cache is about to fetch a version that is not older than its own.
            if version < newest.version and not (model and np.array_equal(model.blocks, newest.blocks)):
                with suppress(RequestRejectedError):  # Another has replaced it, so new terms follow.
                    self.models[version] = await self._fetch_version(version, newest)
        source_versions = [terms.copy.source_version] if terms.copy else []
        for version in self.models.keys() - kept_versions.union(recent_versions, source_versions):
            del self.models[version]
        await self._store_selection(served_version, terms.rollback_version)

    async def _fetch_version(self, version: int, newest: CachedModel) -> CachedModel:
        async def send_request(request: FetchModel) -> Reply:
            return await self._view.send_request(replace(request, version=version))

        base_version = max((item for item in self.models if item <= version), default=None)
        base = None if base_version is None else self.models[base_version]
        fetcher = VersionFetcher(send_request, self._settings.layout, self._clock, self._rounds.get_idle_time)
        return await fetcher.fetch_blocks(newest.blocks, version, base)

    async def _store_selection(self, served_version: int | None, rollback_version: int) -> None:
        previous = self.selection
        model = None if served_version is None else self.models.get(served_version, previous.model)
        has_new_model = model is not previous.model
        if not has_new_model and previous[:2] == (served_version, rollback_version):
            return
        self.selection = Selection(served_version, rollback_version, model, previous.is_checked)
        content = msgspec.json.encode(_SelectionFile(served_version, rollback_version))
        directory = self._data_directory
        try:
            if model is not None and has_new_model:
                await asyncio.to_thread(
                    save_cached_model, directory, self._settings, model, SELECTED_FILE_NAME
                )
            await asyncio.to_thread(replace_file, directory / SELECTION_FILE_NAME, content)
        except OSError as error:
            logger.warning("selection_not_stored", version=served_version, error=str(error))

    def _find_copy(self) -> CachedModel | None:
        """Return a republished version whose source is kept, so that it needs no download."""
        copy = self._view.terms.copy if self._view.terms else None
        if copy is None or (source := self.models.get(copy.source_version)) is None:
            return None
        return source._replace(version=copy.version, version_id=copy.version_id)
