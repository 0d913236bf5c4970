"""A failed commit undoes its reports in the ledger, but not in the planner's estimates."""

import pytest
from msgspec.structs import replace

from joulefed.coordinator.state.segments import build_registration
from joulefed.planner.estimates.history import History
from tests.support.memory_log import GATEWAY, build_segment, start_round
from tests.support.messages import build_check_ins


@pytest.mark.parametrize("uncommitted_id", ["c", "new"])
@pytest.mark.parametrize(("committed_ids", "expected_age_s"), [("ab", 40.0), ("", 0.0)])
async def test_mean_report_age_omits_uncommitted_check_ins(uncommitted_id, committed_ids, expected_age_s):
    log = start_round("abc")
    await log.end_round()
    log.open_round()
    request = build_check_ins(committed_ids, sequence=2)
    log.send_request(replace(request, check_ins=[replace(row, age_s=40.0) for row in request.check_ins]))
    requests = [(GATEWAY, build_check_ins(["b", uncommitted_id], sequence=2))]
    log.commit_segment(build_registration(log.partition, requests, log.now_s))
    build_segment(log.partition, log.view, requests, log.now_s)
    await log.end_round()
    statistics = History.decode(log.partition.planner.export_estimates()).statistics
    assert log.partition.planner.pop_error() is None
    assert statistics.report_age_s == expected_age_s
