"""A partition's committed state. The owner, replay and the audit all change it through `apply_segment`."""

from itertools import groupby

import msgspec
import numpy as np
from msgspec.structs import replace

from joulefed.coordinator.log.formats import Checkpoint, RetainedRound, RoundReceipts, StoredSegment
from joulefed.coordinator.log.records import Counts, LogPosition
from joulefed.coordinator.state.registry import Registry, decode_registry
from joulefed.coordinator.state.update_sizes import UpdateSizes
from joulefed.learning.block_sums import BatchDecoder
from joulefed.learning.farm_weights import PartitionAccumulator
from joulefed.planner.planner import Planner
from joulefed.planner.types import Mask, RoundSpec
from joulefed.protocol.messages import Receipt
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.settings import ModelLayout
from joulefed.storage.refs import BlobRef


def advance_position(position: LogPosition, segment: StoredSegment, ref: BlobRef) -> LogPosition:
    """Return the end of the log once `segment`, stored as `ref`, follows `position`."""
    if segment.opened is not None:
        position = replace(position, round_id=segment.round_id, counts=Counts(), update_segment=None)
    counts = Counts(update_count=sum(len(accepted.sensors) for accepted in segment.batches))
    if segment.plan is not None:
        assignments = segment.plan.unpack_assignments()
        offload_count = int(np.count_nonzero(assignments["mode"] == Mode.OFFLOAD.value))
        counts += Counts(segment.first_check_in_count, len(assignments), offload_count)
    return replace(
        position,
        sequence=position.sequence + 1,
        newest=ref,
        counts=position.counts + counts,
        update_segment=ref if segment.batches else position.update_segment,
    )


class Partition:
    def __init__(self, index: int, layout: ModelLayout) -> None:
        self.index = index
        self.layout = layout
        self.position = LogPosition()
        self.registry = Registry()
        self.planner = Planner(seed=index)
        self.retained_rounds: dict[int, RetainedRound] = {}
        self.update_sizes = UpdateSizes(layout)
        self.segment_count = 0  # Since the last checkpoint.
        self.is_round_active = False
        # The state of one round, from its opening until the checkpoint that follows its end.
        self.spec: RoundSpec | None = None
        self.has_checked_in: Mask = np.zeros(0, bool)  # By sensor.
        self.receipts: dict[int, Receipt] = {}
        self.accumulator = PartitionAccumulator(layout)
        self.has_all_sums = True  # False if a replay has skipped a staged batch.
        self.decoder = BatchDecoder(layout)

    @classmethod
    def load_checkpoint(cls, checkpoint: Checkpoint, ref: BlobRef, layout: ModelLayout) -> "Partition":
        partition = cls(ref.partition, layout)
        checkpoint = checkpoint.decompress_state()
        partition.registry, profile_orders = decode_registry(checkpoint.registry, checkpoint.round_id)
        partition.planner = Planner.import_state(checkpoint.planner)
        if profile_orders:
            # Earlier releases kept the profile of an erased sensor, whose counters are now below its own.
            reports = partition.planner.ledger.reports
            orders = reports.boot_count.astype(np.int64) << 31 | reports.sequence
            partition.planner.dispute_profiles(((orders >= 0) & (orders < profile_orders)).nonzero()[0])
        partition.has_checked_in = np.zeros(partition.registry.sensor_index_count, bool)
        partition.apply_checkpoint(checkpoint, ref)
        return partition

    def apply_segment(self, segment: StoredSegment, ref: BlobRef) -> None:
        self.position = advance_position(self.position, segment, ref)
        self.segment_count += 1
        now_s = segment.now_s
        if segment.opened is not None:
            self.spec, self.is_round_active = segment.opened, True
            self.accumulator, self.has_all_sums = PartitionAccumulator(self.layout), True
            self.registry.update_counts.clear()
            self.update_sizes.decay_sums()
            self.has_checked_in[:] = False
            self.planner.open_round(segment.opened)
        if segment.plan is not None:
            reports, plan = segment.plan.unpack_arrays()
            self.planner.apply_plan(reports, plan, now_s)
            self.has_checked_in[reports.rows["sensor"]] = True
            for gateway in set(reports.rows["gateway"].tolist()):
                self.registry.last_check_in_at_s[gateway] = now_s
        if segment.batches:
            self._apply_batches(segment)
        if segment.lost_sensors:
            self.planner.record_lost_jobs(np.array(segment.lost_sensors, np.int64), now_s)
        if segment.gateways:
            self.planner.declare_gateways(self.registry.register_gateways(segment.gateways))
        if segment.forgotten_sensors:
            self.registry.forget_sensors(segment.forgotten_sensors)
            self.planner.forget_sensors(np.array(segment.forgotten_sensors))
        if segment.sensors:
            self.planner.declare_sensors(self.registry.register_sensors(segment.sensors))
            added_count = self.registry.sensor_index_count - len(self.has_checked_in)
            self.has_checked_in = np.append(self.has_checked_in, np.zeros(added_count, bool))
        if segment.disputed_sensors:
            self.planner.dispute_profiles(np.array(segment.disputed_sensors))
        if segment.ended is not None:
            self.is_round_active = False
            self.planner.end_round(segment.ended.is_published, segment.ended.closed_at_s)

    def _apply_batches(self, segment: StoredSegment) -> None:
        sensors: list[int] = []
        update_counts = self.registry.update_counts
        for accepted in segment.batches:
            sensors += accepted.sensors
            self.registry.last_check_in_at_s[accepted.gateway] = segment.now_s
            self.receipts.update(dict.fromkeys(accepted.sensors, accepted.receipt))
            update_counts[accepted.gateway] = update_counts.get(accepted.gateway, 0) + len(accepted.sensors)
            if (batch := accepted.get_inline_batch()) is None:
                self.has_all_sums = False
            else:
                block_sums = self.decoder.decode_sums(batch)
                self.accumulator.add_batch(accepted.farm, block_sums, len(accepted.sensors))
                self.update_sizes.add_batch(accepted.gateway, block_sums, len(accepted.sensors))
        self.decoder.clear()
        for sensor in sensors:
            self.registry.saved_round_ids[sensor] = segment.round_id
        self.planner.record_updates(np.array(sensors, np.int64), segment.now_s)

    def build_receipts(self) -> RoundReceipts:
        groups = groupby(self.receipts, self.receipts.__getitem__)
        batches = [(receipt, list(sensors)) for receipt, sensors in groups]
        return RoundReceipts(round_id=self.position.round_id, batches=batches)

    def build_checkpoint(self, receipts: BlobRef | None, retained_round_id: int) -> Checkpoint:
        """Return the state between two rounds. `receipts` is the stored result of `build_receipts`."""
        rounds = {key: value for key, value in self.retained_rounds.items() if key >= retained_round_id}
        if self.spec is not None:
            rounds[self.spec.round_id] = RetainedRound(self.spec.opened_at_s, receipts)
        return Checkpoint(
            round_id=self.position.round_id,
            previous=self.position.newest,
            position=replace(self.position, retained_round_id=retained_round_id),
            retained_rounds=rounds,
            registry=msgspec.msgpack.encode(self.registry),
            planner=self.planner.export_state(),
        ).compress_state()

    def apply_checkpoint(self, checkpoint: Checkpoint, ref: BlobRef) -> None:
        """Advance past a committed checkpoint of this state."""
        self.position = replace(checkpoint.position, newest=ref)
        self.retained_rounds = dict(checkpoint.retained_rounds)
        if (ended := self.retained_rounds.get(checkpoint.round_id)) and ended.checkpoint is None:
            self.retained_rounds[checkpoint.round_id] = replace(ended, checkpoint=ref)
        self.segment_count = 0
        self.spec, self.receipts = None, {}

    def is_round_archived(self, round_id: int) -> bool:
        """Return whether the receipts of `round_id` are final and no longer in memory."""
        return round_id < self.position.round_id or (round_id == self.position.round_id and self.spec is None)
