"""The date is the wall clock of the leader, and may change at each failover."""

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.coordinator.state.reports import build_report_rows
from joulefed.planner.ledger.batteries import BatteryTable
from joulefed.protocol.messages import Battery, CheckIns
from joulefed.protocol.sensor_energy import DAY_S
from tests.coordinator.state.test_measurement_times import CHECK_IN
from tests.support.memory_farm import LOCAL_PROFILE
from tests.support.memory_log import MemoryLog

START_UNIX_S = 1.8e9


@pytest.mark.parametrize("error_days", [(0, 2, 0, 2, 0), (0, 4000, 0), (0, -20_000, 0), (-20_000, 0, 0)])
def test_wrong_date_neither_restarts_the_count_of_a_cell_nor_changes_its_life(error_days):
    log = MemoryLog(quorum=1)
    log.connect_gateway()
    profile = replace(LOCAL_PROFILE, train_j=1e5, message_j=0.0)
    battery = Battery(30_000, 0, START_UNIX_S + 1000 * DAY_S, 1000 * DAY_S)
    for day, error_day_count in enumerate(error_days):
        log.entry = replace(log.entry, written_unix_s=START_UNIX_S + (day + error_day_count) * DAY_S)
        item = replace(CHECK_IN, sequence=day, energy_j=30_000.0, profile=profile, battery=battery)
        (decision,) = log.send_request(CheckIns(0, [item])).decisions
        log.now_s += DAY_S
    # Hardly anything is released on a day whose date is decades early.
    assert decision.budget_j == pytest.approx(30 * sum(count >= 0 for count in error_days), rel=0.05)


def test_step_of_the_clock_is_not_counted_as_idle_use():
    log = MemoryLog(quorum=1)
    log.connect_gateway()
    log.open_round()
    log.entry = replace(log.entry, written_unix_s=START_UNIX_S)
    profile = replace(LOCAL_PROFILE, train_j=1e5, message_j=0.0, idle_power_w=10 / DAY_S)
    battery = Battery(30_000, 0, START_UNIX_S + 1000 * DAY_S, 1000 * DAY_S)
    item = replace(CHECK_IN, energy_j=30_000.0, profile=profile, battery=battery)
    log.send_request(CheckIns(0, [item]))
    log.clock_stepped_at_s = log.now_s = log.now_s + 3650 * DAY_S
    (decision,) = log.send_request(CheckIns(0, [replace(item, sequence=2)])).decisions
    assert decision.budget_j == pytest.approx(20, rel=0.05)


def test_corrected_capacity_keeps_the_count_of_a_cell():
    table, stored_j, job_j = BatteryTable(1), 3000.0, np.zeros(1)
    for day in range(100):
        capacity_j = 6000.0 if day < 20 else 3000.0
        battery = Battery(capacity_j, capacity_j / 100, 100 * DAY_S, 100 * DAY_S)
        rows = build_report_rows([replace(CHECK_IN, energy_j=capacity_j, battery=battery)], day * DAY_S)
        rows["sensor"] = 0
        job_j = table.record_reports(rows, table.advance_times(rows, day * DAY_S), job_j, *np.zeros((2, 1)))
        stored_j -= job_j.item()
    assert -1e-6 <= stored_j < 100
