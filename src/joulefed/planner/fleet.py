"""What gateways and sensors have declared."""

from typing import ClassVar

import numpy as np

from joulefed.planner.table import Table
from joulefed.planner.types import Floats, Indexes, Records
from joulefed.protocol.messages import SensorProfile

DEFAULT_LATENCY_S = 0.5


class SensorColumns(Table):
    COLUMNS: ClassVar = {"farm": ("i8", 0), **dict.fromkeys(SensorProfile.__struct_fields__, ("f8", 0.0))}
    farm: Indexes
    train_j: Floats
    train_s: Floats
    tx_power_w: Floats
    rx_power_w: Floats
    idle_power_w: Floats
    message_j: Floats
    storage_j: Floats
    raw_bytes: Floats
    slice_bytes: Floats


class GatewayTable(Table):
    COLUMNS: ClassVar = {
        "farm": ("i8", -1),
        "slot": ("i8", 0),
        "capacity": ("i8", 0),
        "core_count": ("i8", 1),
        "job_cpu_s": ("f8", 0.0),
        "job_count": ("i8", 0),
        "previous_job_count": ("i8", 0),
        "latency_s": ("f8", DEFAULT_LATENCY_S),
        "send_s": ("f8", 0.0),
        "observed_send_s": ("f8", 0.0),
    }
    farm: Indexes
    slot: Indexes
    capacity: Indexes
    core_count: Indexes
    job_cpu_s: Floats
    job_count: Indexes  # Offloads assigned in the current or last round.
    previous_job_count: Indexes
    latency_s: Floats  # Learned delay that batching, the backhaul and commits add to a job.
    send_s: Floats  # Learned backhaul time per update, where the backhaul is the bottleneck; otherwise 0.
    observed_send_s: Floats  # The last round's sample of `send_s`.

    def count_free_slots(self, gateways: Indexes) -> Indexes:
        """Return how many more offloads each of `gateways` may be assigned in this round."""
        counts: Indexes = np.maximum(self.capacity[gateways] - self.job_count[gateways], 0)
        return counts

    def copy_without_jobs(self) -> "GatewayTable":
        table = GatewayTable()
        table.load_columns(self.get_columns())
        table.job_count[:] = 0
        return table


class FarmTable(Table):
    COLUMNS: ClassVar = {"gateways": ("i8", -1, 1)}
    gateways: Indexes  # (farm_count, slot_count); -1 for a slot without a declared gateway.


class DeclaredFleet:
    def __init__(self) -> None:
        self.sensors = SensorColumns()
        # Row 0 exists from the start, so that masked lookups of gateway -1 are always in range.
        self.gateways = GatewayTable(1)
        self.farms = FarmTable()
        self.gateway_revision = 0  # Counts the calls of `declare_gateways`.

    def declare_gateways(self, gateways: Records) -> None:
        self.gateway_revision += 1
        self._upsert_rows(self.gateways, gateways, "gateway")
        self.farms.ensure_width("gateways", int(gateways["slot"].max(initial=0)) + 1)
        self.farms.gateways[gateways["farm"], gateways["slot"]] = gateways["gateway"]

    def declare_sensors(self, sensors: Records) -> None:
        self._upsert_rows(self.sensors, sensors, "sensor")

    def count_possible_offloads(self, sensors: Indexes) -> int:
        """Return how many of `sensors` fit into the free capacity of their farms."""
        declared = (self.gateways.farm >= 0).nonzero()[0]
        free_slot_counts = np.bincount(
            self.gateways.farm[declared], self.gateways.count_free_slots(declared), self.farms.row_count
        )
        sensor_counts = np.bincount(self.sensors.farm[sensors], minlength=self.farms.row_count)
        return int(np.minimum(sensor_counts, free_slot_counts).sum())

    def _upsert_rows(self, table: Table, rows: Records, key: str) -> None:
        table.ensure_rows(int(rows[key].max(initial=-1)) + 1)
        self.farms.ensure_rows(int(rows["farm"].max(initial=-1)) + 1)
        for name in rows.dtype.names or ():
            if name != key:
                getattr(table, name)[rows[key]] = rows[name]
