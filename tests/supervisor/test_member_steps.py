"""The first step of an addition and a removal. `start_gate/test_cluster_lives.py` covers the later ones."""

import pytest

from joulefed.errors import InputError
from joulefed.protocol.membership import Member, Membership, MemberState, ReplicaAddress
from joulefed.supervisor.members.steps import MemberReport, begin_removal, choose_next_step, register_member


def build_membership(names, **states):
    members = (
        Member(ReplicaAddress(name, name, 7400), states.get(name, MemberState.ACTIVE)) for name in names
    )
    return Membership(partition_count=2, members=tuple(members), removed_names=frozenset("z"))


def report_ready(names, generation=0):
    return dict.fromkeys(names, MemberReport(False, generation, 0))


@pytest.mark.parametrize(
    ("names", "address", "message"),
    [
        ("abcdefg", ReplicaAddress("h", "h", 7400), "1 to 7 replicas, not 8"),
        ("abc", ReplicaAddress("z", "z", 7400), "never used again"),
        ("abc", ReplicaAddress("a", "d", 7400), "two replicas have the name"),
        ("abc", ReplicaAddress("d", "a", 7404), "uses ports 7400 to 7404"),
    ],
)
def test_unusable_address_is_refused(names, address, message):
    with pytest.raises(InputError, match=message):
        register_member(build_membership(names), address)


@pytest.mark.parametrize(
    ("membership", "name", "ready_names", "message"),
    [
        (build_membership("abc"), "d", "abc", "not one of the replicas"),
        (build_membership("abc"), "a", "ab", "would lose the majority"),
        (build_membership("a"), "a", "a", "fewer than two"),
        (build_membership("abcd", d=MemberState.COPYING), "a", "abcd", "one replica changes at a time"),
    ],
)
def test_unsafe_removal_is_refused(membership, name, ready_names, message):
    with pytest.raises(InputError, match=message):
        begin_removal(membership, name, report_ready(ready_names))


def test_replica_that_was_lost_while_it_joined_can_be_removed():
    membership = begin_removal(build_membership("abcd", d=MemberState.COPYING), "d", report_ready("abc"))
    assert membership.has_storage_majority("ab")
    assert choose_next_step(membership, report_ready("abc", 1)).removed_names == {"d", "z"}


def test_removal_is_undone_when_commits_need_the_replica_after_all():
    membership = begin_removal(build_membership("abc"), "c", report_ready("abc"))
    assert not membership.has_storage_majority("ac")
    assert choose_next_step(membership, report_ready("ac", 1)).has_storage_majority("ac")


@pytest.mark.parametrize("state", [MemberState.ADDING, MemberState.REMOVING])
def test_dead_replica_that_may_vote_counts_as_a_failure(state):
    assert build_membership("abcd", d=state).count_tolerated_failures("abc") == 0
    assert build_membership("abcd", d=state).count_tolerated_failures("abcd") == 1
