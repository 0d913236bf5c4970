import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.records import encode_stored
from joulefed.coordinator.worker.bootstrap import load_first_snapshot
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.runtime.http import create_session
from joulefed.storage.factory import open_metadata_store
from joulefed.storage.replication import ReplicatedBlobStore
from joulefed.storage.sqlite_store import SqliteStore
from joulefed.tls import create_client_context
from tests.support.live_cluster import create_cluster
from tests.support.memory_log import MemoryLog
from tests.support.waiting import wait_until


@pytest.fixture
def cluster_options():
    return {}


@pytest.fixture
async def running(tmp_path, cluster_options):
    """A worker that owns its partition, its task, and its metadata store."""
    options = {"replica_count": 1, "partition_count": 1, **cluster_options}
    with await asyncio.to_thread(create_cluster, tmp_path, **options) as cluster:
        (config,) = cluster.replica_configs.values()
        async with create_session(create_client_context(config.tls)) as session:
            store, blobs = open_metadata_store(config), ReplicatedBlobStore(config, 0, session)
            tracker = ViewTracker(store, await load_first_snapshot(config, 0, store, blobs), 1.0)
            worker = Worker(config, 0, tracker, blobs, session)
            task = asyncio.create_task(worker.run_partition())
            try:
                await wait_until(lambda: worker.owner)
                yield worker, task, store
            finally:
                task.cancel()
                await asyncio.wait([task])
                await store.close()


@pytest.fixture
async def store(tmp_path):
    """A store with an ended round and a paused cluster. It records its calls."""
    sqlite_store, log = SqliteStore(tmp_path / "metadata.sqlite"), MemoryLog()
    values = {"round": log.entry, "control": replace(log.control, is_paused=True, partition_count=2)}
    await sqlite_store.compare_and_swap({}, {key: encode_stored(value) for key, value in values.items()})
    yield AsyncMock(wraps=sqlite_store, watch_changes=Mock(wraps=sqlite_store.watch_changes))
    await sqlite_store.close()


@pytest.fixture
async def start_task():
    """A function that runs a coroutine until the test ends."""
    tasks = []
    yield lambda coroutine: tasks.append(asyncio.create_task(coroutine))
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    assert all(task.cancelled() for task in tasks)
