"""What a simulated run says about a fleet: farms that need another gateway, and sensors that never train."""

from enum import StrEnum

import msgspec
import numpy as np

from joulefed.planner.ledger.batteries import compute_standing_power
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.outcomes import Mode
from joulefed.simulation.reporting.measures import Outcome, RoundResult
from joulefed.simulation.world.model import World


class SensorProblem(StrEnum):
    """In order of precedence."""

    NO_LINK = "no_link"
    DEADLINE = "deadline"  # Each option takes longer than the round.
    STORAGE_TOO_SMALL = "storage_too_small"  # A full store holds less than the reserve plus one job.
    HARVEST_TOO_LOW = "harvest_too_low"  # It holds too little now, and harvests no more than it idles.


class FarmProblem(StrEnum):
    """In order of precedence."""

    NO_LINK = "no_link"
    AT_CAPACITY = "at_capacity"  # Its gateways were full in at least half of the rounds.
    TOO_MANY_SENSORS = "too_many_sensors"  # Its share of the quorum exceeds its capacity, and was missed.
    WEAK_LINKS = "weak_links"  # Some of its sensors never train, and could with a gateway next to them.


class SensorAdvice(msgspec.Struct, frozen=True):
    sensor_id: str
    farm_id: str
    reason: SensorProblem


class FarmAdvice(msgspec.Struct, frozen=True):
    farm_id: str
    reason: FarmProblem
    sensor_count: int
    capacity: int
    quorum_share: float  # Updates per round, in proportion to its sensors that can train.
    updates_per_round: float


class Advice(msgspec.Struct, frozen=True):
    farms_needing_gateway: list[FarmAdvice]
    untrainable_sensors: list[SensorAdvice]


class AdviceRecorder:
    def __init__(self, world: World) -> None:
        self._world = world
        self._capacity: Indexes = np.add.reduceat(world.gateways.capacity, world.farms.first_gateway)
        self._round_count = 0
        self._full_round_counts = np.zeros(len(world.farms.ids))
        self._update_counts = np.zeros(len(world.all_sensors))

    def add_round(self, result: RoundResult) -> None:
        jobs = result.jobs
        offload_counts = self._count_by_farm(jobs["sensor"][jobs["mode"] == Mode.OFFLOAD])
        self._round_count += 1
        self._full_round_counts += offload_counts >= np.maximum(self._capacity, 1)
        self._update_counts[jobs["sensor"][jobs["outcome"] == Outcome.APPLIED]] += 1

    def compute_advice(self) -> Advice:
        world, columns = self._world, self._world.sensors
        goodput_bps = columns.goodput_bps.max(axis=1)
        sensor_problems = self._find_sensor_problems(goodput_bps)
        is_untrainable = sensor_problems.any(axis=0) & (self._update_counts == 0)
        full_rate_problems = self._find_sensor_problems(np.maximum(goodput_bps, world.scenario.link.max_bps))
        trainable_counts = self._count_by_farm(~is_untrainable)
        shares = (
            world.scenario.build_round_settings().quorum * trainable_counts / max(trainable_counts.sum(), 1)
        )
        updates_per_round = np.bincount(columns.farm, self._update_counts) / self._round_count
        farm_problems = np.array(
            [
                self._count_by_farm(goodput_bps > 0) == 0,
                2 * self._full_round_counts >= self._round_count,
                (shares > self._capacity) & (updates_per_round < shares),
                self._count_by_farm(is_untrainable & ~full_rate_problems.any(axis=0)) > 0,
            ]
        )
        farms = [
            FarmAdvice(
                farm_id=world.farms.ids[farm],
                reason=list(FarmProblem)[farm_problems[:, farm].argmax()],
                sensor_count=int(world.farms.sensor_count[farm]),
                capacity=int(self._capacity[farm]),
                quorum_share=round(float(shares[farm]), 1),
                updates_per_round=round(float(updates_per_round[farm]), 1),
            )
            for farm in np.flatnonzero(farm_problems.any(axis=0)).tolist()
        ]
        sensors = [
            SensorAdvice(
                columns.ids[sensor],
                world.farms.ids[columns.farm[sensor]],
                list(SensorProblem)[sensor_problems[:, sensor].argmax()],
            )
            for sensor in np.flatnonzero(is_untrainable).tolist()
        ]
        return Advice(farms, sensors)

    def _count_by_farm(self, sensors: Indexes | Mask) -> Indexes:
        return np.bincount(self._world.sensors.farm[sensors], minlength=len(self._capacity))

    def _find_sensor_problems(self, goodput_bps: Floats) -> Mask:
        """Return (len(SensorProblem), n): the problems of each sensor at the given goodput."""
        world, columns = self._world, self._world.sensors
        settings = world.scenario.build_round_settings()
        required_j = np.full(len(goodput_bps), np.inf)
        for is_local in (True, False):
            job_s, job_j = world.compute_job_costs(is_local, goodput_bps)
            is_possible = (job_s < settings.close_after_s) & (is_local | (self._capacity[columns.farm] > 0))
            np.minimum(required_j, job_j + settings.reserve_j, out=required_j, where=is_possible)
        standing_w = compute_standing_power(world.idle_power_w, columns.message_j, world.period_s)
        set_aside_j = columns.gauge_step_j + standing_w * (columns.installed_s + columns.service_life_s).clip(
            0
        )
        is_short = columns.initial_charge * columns.storage_j - set_aside_j < required_j
        return np.array(
            [
                goodput_bps == 0,
                np.isinf(required_j),
                columns.storage_j < required_j,
                is_short & (columns.harvest_j <= columns.idle_j + columns.message_j),
            ]
        )
