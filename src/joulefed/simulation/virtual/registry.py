"""Maps the world's sensors to the planner's, which a real cluster numbers in order of first check-in."""

import numpy as np

from joulefed.planner.planner import Planner
from joulefed.planner.types import Indexes, Records


class SensorRegistry:
    def __init__(self, profiles: Records) -> None:
        self._profiles = profiles
        self._declared_count = 0
        self.planner_indexes: Indexes = np.full(len(profiles), -1)
        self.world_indexes: Indexes = np.full(len(profiles), -1)

    def declare_new_sensors(self, planner: Planner, sensors: Indexes) -> None:
        """Declare to `planner` those of the world's `sensors` that it does not know."""
        if len(new_sensors := sensors[self.planner_indexes[sensors] < 0]):
            indexes = self._declared_count + np.arange(len(new_sensors))
            self._declared_count += len(new_sensors)
            self.planner_indexes[new_sensors] = indexes
            self.world_indexes[indexes] = new_sensors
            planner.declare_sensors(translate_sensors(self._profiles.take(new_sensors), self.planner_indexes))


def translate_sensors(records: Records, indexes: Indexes) -> Records:
    """Return a copy of `records` in which each sensor `s` is `indexes[s]`."""
    translated = records.copy()
    translated["sensor"] = indexes[records["sensor"]]
    return translated
