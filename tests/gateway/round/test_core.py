"""How a gateway answers check-ins, uses offers and reports, on a manual clock."""

import math
import random

import msgspec
import pytest
from msgspec.structs import replace

from joulefed.errors import UnavailableError
from joulefed.gateway.round.core import RoundCore
from joulefed.gateway.round.waiting_updates import MAX_HELD_SLICE_COUNT
from joulefed.protocol import messages
from joulefed.protocol.codec import decode_request, encode_message
from joulefed.protocol.messages import NO_POLL_S, CheckIn, Decision, HandOver, LostJob, Release
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from tests.support.messages import build_job_terms

PROFILE = messages.SensorProfile(2.0, 150.0, 1.0, 0.1, 0.001, 0.005, 20.0, 125000, 4096)
POLL = CheckIn("a", 1, 1, 6.0, 30.0, 0, {"gateway": 1e6})  # An offload takes 1 s and 1 J.
FIRST_CHECK_IN = replace(POLL, profile=PROFILE)
JOB = Decision(Mode.OFFLOAD, DecisionReason.FASTEST, "gateway", 1.5, 5.0, 3.0)
STANDBY = Decision(Mode.SIT_OUT, DecisionReason.STANDBY, wait_s=20.0)
OFFER = messages.Offer(
    "a",
    Mode.OFFLOAD,
    DecisionReason.FASTEST,
    "gateway",
    2.0,
    1.0,
    1.0,
    0.0,
    PROFILE.compute_tag(),
    1,
    0,
    0,
    0.0,
)
TERMS = messages.OfferTerms(40.0, math.inf, math.inf, 1.0, 8.0, 30.0, (1.0, 3.0), (50.0, 70.0))


class Driver:
    """A core in round 5, which opens at `opens_at_s`."""

    def __init__(self, opens_at_s=0.0):
        self.core = RoundCore("gateway", messages.GatewayProfile(60, 1, 4.0), timeout_s=15.0)
        self.core.record_connection(7)
        self.revision = 0
        self.set_round(0.0, RoundPhase.OPEN, 5, opens_at_s)

    def set_round(self, now_s, phase, round_id=5, opens_at_s=0.0, period_s=900.0):
        self.revision += 1
        self.round = (round_id, phase, opens_at_s, period_s)
        self.core.record_status(self.build_status(now_s), now_s)

    def build_status(self, now_s):
        round_id, phase, opens_at_s, period_s = self.round
        deadline_s, next_s, opening_s = (
            max(opens_at_s + delay_s - now_s, 0) for delay_s in (600, period_s, 0)
        )
        return messages.RoundStatus(
            round_id, phase, 0, self.revision, deadline_s, next_s, 0.25, 10.0, 1000.0, False, opening_s
        )

    def check_in(self, now_s, report=FIRST_CHECK_IN, **changes):
        return self.core.answer_check_in(replace(report, **changes), now_s)

    def take_report(self, now_s):
        report = self.core.take_report(now_s)
        return report and decode_request(encode_message(report))

    def send_reply(self, report, now_s, decision=STANDBY, **fields):
        decisions = [decision] * len(report.check_ins)
        if decision.mode is not Mode.SIT_OUT:  # The terms of JOB: 1.5 J of a budget of 5 J.
            charges = {"cost_scale": 1.5, "pending_round_id": 4, "pending_j": 0.97}
            fields["job_terms"] = [
                build_job_terms(item, decision, PROFILE, **charges) for item in report.check_ins
            ]
        self.core.record_reply(messages.Decisions(decisions, self.build_status(now_s), 2.0, **fields), now_s)

    def exchange_report(self, sent_s, received_s, decision=STANDBY, **fields):
        self.send_reply(report := self.take_report(sent_s), received_s, decision, **fields)
        return report


def start_with_decision(decision):
    """Return a driver whose core has no terms, and received `decision` at 0.5 s."""
    driver = Driver()
    driver.check_in(0.0)
    driver.exchange_report(0.0, 0.5, decision)
    return driver


def start_with_offers(*offers, opens_at_s=0.0, hold_s=None, **terms):
    driver = Driver(opens_at_s)
    driver.exchange_report(0.0, 0.0, terms=replace(TERMS, **terms), offers=offers, hold_s=hold_s)
    return driver


def create_offers(sensor_ids, **changes):
    return [replace(OFFER, sensor_id=sensor_id, **changes) for sensor_id in sensor_ids]


def test_job_without_an_offer_waits_for_the_coordinator():
    driver = Driver()
    first = driver.check_in(0.0)
    report = driver.take_report(0.0)
    overdue = driver.check_in(2.0, POLL)
    assert first.reason is overdue.reason is DecisionReason.AWAITING_PLAN
    assert (first.wait_s, overdue.wait_s) == pytest.approx((0.55, 1.0))
    driver.send_reply(report, 2.5, JOB)
    assert driver.take_report(2.5) is None
    assert driver.check_in(3.0, POLL) == replace(JOB, wait_s=2.5)


def test_poll_time_follows_the_latency_of_the_backhaul():
    driver = Driver()
    for now_s in range(0, 50, 10):
        wait_s = driver.check_in(now_s, sensor_id=f"s{now_s}").wait_s
        driver.exchange_report(now_s, now_s + 2.0, JOB)
    assert wait_s == pytest.approx(2.2)


@pytest.mark.parametrize(
    ("change", "reason"),
    [
        ({"phase": RoundPhase.CLOSED}, DecisionReason.ROUND_NOT_OPEN),
        ({"phase": RoundPhase.OPEN, "opens_at_s": -600.0}, DecisionReason.ROUND_NOT_OPEN),
        ({"phase": RoundPhase.CLOSED, "period_s": 1.0}, DecisionReason.AWAITING_PLAN),
        ({"phase": RoundPhase.OPEN, "round_id": 6}, DecisionReason.AWAITING_PLAN),
        ({"phase": RoundPhase.OPEN, "period_s": 1.0}, DecisionReason.FASTEST),
    ],
)
def test_job_and_offer_are_handed_over_only_while_their_round_is_open(change, reason):
    for driver in (start_with_decision(JOB), start_with_offers(OFFER)):
        driver.set_round(1.0, **change)
        assert driver.check_in(1.0).reason is reason


@pytest.mark.parametrize(
    ("changes", "is_withheld"),
    [
        ({"energy_j": 4.5}, False),
        ({"energy_j": 4.4}, True),
        ({"energy_j": 3.54, "last_job_round_id": 4}, False),
        ({"energy_j": 3.5, "last_job_round_id": 4}, True),
        ({"goodput_bps": {"gateway": 2e6}}, False),
        ({"goodput_bps": {"gateway": 4e5}}, True),
        ({"goodput_bps": {}}, True),
    ],
)
def test_job_that_the_poll_does_not_afford_is_reported_as_lost(changes, is_withheld):
    driver = start_with_decision(JOB)
    reason, report = driver.check_in(1.0, POLL, **changes).reason, driver.take_report(1.0)
    expected = (DecisionReason.LOW_ENERGY, (LostJob(5, "a"),)) if is_withheld else (JOB.reason, None)
    assert (reason, report and report.lost_jobs) == expected


def test_poll_that_affords_a_higher_price_than_the_charged_one_is_relayed():
    driver = start_with_decision(JOB)
    assert driver.check_in(1.0, POLL, goodput_bps={"gateway": 5.1e5}).reason is DecisionReason.AWAITING_PLAN
    assert not driver.exchange_report(1.0, 1.5, replace(JOB, estimated_j=2.95)).lost_jobs
    assert driver.check_in(2.0, POLL, goodput_bps={"gateway": 5.1e5}).estimated_j == 2.95


def test_check_in_of_a_waiting_sensor_is_resent_while_it_sleeps_and_only_once():
    driver = start_with_decision(STANDBY)
    decision = driver.check_in(1.0, POLL)
    assert (decision.reason, decision.wait_s) == (DecisionReason.STANDBY, pytest.approx(19.5 + 0.25 + 0.55))
    assert driver.take_report(20.0) is None
    assert driver.exchange_report(20.5, 21.0).check_ins == [replace(POLL, age_s=49.5, waited_s=19.5)]
    assert driver.core.get_report_time() == math.inf


def test_check_in_of_a_waiting_sensor_is_not_resent_after_the_close():
    driver = start_with_decision(STANDBY)
    driver.check_in(1.0, POLL)
    driver.set_round(2.0, RoundPhase.CLOSED)
    assert (driver.take_report(21.0), driver.core.get_report_time()) == (None, math.inf)
    assert driver.check_in(22.0, POLL).reason is DecisionReason.ROUND_NOT_OPEN


def test_sensor_keeps_polling_while_an_opening_is_overdue():
    driver = Driver()
    driver.set_round(0.0, RoundPhase.CLOSED, period_s=2.0)
    driver.check_in(0.0)
    driver.exchange_report(0.0, 0.5, Decision(Mode.SIT_OUT, DecisionReason.ROUND_NOT_OPEN, wait_s=2.0))
    assert driver.check_in(1.0, POLL).wait_s > 1.5
    driver.set_round(2.5, RoundPhase.OPEN, 6)
    driver.exchange_report(2.5, 3.0, JOB)
    assert driver.check_in(3.5, POLL).mode is Mode.OFFLOAD


def test_profile_is_forwarded_until_the_coordinator_has_answered_it():
    driver = Driver()
    assert driver.check_in(0.0, POLL).reason is DecisionReason.UNREGISTERED
    driver.check_in(0.0)
    driver.take_report(0.0)
    driver.core.record_failure("stale_connection", is_rejected=True)
    profiles = []
    for now_s in (200.0, 400.0):
        driver.check_in(now_s, POLL)
        profiles += [item.profile for item in driver.exchange_report(now_s, now_s).check_ins]
    assert profiles == [PROFILE, None]


def test_silence_refuses_check_ins_until_a_repeated_report_is_answered():
    driver = Driver()
    driver.check_in(0.0)
    first = driver.take_report(0.0)
    for sensor_id in "ab":
        with pytest.raises(UnavailableError, match="unreachable"):
            driver.check_in(16.0, sensor_id=sensor_id)
    driver.core.record_failure("timeout", is_rejected=False)
    assert driver.exchange_report(60.0, 61.0) == replace(first, check_ins=[])
    assert driver.check_in(62.0).reason is DecisionReason.AWAITING_PLAN
    assert driver.take_report(62.0).sequence == first.sequence + 1


def test_silence_since_the_announcement_turns_away_only_sensors_with_another_gateway():
    driver = Driver(opens_at_s=20.0)
    driver.take_report(0.0)
    assert driver.check_in(34.0).reason is DecisionReason.AWAITING_PLAN
    with pytest.raises(UnavailableError, match="unreachable"):
        driver.check_in(34.0, sensor_id="b", goodput_bps={"gateway": 1e6, "sibling": 1e6})
    with pytest.raises(UnavailableError, match="unreachable"):
        driver.check_in(36.0, sensor_id="c")


def test_offer_is_handed_over_in_the_first_reply_and_reported_once():
    driver = start_with_offers(OFFER)
    job = Decision(Mode.OFFLOAD, DecisionReason.FASTEST, "gateway", 1.0, 5.97, 0.0)
    assert driver.check_in(1.0) == driver.check_in(3.0, POLL) == job
    assert driver.core.get_report_time() == 8.0
    assert driver.take_report(8.0) == messages.CheckIns(
        0,
        [replace(FIRST_CHECK_IN, age_s=37.0, waited_s=7.0, poll_after_s=NO_POLL_S)],
        connection_number=7,
        sequence=2,
        hand_overs=(HandOver(5, "a", Mode.OFFLOAD, "gateway", 1.0, -7.0, 125000, 599.0),),
    )


def test_no_job_starts_before_the_opening():
    driver = start_with_offers(OFFER, opens_at_s=10.0)
    assert driver.check_in(9.0).wait_s == 1.0


@pytest.mark.parametrize(
    ("offer", "terms", "check_in", "is_handed_over"),
    [
        ({}, {}, {"goodput_bps": {"gateway": 5e5}}, True),
        ({}, {}, {"goodput_bps": {"gateway": 4.9e5}}, False),
        ({}, {}, {"goodput_bps": {"gateway": 5e-324}}, False),
        ({}, {}, {"goodput_bps": {"sibling": 1e6}}, False),
        ({"gateway_id": "sibling"}, {}, {"goodput_bps": {"sibling": 1e6}}, True),
        ({"limit_j": 0.1}, {}, {"missing_bytes": 12000}, True),
        ({"cost_scale": 2.1}, {}, {}, False),
        ({}, {}, {"energy_j": 3.04}, True),
        ({}, {}, {"energy_j": 3.02}, False),
        ({"headroom_j": 3.0}, {}, {}, False),
        ({"pending_round_id": 4, "pending_j": 2.0}, {}, {"last_job_round_id": 3}, True),
        ({"pending_round_id": 4, "pending_j": 4.0}, {}, {"last_job_round_id": 3}, False),
        ({"pending_round_id": 4, "pending_j": 4.0}, {}, {"last_job_round_id": 4}, True),
        ({"min_job_round_id": 3}, {}, {"last_job_round_id": 3}, True),
        ({"min_job_round_id": 3}, {}, {"last_job_round_id": 2}, False),
        ({}, {}, {"boot_count": 2}, False),
        ({}, {}, {"profile": replace(PROFILE, train_j=2.5)}, False),
        ({}, {}, {"has_labels": False}, False),
        ({}, {"max_price_j": 0.9}, {}, False),
        ({"priority_scale": 0.5}, {"max_price_j": 0.9}, {}, True),
        ({}, {"max_airtime_s": 0.6}, {}, False),
        ({}, {"finish_after_s": 6.0}, {}, True),
        ({}, {"finish_after_s": 5.9}, {}, False),
        ({"mode": Mode.LOCAL, "limit_j": 3.0}, {}, {}, False),
        ({"mode": Mode.LOCAL, "limit_j": 3.0}, {"finish_after_s": 152.0}, {}, True),
    ],
)
def test_offer_is_either_handed_over_or_released(offer, terms, check_in, is_handed_over):
    driver = start_with_offers(replace(OFFER, **offer), **terms)
    assert (driver.check_in(1.0, **check_in).mode is not Mode.SIT_OUT) == is_handed_over
    report = driver.take_report(8.0)
    assert (len(report.hand_overs), len(report.releases)) == (is_handed_over, not is_handed_over)
    if not is_handed_over:
        assert driver.check_in(9.0).mode is Mode.SIT_OUT


def test_booked_jobs_delay_later_ones_until_an_upload_is_lost():
    driver = start_with_offers(*create_offers("abcd"), finish_after_s=10.0)
    modes = [driver.check_in(0.0, sensor_id=sensor_id).mode for sensor_id in "abc"]
    assert modes == [Mode.OFFLOAD, Mode.OFFLOAD, Mode.SIT_OUT]
    driver.core.record_lost_job(5, "b", 1.0)
    assert driver.check_in(1.0, sensor_id="d").mode is Mode.OFFLOAD


def test_lower_capacity_applies_to_held_offers():
    driver = start_with_offers(*create_offers("ab"))
    driver.core.profile = replace(driver.core.profile, capacity=1)
    assert [driver.check_in(0.0, sensor_id=name).mode for name in "ab"] == [Mode.OFFLOAD, Mode.SIT_OUT]


def test_profile_that_changed_at_a_sibling_is_requested_again():
    driver = start_with_offers()
    driver.check_in(0.0, profile=replace(PROFILE, train_j=1.0))
    driver.exchange_report(8.0, 8.0, terms=TERMS, offers=(OFFER,))
    assert driver.check_in(9.0, POLL).reason is DecisionReason.UNREGISTERED
    assert driver.check_in(9.0).mode is Mode.OFFLOAD


@pytest.mark.parametrize(
    ("gateway_ids", "changes", "is_requested"),
    [
        (["gateway", "sibling"], {"sequence": 2}, False),
        (["gateway", "sibling"], {"sequence": 3}, True),
        (["gateway"], {"sequence": 3}, True),
        (["gateway"], {"boot_count": 0}, True),
    ],
)
def test_profile_that_a_sibling_may_have_lost_is_requested_again(gateway_ids, changes, is_requested):
    driver = start_with_offers()
    driver.check_in(0.0, goodput_bps=dict.fromkeys(gateway_ids, 1e6))
    driver.exchange_report(8.0, 8.0, terms=TERMS, offers=(OFFER,))
    expected_reason = DecisionReason.UNREGISTERED if is_requested else OFFER.reason
    assert driver.check_in(9.0, POLL, **changes).reason is expected_reason


def test_sensor_without_an_offer_polls_by_its_airtime_and_then_takes_a_later_offer():
    driver = start_with_offers()
    assert driver.check_in(1.0, goodput_bps={"gateway": 5e5}).wait_s == 59.0
    report = driver.exchange_report(8.0, 8.5, terms=replace(TERMS, finish_after_s=90.0), offers=(OFFER,))
    assert [(item.waited_s, item.poll_after_s) for item in report.check_ins] == [(7.0, 52.0)]
    assert driver.check_in(60.0, POLL).mode is Mode.OFFLOAD


def test_offers_are_handed_over_while_the_coordinator_is_silent():
    driver = start_with_offers(OFFER, finish_after_s=200.0)
    assert driver.take_report(29.9) is None
    assert driver.take_report(30.0).check_ins == []
    assert driver.check_in(89.0, sensor_id="b").reason is DecisionReason.AWAITING_PLAN
    with pytest.raises(UnavailableError, match="unreachable"):
        driver.check_in(91.0, sensor_id="c")
    assert driver.check_in(91.0).mode is Mode.OFFLOAD


def test_gateway_that_runs_out_of_work_reports_at_once():
    driver, due_times_s = start_with_offers(*create_offers("abc")), []
    for sensor_id in "abc":
        driver.check_in(1.0, sensor_id=sensor_id, energy_j=1.0)
        due_times_s.append(driver.core.get_report_time())
    assert due_times_s == [8.0, 8.0, 0.25]


def test_last_report_releases_unused_offers_and_has_the_sensors_that_woke_late():
    driver = start_with_offers(*create_offers("ab"))
    driver.check_in(1.0)
    driver.set_round(2.0, RoundPhase.PUBLISHED)
    assert driver.check_in(3.0, sensor_id="b") == Decision(Mode.SIT_OUT, DecisionReason.ROUND_NOT_OPEN)
    assert driver.core.get_report_time() == 12.0
    report = driver.exchange_report(12.0, 12.5)
    assert report.releases == (Release(5, "b"),)
    assert [item.poll_after_s for item in report.check_ins] == [NO_POLL_S] * 2
    assert driver.core.get_report_time() == math.inf


def test_events_beyond_one_request_follow_in_the_next():
    sensor_ids = [f"s{index}" for index in range(messages.MAX_ITEMS_PER_REQUEST + 1)]
    driver = start_with_offers(*create_offers(sensor_ids))
    for sensor_id in sensor_ids:
        driver.check_in(1.0, sensor_id=sensor_id, energy_j=1.0)
    reports = [driver.exchange_report(now_s, now_s) for now_s in (1.0, 2.0)]
    assert [item.sensor_id for report in reports for item in report.releases] == sensor_ids
    assert [item.sensor_id for report in reports for item in report.check_ins] == sensor_ids


def test_updates_wait_for_the_newest_hold():
    driver = start_with_offers(hold_s=35.0)
    assert driver.core.get_seal_time([]) == math.inf
    driver.core.record_update(5, 0, "a", bytes(4))
    assert driver.core.get_seal_time([]) == 35.0
    driver.exchange_report(30.0, 30.5, terms=TERMS, hold_s=1.0)
    assert driver.core.get_seal_time([]) == 31.5
    assert list(driver.core.take_update_groups(31.5)) == [(5, 0, ["a"])]


def test_hold_ends_when_every_sensor_has_an_update():
    driver, seal_times_s = start_with_offers(*create_offers("ab"), hold_s=9.0), []
    for sensor_id in "ab":
        driver.check_in(1.0, sensor_id=sensor_id)
    for sensor_id in "ab":
        driver.core.record_update(5, 0, sensor_id, bytes(4))
        seal_times_s.append(driver.core.get_seal_time([]))
    assert seal_times_s == [9.0, -math.inf]


def test_hold_ends_when_the_batch_would_take_long_to_send():
    core, seal_times_s = start_with_offers(hold_s=9.0).core, []
    for block in [0] * 20 + list(range(1, MAX_HELD_SLICE_COUNT)):
        core.record_update(5, 0, f"s{len(seal_times_s)}", block.to_bytes(4, "little"))
        seal_times_s.append(core.get_seal_time([]))
    assert (set(seal_times_s[:-1]), seal_times_s[-1]) == ({9.0}, -math.inf)


@pytest.mark.parametrize("seed", range(30))
def test_sensor_with_a_job_stays_charged_under_lost_and_repeated_reports(seed):
    """The owner's side is the rule in the docstrings of `CheckIns` and `Release`."""
    generator, driver, sensor_ids = random.Random(seed), Driver(), "abcdefgh"
    offer_sequences, started_ids, reports, reply = {}, set(), [], None

    def apply_report(report):
        for sensor_id in (item.sensor_id for item in report.releases):
            if offer_sequences.get(sensor_id, math.inf) < report.sequence:
                del offer_sequences[sensor_id]

    for now_s in range(100):
        if reply is None and (report := driver.take_report(now_s)):
            reports.append(report)
            if generator.random() < 0.2:  # It is delayed beyond the timeout.
                driver.core.record_failure("timeout", is_rejected=False)
                continue
            apply_report(report)
            offer_sequences |= dict.fromkeys(generator.sample(sensor_ids, 3), report.sequence)
            offered_ids = [name for name, sequence in offer_sequences.items() if sequence == report.sequence]
            reply = {
                "offers": create_offers(offered_ids),
                "cancelled_sensor_ids": generator.choice(sensor_ids),
            }
        for sensor_id in generator.sample(sensor_ids, 3):
            energy_j = 6.0 if generator.random() < 0.1 else 1.0
            try:
                if driver.check_in(now_s, sensor_id=sensor_id, energy_j=energy_j).mode is Mode.OFFLOAD:
                    started_ids.add(sensor_id)
            except UnavailableError:
                continue
        if reply and (draw := generator.random()) < 0.6:
            if draw < 0.15:
                driver.core.record_failure("timeout", is_rejected=False)
            else:
                driver.send_reply(reports[-1], now_s, terms=replace(TERMS, report_after_s=2.0), **reply)
            reply = None
        apply_report(generator.choice(reports))
        assert started_ids <= offer_sequences.keys()
    assert started_ids


def test_version_is_requested_once_and_before_the_last_batches():
    assert start_with_decision(JOB).core.get_fetch_time() == math.inf
    core = start_with_offers(hold_s=35.0).core
    assert (core.get_fetch_time(), core.take_fetch_hold(34.0), core.get_fetch_time()) == (
        34.0,
        60.0,
        math.inf,
    )


@pytest.mark.parametrize("poll_table", [[[], []], [[1.0], [1.0, 2.0]]])
def test_terms_without_a_usable_poll_table_are_refused(poll_table):
    with pytest.raises(msgspec.ValidationError, match="same nonzero length"):
        msgspec.convert([1.0] * 6 + poll_table, messages.OfferTerms)
