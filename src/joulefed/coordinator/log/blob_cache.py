"""A small cache of decoded blobs."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Generic, TypeVar

from joulefed.runtime.tasks import BackgroundTasks
from joulefed.storage.refs import BlobRef

ValueT = TypeVar("ValueT")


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
