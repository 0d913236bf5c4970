"""When a replica counts as slow. No I/O; times are monotonic seconds.

A delay alone proves nothing: the replica may be overloaded, and its standby would then be no faster. So a
delay only starts a test, which measures the *speed* of one resource: what the resource delivers to the test
and to the replica's own load together, as a fraction of a rate that is sufficient. A busy machine therefore
has full speed. The other replicas run the same test at the same time, and a replica is slow only if a
majority of all is far faster. So none is slow if all are equally affected.

A slow replica has little load, so its delays show nothing. It repeats the tests until it is nearly as fast as
the others, several times in a row. journal/slow-replicas.md has the measurements.
"""

import math
from collections import deque
from collections.abc import Collection, Sequence

# Of the majority's speed. Without one of three replicas, the others have 1.5 times the load.
SLOW_FRACTION = 0.4
CERTAIN_FRACTION = 0.07  # The tests repeat until the product of their fractions is below this.
RECOVERED_FRACTION = 0.6
RECOVERY_TEST_COUNT = 3
MIN_RETEST_INTERVAL_S = 2.0
MAX_RETEST_INTERVAL_S = 20.0
MIN_COOLDOWN_S = 0.5
MAX_COOLDOWN_S = 4.0
MAX_COMPARISON_COOLDOWN_S = 16.0  # A comparison loads every replica.
COOLDOWN_WINDOW_S = 90.0


def find_majority_speed(peer_speeds: Collection[float], replica_count: int) -> float:
    """Return the speed that a majority of all replicas reaches; 0 if too few peers have answered."""
    majority_count = replica_count // 2 + 1
    return sorted(peer_speeds)[-majority_count] if len(peer_speeds) >= majority_count else 0.0


def is_slow(own_speeds: Sequence[float], majority_speed: float) -> bool | None:
    """Decide on consecutive tests, of which the others also ran the last. None asks for a further one."""
    if max(own_speeds) >= SLOW_FRACTION * majority_speed:
        return False
    if math.prod(speed / majority_speed for speed in own_speeds) < CERTAIN_FRACTION:
        return True
    return None


def has_recovered(own_speed: float, peer_speeds: Collection[float]) -> bool:
    """Compare with the median, so that a replica also recovers while another is down."""
    reference_speed = sorted(peer_speeds)[(len(peer_speeds) - 1) // 2] if peer_speeds else 1.0
    return own_speed >= RECOVERED_FRACTION * reference_speed


class Cooldown:
    """A test takes from the resource that it measures, so each that finds nothing delays the next more."""

    def __init__(self) -> None:
        self.until_s = -math.inf
        self._test_times_s: deque[float] = deque()

    def record_passed_test(self, now_s: float, was_comparison: bool) -> None:
        while self._test_times_s and self._test_times_s[0] < now_s - COOLDOWN_WINDOW_S:
            self._test_times_s.popleft()
        max_s = MAX_COMPARISON_COOLDOWN_S if was_comparison else MAX_COOLDOWN_S
        self.until_s = now_s + min(MIN_COOLDOWN_S * 2 ** len(self._test_times_s), max_s)
        self._test_times_s.append(now_s)
