"""The start gate's state machine."""

from itertools import combinations

import pytest
from msgspec.structs import replace

from joulefed.protocol.membership import Member, ReplicaAddress
from joulefed.supervisor.start_gate.gate import (
    MAX_FAILURE_COUNT,
    Disk,
    GateState,
    Phase,
    RaftPosition,
    Signal,
    apply_event,
    choose_founders,
    find_vouch_objection,
    has_current_voters,
    list_starting_groups,
    may_remove_member,
)
from tests.supervisor.start_gate.gate_model import MEMBERSHIP, NAMES, VOTER_IDS, GateModel, LostWriteError

POSITION = RaftPosition(1, 0, VOTER_IDS, term=2, index=10)


def test_no_interleaving_loses_a_write_or_prevents_recovery():
    exploration = GateModel(unreadable_indexes=(2,), may_know_unreadable_position=False).explore_states()
    print(f"state_count={exploration.state_count}")
    assert exploration.unrecoverable_states[:1] == []


def test_unreadable_disk_of_the_collector_loses_no_write_and_prevents_no_recovery():
    model = GateModel(has_clean_stops=False, unreadable_indexes=(0,), may_know_unreadable_position=False)
    assert model.explore_states().unrecoverable_states[:1] == []


def start_without_permission(state, event, generation):
    state = apply_event(state, event, generation)
    return apply_event(state, Signal.VOUCHED, state.generation) if isinstance(event, Disk) else state


def keep_permissions_after_answering(state, event, generation):
    return state if event is Signal.POSITION_REQUESTED else apply_event(state, event, generation)


def reply_while_running(state, event, generation):
    if event is Signal.POSITION_REQUESTED:
        return replace(state, generation=generation + 1)
    return apply_event(state, event, generation)


def keep_tokens_after_a_transition(state, event, generation):
    return replace(apply_event(state, event, generation), stop_tokens=state.stop_tokens)


def count_unreadable_disk_as_empty(state, event, generation):
    is_unreadable = isinstance(event, Disk) and not event.can_start
    return apply_event(state, Disk(can_start=False) if is_unreadable else event, generation)


def count_repeated_exits_as_empty_disk(state, event, generation):
    has_failed = isinstance(event, Disk) and state.failure_count >= MAX_FAILURE_COUNT
    return apply_event(state, Disk() if has_failed else event, generation)


def read_token_without_taking(state, peer_name):
    return state, dict(state.stop_tokens).get(peer_name)


def choose_all_replicas(disks, _):
    return [tuple(disks)]


def choose_any_usable_pair(disks, _):
    return list(combinations([name for name, disk in disks.items() if disk.position], 2))


def choose_first_two_replicas(disks, _):
    return [tuple(disks)[:2]]


@pytest.mark.parametrize(
    ("function_name", "planted_bug"),
    [
        ("apply_event", start_without_permission),
        ("apply_event", keep_permissions_after_answering),
        ("apply_event", reply_while_running),
        ("list_starting_groups", choose_all_replicas),
        ("list_starting_groups", choose_first_two_replicas),
        ("list_starting_groups", choose_any_usable_pair),
    ],
)
def test_exploration_finds_the_write_that_a_planted_bug_loses(function_name, planted_bug):
    with pytest.raises(LostWriteError):
        GateModel(has_clean_stops=False, **{function_name: planted_bug}).explore_states()


@pytest.mark.parametrize("planted_bug", [count_unreadable_disk_as_empty, count_repeated_exits_as_empty_disk])
def test_exploration_finds_the_write_that_is_lost_if_an_intact_disk_counts_as_empty(planted_bug):
    with pytest.raises(LostWriteError):
        GateModel(has_clean_stops=False, unreadable_indexes=(2,), apply_event=planted_bug).explore_states()


@pytest.mark.parametrize(
    ("name", "planted_bug"),
    [
        ("apply_event", keep_tokens_after_a_transition),
        ("take_stop_token", read_token_without_taking),
        ("signal_that_leaves_tokens", Signal.EPOCH_COMMITTED),
        ("confirms_first_position", False),
        ("stops_member_before_token", False),
    ],
)
def test_exploration_finds_the_write_that_a_bug_in_rule_4_loses(name, planted_bug):
    with pytest.raises(LostWriteError):
        GateModel(has_clean_stops=False, **{name: planted_bug}).explore_after_clean_stop()


def test_exploration_finds_the_deadlock_if_the_last_voter_keeps_running():
    model = GateModel(has_clean_stops=False, must_stop_for_comparison=lambda _: False)
    assert model.explore_states().unrecoverable_states


def test_event_from_an_earlier_generation_is_ignored():
    for phase in Phase:
        state = GateState(7, phase, Disk(POSITION))
        assert all(apply_event(state, event, 6) is state for event in [*Signal, Disk(POSITION)])


@pytest.mark.parametrize("signal", [Signal.VOUCHED, Signal.START_GRANTED, Signal.STOP_PROVEN])
@pytest.mark.parametrize("phase", [Phase.INSPECTING, Phase.UNREADABLE, Phase.WAITING, Phase.JOINING])
def test_member_without_data_never_starts_under_its_old_id(phase, signal):
    state = GateState(0, phase)
    assert apply_event(state, signal, 0) is state


def test_unreadable_data_is_only_inspected_again():
    phases = {apply_event(GateState(0, Phase.UNREADABLE), signal, 0).phase for signal in Signal}
    assert phases == {Phase.UNREADABLE, Phase.INSPECTING, Phase.REMOVED}


def test_data_on_which_etcd_fails_twice_keeps_its_position_until_rule_1_rebuilds_it():
    state, outcomes = GateState(0), []
    for _ in range(3):
        waiting = apply_event(state, Disk(POSITION), state.generation)
        state = apply_event(waiting, Signal.EPOCH_COMMITTED, waiting.generation)
        outcomes.append((waiting.disk, state.phase))
        state = apply_event(state, Signal.ETCD_FAILED, state.generation)
    assert outcomes == [(Disk(POSITION), phase) for phase in (Phase.STARTING, Phase.STARTING, Phase.JOINING)]


def list_groups(*changes):
    """Return the starting groups of three replicas, given how each position differs from POSITION."""
    disks = {
        name: Disk(None if fields is None else replace(POSITION, member_id=index, **fields))
        for index, (name, fields) in enumerate(zip(NAMES, changes, strict=True))
    }
    return list_starting_groups(disks, MEMBERSHIP)


def test_term_takes_precedence_over_index():
    assert list_groups({"term": 1, "index": 99}, {}, {"index": 11}) == [("c", "b"), ("c", "a")]


def test_disk_of_another_cluster_is_not_chosen():
    assert list_groups({"cluster_id": 2, "term": 9}, {}, {}) == [("b", "c")]


def test_nothing_starts_after_two_disks_are_lost():
    assert list_groups({}, None, None) == []


def test_member_that_needs_a_snapshot_starts_only_if_no_other_can_be_compared():
    assert list_groups({"index": 11, "snapshot_index": 9}, {}, {"index": 8}) == [("a", "b")]
    assert list_groups({"index": 11, "snapshot_index": 9}, None, {"index": 8}) == [("a", "c")]


def test_replica_that_missed_two_replacements_starts_beside_the_newest_log():
    assert list_groups({"index": 5, "voter_ids": frozenset({0, 8, 9})}, None, {}) == [("c", "a")]


def test_disk_that_never_ran_since_the_upgrade_does_not_outvote_those_that_did():
    between_restores = {"term": 9, "predates_upgrade": True}
    assert list_groups(between_restores, {}, {}) == [("b", "c")]
    assert not has_current_voters(replace(POSITION, **between_restores), POSITION.cluster_id, VOTER_IDS)
    assert list_groups(between_restores, {"predates_upgrade": True}, {}) == [("a", "b"), ("a", "c")]


def test_two_machines_from_before_a_growth_to_five_do_not_outvote_the_others():
    members = tuple(Member(ReplicaAddress(name, name, 1)) for name in "abcde")
    membership, voter_ids = replace(MEMBERSHIP, members=members), frozenset(range(5))
    positions = [replace(POSITION, voter_ids=frozenset({0, 1}), term=9)] * 2 + [
        replace(POSITION, voter_ids=voter_ids)
    ] * 3
    disks = {name: Disk(replace(positions[index], member_id=index)) for index, name in enumerate("abcde")}
    assert list_starting_groups(disks, membership) == [("c", "d", "e")]
    assert [may_remove_member(0, frozenset(range(count)), membership) for count in (3, 4)] == [False, True]


def test_copy_from_before_the_first_start_founds_no_cluster_with_a_replica_that_never_started():
    disks = {
        "a": Disk(POSITION, founder_ids=frozenset({"a1", "b1"})),
        "b": Disk(origin="new", origin_id="b1"),
        "c": Disk(origin="new", origin_id="c1"),
    }
    assert choose_founders(disks, MEMBERSHIP) == []
    assert "first start" in find_vouch_objection(disks["b"], {"a": disks["a"]}, [], MEMBERSHIP)
    assert choose_founders(disks | {"b": Disk(origin="new", origin_id="b2")}, MEMBERSHIP) == ["b", "c"]


@pytest.mark.parametrize(
    ("own", "peers", "running_names", "expected_text"),
    [
        ({}, {}, [], None),
        ({}, {"b": {"index": 11}}, [], None),
        ({}, {"b": {"index": 11}}, ["b"], None),
        ({}, {"b": {"index": 9}}, ["b"], None),
        ({}, {"b": {"index": 9}, "c": {"index": 11}}, ["b"], "lacks the newer log of c"),
        ({}, {"b": {"cluster_id": 2}}, ["b"], "another bootstrap or restore"),
        ({"voter_ids": frozenset({0}), "term": 9}, {"b": {}}, ["b"], "pilot"),
    ],
)
def test_vouch_is_refused_only_if_a_peer_shows_the_disk_to_be_old(own, peers, running_names, expected_text):
    disks = {name: Disk(replace(POSITION, **fields)) for name, fields in peers.items()}
    objection = find_vouch_objection(Disk(replace(POSITION, **own)), disks, running_names, MEMBERSHIP)
    assert expected_text in objection if expected_text else objection is None
