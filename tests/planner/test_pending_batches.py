import numpy as np
import pytest

from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import commit_reports, count_jobs, create_planner, open_round


@pytest.mark.parametrize("is_pending", [False, True])
def test_missing_updates_are_replaced_unless_their_batch_waits_for_the_coordinator(is_pending):
    planner = create_planner(40)
    open_round(planner, 5, "incremental")
    reports = build_reports(np.arange(40), (768e3,), 1)
    for now_s in (0.0, 5.0, 10.0):
        commit_reports(planner, reports, now_s)
    job_count = count_jobs(planner)
    assert job_count >= 5
    planner.selector.record_pending_gateways([0] if is_pending else [], 10.0)
    for now_s in range(15, 150, 5):
        commit_reports(planner, reports, float(now_s))
    assert (count_jobs(planner) == job_count) == is_pending
