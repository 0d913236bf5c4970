"""The rules of groups and moves, under restarts, damaged disks and outdated lists."""

import itertools
from collections import Counter

import pytest

from joulefed.protocol.membership import Membership, is_majority
from joulefed.storage import metadata
from joulefed.supervisor.members import moves, steps
from tests.supervisor.group_model import PROFILES, GroupModel
from tests.supervisor.start_gate.gate_model import LostWriteError

TURN_COUNT = 300


def run_schedules(seeds):
    step_counts = Counter()
    for seed in seeds:
        model = GroupModel(seed)
        model.run_schedule(TURN_COUNT)
        step_counts += model.step_counts
    return step_counts


def test_no_schedule_loses_a_blob_or_leaves_a_move_unfinished():
    kinds = {"commit", "add", "drain", "replace", "copy", "undo", "finish", "delete", "remove", "hand over"}
    kinds |= {"add spare", "remove spare", "change spare"}
    kinds |= {f"vote {state}" for state in ("adding", "copying", "draining", "removing")}
    assert run_schedules(range(20)).keys() >= kinds


list_epoch_keys = metadata.list_epoch_keys


def omit_the_member_list(membership, partition):
    return [key for key in list_epoch_keys(membership, partition) if key != metadata.MEMBERS_KEY]


def omit_the_epoch_of_the_target(membership, partition):
    return [metadata.MEMBERS_KEY, metadata.get_epoch_key(membership.find_group(partition))]


def omit_the_target_from_a_step(_, membership):
    return [metadata.MEMBERS_KEY, *metadata.list_source_epoch_keys(membership)]


def wait_for_a_majority(names, reports, generation):
    return is_majority(steps.select_copied(reports, generation), names)


def accept_reports_of_any_generation(names, reports, _):
    return names <= steps.select_copied(reports, 0)


def store_on_the_source_only(membership, names):
    return is_majority(names, membership.storage_lists[0])


PLANTED_BUGS = {
    "start_raises_no_group_epoch": (metadata, "list_group_epoch_keys", lambda *_: []),
    "commit_compares_the_voters_epoch": (metadata, "list_epoch_keys", lambda *_: [metadata.EPOCH_KEY]),
    "commit_omits_the_member_list": (metadata, "list_epoch_keys", omit_the_member_list),
    "commit_omits_the_epoch_of_the_target": (metadata, "list_epoch_keys", omit_the_epoch_of_the_target),
    "commit_stores_on_the_source_only": (Membership, "has_storage_majority", store_on_the_source_only),
    "step_omits_the_epoch_of_the_target": (GroupModel, "list_step_keys", omit_the_target_from_a_step),
    "step_ignores_a_restart_of_the_source": (GroupModel, "has_source_restarted", lambda _: False),
    "copy_omits_a_silent_source": (Membership, "list_awaited_sources", lambda *_: frozenset()),
    "deletion_hands_nothing_over": (GroupModel, "hand_over_blobs", lambda *_: True),
    "repair_copies_nothing": (GroupModel, "repair_blob", lambda *_: None),
    "step_waits_for_a_majority": (moves, "_have_all_copied", wait_for_a_majority),
    "step_accepts_outdated_reports": (moves, "_have_all_copied", accept_reports_of_any_generation),
}
# Only one profile finds each of these, so the search starts at a seed of that profile.
FIRST_SEEDS = {
    "step_omits_the_epoch_of_the_target": 3,
    "step_ignores_a_restart_of_the_source": 5,
    "repair_copies_nothing": 335,
}


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_schedules_find_the_blob_that_a_planted_bug_loses(monkeypatch, name):
    monkeypatch.setattr(*PLANTED_BUGS[name])
    if name == "step_omits_the_epoch_of_the_target":  # The hand-over would repair that loss.
        monkeypatch.setattr(*PLANTED_BUGS["deletion_hands_nothing_over"])
    step = len(PROFILES) if name in FIRST_SEEDS else 1
    with pytest.raises(LostWriteError):
        for seed in itertools.islice(itertools.count(FIRST_SEEDS.get(name, 0), step), 300):
            GroupModel(seed).run_faults(TURN_COUNT)
