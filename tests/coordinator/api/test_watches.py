import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from joulefed.coordinator.api.gateway.replies import PUSHES_PER_TURN
from joulefed.coordinator.api.gateway.watches import RoundWatches
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.protocol.codec import decode_reply, decode_request, encode_message
from joulefed.protocol.messages import Rejected, Retry, WatchRound
from joulefed.protocol.outcomes import ErrorCode, RoundPhase
from tests.support.memory_log import GATEWAY

REJECTION = Rejected(ErrorCode.FORBIDDEN, "revoked")


class OpenStream:
    transport = object()


class Watcher:
    def __init__(self, tracker):
        self.tracker = tracker
        self._watches = RoundWatches(
            tracker, lambda _: REJECTION if tracker.view.control.revoked_serials else None
        )

    def add_watch(self, stream=None, **fields):
        replies = asyncio.Queue()
        request = replace(WatchRound(0, self.tracker.view.status_revision, 300.0), **fields)
        self._watches.add_watch(
            GATEWAY, request, lambda reply: replies.put_nowait(decode_reply(encode_message(reply))), stream
        )
        return replies

    async def change_round(self, **fields):
        await self.tracker.swap_values({}, {"round": replace(self.tracker.view.round, **fields)})


@pytest.fixture
async def watcher(store):
    watcher = Watcher(ViewTracker(store, await store.read_snapshot(), 1.0))
    await watcher.change_round(next_open_at_s=watcher.tracker.clock.get_time() + 1e6)
    return watcher


async def test_long_poll_gets_one_reply_and_the_newest_subscription_of_a_stream_every_change(watcher):
    stream = OpenStream()
    poll, replaced, subscription = watcher.add_watch(), watcher.add_watch(stream), watcher.add_watch(stream)
    for version in (1, 2):
        await watcher.change_round(version=version)
        assert (await subscription.get()).status.version == version
    assert (poll.qsize(), replaced.qsize(), subscription.qsize()) == (1, 0, 0)


async def test_revocation_ends_a_subscription(watcher):
    tracker, subscription = watcher.tracker, watcher.add_watch(OpenStream())
    await tracker.swap_values({}, {"control": replace(tracker.view.control, revoked_serials=frozenset("1"))})
    assert await subscription.get() == REJECTION
    poll = watcher.add_watch()
    await watcher.change_round(version=1)
    await poll.get()
    assert subscription.empty()


async def test_outdated_gateway_gets_no_field_that_it_cannot_decode(watcher):
    await watcher.change_round(settings=replace(watcher.tracker.view.round.settings, precision_bits=4))
    polls = [watcher.add_watch(timeout_s=0.0, protocol_version=version) for version in (1, 2, 3)]
    replies = [msgspec.msgpack.decode(encode_message(await poll.get())) for poll in polls]
    assert [reply.get("precision_bits") for reply in replies] == [None, None, 4]


async def test_watch_is_never_answered_from_a_lower_version(watcher):
    assert isinstance(await watcher.add_watch(min_version=1, timeout_s=0.0).get(), Retry)


@pytest.mark.parametrize(("age_s", "expected"), [(-1e3, RoundPhase.PUBLISHED), (1e3, RoundPhase.CLOSED)])
async def test_closing_is_sent_only_if_the_outcome_is_late(watcher, age_s, expected):
    poll = watcher.add_watch()
    await watcher.change_round(phase=RoundPhase.CLOSED, closed_at_s=watcher.tracker.clock.get_time() - age_s)
    await watcher.add_watch(timeout_s=0.0).get()
    await watcher.change_round(phase=RoundPhase.PUBLISHED)
    assert (await poll.get()).status.phase is expected


async def test_paused_cluster_sends_the_next_wake_time_when_one_passes(watcher):
    subscription = watcher.add_watch(OpenStream())
    await watcher.change_round(next_open_at_s=watcher.tracker.clock.get_time() + 0.2)
    while (await subscription.get()).status.next_round_after_s < 1.0:
        pass


def test_subscription_with_a_short_timeout_is_malformed():
    fields = {"type": "WatchRound", "min_version": 0, "timeout_s": 0.0, "is_subscription": True}
    with pytest.raises(msgspec.ValidationError, match="timeout_s"):
        decode_request(encode_message(fields))


async def test_push_to_many_streams_yields_and_skips_subscriptions_that_were_replaced_meanwhile(watcher):
    streams = [OpenStream() for _ in range(3 * PUSHES_PER_TURN)]
    subscriptions = [watcher.add_watch(stream) for stream in streams]
    await watcher.change_round(version=1)
    while all(replies.empty() for replies in subscriptions):
        await asyncio.sleep(0)
    answered_count = sum(replies.qsize() for replies in subscriptions)
    assert answered_count < len(streams)
    successors = [watcher.add_watch(stream) for stream in streams]
    await watcher.change_round(version=2)
    assert [(await replies.get()).status.version for replies in successors] == [2] * len(streams)
    assert sum(replies.qsize() for replies in subscriptions) == answered_count
