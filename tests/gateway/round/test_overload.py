"""A gateway that is short of CPU, on a manual clock."""

import numpy as np
import pytest

from joulefed.protocol.messages import NO_POLL_S, Release
from joulefed.protocol.outcomes import DecisionReason, Mode
from tests.gateway.round.test_core import JOB, OFFER, POLL, start_with_decision, start_with_offers


def test_offer_waits_for_a_poll_after_the_overload():
    driver = start_with_offers(OFFER)
    driver.core.overload_interval_s = 0.01
    decision = driver.check_in(1.0)
    assert (decision.mode, decision.wait_s) == (Mode.SIT_OUT, 10.0)
    report = driver.exchange_report(8.0, 8.5)
    assert (report.check_ins[0].poll_after_s, report.hand_overs, report.releases) == (3.0, (), ())
    driver.core.overload_interval_s = 0.0
    assert driver.check_in(11.0, POLL).mode is Mode.OFFLOAD


def test_polls_follow_the_rate_of_service_and_the_last_sensors_sit_out():
    driver = start_with_offers(OFFER)
    driver.core.overload_interval_s = 20.0
    waits_s = [driver.check_in(1.0, sensor_id=f"s{index}").wait_s for index in range(5)]
    assert np.diff(waits_s) == pytest.approx([80.0] * 4)
    decision = driver.check_in(1.0)
    assert (decision.reason, decision.wait_s) == (DecisionReason.NO_CAPACITY, None)
    report = driver.take_report(8.0)
    assert (report.check_ins[-1].poll_after_s, report.releases) == (NO_POLL_S, (Release(5, "a"),))


@pytest.mark.parametrize("is_offer", [False, True])
def test_overload_withholds_no_job_that_is_already_assigned(is_offer):
    driver = start_with_offers(OFFER) if is_offer else start_with_decision(JOB)
    first = driver.check_in(1.0)
    driver.core.overload_interval_s = 0.01
    retry = driver.check_in(2.0)
    assert (retry.mode, retry.estimated_j) == (Mode.OFFLOAD, first.estimated_j)
