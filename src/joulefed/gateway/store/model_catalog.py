"""The cluster's models as a gateway knows them. They are stored, so that forecasts need no backhaul."""

import asyncio
import random
import shutil
from typing import cast

import structlog

from joulefed.clock import Clock
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.config import MODEL_DIRECTORY_NAME, GatewayConfig
from joulefed.gateway.hooks import Backhaul
from joulefed.gateway.store.checked_files import read_checked_file, write_checked_file
from joulefed.gateway.store.package_serials import PackageSerials
from joulefed.protocol.messages import Catalog, CatalogEntry, FetchCatalog
from joulefed.protocol.models import DEFAULT_LABEL_KIND, DEFAULT_MODEL_ID, DEFAULT_MODEL_NAME

FILE_NAME = "model-catalog.bin"  # Operators who delete the models delete model*.
# All gateways hear of a change at once, so each waits for a random part of the shorter of these.
MAX_FETCH_DELAY_S = 30.0
FETCH_DELAY_FRACTION = 0.1  # Of the time until the next round.

UNKNOWN_CATALOG = Catalog(-1, ())  # Replaces a damaged one: the initial one could lower a forecast number.

logger = structlog.get_logger()


def load_catalog(config: GatewayConfig) -> Catalog:
    """Return the stored catalog, or else that of a cluster with only the configured model."""
    default = CatalogEntry(
        model_id=DEFAULT_MODEL_ID,
        name=DEFAULT_MODEL_NAME,
        trainer=config.model.trainer,
        layout=config.model.layout,
        label_kind=DEFAULT_LABEL_KIND,
        promotion_number=0,
    )
    try:
        return read_checked_file(config.data_directory / FILE_NAME, Catalog)
    except FileNotFoundError:
        return Catalog(0, (default,))
    except (OSError, ValueError):
        return UNKNOWN_CATALOG


class ModelCatalog:
    def __init__(self, config: GatewayConfig, backhaul: Backhaul, rounds: RoundTracker, clock: Clock) -> None:
        self.catalog = load_catalog(config)
        self.serials = PackageSerials(config)
        self._data_directory = config.data_directory
        self._backhaul = backhaul
        self._rounds = rounds
        self._clock = clock

    @property
    def is_current(self) -> bool:
        return self._rounds.terms is not None and self.catalog.revision >= self._rounds.catalog_revision

    def find_entry(self, model_id: int) -> CatalogEntry | None:
        return next((entry for entry in self.catalog.models if entry.model_id == model_id), None)

    def find_serving_entry(self, label_kind: str) -> CatalogEntry | None:
        return next((entry for entry in self.list_serving_entries() if entry.label_kind == label_kind), None)

    def list_serving_entries(self) -> list[CatalogEntry]:
        """Return the models that give forecasts: that of the default kind, and then the others by kind."""
        entries = [entry for entry in self.catalog.models if entry.promotion_number is not None]
        return sorted(entries, key=lambda entry: (entry.label_kind != DEFAULT_LABEL_KIND, entry.label_kind))

    async def follow_revisions(self) -> None:
        """Fetch and store each new catalog, forever."""
        rounds = self._rounds
        await rounds.changes.wait_until(lambda: rounds.terms is not None)
        if self.catalog.revision > 0:  # It may be that of another cluster.
            await self._fetch_catalog()
        while True:
            await rounds.changes.wait_until(lambda: rounds.catalog_revision > self.catalog.revision)
            await self._fetch_catalog()

    async def _fetch_catalog(self) -> None:
        rounds = self._rounds
        max_delay_s = min(FETCH_DELAY_FRACTION * rounds.get_time_to_next_round(), MAX_FETCH_DELAY_S)
        await self._clock.sleep(random.uniform(0, max(max_delay_s, 0)))
        catalog = cast(Catalog, await self._backhaul.send_request(FetchCatalog(rounds.catalog_revision)))
        if catalog.revision < self.catalog.revision:
            fix = "if this is a new cluster, stop the gateway and delete model* and outbox.sqlite*"
            logger.error("waiting_for_stored_catalog", revision=self.catalog.revision, fix=fix)
            return
        await asyncio.to_thread(self.serials.record_catalog, catalog)
        if catalog != self.catalog:
            try:  # First, so that a restart does not undo a promotion that a forecast has shown.
                await asyncio.to_thread(write_checked_file, self._data_directory / FILE_NAME, catalog)
            except OSError as error:
                logger.warning("catalog_not_stored", revision=catalog.revision, error=str(error))
            self.catalog = catalog
            rounds.changes.notify_waiters()

    def remove_retired_files(self) -> None:
        if self.catalog is UNKNOWN_CATALOG:
            return
        names = {entry.name for entry in self.catalog.models}
        for directory in (self._data_directory / MODEL_DIRECTORY_NAME).glob("*"):
            if directory.name not in names:
                shutil.rmtree(directory, ignore_errors=True)
