import numpy as np
import pytest

from tests.support.planner_fleet import build_gateways, build_reports
from tests.support.planner_rounds import commit_reports, create_planner, open_round, set_latencies


@pytest.mark.parametrize("latencies_s", [(0.5, 0.5), (0.5, 300.0), (300.0, 0.5)])
def test_last_resort_assigns_only_jobs_that_their_gateway_can_finish(latencies_s):
    planner = create_planner(3, train_j=100.0)
    planner.declare_gateways(build_gateways([0, 1], farm=[0, 1], core_count=1, job_cpu_s=100.0))
    set_latencies(planner, latencies_s)
    open_round(planner, 2, "incremental")
    job_count = 0
    for now_s in (400.0, 450.0):
        job_count += len(commit_reports(planner, build_reports(np.arange(3)), now_s).assignments)
    assert job_count == 1
