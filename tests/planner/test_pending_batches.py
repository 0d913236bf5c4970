import numpy as np
import pytest

from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import commit_reports, count_jobs, create_planner, open_round


@pytest.mark.parametrize(("gateways", "is_overloaded"), [([], False), ([0], False), ([], True)])
def test_missing_updates_are_replaced_unless_they_wait_for_the_coordinator(gateways, is_overloaded):
    planner = create_planner(40)
    open_round(planner, 5, "incremental")
    reports = build_reports(np.arange(40), (768e3,), 1)
    for now_s in (0.0, 5.0, 10.0):
        commit_reports(planner, reports, now_s)
    job_count = count_jobs(planner)
    assert job_count >= 5
    for now_s in range(15, 150, 5):
        planner.selector.record_pending_gateways(gateways, now_s, is_overloaded)
        commit_reports(planner, reports, float(now_s))
    assert (count_jobs(planner) == job_count) == (bool(gateways) or is_overloaded)
