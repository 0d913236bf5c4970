"""Maps the world's sensors to the planner's, which a real cluster numbers in order of first check-in."""

import numpy as np

from joulefed.planner.types import Indexes, Records
from joulefed.simulation.virtual.partition import VirtualPartition


class SensorRegistry:
    def __init__(self, profiles: Records) -> None:
        self._profiles = profiles
        self._declared_count = 0
        self.planner_indexes: Indexes = np.full(len(profiles), -1)
        self.world_indexes: Indexes = np.full(len(profiles), -1)

    def declare_sensors(self, planner: VirtualPartition, sensors: Indexes) -> Indexes:
        """Declare to `planner` the world's `sensors`, which it does not know, and return their indexes."""
        profiles = self._profiles.take(sensors)
        profiles["sensor"] = indexes = self._declared_count + np.arange(len(sensors))
        self._declared_count += len(sensors)
        self.planner_indexes[sensors] = indexes
        self.world_indexes[indexes] = sensors
        planner.declare_sensors(profiles)
        return indexes
