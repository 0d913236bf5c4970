"""The start gate and the steps, while the replicas of groups gain and lose their votes."""

from collections import Counter

import pytest

from tests.supervisor.start_gate.gate_model import LostWriteError
from tests.supervisor.start_gate.test_cluster_lives import PLANTED_BUGS, STEP_COUNT
from tests.supervisor.start_gate.voter_model import VoterModel

# The other two concern disks from a time with one or two voters.
BUGS = [bug for bug in PLANTED_BUGS if bug[1] not in ("has_current_voters", "_select_comparable_positions")]


def run_schedules(seeds):
    step_counts = Counter()
    for seed in seeds:
        model = VoterModel(seed)
        model.run_schedule(STEP_COUNT)
        step_counts += model.step_counts
    return step_counts


def test_no_schedule_loses_a_write_or_prevents_recovery():
    comparisons = {f"comparison of {count}" for count in range(3, 7)}
    assert run_schedules(range(30)).keys() >= {
        "restore",
        "adding",
        "copying",
        "draining",
        "removing",
        *comparisons,
    }


@pytest.mark.parametrize(("owner", "name", "planted_bug"), BUGS, ids=[bug[1] for bug in BUGS])
def test_schedules_find_the_write_that_a_planted_bug_loses(monkeypatch, owner, name, planted_bug):
    monkeypatch.setattr(owner, name, planted_bug)
    with pytest.raises(LostWriteError):
        for seed in range(300):
            VoterModel(seed).run_faults(STEP_COUNT)
