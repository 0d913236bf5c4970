import asyncio

from joulefed.coordinator.log.records import get_head_key
from joulefed.coordinator.worker.bootstrap import load_first_snapshot
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.runtime.http import create_session
from joulefed.storage.factory import open_metadata_store
from joulefed.storage.replication import ReplicatedBlobStore
from joulefed.tls import create_client_context
from tests.support.live_cluster import create_cluster


async def wait_for_new_owner(worker):
    previous = worker.owner
    while worker.owner in (None, previous):
        await worker.tracker.view_changed.wait()


async def test_lost_ownership_leaves_no_cancellation_request(tmp_path):
    """With a pending request, Python 3.11.2 and aiohttp raise CancelledError, which ends the worker."""
    with await asyncio.to_thread(create_cluster, tmp_path, replica_count=1) as cluster:
        (config,) = cluster.replica_configs.values()
        async with create_session(create_client_context(config.tls)) as session:
            store, blobs = open_metadata_store(config), ReplicatedBlobStore(config, 0, session)
            tracker = ViewTracker(store, await load_first_snapshot(config, 0, store, blobs), 1.0)
            worker = Worker(config, 0, tracker, blobs, session)
            task = asyncio.create_task(worker.run_partition())
            try:
                await wait_for_new_owner(worker)
                await tracker.swap_values({}, {get_head_key(0): tracker.view.heads[0]})
                await wait_for_new_owner(worker)
                assert task.cancelling() == 0
            finally:
                task.cancel()
                await asyncio.wait([task])
                await store.close()
