import numpy as np
import pytest

from joulefed.coordinator.state.commit_pacing import BURST_COMMIT_COUNT, MIN_COMMIT_INTERVAL_S, CommitPacer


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
