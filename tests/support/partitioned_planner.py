"""Several planners behind the interface of one, so that the simulator can run a partitioned cluster."""

import numpy as np

from joulefed.planner.guard import check_plan
from joulefed.planner.planner import Planner
from joulefed.planner.types import DECISION_DTYPE, SENSOR_DTYPE, PartitionForecast, Plan, Reports

HEARTBEAT_INTERVAL_S = 1.0


class PartitionedPlanner(Planner):
    """Farm `f` belongs to partition `f % partition_count`.

    As on a real cluster, a partition learns of a sensor at its first report and sees its peers' forecasts up
    to a second late. The base class mirrors every plan, so the guard checks the fleet as a whole.
    """

    def __init__(self, partition_count, seed=0):
        super().__init__(seed)
        self.partitions = [Planner(seed + index) for index in range(partition_count)]
        self._forecasts = [PartitionForecast()] * partition_count
        self._heartbeat_at_s = -np.inf
        self._profiles = np.empty(0, SENSOR_DTYPE)
        self._local_sensors = np.empty(0, np.int64)
        self._global_sensors = [np.empty(0, np.int64) for _ in self.partitions]

    def declare_gateways(self, gateways):
        super().declare_gateways(gateways)
        for index, partition in enumerate(self.partitions):
            partition.declare_gateways(gateways[gateways["farm"] % len(self.partitions) == index])

    def declare_sensors(self, sensors):
        super().declare_sensors(sensors)
        self._profiles = np.concatenate((self._profiles, sensors))
        self._owners = self._profiles["farm"] % len(self.partitions)
        self._local_sensors = np.append(self._local_sensors, np.full(len(sensors), -1))

    def open_round(self, spec):
        for partition in (super(), *self.partitions):
            partition.open_round(spec)

    def end_round(self, is_published, now_s):
        for partition in (super(), *self.partitions):
            partition.end_round(is_published, now_s)
        self.partitions = [Planner.import_state(partition.export_state()) for partition in self.partitions]

    def build_plan(self, reports, now_s, peers=(), *, is_open=True):
        """Commit `reports` in each partition, and return the union of their plans."""
        decisions, assignments = np.empty(len(reports.rows), DECISION_DTYPE), []
        for index, partition, rows in self._split_sensors(reports.rows["sensor"]):
            local = Reports(reports.rows[rows], reports.goodput_bps[rows])
            local.rows["sensor"] = self._register_sensors(index, local.rows["sensor"])
            others = self._forecasts[:index] + self._forecasts[index + 1 :]
            plan = partition.build_plan(local, now_s, others, is_open=is_open)
            check_plan(partition, local, plan, now_s)
            partition.apply_plan(local, plan, now_s)
            for records in (plan.decisions, plan.assignments):
                records["sensor"] = self._global_sensors[index][records["sensor"]]
            decisions[rows] = plan.decisions
            assignments.append(plan.assignments)
        if now_s >= self._heartbeat_at_s + HEARTBEAT_INTERVAL_S:
            self._heartbeat_at_s = now_s
            self._forecasts = [partition.get_partition_forecast(now_s) for partition in self.partitions]
        return Plan(np.concatenate(assignments), decisions)

    def record_updates(self, sensors, now_s):
        super().record_updates(sensors, now_s)
        for _, partition, rows in self._split_sensors(sensors):
            partition.record_updates(self._local_sensors[sensors[rows]], now_s)

    def record_lost_jobs(self, sensors, now_s):
        super().record_lost_jobs(sensors, now_s)
        for _, partition, rows in self._split_sensors(sensors):
            partition.record_lost_jobs(self._local_sensors[sensors[rows]], now_s)

    def _split_sensors(self, sensors):
        for index, partition in enumerate(self.partitions):
            if len(rows := np.flatnonzero(self._owners[sensors] == index)):
                yield index, partition, rows

    def _register_sensors(self, index, sensors):
        """Return the partition's own indexes of `sensors`, after declaring the new ones."""
        if len(new := sensors[self._local_sensors[sensors] < 0]):
            self._local_sensors[new] = len(self._global_sensors[index]) + np.arange(len(new))
            self._global_sensors[index] = np.append(self._global_sensors[index], new)
            profiles = self._profiles[new]
            profiles["sensor"] = self._local_sensors[new]
            self.partitions[index].declare_sensors(profiles)
        return self._local_sensors[sensors]
