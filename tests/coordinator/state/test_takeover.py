import itertools
import math
import time
from collections import Counter

import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.records import Head
from joulefed.coordinator.state.takeover import (
    FETCH_PERIOD_S,
    HEARTBEAT_REQUEST_KEY,
    MID_ROUND_REBALANCE_DELAY_S,
    Liveness,
    TakeoverPolicy,
    build_liveness_record,
)
from joulefed.coordinator.worker.cluster_clock import ClusterClock
from joulefed.protocol.codec import rank_replicas
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.speed import Resource, SlowReplica
from joulefed.storage.metadata import Entry
from tests.support.memory_log import MemoryLog

NAMES = ["a", "b", "c"]
REQUEST = {HEARTBEAT_REQUEST_KEY: b""}


def build_view(owners, phase=RoundPhase.PUBLISHED):
    view = MemoryLog().view
    return replace(
        view, round=replace(view.round, phase=phase), heads=[Head(owner=owner) for owner in owners]
    )


def observe_writes(phase, *writes):
    """Return since when each of two partitions of replica a is silent. Write i has revision and time i."""
    liveness = Liveness(2)
    for index, values in enumerate([{"round": b""}, *writes]):
        changes = {key: Entry(value, index) for key, value in values.items()}
        liveness.record_changes(changes, build_view("aa", phase), index)
    return liveness.silent_since_s


@pytest.mark.parametrize("replica_count", range(2, 8))
def test_partitions_spread_evenly_over_all_replicas_and_over_the_survivors(replica_count):
    names = list("abcdefg"[:replica_count])
    for count, failed in itertools.product(range(1, 65), [None, *names]):
        rankings = [rank_replicas(names, partition, count) for partition in range(count)]
        owners = Counter(next(name for name in ranking if name != failed) for ranking in rankings)
        loads = [owners[name] for name in names if name != failed]
        assert max(loads) - min(loads) <= 1


def test_owner_must_keep_writing_during_a_round():
    assert observe_writes(RoundPhase.OPEN, build_liveness_record("a", 0, [0, 1])) == [1, 1]


def test_idle_owner_must_write_once_after_a_request():
    heartbeat = build_liveness_record("a", 0, [0, 1])
    assert observe_writes(RoundPhase.PUBLISHED, heartbeat) == [math.inf] * 2
    assert observe_writes(RoundPhase.PUBLISHED, heartbeat, REQUEST, REQUEST) == [2, 2]
    assert observe_writes(RoundPhase.PUBLISHED, heartbeat | REQUEST) == [1, 1]


def test_record_counts_only_for_the_partitions_that_it_lists_and_its_replica_owns():
    records = [build_liveness_record("a", 0, [1]), build_liveness_record("b", 0, [0, 1, 2])]
    assert observe_writes(RoundPhase.OPEN, *records) == [0, 1]


def test_heartbeat_before_a_request_does_not_answer_it_although_both_arrive_together():
    liveness, ((key, value),) = Liveness(1), build_liveness_record("a", 0, [0]).items()
    liveness.record_changes(
        {HEARTBEAT_REQUEST_KEY: Entry(b"", 2), key: Entry(value, 1)}, build_view("a"), 7.0
    )
    assert liveness.silent_since_s == [7.0]


@pytest.mark.parametrize(
    ("owner", "available_since_s", "expected_s"),
    [
        ("a", 0.0, [-math.inf, 12.0, 13.0, math.inf]),
        ("a", 30.0, [-math.inf, 30.6, 31.6, math.inf]),
        ("b", 0.0, [12.0, -math.inf, 13.0, math.inf]),
        (None, 0.0, [-math.inf, 12.0, 13.0, math.inf]),
        ("x", 0.0, [-math.inf, 13.0, 14.0, math.inf]),
    ],
)
def test_members_replace_a_silent_owner_in_rank_order(owner, available_since_s, expected_s):
    """Replica x is being removed."""
    policies, view = [TakeoverPolicy(name, 0, 2.0) for name in "abcx"], build_view([owner])
    assert [item.schedule_failover(view, NAMES, 10.0, available_since_s) for item in policies] == expected_s


@pytest.mark.parametrize(
    ("name", "owner", "phase", "expected_s"),
    [
        ("a", "b", RoundPhase.PUBLISHED, FETCH_PERIOD_S),
        ("b", "c", RoundPhase.PUBLISHED, FETCH_PERIOD_S),
        ("a", "b", RoundPhase.OPEN, MID_ROUND_REBALANCE_DELAY_S),
        ("c", "b", RoundPhase.PUBLISHED, math.inf),
    ],
)
def test_returning_replica_reclaims_its_partition_after_the_model_fetches(name, owner, phase, expected_s):
    assert (
        TakeoverPolicy(name, 0, 2.0).schedule_rebalancing(build_view(owner, phase), NAMES, 0.0, 0.0)
        == expected_s
    )


@pytest.mark.parametrize(
    ("age_s", "max_age_s", "expected_s"), [(3600, 0.5, 100), (-3600, 0.5, 100), (3600, float("inf"), 3700)]
)
def test_cluster_clock_ignores_a_skewed_wall_clock(monkeypatch, age_s, max_age_s, expected_s):
    entry = replace(MemoryLog().entry, written_at_s=100.0, written_unix_s=1e6)
    monkeypatch.setattr(time, "time", lambda: 1e6 + age_s)
    monkeypatch.setattr(time, "monotonic", lambda: 7.0)
    clock = ClusterClock(1.0)
    clock.synchronize_with(entry, max_age_s)
    assert clock.get_time() == expected_s


def test_cluster_clock_does_not_step_back_after_a_slow_commit(monkeypatch):
    clock, entry = ClusterClock(1.0), replace(MemoryLog().entry, written_at_s=100.0, written_unix_s=1e6)
    for age_s, max_age_s in ((0.0, float("inf")), (2.5, 0.0)):
        monkeypatch.setattr(time, "time", lambda age_s=age_s: 1e6 + age_s)
        monkeypatch.setattr(time, "monotonic", lambda age_s=age_s: 7.0 + age_s)
        clock.synchronize_with(entry, max_age_s)
        assert clock.get_time() == 100.0 + age_s


def test_running_cluster_clock_ignores_a_skew_below_the_age_of_its_view(monkeypatch):
    clock, entry = ClusterClock(1.0), replace(MemoryLog().entry, written_at_s=100.0, written_unix_s=1e6)
    monkeypatch.setattr(time, "time", lambda: 1e6)
    monkeypatch.setattr(time, "monotonic", lambda: 7.0)
    clock.synchronize_with(entry)
    clock.synchronize_with(replace(entry, written_unix_s=1e6 - 8), max_age_s=9.0)
    assert clock.get_time() == 100.0


@pytest.mark.parametrize(
    ("owners", "expected"), [("abc", "ab"), ("aba", "a"), ("bbc", "a"), ("aacde", "ac"), ("aaade", "a")]
)
def test_successor_follows_the_log_only_while_a_further_failure_is_survivable(owners, expected):
    view, names = build_view(owners), list("abcde"[: len(owners)])
    assert (
        "".join(name for name in names if TakeoverPolicy(name, 0, 2.0).is_warm_standby(view, names))
        == expected
    )


@pytest.mark.parametrize(("probe_failed_at_s", "expected_s"), [(10.7, [11.0, 13.5]), (9.9, [12.5, 13.5])])
def test_failed_probe_after_the_last_write_shortens_the_timeout_of_the_first_standby(
    probe_failed_at_s, expected_s
):
    policies, view = [TakeoverPolicy(name, 0, 2.0) for name in "bc"], build_view("a")
    assert [
        item.schedule_failover(view, NAMES, 10.0, 11.9, probe_failed_at_s) for item in policies
    ] == expected_s


def mark_slow(view, names):
    return replace(view, slow_replicas={name: SlowReplica(name, Resource.CPU, 0.1) for name in names})


@pytest.mark.parametrize(
    ("owner", "slow_names", "expected_s"),
    [
        ("a", "", [math.inf, math.inf, math.inf]),
        ("a", "a", [math.inf, 10.0, 12.0]),
        ("a", "b", [math.inf, math.inf, math.inf]),
        ("b", "b", [10.0, math.inf, 12.0]),
        ("a", "ab", [math.inf, math.inf, 10.0]),
        ("a", "abc", [math.inf, math.inf, math.inf]),
    ],
)
def test_only_a_faster_standby_takes_over_from_a_slow_owner(owner, slow_names, expected_s):
    view = mark_slow(build_view(owner, RoundPhase.OPEN), slow_names)
    assert [TakeoverPolicy(name, 0, 2.0).schedule_handover(view, NAMES, 10.0) for name in NAMES] == expected_s


def test_standbys_do_not_race_for_the_partition_of_a_slow_owner():
    view = mark_slow(build_view("a"), "a")
    assert TakeoverPolicy("c", 0, 2.0).schedule_rebalancing(view, NAMES, 0.0, 0.0) == math.inf


def test_slow_replica_reclaims_nothing_but_is_the_last_to_replace_a_failed_owner():
    view = mark_slow(build_view("b"), "a")
    slow = TakeoverPolicy("a", 0, 2.0)
    healthy = TakeoverPolicy("c", 0, 2.0)
    assert slow.schedule_rebalancing(view, NAMES, 0.0, 0.0) == math.inf
    due_times_s = [policy.schedule_failover(view, NAMES, 0.0, 0.0) for policy in (healthy, slow)]
    assert due_times_s[0] < due_times_s[1] < math.inf
    assert not slow.is_warm_standby(view, NAMES)
