import asyncio
import random
import socket
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

import pytest

from joulefed.coordinator.api.gateway import link_pacing
from joulefed.coordinator.api.gateway.link_pacing import (
    MAX_QUEUED_COUNT,
    MIN_RATE_LIMITED_COUNT,
    LinkPacer,
    ModelTransfer,
    compute_min_fraction,
    has_queued_packets,
)
from joulefed.coordinator.api.gateway.link_rate import (
    PROBE_INTERVAL_S,
    QueueProbe,
    RateController,
    compute_max_rate,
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


async def test_newest_step_precedes_earlier_copies(link):
    for name, is_urgent in (("copy", False), ("step", True)):
        link.pacer.add_transfer(name, ModelTransfer(partial(link.started.append, name), bool, 0.0, is_urgent))
    link.sent |= set(range(100))
    await wait_until(lambda: len(link.started) == 102)
    assert link.started[-1] == "copy"


async def test_transfers_to_many_gateways_keep_to_the_rate_and_skip_closed_streams(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: time_s)
    monkeypatch.setattr(link_pacing, "time", clock)
    pacer, started, time_s = LinkPacer(), [], 1.0
    streams = [asyncio.Event() for _ in range(MIN_RATE_LIMITED_COUNT)]
    pacer.streams.update(streams)
    following = asyncio.create_task(pacer.follow_link(list, lambda: 1000.0))
    await asyncio.sleep(0)
    pacer.add_transfer("a", ModelTransfer(partial(started.append, "closed"), bool, 1e6, True, lambda: True))
    for index in range(30):
        pacer.add_transfer("a", ModelTransfer(partial(started.append, index), bool, 1000.0))
    await wait_until(lambda: started)
    assert started == [0]
    time_s = 2.0
    await wait_until(lambda: len(started) > 1)
    assert started == [0, 1]
    following.cancel()


@pytest.mark.parametrize(
    ("owners", "share"), [("abcabc", 1 / 2), ("aaaabb", 2 / 4), ("abaabb", 1 / 3), ("bbb", 1)]
)
def test_process_gets_the_share_of_the_link_that_its_partitions_have(owners, share):
    heads = [SimpleNamespace(owner=owner) for owner in owners]
    view = SimpleNamespace(heads=heads, round=SimpleNamespace(settings=SimpleNamespace(link_bps=8e6)))
    assert compute_max_rate(view, "a", [0, 1]) == pytest.approx(share * 0.9e6)


@pytest.mark.parametrize(("backlog_bytes", "fraction"), [(0.0, 0.005), (6e7, 0.01), (3e10, 0.02)])
def test_rate_can_fall_below_a_tenth_whatever_the_backlog(backlog_bytes, fraction):
    assert compute_min_fraction(backlog_bytes, 1e8) == pytest.approx(fraction)


def test_replies_start_slowly_after_uploads_have_filled_the_link():
    pacer = LinkPacer()
    pacer.record_full_link()
    assert pacer._controller.fraction == link_pacing.SLOW_START_FRACTION


async def test_probe_ignores_a_peer_that_is_down():
    probe = QueueProbe()
    with socket.create_server(("127.0.0.1", 0)) as first:
        with socket.create_server(("127.0.0.1", 0)) as second:
            peers = [second.getsockname(), first.getsockname()]
            await probe.measure_base_delays(peers)
        assert await probe.measure_queue_delay() >= 0
    assert await probe.measure_queue_delay() is None
    await probe.measure_base_delays(peers)
    assert not probe.has_peers


@pytest.mark.parametrize("buffer_s", [0.02, 0.5])
@pytest.mark.parametrize("lag_count", [0, 4])
@pytest.mark.parametrize("link_fraction", [0.05, 0.3, 0.8])
def test_rate_fills_a_link_that_is_slower_than_the_setting(link_fraction, lag_count, buffer_s):
    """A fluid model, in which half of each reply follows `lag_count` probes later, as in TCP's slow start."""
    controller = RateController()
    loads = [0.0] * lag_count
    delays_s = [0.0]
    for _ in range(600):
        loads.append(controller.fraction / link_fraction)
        excess_s = PROBE_INTERVAL_S * ((loads[-1] + loads[-1 - lag_count]) / 2 - 1)
        delays_s.append(min(max(delays_s[-1] + excess_s, 0.0), buffer_s))
        controller.record_delay(delays_s[-1], is_rate_limited=True, min_fraction=0.005)
    assert 0.8 < sum(loads[-200:]) / 200 < 1.1
    assert max(delays_s[-200:]) < 0.07


def test_jitter_without_a_queue_does_not_lower_the_rate():
    controller = RateController()
    generator = random.Random(0)
    fractions = []
    for _ in range(400):
        controller.record_delay(generator.expovariate(1 / 0.02), is_rate_limited=True, min_fraction=0.005)
        fractions.append(controller.fraction)
    assert sum(fractions) / len(fractions) > 0.9


def test_rate_does_not_grow_while_it_delays_nothing():
    controller = RateController()
    controller.fraction = 0.5
    controller.record_delay(0.0, is_rate_limited=False, min_fraction=0.005)
    assert controller.fraction == 0.5


async def test_gateway_that_reads_nothing_does_not_occupy_the_queue():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()):
        with server.accept()[0] as connection:
            connection.setblocking(False)
            with suppress(BlockingIOError):
                while True:
                    connection.send(bytes(2**16))
            await wait_until(lambda: not has_queued_packets(connection))
        assert not has_queued_packets(connection)
