"""A finite model of three replicas that restart after a power cut, one of them with a corrupt database.

The leader copies its database to each member whose log ends before its snapshot. Every order of starts,
comparisons and further power cuts is explored, with the product's rules.
"""

from itertools import product
from typing import NamedTuple

import pytest

from joulefed.storage.etcd_records import Header, KeyRange
from joulefed.supervisor.etcd import comparison
from joulefed.supervisor.start_gate import gate
from tests.supervisor.etcd.test_comparison import RECORDS
from tests.supervisor.start_gate.gate_model import MEMBERSHIP, NAMES, VOTER_IDS, LostWriteError

LAGGING_INDEX, SNAPSHOT_INDEX, COMMITTED_INDEX, UNCOMMITTED_INDEX = range(4)
CURRENT_DATABASES = ("intact", "flipped_revision")  # They have every committed value.


class Member(NamedTuple):
    database: str | None  # A key of RECORDS; None once it counts as empty.
    index: int
    is_running: bool = False


def start_members(members, names):
    """Yield the result for each possible leader."""
    running = {name: item for name, item in members.items() if item.is_running or name in names}
    for leader in running.values():
        if leader.index == max(item.index for item in running.values()):
            yield members | {
                name: Member((leader if item.index < SNAPSHOT_INDEX else item).database, leader.index, True)
                for name, item in running.items()
            }


def read_disk(member_id, member):
    snapshot_index = min(member.index, SNAPSHOT_INDEX)
    return gate.Disk(
        member.database and gate.RaftPosition(1, member_id, VOTER_IDS, 1, member.index, snapshot_index)
    )


def list_successors(members):
    ranges = {
        name: KeyRange(Header(revision=10), RECORDS[item.database])
        for name, item in members.items()
        if item.is_running
    }
    for name, keys in ranges.items():
        is_served = not keys.is_corrupt and sum(map(keys.has_same_entries, ranges.values())) > 1
        if is_served and members[name].database not in CURRENT_DATABASES:
            raise LostWriteError(f"a witness confirms {name} in {members}")
    if sum(item.database is None for item in members.values()) > 1:
        raise LostWriteError(f"no majority is left in {members}")
    yield {name: item._replace(is_running=False) for name, item in members.items()}
    for name in comparison.find_corrupt_members(ranges):
        yield members | {name: Member(None, LAGGING_INDEX)}
    if not ranges:
        disks = {name: read_disk(member_id, members[name]) for member_id, name in enumerate(NAMES)}
        for group in gate.list_starting_groups(disks, MEMBERSHIP):
            yield from start_members(members, group)
    elif len(ranges) == 2 and comparison.may_copy_database(ranges, len(NAMES)):
        yield from start_members(members, NAMES)


def explore_restarts():
    third_indexes, indexes = (LAGGING_INDEX, COMMITTED_INDEX), (COMMITTED_INDEX, UNCOMMITTED_INDEX)
    for corrupt_name, database, *ends in product(NAMES, RECORDS, indexes, indexes, third_indexes):
        initial = tuple(
            Member(database if name == corrupt_name else "intact", index)
            for name, index in zip(NAMES, ends, strict=True)
        )
        states, queue = {initial}, [initial]
        while queue:
            successors = {
                tuple(item.values()) for item in list_successors(dict(zip(NAMES, queue.pop(), strict=True)))
            }
            queue += successors - states
            states |= successors
        assert any(len(set(state)) == 1 and state[0].is_running for state in states), initial


def test_corrupt_database_is_never_served_and_costs_no_second_disk():
    explore_restarts()


@pytest.mark.parametrize(
    ("module", "name", "result"), [(gate, "_needs_snapshot", False), (comparison, "may_copy_database", True)]
)
def test_model_finds_the_loss_if_an_unverified_database_is_copied(monkeypatch, module, name, result):
    monkeypatch.setattr(module, name, lambda *_: result)
    with pytest.raises(LostWriteError):
        explore_restarts()
