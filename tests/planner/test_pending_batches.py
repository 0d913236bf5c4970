import numpy as np
import pytest

from joulefed.planner.selector import Selector
from tests.support.planner_fleet import build_gateways, build_reports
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


def test_successor_waits_for_the_large_batches_that_its_predecessor_had_not_admitted():
    planner = create_planner(40, slice_bytes=2**21)
    planner.declare_gateways(build_gateways([0], slice_parameter_count=2**19))
    open_round(planner, 5, "incremental")
    reports = build_reports(np.arange(40), (768e3,), 1)
    for now_s in (0.0, 5.0, 10.0, 15.0):
        commit_reports(planner, reports, now_s)
    job_count = count_jobs(planner)
    for now_s in range(20, 100):
        planner.selector.record_pending_gateways([0], now_s)
        commit_reports(planner, reports, float(now_s))
    planner.selector = Selector(planner.ledger)
    commit_reports(planner, reports, 100.0)
    assert count_jobs(planner) == job_count >= 5
    for now_s in range(105, 400, 20):
        commit_reports(planner, reports, float(now_s))
    assert count_jobs(planner) > job_count
