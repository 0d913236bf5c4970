"""A sensor's readings change while it retries, polls or sleeps."""

import numpy as np
import pytest

from joulefed.errors import UnavailableError
from joulefed.gateway.backhaul.reports import ReportSender
from joulefed.learning.series import Readings
from joulefed.protocol.messages import Decision
from joulefed.protocol.outcomes import DecisionReason, Mode
from joulefed.protocol.sensor_messages import JobState
from tests.sensor.test_incremental_uploads import FULL_BYTES, HEADER_BYTES, ROW_BYTES, LoggingHardware
from tests.sensor.test_incremental_uploads import offloads as offloads
from tests.support.waiting import wait_until


@pytest.mark.parametrize("is_outage", [True, False], ids=["retries", "polls"])
async def test_repeated_check_ins_carry_new_readings(farm, monkeypatch, is_outage):
    check_ins = []

    def answer_check_in(_, check_in):
        check_ins.append(check_in)
        if is_outage:
            raise UnavailableError("the coordinator is unreachable")
        return Decision(Mode.SIT_OUT, DecisionReason.STANDBY, wait_s=1.0)

    monkeypatch.setattr(ReportSender, "answer_check_in", answer_check_in)
    gateway, hardware = await farm.start_gateway(), LoggingHardware()
    hardware.recent_bytes = 512
    farm.start_sensor("a", hardware)
    await wait_until(lambda: len(check_ins) >= 2)
    newest_s = gateway.readings.read_span("a")[-1]
    hardware.hour += 5
    check_ins.clear()
    await wait_until(lambda: len(check_ins) >= 2)
    assert gateway.readings.read_span("a")[-1] == newest_s + 5 * 3600


async def test_correction_before_a_poll_starts_no_job_on_the_old_rows(offloads):
    hardware = offloads.hardware

    def correct_readings(reply):
        assert reply.decision.reason is DecisionReason.AWAITING_PLAN
        hardware.series.values[:, 0] += 5
        del hardware.record_reply

    offloads.job_readings.clear()
    hardware.record_reply = correct_readings
    await offloads.run_round(0)
    assert (hardware.ended_jobs[-1][1], offloads.job_readings) == (JobState.MISSING_READINGS, [])
    await offloads.run_round(0)
    assert offloads.has_trained_on_whole_history()


@pytest.mark.parametrize("change", ["moved", "deleted"])
async def test_row_that_leaves_its_time_costs_one_whole_upload(offloads, change):
    hardware = offloads.hardware
    if change == "moved":
        hardware.series.times_s[100] += 60
    else:
        hardware.series = Readings(*(np.delete(array, 100, axis=0) for array in hardware.series))
    for expected_bytes in (FULL_BYTES, HEADER_BYTES + ROW_BYTES, HEADER_BYTES + ROW_BYTES):
        assert (await offloads.run_round())[0] == expected_bytes
        assert offloads.has_trained_on_whole_history()
