"""A small fleet that drives the planners of several partitions, without the simulator. No job drops out."""

import heapq
import math
import random
from dataclasses import dataclass, field

import numpy as np

from joulefed.planner.quorum import choose_quorum
from joulefed.planner.selector import Selector
from joulefed.planner.types import RoundSpec
from joulefed.protocol.outcomes import Mode
from joulefed.simulation.virtual import partition as virtual
from tests.support.planner_fleet import build_gateways, build_reports, build_sensors

STEP_COUNT = 72  # Commits per deadline.


@dataclass
class Farm:
    sensor_count: int
    down_at_s: list = field(default_factory=lambda: [math.inf])  # By gateway.
    capacity: int = 60
    job_cpu_s: float = 0.05
    train_s: float = 1.5
    train_j: float = 2.0
    window_s: float = 3.0
    result: str | None = "record_updates"  # The planner's method that ends a job; None for silence.


class ScriptedPartition:
    """Registers each sensor at its first report."""

    def __init__(self, farms, seed):
        self.farms, self.random, self.planner = farms, random.Random(seed), virtual.VirtualPartition(seed)
        self.gateways = [
            (index, slot) for index, farm in enumerate(farms) for slot in range(len(farm.down_at_s))
        ]
        for gateway, (index, slot) in enumerate(self.gateways):
            profile = {"capacity": farms[index].capacity, "job_cpu_s": farms[index].job_cpu_s}
            self.planner.declare_gateways(build_gateways([gateway], farm=index, slot=slot, **profile))
        self.sensors, self.indexes = [], {}  # A sensor is (farm index, number).

    def fail_over(self):
        self.planner.selector = Selector(self.planner.ledger, 0, self.estimates, virtual.log_forecast_error)

    def open_round(self, spec):
        self.estimates, self.round_id = self.planner.selector.export_estimates(), spec.round_id
        self.planner.open_round(spec)
        self.poll_at_s = {
            (index, number): spec.opened_at_s + self.random.uniform(0, farm.window_s)
            for index, farm in enumerate(self.farms)
            for number in range(farm.sensor_count)
        }
        self.results, self.jobs, self.update_count = [], [], 0
        self.core_free_at_s = [[0.0] * 4 for _ in self.gateways]

    def commit_requests(self, now_s, peers, is_open):
        for method in ("record_updates", "record_lost_jobs"):
            if sensors := [sensor for at_s, name, sensor in self.results if name == method and at_s <= now_s]:
                getattr(self.planner, method)(np.array(sensors), now_s)
                self.update_count += len(sensors) * (method == "record_updates")
        self.results = [result for result in self.results if result[0] > now_s]
        due = {
            sensor: self.find_relay(sensor, now_s) for sensor, at_s in self.poll_at_s.items() if at_s <= now_s
        }
        if relays := {sensor: relay for sensor, relay in due.items() if relay is not None}:
            self.commit_reports(relays, now_s, peers, is_open)

    def find_relay(self, sensor, now_s):
        slots = [slot for slot, at_s in enumerate(self.farms[sensor[0]].down_at_s) if now_s < at_s]
        return self.gateways.index((sensor[0], slots[0])) if slots else None

    def commit_reports(self, relays, now_s, peers, is_open):
        if new := [sensor for sensor in relays if sensor not in self.indexes]:
            indexes = range(len(self.sensors), len(self.sensors) + len(new))
            self.sensors += new
            self.indexes.update(zip(new, indexes, strict=True))
            farms, train_s = [farm for farm, _ in new], [self.farms[farm].train_s for farm, _ in new]
            profiles = build_sensors(indexes, farm=farms, train_s=train_s, raw_bytes=2000, slice_bytes=500)
            profiles["train_j"] = [self.farms[farm].train_j for farm in farms]
            self.planner.declare_sensors(profiles)
        counters = {"sequence": self.round_id, "last_job_round_id": self.round_id - 1}
        sensors = [self.indexes[sensor] for sensor in relays]
        reports = build_reports(
            sensors, slot_count=2, gateway=list(relays.values()), energy_j=15.0, **counters
        )
        plan = self.planner.commit_reports(reports, now_s, peers, is_open=is_open)
        for sensor, decision in zip(relays, plan.decisions, strict=True):
            self.poll_at_s[sensor] = decision["wake_at_s"] + self.random.uniform(0, 0.5)
            if decision["mode"] != Mode.SIT_OUT:
                del self.poll_at_s[sensor]
                self.run_job(decision)

    def run_job(self, job):
        index, slot = self.gateways[job["gateway"]]
        farm, cores = self.farms[index], self.core_free_at_s[job["gateway"]]
        finish_at_s = job["wake_at_s"] + farm.train_s
        if job["mode"] == Mode.OFFLOAD:
            finish_at_s = max(job["wake_at_s"], cores[0]) + farm.job_cpu_s
            heapq.heapreplace(cores, finish_at_s)
        self.jobs.append((farm, slot))
        if finish_at_s < farm.down_at_s[slot]:
            self.results.append((finish_at_s, farm.result, job["sensor"]))


class ScriptedFleet:
    def __init__(self, farms, settings, partition_count=1, seed=0):
        self.settings, self.round_id, self.window_s = settings, 0, max(farm.window_s for farm in farms)
        self.partitions = [
            ScriptedPartition(farms[index::partition_count], seed + index) for index in range(partition_count)
        ]

    def count_jobs(self, farm, slot=None):
        """Count the last round's jobs of `farm`, or of its gateway in `slot`."""
        jobs = [job for partition in self.partitions for job in partition.jobs]
        return sum(job[0] is farm and slot in (None, job[1]) for job in jobs)

    def run_round(self, stall_s=(0.0, 0.0)):
        """Return whether the round publishes. Partition 0 fails over between the offsets `stall_s`."""
        settings, opened_at_s = self.settings, self.round_id * self.settings.period_s
        forecasts = [partition.planner.get_partition_forecast(opened_at_s) for partition in self.partitions]
        self.round_id, self.quorum = self.round_id + 1, choose_quorum(settings, forecasts)
        for partition in self.partitions:
            partition.open_round(RoundSpec(self.round_id, opened_at_s, self.quorum, settings))
        closed_at_s, is_deposed = None, False
        for elapsed_s in np.linspace(0, settings.close_after_s, STEP_COUNT)[1:].tolist():
            now_s, seen = opened_at_s + elapsed_s, list(forecasts)
            for index, partition in enumerate(self.partitions):
                if index == 0 and stall_s[0] < elapsed_s < stall_s[1]:
                    is_deposed = True
                    continue
                if index == 0 and is_deposed:
                    is_deposed = False
                    partition.fail_over()
                forecasts[index] = partition.planner.get_partition_forecast(now_s)
                partition.commit_requests(now_s, seen[:index] + seen[index + 1 :], closed_at_s is None)
            if (
                closed_at_s is None
                and sum(partition.update_count for partition in self.partitions) >= self.quorum
            ):
                closed_at_s = now_s
            if closed_at_s and elapsed_s > max(self.window_s, stall_s[1]):
                break
        for partition in self.partitions:
            partition.planner.end_round(closed_at_s is not None, closed_at_s or now_s)
        return closed_at_s is not None
