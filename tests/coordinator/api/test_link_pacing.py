import socket
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

import pytest

from joulefed.coordinator.api.gateway import link_pacing
from joulefed.coordinator.api.gateway.link_pacing import (
    MAX_QUEUED_COUNT,
    LinkPacer,
    ModelTransfer,
    has_queued_packets,
)
from tests.support.waiting import wait_until


@pytest.fixture
async def link(monkeypatch):
    """100 transfers to one gateway, whose packets stay queued until they are added to `sent`."""
    link = SimpleNamespace(started=[], sent=set(), pacer=LinkPacer(), time_s=0.0)
    monkeypatch.setattr(link_pacing, "time", SimpleNamespace(monotonic=lambda: link.time_s))
    for index in range(100):
        transfer = ModelTransfer(partial(link.started.append, index), lambda i=index: i not in link.sent)
        link.pacer.add_transfer("a", transfer)
    await wait_until(lambda: len(link.started) >= MAX_QUEUED_COUNT)
    return link


async def test_each_transfer_that_leaves_the_queue_starts_one_other(link):
    link.sent |= {1, 5}
    await wait_until(lambda: len(link.started) > MAX_QUEUED_COUNT)
    assert link.started == list(range(MAX_QUEUED_COUNT + 2))
    link.sent |= set(range(100))
    await wait_until(lambda: len(link.started) == 100)


async def test_packets_that_never_leave_do_not_stop_the_others(link):
    link.time_s = link_pacing.MAX_QUEUED_S
    await wait_until(lambda: len(link.started) > MAX_QUEUED_COUNT)
    assert link.started == list(range(2 * MAX_QUEUED_COUNT))


async def test_gateway_with_many_transfers_does_not_delay_another(link):
    link.pacer.add_transfer("b", ModelTransfer(partial(link.started.append, "b"), lambda: True))
    link.sent |= {1, 5}
    await wait_until(lambda: len(link.started) > MAX_QUEUED_COUNT)
    assert link.started[MAX_QUEUED_COUNT:] == [MAX_QUEUED_COUNT, "b"]


async def test_gateway_that_reads_nothing_does_not_occupy_the_queue():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()):
        with server.accept()[0] as connection:
            connection.setblocking(False)
            with suppress(BlockingIOError):
                while True:
                    connection.send(bytes(2**16))
            await wait_until(lambda: not has_queued_packets(connection))
        assert not has_queued_packets(connection)
