"""What the simulated devices remember about each sensor from one round to the next."""

import numpy as np

from joulefed.planner.types import Indexes
from joulefed.simulation.world.model import World


class SensorState:
    """Every array is indexed by sensor."""

    def __init__(self, world: World) -> None:
        self._world = world
        self.relay_gateways = world.nearest_gateways.copy()  # The gateway that last answered a check-in.
        self.keyed_boot_counts = np.full(len(world.all_sensors), -1)  # The boot in which it last rekeyed.
        self.retry_delay_s = np.zeros(len(world.all_sensors))  # 0 unless its last check-in failed.
        self._upload_rounds = np.full(world.sensors.goodput_bps.shape, -1, dtype=np.int32)  # By gateway slot.

    def count_missing_bytes(self, sensors: Indexes, gateways: Indexes, round_index: int) -> Indexes:
        """Return how many bytes of each sensor's readings its entry in `gateways` lacks."""
        columns = self._world.sensors
        upload_rounds = self._upload_rounds[sensors, self._world.gateways.slot[gateways]]
        raw_bytes = columns.raw_bytes[sensors]
        new_bytes = np.minimum(columns.reading_bytes[sensors] * (round_index - upload_rounds), raw_bytes)
        return np.where(upload_rounds < 0, raw_bytes, new_bytes)

    def record_uploads(self, sensors: Indexes, gateways: Indexes, round_index: int) -> None:
        self._upload_rounds[sensors, self._world.gateways.slot[gateways]] = round_index
