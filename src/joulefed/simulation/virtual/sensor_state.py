"""What the simulated devices remember about each sensor from one round to the next."""

import numpy as np

from joulefed.planner.types import Indexes
from joulefed.simulation.world.model import World
from joulefed.simulation.world.uploads import UploadHistory


class SensorState:
    """Every array is indexed by sensor."""

    def __init__(self, world: World) -> None:
        self.relay_gateways = world.nearest_gateways.copy()  # The gateway that last answered a check-in.
        self.keyed_boot_counts = np.full(len(world.all_sensors), -1)  # The boot in which it last rekeyed.
        self.retry_delay_s = np.zeros(len(world.all_sensors))  # 0 unless its last check-in failed.
        self.retry_ranks = np.zeros_like(world.all_sensors)  # Of the gateway at which its next retry begins.
        # Of the newest report that has reached the coordinator.
        self.recorded_j, self.recorded_age_s, self.recorded_sent_s = np.zeros((3, len(world.all_sensors)))
        self.uploads = UploadHistory(world)

    def reset_retries(self, sensors: Indexes) -> None:
        self.retry_delay_s[sensors] = self.retry_ranks[sensors] = 0
