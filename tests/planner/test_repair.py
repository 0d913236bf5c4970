"""An upload takes 1 s, then 4 s on one of four cores, then 0.5 s in transit. Training takes 20 s."""

import numpy as np

from joulefed.planner.estimates.queues import Queues
from joulefed.planner.selection.admission import Admission, Choice
from joulefed.protocol.outcomes import Mode
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import build_options, create_planner, open_round


def repair_sensors(
    sensor_count,
    limit_at_s,
    prefers_local=False,
    goodput_bps=(768e3,),
    capacity=60,
    quota=np.inf,
    allowance=np.inf,
):
    planner = create_planner(sensor_count, len(goodput_bps), capacity=capacity, train_s=20.0, slice_bytes=0)
    open_round(planner, 1, "incremental")
    _, options = build_options(planner, build_reports(np.arange(sensor_count), goodput_bps, len(goodput_bps)))
    queues = Queues(
        planner.ledger.gateways, planner.ledger.gateways.job_cpu_s, np.full(len(goodput_bps), 0.5)
    )
    admission = Admission(queues, np.array([allowance]), 0.0)
    admission.fill_quota(
        Choice(options, -options.sensors, np.full(sensor_count, prefers_local)), limit_at_s, quota
    )
    return admission.jobs, queues


def test_offloads_queue_for_the_channel_until_the_limit():
    jobs, queues = repair_sensors(10, limit_at_s=10.5)
    assert jobs["finish_at_s"].tolist() == [5.5, 6.5, 7.5, 8.5, 9.5, 10.5]
    assert queues.channel_free_at_s[0] == 6.0


def test_fast_uploads_queue_for_the_cores():
    jobs, *_ = repair_sensors(20, limit_at_s=10.5, goodput_bps=(1e9,))
    assert np.round(jobs["finish_at_s"], 1).tolist() == [4.5] * 4 + [8.5] * 4


def test_job_over_capacity_tries_the_other_gateway_and_then_trains_locally():
    jobs, *_ = repair_sensors(10, limit_at_s=100.0, goodput_bps=(768e3, 200e3), capacity=3)
    is_offload = jobs["mode"] == Mode.OFFLOAD
    assert sorted(jobs["sensor"]) == list(range(10))
    assert np.bincount(jobs["gateway"][is_offload]).tolist() == [3, 3]


def test_local_job_past_the_limit_becomes_an_offload():
    for limit_at_s, mode in ((21.0, Mode.LOCAL), (20.0, Mode.OFFLOAD)):
        assert repair_sensors(3, limit_at_s, prefers_local=True)[0]["mode"].tolist() == [mode] * 3


def test_quota_and_farm_allowance_go_to_the_lowest_priorities():
    for limits in ({"quota": 3}, {"allowance": 3.0}):
        assert sorted(repair_sensors(10, 100.0, **limits)[0]["sensor"]) == [7, 8, 9]
