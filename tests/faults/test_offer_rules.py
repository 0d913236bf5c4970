"""Each rule for offers fails on a history that breaks it."""

import pytest
from msgspec.structs import replace

from joulefed.protocol import messages
from joulefed.protocol.outcomes import DecisionReason, Mode, RefusalReason, RoundPhase
from joulefed.protocol.settings import ModelLayout, RoundSettings
from tests.faults.checker import check_history
from tests.faults.history import Exchange, History, Quarantine, ToldJob
from tests.faults.test_checker import (
    CHECK_IN,
    JOB,
    STANDBY,
    add_check_in,
    add_exchange,
    add_refusal,
    create_status,
)

OFFER = messages.Offer(
    "sensor", Mode.OFFLOAD, DecisionReason.FASTEST, "gateway", 1.2, 1.0, 1.0, 0.0, 0, 1, 0, 0, 0.0
)
WITHHELD = messages.Decision(Mode.SIT_OUT, DecisionReason.LOW_ENERGY, budget_j=3.5)
RELEASE = messages.Release(2, "sensor")


def add_report(history, *offers, round_id=2, connection_number=1, opening_after_s=0.0, **events):
    request = messages.CheckIns(
        0, [], connection_number=connection_number, sequence=len(history.exchanges), **events
    )
    status = replace(create_status(round_id), opening_after_s=opening_after_s)
    add_exchange(history, request, messages.Decisions([], status, offers=offers))


def add_hand_over(history, job=JOB, **changes):
    history.told_jobs.append(ToldJob(35.0, "gateway", 2, replace(CHECK_IN, sequence=2, **changes), job))


def offer_the_slot_again(history, **fields):
    add_report(history, replace(OFFER, sensor_id="other"), **fields)


def hand_over_twice_on_one_measurement(history):
    add_hand_over(history)
    add_report(history, OFFER, round_id=3)
    history.told_jobs.append(ToldJob(45.0, "gateway", 3, replace(CHECK_IN, sequence=3, age_s=20.0), JOB))


def hand_over_before_opening(history):
    history.exchanges.pop()
    add_report(history, OFFER, opening_after_s=10.0)
    add_hand_over(history)


def offer_again_after_release_and_lower_report(history):
    add_check_in(history, 2, STANDBY, sequence=2, energy_j=2.5)
    add_report(history, OFFER, releases=(RELEASE,))


def repeat_job(history, decision=JOB, **changes):
    add_check_in(history, 2, JOB, sequence=2)
    add_check_in(history, 2, decision, sequence=3, **changes)


def repeat_job_on_a_new_link(history, decision):
    """The link differs from the previous round's, but does not change within the round."""
    for answer in (JOB, decision):
        add_check_in(history, 2, answer, sequence=2, goodput_bps={"gateway": 2e6})


def deliver_decided_job(history, **changes):
    add_check_in(history, 2, JOB, sequence=2)
    history.told_jobs.append(ToldJob(45.0, "gateway", 2, replace(CHECK_IN, sequence=3, **changes), JOB))


def spend_daily_share_twice(history):
    battery = messages.Battery(3500.0, 0.0, history.started_unix_s + 1000 * 86400)
    for round_id in (3, 4):
        add_check_in(
            history, round_id, JOB, sensor_id="cell", sequence=round_id, energy_j=3500.0, battery=battery
        )


@pytest.fixture
def history():
    """Two sensors can afford one job each. The first has an offer for the gateway's only slot."""
    history = History(RoundSettings(quorum=1), ModelLayout(1, 2), time_scale=1.0, replica_count=3)
    declaration = messages.Declare(1, 1, messages.GatewayProfile(1, 1, 1.0))
    add_exchange(history, declaration, messages.Declared(create_status(0, RoundPhase.PUBLISHED)))
    add_check_in(history, 1, STANDBY)
    add_check_in(history, 1, STANDBY, sensor_id="other")
    add_report(history, OFFER)
    return history


@pytest.mark.parametrize(
    ("is_handed_over", "revoked_id", "is_lost"),
    [(True, "gateway", False), (False, "gateway", True), (True, "unrelated", True)],
)
def test_job_may_lose_its_link_if_the_gateway_of_its_hand_over_is_revoked(
    history, is_handed_over, revoked_id, is_lost
):
    if is_handed_over:
        add_hand_over(history)
    history.revoked_exchanges.append(Exchange("farm", revoked_id, "a", messages.WatchRound(0), 45.0))
    no_link = messages.Decision(Mode.SIT_OUT, DecisionReason.NO_LINK, budget_j=3.5)
    for decision in (replace(JOB, gateway_id="sibling"), no_link):
        add_check_in(history, 2, decision, sequence=2, goodput_bps={"gateway": 1e6, "sibling": 1e6})
    assert ("budget.lost_assignment" in {item.rule for item in check_history(history)}) == is_lost


@pytest.mark.parametrize(
    "add_events",
    [
        add_hand_over,
        deliver_decided_job,
        lambda history: repeat_job(history, replace(JOB, estimated_j=1.25), goodput_bps={"gateway": 8e5}),
        lambda history: repeat_job(history, WITHHELD, goodput_bps={"gateway": 1e5}),
        lambda history: offer_the_slot_again(history, releases=(RELEASE,)),
        lambda history: add_report(history, OFFER, round_id=3, releases=(RELEASE,)),
        lambda history: (add_hand_over(history), history.quarantines.append(Quarantine("farm", 2, 32.0))),
    ],
)
def test_correct_use_of_an_offer_has_no_violation(history, add_events):
    add_events(history)
    assert check_history(history) == []


BREACHES = [
    ("budget.cell_overspent", spend_daily_share_twice),
    ("budget.exceeded", lambda history: add_report(history, replace(OFFER, limit_j=1.6))),
    ("budget.exceeded", lambda history: add_report(history, OFFER, round_id=3)),
    ("budget.exceeded", offer_again_after_release_and_lower_report),
    ("budget.low_estimate", lambda history: add_report(history, replace(OFFER, limit_j=0.9))),
    ("budget.low_estimate", lambda history: add_report(history, replace(OFFER, mode=Mode.LOCAL))),
    ("budget.low_estimate", lambda history: add_hand_over(history, goodput_bps={"gateway": 9e5})),
    ("budget.capacity_exceeded", offer_the_slot_again),
    (
        "budget.capacity_exceeded",
        lambda history: offer_the_slot_again(history, releases=(RELEASE,), connection_number=2),
    ),
    ("budget.unoffered_job", lambda history: add_hand_over(history, sensor_id="other")),
    ("budget.unoffered_job", lambda history: add_hand_over(history, replace(JOB, estimated_j=1.3))),
    (
        "budget.released_job",
        lambda history: (add_hand_over(history), add_report(history, releases=(RELEASE,))),
    ),
    ("budget.unaffordable_job", lambda history: add_hand_over(history, energy_j=2.9)),
    ("budget.unaffordable_job", hand_over_twice_on_one_measurement),
    ("budget.unaffordable_job", lambda history: deliver_decided_job(history, energy_j=2.9)),
    ("budget.low_estimate", lambda history: deliver_decided_job(history, goodput_bps={"gateway": 9e5})),
    ("budget.low_estimate", lambda history: repeat_job(history, goodput_bps={"gateway": 9e5})),
    ("budget.exceeded", lambda history: repeat_job(history, energy_j=2.9)),
    ("budget.second_job", lambda history: repeat_job(history, replace(JOB, estimated_j=1.25))),
    ("budget.lost_assignment", lambda history: repeat_job(history, WITHHELD)),
    ("budget.second_job", lambda history: repeat_job_on_a_new_link(history, replace(JOB, estimated_j=1.25))),
    ("budget.lost_assignment", lambda history: repeat_job_on_a_new_link(history, WITHHELD)),
    ("budget.lost_assignment", lambda history: repeat_job(history, WITHHELD, goodput_bps={"gateway": 9e5})),
    (
        "budget.second_job",
        lambda history: repeat_job(history, replace(JOB, estimated_j=1.4), goodput_bps={"gateway": 9e5}),
    ),
    ("budget.job_before_opening", hand_over_before_opening),
    (
        "whole.false_refusal",
        lambda history: (
            add_hand_over(history),
            add_refusal(history, RefusalReason.NOT_ASSIGNED, round_id=2),
        ),
    ),
    ("access.quarantined_job", lambda history: history.quarantines.append(Quarantine("farm", 2, 25.0))),
]


@pytest.mark.parametrize(("rule", "add_breach"), BREACHES)
def test_breach_is_reported(history, rule, add_breach):
    add_breach(history)
    assert rule in {violation.rule for violation in check_history(history)}
