"""Finds the partitions that the coordinator served badly in a round. No I/O.

The replicas measure their own stalls (`coordinator/state/stalls.py`). A slow link to a replica causes none,
because its requests wait in the network. But farms hash to partitions, so those of one partition share
nothing except its owner. If far more of them were late than of the others, the owner is the cause.
"""

import math
from typing import NamedTuple

import numpy as np

from joulefed.planner.types import Indexes, Mask
from joulefed.protocol.operator import RoundSummary

MIN_STALL_S = 2.0
MIN_STALL_FRACTION = 0.25  # Of a slow round's extra time. A shorter stall does not explain it.
MIN_ABANDONING_STALL_FRACTION = 0.1  # Of an abandoned round, which had time to recover from a shorter one.
MIN_ODDS = 10_000  # Against the hash putting so many late farms into one replica's partitions.
MIN_SHARED_FRACTION = 0.75  # Of all farms. So many backhauls rarely slow down together.
MIN_SHARED_FARM_COUNT = 10


class CoordinatorFault(NamedTuple):
    partitions: frozenset[int]
    description: str


def find_stalls(summary: RoundSummary, due_s: float) -> CoordinatorFault | None:
    """Return the stalls that are long enough to explain why the round had not closed at `due_s`."""
    if summary.publish_delay_s is None:
        min_stall_s = MIN_ABANDONING_STALL_FRACTION * summary.close_delay_s
    else:
        min_stall_s = MIN_STALL_FRACTION * (summary.close_delay_s - due_s)
    totals_s: dict[int, float] = {}
    for stall in summary.stalls:
        totals_s[stall.partition] = totals_s.get(stall.partition, 0.0) + stall.duration_s
    partitions = frozenset(
        key for key, total_s in totals_s.items() if total_s >= max(min_stall_s, MIN_STALL_S)
    )
    if not partitions:
        return None
    names = {
        stall.replica
        for stall in summary.stalls
        if stall.partition in partitions and 4 * stall.duration_s >= totals_s[stall.partition]
    }
    longest_s = max(totals_s.values())
    return CoordinatorFault(
        partitions,
        f"the coordinator was slow or down: {_join_names(names)} left requests waiting for {longest_s:.0f} s",
    )


def describe_slow_replicas(summary: RoundSummary) -> str:
    """Return a sentence for each, whether or not it delayed the round."""
    return "".join(
        f" {replica.name} had handed over its partitions, because {replica.describe_cause()}."
        for replica in summary.slow_replicas
    )


def find_slow_owners(summary: RoundSummary, partitions: Indexes, is_late: Mask) -> CoordinatorFault | None:
    """Return the replicas whose farms were late together. Both arrays have one entry per active farm."""
    names = dict(enumerate(summary.owners))
    owners = np.array([names.get(index) or f"partition {index}" for index in partitions.tolist()])
    groups = {name: is_late[owners == name] for name in set(owners.tolist())}
    slow_names = {
        name
        for name, group in groups.items()
        if any(_is_unusually_late(group, other) for other in groups.values())
    }
    if not slow_names:
        return None
    is_affected = np.isin(owners, list(slow_names))
    return CoordinatorFault(
        frozenset(partitions[is_affected].tolist()),
        f"the coordinator was slow to reach at {_join_names(slow_names)}: "
        f"{_format_share(is_late[is_affected])} farms there were late, "
        f"against {_format_share(is_late[~is_affected])} elsewhere",
    )


def find_shared_delay(partitions: Indexes, is_delayed: Mask) -> CoordinatorFault | None:
    """Return all partitions, if the messages of nearly all active farms were delayed."""
    if is_delayed.sum() < max(MIN_SHARED_FRACTION * len(is_delayed), MIN_SHARED_FARM_COUNT):
        return None
    return CoordinatorFault(
        frozenset(partitions.tolist()),
        f"the coordinator, or a network that the farms share, delayed {_format_share(is_delayed)} farms",
    )


def _format_share(mask: Mask) -> str:
    return f"{np.count_nonzero(mask):,} of {len(mask):,}"


def _is_unusually_late(group: Mask, other: Mask) -> bool:
    """Compare two owners' farms, by the hypergeometric probability of their late counts."""
    if group.mean() <= 2 * other.mean():
        return False
    late_count = int(group.sum())
    other_count = int(other.sum())
    case_count = math.comb(len(group), late_count) * math.comb(len(other), other_count)
    return case_count * MIN_ODDS < math.comb(len(group) + len(other), late_count + other_count)


def _join_names(names: set[str]) -> str:
    *others, last = sorted(names)
    return f"{', '.join(others)} and {last}" if others else last
