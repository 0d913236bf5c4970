"""Each rule of the checker fails on a small history that breaks it."""

import numpy as np
import pytest
import zstandard
from msgspec.structs import replace

from joulefed.protocol import messages
from joulefed.protocol.codec import compute_batch_digest, compute_partition
from joulefed.protocol.operator import RoundKind
from joulefed.protocol.outcomes import DecisionReason, Mode, RefusalReason, RoundPhase
from joulefed.protocol.sensor_messages import JobState, JobStatus
from joulefed.protocol.settings import ModelLayout, RoundSettings
from tests.faults.checker import check_history
from tests.faults.history import (
    DeviceSensor,
    DiskScan,
    Exchange,
    Exclusion,
    History,
    Measurement,
    MemberList,
    Outage,
    Pause,
    Quarantine,
    RaisedReserve,
    RoundOutcome,
    Split,
)
from tests.faults.markers import READING_MARKER, create_marker

PROFILE = messages.SensorProfile(2.0, 10.0, 1.0, 0.1, 0.0, 0.0, 20.0, 125_000, 4096)  # An offload costs 1 J.
CHECK_IN = messages.CheckIn("sensor", 1, 1, 3.5, 0.0, 0, {"gateway": 1e6}, profile=PROFILE)
JOB = messages.Decision(Mode.OFFLOAD, DecisionReason.FASTEST, "gateway", 1.0, 3.5)
STANDBY = messages.Decision(Mode.SIT_OUT, DecisionReason.STANDBY)
MARKER = create_marker(0)
BATCH = messages.Batch(1, 0, [messages.Member("sensor", 2.0)], bytes(4), np.float64(2).tobytes(), MARKER)
VERSION_1 = (np.frombuffer(MARKER, "<f4") / 2).tobytes()
FETCH = messages.FetchModel(0)
CHILD_PARTITION_COUNT = 5


def create_status(round_id, phase=RoundPhase.OPEN, version=0):
    return messages.RoundStatus(round_id, phase, version, round_id, 0.0, 0.0, 0.0, 10.0, 1000.0)


def add_exchange(history, request, reply):
    time_s = 10.0 * len(history.exchanges)
    history.exchanges.append(Exchange("farm", "gateway", "a", request, time_s, reply, time_s + 1))


def add_check_in(history, round_id, decision, **changes):
    request = messages.CheckIns(0, [replace(CHECK_IN, **changes)])
    add_exchange(history, request, messages.Decisions([decision], create_status(round_id)))


def add_acceptance(history, sequence=1, **changes):
    batch = replace(BATCH, **changes)
    add_exchange(
        history, batch, messages.Accepted(messages.Receipt(1, sequence, compute_batch_digest(batch)))
    )


def add_refusal(history, reason, **changes):
    add_exchange(history, replace(BATCH, **changes), messages.Refused([messages.Refusal("sensor", reason)]))


def add_status(history, *fields):
    add_exchange(history, messages.WatchRound(0), messages.RoundChanged(create_status(*fields)))


def add_device_sensor(history, *job):
    history.device_sensors["sensor"] = DeviceSensor([0], 0.5, [(100.0, JobStatus(*job))])


def change_outcome(history, **changes):
    history.rounds[0] = replace(history.rounds[0], **changes)


def refuse_before_acceptance(history):
    add_refusal(history, RefusalReason.LATE)
    history.exchanges[-1].sent_at_s = 0.0


def assign_from_replaced_report(history):
    add_check_in(history, 2, STANDBY, sequence=2, energy_j=9.0, last_job_round_id=1)
    add_check_in(history, 2, STANDBY, sequence=3, energy_j=2.0, last_job_round_id=1)
    add_check_in(history, 2, JOB, sequence=2, energy_j=9.0, last_job_round_id=1)


def abandon_round_with_standbys(history):
    for sensor_id in ("first", "second"):
        add_check_in(history, 2, STANDBY, sensor_id=sensor_id)
        reply = messages.Decisions([STANDBY], replace(create_status(2), deadline_after_s=41.0))
        history.exchanges[-1].reply = reply
    history.rounds.insert(0, RoundOutcome(2, RoundPhase.ABANDONED, version=1, quorum=1, update_count=0))


def add_idle_sensors(history, round_id, farm_id="farm", sensor_count=7):
    """They can afford a job, and check in twice during a round from 1,000 s to 1,570 s."""
    check_ins = [replace(CHECK_IN, sensor_id=f"idle-{number}") for number in range(sensor_count)]
    request = messages.CheckIns(0, check_ins)
    decisions = [messages.Decision(Mode.SIT_OUT, DecisionReason.NOT_NEEDED, budget_j=9.0)] * sensor_count
    for time_s in (1010.0, 1500.0):
        reply = messages.Decisions(
            decisions, replace(create_status(round_id), deadline_after_s=1600 - time_s)
        )
        history.exchanges.append(Exchange(farm_id, "gateway", "a", request, time_s, reply, time_s + 0.1))


def abandon_round_with_idle_sensors(history, update_count=0):
    add_idle_sensors(history, 2)
    history.rounds.insert(0, RoundOutcome(2, RoundPhase.ABANDONED, 1, quorum=1, update_count=update_count))


def exceed_share_beside_idle_sensors(history, third_connected_at_s=0.0):
    """The farm has two updates, since every farm may have one."""
    add_check_in(history, 1, JOB, sensor_id="second")
    history.exchanges[-1].sent_at_s = history.exchanges[1].sent_at_s
    add_acceptance(history, sequence=2, members=[messages.Member("second", 2.0)])
    connection = (
        messages.Connect(history.layout),
        messages.Connected(1, create_status(0, RoundPhase.PUBLISHED)),
    )
    for farm_id, time_s in (("farm", 0.0), ("other", 0.0), ("third", third_connected_at_s)):
        history.exchanges.append(Exchange(farm_id, farm_id, "a", connection[0], time_s, connection[1]))
    for exchange in history.exchanges:
        exchange.received_at_s = exchange.sent_at_s + 0.1
    add_idle_sensors(history, 1, "other")
    add_check_in(history, 1, replace(JOB, mode=Mode.LOCAL), sensor_id="last")
    history.exchanges[-1].received_at_s -= 0.9
    change_outcome(history, farm_count=3)


def add_restore(history, restored_at_s):
    history.restored_at_s.append(restored_at_s)
    history.rounds.append(RoundOutcome(1000, RoundPhase.PUBLISHED, 1000, 0, 0, 0, kind=RoundKind.RESTORE))
    history.models[1000] = history.models[0]
    add_exchange(history, BATCH, messages.Expired())


def assign_from_measurement_before_restore(history):
    add_restore(history, restored_at_s=35.0)
    add_check_in(history, 1001, JOB, sequence=2, age_s=45.0)


def assign_with_profile_from_before_erasure(history):
    costlier_profile = replace(PROFILE, tx_power_w=1.4)
    history.measurements["sensor"] = [
        Measurement(1, 1, 3.5, PROFILE),
        Measurement(0, 1, 9.0, costlier_profile),
    ]
    add_check_in(history, 2, JOB, boot_count=0, energy_j=9.0, profile=costlier_profile)


def lose_job_before_change_of_profile(history):
    profile = replace(PROFILE, train_j=2.1)
    history.measurements["sensor"] = [Measurement(1, 1, 3.5, PROFILE), Measurement(2, 1, 3.5, profile)]
    add_check_in(history, 1, STANDBY)
    add_exchange(history, messages.CheckIns(0, [replace(CHECK_IN, boot_count=2, profile=profile)]), None)


def store_revoked_batch_without_reply(history):
    batch = replace(BATCH, sums=bytes(8))
    history.revoked_exchanges.append(Exchange("farm", "gateway", "a", batch, 15.0))
    refusal = messages.Refusal(
        "sensor", RefusalReason.DUPLICATE, messages.Receipt(1, 1, compute_batch_digest(batch))
    )
    add_exchange(history, BATCH, messages.Refused([refusal]))


def replace_member(history, *times_s):
    history.sync_times_s["d"] = {MARKER: 41.0}
    history.member_lists.append(MemberList(["b", "c", "d"], *times_s))


@pytest.fixture
def history():
    """One round with one offloaded job, which keeps every promise."""
    history = History(
        RoundSettings(quorum=1, precision_bits=32), ModelLayout(1, 2), time_scale=1.0, replica_count=3
    )
    declaration = messages.Declare(1, 1, messages.GatewayProfile(1, 1, 1.0))
    add_exchange(history, declaration, messages.Declared(create_status(0, RoundPhase.PUBLISHED)))
    add_check_in(history, 1, JOB)
    add_acceptance(history)
    add_exchange(history, FETCH, messages.ModelBlocks(1, VERSION_1))
    history.rounds.append(
        RoundOutcome(1, RoundPhase.PUBLISHED, version=1, quorum=1, update_count=1, farm_count=1)
    )
    history.models = {0: bytes(8), 1: VERSION_1}
    history.sync_times_s = {"a": {MARKER: 20.5}, "b": {MARKER: 20.5}, "c": {}}
    return history


BREACHES = [
    ("budget.second_job", lambda history: add_check_in(history, 1, replace(JOB, mode=Mode.LOCAL))),
    ("budget.lost_assignment", lambda history: add_check_in(history, 1, STANDBY)),
    ("budget.lost_assignment", lose_job_before_change_of_profile),
    (
        "budget.unassigned_job",
        lambda history: history.device_sensors.update(
            sensor=DeviceSensor([0], 0.5, jobs=[(100.0, 2, JOB, 3.5)])
        ),
    ),
    ("budget.low_estimate", lambda history: add_check_in(history, 2, replace(JOB, estimated_j=0.1))),
    ("budget.exceeded", lambda history: add_check_in(history, 2, JOB, sequence=2, age_s=35.0)),
    ("budget.exceeded", assign_from_replaced_report),
    ("budget.exceeded", assign_from_measurement_before_restore),
    ("budget.exceeded", lambda history: history.raised_reserves.append(RaisedReserve(3.0, 0))),
    ("budget.outdated_profile", assign_with_profile_from_before_erasure),
    ("access.opened_during_pause", lambda history: history.pauses.append(Pause(0))),
    ("access.quarantined_job", lambda history: history.quarantines.append(Quarantine("farm", 1, 5.0))),
    ("budget.capacity_exceeded", lambda history: add_check_in(history, 1, JOB, sensor_id="other")),
    ("saved.no_majority", lambda history: history.sync_times_s.update(b={MARKER: 21.5})),
    ("saved.no_majority", lambda history: replace_member(history, 1.0, 2.0)),
    ("saved.no_majority_after_change", lambda history: replace_member(history, 30.0, 40.0)),
    (
        "saved.no_majority_on_disks",
        lambda history: history.disk_scans.append(DiskScan(50.0, 51.0, [[{MARKER}, set(), set()]])),
    ),
    ("saved.stored_twice", lambda history: add_acceptance(history, sequence=2)),
    ("saved.stored_twice", lambda history: add_acceptance(history, sums=bytes(8))),
    ("saved.lost_update", lambda history: add_refusal(history, RefusalReason.LATE)),
    ("saved.missing_version", lambda history: history.models.pop(1)),
    ("saved.wrong_base", lambda history: add_acceptance(history, base_version=7)),
    ("saved.wrong_version", lambda history: history.models.update({1: MARKER})),
    ("saved.false_job_state", lambda history: add_device_sensor(history, 2, JobState.SAVED)),
    ("saved.wrong_batch", lambda history: add_device_sensor(history, 1, JobState.SAVED)),
    (
        "forward.below_min_version",
        lambda history: add_exchange(history, messages.FetchModel(2), messages.ModelBlocks(1, VERSION_1)),
    ),
    ("forward.stale_read", lambda history: add_exchange(history, FETCH, messages.ModelBlocks(0, bytes(8)))),
    (
        "forward.changed_version",
        lambda history: add_exchange(history, FETCH, messages.ModelBlocks(1, MARKER)),
    ),
    ("forward.two_outcomes", lambda history: add_status(history, 1, RoundPhase.ABANDONED, 0)),
    ("forward.reused_version", lambda history: add_status(history, 2, RoundPhase.PUBLISHED, 1)),
    ("forward.lost_round", lambda history: add_status(history, 2, RoundPhase.PUBLISHED, 2)),
    ("forward.wrong_rollbacks", lambda history: history.confirmed_rollbacks.append(0)),
    ("forward.wrong_rollbacks", lambda history: change_outcome(history, source_version=0)),
    ("whole.missing_duplicate", lambda history: add_refusal(history, RefusalReason.LATE, sums=bytes(8))),
    ("whole.below_quorum", lambda history: change_outcome(history, quorum=2)),
    ("whole.wrong_update_count", lambda history: change_outcome(history, update_count=2)),
    ("forward.lost_round", lambda history: add_status(history, 2, RoundPhase.OPEN, 1)),
    ("whole.quorum_abandoned", lambda history: change_outcome(history, phase=RoundPhase.ABANDONED)),
    ("liveness.abandoned", abandon_round_with_idle_sensors),
    ("liveness.abandoned", lambda history: abandon_round_with_idle_sensors(history, update_count=1)),
    ("share.wrong_farm_count", lambda history: change_outcome(history, farm_count=0)),
    ("share.jobs_exceeded", exceed_share_beside_idle_sensors),
    ("access.revoked_stored", store_revoked_batch_without_reply),
    ("access.revoked_served", lambda history: history.revoked_exchanges.append(history.exchanges[-1])),
    ("access.quarantined_job", lambda history: history.quarantines.append(Quarantine("farm", 0, 0.0))),
    (
        "access.false_quarantine",
        lambda history: add_check_in(history, 2, replace(STANDBY, reason=DecisionReason.QUARANTINED)),
    ),
    ("whole.wrong_answer", lambda history: add_restore(history, restored_at_s=100.0)),
    ("whole.standbys_unused", abandon_round_with_standbys),
    ("whole.invalid_accepted", lambda history: add_acceptance(history, sums=b"\xff" * 8)),
    ("whole.unassigned_accepted", lambda history: add_acceptance(history, round_id=2)),
    ("whole.refused_and_accepted", refuse_before_acceptance),
    *(
        ("whole.false_refusal", lambda history, reason=reason: add_refusal(history, reason, sums=bytes(8)))
        for reason in RefusalReason
        if reason != RefusalReason.LATE
    ),
    (
        "whole.false_refusal",
        lambda history: (add_refusal(history, RefusalReason.LATE), add_check_in(history, 1, JOB)),
    ),
    ("whole.wrong_answer", lambda history: add_exchange(history, BATCH, messages.Expired())),
    ("whole.false_job_state", lambda history: add_device_sensor(history, 1, JobState.LATE)),
    ("farm.reused_nonce", lambda history: history.nonce_digests.extend([b"digest"] * 2)),
    ("farm.leaked_readings", lambda history: add_acceptance(history, sums=READING_MARKER)),
    ("farm.leaked_readings", lambda history: history.sync_times_s.update(c={READING_MARKER: 0.0})),
]


@pytest.mark.parametrize(("connected_at_s", "is_exceeded"), [(9.0, True), (12.0, False)])
def test_new_farm_lowers_the_share_only_for_later_jobs(history, connected_at_s, is_exceeded):
    exceed_share_beside_idle_sensors(history, connected_at_s)
    assert ("share.jobs_exceeded" in {violation.rule for violation in check_history(history)}) == is_exceeded


@pytest.mark.parametrize(
    ("farm_id", "sent_at_s", "is_exceeded"),
    [("third", 50.0, False), ("third", 1.0, True), ("farm", 50.0, True)],
)
def test_unanswered_check_in_of_another_farm_in_the_round_allows_a_higher_share(
    history, farm_id, sent_at_s, is_exceeded
):
    exceed_share_beside_idle_sensors(history)
    history.exchanges.append(Exchange(farm_id, "waiting", "a", messages.CheckIns(0, []), sent_at_s))
    assert ("share.jobs_exceeded" in {violation.rule for violation in check_history(history)}) == is_exceeded


@pytest.mark.parametrize(
    ("outage", "deadline_after_s", "is_true"),
    [
        (Outage(25.0, 35.0, ["farm"]), 20.0, True),
        (Outage(25.0, 35.0, ["other"]), 20.0, False),
        (Outage(25.0, 29.0), 20.0, False),  # The group was back before the deadline.
        (Outage(45.0), 20.0, False),
        (Outage(25.0), 60.0, False),  # The leader did not wait for the deadline.
    ],
)
def test_updates_are_unavailable_only_if_their_group_is_lost_at_the_deadline(
    history, outage, deadline_after_s, is_true
):
    reply = history.exchanges[1].reply
    history.exchanges[1].reply = replace(
        reply, status=replace(reply.status, deadline_after_s=deadline_after_s)
    )
    del history.exchanges[-1]
    add_status(history, 1, RoundPhase.ABANDONED, 0)
    change_outcome(history, phase=RoundPhase.ABANDONED, version=0, abandon_reason="updates_unavailable")
    history.outages.append(outage)
    assert [item.rule for item in check_history(history)] == ["whole.false_unavailability"] * (not is_true)


@pytest.mark.parametrize("is_in_parent", [False, True])
@pytest.mark.parametrize(
    ("split_times_s", "may_be_in_parent", "may_be_in_child"),
    [((1.0, 2.0), False, True), ((1.0, 25.0), True, True), ((22.0, 25.0), True, False)],
)
def test_batch_counts_only_in_the_partition_of_its_round(
    history, split_times_s, may_be_in_parent, may_be_in_child, is_in_parent
):
    """The batch is acknowledged at 21 s. Only the replicas of the parent, or of the child, have it."""
    child = compute_partition("farm", CHILD_PARTITION_COUNT)
    assert child != 0
    holder = 0 if is_in_parent else child
    indexes = range(CHILD_PARTITION_COUNT)
    history.splits.append(Split(CHILD_PARTITION_COUNT, *split_times_s))
    history.sync_times_s.update(d={}, e={}, f={})
    names = [list("abc" if index == holder else "def") for index in indexes]
    history.member_lists = [MemberList([], 0.0, 0.0, 0, names[:1]), MemberList([], 30.0, 31.0, 0, names)]
    markers = [[{MARKER} if index == holder else set()] * 3 for index in indexes]
    history.disk_scans.append(DiskScan(50.0, 51.0, markers))
    is_saved = may_be_in_parent if is_in_parent else may_be_in_child
    expected_rules = set() if is_saved else {"saved.no_majority_after_change", "saved.no_majority_on_disks"}
    if not is_in_parent:  # Until the move at 30 s, the child has the replicas of the parent.
        expected_rules.add("saved.no_majority")
    assert {violation.rule for violation in check_history(history)} == expected_rules


@pytest.mark.parametrize(
    ("retention_s", "period_s", "clock_jump_s", "is_expired"),
    [
        (30.0, 900.0, 0.0, True),
        (60.0, 900.0, 0.0, False),
        (60.0, 900.0, 30.0, True),
        (30.0, 29.0, 0.0, False),
    ],
)
def test_round_expires_only_by_both_the_clock_and_the_number_of_later_rounds(
    history, retention_s, period_s, clock_jump_s, is_expired
):
    """Round 1 has opened after 0 s, and its batch is missing at 40 s. Round 2 is open after that."""
    history.retention_s, history.clock_jump_s = retention_s, clock_jump_s
    history.settings = replace(history.settings, period_s=period_s, deadline_s=period_s)
    add_exchange(history, BATCH, messages.Expired())
    replace_member(history, 30.0, 40.0)
    history.disk_scans.append(DiskScan(39.0, 40.0, [[set()] * 3]))
    add_acceptance(history, round_id=2, sums=bytes(8))
    rules = {"whole.wrong_answer", "saved.no_majority_after_change", "saved.no_majority_on_disks"}
    assert rules & {violation.rule for violation in check_history(history)} == (
        set() if is_expired else rules
    )


def test_correct_history_has_no_violation(history):
    assert check_history(history) == []


@pytest.mark.parametrize(("rule", "add_breach"), BREACHES)
def test_breach_is_reported(history, rule, add_breach):
    add_breach(history)
    assert rule in {violation.rule for violation in check_history(history)}


@pytest.mark.parametrize(("level", "expected_rules"), [(1, set()), (2, {"forward.changed_version"})])
def test_fetched_step_must_lead_to_the_exported_version(history, level, expected_rules):
    history.models[2] = (np.frombuffer(VERSION_1, "<f4") + np.float32(0.5)).tobytes()
    step = messages.Step(8, zstandard.compress(np.float32(0.5).tobytes() + bytes([1, level])))
    add_exchange(history, replace(FETCH, base_id=0), messages.ModelBlocks(1, VERSION_1, 11, 1))
    add_exchange(history, replace(FETCH, base_id=11), messages.ModelBlocks(2, b"", 22, 1, (step,)))
    assert {violation.rule for violation in check_history(history)} == expected_rules


@pytest.mark.parametrize(
    ("values", "expected_rules"), [(VERSION_1, []), (MARKER, ["forward.changed_version"])]
)
def test_packed_values_must_be_the_exported_version(history, values, expected_rules):
    piece = zstandard.compress(b"".join(values[plane::4] for plane in range(4)))
    add_exchange(
        history, replace(FETCH, base_id=0), messages.ModelBlocks(1, b"", 11, 1, packed_values=(piece,))
    )
    assert [violation.rule for violation in check_history(history)] == expected_rules


def test_exact_version_is_wrong_in_a_rounded_round(history):
    history.settings = replace(history.settings, precision_bits=4)
    assert [violation.rule for violation in check_history(history)] == ["saved.wrong_version"]


def test_batch_may_expire_after_a_restore(history):
    add_restore(history, restored_at_s=35.0)
    assert check_history(history) == []


@pytest.mark.parametrize(
    "add_cause",
    [
        lambda history: change_outcome(history, quorum=2),
        lambda history: history.exclusions.append(Exclusion(None, 1100.0, 1200.0)),
        lambda history: history.exchanges.append(Exchange("farm", "gateway", "a", BATCH, 1550.0)),
    ],
)
def test_round_may_be_abandoned_without_enough_reachable_sensors(history, add_cause):
    abandon_round_with_idle_sensors(history)
    add_cause(history)
    assert check_history(history) == []


@pytest.mark.parametrize(
    ("age_s", "reason", "expected_rules"),
    [
        (599.0, DecisionReason.STALE_REPORT, ["liveness.abandoned"]),
        (601.0, DecisionReason.NOT_NEEDED, ["liveness.abandoned"]),
        (601.0, DecisionReason.STALE_REPORT, []),
    ],
)
def test_only_a_measurement_before_a_restore_may_be_refused_as_stale(history, age_s, reason, expected_rules):
    abandon_round_with_idle_sensors(history)
    history.restored_at_s.append(900.0)
    check_ins = history.exchanges[-1].request.check_ins
    check_ins[:] = [replace(check_in, age_s=age_s) for check_in in check_ins]
    decisions = history.exchanges[-1].reply.decisions
    decisions[:] = [replace(decision, reason=reason) for decision in decisions]
    assert [violation.rule for violation in check_history(history)] == expected_rules
