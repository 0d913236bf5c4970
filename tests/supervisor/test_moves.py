"""The partitions that an added or a drained group moves."""

import pytest

from joulefed.errors import InputError
from joulefed.protocol.membership import ReplicaAddress
from joulefed.supervisor.members import moves
from joulefed.supervisor.members.steps import MemberReport
from tests.deployment.test_placement import place_in_zones

NEW_REPLICAS = [ReplicaAddress(f"new-{index}", f"new-host-{index}", 7400) for index in range(3)]


def complete_moves(membership):
    while membership.is_changing_groups:
        report = MemberReport(False, membership.generation, membership.generation)
        reports = {member.name: report for member in membership.all_members}
        membership = moves.choose_next_step(membership, reports, may_change_owners=True)
    return membership


def list_group_loads(membership, loads):
    return [sum(loads[partition] for partition in group.partitions) for group in membership.groups]


@pytest.mark.parametrize("replica_count", [6, 12, 27])
def test_equal_partitions_stay_evenly_spread(replica_count):
    membership, _ = place_in_zones("abc" * (replica_count // 3))
    loads = [1] * membership.partition_count
    grown = complete_moves(moves.add_group(membership, NEW_REPLICAS, loads))
    drained = complete_moves(moves.drain_group(grown, "group-1", loads))
    for changed, group_count in ((grown, replica_count // 3 + 1), (drained, replica_count // 3)):
        group_loads = list_group_loads(changed, loads)
        assert (len(group_loads), sum(group_loads)) == (group_count, membership.partition_count - 1)
        assert max(group_loads) - min(group_loads) <= 1
    assert drained.removed_names == membership.groups[0].replica_names - set(membership.owner_names)


def test_a_new_group_takes_only_from_the_loaded_one():
    membership, _ = place_in_zones("abcabc")
    loaded = membership.groups[1].partitions
    loads = [100 if partition in loaded else 1 for partition in range(membership.partition_count)]
    (move,) = moves.add_group(membership, NEW_REPLICAS, loads).moves
    assert set(move.partitions) < set(loaded)
    assert len(move.partitions) == len(loaded) // 2


def test_a_repeated_command_changes_nothing_and_a_name_is_used_once():
    membership, _ = place_in_zones("abcabc")
    loads, name = [1] * membership.partition_count, membership.groups[1].replicas[2].name
    draining = moves.drain_group(membership, "group-2", loads)
    assert moves.drain_group(draining, "group-2", loads) is draining
    assert name in draining.list_awaited_sources(partition := draining.moves[0].partitions[0])
    draining = moves.drain_group(draining, "group-2", loads, lost_name=name)
    assert draining.list_awaited_sources(partition) == membership.groups[1].replica_names - {name}
    assert moves.drain_group(draining, "group-2", loads) is draining
    with pytest.raises(InputError, match="lost_name='r0' is not one of"):
        moves.drain_group(draining, "group-2", loads, lost_name="r0")
    replacing = moves.replace_replica(membership, name, NEW_REPLICAS[0])
    replaced = complete_moves(replacing)
    assert moves.replace_replica(replacing, name, NEW_REPLICAS[0]) is replacing
    assert moves.replace_replica(replaced, name, NEW_REPLICAS[0]) is replaced
    with pytest.raises(InputError, match="belongs, or belonged, to another replica"):
        moves.replace_replica(replaced, NEW_REPLICAS[0].name, ReplicaAddress(name, "other-host", 7400))
