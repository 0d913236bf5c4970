"""For how long each replica kept a partition from serving in a round. No decision depends on it. No I/O.

A partition is *stalled* while a request waits longer than a commit should take, or while nobody writes its
head. An owner rewrites the head every few seconds of an open round, so that silence means that it was paused,
down or cut off. The totals are in the head, where a successor and the leader find them.
"""

import math

from joulefed.coordinator.log.records import RoundEntry, StallTotals, View
from joulefed.protocol.operator import Stall
from joulefed.protocol.outcomes import RoundPhase

REFRESH_INTERVAL_S = 3.0  # Between two writes of a head in an open round, on the cluster clock.
MIN_REFRESH_INTERVAL_S = 0.5  # In real seconds.
TOLERANCE_S = 1.0  # In real seconds: of a commit, beyond its interval, and of a write of the head.


def extend_stall_totals(
    totals: StallTotals,
    entry: RoundEntry,
    writer: str | None,
    now_s: float,
    time_scale: float,
    overdue_since_s: float = math.inf,
) -> StallTotals:
    """Return `totals` as of a write by `writer`, whose oldest request was due at `overdue_since_s`."""
    durations_s = dict(totals.durations_s) if totals.round_id == entry.round_id else {}
    start_s = max(totals.written_at_s, entry.opened_at_s)
    end_s = now_s if entry.phase is RoundPhase.OPEN else min(now_s, entry.closed_at_s)
    max_gap_s = max(REFRESH_INTERVAL_S, MIN_REFRESH_INTERVAL_S * time_scale) + TOLERANCE_S * time_scale
    silent_s = max(end_s - start_s - max_gap_s, 0.0)
    waiting_s = end_s - max(overdue_since_s, start_s)
    for name, duration_s in ((totals.writer or writer, silent_s), (writer, waiting_s - silent_s)):
        if name is not None and duration_s > 0:
            durations_s[name] = durations_s.get(name, 0.0) + duration_s
    return StallTotals(entry.round_id, writer, now_s, durations_s)


def list_stalls(view: View, time_scale: float) -> tuple[Stall, ...]:
    """Return the stalls of the closed round in `view`, including those that lasted until its close."""
    entry = view.round
    stalls = []
    for partition, head in enumerate(view.heads):
        totals = extend_stall_totals(head.stalls, entry, head.owner, entry.closed_at_s, time_scale)
        stalls += [
            Stall(partition=partition, replica=name, duration_s=round(duration_s, 1))
            for name, duration_s in totals.durations_s.items()
            if duration_s >= TOLERANCE_S * time_scale
        ]
    return tuple(stalls)
