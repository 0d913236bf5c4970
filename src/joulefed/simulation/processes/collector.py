"""Joins the devices' reports and the coordinator's round summaries into the simulator's measures."""

import math
import statistics
from bisect import bisect_right
from collections import defaultdict, deque
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import asdict

from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.operator import RoundSummary
from joulefed.protocol.outcomes import RoundPhase
from joulefed.simulation.processes.reports import JobRecord, Report, Stage, Usage
from joulefed.simulation.processes.scenario_clock import ScenarioClock
from joulefed.simulation.reporting.measures import (
    JOB_DTYPE,
    JobColumns,
    MeasureRecorder,
    Measures,
    Outcome,
    RoundResult,
    compute_round_delay,
)
from joulefed.simulation.world.model import World

# A round's reports can trail its end: by a period in general, and by a gateway outage at worst.
UNSETTLED_ROUND_COUNT = 8


@dataclass
class _RoundReports:
    jobs: dict[str, JobRecord] = field(default_factory=dict)
    saved_sensor_ids: set[str] = field(default_factory=set)
    model_ids: dict[str, int] = field(default_factory=dict)  # By sensor id, except for model 0.
    usage: Usage = field(default_factory=Usage)


class Collector:
    def __init__(self, world: World, clock: ScenarioClock) -> None:
        self.declared_gateway_count = 0
        self.violations: list[str] = []  # What the gateways were told, against what the coordinator recorded.
        self._world = world
        self._clock = clock
        self._energy_j = world.sensors.initial_charge * world.sensors.storage_j
        self._recorder = MeasureRecorder(world)
        self.round_measures = self._recorder.rounds  # Complete after `compute_measures`.
        self._sensors = {sensor_id: index for index, sensor_id in enumerate(world.sensors.ids)}
        self._gateways = {gateway_id: index for index, gateway_id in enumerate(world.gateways.ids)}
        self._reports: defaultdict[int, _RoundReports] = defaultdict(_RoundReports)
        self._unsettled: deque[RoundSummary] = deque()
        self._newest_versions = [0] * len(self._gateways)
        self._held_unix_s: defaultdict[int, dict[int, float]] = defaultdict(dict)  # By version and gateway.
        self._capacities: list[list[tuple[float, int]]] = [[] for _ in self._gateways]
        self._processing_delays_s: defaultdict[Stage, list[float]] = defaultdict(list)

    def record_report(self, report: Report) -> None:
        self.declared_gateway_count += report.declared_gateway_count
        for job in report.jobs:
            self._reports[job.round_id].jobs[job.sensor_id] = job
        for round_id, usage in report.usage.items():
            self._reports[round_id].usage.add_usage(usage)
        for sensor, energy_j in report.cell_energy_j.items():
            self._energy_j[sensor] = energy_j
        for round_id, sensor_id in report.saved_updates:
            self._reports[round_id].saved_sensor_ids.add(sensor_id)
        for round_id, sensor_id, model_id in report.job_models:
            self._reports[round_id].model_ids[sensor_id] = model_id
        for gateway, version, unix_s in report.held_versions:
            for covered_version in range(self._newest_versions[gateway] + 1, version + 1):
                self._held_unix_s[covered_version][gateway] = unix_s
            self._newest_versions[gateway] = version
        for gateway, time_s, capacity in report.capacities:
            self._capacities[gateway].append((time_s, capacity))
        for stage, delay_s in report.processing_delays_s:
            self._processing_delays_s[stage].append(delay_s)

    def record_summary(self, summary: RoundSummary) -> None:
        self._unsettled.append(summary)
        if len(self._unsettled) > UNSETTLED_ROUND_COUNT:
            self._settle_round()

    def take_processing_delay(self) -> float:
        """Return the scaled seconds that this machine has added to a median update since the last call."""
        samples, self._processing_delays_s = self._processing_delays_s, defaultdict(list)
        return sum(statistics.median(delays_s) for delays_s in samples.values())

    def is_complete(self, summary: RoundSummary) -> bool:
        """Return whether every update of the round is acknowledged, and its version is held."""
        is_acknowledged = len(self._reports[summary.round_id].saved_sensor_ids) >= summary.update_count
        if summary.publish_delay_s is None:
            return is_acknowledged
        published_s = self._clock.convert_unix_time(summary.opened_unix_s) + summary.publish_delay_s
        behind = np.flatnonzero(np.array(self._newest_versions) < summary.version)
        is_up = self._world.events.gateway_power.get_values(behind, max(self._clock.get_time(), published_s))
        return is_acknowledged and not is_up.any()

    def compute_measures(self) -> Measures:
        while self._unsettled:
            self._settle_round()
        return self._recorder.compute_measures()

    def _settle_round(self) -> None:
        summary = self._unsettled.popleft()
        reports = self._reports.pop(summary.round_id, _RoundReports())
        if len(reports.saved_sensor_ids) > summary.update_count:
            self.violations.append(
                f"round {summary.round_id}: saved: {len(reports.saved_sensor_ids)} updates were "
                f"acknowledged, but update_count={summary.update_count}"
            )
        outcomes = summary.get_outcomes()
        is_published = {
            key: item.phase is RoundPhase.PUBLISHED for key, item in outcomes.items() if item.phase
        }
        # The gateways report only when they hold model 0, whose fetch also brings the other models' steps.
        round_delay_s = publish_delay_s = summary.publish_delay_s
        if publish_delay_s is not None and is_published.get(DEFAULT_MODEL_ID):
            round_delay_s = self._compute_round_delay(summary, publish_delay_s)
        jobs = sorted(reports.jobs.values(), key=lambda job: job.started_s)
        model_ids = [reports.model_ids.get(job.sensor_id, DEFAULT_MODEL_ID) for job in jobs]
        for job, model_id in zip(jobs, model_ids, strict=True):
            if job.sensor_id in reports.saved_sensor_ids:
                job.outcome = Outcome.APPLIED if is_published[model_id] else Outcome.ABANDONED
        self._recorder.add_round(
            RoundResult(
                round_index=len(self._recorder.rounds),
                quorum=outcomes[DEFAULT_MODEL_ID].quorum,
                publish_delay_s=publish_delay_s,
                round_delay_s=round_delay_s,
                committed_jobs=self._build_job_table(jobs) | {"model": np.array(model_ids, np.int64)},
                model_outcomes=is_published,
                cell_energy_j=self._energy_j[self._world.cell_sensors],
                **asdict(reports.usage),
            )
        )

    def _compute_round_delay(self, summary: RoundSummary, publish_delay_s: float) -> float:
        opened_s = self._clock.convert_unix_time(summary.opened_unix_s)
        held_s = np.full(len(self._gateways), np.inf)
        for gateway, unix_s in self._held_unix_s.pop(summary.version, {}).items():
            held_s[gateway] = opened_s + (unix_s - summary.opened_unix_s) * self._clock.time_scale
        return compute_round_delay(self._world, opened_s, opened_s + publish_delay_s, held_s)

    def _build_job_table(self, jobs: list[JobRecord]) -> JobColumns:
        table = np.zeros(len(jobs), JOB_DTYPE)
        table["sensor"] = [self._sensors[job.sensor_id] for job in jobs]
        table["gateway"] = [self._gateways[str(job.decision.gateway_id)] for job in jobs]
        table["capacity"] = list(map(self._find_capacity, table["gateway"], jobs))
        for name in ("mode", "budget_j", "estimated_j"):
            table[name] = [getattr(job.decision, name) for job in jobs]
        for name in ("outcome", "reported_j", "measured_s", "reported_s", "charge", "ended_s", "actual_j"):
            table[name] = [getattr(job, name) for job in jobs]
        return {name: table[name] for name in JOB_DTYPE.names or ()}

    def _find_capacity(self, gateway: int, job: JobRecord) -> int:
        """Return the highest capacity that can have applied between the job's report and its decision."""
        steps = self._capacities[gateway]
        start, stop = (bisect_right(steps, (time_s, math.inf)) for time_s in (job.reported_s, job.started_s))
        return max(capacity for _, capacity in steps[start - 1 : stop])
