"""Notices that tell streams who owns the partition.

A gateway cannot tell a silent primary replica from an idle one. It therefore keeps a stream to a second
replica, whose notices show it that the owner or the round has changed. `client/routing.py` acts on them.
"""

import asyncio
import math
import time
from collections.abc import Iterable
from typing import Protocol
from weakref import WeakKeyDictionary, WeakSet

import msgspec

from joulefed.coordinator.api.gateway.replies import PUSHES_PER_TURN
from joulefed.coordinator.log.records import get_head_key
from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.streams import OwnerNotice

# Per subscriber, before the notices of a new status start, and between them. With thousands of streams, the
# owners' own pushes then come first, or each gateway would probe for its overdue status.
STATUS_DELAY_S = 0.001
STATUS_INTERVAL_S = 0.002
CONNECTION_CPU_S = 0.002  # A handshake and the first requests (journal/reconnection-storms.md).


class Subscriber(Protocol):
    def send_notice(self, message: bytes) -> None: ...


class Notifier:
    """A stream subscribes with its first probe."""

    def __init__(self, worker: Worker) -> None:
        self.probe_times_s: WeakKeyDictionary[Subscriber, float] = WeakKeyDictionary()  # Unanswered ones.
        self._worker = worker
        self._subscribers: WeakSet[Subscriber] = WeakSet()
        self._announced = self._build_notice()
        self._uninformed: list[Subscriber] = []
        self._is_owner_changed = False  # Whether one of `_uninformed` may not know the owner.
        self._timer: asyncio.TimerHandle | None = None

    def add_probe(self, stream: Subscriber) -> None:
        if stream not in self._subscribers and self._worker.owner is None:
            stream.send_notice(msgspec.msgpack.encode(self._build_notice()))
        self._subscribers.add(stream)
        self.probe_times_s[stream] = time.monotonic()

    def answer_probes(self, until_s: float = math.inf) -> None:
        """Answer the probes up to `until_s`, after which time the owner has responded."""
        if streams := [stream for stream, time_s in self.probe_times_s.items() if time_s <= until_s]:
            _send_notice(self._build_notice(answers_probe=True), streams)
        for stream in streams:
            del self.probe_times_s[stream]

    def announce_changes(self) -> None:
        """A standby also announces a new status, which shows a gateway that its `WatchRound` is overdue."""
        notice, worker = self._build_notice(), self._worker
        announces_status = worker.owner is None and worker.tracker.view.round.phase is not RoundPhase.CLOSED
        has_new_owner = notice.owner != self._announced.owner
        has_new_status = announces_status and notice.status_revision != self._announced.status_revision
        if not has_new_owner and not has_new_status:
            return
        self._announced = notice
        self._is_owner_changed = has_new_owner or (self._is_owner_changed and bool(self._uninformed))
        self._uninformed = list(self._subscribers)
        if self._timer is not None:
            self._timer.cancel()
        if self._is_owner_changed or len(self._uninformed) <= PUSHES_PER_TURN:
            self._inform_subscribers()
        else:
            delay_s = STATUS_DELAY_S * len(self._uninformed)
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._inform_subscribers)

    def _inform_subscribers(self) -> None:
        """Each turn builds its notice anew, so that none is older than an earlier answer to a probe."""
        streams = self._uninformed[-PUSHES_PER_TURN:]
        del self._uninformed[-PUSHES_PER_TURN:]
        _send_notice(self._build_notice(), streams)
        if self._uninformed:
            delay_s = 0.0 if self._is_owner_changed else STATUS_INTERVAL_S * PUSHES_PER_TURN
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._inform_subscribers)

    def _build_notice(self, answers_probe: bool = False) -> OwnerNotice:
        view, index = self._worker.tracker.view, self._worker.index
        head_revision = view.revisions.get(get_head_key(index), 0)
        head = view.heads[index]
        partitions_per_owner = max(
            len(self._worker.process_workers) / len(self._worker.membership.members), 1
        )
        reconnection_s = int(CONNECTION_CPU_S * head.gateway_count * partitions_per_owner)
        return OwnerNotice(head.owner, head_revision, view.status_revision, answers_probe, reconnection_s)


def _send_notice(notice: OwnerNotice, streams: Iterable[Subscriber]) -> None:
    message = msgspec.msgpack.encode(notice)
    for stream in list(streams):
        stream.send_notice(message)
