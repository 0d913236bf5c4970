"""Which replica gets a gateway's requests. No I/O; times are monotonic real seconds.

Requests go to the primary, which forwards them unless it is the owner. A stream to a second replica stays
open. The primary changes when it fails, when another replica announces that it has become the owner, or
when the owner answers a probe on the second stream but not an earlier one on the primary's. A slow backhaul
and a busy owner delay both probes, so neither causes a resend.

A failure affects thousands of gateways at once. The notices state how long all their handshakes would take,
and a handshake that no write needs waits for a random multiple of that time. Backup streams come last.
"""

import math
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from operator import attrgetter
from typing import NamedTuple

from joulefed.client.link_estimate import REPLY_DELAY_S, LinkEstimate
from joulefed.protocol.streams import OwnerNotice

IDLE_TIMEOUT_S = 14.0  # From a probe to the closing of a stream on which nothing has arrived since.
HEALTHY_CHECK_INTERVAL_S = 900.0  # TCP keepalives test an open stream in between.
NEXT_BACKUP_DELAY_S = 2.0  # Longer than most takeovers: thousands of handshakes would slow the survivors.
BACKUP_CHECK_INTERVAL_S = 60.0  # With jitter, it also spreads the handshakes that follow a failure.
OWNER_CHECK_DELAY_S = 4.0  # From hearing of a working owner to probing it.
INITIAL_EXTRA_STREAM_DELAY_S = 2.0  # Until the first notice.
# Multiples of `OwnerNotice.reconnection_s`.
EXTRA_STREAM_FACTOR = 2.0  # Before a failover's handshake, unless a write is overdue on an open stream.
WRITE_RETRY_FACTOR = 0.2
OUTAGE_READ_FACTOR = 3.0  # After all replicas have failed, a round's writers need that long to publish.
FIRST_BACKUP_FACTOR = 4.0  # Before the backup stream of a gateway that has just started.
OUTAGE_BACKUP_FACTOR = 15.0  # Before the backup stream after all replicas have failed: a round comes first.
HANDSHAKE_BYTES = 1000  # At least this much is sent in each direction.


class Probe(NamedTuple):
    """Send a probe to `replica`, on a new stream if none is open."""

    replica: str


class Close(NamedTuple):
    replica: str


class SetTimer(NamedTuple):
    until_s: float


@dataclass(eq=False, slots=True)
class Exchange:
    """A request that was sent to the primary."""

    size_bytes: int  # What must cross the link before any of the reply can be read.
    due_at_s: float  # When it was sent, plus the time for which the replica is asked to hold it.
    watched_revision: float = math.inf  # A higher status revision ends that hold.
    watched_version: float = math.inf  # So does a higher model version.
    is_abandoned: bool = False  # Nobody waits for the reply, but the bytes may still occupy the link.

    @property
    def is_read(self) -> bool:
        """Whether any replica can answer it."""
        return min(self.watched_revision, self.watched_version) < math.inf


@dataclass(slots=True)
class _StreamState:
    opened_at_s: float
    connected_at_s: float = math.inf  # Of its first notice.
    probed_at_s: float = -math.inf
    probe_sent_by_s: float = -math.inf  # By then, the link has carried what was queued before the probe.
    received_at_s: float = -math.inf
    answered_at_s: float = -math.inf
    notice: OwnerNotice | None = None

    @property
    def is_silent(self) -> bool:
        return self.probed_at_s > self.received_at_s


class Router:
    def __init__(self, ranking: Sequence[str], generator: random.Random) -> None:
        self.primary = self._owner = ranking[0]
        self.link = LinkEstimate()
        self.reconnection_s = 0.0  # Of the last notice.
        self._ranking = ranking
        self._generator = generator
        self._jitter_factor = generator.uniform(0.5, 1.5)
        self._extra_stream_delay_s = INITIAL_EXTRA_STREAM_DELAY_S
        self._streams: dict[str, _StreamState] = {}
        self._failed_at_s = dict.fromkeys(ranking, -math.inf)
        self._exchanges: list[Exchange] = []
        self._primary_since_s = -math.inf
        self._version = 0
        self._check_at_s = dict.fromkeys(ranking, -math.inf)

    def set_ranking(self, ranking: Sequence[str], moved_replicas: Sequence[str], now_s: float) -> None:
        """Use a new member list. `moved_replicas` have left it, or serve the farm at another URL."""
        self._ranking = ranking
        for replica in moved_replicas:
            self._streams.pop(replica, None)
        for replica in set(ranking) - self._failed_at_s.keys():
            self._failed_at_s[replica] = -math.inf
            self._schedule_check(replica, now_s)
        if self.primary not in ranking:
            self._set_primary(min(ranking, key=self._get_preference), now_s)

    def start_exchange(self, exchange: Exchange, now_s: float) -> None:
        self._exchanges.append(exchange)
        self._end_outdated_holds(now_s)

    def finish_exchange(self, exchange: Exchange) -> None:
        if exchange in self._exchanges:
            self._exchanges.remove(exchange)

    def record_version(self, version: int, now_s: float) -> None:
        self._version = max(self._version, version)
        self._end_outdated_holds(now_s)

    def record_data(self, replica: str, now_s: float) -> None:
        if stream := self._streams.get(replica):
            stream.received_at_s = now_s

    def record_notice(self, replica: str, notice: OwnerNotice, now_s: float) -> None:
        if (stream := self._streams.get(replica)) is None:
            return
        if stream.notice is None:
            stream.connected_at_s = now_s
            self.link.record_reply(HANDSHAKE_BYTES, now_s - stream.opened_at_s)
        stream.notice, stream.received_at_s = notice, now_s
        self.reconnection_s = notice.reconnection_s
        self._extra_stream_delay_s = EXTRA_STREAM_FACTOR * notice.reconnection_s
        self._postpone_first_checks(now_s)
        ends_outage = notice.answers_probe and self._has_outage()
        is_forwarded = ends_outage and not self._is_only_reading()
        if ends_outage:
            self._postpone_backups(now_s)
        if notice.answers_probe:
            stream.answered_at_s, self._failed_at_s[replica] = now_s, -math.inf
            self._schedule_check(replica, now_s, HEALTHY_CHECK_INTERVAL_S)
            if replica == self.primary:
                self._exchanges = [exchange for exchange in self._exchanges if not exchange.is_abandoned]
        self._end_outdated_holds(now_s)
        is_newest = all(notice.head_revision >= other.head_revision for other in self._list_notices())
        if not is_newest or notice.owner is None or notice.owner not in self._ranking:
            return
        if notice.owner != self._owner or is_forwarded:
            self._owner = notice.owner
            self._schedule_check(notice.owner, now_s, OWNER_CHECK_DELAY_S + self.reconnection_s)
        if notice.owner == replica:
            self._set_primary(replica, now_s)

    def record_close(self, replica: str, now_s: float) -> None:
        if self._streams.pop(replica, None):
            self.record_failure(replica, now_s)

    def record_failure(self, replica: str, now_s: float) -> None:
        """Note that `replica` cannot serve requests."""
        self._failed_at_s[replica] = now_s
        self._schedule_check(replica, now_s)
        self._postpone_checks(now_s)
        if replica == self.primary:
            self._set_primary(min(self._ranking, key=self._get_preference), now_s)

    def get_reconnection_delay(self, is_read: bool) -> float:
        """Return the least mean time between two attempts, so that the writers' handshakes come first."""
        primary = self._streams.get(self.primary)
        if primary and primary.notice:
            return 0.0
        if not is_read:
            return self.reconnection_s * WRITE_RETRY_FACTOR
        return self.reconnection_s * (OUTAGE_READ_FACTOR if self._has_outage() else 1.0)

    def prefer_owner(self, now_s: float) -> bool:
        """If all replicas have failed, make the last owner the primary. Return whether that is a change."""
        if not self._has_outage() or self._streams or self._owner not in self._ranking:
            return False
        is_change = self.primary != self._owner
        self._set_primary(self._owner, now_s)
        return is_change

    def choose_next_action(self, now_s: float) -> Probe | Close | SetTimer:
        """Return what the caller must do now. The action counts as done."""
        due_s, action = min(self._schedule_actions(), key=lambda item: item[0], default=(math.inf, None))
        if action is None or due_s > now_s:
            return SetTimer(due_s)
        if isinstance(action, Probe):
            stream = self._streams.setdefault(action.replica, _StreamState(now_s))
            stream.probed_at_s, stream.probe_sent_by_s = now_s, self._bound_drain_time(now_s)
            self._schedule_check(action.replica, now_s)
        elif self._streams[action.replica].is_silent and not self._is_redundant(action.replica):
            if action.replica == self.primary:
                self.link = LinkEstimate()  # If the link has only become slow, the resend is the last.
            self.record_close(action.replica, now_s)
        else:
            del self._streams[action.replica]
            self._schedule_check(action.replica, now_s)
        return action

    def _schedule_actions(self) -> Iterator[tuple[float, Probe | Close]]:
        # Handshakes share the link with each other and with the requests.
        handshake_bytes = (
            2 * HANDSHAKE_BYTES * sum(stream.notice is None for stream in self._streams.values())
        )
        for replica, stream in self._streams.items():
            if self._is_redundant(replica):
                yield -math.inf, Close(replica)
            elif stream.is_silent:
                size_bytes = handshake_bytes if stream.notice else 2 * HANDSHAKE_BYTES * len(self._streams)
                if replica != self.primary:
                    size_bytes += sum(exchange.size_bytes for exchange in self._exchanges)
                timeout_s = IDLE_TIMEOUT_S + self.link.bound_transfer_time(size_bytes)
                yield stream.probe_sent_by_s + timeout_s, Close(replica)
        primary = self._streams.get(self.primary)
        if primary is None:
            if any(not exchange.is_abandoned for exchange in self._exchanges):
                yield self._failed_at_s[self.primary] + REPLY_DELAY_S / 2, Probe(self.primary)
        elif primary.is_silent:
            yield from self._schedule_failover(primary)
        else:
            yield self._schedule_probe(primary, handshake_bytes), Probe(self.primary)
            if primary.notice is not None:
                yield from self._schedule_backup_checks()

    def _schedule_probe(self, primary: _StreamState, size_bytes: int) -> float:
        """Return when a reply is overdue. The gaps between the probes for one request triple."""
        probe_at_s = math.inf
        if self._exchanges and primary.received_at_s < self._primary_since_s:
            probe_at_s = self._primary_since_s + REPLY_DELAY_S  # Held requests would not test a new primary.
        for exchange in sorted(self._exchanges, key=attrgetter("due_at_s")):
            size_bytes += exchange.size_bytes
            silent_since_s = max(primary.received_at_s, exchange.due_at_s)
            backoff_s = min(2 * (silent_since_s - exchange.due_at_s), IDLE_TIMEOUT_S)
            probe_at_s = min(probe_at_s, silent_since_s + max(self.link.bound_latency(size_bytes), backoff_s))
        return probe_at_s

    def _schedule_failover(self, primary: _StreamState) -> Iterator[tuple[float, Probe | Close]]:
        """Probe one backup after another, and leave the silent primary once any of them answers."""
        probe_at_s = primary.probe_sent_by_s + self.link.bound_latency(0) - REPLY_DELAY_S / 2
        is_first, candidates = True, []
        for replica in self._rank_backups():
            backup = self._streams.get(replica)
            if backup is None or backup.probed_at_s < primary.probed_at_s:
                if self._failed_at_s[replica] < primary.probed_at_s:
                    candidates.append(replica)
            elif backup.answered_at_s >= backup.probed_at_s:
                latency_s = backup.answered_at_s - backup.probed_at_s
                # A handshake takes several turns of a busy event loop, and a probe only one.
                margin_s = REPLY_DELAY_S * (0.1 if primary.notice else 2)
                yield backup.answered_at_s + latency_s + margin_s, Close(self.primary)
                return
            else:
                # A further handshake would share the link with those that have not ended.
                size_bytes = 0 if primary.notice and backup.notice else HANDSHAKE_BYTES * len(self._streams)
                answer_due_s = (
                    backup.probed_at_s + self.link.round_trip_s + self.link.bound_transfer_time(size_bytes)
                )
                is_first, probe_at_s = False, max(probe_at_s, answer_due_s)
        if candidates:
            replica = min(candidates, key=self._get_preference)
            needs_handshake = primary.notice is not None and replica not in self._streams
            if needs_handshake or not is_first:
                probe_at_s += NEXT_BACKUP_DELAY_S
            # Without a notice, the primary's handshake may only be queued.
            if replica not in self._streams and (primary.notice is None or self._is_only_reading()):
                probe_at_s += self._jitter_factor * self._extra_stream_delay_s
            yield probe_at_s, Probe(replica)

    def _is_redundant(self, replica: str) -> bool:
        """Return whether the primary has won against this handshake, which a busy replica then skips."""
        stream, primary = self._streams[replica], self._streams.get(self.primary)
        if stream.notice or primary is None or not self.reconnection_s:
            return False
        return stream.opened_at_s < primary.connected_at_s < math.inf

    def _has_outage(self) -> bool:
        return -math.inf not in self._failed_at_s.values()

    def _is_only_reading(self) -> bool:
        return all(exchange.is_read for exchange in self._exchanges)

    def _get_preference(self, replica: str) -> tuple[float, bool, float]:
        """Return a sort key: the oldest failure first, then an open stream, then the newest answer."""
        stream = self._streams.get(replica)
        return self._failed_at_s[replica], stream is None, -stream.answered_at_s if stream else 0.0

    def _schedule_backup_checks(self) -> Iterator[tuple[float, Probe | Close]]:
        """Keep a stream to the first backup that works, and try those before it again."""
        has_backup = False
        for replica in self._rank_backups():
            if not has_backup:
                yield self._check_at_s[replica], Probe(replica)
            elif replica in self._streams and len(self._list_notices()) > 2:
                yield -math.inf, Close(replica)
            has_backup |= self._failed_at_s[replica] == -math.inf

    def _rank_backups(self) -> list[str]:
        return sorted((name for name in self._ranking if name != self.primary), key=self._owner.__ne__)

    def _bound_drain_time(self, now_s: float) -> float:
        """Return by when the link has carried the present exchanges. None precedes a stream's first probe."""
        primary = self._streams.get(self.primary)
        if primary is None or primary.notice is None:
            return now_s
        time_s = primary.received_at_s
        for exchange in self._exchanges:
            if exchange.due_at_s <= now_s:
                time_s = max(time_s, exchange.due_at_s) + self.link.bound_transfer_time(exchange.size_bytes)
        return max(time_s, now_s)

    def _list_notices(self) -> list[OwnerNotice]:
        return [stream.notice for stream in self._streams.values() if stream.notice is not None]

    def _end_outdated_holds(self, now_s: float) -> None:
        revision = max((notice.status_revision for notice in self._list_notices()), default=0)
        for exchange in self._exchanges:
            if exchange.watched_revision < revision or exchange.watched_version < self._version:
                exchange.due_at_s = min(exchange.due_at_s, now_s)

    def _set_primary(self, replica: str, now_s: float) -> None:
        if replica != self.primary:
            self.primary, self._primary_since_s, self._exchanges = replica, now_s, []
            self._postpone_checks(now_s)

    def _postpone_checks(self, now_s: float) -> None:
        for replica, check_at_s in self._check_at_s.items():
            if check_at_s <= now_s:
                self._schedule_check(replica, now_s)

    def _postpone_first_checks(self, now_s: float) -> None:
        for replica, check_at_s in self._check_at_s.items():
            if check_at_s == -math.inf:
                self._schedule_check(replica, now_s, FIRST_BACKUP_FACTOR * self.reconnection_s)

    def _postpone_backups(self, now_s: float) -> None:
        due_s = now_s + self._jitter_factor * OUTAGE_BACKUP_FACTOR * self.reconnection_s
        for replica, check_at_s in self._check_at_s.items():
            self._check_at_s[replica] = max(check_at_s, due_s)

    def _schedule_check(
        self, replica: str, now_s: float, mean_delay_s: float = BACKUP_CHECK_INTERVAL_S
    ) -> None:
        self._check_at_s[replica] = now_s + mean_delay_s * self._generator.uniform(0.5, 1.5)
