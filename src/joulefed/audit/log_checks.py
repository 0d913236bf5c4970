"""Checks of one partition's log: budgets, capacities, and the admission of each update."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import takewhile

import numpy as np

from joulefed.coordinator.log.blob_cache import cache_blobs
from joulefed.coordinator.log.formats import (
    AcceptedBatch,
    BlobReader,
    Checkpoint,
    RoundRecord,
    StoredSegment,
)
from joulefed.coordinator.log.payloads import read_batches
from joulefed.coordinator.log.records import Exclusion, View, decode_stored
from joulefed.coordinator.log.replay import list_log
from joulefed.coordinator.state.partition import Partition, record_inputs
from joulefed.errors import JoulefedError
from joulefed.learning.block_sums import BatchDecoder
from joulefed.learning.farm_weights import PartitionAccumulator
from joulefed.learning.validation import find_batch_errors
from joulefed.planner.ledger.guard import BudgetViolationError, check_plan
from joulefed.planner.types import Indexes
from joulefed.protocol.models import get_model_index
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import RoundSettings
from joulefed.storage.refs import BlobKind, BlobRef


class ExpiredPayloadError(JoulefedError):
    """Retention has deleted a payload. The round's decisions can still be checked."""


@dataclass
class LoggedUpdates:
    """The updates that the logs hold for one model in one round."""

    count: int = 0
    has_payloads: bool = True  # Otherwise the sums in `parts` are incomplete.
    # By partition: its last segment with updates, and the sums up to there.
    parts: dict[int, tuple[BlobRef, PartitionAccumulator]] = field(default_factory=dict)


class LogChecker:
    """Collects the updates and violations of the partitions that it checks."""

    def __init__(self, read_blob: BlobReader, view: View, records: Mapping[int, RoundRecord]) -> None:
        """`records` is keyed by round id, oldest first."""
        self._read_blob = read_blob
        self._view = view
        self._records = records
        # By round id, then model id.
        self.updates: defaultdict[int, defaultdict[int, LoggedUpdates]] = defaultdict(
            lambda: defaultdict(LoggedUpdates)
        )
        # By round id, then partition: the last segment with updates.
        self.update_segments: defaultdict[int, dict[int, BlobRef]] = defaultdict(
            dict
        )  # The last, by partition.
        self.violations: list[str] = []
        self._quarantines = [item for item in view.control.exclusions if item.farm_id is not None]
        self._revocation_round_ids = {
            serial: item.start.round_id for item in view.control.exclusions for serial in item.serials
        }

    async def check_partition(self, index: int, round_ids: range) -> int:
        """Replay the partition's rounds in `round_ids`, from the last checkpoint before them.

        Return the id of the first round whose log is complete.
        """
        read_blob, first_round_id = cache_blobs(self._read_blob), round_ids.start
        position = self._view.heads[index].position
        floor = self._view.heads[index].get_floors().decisions
        is_base_found = has_parent = False

        def is_included(ref: BlobRef) -> bool:
            """Include entries back to the last checkpoint before `first_round_id`."""
            nonlocal is_base_found, has_parent
            has_parent = ref.partition != index  # The check of the parent covers the rounds before a split.
            if is_base_found or has_parent or ref.round_id < floor:
                return False
            is_base_found = ref.kind is BlobKind.CHECKPOINT and ref.round_id < first_round_id
            return True

        refs = await list_log(read_blob, position.newest, is_included, stop_at_checkpoint=False)
        partition = Partition(index) if floor == 0 and not has_parent else None
        for ref in takewhile(lambda ref: ref.round_id < round_ids.stop, refs):
            if ref.kind is BlobKind.CHECKPOINT:
                if partition is None and not has_parent:
                    first_round_id = max(first_round_id, ref.round_id + 1)
                checkpoint = decode_stored(await read_blob(ref), Checkpoint)
                partition = Partition.load_checkpoint(checkpoint, ref)
                ended = checkpoint.retained_rounds.get(ref.round_id) if ref.round_id in round_ids else None
                if ended and ended.receipts and ended.receipts.partition == index:
                    await read_blob(ended.receipts)  # Without it, a retry of a saved batch gets no answer.
            elif partition is None:
                if not has_parent:  # The checkpoint that this segment needs has expired.
                    first_round_id = max(first_round_id, ref.round_id + 1)
            elif ref.round_id < round_ids.start - 1:  # Another task checks it.
                partition.apply_segment(decode_stored(await read_blob(ref), StoredSegment), ref)
            else:
                segment = decode_stored(await read_blob(ref), StoredSegment)
                causes = self._check_segment(partition, segment)
                if segment.archive and segment.archive.receipts:
                    await read_blob(segment.archive.receipts)
                if segment.batches and ref.round_id in round_ids:
                    causes += await self._add_updates(segment, ref)
                location = (
                    f"round {ref.round_id}, partition {index}, segment {partition.position.sequence + 1}"
                )
                self.violations += (f"{location}: {cause}" for cause in causes)
                partition.apply_segment(segment, ref)
        return first_round_id

    async def _add_updates(self, stored: StoredSegment, ref: BlobRef) -> list[str]:
        """Count and sum the batches of `stored`, and return what is wrong with their content."""
        self.update_segments[stored.round_id][ref.partition] = ref
        updates = self.updates[stored.round_id]
        for item in stored.batches:
            updates[item.model_id].count += len(item.sensors)
        model_ids = sorted({item.model_id for item in stored.batches})
        try:
            segment = await read_batches(self._read_payload, ref.partition, stored)
        except ExpiredPayloadError:
            for model_id in model_ids:
                updates[model_id].has_payloads = False
            return []
        causes = []
        for model_id in model_ids:
            basis = self._find_basis(stored.round_id, model_id)
            if basis is None:
                causes.append(f"whole: a batch of model {model_id}, which was not due, was accepted")
                continue
            model = self._view.control.models[model_id]
            if model.is_deleted:  # With its versions went the description of its tensors.
                continue
            layout = model.specification.layout
            batches = [accepted for accepted in segment.batches if accepted.model_id == model_id]
            decoder = BatchDecoder(layout)
            causes += self._check_contents(stored.round_id, batches, *basis, decoder)
            earlier = updates[model_id].parts.get(ref.partition)
            accumulator = earlier[1] if earlier else PartitionAccumulator(layout)
            updates[model_id].parts[ref.partition] = (ref, accumulator)
            for accepted in batches:
                accumulator.add_batch(accepted.farm, accepted.batch, decoder.take_sums(accepted.batch))
        return causes

    def _find_basis(self, round_id: int, model_id: int) -> tuple[int, RoundSettings] | None:
        """Return the model's base version and settings in the round, unless the round did not train it."""
        record = self._records.get(round_id)
        if record is None:
            state = self._view.round.models.get(model_id)
            is_due = state is not None and (state.is_due or round_id != self._view.round.round_id)
            return (state.version, state.settings) if state and is_due else None
        outcome = record.summary.get_outcomes().get(model_id)
        if outcome is None or outcome.phase is None:
            return None
        return outcome.version - (outcome.phase is RoundPhase.PUBLISHED), record.models[model_id].settings

    async def _read_payload(self, ref: BlobRef) -> bytes:
        if self._view.is_expired(ref):
            raise ExpiredPayloadError(f"{ref.file_name} of round {ref.round_id} has expired")
        return await self._read_blob(ref)

    def _check_segment(self, partition: Partition, segment: StoredSegment) -> list[str]:
        causes = list(self._check_plan(partition, segment))
        if segment.batches:
            causes += self._check_admission(partition, segment)
        return [*causes, *self._check_revocations(partition, segment)]

    def _find_exclusions(
        self, partition: Partition, segment: StoredSegment, exclusions: Iterable[Exclusion]
    ) -> Iterator[Exclusion]:
        position = (partition.index, segment.round_id, partition.position.sequence + 1)
        for item in exclusions:
            if item.start.precedes_segment(*position) and not (
                item.end and item.end.precedes_segment(*position)
            ):
                yield item

    def _check_plan(self, partition: Partition, segment: StoredSegment) -> Iterator[str]:
        ledger = partition.ledger
        with ledger.trial():
            if not (arrays := record_inputs(ledger, segment)):
                return
            _, plan = arrays
            # The release that added this column was the first to price a repeated job again.
            checks_retries = bool(segment.plan and "upload_limit_bytes" in segment.plan.hand_over_columns)
            if not checks_retries:  # Earlier releases computed other allowances, so the charge is the bound.
                cells = ledger.batteries.is_cell.nonzero()[0]
                charges_j = np.nextafter(ledger.batteries.reading_j[cells], np.inf)  # The column is rounded.
                ledger.reports.write_rows(cells, energy_j=charges_j)
            self._withdraw_revoked_offers(partition, plan.assignments["sensor"], segment)
            self._withdraw_revoked_offers(partition, plan.offers["sensor"], segment)
            try:
                check_plan(ledger, plan, segment.now_s, checks_retries=checks_retries)
            except BudgetViolationError as error:
                yield f"budget: {error}"
        farms = ledger.sensors.farm[np.append(plan.assignments["sensor"], plan.offers["sensor"])]
        for item in self._find_exclusions(partition, segment, self._quarantines):
            if (farm := partition.registry.farms.get(item.farm_id or "")) and farm.index in farms:
                yield f"quarantine: farm {item.farm_id!r} was assigned a job"

    def _withdraw_revoked_offers(
        self, partition: Partition, sensors: Indexes, segment: StoredSegment
    ) -> None:
        """An owner replaces the offers at a revoked gateway. The segment and `control` must both name it.

        A mark follows its revocation, so it may be in the next round.
        """
        logged = segment.revoked_gateways  # For a segment of an earlier release, `control` alone decides.
        if logged == () or not self._revocation_round_ids:
            return
        ledger = partition.ledger
        bound = np.unique(sensors[ledger.find_bound_sensors(sensors)])
        if len(bound):
            revoked = [
                gateway.index
                for farm in partition.registry.farms.values()
                for gateway in farm.gateways.values()
                if (logged is None or gateway.index in logged)
                and self._revocation_round_ids.get(gateway.entry.serial, math.inf) <= segment.round_id + 1
            ]
            ledger.jobs.write_rows(bound[np.isin(ledger.jobs.gateway[bound], revoked)], is_withdrawn=True)

    def _check_revocations(self, partition: Partition, segment: StoredSegment) -> Iterator[str]:
        serials = {accepted.serial for accepted in segment.batches} | {
            item.serial for item in segment.gateways
        }
        if self._revocation_round_ids.keys().isdisjoint(serials):
            return
        for item in self._find_exclusions(partition, segment, self._view.control.exclusions):
            for serial in item.serials.intersection(accepted.serial for accepted in segment.batches):
                yield f"revocation: updates were accepted from the revoked certificate {serial}"
            for serial in item.serials.intersection(entry.serial for entry in segment.gateways):
                yield f"revocation: a declaration was accepted from the revoked certificate {serial}"

    def _check_admission(self, partition: Partition, segment: StoredSegment) -> list[str]:
        if partition.spec is None or not partition.is_round_active:
            return ["whole: updates were accepted outside a round"]
        causes = []
        sensors = [sensor for accepted in segment.batches for sensor in accepted.sensors]
        if len(set(sensors)) != len(sensors) or not partition.receipts.keys().isdisjoint(sensors):
            causes.append("saved: a sensor's update was accepted twice")
        senders = [accepted.gateway for accepted in segment.batches for _ in accepted.sensors]
        models = [
            get_model_index(accepted.model_id) for accepted in segment.batches for _ in accepted.sensors
        ]
        if (
            min(senders) < 0
            or not partition.ledger.find_jobs_at(*map(np.array, (sensors, senders, models))).all()
        ):
            causes.append("whole: an update was accepted without a job on its gateway")
        return causes

    def _check_contents(
        self,
        round_id: int,
        accepted_batches: Sequence[AcceptedBatch],
        base_version: int,
        settings: RoundSettings,
        decoder: BatchDecoder,
    ) -> list[str]:
        """`accepted_batches` are of one model."""
        causes = []
        model_id = accepted_batches[0].model_id
        batches = [accepted.batch for accepted in accepted_batches]
        for batch in batches:
            if (batch.round_id, batch.model_id, batch.base_version) != (round_id, model_id, base_version):
                causes.append("whole: a batch of another round or base version was accepted")
            if batch.precision_bits < settings.precision_bits:
                causes.append(f"whole: a batch below precision_bits={settings.precision_bits} was accepted")
        errors = find_batch_errors(
            batches, self._view.control.models[model_id].specification, settings, decoder
        )
        causes += [f"whole: an invalid batch was accepted: {error}" for error in errors.values()]
        return causes
