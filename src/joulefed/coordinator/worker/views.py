"""A worker process's newest view of the metadata store."""

import asyncio
import math
import time
from collections.abc import Mapping

from msgspec.structs import replace

from joulefed.coordinator.log.records import ROUND_KEY, RoundEntry, Stored, View, encode_stored, parse_view
from joulefed.coordinator.worker.cluster_clock import ClusterClock
from joulefed.coordinator.worker.transactions import SwapBatcher
from joulefed.errors import UnavailableError
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.storage.metadata import MetadataStore, Snapshot

MIN_READ_INTERVAL_S = 0.02
MAX_READ_INTERVAL_S = 0.3  # An owner that waits for a read sends no heartbeat.
READ_INTERVAL_FACTOR = 4  # Of the last read's duration, so that reads leave a busy machine CPU for commits.


class MetadataUnavailableError(UnavailableError):
    """The metadata store failed, as it does for every replica during an election."""


class ViewTracker:
    """Every read and swap of the process's partitions goes through this object, and refreshes `view`."""

    def __init__(self, store: MetadataStore, snapshot: Snapshot, time_scale: float) -> None:
        self._store = store
        self.created_at_s = time.monotonic()
        self._batcher = SwapBatcher(store, self._record_snapshot)
        self._tasks = BackgroundTasks()
        self._read: asyncio.Task[None] | None = None
        self._read_interval_s = MIN_READ_INTERVAL_S
        self._revision = max(entry.revision for entry in snapshot.values())
        self.view = parse_view(snapshot)
        self.clock = ClusterClock(time_scale)
        self.clock.synchronize_with(self.view.round)
        # `view` includes every swap that had completed by this monotonic time.
        self.current_at_s = -math.inf
        # Each event is set once and then replaced.
        self.view_changed = asyncio.Event()
        self.status_changed = asyncio.Event()

    async def read_view(self, since_s: float | None = None) -> View:
        """Return a view from an operation that started after monotonic time `since_s` (default: now).

        Concurrent callers share reads, so a wake storm does not multiply the load on the store.
        """
        since_s = time.monotonic() if since_s is None else since_s
        while self.current_at_s <= since_s:
            if self._read is None or self._read.done():
                self._read = self._tasks.start_task(self._read_snapshot())
            try:
                await asyncio.shield(self._read)
            except UnavailableError as error:
                raise MetadataUnavailableError(str(error)) from error
        return self.view

    async def refresh_view(self) -> None:
        """Read the view at once, without waiting to share the read."""
        started_at_s = time.monotonic()
        self._record_snapshot(await self._store.read_snapshot(), started_at_s)

    async def swap_values(self, expected: Mapping[str, int], values: Mapping[str, Stored]) -> View | None:
        """Return the view right after the swap, or None if a revision differs from `expected`."""
        encoded = {key: encode_stored(self._add_timestamps(value)) for key, value in values.items()}
        try:
            return await self._batcher.swap_values(expected, encoded)
        except UnavailableError as error:
            raise MetadataUnavailableError(str(error)) from error

    def _add_timestamps(self, value: Stored) -> Stored:
        if isinstance(value, RoundEntry):
            return replace(value, written_at_s=self.clock.get_time(), written_unix_s=time.time())
        return value

    async def _read_snapshot(self) -> None:
        await asyncio.sleep(max(self.current_at_s + self._read_interval_s - time.monotonic(), 0.0))
        started_at_s = time.monotonic()
        await self.refresh_view()
        interval_s = READ_INTERVAL_FACTOR * (time.monotonic() - started_at_s)
        self._read_interval_s = min(max(interval_s, MIN_READ_INTERVAL_S), MAX_READ_INTERVAL_S)

    def _record_snapshot(self, snapshot: Snapshot, started_at_s: float) -> View:
        """Adopt `snapshot` unless a concurrent operation has already returned a newer one."""
        revision = max(entry.revision for entry in snapshot.values())
        view = self.view if revision == self._revision else parse_view(snapshot)
        if revision > self._revision:
            previous, self.view, self._revision = self.view, view, revision
            if view.revisions[ROUND_KEY] != previous.revisions[ROUND_KEY]:
                self.clock.synchronize_with(view.round, time.monotonic() - self.current_at_s)
            if view.status_revision != previous.status_revision:
                self.status_changed.set()
                self.status_changed = asyncio.Event()
            self.view_changed.set()
            self.view_changed = asyncio.Event()
        self.current_at_s = max(self.current_at_s, started_at_s)
        return view
