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


@pytest.mark.parametrize("seed", [716, 1297, 1677, 4909])
def test_power_cut_during_a_change_or_a_rebuild_needs_no_operator(seed):
    ClusterModel(seed).run_schedule(STEP_COUNT)


def start_two_disks_from_before_a_growth_beside_the_newest(model, monkeypatch):
    def run_until_ready():
        for _ in range(400):
            if (
                all(item.copied_generation >= 0 for item in machines.values())
                and not model.membership.changing_member
            ):
                return
            for machine in machines.values():
                model.make_progress(machine)
        raise AssertionError(
            [(item.phase, item.disk.log and item.disk.applied.voters) for item in machines.values()]
        )

    machines = model.machines
    run_until_ready()
    old_disks = {name: machines[name].disk for name in ("replica-0", "replica-1")}
    while len(machines) < 5:
        model.add_replica(machines["replica-0"])
        run_until_ready()
    for name, disk in old_disks.items():
        machines[name].disk, machines[name].is_damaged = disk, True
    model.cut_power(None)
    with monkeypatch.context() as patch:
        patch.setattr(gate, "list_starting_groups", lambda disks, _: [(find_newest_name(disks), *old_disks)])
        run_until_ready()


def find_newest_name(disks):
    intact_names = sorted(disks)[2:]
    return max(intact_names, key=lambda name: (disks[name].position.term, disks[name].position.index))


def test_older_logs_in_a_starting_group_lose_a_write_unless_they_are_isolated(monkeypatch):
    def run_seeds():
        for model in map(ClusterModel, range(100)):
            if len(model.machines) == 3:
                start_two_disks_from_before_a_growth_beside_the_newest(model, monkeypatch)

    run_seeds()
    monkeypatch.setattr(gate, "_can_elect_older_log", lambda *_: False)
    with pytest.raises(LostWriteError):
        run_seeds()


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
    (gate, "_has_log_of", lambda *_: True),
    (steps, "select_copied", count_ready_replicas_as_copied),
    (Membership, "has_storage_majority", store_on_the_old_list_only),
]


@pytest.mark.parametrize(("owner", "name", "planted_bug"), PLANTED_BUGS, ids=[bug[1] for bug in PLANTED_BUGS])
def test_schedules_find_the_write_that_a_planted_bug_loses(monkeypatch, owner, name, planted_bug):
    monkeypatch.setattr(owner, name, planted_bug)
    with pytest.raises(LostWriteError):
        for seed in range(1000):
            ClusterModel(seed).run_faults(STEP_COUNT)
