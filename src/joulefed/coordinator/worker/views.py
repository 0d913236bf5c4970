"""A worker process's newest view of the metadata store.

The view has two sources. A *watch* delivers each change soon after it happens, so nothing polls. It proves
nothing, though: the watch of an isolated or paused process is as silent as that of an idle cluster. Only a
read or a swap is linearizable, so each answer that must reflect every earlier change waits for one.

A read or a swap returns only the keys that have changed since the previous read or swap. It never builds on
the watch, so its result is complete even if the watch has lost an event. No second etcd member confirms an
event, so the process ends if a read or a swap contradicts one.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import aclosing, contextmanager, suppress

import msgspec
from msgspec.structs import replace

from joulefed.coordinator.log.control_pages import ControlReader, remove_paged_entries
from joulefed.coordinator.log.records import (
    CONTROL_KEY,
    ROUND_KEY,
    Control,
    RoundEntry,
    View,
    encode_stored,
    parse_view,
)
from joulefed.coordinator.state.loop_lag import LoopLag
from joulefed.coordinator.state.takeover import LIVENESS_KEY_PREFIX, Liveness
from joulefed.coordinator.worker.cluster_clock import LEADER_TIME_KEY, ClusterClock
from joulefed.coordinator.worker.transactions import SwapBatcher
from joulefed.errors import JoulefedError, UnavailableError
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.runtime.timeouts import wait_for_event
from joulefed.storage.metadata import MetadataStore, Snapshot, get_newest_revision, get_revision

MIN_READ_INTERVAL_S = 0.02
MAX_READ_INTERVAL_S = 0.3
READ_INTERVAL_FACTOR = 4  # Of the last read's duration, so that reads leave a busy machine CPU for commits.
MAX_WATCH_LAG_S = 1.0
MIN_OUTAGE_S = 0.5  # An operation that suddenly takes this long has probably waited for an etcd election.
MAX_ELECTION_S = 2.5
RETRY_INTERVAL_S = 0.1
CORRUPT_VIEW_MESSAGE = "an etcd watch has delivered an entry that the other members do not have"


class MetadataUnavailableError(UnavailableError):
    """The metadata store failed, as it does for every replica during an election."""


class ViewTracker:
    """Every read and swap of the process's partitions goes through this object. Times are monotonic."""

    def __init__(
        self,
        store: MetadataStore,
        snapshot: Snapshot,
        time_scale: float,
        control_reader: ControlReader | None = None,
    ) -> None:
        """If the cluster may have pages, `control_reader` must have read `snapshot` last."""
        self.control_reader = control_reader or ControlReader()
        self.view = parse_view(_omit_liveness_records(snapshot), control=self.control_reader.newest)
        self.view_changed = asyncio.Event()  # It is set once and then replaced.
        self.clock = ClusterClock(time_scale)
        self.clock.synchronize_with(self.view.round)
        self.created_at_s = time.monotonic()
        self.current_at_s = -math.inf  # `view` includes every swap that had completed by this time.
        self.failing_since_s = math.inf  # Every operation has failed since this time.
        self.loop_lag = LoopLag()
        self.recovered_at_s = self.created_at_s  # The end of the store's last outage.
        self.liveness = Liveness(len(self.view.heads))
        self.liveness.record_changes(snapshot, self.view, self.created_at_s)
        # The interface to the process's `HeartbeatSender`.
        self.build_liveness_record: Callable[[], dict[str, bytes]] = dict
        self.heartbeats_needed = asyncio.Event()
        self.owners_needed_at_s = -math.inf
        self._store = store
        self._snapshot = snapshot  # The newest entry of each key, from either source.
        self._confirmed = snapshot  # From reads and swaps alone.
        self._subscribers: defaultdict[str, set[asyncio.Event]] = defaultdict(set)
        self._batcher = SwapBatcher(self._send_transaction)
        self._tasks = BackgroundTasks()
        self._read: asyncio.Task[None] | None = None
        self._read_interval_s = MIN_READ_INTERVAL_S
        self._was_slow = False
        self._watched_revision = 0
        self._is_view_corrupt = False
        self._watch_timeout: asyncio.Timeout | None = None

    async def follow_changes(self) -> None:
        """Watch the store until cancelled. A watch that lags behind a read or a swap is replaced."""
        while not self._is_view_corrupt:
            with suppress(UnavailableError, TimeoutError):
                await self.refresh_view()
                self._watched_revision = get_newest_revision(self._confirmed)
                watch = self._store.watch_changes(self._watched_revision)
                try:
                    async with asyncio.timeout(None) as self._watch_timeout, aclosing(watch):
                        async for changes in watch:
                            self._watched_revision = get_newest_revision(changes)
                            self._watch_timeout.reschedule(None)
                            self._record_changes(changes, await self.control_reader.read_control(changes))
                finally:
                    self._watch_timeout = None
            await asyncio.sleep(RETRY_INTERVAL_S)
        raise JoulefedError(CORRUPT_VIEW_MESSAGE)

    @contextmanager
    def subscribe_event(self, event: asyncio.Event, *keys: str) -> Iterator[None]:
        """Set `event` whenever one of `keys` changes."""
        for key in keys:
            self._subscribers[key].add(event)
        try:
            yield
        finally:
            for key in keys:
                self._subscribers[key].discard(event)

    async def wait_for_change(self, view: View, *keys: str, timeout_s: float = math.inf) -> None:
        """Return when one of `keys` has changed since `view`, or after `timeout_s`."""
        if view.select_revisions(*keys) == self.view.select_revisions(*keys):
            with self.subscribe_event(changed := asyncio.Event(), *keys):
                await wait_for_event(changed, timeout_s)

    async def read_view(self, since_s: float | None = None) -> View:
        """Return a view from a read or swap that started after `since_s` (default: now).

        Concurrent callers share reads, so a wake storm does not multiply the load on the store. They wait
        through an etcd election, because an error would only send their clients to another replica.
        """
        since_s = time.monotonic() if since_s is None else since_s
        while self.current_at_s <= since_s:
            if self._read is None or self._read.done():
                self._read = self._tasks.start_task(self._read_after_interval())
            try:
                await asyncio.shield(self._read)
            except MetadataUnavailableError:
                if time.monotonic() > self.failing_since_s + MAX_ELECTION_S:
                    raise
                await asyncio.sleep(RETRY_INTERVAL_S)
        return self.view

    async def refresh_view(self) -> None:
        """Read the view at once, without waiting to share the read."""
        base, known = self._confirmed, self._snapshot
        with self._track_operation():
            snapshot = base | await self._store.read_snapshot(get_newest_revision(base))
            self._confirm_snapshot(snapshot, known, await self.control_reader.read_control(snapshot))

    async def swap_values(
        self, expected: Mapping[str, int], values: Mapping[str, msgspec.Struct]
    ) -> View | None:
        """Return the view right after the swap, or None if a revision differs from `expected`."""
        encoded = {key: encode_stored(self._prepare_value(value)) for key, value in values.items()}
        return await self._batcher.swap_values(expected, encoded)

    async def send_heartbeat(self) -> None:
        await self._batcher.swap_values({}, self.build_liveness_record())

    def request_heartbeats(self) -> None:
        """Note that a client needs the owners, so that a dead one is replaced soon between rounds too."""
        self.owners_needed_at_s = time.monotonic()
        self.heartbeats_needed.set()

    def _prepare_value(self, value: msgspec.Struct) -> msgspec.Struct:
        if isinstance(value, Control):
            return remove_paged_entries(value)
        if isinstance(value, RoundEntry):
            return replace(value, written_at_s=self.clock.get_time(), written_unix_s=time.time())
        return value

    async def _read_after_interval(self) -> None:
        await asyncio.sleep(max(self.current_at_s + self._read_interval_s - time.monotonic(), 0.0))
        started_at_s = time.monotonic()
        await self.refresh_view()
        interval_s = READ_INTERVAL_FACTOR * (time.monotonic() - started_at_s)
        self._read_interval_s = min(max(interval_s, MIN_READ_INTERVAL_S), MAX_READ_INTERVAL_S)

    async def _send_transaction(
        self, expected: dict[str, int], values: dict[str, bytes]
    ) -> tuple[bool, View]:
        base, values = self._confirmed, values and values | self.build_liveness_record()
        known = self._snapshot
        with self._track_operation():
            result = await self._store.compare_and_swap(expected, values, get_newest_revision(base))
            snapshot = base | result.snapshot
            control = await self.control_reader.read_control(snapshot)
            self._confirm_snapshot(snapshot, known, control)
        return result.succeeded, parse_view(_omit_liveness_records(snapshot), self.view, control)

    @contextmanager
    def _track_operation(self) -> Iterator[None]:
        started_at_s = time.monotonic()
        try:
            yield
        except UnavailableError as error:
            self.failing_since_s = min(self.failing_since_s, started_at_s)
            raise MetadataUnavailableError(str(error)) from error
        is_slow = time.monotonic() - started_at_s > MIN_OUTAGE_S
        if self.failing_since_s < math.inf or (is_slow and not self._was_slow):
            self.recovered_at_s = time.monotonic()
        self.failing_since_s, self._was_slow = math.inf, is_slow
        self.current_at_s = max(self.current_at_s, started_at_s)

    def _confirm_snapshot(self, snapshot: Snapshot, known: Snapshot, control: Control | None) -> None:
        """`known` has the entries of both sources from before the read or swap that returned `snapshot`."""
        revision, timeout = get_newest_revision(snapshot), self._watch_timeout
        self._is_view_corrupt |= any(
            entry.revision >= get_revision(snapshot, key) and entry != snapshot.get(key)
            for key, entry in known.items()
        )
        if self._is_view_corrupt:
            if timeout and not timeout.expired():
                timeout.reschedule(0.0)
            raise UnavailableError(CORRUPT_VIEW_MESSAGE)
        if revision > get_newest_revision(self._confirmed):
            self._confirmed = snapshot
            self._record_changes(snapshot, control)
        if revision > self._watched_revision and timeout and timeout.when() is None:
            timeout.reschedule(asyncio.get_running_loop().time() + MAX_WATCH_LAG_S)

    def _record_changes(self, entries: Snapshot, control: Control | None) -> None:
        """Adopt those of `entries` that the other source has not delivered first. `control` is theirs."""
        known, time_s = self._snapshot, time.monotonic()
        changes = {key: entry for key, entry in entries.items() if entry.revision > get_revision(known, key)}
        self._snapshot = known | changes
        if changed_keys := _omit_liveness_records(changes):
            new_control = control if CONTROL_KEY in changes else None
            self.view = parse_view(_omit_liveness_records(self._snapshot), self.view, new_control)
            self.view_changed.set()
            self.view_changed = asyncio.Event()
        for key in changed_keys:
            for event in self._subscribers[key]:
                event.set()
        if ROUND_KEY in changes:
            self.clock.synchronize_with(self.view.round, time_s - self.current_at_s)
        elif self.clock.is_estimated and LEADER_TIME_KEY in changes.keys() - self.build_liveness_record():
            self.clock.follow_leader(changes[LEADER_TIME_KEY].value, time_s - self.current_at_s)
        self.liveness.record_changes(changes, self.view, time_s)


def _omit_liveness_records(snapshot: Snapshot) -> Snapshot:
    return {key: entry for key, entry in snapshot.items() if not key.startswith(LIVENESS_KEY_PREFIX)}
