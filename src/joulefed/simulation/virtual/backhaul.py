"""Transfer times between the gateways and the coordinator, in virtual time."""

from collections.abc import Sequence

import numpy as np

from joulefed.gateway.backhaul.meter import LARGE_BATCH_BYTES, MIN_LARGE_BATCH_COUNT
from joulefed.learning.dithering import MIN_DENSE_VALUE_COUNT
from joulefed.planner.types import Floats, Indexes
from joulefed.protocol.sensor_timing import INITIAL_LATENCY_S
from joulefed.protocol.settings import DITHERED_BITS, ModelSettings
from joulefed.protocol.uploads import LINK_FRACTION, compute_link_count
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario

CHECK_IN_BYTES = 60
DECISION_BYTES = 36
EVENT_BYTES = 20  # Of a hand-over, a release, a cancellation or a lost job.
OFFER_BYTES = 70
TERMS_BYTES = 130
MEMBER_BYTES = 24  # Of one member of a batch.
BLOCK_HEADER_BYTES = 12  # Of a block's index and weight in a batch.
BLOCK_SCALE_BYTES = 4  # Of a block with fewer than 32 bits per parameter.


class VirtualBackhaul:
    """Each gateway's link. Each direction is FIFO, except that decisions interrupt a fetch."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._byte_s = 8 / world.gateways.backhaul_bps
        self.latency_s: Floats = world.gateways.backhaul_rtt_s / 2
        gateway_count, scenario = len(self.latency_s), world.scenario
        self.acknowledgement_delay_s = scenario.coordinator.commit_s + self.latency_s
        self.decision_latency_s = np.full(gateway_count, INITIAL_LATENCY_S)  # Each gateway's own estimate.
        self.model_ready_s: Floats = np.zeros(gateway_count)  # When each holds the newest version.
        self.report_numbers = np.zeros(gateway_count, np.int64)
        self.request_count = 0  # In the current period.
        self.batch_counts = np.zeros(gateway_count, np.int64)  # In the current period.
        self.batch_bytes = 0.0  # In the current period.
        self._large_batch_counts = np.zeros(gateway_count, np.int64)
        self.called_round_ids = np.zeros(gateway_count, np.int64)
        for model_id, model in enumerate(scenario.added_model, 1):
            if model.trial and model.trial.is_small(gateway_count, scenario.round.min_cohort_size):
                self.called_round_ids[world.model_bits >> model_id & 1 != 0] = 1
        self._replica_free_s = 0.0  # Of each replica's incoming link.
        self._uplink_free_s = np.zeros(gateway_count)
        self._downlink_free_s = np.zeros(gateway_count)
        self._batch_block_bytes, self._step_block_bytes = _estimate_block_sizes(
            scenario, scenario.model, scenario.slice_block_count
        )
        # By added model: the bytes of a batch and of a step.
        models = [model.specification for model in scenario.added_model]
        self._added_batch_bytes, self._added_step_bytes = np.reshape(
            [
                np.multiply(_estimate_block_sizes(scenario, model, count := model.layout.block_count), count)
                for model in models
            ],
            (-1, 2),
        ).T

    def send_requests(self, gateways: Indexes, byte_counts: Floats, now_s: float) -> Floats:
        """Return when a request of each distinct gateway, sent at `now_s`, reaches the coordinator.

        A request that an outage of the coordinator keeps from committing arrives again at the outage's end.
        """
        self.request_count += len(gateways)
        arrival_s = self._send_messages(self._uplink_free_s, gateways, byte_counts, now_s)
        return self._world.events.find_coordinator_time(arrival_s, self._world.scenario.coordinator.commit_s)

    def send_batches(
        self, gateways: Indexes, byte_counts: Floats, batch_counts: Indexes, now_s: float
    ) -> Floats:
        """As `send_requests`, and through the replicas' links, which serve in the order of sending."""
        self.batch_counts[gateways] += batch_counts
        self.batch_bytes += float(byte_counts.sum())
        self.request_count += int(batch_counts.sum()) - len(gateways)
        self._large_batch_counts[gateways] += byte_counts >= LARGE_BATCH_BYTES
        coordinator = self._world.scenario.coordinator
        link_bps = LINK_FRACTION * compute_link_count(coordinator.replica_count) * coordinator.link_bps
        durations_s = byte_counts * (8 / link_bps)
        received_s = max(self._replica_free_s, now_s) + durations_s.cumsum()
        self._replica_free_s = float(received_s.max(initial=self._replica_free_s))
        arrival_s = self.send_requests(gateways, byte_counts, now_s)
        return np.asarray(np.maximum(arrival_s, received_s + self.latency_s[gateways]))

    def get_measured_rates(self) -> Floats:
        """Return each uplink's rate once its gateway has sent enough large batches to know it, or else 0."""
        return self._world.gateways.backhaul_bps * (self._large_batch_counts >= MIN_LARGE_BATCH_COUNT)

    def count_batch_bytes(self, member_counts: Indexes) -> Floats:
        """Return an array of shape (model_count, len(member_counts))."""
        sliced_bytes = self._batch_block_bytes * self.count_blocks(member_counts)
        dense_bytes = self._added_batch_bytes[:, None] * np.ones(len(member_counts))
        return np.vstack((sliced_bytes, dense_bytes)) + MEMBER_BYTES * member_counts

    def send_replies(self, gateways: Indexes, byte_counts: Indexes, committed_s: Floats) -> Floats:
        """Return when the replies that are committed at `committed_s` reach the distinct `gateways`."""
        if len(rows := ((self.model_ready_s - self.latency_s)[gateways] > committed_s).nonzero()[0]):
            self._send_messages(self.model_ready_s, gateways[rows], byte_counts[rows], 0.0)
        return self._send_messages(self._downlink_free_s, gateways, byte_counts, committed_s)

    def discard_messages(self) -> None:
        """Drop the check-ins, decisions and batches of the last round that are still queued."""
        self._uplink_free_s[:] = self._downlink_free_s[:] = self.request_count = 0
        self.batch_counts[:] = self.batch_bytes = 0

    def fetch_version(self, published_s: float, early_s: Floats, model_ids: Sequence[int] = (0,)) -> None:
        """Set `model_ready_s` for new versions of `model_ids`: a notification, a request, and the blocks.

        A gateway sends the request at its `early_s` if that is sooner, and the coordinator holds it.
        A gateway that is behind fetches the step after the earlier ones, or a full copy if that is faster.
        """
        world = self._world
        block_counts = self.count_blocks(world.farms.sensor_count[world.gateways.farm])
        block_counts *= 0 in model_ids
        step_bytes = self._step_block_bytes * block_counts
        copy_bytes = world.scenario.block_bytes * block_counts
        for model_id in filter(None, model_ids):
            is_trained = world.model_bits >> model_id & 1
            step_bytes += is_trained * self._added_step_bytes[model_id - 1]
            copy_bytes += is_trained * 4.0 * world.scenario.added_model[model_id - 1].parameter_count
        gateways = np.arange(len(block_counts))
        requested_s = (early_s + self.latency_s).clip(published_s, published_s + 2 * self.latency_s)
        requested_s = np.maximum(requested_s, self._downlink_free_s)
        requested_s = world.events.find_coordinator_time(requested_s)
        coordinator = world.scenario.coordinator
        durations_s = step_bytes * 8 / (coordinator.replica_count * coordinator.link_bps)
        requested_s = np.maximum(requested_s, published_s + durations_s.cumsum() - durations_s)
        self.request_count += int(world.events.gateway_power.get_values(gateways, published_s).sum())
        step_s = self._send_messages(self.model_ready_s - self.latency_s, gateways, step_bytes, requested_s)
        copy_s = self._send_messages(requested_s, gateways, copy_bytes, 0.0)
        self.model_ready_s = np.minimum(step_s, copy_s)  # The ended round's jobs keep the old array.

    def count_blocks(self, slice_counts: Indexes) -> Floats:
        """Return the expected number of distinct blocks in so many slices."""
        scenario = self._world.scenario
        pool_size = scenario.model.layout.block_count - 1
        miss_probability = 1 - (scenario.slice_block_count - 1) / max(pool_size, 1)
        block_counts: Floats = 1 + pool_size * (1 - miss_probability**slice_counts)
        return block_counts

    def _send_messages(
        self, free_s: Floats, gateways: Indexes, byte_counts: Floats | Indexes, ready_s: Floats | float
    ) -> Floats:
        """Return the arrival of one message per distinct gateway, and advance the link's `free_s`."""
        sent_s = self._world.events.backhaul_scale.find_finish_times(
            gateways, np.maximum(free_s[gateways], ready_s), byte_counts * self._byte_s[gateways]
        )
        free_s[gateways] = sent_s
        return sent_s + self.latency_s[gateways]


def _estimate_block_sizes(
    scenario: Scenario, model: ModelSettings, slice_block_count: int
) -> tuple[float, float]:
    """Return the bytes per block of a batch and of a step."""
    settings = scenario.build_round_settings()
    is_dense = slice_block_count == model.layout.block_count
    if (
        is_dense
        and model.parameter_count >= MIN_DENSE_VALUE_COUNT
        and settings.precision_bits == DITHERED_BITS
    ):
        return (
            model.block_size * settings.dense_batch_bits / 8,
            model.block_size * settings.dense_step_bits / 8,
        )
    bits = settings.bits_per_parameter
    step_bytes = model.block_size * bits / 8 + BLOCK_SCALE_BYTES * (bits < 32)
    return step_bytes + BLOCK_HEADER_BYTES, step_bytes
