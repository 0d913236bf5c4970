"""When a standby takes over a partition. No I/O; times are monotonic real seconds.

Safety does not depend on these rules, because every commit compares the partition's head. They only choose
between a long outage and a needless takeover.

Each worker process has one liveness record, which lists the partitions that it serves. Every write of the
process rewrites that record, and a *heartbeat* rewrites nothing else. While a round is in progress, an owner
must keep writing. Between rounds that would be most of the cluster's work, so it must write only once after
each *heartbeat request*: a change of `round`, or of a key that any process may rewrite.

All processes see the same writes in the same order, so each can tell since when an owner's write has been
outstanding, without comparing clocks. The owner sends a heartbeat after a fraction of the failover timeout,
and a standby takes over after all of it. A process that no longer serves a partition omits it from its
record, so its other partitions do not hide the failure.

Most of that timeout is an allowance for a busy owner. So when a heartbeat is overdue, a standby *probes* the
supervisor of the owner's replica, which is idle under any load. If that is silent too, the machine is down or
cut off, and the first standby takes over after half of the timeout.

A replica that has found itself slow (`supervisor/speed/`) ranks last, and loses its partitions at once.
"""

import math
from typing import NamedTuple

import msgspec

from joulefed.coordinator.log.records import ROUND_KEY, View, get_head_key
from joulefed.protocol.codec import rank_replicas
from joulefed.storage.metadata import Snapshot
from joulefed.storage.slow_replicas import SLOW_KEY_PREFIX, move_slow_to_end

LIVENESS_KEY_PREFIX = "liveness/"
HEARTBEAT_REQUEST_KEY = "heartbeat-request"

# Multiples of the failover timeout.
PROBE_FACTOR = 0.35  # An owner sends its heartbeat shortly before.
UNREACHABLE_FACTOR = 0.5  # The timeout after a failed probe.
RANK_DELAY_FACTOR = 0.5  # Each further standby's additional wait.
HANDOVER_RANK_DELAY_FACTOR = 1.0  # The same if the owner is slow. It still serves meanwhile.
RECOVERY_GRACE_FACTOR = 0.3  # The owner's time for a heartbeat after an outage of the metadata store.

REBALANCE_DELAY_S = 5.0
FETCH_PERIOD_S = 10.0  # On the cluster clock. Moving a partition earlier would interrupt model fetches.
MID_ROUND_REBALANCE_DELAY_S = 120.0

_decode_partitions = msgspec.msgpack.Decoder(list[int]).decode


def build_liveness_record(replica_name: str, process_id: int, partitions: list[int]) -> dict[str, bytes]:
    """Return the key and the value by which a process states that it serves `partitions`."""
    return {f"{LIVENESS_KEY_PREFIX}{process_id}/{replica_name}": msgspec.msgpack.encode(partitions)}


class Liveness:
    """What one process has observed of the owners' writes."""

    def __init__(self, partition_count: int) -> None:
        self.silent_since_s = [math.inf] * partition_count  # Infinity if no write is outstanding.
        self.requested_at_s = -math.inf  # Of the newest heartbeat request.
        self.round_changed_at_s = -math.inf
        self.slow_changed_at_s = -math.inf  # Of the set of slow replicas.
        self._partitions = {get_head_key(partition): partition for partition in range(partition_count)}

    def record_changes(self, changes: Snapshot, view: View, time_s: float) -> None:
        """Record `changes`, which `view` includes. Only a later revision answers a request."""
        request_keys = (ROUND_KEY, HEARTBEAT_REQUEST_KEY)
        for key in sorted(changes, key=lambda key: (changes[key].revision, key in request_keys)):
            if key in request_keys:
                self.requested_at_s = time_s
                self.silent_since_s = [min(since_s, time_s) for since_s in self.silent_since_s]
            for partition in self._list_served_partitions(key, changes[key].value, view):
                self.silent_since_s[partition] = math.inf if view.round.has_ended else time_s
        if ROUND_KEY in changes:
            self.round_changed_at_s = time_s
        if any(key.startswith(SLOW_KEY_PREFIX) for key in changes):
            self.slow_changed_at_s = time_s

    def _list_served_partitions(self, key: str, value: bytes, view: View) -> list[int]:
        if not key.startswith(LIVENESS_KEY_PREFIX):
            return [self._partitions[key]] if key in self._partitions else []
        replica_name, count = key.split("/", 2)[2], len(self._partitions)
        listed = _decode_partitions(value)
        return [index for index in listed if index < count and view.heads[index].owner == replica_name]


class TakeoverPolicy(NamedTuple):
    """The rules for the standby of `partition` on the replica `name`."""

    name: str
    partition: int
    timeout_s: float
    time_scale: float = 1.0

    def is_warm_standby(self, view: View, owner_names: list[str]) -> bool:
        """Return whether to follow the log: to reclaim the partition, or to survive the next failure."""
        ranking = self._rank_owners(view, owner_names)
        down_names = set(owner_names[: len(view.heads)]) - {head.owner for head in view.heads}
        owner = view.heads[self.partition].owner
        successors = [name for name in ranking if name != owner and name not in down_names]
        is_failure_survivable = 2 * (len(down_names) + 1) < len(owner_names)
        return self.name == ranking[0] or (is_failure_survivable and self.name == successors[0])

    def schedule_failover(
        self,
        view: View,
        owner_names: list[str],
        silent_since_s: float,
        available_since_s: float,
        probe_failed_at_s: float = -math.inf,
    ) -> float:
        """Return when to replace the owner, given that the store has been available since that time."""
        ranking = self._rank_owners(view, owner_names)
        owner = view.heads[self.partition].owner
        if self.name not in ranking:
            return math.inf
        if self.name == owner or (self.name == ranking[0] and owner not in ranking):
            return -math.inf
        rank = [name for name in ranking if name != (owner or ranking[0])].index(self.name)
        if rank == 0 and probe_failed_at_s > silent_since_s:
            return silent_since_s + UNREACHABLE_FACTOR * self.timeout_s
        return rank * RANK_DELAY_FACTOR * self.timeout_s + max(
            silent_since_s + self.timeout_s, available_since_s + RECOVERY_GRACE_FACTOR * self.timeout_s
        )

    def schedule_handover(self, view: View, owner_names: list[str], since_s: float) -> float:
        """Return when to take the partition from a slow owner. That has been possible since `since_s`."""
        owner = view.heads[self.partition].owner
        ranking = [name for name in self._rank_owners(view, owner_names) if name not in view.slow_replicas]
        if owner not in view.slow_replicas or self.name not in ranking:
            return math.inf
        return since_s + ranking.index(self.name) * HANDOVER_RANK_DELAY_FACTOR * self.timeout_s

    def schedule_rebalancing(
        self, view: View, owner_names: list[str], round_changed_at_s: float, ready_since_s: float
    ) -> float:
        """Return when to take the partition from a healthy owner that ranks after this replica."""
        ranking = self._rank_owners(view, owner_names)
        owner = view.heads[self.partition].owner
        if self.name not in ranking or owner not in ranking[ranking.index(self.name) :]:
            return math.inf
        if owner in view.slow_replicas and self.name not in view.slow_replicas:
            return math.inf  # All standbys would race. `schedule_handover` gives them turns.
        idle_at_s = (
            round_changed_at_s + FETCH_PERIOD_S / self.time_scale if view.round.has_ended else math.inf
        )
        return min(
            max(ready_since_s + REBALANCE_DELAY_S, idle_at_s), ready_since_s + MID_ROUND_REBALANCE_DELAY_S
        )

    def _rank_owners(self, view: View, owner_names: list[str]) -> list[str]:
        preferred_names = (
            view.membership.select_partition(self.partition).preferred_names if view.membership else ()
        )
        ranking = rank_replicas(owner_names, self.partition, len(view.heads), preferred_names)
        return move_slow_to_end(ranking, view.slow_replicas)
