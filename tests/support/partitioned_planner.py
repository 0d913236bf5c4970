"""Several planners behind the interface of one, so that the simulator can run a partitioned cluster."""

import numpy as np
from msgspec.structs import replace

from joulefed.planner.ledger.guard import check_plan
from joulefed.planner.types import DECISION_DTYPE, SENSOR_DTYPE, PartitionForecast, Plan, Reports
from joulefed.simulation.virtual.partition import VirtualPartition


class PartitionedPlanner(VirtualPartition):
    """Farm `f` belongs to partition `f % partition_count`.

    As on a real cluster, a partition learns of a sensor at its first report, and sees its peers' forecasts
    from before the reports that they get at the same time. The base class's ledger mirrors every plan, so the
    guard checks the fleet as a whole.
    """

    def __init__(self, partition_count, seed=0):
        super().__init__(seed)
        self.partitions = [VirtualPartition(seed + index) for index in range(partition_count)]
        self._forecasts = [PartitionForecast()] * partition_count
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
        self._forecasts = [
            partition.get_partition_forecast(spec.opened_at_s) for partition in self.partitions
        ]
        for partition in (self.ledger, *self.partitions):
            partition.open_round(spec)
        for partition in self.partitions:
            count = partition.ledger.gateways.row_count
            partition.ledger.model_bits = self.ledger.model_bits[:count]
            partition.ledger.model_job_cpu_s = self.ledger.model_job_cpu_s[:count]

    def end_round(self, is_published, now_s):
        self.ledger.end_round(is_published)
        for partition in self.partitions:
            partition.end_round(is_published, now_s)

    def commit_reports(self, reports, now_s, *, lost_sensors, is_open):
        """Commit `reports` in each partition, and return the union of their plans."""
        decisions, plans = np.empty(len(reports.rows), DECISION_DTYPE), []
        forecasts = [replace(forecast, created_at_s=now_s) for forecast in self._forecasts]
        for index, partition in enumerate(self.partitions):
            is_own = self._owners[reports.rows["sensor"]] == index
            is_sender = self.ledger.gateways.farm[reports.senders] % len(self.partitions) == index
            local = Reports(
                self._select_records(index, reports.rows),
                reports.goodput_bps[is_own],
                reports.senders[is_sender],
                reports.takes_offers[is_sender],
                self._select_records(index, reports.hand_overs),
                self._select_sensors(index, reports.releases),
            )
            if is_sender.any():
                peers, lost = (
                    forecasts[:index] + forecasts[index + 1 :],
                    self._select_sensors(index, lost_sensors),
                )
                plan = partition.commit_reports(local, now_s, peers, lost_sensors=lost, is_open=is_open)
                for records in plan[:3]:
                    records["sensor"] = self._global_sensors[index][records["sensor"]]
                decisions[is_own] = plan.decisions
                plans.append(plan._replace(cancelled=self._global_sensors[index][plan.cancelled]))
            self._forecasts[index] = partition.get_partition_forecast(now_s)
        plan = Plan._make(map(np.concatenate, zip(*plans, strict=True)))._replace(decisions=decisions)
        self.ledger.record_reports(reports, now_s)
        self.ledger.energy.cost_scale[:] = 1.0  # Each partition learns its own, and its guard checks them.
        check_plan(self.ledger, plan, now_s)
        self.ledger.record_plan(plan, now_s)
        return plan

    def record_updates(self, sensors, now_s, model_indexes):
        super().record_updates(sensors, now_s, model_indexes)
        for index, partition in enumerate(self.partitions):
            is_own = self._owners[sensors] == index
            partition.record_updates(self._select_sensors(index, sensors), now_s, model_indexes[is_own])

    def list_forecasts(self, now_s):
        self._forecasts = [partition.get_partition_forecast(now_s) for partition in self.partitions]
        return self._forecasts

    def _select_records(self, index, records):
        selected = records[self._owners[records["sensor"]] == index]
        selected["sensor"] = self._select_sensors(index, selected["sensor"])
        return selected

    def _select_sensors(self, index, sensors):
        """Return the partition's own indexes of its part of `sensors`, after declaring the new ones."""
        sensors = sensors[self._owners[sensors] == index]
        if len(new := sensors[self._local_sensors[sensors] < 0]):
            self._local_sensors[new] = len(self._global_sensors[index]) + np.arange(len(new))
            self._global_sensors[index] = np.append(self._global_sensors[index], new)
            profiles = self._profiles[new]
            profiles["sensor"] = self._local_sensors[new]
            self.partitions[index].declare_sensors(profiles)
        return self._local_sensors[sensors]
