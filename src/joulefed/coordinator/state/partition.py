"""A partition's committed state. The owner, replay and the audit all change it through `apply_segment`."""

from collections.abc import Sequence
from itertools import chain, groupby

import msgspec
import numpy as np
from msgspec.structs import replace

from joulefed.coordinator.log.formats import (
    Checkpoint,
    RetainedRound,
    RoundArchive,
    RoundReceipts,
    StoredBatch,
    StoredSegment,
)
from joulefed.coordinator.log.records import Counts, LogPosition
from joulefed.coordinator.state.planning import GuardedPlanner
from joulefed.coordinator.state.registry import Registry, decode_registry
from joulefed.coordinator.state.update_sizes import UpdateSizes
from joulefed.planner.ledger.checkpoint import decode_ledger, encode_ledger
from joulefed.planner.ledger.ledger import Ledger
from joulefed.planner.types import Plan, Reports, RoundSpec
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import Receipt
from joulefed.protocol.models import get_model_index
from joulefed.protocol.outcomes import Mode
from joulefed.storage.refs import BlobRef


def advance_position(position: LogPosition, segment: StoredSegment, ref: BlobRef) -> LogPosition:
    """Return the end of the log once `segment`, stored as `ref`, follows `position`."""
    if segment.opened is not None:
        position = replace(
            position, round_id=segment.round_id, counts=Counts(), added_counts=None, update_segment=None
        )
    if segment.archive is not None:
        position = replace(position, retained_round_id=segment.archive.retained_round_id)
    return replace(
        position,
        sequence=position.sequence + 1,
        newest=ref,
        counts=segment.counts or position.counts + _count_increase(segment),
        added_counts=segment.added_counts or position.added_counts,
        update_segment=ref if segment.batches else position.update_segment,
    )


def _count_increase(segment: StoredSegment) -> Counts:
    """Return what a segment without `counts`, and so without offers, adds to the round's totals."""
    modes = segment.plan.unpack_arrays()[1].assignments["mode"].tolist() if segment.plan else []
    update_count = sum(len(accepted.sensors) for accepted in segment.batches)
    return Counts(segment.first_check_in_count, len(modes), modes.count(Mode.OFFLOAD), update_count)


def record_updates(ledger: Ledger, batches: Sequence[StoredBatch], now_s: float) -> None:
    if batches:
        sensors = np.fromiter(chain.from_iterable(accepted.sensors for accepted in batches), np.int64)
        gateways = np.array([accepted.gateway for accepted in batches])
        models = np.repeat(
            [get_model_index(item.model_id) for item in batches], [len(item.sensors) for item in batches]
        )
        ledger.record_updates(sensors, now_s, gateways, models)


def record_inputs(ledger: Ledger, segment: StoredSegment) -> tuple[Reports, Plan] | None:
    """Record the updates, reports and losses on which `segment` was planned. Return its arrays, if any."""
    record_updates(ledger, segment.batches, segment.now_s)
    if arrays := segment.plan.unpack_arrays() if segment.plan else None:
        ledger.record_reports(arrays[0], segment.now_s)
    if segment.lost_sensors:
        ledger.record_lost_jobs(np.array(segment.lost_sensors), segment.now_s)
    return arrays


class Partition:
    def __init__(self, index: int) -> None:
        self.index = index
        self.position = LogPosition()
        self.registry = Registry()
        self.ledger = Ledger()
        self.planner = GuardedPlanner(self.ledger, seed=index)
        self.retained_rounds: dict[int, RetainedRound] = {}
        self.update_sizes = UpdateSizes()
        # Since the last checkpoint.
        self.segment_count = 0
        self.archive_count = 0
        self.declaration_count = 0  # Of sensors.
        # When this process last refused each outdated gateway. The log holds no refused request.
        self.refused_at_s: dict[Identity, float] = {}
        # While the owner commits a plan: its segment, whose inputs the ledger's trial holds, and its arrays.
        self.proposal: tuple[StoredSegment, tuple[Reports, Plan]] | None = None
        # The state of one round, from its opening until the archive or checkpoint that follows its end.
        self.spec: RoundSpec | None = None
        self.receipts: dict[int, Receipt] = {}
        self.update_segments: list[BlobRef] = []  # Those with batches, until the round's end.

    @property
    def is_round_active(self) -> bool:
        return self.ledger.spec is not None

    @classmethod
    def load_checkpoint(cls, checkpoint: Checkpoint, ref: BlobRef, index: int | None = None) -> "Partition":
        """`index` differs from `ref.partition` if a new partition starts from its parent's log."""
        partition = cls(ref.partition if index is None else index)
        partition._load_state(checkpoint)
        partition.apply_checkpoint(checkpoint, ref)
        return partition

    def _load_state(self, checkpoint: Checkpoint) -> None:
        state, self.position = checkpoint.decompress_state(), checkpoint.position
        self.registry, profile_orders = decode_registry(state.registry, checkpoint.round_id)
        self.ledger = decode_ledger(state.ledger or state.planner)
        self.update_sizes = UpdateSizes()
        self.planner = GuardedPlanner(self.ledger, seed=self.index)
        if profile_orders:
            # Earlier releases kept the profile of an erased sensor, whose counters are now below its own.
            orders = self.ledger.reports.boot_count.astype(np.int64) << 31 | self.ledger.reports.sequence
            self.ledger.dispute_profiles(((orders >= 0) & (orders < profile_orders)).nonzero()[0])

    def apply_segment(self, segment: StoredSegment, ref: BlobRef) -> None:
        self.position = advance_position(self.position, segment, ref)
        self.segment_count += 1
        self.planner.record_commit()
        ledger, now_s = self.ledger, segment.now_s
        if segment.opened is not None:
            self.spec = segment.opened
            self.update_segments = []
            self.registry.update_counts.clear()
            self.update_sizes.decay_sums()
            ledger.open_round(segment.opened)
        if segment.batches:
            self._apply_batches(segment)
            self.update_segments.append(ref)
        if arrays := self._keep_proposal(segment) or record_inputs(ledger, segment):
            reports, plan = arrays
            ledger.record_plan(plan, now_s)
            for gateway in np.bincount(reports.rows["gateway"]).nonzero()[0].tolist():
                self.registry.last_check_in_at_s[gateway] = now_s
        if segment.gateways:
            ledger.declare_gateways(rows := self.registry.register_gateways(segment.gateways))
            ledger.gateways.contact_at_s[rows["gateway"]] = now_s
            ledger.gateways.is_disabled[rows["gateway"]] = [
                not item.can_serve_jobs for item in segment.gateways
            ]
        if segment.forgotten_sensors:
            self.registry.forget_sensors(segment.forgotten_sensors)
            ledger.forget_sensors(np.array(segment.forgotten_sensors))
        if segment.sensors:
            self.declaration_count += len(segment.sensors)
            ledger.declare_sensors(self.registry.register_sensors(segment.sensors))
        if segment.disputed_sensors:
            ledger.dispute_profiles(np.array(segment.disputed_sensors))
        if segment.ended is not None:
            self.update_segments = []
            ledger.end_round(segment.ended.is_published)
        if segment.archive is not None:
            self._apply_archive(segment.archive, ref)

    def _apply_archive(self, archive: RoundArchive, ref: BlobRef) -> None:
        self.retained_rounds = self._list_retained_rounds(archive.receipts, archive.retained_round_id, ref)
        self.archive_count += 1
        self.registry.compact_sensors()
        self.spec = None
        self.receipts = {}
        self.planner.adopt_estimates(archive.decompress_estimates())

    def _keep_proposal(self, segment: StoredSegment) -> tuple[Reports, Plan] | None:
        if self.proposal is None:
            return None
        (proposed, arrays), self.proposal = self.proposal, None
        assert proposed is segment
        self.ledger.keep_trial()
        return arrays

    def _apply_batches(self, segment: StoredSegment) -> None:
        sensors: list[int] = []
        update_counts = self.registry.update_counts
        for accepted in segment.batches:
            sensors += accepted.sensors
            self.registry.last_check_in_at_s[accepted.gateway] = segment.now_s
            self.receipts.update(dict.fromkeys(accepted.sensors, accepted.receipt))
            update_counts[accepted.gateway] = update_counts.get(accepted.gateway, 0) + len(accepted.sensors)
        for sensor in sensors:
            self.registry.saved_round_ids[sensor] = segment.round_id

    def build_receipts(self) -> RoundReceipts:
        groups = groupby(self.receipts, self.receipts.__getitem__)
        batches = [(receipt, list(sensors)) for receipt, sensors in groups]
        return RoundReceipts(round_id=self.position.round_id, batches=batches)

    def _list_retained_rounds(
        self, receipts: BlobRef | None, retained_round_id: int, archive: BlobRef | None = None
    ) -> dict[int, RetainedRound]:
        rounds = {key: value for key, value in self.retained_rounds.items() if key >= retained_round_id}
        if self.spec is not None:
            rounds[self.spec.round_id] = RetainedRound(self.spec.opened_at_s, receipts, archive=archive)
        return rounds

    def build_archive(self, receipts: BlobRef | None, retained_round_id: int) -> RoundArchive:
        return RoundArchive.compress_estimates(receipts, retained_round_id, self.planner.export_estimates())

    def build_checkpoint(self, receipts: BlobRef | None, retained_round_id: int) -> Checkpoint:
        """Return the state between two rounds. `receipts` is the stored result of `build_receipts`."""
        return Checkpoint(
            round_id=self.position.round_id,
            previous=self.position.newest,
            position=replace(self.position, retained_round_id=retained_round_id),
            retained_rounds=self._list_retained_rounds(receipts, retained_round_id),
            registry=msgspec.msgpack.encode(self.registry),
            ledger=memoryview(encode_ledger(self.ledger)),
            estimates=self.planner.export_estimates(),
        ).compress_state()

    def apply_checkpoint(self, checkpoint: Checkpoint, ref: BlobRef) -> None:
        """Advance past a committed checkpoint of this state, or past its split."""
        if checkpoint.position.split_count != self.position.split_count:
            self._load_state(checkpoint)
        self.position = replace(checkpoint.position, newest=ref)
        self.retained_rounds = dict(checkpoint.retained_rounds)
        if (ended := self.retained_rounds.get(checkpoint.round_id)) and not (
            ended.checkpoint or ended.registry
        ):
            self.retained_rounds[checkpoint.round_id] = replace(ended, checkpoint=ref)
        self.segment_count = 0
        self.archive_count = 0
        self.declaration_count = 0
        self.registry.compact_sensors()
        self.spec, self.receipts = None, {}
        self.planner.adopt_estimates(checkpoint.decompress_estimates())

    def is_round_archived(self, round_id: int) -> bool:
        """Return whether the receipts of `round_id` are final and no longer in memory."""
        return round_id < self.position.round_id or (round_id == self.position.round_id and self.spec is None)
