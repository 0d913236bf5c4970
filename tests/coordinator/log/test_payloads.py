"""A pilot's worker, with batches that outweigh its decisions."""

import pytest

from joulefed.coordinator.log.replay import replay_log
from joulefed.coordinator.state.partition import Partition
from joulefed.protocol.messages import Accepted, Expired, Retry
from joulefed.protocol.outcomes import RetryCause
from joulefed.storage.refs import PAYLOAD_KINDS
from tests.support.pilot_worker import BATCH_BYTES, MODEL, start_pilot
from tests.support.waiting import wait_until


@pytest.fixture
def cluster_options():
    return {"model": MODEL, "commit_interval_s": 0.02}


@pytest.fixture
async def pilot(running, start_task, monkeypatch):
    return await start_pilot(running, start_task, monkeypatch)


async def test_standby_reads_no_payload(pilot):
    async def read_blob(ref):
        assert ref.kind not in PAYLOAD_KINDS
        return await pilot.worker.blobs.read_blob(ref)

    accepted = await pilot.send_request(await pilot.open_round())
    newest = pilot.worker.tracker.view.heads[0].position.update_segment

    standby = await replay_log(read_blob, Partition(0), newest)

    assert set(standby.receipts.values()) == {accepted.receipt}
    assert len(await read_blob(newest)) < BATCH_BYTES / 100


async def test_disk_below_the_quota_keeps_all_decisions_and_receipts_and_the_newest_payloads(pilot):
    pilot.disk_bytes = 6 * BATCH_BYTES
    first_batch, first_receipt = await pilot.publish_round()
    for _ in range(7):
        await pilot.publish_round()

    await wait_until(lambda: pilot.list_round_ids("payload") == [7, 8])
    assert pilot.min_free_bytes > BATCH_BYTES
    assert {item.receipt for item in (await pilot.send_request(first_batch)).refusals} == {first_receipt}
    report = await pilot.audit_log()
    assert (report.violations, report.round_count, report.update_count) == ([], 8, 16)
    assert (report.oldest_recomputed_version, report.recomputed_count, report.skipped_count) == (7, 2, 6)


@pytest.mark.parametrize(
    "cluster_options", [{"model": MODEL, "commit_interval_s": 0.02, "segment_quota_bytes": 1}]
)
async def test_every_tier_expires_under_the_smallest_quota(pilot):
    batches = [(await pilot.publish_round())[0] for _ in range(3)]

    await wait_until(lambda: pilot.list_round_ids("receipts") == [2, 3])
    assert (pilot.list_round_ids("payload"), pilot.list_round_ids("checkpoint")) == ([], [2, 3])
    assert await pilot.send_request(batches[0]) == Expired()
    report = await pilot.audit_log()
    assert (report.violations, report.round_count, report.skipped_count) == ([], 1, 1)


async def test_batch_that_would_fill_the_disk_is_retried_with_the_same_owner(pilot):
    batch, owner = await pilot.open_round(), pilot.worker.owner
    pilot.disk_bytes = BATCH_BYTES

    reply = await pilot.send_request(batch)
    assert isinstance(reply, Retry) and reply.cause is RetryCause.OVERLOADED
    assert pilot.list_round_ids("payload") == []

    pilot.disk_bytes = 10 * BATCH_BYTES
    assert isinstance(await pilot.send_request(batch), Accepted)
    assert pilot.worker.owner is owner
    await wait_until(lambda: pilot.worker.tracker.view.round.version == 1)
    assert (await pilot.audit_log()).violations == []
