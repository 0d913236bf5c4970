"""The voters that each command plans, and the order in which they change."""

import random
import time
from collections import Counter

import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.records import ROUND_KEY, encode_stored
from joulefed.errors import InputError
from joulefed.protocol.membership import MemberState, ReplicaAddress
from joulefed.protocol.outcomes import RoundPhase
from joulefed.storage.metadata import Entry
from joulefed.supervisor.members import mover, moves, steps, voters
from joulefed.supervisor.members.steps import MemberReport
from tests.deployment.test_placement import place_in_zones
from tests.support.memory_log import MemoryLog


class Cluster:
    """Every replica reports each list at once, except `dead_names`."""

    def __init__(self, zone_names, partition_count=None):
        self.membership, self.zones = place_in_zones(zone_names, partition_count)
        self.dead_names = set()
        self.names_without_etcd = set()

    def get_reports(self):
        generation = self.membership.generation
        return {
            item.name: MemberReport(
                item.state is MemberState.REGISTERED,
                generation,
                generation,
                item.name not in self.names_without_etcd,
            )
            for item in self.membership.all_members
            if item.name not in self.dead_names
        }

    def create_address(self, zone):
        name = f"n{len(self.zones)}"
        self.zones[name] = zone
        return ReplicaAddress(name, name, 7400)

    def begin_change(self, following, leaving_name=""):
        self.membership = voters.plan_voters(
            self.membership, following, self.zones, self.get_reports(), leaving_name
        )

    def add_group(self):
        loads = [1] * self.membership.partition_count
        self.begin_change(moves.add_group(self.membership, list(map(self.create_address, "abc")), loads))

    def replace_replica(self, name, address=None):
        address = address or self.create_address(self.zones[name])
        self.begin_change(moves.replace_replica(self.membership, name, address), name)

    def take_steps(self, is_between_rounds=True):
        """Return the number of active voters after each step."""
        counts = []
        while following := mover.choose_next_step(self.membership, self.get_reports(), is_between_rounds):
            assert not (following.changing_member and any(move.is_copying for move in following.moves))
            self.membership = following
            counts.append(len(following.owner_names))
        return counts

    def check_spread(self):
        membership = self.membership
        assert not membership.is_changing_groups and len(membership.members) == 5
        assert max(Counter(map(self.zones.get, membership.owner_names)).values()) == 2
        counts = [
            len(group.replica_names.intersection(membership.owner_names)) for group in membership.groups
        ]
        assert max(counts) <= (3 if len(membership.all_members) == 6 else 2)


@pytest.mark.parametrize("dead_names", [set(), {"r1"}])
def test_a_cluster_grown_from_three_has_five_spread_voters_that_store_only_partition_0(dead_names):
    cluster = Cluster("abc", 24)
    cluster.dead_names = dead_names
    for group_count in range(2, 6):
        cluster.add_group()
        assert min(cluster.take_steps()) >= (3 if group_count == 2 else 5 - len(dead_names))
        cluster.check_spread()
        assert cluster.membership.list_colocated_partitions(0) == [0]
        sizes = [len(group.partitions) for group in cluster.membership.groups]
        assert len(sizes) == group_count and max(sizes) - min(sizes) <= 1
    assert not cluster.membership.removed_names


@pytest.mark.parametrize("replica_count", [6, 7, 8, 12, 30])
@pytest.mark.parametrize("is_dead", [False, True])
def test_every_replica_can_be_replaced_and_its_successor_takes_its_role(replica_count, is_dead):
    cluster = Cluster(("abc" * 10)[:replica_count])
    names = list(cluster.zones)
    random.Random(replica_count).shuffle(names)
    for name in names:
        earlier_names = set(cluster.membership.owner_names)
        cluster.dead_names = {name} if is_dead else set()
        cluster.replace_replica(name)
        assert min(cluster.take_steps()) == 5 - (is_dead and name in earlier_names)
        cluster.check_spread()
        assert earlier_names - set(cluster.membership.owner_names) == earlier_names & {name}
    assert cluster.membership.removed_names == set(names)


def test_a_spare_replaces_any_replica_of_its_zone():
    for name in ("r0", "r3"):
        cluster = Cluster("abcabca")
        (spare,) = (
            item for item in cluster.membership.addresses if item.name in cluster.membership.spare_names
        )
        cluster.dead_names = {name}
        cluster.replace_replica(name, spare)
        assert moves.replace_replica(cluster.membership, name, spare) is cluster.membership
        cluster.take_steps()
        cluster.check_spread()
        assert (cluster.membership.spare_names, cluster.membership.removed_names) == ((), {name})


def test_two_lost_voters_and_a_lost_successor_are_replaced_without_waiting_for_each_other():
    cluster = Cluster("abc" * 4)
    first, second = (
        next(iter(sorted(group.replica_names & set(cluster.membership.owner_names))))
        for group in cluster.membership.groups[:2]
    )
    cluster.dead_names = {first, second, "n12"}
    cluster.replace_replica(first)
    cluster.take_steps()
    cluster.replace_replica(second)
    cluster.take_steps()
    assert cluster.membership.moves
    cluster.replace_replica("n12")
    cluster.take_steps()
    cluster.check_spread()
    assert cluster.membership.removed_names == cluster.dead_names


def test_a_replica_restarts_as_a_voter_only_with_etcd_and_a_ready_group():
    cluster = Cluster("abc", 6)
    cluster.add_group()
    cluster.names_without_etcd = {"n3", "n4", "n5"}
    assert max(cluster.take_steps()) == 3
    cluster.names_without_etcd, cluster.dead_names = set(), {"n5"}
    assert not cluster.take_steps()
    cluster.dead_names = set()
    cluster.take_steps()
    cluster.check_spread()


def test_during_a_round_only_a_dead_voter_leaves():
    cluster = Cluster("abcabca")
    cluster.begin_change(moves.remove_spare(cluster.membership, "r6"), "r6")
    assert not cluster.take_steps(is_between_rounds=False)
    while not cluster.membership.select_names(MemberState.DRAINING):
        cluster.membership = mover.choose_next_step(cluster.membership, cluster.get_reports(), True)
    assert not cluster.take_steps(is_between_rounds=False)

    cluster = Cluster("abcabc")
    cluster.dead_names = {"r0"}
    cluster.replace_replica("r0")
    assert cluster.take_steps(is_between_rounds=False)[-1] == 4
    assert cluster.membership.moves[0].is_copying


def test_a_step_takes_a_short_gap_once_a_whole_gap_has_been_too_short(monkeypatch):
    def choose_step(round_id, phase):
        entry = replace(MemoryLog().view.round, round_id=round_id, phase=phase, written_unix_s=time.time())
        snapshot = {ROUND_KEY: Entry(encode_stored(entry), 1)}
        return stepper.choose_step(snapshot, cluster.membership, cluster.get_reports())

    monkeypatch.setattr(mover, "MIN_LIST_AGE_S", 0.0)
    cluster = Cluster("abcabca")
    cluster.begin_change(moves.remove_spare(cluster.membership, "r6"), "r6")
    stepper = mover.Mover(time_scale=1e-3)
    assert not any(choose_step(round_id, RoundPhase.PUBLISHED) for round_id in (5, 6))
    assert not choose_step(7, RoundPhase.OPEN)
    assert choose_step(7, RoundPhase.PUBLISHED)


def test_a_spare_is_added_and_removed_but_a_replica_of_a_group_is_not():
    cluster = Cluster("abcabc")
    address = cluster.create_address("c")
    cluster.begin_change(steps.register_member(cluster.membership, address))
    cluster.take_steps()
    cluster.check_spread()
    assert cluster.membership.spare_names == (address.name,)
    with pytest.raises(InputError, match="r5 belongs to group-2"):
        moves.remove_spare(cluster.membership, "r5")
    with pytest.raises(InputError, match="r0 is already a replica"):
        moves.replace_replica(cluster.membership, "r5", cluster.membership.groups[0].replicas[0])
    cluster.begin_change(moves.remove_spare(cluster.membership, address.name), address.name)
    assert min(cluster.take_steps()) == 5
    cluster.check_spread()
    assert cluster.membership.removed_names == {address.name}
