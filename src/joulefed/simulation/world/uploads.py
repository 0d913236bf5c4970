"""Which of each sensor's readings each gateway holds."""

import numpy as np

from joulefed.planner.types import Indexes
from joulefed.simulation.world.model import World


class UploadHistory:
    def __init__(self, world: World) -> None:
        self._world = world
        self._upload_rounds = np.full(world.sensors.goodput_bps.size, -1, dtype=np.int32)  # By link.

    def count_missing_bytes(self, sensors: Indexes, gateways: Indexes, round_index: int) -> Indexes:
        """Return how many bytes of each sensor's readings its entry in `gateways` lacks."""
        columns = self._world.sensors
        upload_rounds = self._upload_rounds[self._world.find_links(sensors, gateways)]
        raw_bytes = columns.raw_bytes[sensors]
        new_bytes = np.minimum(columns.reading_bytes[sensors] * (round_index - upload_rounds), raw_bytes)
        return np.where(upload_rounds < 0, raw_bytes, new_bytes)

    def record_uploads(self, sensors: Indexes, gateways: Indexes, round_index: int) -> None:
        self._upload_rounds[self._world.find_links(sensors, gateways)] = round_index
