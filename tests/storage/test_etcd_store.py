"""The request timeout of `EtcdStore`, on a virtual clock."""

import asyncio
import json
import math
import ssl
from contextlib import aclosing, nullcontext
from types import SimpleNamespace

import pytest

from joulefed.errors import UnavailableError
from joulefed.storage import etcd_store
from tests.support.waiting import wait_until


@pytest.fixture
async def store():
    etcd = etcd_store.EtcdStore(["https://127.0.0.1"], ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    yield etcd
    await etcd.close()


@pytest.mark.parametrize(
    "latencies_s", [[math.inf] * 4, [0.2] * 20 + [math.inf] * 2, [math.inf, math.inf, 0.9]]
)
async def test_election_does_not_raise_the_timeout(monkeypatch, store, latencies_s):
    now_s, timeouts_s = 0.0, []

    async def send_request(session, url, timeout_s, *_, **__):
        nonlocal now_s
        timeouts_s.append(timeout_s)
        end_s = now_s + min(latency_s, timeout_s)
        await asyncio.sleep(0)
        now_s = max(now_s, end_s)
        if latency_s > timeout_s:
            raise UnavailableError("no response")
        return 200, b"{}"

    monkeypatch.setattr(etcd_store, "send_http_request", send_request)
    monkeypatch.setattr(etcd_store, "time", SimpleNamespace(monotonic=lambda: now_s))
    for latency_s in [*latencies_s, 0.0]:  # noqa: B007
        timeouts_s.clear()
        await asyncio.gather(*(store.read_snapshot() for _ in range(4)), return_exceptions=True)
        assert min(timeouts_s) == etcd_store.REQUEST_TIMEOUT_S


async def test_responses_that_arrive_after_the_timeout_raise_it(monkeypatch, store):
    clock, responses = SimpleNamespace(now_s=0.0), asyncio.Queue()
    monkeypatch.setattr(etcd_store, "send_http_request", lambda *_, **__: responses.get())
    monkeypatch.setattr(etcd_store, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    monkeypatch.setattr(etcd_store, "REQUEST_TIMEOUT_S", 0.01)
    for _ in range(2):
        with pytest.raises(UnavailableError, match=r"no response within 0\.01 s"):
            await store.read_snapshot()
        clock.now_s += 1.5
        responses.put_nowait((200, b"{}"))
        await wait_until(responses.empty)
    assert store.timeout_s == 3.0


async def test_event_of_a_new_term_fails_the_swap_that_the_election_dropped(monkeypatch, store):
    lines = asyncio.StreamReader()
    monkeypatch.setattr(etcd_store, "send_http_request", lambda *_, **__: asyncio.Future())
    monkeypatch.setattr(etcd_store, "REQUEST_TIMEOUT_S", etcd_store.MAX_REQUEST_TIMEOUT_S)
    monkeypatch.setattr(
        "aiohttp.ClientSession.post", lambda *_, **__: nullcontext(SimpleNamespace(content=lines))
    )

    async def deliver_event(raft_term):
        events = [{"kv": {"key": "YQ==", "mod_revision": "1"}}]
        result = {"header": {"raft_term": str(raft_term)}, "events": events}
        lines.feed_data(json.dumps({"result": result}).encode() + b"\n")
        await anext(watch)

    async with aclosing(store.watch_changes(0)) as watch:
        swap = asyncio.create_task(store.compare_and_swap({}, {"a": b""}))
        for _ in range(2):
            await deliver_event(2)
            assert not (await asyncio.wait([swap], timeout=2 * etcd_store.NEW_LEADER_TIMEOUT_S))[0]
        await deliver_event(3)
        with pytest.raises(UnavailableError, match="raft_term=3"):
            await swap
