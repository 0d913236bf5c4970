"""A partition that counts as large, and so writes a checkpoint only after some rounds."""

from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from joulefed.archive.reader import load_round
from joulefed.audit import auditor
from joulefed.coordinator.api.operator.queries import Queries
from joulefed.coordinator.log.formats import RoundSegments
from joulefed.coordinator.log.records import decode_stored
from joulefed.coordinator.log.replay import replay_log
from joulefed.coordinator.state import checkpoints
from joulefed.coordinator.state.partition import Partition
from joulefed.errors import InputError, UnavailableError
from joulefed.planner.ledger.checkpoint import encode_ledger
from joulefed.protocol import endpoints
from joulefed.protocol.messages import Accepted, Declare, LossSums, Scores
from joulefed.protocol.operator import LedgerQuery
from joulefed.protocol.outcomes import LabelPolicy
from joulefed.storage.refs import BlobKind
from tests.support.messages import GATEWAY_PROFILE
from tests.support.pilot_worker import MODEL, start_pilot
from tests.support.waiting import wait_until

OPTIONS = {"model": MODEL, "commit_interval_s": 0.02}


class LocalClient:
    """The part of `OperatorClient` that `load_round` uses."""

    def __init__(self, worker):
        queries = Queries(worker)
        self.handlers = {
            endpoints.ARCHIVED_ROUND: queries.find_round,
            endpoints.ROUND_LEDGER: queries.get_partition_ledger,
        }

    async def call_endpoint(self, endpoint, parameters):
        return await self.handlers[endpoint](parameters)


@pytest.fixture
def cluster_options():
    return OPTIONS


@pytest.fixture
async def pilot(running, start_task, monkeypatch):
    monkeypatch.setattr(checkpoints, "MIN_LARGE_SENSOR_COUNT", 0)
    return await start_pilot(running, start_task, monkeypatch)


async def publish_rounds(pilot, round_count):
    """Leave each checkpoint its idle time. Return the encoded ledger after each round, by round id."""
    ledgers = {}
    owner = pilot.worker.owner

    def is_checkpoint_due():
        arguments = (owner.partition, pilot.worker.tracker.view, owner.log.exceeds_quota)
        return checkpoints.schedule_idle_checkpoint(*arguments, 0.0) < float("inf")

    for _ in range(round_count):
        batch, _ = await pilot.publish_round()
        ledgers[batch.round_id] = encode_ledger(owner.partition.ledger)
        await wait_until(lambda: not is_checkpoint_due())
    return ledgers


async def load_ledger(pilot, round_id):
    loaded = await load_round(LocalClient(pilot.worker), round_id)
    assert loaded.is_final
    return encode_ledger(loaded.partitions[0].ledger)


async def test_every_round_is_explained_audited_and_replayed_without_a_checkpoint_of_its_own(pilot):
    ledgers = await publish_rounds(pilot, 9)
    batch, receipt = await pilot.publish_round()
    worker = pilot.worker
    owned = worker.owner.partition

    assert pilot.list_round_ids("checkpoint") == [1, 4, 8]  # The sensors are declared in round 1.
    assert {round_id: await load_ledger(pilot, round_id) for round_id in ledgers} == ledgers
    assert {item.receipt for item in (await pilot.send_request(batch)).refusals} == {receipt}
    report = await pilot.audit_log()
    assert (report.violations, report.round_count, report.recomputed_count) == ([], 10, 10)
    standby = await replay_log(worker.blobs.read_blob, Partition(0), owned.position.newest)
    assert (standby.position, standby.retained_rounds) == (owned.position, owned.retained_rounds)
    assert standby.build_checkpoint(None, 0) == owned.build_checkpoint(None, 0)


async def test_audit_reads_each_segment_once_although_its_tasks_replay_the_same_rounds(pilot, monkeypatch):
    monkeypatch.setattr(auditor, "PARTITION_ROUNDS_PER_TASK", 1)  # As with five or more partitions.
    monkeypatch.setattr(auditor, "CONCURRENT_ROUND_COUNT", 1)
    await publish_rounds(pilot, 9)
    read_blob = AsyncMock(side_effect=pilot.worker.blobs.read_blob)

    report = await auditor.audit_log(read_blob, pilot.worker.tracker.view)
    refs = [call.args[0] for call in read_blob.await_args_list if call.args[0].kind is BlobKind.SEGMENT]
    assert (report.violations, report.round_count, len(refs)) == ([], 9, len(set(refs)))


@pytest.mark.parametrize("cluster_options", [OPTIONS | {"retention_s": 1e-6}])
async def test_rounds_expire_by_age_only_up_to_a_checkpoint(pilot):
    ledgers = await publish_rounds(pilot, 7)

    await wait_until(lambda: pilot.list_round_ids("segment") == [4, 5, 6, 7])
    assert [await load_ledger(pilot, round_id) == ledgers[round_id] for round_id in (4, 5, 7)] == 3 * [True]
    with pytest.raises(InputError, match="oldest retained round is 4"):
        await load_ledger(pilot, 3)
    report = await pilot.audit_log()
    assert (report.violations, report.round_count) == ([], 3)


async def test_rounds_whose_checkpoint_has_expired_are_neither_explained_nor_audited(pilot):
    await publish_rounds(pilot, 5)
    worker = pilot.worker
    worker.tracker.view.heads[0] = replace(worker.tracker.view.heads[0], decision_round_id=2)

    with pytest.raises(InputError, match="oldest retained round is 4"):
        await load_ledger(pilot, 3)
    report = await pilot.audit_log()
    assert (report.violations, report.oldest_round_id) == ([], 5)


@pytest.mark.parametrize("cluster_options", [OPTIONS | {"segment_quota_bytes": 1}])
async def test_log_above_its_quota_keeps_two_rounds(pilot):
    await publish_rounds(pilot, 3)

    await wait_until(lambda: pilot.list_round_ids("segment") == [2, 3])
    assert pilot.list_round_ids("checkpoint")[-1] == 3


async def test_owner_carries_on_after_a_checkpoint_has_timed_out(pilot, monkeypatch):
    owner = pilot.worker.owner
    write_to_majority = pilot.worker.blobs.write_to_majority
    failed_round_ids = []

    async def write_unless_checkpoint(kind, round_id, *arguments):
        if kind is BlobKind.CHECKPOINT:
            failed_round_ids.append(round_id)
            raise UnavailableError("no majority stored the checkpoint")
        return await write_to_majority(kind, round_id, *arguments)

    monkeypatch.setattr(pilot.worker.blobs, "write_to_majority", write_unless_checkpoint)
    await pilot.publish_round()
    await wait_until(lambda: failed_round_ids)
    batch = await pilot.open_round()

    assert isinstance(await pilot.send_request(batch), Accepted)
    assert failed_round_ids == [1]
    assert pilot.worker.owner is owner


async def test_segments_for_a_read_only_client_have_no_losses_and_no_batches(pilot):
    scores = Scores(*2 * [LossSums(1, 0.5, 0.25, 0.7)])
    await pilot.send_request(Declare(1, 1, GATEWAY_PROFILE, LabelPolicy.RANDOMIZED, scores))
    assert pilot.worker.owner.partition.registry.find_gateway("farm", "g").entry.scores == scores
    await pilot.publish_round()

    data = await Queries(pilot.worker).get_partition_ledger(LedgerQuery(1, 0))

    segments = decode_stored(data, RoundSegments).segments
    assert {entry.scores for segment in segments for entry in segment.gateways} == {None}
    (stored,) = (item for segment in segments for item in segment.batches)
    assert (stored.batch, stored.receipt.batch_digest) == (None, b"")
    assert not any(segment.payload for segment in segments)
