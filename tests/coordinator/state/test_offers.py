"""Announced rounds and offers, between a partition and the gateway's core."""

import random
from collections import Counter
from contextlib import suppress

import pytest
from msgspec.structs import replace

from joulefed.audit.auditor import audit_log
from joulefed.coordinator.log.replay import replay_log
from joulefed.coordinator.state import check_ins, rounds
from joulefed.coordinator.state.exclusions import start_exclusions
from joulefed.coordinator.state.partition import Partition
from joulefed.errors import UnavailableError
from joulefed.gateway.round.core import RoundCore
from joulefed.gateway.round.hand_over import compute_budget
from joulefed.planner.ledger.checkpoint import encode_ledger
from joulefed.planner.ledger.ledger import Ledger
from joulefed.protocol.codec import decode_reply, encode_message
from joulefed.protocol.messages import Accepted, CheckIn, CheckIns, Declare, HandOver, Release
from joulefed.protocol.outcomes import Mode, RefusalReason
from tests.support.memory_farm import allow_offers_with_siblings
from tests.support.memory_log import GATEWAY, MemoryLog, build_segment, start_round
from tests.support.messages import (
    GATEWAY_PROFILE,
    SENSOR_PROFILE,
    build_check_ins,
    build_constant_batch,
)

SENDERS = {"g": GATEWAY, "sibling": replace(GATEWAY, name="sibling", serial="2")}
SENSOR_IDS = "abcdefgh"


def send_report(log, sequence, connection_number=1, released_ids=""):
    releases = tuple(Release(log.entry.round_id, name) for name in released_ids)
    return log.send_request(CheckIns(0, [], (), connection_number, sequence, releases=releases))


async def fail_over(log):
    deposed = log.partition
    log.partition = await replay_log(log.read_blob, Partition(0), deposed.position.newest)
    assert encode_ledger(log.partition.ledger) == encode_ledger(deposed.ledger)


@pytest.fixture
async def log():
    """Return a log whose round 2 is announced."""
    log = start_round()
    log.send_request(build_constant_batch(1, 0, "abc"))
    await log.end_round()
    log.open_round(lead_s=20.0)
    return log


@pytest.mark.parametrize(("closed_at_s", "expected_s"), [(50.0, 880.0), (890.0, 895.0), (950.0, 900.0)])
async def test_announcement_leaves_half_of_the_gap_between_rounds(closed_at_s, expected_s):
    log = start_round()
    log.now_s = closed_at_s
    await log.end_round()
    assert rounds.get_announcement_time(log.view) == expected_s


def test_check_in_before_the_opening_gets_a_poll_time(log):
    reply = log.send_request(build_check_ins("a", sequence=2))
    assert reply.status.opening_after_s == 20.0
    assert reply.decisions[0].mode is Mode.SIT_OUT and reply.decisions[0].wait_s >= 20.0
    assert not reply.offers


def test_offer_names_the_profile_and_the_unsettled_job(log):
    offer = send_report(log, 1).offers[0]
    assert offer.profile_tag == SENSOR_PROFILE.compute_tag()
    assert (offer.pending_round_id, offer.pending_j) == (1, pytest.approx(0.00528))


def test_measurement_older_than_the_recorded_one_affords_no_offer(log):
    request = build_check_ins("abc", sequence=2)
    check_ins = [replace(item, last_job_round_id=1, poll_after_s=25.0) for item in request.check_ins]
    offer = log.send_request(CheckIns(0, check_ins, (), 1, 1)).offers[0]
    assert compute_budget(offer, check_ins[0], SENSOR_PROFILE) > 0
    assert compute_budget(offer, replace(check_ins[0], last_job_round_id=0), SENSOR_PROFILE) < 0


async def test_retry_gets_the_offers_of_the_lost_reply_from_a_successor(log):
    expected_ids = {offer.sensor_id for offer in send_report(log, 1).offers}
    await fail_over(log)
    assert {offer.sensor_id for offer in send_report(log, 1).offers} == expected_ids == set("abc")


@pytest.mark.parametrize(("sequence", "is_released"), [(2, True), (1, False)])
def test_release_covers_only_the_offers_of_earlier_replies(log, sequence, is_released):
    send_report(log, 1)
    log.control = replace(log.control, quarantined_farm_ids=frozenset(["farm"]))  # So that no offer follows.
    assert not send_report(log, sequence, released_ids="a").offers
    reply = log.send_request(build_constant_batch(2, 1, "a"))
    assert (
        reply.refusals[0].reason is RefusalReason.NOT_ASSIGNED if is_released else isinstance(reply, Accepted)
    )


@pytest.mark.parametrize("situation", ["unused", "delayed_report", "late_hand_over"])
async def test_only_a_measurement_that_certainly_follows_the_deadline_settles_an_offer(log, situation):
    offer = send_report(log, 1).offers[0]
    for _ in range(2):
        await log.end_round()
        log.open_round()
    log.control = replace(log.control, quarantined_farm_ids=frozenset(["farm"]))  # So that no job follows.
    hand_overs = (HandOver(2, offer.sensor_id, offer.mode, "g", 0.005, 0.0),) * (
        situation == "late_hand_over"
    )
    if situation != "delayed_report":
        log.send_request(CheckIns(0, [], (), 1, 2, hand_overs))
    item = CheckIn(offer.sensor_id, 0, 9, 15.0, 0.0, 1, {"g": 1e6})
    (decision,) = log.send_request(CheckIns(0, [item], (), 1, 3)).decisions
    assert decision.budget_j == 15.0 - offer.limit_j * (situation != "unused")


def test_restarted_gateway_gets_local_offers_instead_of_offloads_above_its_new_capacity(log):
    assert {offer.mode for offer in send_report(log, 1).offers} == {Mode.OFFLOAD}
    number = log.connect_gateway()
    log.send_request(Declare(number, 1, replace(GATEWAY_PROFILE, capacity=0)))
    assert {offer.mode for offer in send_report(log, 1, number).offers} == {Mode.LOCAL}


@pytest.mark.parametrize("capacity", [0, 1, 3])
async def test_holder_is_told_to_release_offloads_above_the_lowered_capacity_of_its_sibling(
    capacity, monkeypatch
):
    allow_offers_with_siblings(monkeypatch)
    log = MemoryLog(quorum=3)
    log.send_request(Declare(log.connect_gateway(), 1, replace(GATEWAY_PROFILE, capacity=0)))
    number = log.connect_gateway(SENDERS["sibling"])
    log.open_round()
    log.send_request(build_check_ins("abc", "sibling"))
    await log.end_round()
    log.open_round(lead_s=20.0)
    log.send_request(CheckIns(0, [], (), number, 1), SENDERS["sibling"])
    assert [(item.mode, item.gateway_id) for item in send_report(log, 1).offers] == [
        (Mode.OFFLOAD, "sibling")
    ] * 3
    log.send_request(Declare(number, 1, replace(GATEWAY_PROFILE, capacity=capacity)), SENDERS["sibling"])
    kept_count = 3 - len(send_report(log, 2).cancelled_sensor_ids)
    assert kept_count <= capacity and (kept_count == 3) == (capacity == 3)


async def test_audit_accepts_a_job_in_place_of_an_offer_only_if_its_gateway_was_revoked(log):
    assert len(send_report(log, 1).offers) == 3
    log.connect_gateway(SENDERS["sibling"])
    unrevoked = log.control
    log.control = replace(unrevoked, revoked_serials=frozenset([GATEWAY.serial]))
    log.now_s = log.entry.opened_at_s + 60.0
    reply = log.send_request(build_check_ins("abc", "sibling", sequence=2), SENDERS["sibling"])
    assert {decision.gateway_id for decision in reply.decisions} == {"sibling"}
    log.control = start_exclusions(log.view)  # The mark follows the revocation.
    assert (await audit_log(log.read_blob, log.view)).violations == []
    log.control = unrevoked
    (violation,) = (await audit_log(log.read_blob, log.view)).violations
    assert "differs from an offer" in violation


@pytest.mark.parametrize("logs_revocations", [True, False])
async def test_audit_reports_an_offer_replaced_before_the_revocation_unless_0_4_0_logged_it(
    log, monkeypatch, logs_revocations
):
    assert len(send_report(log, 1).offers) == 3
    log.connect_gateway(SENDERS["sibling"])
    log.now_s = log.entry.opened_at_s + 60.0
    with monkeypatch.context() as patch:
        patch.setattr(Ledger, "find_obsolete_offers", lambda _, sensors: sensors >= 0)
        if not logs_revocations:
            patch.setattr(check_ins, "_disable_excluded_gateways", lambda *_: None)
        log.send_request(build_check_ins("abc", "sibling", sequence=2), SENDERS["sibling"])
    log.control = replace(log.control, revoked_serials=frozenset([GATEWAY.serial]))
    log.control = start_exclusions(log.view)
    violations = (await audit_log(log.read_blob, log.view)).violations
    assert ["differs from an offer" in violation for violation in violations] == [True] * logs_revocations


def test_offers_are_cancelled_when_a_sibling_joins_that_could_not_replace_them(log):
    assert len(send_report(log, 1).offers) == 3
    log.connect_gateway(SENDERS["sibling"])
    reply = send_report(log, 2)
    assert (reply.offers, reply.terms, set(reply.cancelled_sensor_ids)) == ((), None, set("abc"))


class UnreliableFarm:
    """Two gateways that restart, whose reports are lost and repeated, and whose sensors move between them."""

    def __init__(self, seed):
        self.random, self.log, self.cores = random.Random(seed), MemoryLog(quorum=5), {}
        self.sent_reports, self.sequence, self.event_counts = [], 0, Counter()
        self.jobs = []  # (sensor_id, decision) of the round.
        for name in SENDERS:
            self.restart_gateway(name)

    def restart_gateway(self, name):
        self.cores[name] = core = RoundCore(name, GATEWAY_PROFILE, timeout_s=15.0)
        core.record_connection(self.log.connect_gateway(SENDERS[name]))
        core.record_status(rounds.build_round_status(self.log.view, self.log.now_s), self.log.now_s)

    def check_in(self, name):
        sensor_id, self.sequence = self.random.choice(SENSOR_IDS), self.sequence + 1
        links = {gateway_id: self.random.choice([1e6, 7e5, 1e5]) for gateway_id in SENDERS}
        item = CheckIn(sensor_id, 0, self.sequence, 15.0, 0.0, 0, links, True, SENSOR_PROFILE)
        with suppress(UnavailableError):
            if (decision := self.cores[name].answer_check_in(item, self.log.now_s)).mode is not Mode.SIT_OUT:
                self.jobs.append((sensor_id, decision))

    def exchange_report(self, name):
        if report := self.cores[name].take_report(self.log.now_s):
            self.sent_reports.append((report, SENDERS[name]))
            self.event_counts.update(hand_over=len(report.hand_overs), release=len(report.releases))
            if self.random.random() < 0.9:
                reply = decode_reply(encode_message(self.log.send_request(report, SENDERS[name])))
                if self.random.random() < 0.8:
                    self.cores[name].record_reply(reply, self.log.now_s)
                    return
            else:  # The commit fails.
                expected = encode_ledger(self.log.partition.ledger)
                build_segment(self.log.partition, self.log.view, [(SENDERS[name], report)], self.log.now_s)
                assert encode_ledger(self.log.partition.ledger) == expected
            self.cores[name].record_failure("timeout", self.log.now_s)

    def repeat_report(self, _):
        if self.sent_reports:
            self.log.send_request(*self.random.choice(self.sent_reports[-6:]))

    async def run_round(self):
        log, self.jobs = self.log, []
        log.open_round(lead_s=2.0 * bool(log.entry.round_id))
        for core in self.cores.values():
            core.record_status(rounds.build_round_status(log.view, log.now_s), log.now_s)
        weights = {
            self.check_in: 10,
            self.exchange_report: 20,
            self.repeat_report: 5,
            self.restart_gateway: 1,
        }
        for run_step in self.random.choices(list(weights), list(weights.values()), k=60):
            log.now_s += self.random.uniform(0, 0.6)
            run_step(self.random.choice(["g", "g", "sibling"]))
            if self.random.random() < 0.02:
                await fail_over(log)
            self.verify_jobs()
        for sensor_id, job in dict(reversed(self.jobs)).items():
            batch = build_constant_batch(log.entry.round_id, log.entry.version, sensor_id)
            assert isinstance(log.send_request(batch, SENDERS[job.gateway_id]), Accepted)
        await fail_over(log)
        await log.end_round()

    def verify_jobs(self):
        """Every job that a sensor was told to run is charged, and has a slot."""
        ledger, farm = self.log.partition.ledger, self.log.partition.registry.farms["farm"]
        for sensor_id, job in self.jobs:
            assert job.estimated_j <= ledger.jobs.charge_j[farm.sensors[sensor_id]]
        offloads = {(job.gateway_id, sensor_id) for sensor_id, job in self.jobs if job.mode is Mode.OFFLOAD}
        for name, job_count in Counter(name for name, _ in offloads).items():
            assert job_count <= ledger.gateways.job_count[farm.gateways[name].index]


async def run_schedules(seeds):
    event_counts = Counter()
    for seed in seeds:
        farm = UnreliableFarm(seed)
        for _ in range(4):
            await farm.run_round()
        assert not (await audit_log(farm.log.read_blob, farm.log.view)).violations
        event_counts += farm.event_counts
    return event_counts


async def test_every_job_that_a_gateway_hands_over_stays_charged(monkeypatch):
    allow_offers_with_siblings(monkeypatch)
    event_counts = await run_schedules(range(8))
    assert min(event_counts["hand_over"], event_counts["release"]) >= 10


async def test_schedules_expose_a_ledger_that_accepts_every_release(monkeypatch):
    allow_offers_with_siblings(monkeypatch)
    monkeypatch.setattr(Ledger, "find_releasable_offers", lambda _, sensors, *others: sensors >= 0)
    with pytest.raises(AssertionError):
        await run_schedules(range(8))
