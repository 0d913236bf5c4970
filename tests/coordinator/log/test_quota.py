import asyncio

import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.records import Head
from joulefed.coordinator.log.writer import LogWriter
from joulefed.storage.refs import BlobKind
from tests.support.memory_log import MemoryLog


@pytest.mark.parametrize(("child_size_bytes", "expected_round_id"), [(0, 0), (200, 2), (900, 4)])
async def test_parent_keeps_the_rounds_that_fit_the_whole_quota(running, child_size_bytes, expected_round_id):
    (worker, task, _), log = running, MemoryLog()
    task.cancel()
    await asyncio.wait([task])
    for _ in range(4):
        log.open_round()
        await log.end_round()
    log.open_round()
    config = replace(worker.config, partition_count=4, segment_quota_bytes=1000)
    worker.blobs.get_round_sizes = lambda kinds: dict.fromkeys(range(1, 6), 100 * (BlobKind.SEGMENT in kinds))
    child = Head(log_size_bytes=child_size_bytes) if child_size_bytes else Head()
    view = await worker.tracker.swap_values({}, {})
    writer = LogWriter(config, worker.tracker, worker.blobs, log.partition, view.revisions["partition/0"])
    await writer.commit_checkpoint(replace(view, heads=[view.heads[0], *3 * [child]]))
    (head,) = worker.tracker.view.heads
    assert head.get_floors().decisions == expected_round_id
    assert head.log_size_bytes == 100 * (6 - max(expected_round_id, 1))
