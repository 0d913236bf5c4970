"""Transfer times between the gateways and the coordinator, in virtual time."""

import numpy as np

from joulefed.planner.types import Floats, Indexes
from joulefed.simulation.world import World

CHECK_IN_BYTES = 60  # Of one check-in, and of its decision.
MEMBER_BYTES = 24  # Of one member of a batch.
BLOCK_HEADER_BYTES = 12  # Of a block's index and weight.


class Backhaul:
    """Each gateway's link. Check-ins, batches and model fetches are separate streams, each FIFO."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._scale = world.events.backhaul_scale
        self._farms: list[int] = world.gateways.farm.tolist()
        self._byte_s: list[float] = (8 / world.gateways.backhaul_bps).tolist()
        self.latency_s: list[float] = (world.gateways.backhaul_rtt_s / 2).tolist()
        self.model_ready_s = [0.0] * len(self._farms)  # When each gateway holds the newest version.
        self._batches_sent_s = [0.0] * len(self._farms)
        self._check_ins_sent_s = np.zeros(len(self._farms))
        self._block_bytes = world.scenario.block_bytes + BLOCK_HEADER_BYTES
        self._pool_size = world.scenario.model.layout.block_count - 1
        self._miss_probability = 1 - (world.scenario.slice_block_count - 1) / max(self._pool_size, 1)

    def compute_block_bytes(self, slice_count: int) -> float:
        """Return the expected bytes of the distinct blocks of `slice_count` slices."""
        return self._block_bytes * (1 + self._pool_size * (1 - self._miss_probability**slice_count))

    def send_batch(self, gateway: int, member_count: int, now_s: float) -> float:
        """Return when a batch that is sealed at `now_s` reaches the coordinator."""
        byte_count = self.compute_block_bytes(member_count) + MEMBER_BYTES * member_count
        start_s = max(now_s, self._batches_sent_s[gateway])
        sent_s = self._scale.find_finish_time(
            self._farms[gateway], start_s, byte_count * self._byte_s[gateway]
        )
        self._batches_sent_s[gateway] = sent_s
        return sent_s + self.latency_s[gateway]

    def send_decisions(self, gateways: Indexes, now_s: float) -> Floats:
        """Return when the decisions that are committed at `now_s` reach `gateways`, one per check-in."""
        columns = self._world.gateways
        byte_counts = CHECK_IN_BYTES * np.bincount(gateways)[gateways]
        with np.errstate(divide="ignore"):
            byte_s = 8 / (
                columns.backhaul_bps[gateways] * self._scale.get_values(columns.farm[gateways], now_s)
            )
        sent_s: Floats = np.maximum(self._check_ins_sent_s[gateways], now_s) + byte_counts * byte_s
        self._check_ins_sent_s[gateways] = np.where(np.isinf(sent_s), now_s, sent_s)
        return sent_s + columns.backhaul_rtt_s[gateways] / 2

    def discard_check_ins(self) -> None:
        """Drop the check-ins that are still queued, as their senders have timed out."""
        self._check_ins_sent_s[:] = 0

    def fetch_version(self, published_s: float) -> None:
        """Set `model_ready_s` for a new version: a notification, a request, then the farm's blocks."""
        sensor_counts = self._world.farms.sensor_count.tolist()
        for gateway, farm in enumerate(self._farms):
            duration_s = self.compute_block_bytes(sensor_counts[farm]) * self._byte_s[gateway]
            start_s = published_s + 3 * self.latency_s[gateway]
            self.model_ready_s[gateway] = self._scale.find_finish_time(farm, start_s, duration_s)
