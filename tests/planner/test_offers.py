"""What offers and terms achieve, in the simulator. The first two rounds only teach the planner the fleet."""

import gc

import numpy as np
import pytest

from joulefed.planner.selection.snapshot import Snapshot
from joulefed.planner.selector import Selector
from joulefed.simulation.reporting.measures import MeasureRecorder
from joulefed.simulation.virtual.partition import VirtualPartition
from joulefed.simulation.virtual.runner import Simulation
from tests.support.partitioned_planner import PartitionedPlanner
from tests.support.planner_fleet import build_reports
from tests.support.planner_rounds import commit_reports, create_planner, open_round, run_round
from tests.support.worlds import build_world

FLEET = """
fleet = {farm_count = 16, sensor_count = 2200, absence_probability = 0.05}
link = {fading_sigma = 0.3}
"""


def measure_third_round(*texts, planner=None):
    world = build_world(FLEET, *texts)
    simulation, recorder = Simulation(world, None, planner), MeasureRecorder(world)
    *_, result = (simulation.run_round() for _ in range(3))
    recorder.add_round(result)
    measures = recorder.compute_measures()
    assert (measures.budget_violation_count, measures.capacity_violation_count) == (0, 0)
    return measures, result.jobs


@pytest.fixture(scope="module")
def baseline():
    return measure_third_round()[0]


def test_most_jobs_answer_the_first_request(baseline):
    assert baseline.first_reply_job_fraction > 0.8
    assert baseline.sensor_messages_per_round < 2.3
    assert baseline.backhaul_requests_per_round < 18


def test_replaced_snapshots_are_freed_without_the_garbage_collector():
    def count_snapshots():
        return sum(type(item) is Snapshot for item in gc.get_objects())

    simulation = Simulation(build_world(FLEET))
    gc.disable()
    try:
        start_count = count_snapshots()
        simulation.run_round()
        simulation.run_round()
        assert count_snapshots() <= start_count + 1
    finally:
        gc.enable()


def test_coordinator_outage_at_the_opening_hardly_delays_the_round(baseline):
    outage = 'event = [{kind = "coordinator_outage", start_round = 1, offset_s = 898, duration_s = 22}]'
    assert measure_third_round(outage)[0].round_delay_p50_s < baseline.round_delay_p50_s + 3


def test_partitions_make_offers_before_their_peers_have_check_ins(baseline):
    measures, _ = measure_third_round(planner=PartitionedPlanner(4))
    assert measures.first_reply_job_fraction > 0.8
    assert measures.round_delay_p50_s < 1.1 * baseline.round_delay_p50_s


def test_new_owner_does_not_wait_for_absent_sensors(baseline):
    class FailingPartition(VirtualPartition):
        takeover_at_s = 2 * 900 + 25

        def commit_reports(self, reports, now_s, **options):
            if now_s > self.takeover_at_s:
                self.selector, self.takeover_at_s = Selector(self.ledger), np.inf
            return super().commit_reports(reports, now_s, **options)

    measures, _ = measure_third_round(planner=FailingPartition())
    assert measures.round_delay_p50_s < baseline.round_delay_p50_s + 4


def test_offers_on_outdated_links_are_replaced_within_the_round():
    def measure_delay(start_round):
        rain = f'kind = "link_scale", value = 0.4, start_round = {start_round}, duration_s = 9000'
        return measure_third_round(f"event = [{{{rain}}}]")[0].round_delay_p50_s

    assert measure_delay(start_round=2) < 1.15 * measure_delay(start_round=0)


def test_sensor_whose_offer_is_too_low_gets_only_one_job_when_it_asks():
    planner, sensors = create_planner(40), np.arange(40)
    run_round(planner, 1, 30, build_reports(sensors, 4e6))
    open_round(planner, 30, "incremental", round_id=2, opened_at_s=900.0)
    holder = {"senders": np.array([0]), "takes_offers": np.array([True])}
    assert len(commit_reports(planner, build_reports(sensors[:0])._replace(**holder), 890.0).offers) >= 30
    reports = build_reports(sensors, 1e6, sequence=2, last_job_round_id=1)
    plan = commit_reports(planner, reports._replace(**holder), 901.0)
    assert len(plan.assignments) > 0
    assert not set(plan.assignments["sensor"]) & set(plan.offers["sensor"])
