"""What gateways and sensors have declared."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import astuple

from joulefed.planner.table import Table, add_column
from joulefed.planner.types import Floats, Indexes, Mask, Records
from joulefed.protocol.messages import SensorProfile

DEFAULT_LATENCY_S = 0.5


class SensorColumns(Table):
    farm: Indexes = add_column("i8", 0)
    train_j: Floats = add_column("f8", 0.0)
    train_s: Floats = add_column("f8", 0.0)
    tx_power_w: Floats = add_column("f8", 0.0)
    rx_power_w: Floats = add_column("f8", 0.0)
    idle_power_w: Floats = add_column("f8", 0.0)
    message_j: Floats = add_column("f8", 0.0)
    storage_j: Floats = add_column("f8", 0.0)
    raw_bytes: Floats = add_column("f8", 0.0)
    slice_bytes: Floats = add_column("f8", 0.0)
    has_profile: Mask = add_column("?", True)  # False while the recorded one is disputed.


class GatewayColumns(Table):
    farm: Indexes = add_column("i8", -1)
    slot: Indexes = add_column("i8", 0)
    capacity: Indexes = add_column("i8", 0)
    core_count: Indexes = add_column("i8", 1)
    job_cpu_s: Floats = add_column("f8", 0.0)
    job_count: Indexes = add_column("i8", 0)  # Offloads assigned in the current or last round.
    previous_job_count: Indexes = add_column("i8", 0)
    # Learned delay that batching, the backhaul and commits add to a job.
    latency_s: Floats = add_column("f8", DEFAULT_LATENCY_S)
    latency_sample_s: Floats = add_column("f8", np.inf)  # Of the last round.
    down_at_s: Floats = add_column("f8", np.inf)  # See liveness.py.
    # Of the last check-in, update or loss since the newest opening.
    contact_at_s: Floats = add_column("f8", -np.inf)

    def count_free_slots(self) -> Indexes:
        """Return how many more offloads each gateway may be assigned in this round."""
        counts: Indexes = np.maximum(self.capacity - self.job_count, 0)
        return counts


class FarmTable(Table):
    # (farm_count, slot_count); -1 for a slot without a declared gateway.
    gateways: Indexes = add_column("i8", -1, 1)


class DeclaredFleet:
    def __init__(self) -> None:
        self.sensors = SensorColumns()
        # Row 0 exists from the start, so that masked lookups of gateway -1 are always in range.
        self.gateways = GatewayColumns(1)
        self.farms = FarmTable()
        self.gateway_revision = 0  # Counts the declarations that changed a gateway's profile.

    @property
    def farm_count(self) -> int:
        return int(np.count_nonzero(self.farms.gateways[:, 0] >= 0))

    def declare_gateways(self, gateways: Records) -> bool:
        """Return whether a profile has changed."""
        has_changed = len(self._upsert_rows(self.gateways, gateways, "gateway")) > 0
        self.gateway_revision += has_changed
        self.gateways.down_at_s[gateways["gateway"]] = np.inf
        self.farms.ensure_width("gateways", int(gateways["slot"].max(initial=0)) + 1)
        self.farms.gateways[gateways["farm"], gateways["slot"]] = gateways["gateway"]
        return has_changed

    def declare_sensors(self, sensors: Records) -> tuple[Indexes, Indexes]:
        """Return the sensors whose declared energy or powers have changed, and those with any change."""
        costs = sensors[["sensor", "farm", "train_j", "tx_power_w", "rx_power_w"]]
        repriced = self._upsert_rows(self.sensors, costs, "sensor")
        return repriced, np.append(repriced, self._upsert_rows(self.sensors, sensors, "sensor"))

    def find_other_profiles(self, sensors: Indexes, profiles: Sequence[SensorProfile]) -> Mask:
        """Return which of `profiles` differ from the recorded ones of `sensors`."""
        recorded = [getattr(self.sensors, name)[sensors] for name in SensorProfile.__struct_fields__]
        differs: Mask = (np.transpose(recorded) != list(map(astuple, profiles))).any(axis=1)
        return differs

    def count_possible_jobs(self, sensors: Indexes, can_train: Mask) -> Indexes:
        """Return, by farm, how many of `sensors` can train or fit into the farm's free capacity."""
        farms, farm_count = self.sensors.farm[sensors], self.farms.row_count
        declared = (self.gateways.farm >= 0).nonzero()[0]
        free_slot_counts = np.bincount(
            self.gateways.farm[declared], self.gateways.count_free_slots()[declared], farm_count
        )
        max_counts = np.bincount(farms, can_train, farm_count) + free_slot_counts
        counts: Indexes = np.minimum(np.bincount(farms, minlength=farm_count), max_counts.astype(np.int64))
        return counts

    def _upsert_rows(self, table: Table, rows: Records, key: str) -> Indexes:
        """Return the keys of the rows that change a column."""
        keys = rows[key].copy()
        table.ensure_rows(int(keys.max(initial=-1)) + 1)
        self.farms.ensure_rows(int(rows["farm"].max(initial=-1)) + 1)
        has_changed = np.zeros(len(rows), bool)
        for name in rows.dtype.names or ():
            if name != key:
                has_changed |= getattr(table, name)[keys] != rows[name]
                getattr(table, name)[keys] = rows[name]
        changed: Indexes = keys[has_changed]
        return changed
