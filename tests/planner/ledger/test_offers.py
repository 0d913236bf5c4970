"""Offers in the ledger and the guard. An offload costs about 0.5 J, and each sensor reports 10 J."""

import numpy as np
import pytest

from joulefed.planner.ledger.charges import JOB_HISTORY_LENGTH
from joulefed.planner.ledger.checkpoint import decode_ledger, encode_ledger
from joulefed.planner.ledger.guard import BudgetViolationError, check_plan
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.types import (
    DECISION_DTYPE,
    HAND_OVER_DTYPE,
    OFFER_DTYPE,
    ModelQuota,
    Plan,
    Reports,
    RoundSpec,
)
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.settings import RoundSettings
from tests.support.planner_fleet import build_gateways, build_records, build_reports, build_sensors

NO_JOBS = np.empty(0, DECISION_DTYPE)
SENSOR = np.array([0])


def send_report(
    ledger,
    sender=0,
    connection=1,
    sensors=(),
    releases=(),
    hand_over_j=None,
    now_s=0.0,
    hand_over_gateway=None,
    **columns,
):
    rows = build_reports(sensors, **columns)
    gateway = sender if hand_over_gateway is None else hand_over_gateway
    hand_overs = build_records(
        HAND_OVER_DTYPE, int(bool(hand_over_j)), mode=Mode.OFFLOAD, gateway=gateway, estimated_j=hand_over_j
    )
    senders, numbers = np.array([sender]), np.array([connection << 32 | 1])
    parts = (senders, senders >= 0, hand_overs, np.array(releases, np.int64), numbers)
    ledger.record_reports(Reports(rows.rows, rows.goodput_bps, *parts), now_s)


def open_round(ledger, round_id):
    ledger.end_round(True)
    ledger.open_round(RoundSpec(round_id, 900.0 * (round_id - 1), 1, RoundSettings(quorum=1)))
    send_report(ledger, 0)
    send_report(ledger, 1)


def commit_offer(ledger, count=1, **columns):
    columns = {"mode": Mode.OFFLOAD, "estimated_j": 0.6, "limit_j": 1.0} | columns
    plan = Plan(NO_JOBS, NO_JOBS, build_records(OFFER_DTYPE, count, **columns))
    check_plan(ledger, plan, 0.0)
    ledger.record_plan(plan, 0.0)


def get_usage(ledger):
    """Return the charge of sensor 0, and the slots that each gateway of its farm has taken."""
    return pytest.approx(ledger.reports.pending_j[0]), ledger.gateways.job_count[:2].tolist()


@pytest.fixture
def ledger():
    ledger = Ledger()
    ledger.declare_gateways(build_gateways([0, 1, 2], farm=[0, 0, 1], slot=[0, 1, 0], capacity=1))
    ledger.declare_sensors(build_sensors([0, 1]))
    send_report(ledger, sensors=[0, 1], slot_count=2)
    open_round(ledger, 1)
    return ledger


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"estimated_j": 5.0, "limit_j": 8.1}, "exceeds the recorded budget"),
        ({"limit_j": 1.3}, "outside 1 to 2 times"),
        ({"limit_j": 0.55}, "outside 1 to 2 times"),
        ({"estimated_j": 0.5}, "is below the cost"),
        ({"mode": Mode.LOCAL}, "is below the cost"),
        ({"count": 2, "sensor": [0, 1]}, "capacity"),
        ({"count": 2, "gateway": [0, 1]}, "second job"),
        ({"holder": 2}, "leaves the sensor's farm"),
        ({"holder": -1}, "undeclared holder"),
    ],
)
def test_guard_treats_an_offer_as_an_assigned_job(ledger, columns, message):
    with pytest.raises(BudgetViolationError, match=message):
        commit_offer(ledger, **columns)


def test_release_frees_the_charge_and_the_slot_of_every_replaced_offer(ledger):
    commit_offer(ledger)
    commit_offer(ledger, limit_j=0.8)
    assert get_usage(ledger) == (1.0, [1, 0])
    commit_offer(ledger, gateway=1, limit_j=1.2)
    assert get_usage(ledger) == (1.2, [1, 1])
    assert ledger.get_budgets(SENSOR, 0.0) == 10.0
    send_report(ledger, releases=[0])
    assert get_usage(ledger) == (0.0, [0, 0])
    assert not ledger.find_jobs_at(SENSOR, np.array([0]))


def test_hand_over_lowers_the_charge_and_excludes_another_job(ledger):
    commit_offer(ledger)
    send_report(ledger, hand_over_j=0.7)
    send_report(ledger, releases=[0])
    assert get_usage(ledger) == (0.7, [1, 0])
    with pytest.raises(BudgetViolationError, match="second job"):
        commit_offer(ledger)


@pytest.mark.parametrize("resolution", [{"releases": [0]}, {"hand_over_j": 0.7}])
def test_offers_at_two_holders_keep_the_larger_charge_and_both_slots(ledger, resolution):
    commit_offer(ledger, limit_j=1.2)
    commit_offer(ledger, gateway=1, holder=1)
    send_report(ledger, 1, **resolution)
    assert get_usage(ledger) == (1.2, [1, 1])
    assert ledger.find_jobs_at(np.zeros(3, int), np.arange(3)).tolist() == [True, True, False]


def test_later_connection_cannot_free_an_offer_or_its_replacement(ledger):
    commit_offer(ledger)
    send_report(ledger, connection=2)
    commit_offer(ledger)
    send_report(ledger, connection=2, releases=[0])
    assert get_usage(ledger) == (1.0, [1, 0])


def test_update_implies_the_hand_over(ledger):
    commit_offer(ledger)
    ledger.record_updates(SENSOR, 5.0)
    send_report(ledger, releases=[0])
    assert get_usage(ledger) == (1.0, [1, 0])
    send_report(ledger, hand_over_j=0.7)
    assert (get_usage(ledger), ledger.jobs.phase[0]) == ((0.7, [1, 0]), JobPhase.ACCEPTED)


def test_unused_offers_do_not_displace_the_charges_of_jobs(ledger):
    commit_offer(ledger)
    send_report(ledger, hand_over_j=0.7)
    for round_id in range(2, JOB_HISTORY_LENGTH + 4):
        open_round(ledger, round_id)
        send_report(ledger, releases=[0])  # Of the previous round.
        assert get_usage(ledger) == (0.7, [0, 0])
        commit_offer(ledger)
    send_report(ledger, sensors=[0], releases=[0], sequence=1, last_job_round_id=1)
    assert get_usage(ledger) == (0.0, [0, 0])


@pytest.mark.parametrize(("age_s", "expected_j"), [(0.0, 10.0), (400.0, 9.0)])
def test_unresolved_offer_is_settled_by_a_measurement_after_the_deadline(ledger, age_s, expected_j):
    commit_offer(ledger)
    open_round(ledger, 2)
    send_report(ledger, sensors=[0], now_s=900.0, sequence=1)
    assert ledger.reports.pending_j[0] > 0  # The clock may have jumped.
    open_round(ledger, 3)
    send_report(ledger, sensors=[0], now_s=1800.0, sequence=2, age_s=age_s)
    assert ledger.get_budgets(SENSOR, 1800.0) == expected_j


def test_unused_offer_teaches_no_cost(ledger):
    commit_offer(ledger, estimated_j=4.0, limit_j=4.0)
    open_round(ledger, 2)
    send_report(ledger, sensors=[0], now_s=900.0, boot_count=1)
    ledger.end_round(True)
    assert ledger.get_cost_scales(SENSOR) == 1.0


@pytest.mark.parametrize("resolution", [{"releases": [0]}, {"hand_over_j": 0.7}, {"connection": 2}])
def test_trial_leaves_no_trace(ledger, resolution):
    commit_offer(ledger, 2, sensor=[0, 1], gateway=[0, 1])
    expected = encode_ledger(ledger)
    with ledger.trial():
        ledger.record_updates(np.array([1]), 1.0)
        send_report(ledger, **resolution)
        send_report(ledger, sensors=[0, 1], sequence=1, energy_j=3.0, now_s=1.0)
        ledger.record_lost_jobs(np.arange(2), 1.0)
        assert encode_ledger(ledger) != expected
    assert (encode_ledger(ledger), ledger.accepted_count) == (expected, 0)


def test_checkpoint_keeps_offers_releasable(ledger):
    commit_offer(ledger)
    ledger.end_round(True)
    loaded = decode_ledger(encode_ledger(ledger))
    assert encode_ledger(loaded) == encode_ledger(ledger)
    send_report(loaded, releases=[0])
    assert get_usage(loaded) == (0.0, [0, 0])


def test_update_may_be_for_any_offered_model_until_the_hand_over(ledger):
    models = (ModelQuota(0, 1), ModelQuota(1, 1))
    ledger.open_round(RoundSpec(2, 0.0, 2, RoundSettings(quorum=1), None, models))
    send_report(ledger, 0)
    commit_offer(ledger, model=1)
    commit_offer(ledger, mode=Mode.LOCAL, estimated_j=3.0, limit_j=3.0)
    indexes, sensors = np.arange(3), np.zeros(3, np.int64)
    assert ledger.find_jobs_at(sensors, sensors, indexes).tolist() == [True, True, False]
    with ledger.trial():
        ledger.record_updates(SENSOR, 1.0, model_indexes=np.array([1]))
        assert ledger.count_model_jobs()[:2].tolist() == [0, 1]
    send_report(ledger, 0, hand_over_j=0.5)
    assert ledger.find_jobs_at(sensors, sensors, indexes).tolist() == [True, False, False]


def test_update_of_a_sibling_may_be_for_the_model_that_it_was_told_before_the_hand_over(ledger):
    models = (ModelQuota(0, 1), ModelQuota(1, 1))
    ledger.open_round(RoundSpec(2, 0.0, 2, RoundSettings(quorum=1), None, models))
    send_report(ledger, 0)
    commit_offer(ledger, gateway=1)
    commit_offer(ledger, gateway=1, model=1)
    send_report(ledger, 0, hand_over_j=0.5, hand_over_gateway=1)
    has_jobs = ledger.find_jobs_at(np.zeros(3, np.int64), np.ones(3, np.int64), np.arange(3))
    assert has_jobs.tolist() == [True, True, False]


def test_update_that_overtakes_its_hand_over_leaves_a_job_that_was_committed(ledger):
    models = (ModelQuota(0, 1), ModelQuota(1, 1))
    ledger.open_round(RoundSpec(2, 0.0, 2, RoundSettings(quorum=1), None, models))
    send_report(ledger, 0)
    commit_offer(ledger, model=1)
    commit_offer(ledger, mode=Mode.LOCAL, estimated_j=3.0, limit_j=3.0)
    ledger.record_updates(SENSOR, 1.0, model_indexes=np.array([1]))
    assert ledger.get_jobs(SENSOR)[["mode", "model", "estimated_j"]].tolist() == [(Mode.LOCAL, 0, 3.0)]
    send_report(ledger, 0, hand_over_j=0.5)
    assert ledger.get_jobs(SENSOR)[["mode", "model", "estimated_j"]].tolist() == [(Mode.OFFLOAD, 1, 0.5)]


def test_held_offers_are_found_after_sensors_are_added_and_their_indexes_reused():
    ledger = Ledger()
    ledger.declare_gateways(build_gateways(np.arange(2), farm=np.arange(2)))
    ledger.declare_sensors(build_sensors(np.arange(200), farm=np.arange(200) % 2))

    def assert_found():
        ledger.jobs.phase[:] = JobPhase.OFFERED
        ledger.jobs.holder[:] = ledger.sensors.farm
        for farm in range(2):
            expected = (ledger.sensors.farm == farm).nonzero()[0]
            assert ledger.find_held_offers(np.array([farm])).tolist() == expected.tolist()

    assert_found()
    ledger.declare_sensors(build_sensors(np.array([200, 201]), farm=[1, 0]))
    assert_found()
    ledger.forget_sensors(np.array([1, 2]))
    ledger.declare_sensors(build_sensors(np.array([1]), farm=0))
    assert_found()
    ledger.declare_sensors(build_sensors(np.array([2]), farm=1))
    assert_found()
