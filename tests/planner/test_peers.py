import numpy as np

from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import commit_reports, create_planner, open_round


def test_large_partition_admits_its_share_before_a_small_peer_opens_the_round():
    sensor_counts = (50, 10)
    large, small = planners = [create_planner(count) for count in sensor_counts]
    for planner, count in zip(planners, sensor_counts, strict=True):
        open_round(planner, count, "incremental")
        plan = commit_reports(planner, build_reports(np.arange(count)), 0.1)
        planner.record_updates(plan.assignments["sensor"], 60.0)
        planner.end_round(True, 60.0)

    open_round(large, sum(sensor_counts), "incremental", round_id=2, opened_at_s=900.0)
    reports = build_reports(np.arange(50), sequence=1, last_job_round_id=1)
    plan = commit_reports(large, reports, 900.1, [small.get_partition_forecast(900.0)])

    assert len(plan.assignments) == 50
