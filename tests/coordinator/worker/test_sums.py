"""A leader and owners in one process, with requests that pass through their encodings."""

import asyncio
import math
from collections import Counter
from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.formats import AcceptedBatch, Segment
from joulefed.coordinator.log.records import Head, encode_stored, get_head_key
from joulefed.coordinator.log.summing import RoundSummer
from joulefed.coordinator.worker import sums, sums_collector
from joulefed.coordinator.worker.sums import SumsService
from joulefed.coordinator.worker.sums_collector import SumsCollector
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.deployment.placement import place_replicas
from joulefed.errors import UnavailableError
from joulefed.learning.aggregation import Update, build_batch
from joulefed.protocol.endpoints import PARTITION_CORRECTION, PARTITION_SHARES, PARTITION_SUMS
from joulefed.protocol.membership import ReplicaAddress
from joulefed.protocol.messages import Receipt
from joulefed.protocol.settings import ModelLayout
from joulefed.storage.blobs import compute_digest
from joulefed.storage.refs import BlobKind, BlobRef
from tests.support.waiting import wait_until

LAYOUT = ModelLayout(16, 256)
PARTITION_COUNT = 12
FARM_COUNT = 6  # Per partition, each with a dense batch in a segment of its own.
HEAVY_PARTITION = 1
LAYOUTS = {0: LAYOUT}


class Cluster:
    """Replicas a, b and c with two processes each. Farm 0 of HEAVY_PARTITION exceeds its share."""

    def __init__(self, tracker):
        self.tracker = tracker
        self.blobs = {}
        self.segments = [self._write_log(partition) for partition in range(PARTITION_COUNT)]
        self.summers = {}  # By replica and partition.
        self.services = {}
        self.leader_reads = []
        self.requests = []  # Each is (sender, receiver, endpoint, partition).
        self.intercept_request = lambda *_: asyncio.sleep(0)
        for name in "abc":
            for process in range(2):
                workers = {
                    partition: SimpleNamespace(get_summer=partial(self.summers.get, (name, partition)))
                    for partition in range(process, PARTITION_COUNT, 2)
                }
                self.services[name, process] = SumsService(
                    workers, LAYOUTS.get, partial(self._call_owner, name)
                )

    def _write_log(self, partition):
        refs = [None]
        for farm in range(FARM_COUNT):
            is_heavy = (partition, farm) == (HEAVY_PARTITION, 0)
            delta = np.full((LAYOUT.block_count, LAYOUT.block_size), 4 if is_heavy else 1, np.float32)
            update = Update(
                np.arange(LAYOUT.block_count, dtype=np.uint32), delta, 1000.0 if is_heavy else 1.0
            )
            accepted = AcceptedBatch(
                Receipt(1, farm, b""), farm, [farm], build_batch(1, 0, {"s": update}), farm
            )
            data = encode_stored(Segment(round_id=1, previous=refs[-1], now_s=0.0, batches=(accepted,)))
            refs.append(BlobRef(partition, BlobKind.SEGMENT, 1, compute_digest(data)))
            self.blobs[refs[-1]] = data
        return refs[1:]

    async def read_blob(self, ref):
        return self.blobs[ref]

    async def take_over(self, name, partition, read_blob=None):
        summer = self.summers[name, partition] = RoundSummer(read_blob or self.read_blob, LAYOUTS)
        for ref in self.segments[partition]:
            summer.add_segment(ref)
        await self.tracker.swap_values({}, {get_head_key(partition): Head(owner=name)})

    async def _call_owner(self, sender, partition, endpoint, query, timeout_s):
        receiver = self.tracker.view.heads[partition].owner
        self.requests.append((sender, receiver, endpoint, partition))
        await self.intercept_request(receiver, endpoint)
        service = self.services[receiver, partition % 2]
        query = msgspec.json.decode(msgspec.json.encode(query), type=endpoint.parameters_type)
        if endpoint is PARTITION_SHARES:
            return msgspec.msgpack.encode(await service.report_shares(partition, query))
        if endpoint is PARTITION_SUMS:
            return (await service.merge_sums(query)).to_bytes()
        return (await service.compute_correction(partition, query)).to_bytes()

    async def read_as_leader(self, ref):
        self.leader_reads.append(ref)
        return self.blobs[ref]

    async def check_collection(self, read_blob=None):
        collector = SumsCollector(self.tracker, self.services["a", 0], read_blob or self.read_as_leader, 0)
        total = await collector.collect_sums([refs[-1] for refs in self.segments], 72)
        # The heavy farm has a third of the weight, and the 71 others have the rest.
        np.testing.assert_allclose(total.weights, 71 * 1.5)
        np.testing.assert_allclose(total.compute_mean(), 4 / 3 + 2 / 3)

    def count_requests(self, endpoint):
        return Counter((sender, receiver) for sender, receiver, item, _ in self.requests if item is endpoint)


@pytest.fixture
async def cluster(store):
    tracker = ViewTracker(store, await store.read_snapshot(), 1.0)
    await tracker.swap_values({}, {"control": replace(tracker.view.control, partition_count=PARTITION_COUNT)})
    cluster = Cluster(ViewTracker(store, await store.read_snapshot(), 1.0))
    for partition in range(PARTITION_COUNT):
        await cluster.take_over("abc"[partition % 3], partition)
    for summer in cluster.summers.values():  # On a busy machine, one that is still summing can seem stuck.
        assert await summer.wait_until_summed()
    return cluster


async def wait_forever(*_):
    await asyncio.Future()


async def test_each_machine_sends_one_array_and_the_leader_reads_no_log(cluster):
    await cluster.check_collection()

    assert cluster.leader_reads == []
    assert cluster.count_requests(PARTITION_SUMS) == dict.fromkeys(
        map(tuple, ["aa", "ab", "ac", "bb", "cc"]), 1
    )


async def test_correction_reads_only_the_segments_of_the_heavy_farm(cluster):
    read_refs = []

    async def read_blob(ref):
        read_refs.append(ref)
        return cluster.blobs[ref]

    await cluster.take_over("b", HEAVY_PARTITION, read_blob)
    await cluster.check_collection()

    assert read_refs[FARM_COUNT:] == cluster.segments[HEAVY_PARTITION][:1]


async def test_owner_that_makes_progress_is_waited_for(cluster, monkeypatch):
    monkeypatch.setattr(sums, "LONG_POLL_TIMEOUT_S", 0.01)
    summer = RoundSummer(wait_forever, LAYOUTS)
    summer.add_segment(cluster.segments[2][-1])
    cluster.summers["c", 2] = summer

    async def advance_summer(receiver, endpoint):
        summer.summed_batch_count += 1
        if summer.summed_batch_count == 30:
            summer.cancel_summing()
            await cluster.take_over("b", 2)

    cluster.intercept_request = advance_summer
    await cluster.check_collection(wait_forever)

    assert summer.summed_batch_count >= 30


@pytest.mark.parametrize("failing_endpoint", [PARTITION_SHARES, PARTITION_SUMS, PARTITION_CORRECTION])
async def test_leader_reads_only_the_logs_of_an_owner_that_fails(cluster, failing_endpoint):
    async def fail_request(receiver, endpoint):
        if receiver == "b" and endpoint is failing_endpoint:
            raise UnavailableError("no response")

    cluster.intercept_request = fail_request
    await cluster.check_collection()

    expected = {HEAVY_PARTITION} if failing_endpoint is PARTITION_CORRECTION else {1, 4, 7, 10}
    assert {ref.partition for ref in cluster.leader_reads} == expected


async def test_log_replaces_an_owner_that_is_behind_or_stuck(cluster, monkeypatch):
    monkeypatch.setattr(sums, "LONG_POLL_TIMEOUT_S", 0.01)
    cluster.summers["b", 4].segments.pop()
    await cluster.take_over("c", 5, wait_forever)

    await cluster.check_collection()

    assert {ref.partition for ref in cluster.leader_reads} == {4, 5}
    cluster.summers["c", 5].cancel_summing()


@pytest.mark.parametrize("lost_endpoint", [PARTITION_SHARES, PARTITION_SUMS])
async def test_successors_sum_a_dead_machine_and_no_other_sums_are_sent_again(cluster, lost_endpoint):
    async def drop_request(receiver, endpoint):
        if receiver == "c" and endpoint is lost_endpoint:
            await wait_forever()

    cluster.intercept_request = drop_request
    collection = asyncio.create_task(cluster.check_collection(wait_forever))
    await wait_until(lambda: cluster.count_requests(lost_endpoint)["a", "c"])
    for partition in range(2, PARTITION_COUNT, 3):
        await cluster.take_over("a", partition)
    await collection

    assert cluster.count_requests(PARTITION_SHARES)["a", "b"] == 4
    assert cluster.count_requests(PARTITION_SUMS)["a", "b"] == 1


async def test_summing_resumes_after_a_failed_read_and_adds_no_batch_twice(cluster):
    failing_refs = {cluster.segments[0][-1]}

    async def read_blob(ref):
        if ref in failing_refs:
            raise UnavailableError("no copy")
        return cluster.blobs[ref]

    await cluster.take_over("a", 0, read_blob)
    summer = cluster.summers["a", 0]
    with pytest.raises(UnavailableError):
        await summer.wait_until_summed()
    failing_refs.clear()

    assert await summer.wait_until_summed()
    assert (summer.get_total(0).weights == FARM_COUNT).all()


async def test_lost_group_is_waited_for_until_the_deadline_and_never_left_out(cluster, monkeypatch):
    now_s = 0.0
    lost_until_s = math.inf

    async def fail_while_lost(*_):
        nonlocal now_s
        now_s += 1.0
        if now_s < lost_until_s:
            raise UnavailableError("no replica answers")

    async def read_blob(ref):
        await fail_while_lost()
        return cluster.blobs[ref]

    monkeypatch.setattr(sums_collector, "GROUP_RETRY_INTERVAL_S", 0.0)
    monkeypatch.setattr(cluster.tracker.clock, "get_time", lambda: now_s)
    cluster.intercept_request = fail_while_lost
    replicas = [ReplicaAddress(name, name, 1) for name in "abcdef"]
    view = replace(cluster.tracker.view, membership=place_replicas(replicas, PARTITION_COUNT))
    collector = SumsCollector(cluster.tracker, cluster.services["a", 0], read_blob, 0)
    segments = [refs[-1] for refs in cluster.segments]

    assert await collector.collect_until_deadline(view, segments, 72) is None
    assert now_s >= view.round.settings.deadline_s

    lost_until_s = now_s + sums_collector.MIN_GROUP_TIMEOUT_S / 2  # A new leader starts after the deadline.
    total = await collector.collect_until_deadline(view, segments, 72)
    np.testing.assert_allclose(total.weights, 71 * 1.5)
