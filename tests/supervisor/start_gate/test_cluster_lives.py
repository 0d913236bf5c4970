"""The start gate and the member list's steps, over restores and changes of up to seven members."""

from collections import Counter

import pytest

from joulefed.protocol.membership import Membership, is_majority
from joulefed.supervisor.members import steps
from joulefed.supervisor.start_gate import gate
from tests.supervisor.start_gate.cluster_model import ClusterModel
from tests.supervisor.start_gate.gate_model import LostWriteError

STEP_COUNT = 600


def run_schedules(seeds):
    step_counts = Counter()
    for seed in seeds:
        model = ClusterModel(seed)
        model.run_schedule(STEP_COUNT)
        step_counts += model.step_counts
    return step_counts


def test_no_schedule_loses_a_write_or_prevents_recovery():
    step_counts = run_schedules(range(60))
    comparisons = {f"comparison of {count}" for count in range(1, 8)}
    assert step_counts.keys() >= {"restore", "adding", "copying", "draining", "removing", *comparisons}
    assert step_counts["vouch"] <= 2


def keep_data_of_any_voter(position, _, voter_ids):
    return position is not None and position.member_id in voter_ids


def compare_every_disk(disks, _):
    return {name: disk.position for name, disk in disks.items() if disk.position}


def count_ready_replicas_as_copied(reports, _):
    return {name for name, report in reports.items() if report.copied_generation >= 0}


def store_on_the_old_list_only(membership, names):
    return is_majority(names, membership.storage_lists[0])


PLANTED_BUGS = [
    (ClusterModel, "draws_cluster_ids", False),
    (gate, "has_current_voters", keep_data_of_any_voter),
    (gate, "_select_comparable_positions", compare_every_disk),
    (gate, "_can_elect_older_log", lambda *_: False),
    (steps, "_select_copied", count_ready_replicas_as_copied),
    (Membership, "has_storage_majority", store_on_the_old_list_only),
]


@pytest.mark.parametrize(("owner", "name", "planted_bug"), PLANTED_BUGS, ids=[bug[1] for bug in PLANTED_BUGS])
def test_schedules_find_the_write_that_a_planted_bug_loses(monkeypatch, owner, name, planted_bug):
    monkeypatch.setattr(owner, name, planted_bug)
    with pytest.raises(LostWriteError):
        for seed in range(1000):
            ClusterModel(seed).run_faults(STEP_COUNT)
