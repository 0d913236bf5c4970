"""Small loss-free planning instances, their optimum by mixed-integer programming, and a policy's result."""

import heapq
from typing import NamedTuple

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp

from joulefed.protocol.outcomes import Mode
from tests.support.planner_fleet import SENSOR_DEFAULTS, build_gateways, build_reports
from tests.support.planner_rounds import commit_reports, create_planner, open_round

SENSOR_COUNT = 16
CAPACITY = 6
CORE_COUNT = 2
JOB_CPU_S = 4.0
RESERVE_J = 2.0


class Instance(NamedTuple):
    """One farm whose sensors all check in at time 0. Slices take no airtime."""

    airtime_s: np.ndarray  # (sensor_count, gateway_count)
    train_s: np.ndarray
    energy_j: np.ndarray
    quorum: int


def create_instance(seed):
    random = np.random.default_rng(seed)
    return Instance(
        airtime_s=random.uniform(0.2, 5.0, (SENSOR_COUNT, 1 + seed % 2)),
        train_s=random.uniform(8.0, 60.0, SENSOR_COUNT),
        energy_j=random.uniform(2.5, 12.0, SENSOR_COUNT),
        quorum=int(random.integers(3, 10)),
    )


def solve_exactly(instance):
    """Return the least time by which any assignment and order of uploads yields the quorum."""
    airtime_s, gateway_count = instance.airtime_s, instance.airtime_s.shape[1]
    # Variables: offloads[sensor, gateway, position] and local[sensor] are binary; finish[gateway, position].
    offloads = np.arange(airtime_s.size * CAPACITY).reshape(*airtime_s.shape, CAPACITY)
    local = offloads.size + np.arange(SENSOR_COUNT)
    finish = local[-1] + 1 + np.arange(gateway_count * CAPACITY).reshape(gateway_count, CAPACITY)
    delay = finish.max() + 1
    rows, limits = [], []

    def require_at_most(limit, *terms):
        rows.append(np.zeros(delay + 1))
        limits.append(limit)
        for variables, coefficients in terms:
            rows[-1][variables] += coefficients

    require_at_most(-instance.quorum, (offloads, -1), (local, -1))
    for sensor in range(SENSOR_COUNT):
        require_at_most(1, (offloads[sensor], 1), (local[sensor], 1))
        require_at_most(0, (local[sensor], instance.train_s[sensor]), (delay, -1))
    for gateway, position in np.ndindex(finish.shape):
        jobs, job_finish = offloads[:, gateway, position], (finish[gateway, position], -1)
        uploads = offloads[:, gateway, : position + 1], airtime_s[:, gateway, None]
        require_at_most(1, (jobs, 1))
        require_at_most(0, uploads, (jobs, JOB_CPU_S), job_finish)
        require_at_most(0, (finish[gateway, position], 1), (delay, -1))
        if position:
            require_at_most(0, (jobs, 1), (offloads[:, gateway, position - 1], -1))
        if position >= CORE_COUNT:
            require_at_most(0, (finish[gateway, position - CORE_COUNT], 1), (jobs, JOB_CPU_S), job_finish)

    spendable_j, upper_bounds = instance.energy_j - RESERVE_J, np.full(delay + 1, np.inf)
    upper_bounds[offloads] = (SENSOR_DEFAULTS["tx_power_w"] * airtime_s <= spendable_j[:, None])[:, :, None]
    upper_bounds[local] = SENSOR_DEFAULTS["train_j"] <= spendable_j
    variables = np.arange(delay + 1)
    result = milp(
        (variables == delay).astype(float),
        integrality=variables <= local[-1],
        bounds=Bounds(0, upper_bounds),
        constraints=LinearConstraint(np.array(rows), ub=limits),
    )
    assert result.success, result.message
    return result.fun


def compute_policy_delay(instance, policy):
    """Return when the quorum-th job of the policy's first plan finishes, by an event simulation."""
    gateways = np.arange(instance.airtime_s.shape[1])
    planner = create_planner(SENSOR_COUNT, train_s=instance.train_s, slice_bytes=0)
    planner.declare_gateways(
        build_gateways(gateways, slot=gateways, capacity=CAPACITY, core_count=CORE_COUNT, job_cpu_s=JOB_CPU_S)
    )
    open_round(planner, instance.quorum, policy, reserve_j=RESERVE_J)
    goodput_bps = 8 * SENSOR_DEFAULTS["raw_bytes"] / instance.airtime_s
    reports = build_reports(np.arange(SENSOR_COUNT), goodput_bps, len(gateways), energy_j=instance.energy_j)
    channel_free_s, core_free_s = [0.0 for _ in gateways], [[0.0] * CORE_COUNT for _ in gateways]
    finish_times_s = []
    for job in sorted(commit_reports(planner, reports, 0.0).assignments, key=lambda job: job["wake_at_s"]):
        sensor, gateway = job["sensor"], job["gateway"]
        if job["mode"] == Mode.LOCAL:
            finish_times_s.append(job["wake_at_s"] + instance.train_s[sensor])
            continue
        channel_free_s[gateway] = (
            max(channel_free_s[gateway], job["wake_at_s"]) + instance.airtime_s[sensor, gateway]
        )
        finish_times_s.append(max(channel_free_s[gateway], core_free_s[gateway][0]) + JOB_CPU_S)
        heapq.heapreplace(core_free_s[gateway], finish_times_s[-1])
    return sorted(finish_times_s)[instance.quorum - 1]
