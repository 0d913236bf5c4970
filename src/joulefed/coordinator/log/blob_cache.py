"""Bounded caches of blobs."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Generic, TypeVar

from joulefed.coordinator.log.formats import BlobReader
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.storage.refs import PAYLOAD_KINDS, BlobRef

ValueT = TypeVar("ValueT")

MAX_CACHED_BYTES = 128 * 2**20


def cache_blobs(read_blob: BlobReader) -> BlobReader:
    """Return a reader that keeps its first blobs, for listing a log and then reading it."""
    blobs: dict[BlobRef, bytes] = {}
    cached_bytes = 0

    async def read_cached_blob(ref: BlobRef) -> bytes:
        nonlocal cached_bytes
        if (data := blobs.get(ref)) is None:
            data = await read_blob(ref)
            if (
                ref.kind not in PAYLOAD_KINDS
                and (cached_bytes := cached_bytes + len(data)) <= MAX_CACHED_BYTES
            ):
                blobs[ref] = data
        return data

    return read_cached_blob


class BlobCache(Generic[ValueT]):
    """Keeps the `capacity` most recently used values. Concurrent requests for a blob share one read."""

    def __init__(self, load_value: Callable[[BlobRef], Coroutine[None, None, ValueT]], capacity: int) -> None:
        self._load_value = load_value
        self._capacity = capacity
        self._tasks = BackgroundTasks()
        self._loads: dict[BlobRef, asyncio.Task[ValueT]] = {}

    async def get_value(self, ref: BlobRef) -> ValueT:
        load = self._loads.pop(ref, None)
        if load is None or (load.done() and load.exception() is not None):
            load = self._tasks.start_task(self._load_value(ref))
        self._loads[ref] = load
        if len(self._loads) > self._capacity:
            del self._loads[next(iter(self._loads))]
        return await asyncio.shield(load)

    def clear(self) -> None:
        self._loads.clear()
