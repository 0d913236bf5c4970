"""A worker that has started with a wrong wall clock adopts the leader's time."""

import time

import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY, encode_stored
from joulefed.coordinator.worker.cluster_clock import ClusterClock
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.storage.sqlite_store import SqliteStore
from tests.support.memory_log import MemoryLog


@pytest.mark.parametrize("skew_s", [3600.0, -3600.0])
async def test_new_worker_follows_the_leader_before_the_round_changes(tmp_path, skew_s):
    log, leader_clock, store = MemoryLog(), ClusterClock(), SqliteStore(tmp_path / "metadata.sqlite")
    leader_clock.synchronize_with(entry := replace(log.entry, written_unix_s=time.time() - 300))
    skewed_entry = replace(entry, written_unix_s=entry.written_unix_s - skew_s)
    values = {ROUND_KEY: encode_stored(skewed_entry), CONTROL_KEY: encode_stored(log.control)}
    tracker = ViewTracker(store, (await store.compare_and_swap({}, values)).snapshot, 1.0)
    await tracker.refresh_view()
    assert abs(tracker.clock.get_time() - leader_clock.get_time()) > 200
    await store.compare_and_swap({}, leader_clock.build_time_record())
    await tracker.refresh_view()
    await store.close()
    assert tracker.clock.get_time() == pytest.approx(leader_clock.get_time(), abs=60)
