import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.coordinator.state import checkpoints, rounds, scheduling
from joulefed.coordinator.state.scheduling import (
    BURST_COMMIT_COUNT,
    MIN_COMMIT_INTERVAL_S,
    Action,
    CommitPacer,
    OwnerState,
    QueueLoad,
    Wait,
    choose_next_action,
)
from joulefed.protocol.outcomes import RoundPhase
from tests.support.memory_log import MemoryLog


def choose_action(log, time_s, **fields):
    """A commit is allowed from time 0.2, and a refresh of the head is due at 0.5."""
    state = OwnerState(log.partition, log.view, QueueLoad(), 0.2, 0.5)
    return choose_next_action(state._replace(**fields), log.now_s, time_s)


@pytest.fixture
def log():
    memory_log = MemoryLog(quorum=3)
    memory_log.open_round()
    return memory_log


@pytest.mark.parametrize(
    ("queue", "time_s", "expected"),
    [
        (QueueLoad(), 0.1, Wait(0.5)),
        (QueueLoad(), 0.5, Action.REFRESH_HEAD),
        (QueueLoad(2, 2), 0.1, Wait(0.2)),
        (QueueLoad(2, 2), 0.5, Action.COMMIT_REQUESTS),
        (QueueLoad(3, 3), 0.1, Action.COMMIT_REQUESTS),
        (QueueLoad(1, 0, fills_segment=True), 0.1, Action.COMMIT_REQUESTS),
    ],
)
def test_commit_is_paced_unless_it_fills_a_segment_or_the_quorum(log, queue, time_s, expected):
    assert choose_action(log, time_s, queue=queue) == expected


def test_requests_wait_for_an_overdue_opening():
    log = MemoryLog()
    assert choose_action(log, 0.3, queue=QueueLoad(1), refresh_due_at_s=99.0) == Wait(
        0.3 + scheduling.MAX_OPENING_WAIT_S
    )
    log.now_s += scheduling.MAX_OPENING_WAIT_S + 0.1
    assert choose_action(log, 0.3, queue=QueueLoad(1)) is Action.COMMIT_REQUESTS
    log.entry = rounds.open_round(log.view, log.now_s, 0.0)
    assert choose_action(log, 0.3, queue=QueueLoad(1)) is Action.OPEN_ROUND


def test_reports_gather_after_an_announcement(log):
    log.entry = replace(log.entry, opened_at_s=20.0)
    assert choose_action(log, 0.0, queue=QueueLoad(1), refresh_due_at_s=99.0) == Wait(scheduling.GATHERING_S)


def test_round_ends_before_any_commit_and_its_checkpoint_follows_the_fetches(log):
    log.entry = replace(log.entry, phase=RoundPhase.ABANDONED)
    assert choose_action(log, 0.3, queue=QueueLoad(1)) is Action.END_ROUND
    log.partition.ledger.end_round(True)
    assert choose_action(log, 0.3, refresh_due_at_s=99.0) == Wait(0.3 + checkpoints.CHECKPOINT_DELAY_S)
    log.now_s += checkpoints.CHECKPOINT_DELAY_S
    assert choose_action(log, 0.3) is Action.CHECKPOINT


def list_commit_times(pacer, start_s, commit_count):
    times_s = []
    for _ in range(commit_count):
        times_s.append(max(pacer.due_at_s, start_s))
        pacer.record_commit(times_s[-1])
    return times_s


def test_each_idle_period_allows_one_burst():
    pacer = CommitPacer(1.0, 1)
    for start_s in (0.0, 900.0):
        gaps_s = np.diff(list_commit_times(pacer, start_s, 30))
        assert gaps_s[: BURST_COMMIT_COUNT - 1] == pytest.approx(MIN_COMMIT_INTERVAL_S)
        assert gaps_s[BURST_COMMIT_COUNT:] == pytest.approx(1.0)


def test_many_partitions_lengthen_the_interval():
    assert np.diff(list_commit_times(CommitPacer(0.1, 20), 0.0, 30))[-1] == pytest.approx(0.5)


def test_pacers_with_one_origin_are_due_together():
    first_s, second_s = (
        list_commit_times(CommitPacer(1.0, 1, 0.25), start_s, 30)[-1] for start_s in (3.3, 4.1)
    )
    assert first_s == pytest.approx(second_s)
