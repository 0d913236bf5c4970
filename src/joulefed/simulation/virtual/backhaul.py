"""Transfer times between the gateways and the coordinator, in virtual time."""

import numpy as np

from joulefed.planner.types import Floats, Indexes
from joulefed.simulation.world.model import World

CHECK_IN_BYTES = 60  # Of one check-in, and of its decision.
MEMBER_BYTES = 24  # Of one member of a batch.
BLOCK_HEADER_BYTES = 12  # Of a block's index and weight.


class Backhaul:
    """Each gateway's link. Check-ins, batches and model fetches are separate streams, each FIFO."""

    def __init__(self, world: World) -> None:
        self._world = world
        self.latency_s: Floats = world.gateways.backhaul_rtt_s / 2
        self.model_ready_s: Floats = np.zeros(len(self.latency_s))  # When each holds the newest version.
        self._batches_sent_s = np.zeros(len(self.latency_s))
        self._check_ins_sent_s = np.zeros(len(self.latency_s))

    def send_batches(self, gateways: Indexes, now_s: float) -> Floats:
        """Return when updates reach the coordinator if `gateways`, one per update, seal them at `now_s`."""
        member_counts = np.bincount(gateways)[gateways]
        byte_counts = self._compute_block_bytes(member_counts) + MEMBER_BYTES * member_counts
        return self._send_on_stream(self._batches_sent_s, gateways, byte_counts, now_s)

    def send_decisions(self, gateways: Indexes, now_s: float) -> Floats:
        """Return when the decisions that are committed at `now_s` reach `gateways`, one per check-in."""
        byte_counts = CHECK_IN_BYTES * np.bincount(gateways)[gateways].astype(np.float64)
        return self._send_on_stream(self._check_ins_sent_s, gateways, byte_counts, now_s)

    def discard_check_ins(self) -> None:
        """Drop the check-ins that are still queued, as their senders have timed out."""
        self._check_ins_sent_s[:] = 0

    def fetch_version(self, published_s: float) -> None:
        """Set `model_ready_s` for a new version: a notification, a request, then the farm's blocks."""
        world = self._world
        byte_counts = self._compute_block_bytes(world.farms.sensor_count[world.gateways.farm])
        requested_s = published_s + 2 * self.latency_s
        self.model_ready_s = self._send_on_stream(
            requested_s, np.arange(len(byte_counts)), byte_counts, published_s
        )

    def _compute_block_bytes(self, slice_counts: Indexes) -> Floats:
        """Return the expected bytes of the distinct blocks of so many slices."""
        scenario = self._world.scenario
        pool_size = scenario.model.layout.block_count - 1
        miss_probability = 1 - (scenario.slice_block_count - 1) / max(pool_size, 1)
        block_counts: Floats = 1 + pool_size * (1 - miss_probability**slice_counts)
        return (scenario.block_bytes + BLOCK_HEADER_BYTES) * block_counts

    def _send_on_stream(self, free_s: Floats, gateways: Indexes, byte_counts: Floats, now_s: float) -> Floats:
        """Return the arrival of one message per distinct gateway, and advance the stream's `free_s`."""
        columns = self._world.gateways
        sent_s = self._world.events.backhaul_scale.find_finish_times(
            columns.farm[gateways],
            np.maximum(free_s[gateways], now_s),
            8 * byte_counts / columns.backhaul_bps[gateways],
        )
        free_s[gateways] = sent_s
        return sent_s + self.latency_s[gateways]
