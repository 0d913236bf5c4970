"""A worker process's heartbeats and heartbeat requests. `state/takeover.py` describes the protocol.

The event loop sends them. It can be busy for seconds, as with a large checkpoint, and its swap can be lost in
an etcd election. Neither is a reason for a takeover, so a thread then sends the heartbeats instead.
"""

import asyncio
import math
import random
import threading
import time
from collections.abc import Sequence

from joulefed.config import ReplicaConfig
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, Stored
from joulefed.coordinator.state.rounds import get_announcement_time
from joulefed.coordinator.state.takeover import FETCH_PERIOD_S, HEARTBEAT_REQUEST_KEY, build_liveness_record
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.coordinator.worker.views import RETRY_INTERVAL_S, ViewTracker
from joulefed.errors import UnavailableError
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.runtime.timeouts import wait_for_event
from joulefed.storage.etcd_store import EtcdStore
from joulefed.storage.factory import list_etcd_urls, open_metadata_store

# Multiples of the failover timeout.
HEARTBEAT_FACTOR = 0.3  # Above the longest default `commit_interval_s`, so that commits replace heartbeats.
VIEW_AGE_FACTOR = 0.4  # During a round. It bounds the error of the cluster clock.
THREAD_INTERVAL_FACTOR = 0.125
STUCK_FACTOR = 4.0  # A partition or an event loop that makes no progress for this long is not merely busy.
OPENING_LEAD_FACTOR = 2.0  # Enough to replace a dead leader before it must open a round.

IDLE_REQUEST_INTERVAL_S = 8.0
MAX_IDLE_VIEW_AGE_S = 9.5  # The alerts expect less than 10 s.


class HeartbeatSender:
    def __init__(self, config: ReplicaConfig, tracker: ViewTracker, workers: Sequence[Worker]) -> None:
        self._config = config
        self._tracker = tracker
        self._workers = workers
        self._timeout_s = config.failover_timeout_s
        self._loop_busy_since_s = math.inf
        tracker.build_liveness_record = self._build_timed_record

    async def send_heartbeats(self) -> None:
        """Run until cancelled. A process that has nothing to write reads, which tests its watch."""
        tracker = self._tracker
        threading.Thread(
            target=asyncio.run, args=[self._run_thread(asyncio.get_running_loop())], daemon=True
        ).start()
        with tracker.subscribe_event(
            tracker.heartbeats_needed, ROUND_KEY, CONTROL_KEY, HEARTBEAT_REQUEST_KEY
        ):
            while True:
                try:
                    await self._run_step()
                except UnavailableError:
                    await asyncio.sleep(RETRY_INTERVAL_S)

    async def _run_step(self) -> None:
        tracker, view, time_s = self._tracker, self._tracker.view, time.monotonic()
        max_age_s = MAX_IDLE_VIEW_AGE_S if view.round.has_ended else VIEW_AGE_FACTOR * self._timeout_s
        if (request_s := self._schedule_request(time_s)) <= time_s:
            expected = view.select_revisions(HEARTBEAT_REQUEST_KEY)
            await tracker.swap_values(expected, {HEARTBEAT_REQUEST_KEY: Stored()})
        elif (heartbeat_s := self._schedule_heartbeat()) <= time_s:
            await tracker.send_heartbeat()
        elif (read_s := tracker.current_at_s + max_age_s) <= time_s:
            await tracker.read_view(time_s - max_age_s)
        else:
            tracker.heartbeats_needed.clear()
            await wait_for_event(tracker.heartbeats_needed, min(request_s, heartbeat_s, read_s) - time_s)

    def _schedule_request(self, time_s: float) -> float:
        """Between rounds: rarely, except for fetches, before the announcement, and while a client waits."""
        tracker, view = self._tracker, self._tracker.view
        if not view.round.has_ended or not self._has_standbys():
            return math.inf
        requested_at_s = tracker.liveness.requested_at_s
        due_s = requested_at_s + IDLE_REQUEST_INTERVAL_S
        if tracker.owners_needed_at_s > requested_at_s + self._timeout_s:
            due_s = tracker.owners_needed_at_s
        if requested_at_s < tracker.liveness.round_changed_at_s + FETCH_PERIOD_S / tracker.clock.time_scale:
            due_s = requested_at_s
        if not view.is_suspended:
            delay_s = (get_announcement_time(view) - tracker.clock.get_time()) / tracker.clock.time_scale
            due_s = min(due_s, time_s + delay_s - OPENING_LEAD_FACTOR * self._timeout_s)
        # With jitter, one process sends the request, and the others see it before their own is due.
        return max(due_s, requested_at_s + self._timeout_s) + random.uniform(0.0, 0.1 * self._timeout_s)

    def _schedule_heartbeat(self) -> float:
        silent_since_s = self._tracker.liveness.silent_since_s
        since_s = min((silent_since_s[index] for index in self._list_served_partitions()), default=math.inf)
        return since_s + HEARTBEAT_FACTOR * self._timeout_s

    def _has_standbys(self) -> bool:
        return len(self._workers[0].membership.members) > 1

    def _list_served_partitions(self) -> list[int]:
        stuck_before_s = time.monotonic() - STUCK_FACTOR * self._timeout_s
        if self._loop_busy_since_s < stuck_before_s or not self._has_standbys():
            return []
        owners = {worker.index: worker.owner for worker in self._workers}
        return [index for index, owner in owners.items() if owner and owner.busy_since_s >= stuck_before_s]

    def _build_record(self) -> dict[str, bytes]:
        partitions = self._list_served_partitions()
        return (
            build_liveness_record(self._config.name, self._workers[0].index, partitions) if partitions else {}
        )

    def _build_timed_record(self) -> dict[str, bytes]:
        is_leader = 0 in self._list_served_partitions()
        return self._build_record() | (self._tracker.clock.build_time_record() if is_leader else {})

    async def _run_thread(self, main_loop: asyncio.AbstractEventLoop) -> None:
        """Writes overlap, because one that an election drops ends only at its timeout.

        A slow etcd makes every process send them, so they must not add the reads of a swap.
        """
        writes, interval_s = BackgroundTasks(), THREAD_INTERVAL_FACTOR * self._timeout_s
        store = open_metadata_store(self._config)
        while not main_loop.is_closed():
            time_s, is_loop_busy = time.monotonic(), self._loop_busy_since_s < math.inf
            if not is_loop_busy:
                self._loop_busy_since_s = time_s
                main_loop.call_soon_threadsafe(self._record_loop_iteration)
            is_overdue = is_loop_busy or self._schedule_heartbeat() + interval_s / 2 < time_s
            if is_overdue and (record := self._build_record()):
                if isinstance(store, EtcdStore):
                    store.set_urls(list_etcd_urls(self._config, self._workers[0].cluster_membership))
                writes.start_task(store.write_unconfirmed(record))
            is_idle = not is_overdue and self._schedule_heartbeat() == math.inf
            await asyncio.sleep(2 * interval_s if is_idle else interval_s)
        await store.close()

    def _record_loop_iteration(self) -> None:
        time_s = time.monotonic()
        self._tracker.loop_lag.record_lag(time_s - self._loop_busy_since_s, time_s)
        self._loop_busy_since_s = math.inf
