"""Takeover and retention on three real replicas."""

import asyncio
import signal
from contextlib import suppress

import numpy as np
import pytest

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.log.records import parse_view
from joulefed.errors import UnavailableError
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.messages import Accepted, Expired
from joulefed.protocol.outcomes import RefusalReason, RoundPhase
from joulefed.storage.factory import open_metadata_store
from tests.support.live_cluster import (
    connect_gateway,
    create_cluster,
    prepare_batch,
    publish_round,
    wait_for_phase,
)


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, partition_count=3, segment_quota_bytes=1) as local_cluster:
        local_cluster.start()
        yield local_cluster


async def test_frozen_owner_is_replaced_and_gets_its_partition_back(cluster, monkeypatch):
    async with OperatorClient(cluster.client_config, timeout_s=60) as operator:
        await operator.wait_until_ready(120)
        async with await connect_gateway(cluster) as gateway:
            first_batch, first_ack = await publish_round(operator, gateway)
            batch = await prepare_batch(operator, gateway)
            owner = (await operator.get_status(False)).owners[compute_partition("farm", 3)]
            cluster.signal_replica(owner, signal.SIGSTOP)

            assert isinstance(await gateway.send_request(batch), Accepted)
            await wait_for_phase(gateway, RoundPhase.PUBLISHED)
            refusals = (await gateway.send_request(first_batch)).refusals
            assert {(item.reason, item.receipt) for item in refusals} == {
                (RefusalReason.DUPLICATE, first_ack.receipt)
            }

            cluster.signal_replica(owner, signal.SIGCONT)
            while len(set((await operator.get_status(False)).owners)) < 3:
                await asyncio.sleep(0.2)
            for _ in range(3):
                await publish_round(operator, gateway)
            assert await gateway.send_request(first_batch) == Expired()

        version, weights = await operator.fetch_model()
        initial = (await operator.fetch_model(0))[1]
        assert version == 5
        np.testing.assert_allclose((weights - initial)[:2], 5 * 0.25)
    report = await audit_cluster(cluster.client_config)
    assert report.violations == []
    assert report.round_count >= 1
    monkeypatch.setattr("joulefed.audit.auditor.MIN_PARALLEL_CHECK_IN_COUNT", 0)
    parallel_report = await audit_cluster(cluster.client_config, round_limit=1)
    assert (parallel_report.round_count, parallel_report.violations) == (1, [])


async def test_leader_that_dies_between_rounds_is_replaced_without_any_request(cluster):
    """The test reads etcd directly, since a request to a worker would ask the owners for heartbeats."""
    store = open_metadata_store(cluster.replica_configs["replica-3"])

    async def wait_for_view(predicate):
        async with asyncio.timeout(60):
            while True:
                with suppress(UnavailableError, KeyError):
                    if predicate(parse_view(await store.read_snapshot())):
                        return
                await asyncio.sleep(0.2)

    await wait_for_view(lambda view: [head.owner for head in view.heads] == list(cluster.replica_configs))
    await asyncio.to_thread(cluster.kill_replica, "replica-1")
    await wait_for_view(lambda view: view.heads[0].owner != "replica-1")
    await store.close()
