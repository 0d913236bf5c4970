import asyncio

import pytest
from msgspec.structs import replace

from joulefed.audit.auditor import audit_log
from joulefed.coordinator.log import staging
from joulefed.coordinator.log.payloads import read_segment
from joulefed.coordinator.log.replay import replay_log
from joulefed.coordinator.log.staging import BatchStager
from joulefed.coordinator.state.partition import Partition
from joulefed.errors import UnavailableError
from joulefed.protocol.settings import MAX_PARAMETER_COUNT, ModelSettings
from joulefed.storage.backlog import Backlog
from joulefed.storage.blobs import compute_digest
from joulefed.storage.refs import BlobKind, BlobRef
from tests.support.memory_log import GATEWAY, build_segment, start_round
from tests.support.messages import build_constant_batch

BATCH = build_constant_batch(1, 0, "ab")


class MemoryBlobStore:
    def __init__(self, blobs, is_available=True):
        self._blobs = blobs
        self._is_available = is_available

    async def write_to_majority(self, kind, round_id, data, hedge_delay_s=0.0):
        if not self._is_available:
            raise UnavailableError("no majority")
        ref = BlobRef(0, kind, round_id, compute_digest(data))
        self._blobs[ref] = data
        return ref


@pytest.fixture
def log(monkeypatch):
    monkeypatch.setattr(staging, "MAX_INLINE_SUMS_BYTES", len(BATCH.sums) - 1)
    return start_round()


def build_update_segment(log):
    requests = [(GATEWAY, BATCH), (GATEWAY, build_constant_batch(1, 0, "c"))]
    return build_segment(log.partition, log.view, requests, log.now_s)[0]


async def test_staged_batch_is_stored_outside_its_segment_and_audited(log):
    stager, segment = BatchStager(log.partition, MemoryBlobStore(log.blobs)), build_update_segment(log)
    assert await stager.stage_batch(BATCH, log.view) == segment.batches[0].receipt.batch_digest
    stored = stager.build_stored_segment(segment, log.view)
    assert [accepted.batch is not None for accepted in stored.batches] == [False, True]

    ref = log.store_blob(BlobKind.SEGMENT, 1, stored)
    assert await read_segment(log.read_blob, ref) == segment
    log.partition.apply_segment(segment, ref)
    await log.end_round()
    report = await audit_log(log.read_blob, log.view)
    assert (report.update_count, report.violations) == (3, [])


async def test_standby_reads_each_segment_once_and_no_staged_batch(log):
    async def read_blob(ref):
        read_refs.append(ref)
        return log.blobs[ref]

    standby = await replay_log(log.read_blob, Partition(0), log.partition.position.newest)
    stager, segment = BatchStager(log.partition, MemoryBlobStore(log.blobs)), build_update_segment(log)
    await stager.stage_batch(BATCH, log.view)
    ref, read_refs = log.store_blob(BlobKind.SEGMENT, 1, stager.build_stored_segment(segment, log.view)), []
    log.partition.apply_segment(segment, ref)

    await replay_log(read_blob, standby, ref)

    assert read_refs == [ref]
    assert standby.receipts == log.partition.receipts
    assert standby.update_segments == [ref]


@pytest.mark.parametrize(("is_available", "epoch_revision"), [(False, 0), (True, 7)])
async def test_segment_keeps_the_sums_after_a_failed_write_or_a_new_epoch(log, is_available, epoch_revision):
    stager, segment = BatchStager(log.partition, MemoryBlobStore({}, is_available)), build_update_segment(log)
    await stager.stage_batch(BATCH, log.view)
    stored = stager.build_stored_segment(segment, replace(log.view, revisions={"epoch": epoch_revision}))
    assert stored.batches == segment.batches


async def test_staged_batches_of_the_largest_model_leave_backlog_for_a_segment(log):
    backlog, pending_kinds = Backlog("replica"), []

    class StalledBlobStore:
        async def write_to_majority(self, kind, round_id, data, hedge_delay_s=0.0):
            with backlog.admit_write(len(data)):
                pending_kinds.append(kind)
                await asyncio.Future()

    store, batch = StalledBlobStore(), replace(BATCH, sums=bytes(4 * MAX_PARAMETER_COUNT))
    stager = BatchStager(Partition(0), store)
    log.control = replace(log.control, model=ModelSettings(parameter_count=MAX_PARAMETER_COUNT))
    writes = [
        *(stager.stage_batch(batch, log.view) for _ in range(8)),
        store.write_to_majority(BlobKind.SEGMENT, 1, b""),
    ]
    tasks = [asyncio.create_task(write) for write in writes]
    await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    assert set(pending_kinds) == {BlobKind.BATCH, BlobKind.SEGMENT}


def test_each_job_permits_one_staged_batch(log):
    stager = BatchStager(log.partition, None)
    for batch in (replace(BATCH, sums=b"small"), replace(BATCH, round_id=2), build_constant_batch(1, 0, "z")):
        assert not stager.claim_batch(GATEWAY, batch, log.view)
    larger_than_model = replace(BATCH, sums=bytes(2**20))
    assert not stager.claim_batch(GATEWAY, larger_than_model, log.view)
    assert not stager.claim_batch(replace(GATEWAY, farm_id="other"), BATCH, log.view)
    assert [stager.claim_batch(GATEWAY, BATCH, log.view) for _ in range(2)] == [True, False]
