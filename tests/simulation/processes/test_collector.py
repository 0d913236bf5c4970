import math
import time

import msgspec
import pytest
from msgspec.structs import replace

from joulefed.protocol.messages import Decision
from joulefed.protocol.operator import RoundKind, RoundSummary
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from joulefed.simulation.processes.collector import Collector
from joulefed.simulation.processes.reports import JobRecord, Report, Usage
from joulefed.simulation.processes.scenario_clock import ScenarioClock
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario

TIME_SCALE = 10


@pytest.fixture
def summary():
    return RoundSummary(
        round_id=1,
        kind=RoundKind.TRAINING,
        phase=RoundPhase.PUBLISHED,
        version=1,
        opened_unix_s=time.time(),
        quorum=1,
        update_count=1,
        publish_delay_s=40,
    )


def create_collector(*events) -> Collector:
    clock = ScenarioClock(TIME_SCALE)
    clock.start(time.monotonic())
    scenario = msgspec.convert({"fleet": {"farm_sizes": [3, 1]}, "event": events}, Scenario)
    collector = Collector(World(scenario), clock)
    collector.record_report(Report(capacities=[(0, -math.inf, 2)]))
    return collector


def build_job(sensor: int, reported_s: float = 1.0, estimated_j: float = 1.0) -> JobRecord:
    decision = Decision(Mode.OFFLOAD, DecisionReason.FASTEST, "gateway-0-0", estimated_j, budget_j=10.0)
    return JobRecord(
        1, f"sensor-{sensor}", decision, 10.0, 0.0, reported_s, 1.0, reported_s + 1, 30.0, actual_j=1.5
    )


def test_round_is_complete_once_acknowledged_and_held_by_every_gateway(summary):
    collector = create_collector()
    for report in (
        Report(jobs=[build_job(0), build_job(1)], usage={1: Usage(message_energy_j=0.25)}),
        Report(held_versions=[(0, 1, summary.opened_unix_s + 4.1)]),
        Report(held_versions=[(1, 2, summary.opened_unix_s + 4.5)]),  # A newer version counts too.
        Report(saved_updates=[(1, "sensor-0")]),
    ):
        assert not collector.is_complete(summary)
        collector.record_report(report)
    assert collector.is_complete(summary)
    collector.record_summary(summary)
    measures = collector.compute_measures()
    assert measures.round_delay_p50_s == pytest.approx(45)
    assert (measures.assigned_count, measures.applied_count, measures.energy_per_update_j) == (2, 1, 3.25)


def test_gateway_in_an_outage_is_not_awaited(summary):
    collector = create_collector({"kind": "gateway_outage", "offset_s": 30})
    assert collector.is_complete(replace(summary, update_count=0))


def test_more_acknowledgements_than_recorded_updates_is_a_violation(summary):
    collector = create_collector()
    collector.record_report(Report(saved_updates=[(1, "sensor-0"), (1, "sensor-1")]))
    collector.record_summary(summary)
    collector.compute_measures()
    assert collector.violations == ["round 1: saved: 2 updates were acknowledged, but update_count=1"]


@pytest.mark.parametrize(("reported_s", "expected_count"), [(5.0, 0), (9.5, 0), (11.0, 1)])
def test_lowered_capacity_binds_only_jobs_reported_after_it(summary, reported_s, expected_count):
    collector = create_collector()
    jobs = [build_job(0, estimated_j=9.0), build_job(1, reported_s)]
    collector.record_report(Report(jobs=jobs, capacities=[(0, 10.0, 1)]))
    collector.record_summary(summary)
    measures = collector.compute_measures()
    assert (measures.capacity_violation_count, measures.budget_violation_count) == (expected_count, 1)
