"""Deleting a replica's blobs below the floors that the owners have committed."""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from typing import NoReturn

from joulefed.coordinator.log.records import Head, decode_stored, get_head_key
from joulefed.errors import UnavailableError
from joulefed.storage.metadata import MetadataStore
from joulefed.storage.refs import LOG_TIERS
from joulefed.storage.replication import ReplicatedBlobStore

POLL_INTERVAL_S = 1.0


async def apply_floors(blobs: ReplicatedBlobStore, head: Head) -> None:
    for kinds, round_id in zip(LOG_TIERS, head.get_floors(), strict=True):
        await blobs.set_retention_floor(kinds, round_id)


async def poll_floors(metadata: MetadataStore, stores: Mapping[int, ReplicatedBlobStore]) -> NoReturn:
    """Follow the floors during a catch-up, whose copies may need the space of the expired blobs."""
    while True:
        with suppress(UnavailableError):
            snapshot = await metadata.read_snapshot()
            for partition, blobs in stores.items():
                entry = snapshot.get(get_head_key(partition))
                if entry is not None:
                    await apply_floors(blobs, decode_stored(entry.value, Head))
                await blobs.measure_rounds_once()  # The owners then learn this disk's capacity.
        await asyncio.sleep(POLL_INTERVAL_S)
