"""Bounds on the results of any policy in a given world."""

import math
from collections import deque
from dataclasses import dataclass

import msgspec
import numpy as np

from joulefed.planner.arrays import find_group_starts, sort_within_groups
from joulefed.planner.fifo import FifoQueues
from joulefed.planner.types import Floats, Indexes
from joulefed.simulation.reporting.statistics import compute_percentile
from joulefed.simulation.world.energy import EnergyLedger
from joulefed.simulation.world.model import World

STEP_ROUND_COUNT = 4
MAX_INTERVAL_STEPS = 24
NOISE_SIGMA_COUNT = 3  # Fading and gauge noise are taken as this far in the favour of every job.


class Bounds(msgspec.Struct, frozen=True):
    publish_delay_bound_p50_s: float | None
    publish_delay_bound_p99_s: float | None
    published_count_bound: int


@dataclass(slots=True)
class _Interval:
    earlier_bound: int  # On the rounds published before the interval.
    energy_j: Floats
    update_count: float = 0.0


def compute_publish_delay_bound(world: World, round_index: int, quorum: int) -> float | None:
    """Return a lower bound on the round's publish delay; None if fewer than `quorum` jobs can survive.

    The bound keeps wake times, local training times, gateway cores and capacity. Energy, airtime and the
    backhaul are free, no gateway fails, and the drop-outs are known in advance. By any time, a farm has at
    most its most possible offloads plus its possible local jobs, and at most one update per sensor.
    """
    opened_s, columns = round_index * world.period_s, world.sensors
    probabilities = world.events.dropout_probability.list_values(opened_s, opened_s + world.period_s)
    is_lost = world.draw_dropouts(world.all_sensors, round_index, probabilities.min(axis=0)[columns.farm])
    sensors = np.flatnonzero(~is_lost & world.draw_attendance(round_index))
    if len(sensors) < quorum:
        return None
    offsets_s = world.draw_wake_offsets(round_index)
    sensors = sensors[sort_within_groups(columns.farm[sensors], offsets_s[sensors])]
    farms, wake_s = columns.farm[sensors], offsets_s[sensors]
    cpu_s = np.minimum.reduceat(world.gateways.job_cpu_s, world.farms.first_gateway)[farms]
    offload_farms, offload_s = _compute_offload_times(world, opened_s, farms, wake_s, cpu_s)
    if len(offload_s) >= quorum:
        offloaded_s = np.partition(offload_s, quorum - 1).item(quorum - 1)
        slack_s = offloaded_s - offsets_s
        if np.all(world.draw_training_times(round_index, slack_s) >= slack_s):
            return offloaded_s
    local_s = wake_s + world.draw_training_times(round_index, np.inf)[sensors]
    # Both arrays hold, per farm, a lower bound on the time of its first, second, ... update.
    unqueued_s = np.minimum(local_s, wake_s + cpu_s)
    unqueued_s = unqueued_s[sort_within_groups(farms, unqueued_s)]
    pooled_s, pooled_farms = np.concatenate((local_s, offload_s)), np.concatenate((farms, offload_farms))
    earlier_offload_counts = offload_farms.searchsorted(np.arange(len(world.farms.ids)))[farms]
    pooled_s = pooled_s[
        sort_within_groups(pooled_farms, pooled_s)[earlier_offload_counts + np.arange(len(farms))]
    ]
    return float(np.partition(np.maximum(unqueued_s, pooled_s), quorum - 1)[quorum - 1])


def _compute_offload_times(
    world: World, opened_s: float, farms: Indexes, wake_s: Floats, cpu_s: Floats
) -> tuple[Indexes, Floats]:
    """Return the offloads' farms and finish times if each farm's pooled cores serve its sensors in order."""
    gateways = np.arange(len(world.gateways.ids))
    first_gateways, sensor_counts = world.farms.first_gateway, world.farms.sensor_count
    times_s = [opened_s, *world.events.capacity_override.list_changes(opened_s, opened_s + world.period_s)]
    capacity = np.max([world.get_capacity(gateways, time_s) for time_s in times_s], axis=0)
    cores = FifoQueues(np.minimum(np.add.reduceat(world.gateways.core_count, first_gateways), sensor_counts))
    ranks = np.arange(len(farms)) - find_group_starts(farms)
    rows = np.flatnonzero(ranks < np.add.reduceat(capacity, first_gateways)[farms])
    return farms[rows], cores.schedule_jobs(farms[rows], wake_s[rows], cpu_s[rows])[1]


def compute_published_count_bound(world: World) -> int:
    """Return an upper bound on the rounds that the fleet's energy can publish at the lowest quorum.

    In an interval, the most updates come from sensors that start as full as if they had never worked, and
    spend every joule above the reserve at once on their cheapest option, one job a round at most. Jobs may
    be fractional, messages are free, and drop-outs take their expected share at half a job's energy. The
    bound is the least sum over the divisions of the run into intervals.
    """
    scenario, columns = world.scenario, world.sensors
    quorum = min(settings.lowest_quorum for settings in scenario.list_model_settings())
    dropout = float(world.events.dropout_probability.list_values().min())
    best_link_scale = world.events.link_scale.list_values().max(initial=1.0)
    best_link_scale *= math.exp(NOISE_SIGMA_COUNT * scenario.link.fading_sigma)
    new_fraction = np.minimum(columns.reading_bytes / np.maximum(columns.raw_bytes, 1), 1)
    cheapest_j = np.fmin(
        world.cheapest_job_j, world.compute_job_costs(False)[1] * np.maximum(new_fraction, 1e-12)
    )
    job_j = np.maximum(cheapest_j / best_link_scale * (1 - dropout / 2), 1e-12)
    gauge_error_j = (
        columns.gauge_bias_j + NOISE_SIGMA_COUNT * columns.gauge_noise_j + columns.gauge_step_j / 2
    )
    floor_j = np.maximum(scenario.round.reserve_j - gauge_error_j, 0)
    idle_ledger = EnergyLedger(world, has_gauges=False)  # A sensor that never works holds the most energy.
    intervals: deque[_Interval] = deque(maxlen=MAX_INTERVAL_STEPS)
    bound = 0
    for first_round in range(0, scenario.round_count, STEP_ROUND_COUNT):
        end_round = min(first_round + STEP_ROUND_COUNT, scenario.round_count)
        idle_ledger.open_round(first_round)
        intervals.append(_Interval(bound, idle_ledger.energy_j.copy()))
        harvest_j = world.compute_harvest(first_round * world.period_s, end_round * world.period_s)
        idle_j = columns.idle_j * (end_round - first_round)
        bound += end_round - first_round
        for interval in intervals:
            energy_j = interval.energy_j + harvest_j
            spent_j = np.clip(energy_j - floor_j, 0, job_j * (end_round - first_round))
            interval.energy_j = np.clip(energy_j - spent_j - idle_j, 0, columns.storage_j)
            interval.update_count += float((spent_j / job_j).sum()) * (1 - dropout)
            bound = min(bound, interval.earlier_bound + math.floor(interval.update_count / quorum + 1e-9))
    return bound


def compute_bounds(world: World) -> Bounds:
    """Return the bounds over the scenario's rounds. Those on delay are for the lowest full quorum."""
    quorum = min(settings.quorum for settings in world.scenario.list_model_settings())
    delays_s = [
        compute_publish_delay_bound(world, index, quorum) for index in range(world.scenario.round_count)
    ]
    return Bounds(
        compute_percentile(delays_s, 50),
        compute_percentile(delays_s, 99),
        compute_published_count_bound(world),
    )
