"""When a large partition writes its checkpoints."""

import math

import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.formats import RoundEnd
from joulefed.coordinator.state import checkpoints, rounds
from joulefed.coordinator.state.scheduling import Action, OwnerState, QueueLoad, choose_next_action
from joulefed.protocol.outcomes import RoundPhase
from tests.support.memory_log import MemoryLog


@pytest.fixture
def log(monkeypatch):
    monkeypatch.setattr(checkpoints, "MIN_LARGE_SENSOR_COUNT", 0)
    return MemoryLog()


def abandon_round(log):
    log.open_round()
    log.entry = replace(log.entry, phase=RoundPhase.ABANDONED, written_at_s=log.now_s)
    log.commit_fields(ended=RoundEnd(False, log.now_s))


def archive_round(log):
    log.commit_fields(archive=log.partition.build_archive(None, 0))


def choose_action(log, view):
    return choose_next_action(OwnerState(log.partition, view, QueueLoad(), 0.0, math.inf), log.now_s, 0.0)


def test_partitions_take_turns_over_the_rounds_and_over_the_idle_time(log):
    abandon_round(log)
    archive_round(log)
    view = replace(log.view, heads=16 * log.view.heads)
    times_s = {}
    for log.partition.index in range(16):
        due_s = checkpoints.schedule_idle_checkpoint(log.partition, view, False, log.now_s)
        if due_s < math.inf:
            times_s[log.partition.index] = round(due_s - log.now_s)
    assert times_s == {3: 23, 7: 27, 11: 31, 15: 35}


@pytest.mark.parametrize(("lead_s", "is_written"), [(31.0, True), (29.0, False), (0.0, False), (-60.0, True)])
def test_no_checkpoint_starts_shortly_before_an_opening(log, lead_s, is_written):
    for _ in range(checkpoints.CHECKPOINT_ROUND_COUNT):
        abandon_round(log)
        archive_round(log)
    log.now_s = log.entry.next_open_at_s - lead_s
    assert (choose_action(log, log.view) is Action.IDLE_CHECKPOINT) == is_written


def test_rounds_without_idle_time_are_archived_until_the_replay_reaches_its_bound(log):
    actions = []
    for _ in range(checkpoints.MAX_REPLAY_ROUND_COUNT):
        abandon_round(log)
        announced = replace(log.view, round=rounds.open_round(log.view, log.now_s, 0.0))
        actions.append(choose_action(log, announced))
        archive_round(log)
        assert choose_action(log, replace(announced, heads=log.view.heads)) is Action.OPEN_ROUND
    assert actions == [*5 * [Action.ARCHIVE_ROUND], Action.CHECKPOINT]
