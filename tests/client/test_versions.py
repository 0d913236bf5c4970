"""The fetcher against the coordinator's fetch service, over a FIFO link in virtual time."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.client.fetch_window import MIN_QUEUE_DELAY_S, FetchWindow
from joulefed.client.versions import VersionFetcher
from joulefed.coordinator.api.gateway.fetches import (
    MAX_UNCHUNKED_STEP_COUNT,
    FetchService,
    parse_requested_blocks,
)
from joulefed.errors import InputError
from joulefed.learning import steps
from joulefed.protocol.codec import decode_reply, decode_request, encode_message
from joulefed.protocol.messages import FetchModel
from joulefed.protocol.settings import ModelLayout
from tests.support.version_chain import VersionChain

LAYOUT = ModelLayout(400, 256)
BLOCKS = np.arange(0, 400, 2, dtype=np.uint32)
COPY_BYTES = len(BLOCKS) * 1024


class Link:
    time_scale = 1.0

    def __init__(self, bytes_per_s=8000.0, round_trip_s=0.5, idle_s=800.0, layout=LAYOUT):
        self.bytes_per_s, self.round_trip_s, self.idle_s = bytes_per_s, round_trip_s, idle_s
        self.fetcher = VersionFetcher(self.send_request, layout, self, lambda: self.idle_s)
        self.model = None
        self.before_reply = {}  # By the number of replies so far: a coroutine to await.
        self.now_s = self._free_at_s = 0.0
        self._random = np.random.default_rng(0)
        self._delivery = asyncio.Lock()
        self.connect_to(VersionChain(layout))

    def connect_to(self, chain):
        self.chain, self.service = chain, FetchService(chain.read_blob)

    def get_time(self):
        return self.now_s

    async def send_request(self, request):
        arrival_s = self.now_s + self.round_trip_s * self._random.uniform(0.5, 0.7)
        async with self._delivery:
            if action := self.before_reply.pop(len(self.reply_sizes), None):
                await action
            request = decode_request(encode_message(request))
            self.request_sizes.append(len(encode_message(request)))
            blocks = parse_requested_blocks(request, self.chain.layout)
            reply = await self.service.build_reply(self.chain.view, request, blocks)
            assert reply.size_bytes == len(b"".join(reply.encode_chunks()))
            self.urgencies.add(reply.is_urgent)
            data = b"".join(reply.encode_chunks())
            self._free_at_s = max(self._free_at_s, arrival_s) + len(data) / self.bytes_per_s
            self.reply_sizes.append(len(data))
            self.max_queue_delay_s = max(self.max_queue_delay_s, self._free_at_s - arrival_s)
            for _ in range(10):  # The fetcher reacts to the previous reply before the clock advances.
                await asyncio.sleep(0)
            self.now_s = self._free_at_s + self.round_trip_s / 2
        return decode_reply(data)

    async def fetch_and_check(self, blocks=BLOCKS, hold_s=0.0, min_version=0):
        """Return the bytes received, once the gateway holds exactly the newest version."""
        self.request_sizes = []
        self.urgencies = set()
        self.reply_sizes, self.max_queue_delay_s = [], 0.0
        self.model = await self.fetcher.fetch_blocks(blocks, min_version, self.model, hold_s)
        assert self.model.version == len(self.chain.refs) - 1
        assert self.model.values.tobytes() == self.chain.weights[-1][blocks].tobytes()
        return sum(self.reply_sizes)


@pytest.mark.parametrize(
    ("precisions", "max_fraction"),
    [((), 0.001), ((4,), 0.13), ((8,), 0.26), ((4, 8, 4), 0.52), ((4, 32), 1.01), ((8,) * 6, 1.01)],
)
async def test_gateway_receives_steps_unless_a_copy_is_smaller(precisions, max_fraction):
    link = Link()
    await link.fetch_and_check()
    await link.chain.publish_versions(*precisions)
    assert await link.fetch_and_check() < max_fraction * COPY_BYTES


async def test_step_between_rounds_takes_one_request():
    link = Link()
    await link.fetch_and_check()
    await link.chain.publish_versions(4)
    await link.fetch_and_check()
    assert len(link.reply_sizes) == 1


@pytest.mark.parametrize(("idle_s", "is_urgent"), [(0.0, True), (100.0, False)])
async def test_catching_up_is_urgent_only_for_a_gateway_that_takes_part_in_a_round(idle_s, is_urgent):
    link = Link(idle_s=idle_s)
    await link.fetch_and_check()
    assert link.urgencies == {is_urgent}
    await link.chain.publish_versions(4, 4, 4)
    await link.fetch_and_check()
    assert link.urgencies == {is_urgent}


async def test_copy_of_the_whole_model_is_packed():
    link = Link()
    blocks = np.arange(LAYOUT.block_count, dtype=np.uint32)
    assert await link.fetch_and_check(blocks) < 0.87 * len(blocks) * 1024


async def test_only_added_blocks_are_copied():
    link = Link()
    await link.fetch_and_check(BLOCKS[:-10])
    await link.chain.publish_versions(4)
    assert await link.fetch_and_check(BLOCKS[5:]) < 0.18 * COPY_BYTES


@pytest.mark.parametrize("step_count", [1, MAX_UNCHUNKED_STEP_COUNT + 1])
async def test_same_version_number_of_another_cluster_is_no_base(step_count):
    link = Link()
    await link.fetch_and_check()
    link.connect_to(VersionChain(LAYOUT, seed=1))
    await link.chain.publish_versions(*[4] * step_count)
    assert await link.fetch_and_check() > COPY_BYTES


async def test_version_published_during_a_fetch_does_not_restart_it():
    link = Link(bytes_per_s=1000.0)
    link.before_reply[20] = link.chain.publish_versions(4)
    assert await link.fetch_and_check() < 1.15 * COPY_BYTES
    assert link.model.version == 1
    assert max(link.reply_sizes) < 0.05 * COPY_BYTES  # A break loses only the reply that it interrupts.


@pytest.mark.parametrize(
    ("bytes_per_s", "round_trip_s"), [(250, 1.0), (8e3, 0.9), (64e3, 0.9), (64e3, 0.1), (1e6, 0.02)]
)
async def test_fetch_during_a_round_keeps_the_queue_short_and_the_link_busy(bytes_per_s, round_trip_s):
    link = Link(1e7, 0.001)
    await link.fetch_and_check()
    await link.chain.publish_versions(32)
    link.bytes_per_s, link.round_trip_s, link.idle_s = bytes_per_s, round_trip_s, 0.0
    size_bytes = await link.fetch_and_check()
    assert link.max_queue_delay_s < round_trip_s + MIN_QUEUE_DELAY_S + 3000 / bytes_per_s
    assert link.now_s < 1.25 * size_bytes / bytes_per_s + 8 * round_trip_s  # The window starts small.


@pytest.mark.parametrize("fields", [{"block_gaps": (399, 0)}, {"block_gaps": (1,), "blocks": bytes(4)}])
async def test_invalid_selection_is_refused(fields):
    link = Link()
    with pytest.raises(InputError, match="block"):
        parse_requested_blocks(FetchModel(0, **fields), link.chain.layout)


def test_slow_reply_reduces_the_number_of_requests_and_not_their_size():
    window = FetchWindow()
    window.record_reply(window.start_request(0.0, idle_s=0.0), 1024, now_s=0.01)
    request = window.start_request(0.01, idle_s=0.0)
    window.record_reply(request, request.max_bytes, now_s=5.0)
    assert window.start_request(5.0, idle_s=0.0).max_bytes == request.max_bytes > 10_000
    assert window.start_request(5.0, idle_s=0.0) is None


async def test_held_request_gets_the_whole_step_unless_the_link_has_been_too_slow():
    link, reply_counts = Link(), []
    await link.fetch_and_check()
    for link.bytes_per_s in (8000.0, 8000.0, 100.0, 100.0):
        await link.chain.publish_versions(4)
        await link.fetch_and_check(hold_s=60.0)
        reply_counts.append(len(link.reply_sizes))
    assert reply_counts[:3] == [1, 1, 1]
    assert link.max_queue_delay_s < 70


DENSE_LAYOUT = ModelLayout(256, 256)
DENSE_BLOCKS = np.arange(256, dtype=np.uint32)
DENSE_COPY_BYTES = 256 * 1024


@pytest.fixture
async def dense_link(monkeypatch):
    """A restarted gateway, which holds version 0 and knows nothing of its link. A step has four chunks."""
    monkeypatch.setattr(steps, "CHUNK_VALUE_COUNT", 64 * 256)
    link = Link(layout=DENSE_LAYOUT)
    await link.fetch_and_check(DENSE_BLOCKS)
    link.fetcher = VersionFetcher(link.send_request, DENSE_LAYOUT, link, lambda: link.idle_s)
    return link


@pytest.mark.parametrize("is_dithered", [True, False])
@pytest.mark.parametrize(("hold_s", "min_version"), [(60.0, 0), (0.0, 1)])
async def test_dense_step_takes_one_short_request(dense_link, is_dithered, hold_s, min_version):
    chain = dense_link.chain
    await (chain.publish_dense_versions(1) if is_dithered else chain.publish_versions(4))
    await dense_link.fetch_and_check(DENSE_BLOCKS, hold_s, min_version)
    (request_bytes,) = dense_link.request_sizes
    assert request_bytes < 100


async def test_dense_gateways_share_one_reply_if_it_suits_their_requests(dense_link):
    await dense_link.chain.publish_dense_versions(1)
    request = FetchModel(0, base_id=dense_link.model.version_id, accepts_chunks=True)

    async def build_reply(blocks=DENSE_BLOCKS, **changes):
        return await dense_link.service.build_reply(
            dense_link.chain.view, replace(request, **changes), blocks
        )

    async def decode_built_reply(*arguments, **changes):
        return decode_reply(b"".join((await build_reply(*arguments, **changes)).encode_chunks()))

    assert await build_reply() is await build_reply(max_bytes=10_000)
    assert (await decode_built_reply(max_bytes=100)).block_count == 64
    assert len((await decode_built_reply(DENSE_BLOCKS[70:80])).steps) == 1
    assert (await decode_built_reply(accepts_chunks=False)).values == dense_link.chain.weights[1].tobytes()
    await dense_link.chain.publish_dense_versions(1)
    assert len((await decode_built_reply()).steps) == 8


@pytest.mark.parametrize(("step_count", "max_fraction"), [(30, 0.8), (55, 0.9)])
async def test_returning_dense_gateway_takes_the_smaller_of_steps_and_copy_in_small_parts(
    dense_link, step_count, max_fraction
):
    await dense_link.chain.publish_dense_versions(step_count)
    dense_link.idle_s = 0.0
    size_bytes = await dense_link.fetch_and_check(DENSE_BLOCKS, min_version=step_count)
    assert size_bytes < max_fraction * DENSE_COPY_BYTES
    assert dense_link.max_queue_delay_s < 2.0  # A receipt waits no longer, and a break loses no more.


@pytest.mark.parametrize(("idle_s", "is_one_request"), [(60.0, True), (10.0, False)])
async def test_returning_dense_gateway_with_an_idle_link_takes_several_steps_at_once(
    dense_link, idle_s, is_one_request
):
    await dense_link.chain.publish_dense_versions(5)
    dense_link.idle_s = idle_s
    await dense_link.fetch_and_check(DENSE_BLOCKS, min_version=5)
    assert (len(dense_link.request_sizes) == 1) == is_one_request
    assert dense_link.urgencies == {False} or not is_one_request


async def test_version_published_while_a_dense_gateway_catches_up_costs_one_step(dense_link):
    await dense_link.chain.publish_dense_versions(10)
    dense_link.idle_s = 0.0
    dense_link.before_reply[5] = dense_link.chain.publish_dense_versions(1)
    assert await dense_link.fetch_and_check(DENSE_BLOCKS, min_version=10) < 0.3 * DENSE_COPY_BYTES
    assert dense_link.model.version == 11
