"""The measures of a run, computed from what the devices were sent and what they did."""

import copy
import math
from collections import deque
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from joulefed.planner.arrays import build_records
from joulefed.planner.types import Floats, Indexes, Records
from joulefed.protocol.outcomes import Mode
from joulefed.simulation.reporting.observations import ObservationDelays
from joulefed.simulation.reporting.statistics import compute_percentile, count_earlier_duplicates
from joulefed.simulation.world.model import World

ROUNDS_PER_DAY = 96
BUDGET_TOLERANCE_J = 1e-6
LOW_CHARGE = 0.2
SERVICE_MESSAGE_COUNT = 2  # Per round, of a cell that only waits for the end of its service life.


class Outcome(IntEnum):
    APPLIED = 0
    ABANDONED = 1  # The update was accepted, and its round was abandoned.
    LATE = 2  # The update was complete, and reached the coordinator after the round closed.
    DROPOUT = 3  # Lost at random, in a gateway outage or with the link.
    BROWNOUT = 4
    CANCELLED = 5  # Stopped unfinished, because the round closed.


JOB_DTYPE = np.dtype(
    [
        ("sensor", "<i8"),
        ("gateway", "<i8"),
        ("mode", "<i4"),  # Mode
        ("model", "<i8"),  # Its id.
        ("outcome", "<i4"),  # Outcome
        ("capacity", "<i8"),  # The gateway's last declared capacity when the job was assigned.
        ("released_count", "<i8"),  # The gateway's offloads before it that hold no slot any more.
        ("reported_j", "<f8"),
        ("measured_s", "<f8"),  # When `reported_j` was measured.
        ("reported_s", "<f8"),  # When the sensor sent it.
        ("ended_s", "<f8"),  # When the sensor's part of the job ended; -inf if it never received the job.
        ("charge", "<f8"),  # The true fraction of its capacity that the sensor held when it woke.
        ("budget_j", "<f8"),
        ("estimated_j", "<f8"),
        ("actual_j", "<f8"),
    ]
)
JobColumns = dict[str, NDArray[Any]]  # The fields of JOB_DTYPE, which are faster to scan as separate arrays.


@dataclass(frozen=True)
class RoundResult:
    round_index: int
    quorum: int  # Of model 0; 0 if it was not due.
    publish_delay_s: float | None  # None if every model was abandoned.
    round_delay_s: float | None
    message_energy_j: float  # Sensor energy that no job's `actual_j` includes: check-ins, polls, listening.
    committed_jobs: JobColumns  # In order of assignment. It includes those that no sensor received.
    wake_count: int
    sensor_message_count: int
    backhaul_request_count: int
    cell_energy_j: Floats  # What each of `World.cell_sensors` holds after the round.
    first_reply_job_count: int = 0  # Jobs given in the reply to a sensor's first request.
    batch_count: int = 0
    batch_sender_count: int = 0  # Gateways that sent any.
    batch_bytes: float = 0.0
    # By id, for each model that was due: whether it published. Default: model 0, if the round did.
    model_outcomes: dict[int, bool] | None = None

    def get_model_outcomes(self) -> dict[int, bool]:
        return {0: self.publish_delay_s is not None} if self.model_outcomes is None else self.model_outcomes

    @cached_property
    def job_columns(self) -> JobColumns:
        """The jobs that a sensor was told to run."""
        rows = (self.committed_jobs["ended_s"] > -np.inf).nonzero()[0]
        return {name: column[rows] for name, column in self.committed_jobs.items()}

    @cached_property
    def jobs(self) -> Records:
        """`job_columns` as JOB_DTYPE rows."""
        return build_records(JOB_DTYPE, len(self.job_columns["sensor"]), **self.job_columns)


class RoundMeasures(msgspec.Struct, frozen=True):
    round_index: int
    quorum: int
    publish_delay_s: float | None
    round_delay_s: float | None
    energy_j: float
    assigned_count: int
    offload_count: int
    applied_count: int
    job_brownout_count: int
    budget_violation_count: int
    capacity_violation_count: int  # Jobs beyond their gateway's capacity.
    max_gateway_job_count: int
    wake_count: int
    sensor_message_count: int
    backhaul_request_count: int
    first_reply_job_count: int


class ModelMeasures(msgspec.Struct):
    name: str
    published_count: int = 0
    abandoned_count: int = 0
    applied_count: int = 0
    farm_coverage: float = 0.0  # Of the farms that train it: those with an applied update in the run.


class Measures(msgspec.Struct, frozen=True):
    """A value is None where it is undefined, such as a delay when no round was published."""

    round_count: int
    published_count: int
    abandoned_count: int
    round_delay_p50_s: float | None
    round_delay_p99_s: float | None
    publish_delay_p50_s: float | None
    publish_delay_p99_s: float | None
    energy_per_update_j: float | None
    lowered_quorum_count: int
    assigned_count: int
    offload_count: int
    applied_count: int
    job_brownout_count: int
    daily_coverage: float | None
    daily_farm_coverage: float | None  # The same as `daily_coverage`, for farms with an eligible sensor.
    observation_delay_p95_rounds: float | None
    budget_violation_count: int
    capacity_violation_count: int
    max_gateway_job_count: int
    load_oscillation: float
    sensor_messages_per_round: float | None
    backhaul_requests_per_round: float | None
    first_reply_job_fraction: float | None
    low_charge_energy_fraction: float | None
    shortened_life_count: int
    models: list[ModelMeasures]


def count_running_gateways(world: World, round_index: int) -> int:
    """Return how many gateways have power at some time in the round's period."""
    period_s = round_index * world.period_s, (round_index + 1) * world.period_s
    return int(world.events.gateway_power.list_values(*period_s).any(axis=0).sum())


def compute_round_delay(world: World, opened_s: float, published_s: float, held_s: Floats) -> float:
    """Return the delay until 99% of the gateways that are up hold the version, which each does at `held_s`.

    A gateway that loses power during its fetch counts until then.
    """
    gateways, end_s = np.arange(len(held_s)), opened_s + world.period_s
    outage_s = world.events.gateway_power.find_next_zero(gateways, published_s, end_s)
    times_s = np.sort(np.minimum(held_s, outage_s)[outage_s > published_s])
    time_s = times_s[math.ceil(99 * len(times_s) / 100) - 1] if len(times_s) else published_s
    return min(float(time_s) - opened_s, world.period_s)


@dataclass(slots=True)
class _Totals:
    wake_count: int = 0
    sensor_message_count: int = 0
    running_gateway_count: int = 0
    backhaul_request_count: int = 0
    first_reply_job_count: int = 0
    job_j: float = 0.0
    low_charge_job_j: float = 0.0


def _compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


class MeasureRecorder:
    """Accumulates the results of consecutive rounds of a `world` that has all of its sensors."""

    def __init__(self, world: World) -> None:
        self._world = world
        self.rounds: list[RoundMeasures] = []
        # Of each recent round: (2, sensor_count), the end and the estimate of each sensor's job.
        self._recent_jobs: deque[Floats] = deque(maxlen=world.report_span_rounds)
        self._has_applied = np.zeros(len(world.all_sensors), dtype=np.bool_)
        self._coverages: list[tuple[float, float]] = []
        self._job_counts: Indexes | None = None
        self._oscillations: list[float] = []
        self._observation_delays = ObservationDelays(world)
        self._totals = _Totals()
        self._has_run_job = np.zeros(len(world.all_sensors), dtype=np.bool_)
        self._cell_energy_j = np.zeros(len(world.cell_sensors))
        self._models = [ModelMeasures(name) for name in world.scenario.model_names]
        self._has_farm_applied = np.zeros((len(self._models), len(world.farms.ids)), np.bool_)

    def add_round(self, result: RoundResult) -> None:
        jobs, committed = result.job_columns, result.committed_jobs
        rows = (committed["mode"] == Mode.OFFLOAD.value).nonzero()[0]
        earlier_counts = (
            count_earlier_duplicates(committed["gateway"][rows]) - committed["released_count"][rows]
        )
        sensors, applied = jobs["sensor"], (jobs["outcome"] == Outcome.APPLIED.value).nonzero()[0]
        offload_gateways = jobs["gateway"][jobs["mode"] == Mode.OFFLOAD.value]
        job_counts = np.bincount(offload_gateways, minlength=len(self._world.gateways.ids))
        if self._job_counts is not None:
            changes = np.abs(job_counts - self._job_counts) / np.maximum(self._world.gateways.capacity, 1)
            self._oscillations.append(float(changes.mean()))
        self._job_counts = job_counts
        self.rounds.append(
            RoundMeasures(
                round_index=result.round_index,
                quorum=result.quorum,
                publish_delay_s=result.publish_delay_s,
                round_delay_s=result.round_delay_s,
                energy_j=float(result.message_energy_j + jobs["actual_j"].sum()),
                assigned_count=len(sensors),
                offload_count=len(offload_gateways),
                applied_count=len(applied),
                job_brownout_count=int(np.sum(jobs["outcome"] == Outcome.BROWNOUT)),
                budget_violation_count=self._count_budget_violations(committed),
                capacity_violation_count=int(np.sum(earlier_counts >= committed["capacity"][rows])),
                max_gateway_job_count=int(earlier_counts.max(initial=-1)) + 1,
                wake_count=result.wake_count,
                sensor_message_count=result.sensor_message_count,
                backhaul_request_count=result.backhaul_request_count,
                first_reply_job_count=result.first_reply_job_count,
            )
        )
        self._add_totals(result)
        self._add_model_totals(result, applied)
        self._has_run_job[sensors] |= jobs["actual_j"] > 0
        self._cell_energy_j = result.cell_energy_j
        self._recent_jobs.append(np.zeros((2, len(self._world.all_sensors))))
        ended_s, estimated_j = self._recent_jobs[-1]
        ended_s[sensors], estimated_j[sensors] = jobs["ended_s"], jobs["estimated_j"]
        self._has_applied[sensors[applied]] = True
        self._observation_delays.record_updates(
            sensors[applied], jobs["reported_s"][applied], result.round_index
        )
        if len(self.rounds) % ROUNDS_PER_DAY == 0:
            self._coverages += self._compute_coverage(ROUNDS_PER_DAY)
            self._has_applied[:] = False

    def compute_measures(self) -> Measures:
        """Return the measures so far. Coverage is over complete days, or over a run shorter than one."""
        rounds, totals = self.rounds, self._totals
        round_delays_s = [entry.round_delay_s for entry in rounds]
        publish_delays_s = [entry.publish_delay_s for entry in rounds]
        applied_count = sum(entry.applied_count for entry in rounds)
        coverages = self._coverages if len(rounds) >= ROUNDS_PER_DAY else self._compute_coverage(len(rounds))
        coverage, farm_coverage = np.mean(coverages, axis=0).tolist() if coverages else (None, None)
        quorum = self._world.scenario.build_round_settings().quorum
        return Measures(
            round_count=len(rounds),
            published_count=len(rounds) - publish_delays_s.count(None),
            abandoned_count=publish_delays_s.count(None),
            round_delay_p50_s=compute_percentile(round_delays_s, 50),
            round_delay_p99_s=compute_percentile(round_delays_s, 99),
            publish_delay_p50_s=compute_percentile(publish_delays_s, 50),
            publish_delay_p99_s=compute_percentile(publish_delays_s, 99),
            energy_per_update_j=_compute_ratio(sum(entry.energy_j for entry in rounds), applied_count),
            lowered_quorum_count=sum(0 < entry.quorum < quorum for entry in rounds),
            assigned_count=sum(entry.assigned_count for entry in rounds),
            offload_count=sum(entry.offload_count for entry in rounds),
            applied_count=applied_count,
            job_brownout_count=sum(entry.job_brownout_count for entry in rounds),
            daily_coverage=coverage,
            daily_farm_coverage=farm_coverage,
            observation_delay_p95_rounds=self._observation_delays.compute_percentile(95, len(rounds)),
            budget_violation_count=sum(entry.budget_violation_count for entry in rounds),
            capacity_violation_count=sum(entry.capacity_violation_count for entry in rounds),
            max_gateway_job_count=max((entry.max_gateway_job_count for entry in rounds), default=0),
            load_oscillation=float(np.mean(self._oscillations or [0.0])),
            sensor_messages_per_round=_compute_ratio(totals.sensor_message_count, totals.wake_count),
            backhaul_requests_per_round=_compute_ratio(
                totals.backhaul_request_count, totals.running_gateway_count
            ),
            first_reply_job_fraction=_compute_ratio(
                totals.first_reply_job_count, sum(entry.assigned_count for entry in rounds)
            ),
            low_charge_energy_fraction=_compute_ratio(totals.low_charge_job_j, totals.job_j),
            shortened_life_count=self._count_shortened_lives(),
            models=list(map(copy.copy, self._models)),
        )

    def _add_totals(self, result: RoundResult) -> None:
        totals, jobs = self._totals, result.job_columns
        totals.wake_count += result.wake_count
        totals.sensor_message_count += result.sensor_message_count
        totals.running_gateway_count += count_running_gateways(self._world, result.round_index)
        totals.backhaul_request_count += result.backhaul_request_count
        totals.first_reply_job_count += result.first_reply_job_count
        totals.job_j += float(jobs["actual_j"].sum())
        totals.low_charge_job_j += float(jobs["actual_j"].sum(where=jobs["charge"] < LOW_CHARGE))

    def _add_model_totals(self, result: RoundResult, applied: Indexes) -> None:
        world, jobs = self._world, result.job_columns
        model_ids = jobs["model"][applied]
        self._has_farm_applied[model_ids, world.sensors.farm[jobs["sensor"][applied]]] = True
        for model_id, is_published in result.get_model_outcomes().items():
            model = self._models[model_id]
            model.published_count += is_published
            model.abandoned_count += not is_published
            model.applied_count += int(np.count_nonzero(model_ids == model_id))
            farm_count = np.count_nonzero(world.model_bits[world.farms.first_gateway] >> model_id & 1)
            model.farm_coverage = float(self._has_farm_applied[model_id].sum() / max(farm_count, 1))

    def _count_shortened_lives(self) -> int:
        world, columns, cells = self._world, self._world.sensors, self._world.cell_sensors
        end_s = columns.installed_s[cells] + columns.service_life_s[cells]
        remaining_round_counts = end_s / world.period_s - len(self.rounds)
        round_j = columns.idle_j[cells] + SERVICE_MESSAGE_COUNT * columns.message_j[cells]
        return int(
            np.sum(self._has_run_job[cells] & (self._cell_energy_j < remaining_round_counts * round_j))
        )

    def _count_budget_violations(self, jobs: JobColumns) -> int:
        """Count the jobs that exceed the stated budget, or the one that follows from the sensor's history."""
        world, sensors = self._world, jobs["sensor"]
        unreported_j = np.zeros(len(sensors))
        for ended_s, estimated_j in self._recent_jobs:
            unreported_j += estimated_j[sensors] * (ended_s[sensors] > jobs["measured_s"])
        idle_j = world.sensors.idle_j[sensors] * (jobs["reported_s"] - jobs["measured_s"]) / world.period_s
        budget_j: Floats = np.minimum(
            jobs["budget_j"], np.maximum(jobs["reported_j"] - idle_j - unreported_j, 0)
        )
        return int(
            np.sum(jobs["estimated_j"] > budget_j - world.scenario.round.reserve_j + BUDGET_TOLERANCE_J)
        )

    def _compute_coverage(self, round_count: int) -> list[tuple[float, float]]:
        """Return the sensor and farm coverage of the last rounds; nothing if no sensor was eligible."""
        world = self._world
        end_s = len(self.rounds) * world.period_s
        harvest_j = world.compute_harvest(end_s - round_count * world.period_s, end_s)
        is_eligible = harvest_j >= round_count * world.sensors.idle_j + world.cheapest_job_j
        if not is_eligible.any():
            return []
        farms = world.sensors.farm
        has_farm_applied = np.isin(np.unique(farms[is_eligible]), farms[self._has_applied])
        return [(float(self._has_applied[is_eligible].mean()), float(has_farm_applied.mean()))]
