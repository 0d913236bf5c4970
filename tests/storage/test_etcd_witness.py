"""`EtcdStore` uses no response that a second member has not confirmed. The members are fakes."""

import asyncio
import itertools
import math
import ssl
from dataclasses import dataclass, field
from functools import partial
from types import SimpleNamespace

import msgspec
import pytest

from joulefed.errors import UnavailableError
from joulefed.protocol.membership import Member, Membership, ReplicaAddress
from joulefed.storage import etcd_store
from joulefed.storage.etcd_records import Header, KeyRange, Record, append_checksum, build_snapshot
from joulefed.storage.metadata import Entry

ADDRESSES = [ReplicaAddress(f"replica-{index}", "127.0.0.1", 10 * index) for index in (1, 2, 3)]
URLS = [address.etcd_client_url for address in ADDRESSES]


@dataclass
class FakeMember:
    values: list[bytes] = field(default_factory=lambda: [b"first"])  # Of the key `round`, one per revision.
    cluster_id: int = 1
    stale_read_count: int = 0
    membership: Membership | None = None  # It has revision 1.

    def answer_request(self, url, body):
        request = msgspec.json.decode(body)
        if url.endswith("range"):
            return 200, msgspec.json.encode(self.read_range(request))
        keys = self.read_range(request["failure"][0]["request_range"])
        return 200, msgspec.json.encode({"header": keys.header, "responses": [{"response_range": keys}]})

    def read_range(self, request):
        newest = len(self.values) - (self.stale_read_count > 0)
        self.stale_read_count -= 1
        if (revision := request.get("revision") or newest) > newest:
            raise UnavailableError("mvcc: required revision is a future revision")
        entries = [(b"members", 1, msgspec.msgpack.encode(self.membership))] if self.membership else []
        entries.append((b"round", revision, self.values[revision - 1]))
        records = [
            Record(key, key_revision, append_checksum(key, value))
            for key, key_revision, value in entries
            if key_revision >= request["min_mod_revision"]
        ]
        return KeyRange(Header(self.cluster_id, newest), records)


@pytest.fixture
def members(monkeypatch):
    members = [FakeMember() for _ in URLS]

    async def send_request(session, url, timeout_s, body, **_):
        return members[URLS.index(url.partition("/v3")[0])].answer_request(url, body)

    monkeypatch.setattr(etcd_store, "send_http_request", send_request)
    return members


@pytest.fixture
async def store():
    membership = Membership(partition_count=1, members=tuple(map(Member, ADDRESSES)))
    store = etcd_store.EtcdStore(URLS, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), membership)
    yield store
    await store.close()


async def test_stale_read_after_a_pause_is_repeated(members, store):
    for member in members:
        member.values.append(b"second")
    members[0].stale_read_count = 1
    assert await store.read_snapshot(after_revision=1) == {"round": Entry(b"second", 2)}


@pytest.mark.parametrize("own_values", [[b"first"], [b"first", b"other"], [b"first", b"second", b"third"]])
async def test_member_that_has_diverged_confirms_no_read_and_no_swap(members, store, monkeypatch, own_values):
    monkeypatch.setattr(etcd_store, "PREFERRED_MEMBER_TIMEOUT_S", math.inf)  # Both go to that member.
    members[0].values = own_values
    for member in members[1:]:
        member.values.append(b"second")
    with pytest.raises(UnavailableError, match="no second etcd member confirms"):
        await store.read_snapshot(after_revision=1)
    with pytest.raises(UnavailableError, match="no second etcd member confirms"):
        await store.compare_and_swap({}, {}, after_revision=1)


@pytest.mark.parametrize("member_count", [3, 4, 5, 6, 7])
async def test_no_minority_of_stale_or_stopped_members_affects_a_read(store, monkeypatch, member_count):
    addresses = [
        ReplicaAddress(f"replica-{index}", "127.0.0.1", 10 * index + 1) for index in range(member_count)
    ]
    urls = [address.etcd_client_url for address in addresses]
    store.set_urls(urls)
    store.membership = Membership(partition_count=1, members=tuple(map(Member, addresses)))

    async def send_request(session, url, timeout_s, body, **_):
        if (member := members.get(url.partition("/v3")[0])) is None:
            raise UnavailableError("connection refused")
        return 200, msgspec.json.encode(member.read_range(msgspec.json.decode(body)))

    monkeypatch.setattr(etcd_store, "send_http_request", send_request)
    for minority in itertools.combinations(urls, (member_count - 1) // 2):
        store._witness_priorities = dict.fromkeys(minority, 1)  # These are asked first.
        members = {url: FakeMember([b"first", b"second"], stale_read_count=url in minority) for url in urls}
        assert await store.read_snapshot() == {"round": Entry(b"second", 2)}
        members = {url: FakeMember() for url in urls if url == urls[0] or url not in minority}
        assert await store.read_snapshot() == {"round": Entry(b"first", 1)}


@pytest.mark.parametrize("has_own_member", [False, True])
@pytest.mark.parametrize("after_revision", [0, 1])
async def test_two_resumed_snapshots_of_three_voters_confirm_nothing_for_a_list_of_five(
    monkeypatch, has_own_member, after_revision
):
    addresses = [ReplicaAddress(f"replica-{index}", "127.0.0.1", 10 * index + 1) for index in range(5)]
    urls = [address.etcd_client_url for address in addresses]
    earlier = Membership(generation=1, partition_count=1, members=tuple(map(Member, addresses[:3])))
    current = earlier.build_successor(members=tuple(map(Member, addresses)))
    resumed = FakeMember([b"first", b"diverged"], membership=earlier)
    members = dict.fromkeys(urls, FakeMember([b"first", b"second"], membership=current))
    members |= dict.fromkeys(urls[:2], resumed)

    async def send_request(session, url, timeout_s, body, **_):
        return members[url.partition("/v3")[0]].answer_request(url, body)

    monkeypatch.setattr(etcd_store, "send_http_request", send_request)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    store = etcd_store.EtcdStore([urls[4], urls[0]], context, current, has_own_member)
    for send_operation in (store.read_snapshot, partial(store.compare_and_swap, {}, {})):
        store._url_index = 1  # As after a failure of the first member.
        with pytest.raises(UnavailableError, match="no further etcd member confirms"):
            await send_operation(after_revision)
    await store.close()


async def test_one_diverged_witness_is_replaced_by_another(members, store):
    members[1].values = [b"other"]
    assert await store.read_snapshot() == {"round": Entry(b"first", 1)}


@pytest.mark.parametrize(
    ("latencies_s", "expected_delay_s"),
    [([0.01] * 4, 0.1), ([0.01, 1.4, 0.01, 0.01], 0.1), ([0.3] * 4, 0.6), ([3.0] * 4, 1.0)],
    ids=["fast", "after_election", "slow", "very_slow"],
)
async def test_delay_before_the_next_witness_follows_the_latency_between_searches(
    members, store, monkeypatch, latencies_s, expected_delay_s
):
    elapsed_s, delays_s, send_request, wait_for_tasks = [], [], etcd_store.send_http_request, asyncio.wait

    async def send_delayed_request(*arguments, **options):
        elapsed_s.append(latencies_s[len(elapsed_s)] if len(elapsed_s) < len(latencies_s) else 0.0)
        return await send_request(*arguments, **options)

    async def expire_timeout(tasks, **options):
        delays_s.append(options["timeout"])
        return (set(), tasks) if options["timeout"] else await wait_for_tasks(tasks)

    monkeypatch.setattr(etcd_store, "send_http_request", send_delayed_request)
    monkeypatch.setattr(etcd_store, "time", SimpleNamespace(monotonic=lambda: sum(elapsed_s)))
    monkeypatch.setattr(asyncio, "wait", lambda tasks, **_: wait_for_tasks(tasks))  # No real timeout.
    for _ in range(2):
        await store.read_snapshot()
    monkeypatch.setattr(asyncio, "wait", expire_timeout)
    for _ in range(2):
        await store.read_snapshot()
    elapsed_s.append(11.0)
    await store.read_snapshot()
    assert delays_s == pytest.approx([0.1, None, expected_delay_s, None, 0.1, None])


async def test_members_of_another_cluster_confirm_nothing(members, store, monkeypatch):
    monkeypatch.setattr(etcd_store, "PREFERRED_MEMBER_TIMEOUT_S", -1.0)
    await store.read_snapshot()
    members[1].cluster_id = members[2].cluster_id = 2
    for _ in members:
        with pytest.raises(UnavailableError):
            await store.read_snapshot(after_revision=1)


def test_every_flipped_bit_of_a_key_or_a_value_fails_the_checksum():
    content = b"key" + append_checksum(b"key", b"value")
    assert build_snapshot([Record(content[:3], 1, content[3:])]) == {"key": Entry(b"value", 1)}
    for bit in range(8 * len(content)):
        flipped = (int.from_bytes(content) ^ 1 << bit).to_bytes(len(content))
        with pytest.raises(UnavailableError, match="fails its checksum"):
            build_snapshot([Record(flipped[:3], 1, flipped[3:])])
