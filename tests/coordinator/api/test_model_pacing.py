from functools import partial
from types import SimpleNamespace

import pytest

from joulefed.coordinator.api.gateway import model_pacing
from joulefed.coordinator.api.gateway.model_pacing import (
    MAX_UNDELIVERED_COUNT,
    MIN_REPLICA_BYTES_PER_S,
    ModelPacer,
    ModelTransfer,
)
from tests.support.waiting import wait_until


@pytest.fixture
async def link(monkeypatch):
    """100 transfers on a stopped clock. At the minimum rate, each takes one second."""
    link = SimpleNamespace(time_s=0.0, started=[], delivered=set())
    monkeypatch.setattr(model_pacing, "time", SimpleNamespace(monotonic=lambda: link.time_s))
    link.pacer = pacer = ModelPacer()
    pacer.owned_partition_count = 2
    for index in range(100):
        callbacks = partial(link.started.append, index), partial(link.delivered.__contains__, index)
        pacer.add_transfer("a", ModelTransfer(MIN_REPLICA_BYTES_PER_S / 2, *callbacks))
    assert len(link.started) == MAX_UNDELIVERED_COUNT
    return link


async def test_each_delivery_starts_one_transfer(link):
    link.delivered |= {1, 5}
    await wait_until(lambda: len(link.started) > MAX_UNDELIVERED_COUNT)
    assert link.started == list(range(MAX_UNDELIVERED_COUNT + 2))


async def test_gateway_with_many_transfers_does_not_delay_another(link):
    link.pacer.add_transfer("b", ModelTransfer(1, partial(link.started.append, "b"), lambda: False))
    link.delivered |= {1, 5}
    await wait_until(lambda: len(link.started) > MAX_UNDELIVERED_COUNT)
    assert link.started[MAX_UNDELIVERED_COUNT:] == [MAX_UNDELIVERED_COUNT, "b"]


async def test_transfers_start_at_the_minimum_rate_without_any_delivery(link):
    link.time_s = 20.5
    await wait_until(lambda: len(link.started) > MAX_UNDELIVERED_COUNT)
    assert link.started == list(range(MAX_UNDELIVERED_COUNT + 20))
