"""A gateway outside a round's cohort, and one whose batches are large, on a manual clock."""

import math

import pytest
from msgspec.structs import replace

from joulefed.gateway.round.core import RoundCore
from joulefed.protocol import messages
from joulefed.protocol.cohorts import compute_farm_position
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase, UploadAction
from tests.gateway.round.test_core import JOB, POLL, TERMS, Driver, create_offers

POSITION = compute_farm_position("farm")
BLOCKS = bytes(4)


def build_cohort(distance, fraction=0.1):
    """Return a cohort that starts `distance` before the farm. Others join from 60 s to 180 s."""
    return messages.Cohort((POSITION - distance) % 1, fraction, 540.0, 420.0)


class CohortDriver(Driver):
    def __init__(self, cohort, sensor_count=3):
        profile = messages.GatewayProfile(60, 1, 4.0, sensor_count=sensor_count)
        self.core = RoundCore("gateway", profile, 15.0, "farm")
        self.core.record_connection(7)
        self.cohort, self.revision = cohort, 0
        self.set_round(0.0, RoundPhase.OPEN)

    def build_status(self, now_s):
        return replace(super().build_status(now_s), cohort=self.cohort)


@pytest.mark.parametrize(
    ("distance", "sensor_count", "report_at_s"),
    [(0.05, 3, 0), (0.100001, 3, 60), (0.1**0.5, 3, 120), (0.999999, 3, 180), (0.5, 0, 0)],
)
def test_first_report_follows_the_distance_from_the_cohort(distance, sensor_count, report_at_s):
    core = CohortDriver(build_cohort(distance), sensor_count).core
    assert core.get_report_time() == pytest.approx(report_at_s, abs=0.01)


def test_standby_gateway_reports_once_after_the_round():
    driver = CohortDriver(build_cohort(0.1**0.5))
    decision = driver.check_in(3.0)
    assert decision.mode is Mode.SIT_OUT
    assert 117 < decision.wait_s < 119
    assert driver.core.get_fetch_time() < 10
    assert driver.take_report(19.0) is None

    driver.set_round(20.0, RoundPhase.PUBLISHED)
    driver.check_in(25.0, sensor_id="b")
    report_at_s = driver.core.get_report_time()
    assert 50 <= report_at_s <= 110
    report = driver.exchange_report(report_at_s, report_at_s + 0.5)
    assert [item.sensor_id for item in report.check_ins] == ["a", "b"]
    assert driver.core.get_report_time() == math.inf


def test_standby_report_precedes_the_next_announcement_of_a_short_period():
    driver = CohortDriver(build_cohort(0.5))
    driver.check_in(3.0)
    driver.set_round(20.0, RoundPhase.PUBLISHED, period_s=30.0)
    assert driver.core.get_report_time() < 25


def test_decision_on_the_last_rounds_check_in_does_not_answer_a_new_one():
    driver = CohortDriver(build_cohort(0.1**0.5))
    driver.check_in(3.0)
    driver.set_round(20.0, RoundPhase.PUBLISHED)
    driver.cohort = build_cohort(0.05)
    driver.set_round(30.0, RoundPhase.OPEN, 6, opens_at_s=45.0)  # Before the report and the sensor's poll.
    not_needed = messages.Decision(Mode.SIT_OUT, DecisionReason.NOT_NEEDED)
    (old_check_in,) = driver.exchange_report(30.0, 30.5, not_needed).check_ins
    assert old_check_in.poll_after_s == messages.NO_POLL_S
    assert driver.check_in(46.0, POLL).reason is DecisionReason.AWAITING_PLAN
    assert len(driver.take_report(46.0).check_ins) == 1


def test_standby_gateway_joins_a_round_that_stays_open():
    driver = CohortDriver(build_cohort(0.1**0.5))
    poll_at_s = 3.0 + driver.check_in(3.0).wait_s
    driver.exchange_report(120.01, 120.4, JOB)
    assert driver.check_in(poll_at_s, POLL, age_s=0.0).mode is Mode.OFFLOAD
    assert driver.check_in(122.0, sensor_id="b").wait_s < 2


@pytest.mark.parametrize(("next_round_id", "takes_part"), [(6, True), (7, False)])
def test_called_gateway_takes_part_in_the_next_round_only(next_round_id, takes_part):
    driver = CohortDriver(build_cohort(0.5))
    driver.check_in(3.0)
    driver.set_round(20.0, RoundPhase.PUBLISHED)
    driver.exchange_report(200.0, 200.5, is_called=True)
    driver.set_round(900.0, RoundPhase.OPEN, next_round_id, opens_at_s=900.0)
    assert driver.core.is_taking_part(900.0) is takes_part
    assert (driver.core.get_report_time() == 900.0) is takes_part


@pytest.mark.parametrize(
    ("next_distance", "is_called", "join_delay_s"), [(0.05, False, 0), (0.1**0.5, False, 120), (0.5, True, 0)]
)
def test_gateway_that_misses_the_announcement_expects_the_next_arc(next_distance, is_called, join_delay_s):
    driver = CohortDriver(build_cohort(next_distance + 0.1))
    driver.check_in(3.0)
    driver.set_round(20.0, RoundPhase.PUBLISHED)
    driver.exchange_report(200.0, 200.5, is_called=is_called)
    opening_s = driver.core.view.next_round_at_s
    decision = driver.check_in(opening_s, sensor_id="b")
    assert decision.wait_s == pytest.approx(join_delay_s, abs=2.0)
    assert driver.core.get_report_time() == pytest.approx(opening_s + join_delay_s, abs=0.01)

    driver.cohort = build_cohort(0.05)
    driver.set_round(opening_s + 11.0, RoundPhase.OPEN, 6, opens_at_s=opening_s)
    assert [item.sensor_id for item in driver.take_report(opening_s + 11.0).check_ins] == ["b"]


def test_gateway_that_starts_during_a_round_stands_by_although_its_sensors_wait():
    driver = CohortDriver(build_cohort(0.1**0.5))
    driver.core = RoundCore("gateway", driver.core.profile, 15.0, "farm")
    assert driver.check_in(1.0).wait_s < 2
    driver.core.record_connection(8)
    driver.set_round(2.0, RoundPhase.OPEN)
    assert driver.core.get_report_time() == pytest.approx(120.0)
    assert 117 < driver.check_in(3.0, POLL).wait_s < 119
    assert [item.sensor_id for item in driver.take_report(120.01).check_ins] == ["a"]


@pytest.mark.parametrize(("distance", "idle_s"), [(0.05, 0), (0.1**0.5, 110)])
def test_link_is_idle_until_the_gateway_joins(distance, idle_s):
    assert CohortDriver(build_cohort(distance)).core.get_idle_time(10.0) == pytest.approx(idle_s)


def start_large_batches(sensor_ids):
    """Each offload takes 1 s of airtime and 4 s of the only core. The hold ends at 10 s."""
    driver = Driver()
    driver.exchange_report(
        0.0, 0.0, terms=TERMS, offers=create_offers(sensor_ids), hold_s=10.0, batch_gap_s=3.0
    )
    driver.check_in(0.0, sensor_id="idle")
    for sensor_id in sensor_ids:
        assert driver.check_in(0.0, sensor_id=sensor_id).reason is DecisionReason.FASTEST
    return driver


def test_large_batch_waits_only_for_the_jobs_that_end_by_its_hold():
    core = start_large_batches("abc").core
    core.record_update(5, 0, "a", BLOCKS)
    assert core.get_seal_time([]) == 12.0
    core.record_update(5, 0, "b", BLOCKS)
    assert core.get_seal_time([]) == 6.0


@pytest.mark.parametrize(("now_s", "hold_s", "report_at_s"), [(1, 90, 5.5), (20, 70, 30), (20, 12, math.inf)])
def test_gateway_without_terms_asks_again_during_a_long_hold(now_s, hold_s, report_at_s):
    driver = Driver()
    driver.exchange_report(now_s, now_s, hold_s=hold_s, batch_gap_s=3.0)
    assert driver.core.get_report_time() == report_at_s


def test_lost_job_does_not_delay_a_large_batch():
    core = start_large_batches("ab").core
    core.record_update(5, 0, "a", BLOCKS)
    core.record_lost_job(5, "b", 5.0)
    assert core.get_seal_time([]) == 6.0


@pytest.mark.parametrize(("sealed_at_s", "next_at_s"), [(9.0, 13.0), (50.0, 53.0), (568.0, 569.0)])
def test_further_large_batch_waits_for_the_gap_but_not_past_the_close(sealed_at_s, next_at_s):
    core = start_large_batches("abc").core
    core.record_update(5, 0, "a", BLOCKS)
    core.record_update(5, 0, "b", BLOCKS)
    assert [group[2] for group in core.take_update_groups(sealed_at_s)] == [["a", "b"]]
    core.record_update(5, 0, "c", BLOCKS)
    assert core.get_seal_time([]) == next_at_s


def renew_hold(driver, now_s, hold_s):
    """Its reply has the same terms, and arrives at once."""
    driver.exchange_report(now_s, now_s, terms=TERMS, hold_s=hold_s, batch_gap_s=3.0)


def test_shorter_hold_brings_the_batch_after_an_early_one_forward():
    driver = start_large_batches("ab")
    renew_hold(driver, 11.0, hold_s=180.0)
    driver.core.record_update(5, 0, "a", BLOCKS)
    assert len(list(driver.core.take_update_groups(12.0))) == 1
    driver.core.record_update(5, 0, "b", BLOCKS)
    driver.core.record_lost_job(5, "c", 20.0)
    renew_hold(driver, 30.0, hold_s=10.0)
    assert driver.core.get_seal_time([]) == 43.0


def test_job_that_fails_silently_does_not_extend_later_holds():
    driver = start_large_batches("ab")
    driver.core.record_update(5, 0, "a", BLOCKS)
    renew_hold(driver, 11.0, hold_s=20.0)
    assert driver.core.get_seal_time([]) == 27.0


def test_reply_after_the_hold_does_not_postpone_a_large_batch():
    driver = start_large_batches("abc")
    driver.core.record_update(5, 0, "a", BLOCKS)
    renew_hold(driver, 11.9, hold_s=0.0)
    assert driver.core.get_seal_time([]) == 12.0


def test_admission_is_void_if_the_hold_was_extended_meanwhile():
    driver = start_large_batches("a")
    core = driver.core
    core.record_update(5, 0, "a", BLOCKS, size_bytes=2**16)
    assert core.take_upload_request() == messages.RequestUpload(5, 2**16, 1)
    assert core.get_seal_time([]) == math.inf
    renew_hold(driver, 11.0, hold_s=20.0)
    core.record_admission(UploadAction.SEND, 12.0)
    assert core.get_seal_time([]) == 27.0
    assert core.take_upload_request() is not None
    core.record_admission(UploadAction.SEND, 27.0)
    assert core.take_upload_request() is None


def test_polls_wait_for_the_gap_between_reports_until_the_round_ends():
    driver = Driver()
    driver.exchange_report(10.0, 10.0, report_gap_s=4.0)
    assert driver.check_in(11.0).wait_s > 3.0
    assert driver.core.get_report_time() == 14.0
    status = driver.core.view.status
    driver.core.record_status(replace(status, round_id=6, revision=status.revision + 1), 12.0)
    assert driver.core.get_report_time() <= 12.0
