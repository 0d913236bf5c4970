"""Answers to `WatchRound`.

Thousands of gateways wait for the same change, so one read and one encoding serve all of them. A long poll
gets one reply. A subscription is the same watch, renewed here after each reply, which saves a request.
"""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from joulefed.coordinator.api.gateway.forwarding import UNAVAILABLE_REPLY
from joulefed.coordinator.api.gateway.replies import PUSHES_PER_TURN, ReplyCallback
from joulefed.coordinator.log.records import CONTROL_KEY, ROUND_KEY
from joulefed.coordinator.state.model_terms import build_model_terms
from joulefed.coordinator.state.rounds import build_round_status
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import UnavailableError
from joulefed.protocol.codec import encode_message
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import MIN_PROTOCOL_VERSION, Reply, RoundChanged, WatchRound
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import SLICED_BITS
from joulefed.protocol.tensors import TENSOR_PROTOCOL_VERSION
from joulefed.runtime.frames import FrameProtocol
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.runtime.timeouts import wait_for_event

# On the cluster clock. A closed round normally ends within this time, and replies would compete with that.
CLOSING_DELAY_S = 2.0


@dataclass(eq=False, slots=True)
class _Watch:
    sender: Identity
    request: WatchRound
    send_reply: ReplyCallback
    stream: FrameProtocol | None  # Of a subscription.
    started_at_s: float = 0.0
    timer: asyncio.TimerHandle | None = None


class RoundWatches:
    def __init__(self, tracker: ViewTracker, find_denial: Callable[[Identity], Reply | None]) -> None:
        self._tracker = tracker
        self._find_denial = find_denial
        self._revision = tracker.view.status_revision
        self._waiting: set[_Watch] = set()  # Their senders have the status of `_revision`, or a later one.
        self._due: set[_Watch] = set()
        self._subscriptions: dict[FrameProtocol, _Watch] = {}
        self._wakeup = asyncio.Event()
        self._tasks = BackgroundTasks()
        self._tasks.start_task(self._answer_watches())

    def add_watch(
        self,
        sender: Identity,
        request: WatchRound,
        send_reply: ReplyCallback,
        stream: FrameProtocol | None = None,
    ) -> None:
        """With `stream`, the watch is a subscription, which replaces that stream's previous one."""
        watch = _Watch(sender, request, send_reply, stream)
        if stream is not None:
            if previous := self._subscriptions.get(stream):
                self._end_wait(previous)
                self._due.remove(previous)
            self._subscriptions[stream] = watch
        self._start_wait(watch)
        if request.revision != self._tracker.view.status_revision:
            self._end_wait(watch)

    def _start_wait(self, watch: _Watch) -> None:
        watch.started_at_s = time.monotonic()
        watch.timer = asyncio.get_running_loop().call_later(watch.request.timeout_s, self._end_wait, watch)
        self._waiting.add(watch)

    def _end_wait(self, watch: _Watch) -> None:
        if watch.timer is not None:
            watch.timer.cancel()
        self._waiting.discard(watch)
        self._due.add(watch)
        self._wakeup.set()

    async def _answer_watches(self) -> None:
        tracker, expiry_s = self._tracker, math.inf
        with tracker.subscribe_event(self._wakeup, ROUND_KEY, CONTROL_KEY):
            while True:
                view, now_s, due_s = tracker.view, tracker.clock.get_time(), expiry_s
                if view.status_revision != self._revision:
                    is_closed = view.round.phase is RoundPhase.CLOSED
                    due_s = view.round.closed_at_s + CLOSING_DELAY_S if is_closed else now_s
                if due_s <= now_s:
                    self._revision, expiry_s = view.status_revision, math.inf
                    for watch in list(self._waiting):
                        self._end_wait(watch)
                elif self._due:
                    expiry_s = await self._answer_due_watches()
                else:
                    self._wakeup.clear()
                    await wait_for_event(self._wakeup, (due_s - now_s) / tracker.clock.time_scale)

    async def _answer_due_watches(self) -> float:
        """Return when the sent status expires: a paused cluster's wake time passes without a change."""
        tracker, is_available = self._tracker, True
        try:
            await tracker.read_view(max(watch.started_at_s for watch in self._due))
        except UnavailableError:
            is_available = False
        view, now_s = tracker.view, tracker.clock.get_time()
        status = build_round_status(view, now_s)
        models = build_model_terms(view)
        reply = RoundChanged(
            status, view.round.settings.precision_bits, models, view.control.catalog_revision
        )
        message = msgspec.Raw(encode_message(reply))
        # Release 0.4.0 would stop at a precision that it does not know. Every round accepts more bits.
        previous_reply = RoundChanged(status, max(reply.precision_bits, SLICED_BITS))
        previous_message = msgspec.Raw(encode_message(previous_reply))
        # A watch that started during the read needs another.
        watches = [item for item in self._due if item.started_at_s < tracker.current_at_s or not is_available]
        for number, watch in enumerate(watches, 1):
            if number % PUSHES_PER_TURN == 0:
                await asyncio.sleep(0)
            if watch not in self._due:  # Its stream has subscribed again meanwhile.
                continue
            self._due.remove(watch)
            is_answerable = is_available and watch.request.min_version <= status.version
            failure = self._find_denial(watch.sender) if is_answerable else UNAVAILABLE_REPLY
            # An outdated gateway could fail on an unknown field before its `Connect` gets the refusal.
            is_outdated = watch.request.protocol_version < MIN_PROTOCOL_VERSION
            encoded = (
                message if watch.request.protocol_version >= TENSOR_PROTOCOL_VERSION else previous_message
            )
            watch.send_reply(failure or (RoundChanged(status) if is_outdated else encoded))
            if watch.stream is not None:
                if failure or watch.stream.transport is None:
                    del self._subscriptions[watch.stream]
                else:
                    self._start_wait(watch)
        return now_s + status.next_round_after_s if status.is_paused else math.inf
