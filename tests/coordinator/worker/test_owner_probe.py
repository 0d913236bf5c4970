"""The first standby of a silent owner, with a failover timeout that never ends."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from joulefed.coordinator.log.records import Head
from joulefed.coordinator.state import takeover
from joulefed.coordinator.worker import partition_worker
from joulefed.coordinator.worker.views import ViewTracker
from tests.support.live_cluster import create_cluster
from tests.support.waiting import wait_until

TIMEOUT_S = 1e6


@pytest.fixture
async def start_standby(tmp_path, store, start_task, monkeypatch):
    monkeypatch.setattr(partition_worker, "PROBE_FACTOR", 0.01 / TIMEOUT_S)
    for module in (partition_worker, takeover):
        monkeypatch.setattr(module, "UNREACHABLE_FACTOR", 0.02 / TIMEOUT_S)
    with create_cluster(tmp_path, partition_count=2, failover_timeout_s=TIMEOUT_S) as cluster:
        config = cluster.replica_configs["replica-3"]
    tracker = ViewTracker(store, await store.read_snapshot(), 1.0)
    await tracker.swap_values({}, {"partition/0": Head(owner="replica-1")})
    await tracker.swap_values({}, {"round": tracker.view.round})

    def start_worker(send_probe):
        start_task(
            partition_worker.Worker(
                config, 0, tracker, AsyncMock(), Mock(head=send_probe, request=Mock(side_effect=OSError))
            ).run_partition()
        )
        return tracker

    return start_worker


@pytest.mark.parametrize(
    "send_probe", [AsyncMock(side_effect=ConnectionRefusedError), lambda _: asyncio.Future()]
)
async def test_owner_whose_supervisor_does_not_respond_is_replaced(start_standby, send_probe):
    tracker = start_standby(send_probe)
    await wait_until(lambda: tracker.view.heads[0].owner == "replica-3")


async def test_owner_whose_supervisor_responds_keeps_its_partition(start_standby):
    tracker = start_standby(send_probe := AsyncMock(return_value=Mock()))
    await wait_until(lambda: send_probe.await_count > 5)
    assert tracker.view.heads[0].owner == "replica-1"
