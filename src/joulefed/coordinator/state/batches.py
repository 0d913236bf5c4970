"""Acceptance and refusal of update batches."""

from collections import ChainMap
from collections.abc import Mapping, Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np

from joulefed.coordinator.log.formats import AcceptedBatch
from joulefed.coordinator.log.records import RoundEntry, View
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import UNKNOWN_SENSOR, Registry
from joulefed.learning.block_sums import BatchDecoder
from joulefed.learning.validation import find_batch_errors
from joulefed.protocol.codec import compute_batch_digest
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import Accepted, Batch, Receipt, Refusal, Refused, Reply, Retry
from joulefed.protocol.models import get_model_index
from joulefed.protocol.outcomes import RefusalReason, RetryCause, RoundPhase


class BatchCheck(NamedTuple):
    """What follows from a batch's content alone."""

    is_valid: bool
    digest: bytes = b""  # Of a valid batch.
    decoder: BatchDecoder | None = None  # It has the batch's arrays.


def needs_check(partition: Partition, entry: RoundEntry, sender: Identity, batch: Batch) -> bool:
    """Return False for a late batch or a retry, whose reply does not depend on its content."""
    if entry.phase is not RoundPhase.OPEN or batch.round_id != entry.round_id:
        return False
    sensors = find_member_indexes(partition.registry, sender.farm_id, batch)
    return not all(sensor in partition.receipts for sensor in sensors)


def check_batches(batches: Sequence[Batch], digests: Sequence[bytes | None], view: View) -> list[BatchCheck]:
    """`digests` has those that are already known. This reads no mutable state, so a thread may call it."""
    checks = [BatchCheck(False)] * len(batches)
    for model_id, state in view.round.due_models.items():
        indexes = [index for index, batch in enumerate(batches) if batch.model_id == model_id]
        if not indexes:
            continue
        specification = view.control.models[model_id].specification
        decoder = BatchDecoder(specification.layout)
        errors = find_batch_errors(
            [batches[index] for index in indexes], specification, state.settings, decoder
        )
        for position, index in enumerate(indexes):
            if position not in errors:
                checks[index] = BatchCheck(
                    True, digests[index] or compute_batch_digest(batches[index]), decoder
                )
    return checks


def find_member_indexes(registry: Registry, farm_id: str, batch: Batch) -> list[int]:
    farm = registry.farms.get(farm_id)
    sensors = {} if farm is None else farm.sensors
    return [sensors.get(member.sensor_id, UNKNOWN_SENSOR) for member in batch.members]


def find_receipt(partition: Partition, farm_id: str, sensor_id: str) -> Receipt | None:
    """Return the receipt of the sensor's update in the partition's round."""
    farm = partition.registry.farms.get(farm_id)
    return None if farm is None else partition.receipts.get(farm.sensors.get(sensor_id, UNKNOWN_SENSOR))


def refuse_batch(
    batch: Batch, sensors: Sequence[int], receipts: Mapping[int, Receipt], reason: RefusalReason
) -> Refused:
    """Refuse every member: as a duplicate if it has a receipt, and otherwise for `reason`."""
    return Refused(
        [
            Refusal(member.sensor_id, RefusalReason.DUPLICATE, receipts[sensor])
            if sensor in receipts
            else Refusal(member.sensor_id, reason)
            for member, sensor in zip(batch.members, sensors, strict=True)
        ]
    )


class BatchValidator:
    """Decides on the batches of one segment, in order, without changing the partition."""

    def __init__(self, partition: Partition, entry: RoundEntry, now_s: float) -> None:
        self._partition = partition
        self._entry = entry
        self._now_s = now_s
        self._new_receipts: dict[int, Receipt] = {}
        self.accepted: list[AcceptedBatch] = []

    def decide_batches(
        self, batches: Sequence[tuple[Identity, Batch]], checks: Sequence[BatchCheck]
    ) -> list[Reply]:
        registry = self._partition.registry
        members = [find_member_indexes(registry, sender.farm_id, batch) for sender, batch in batches]
        indexes = np.array([sensor for sensors in members for sensor in sensors], np.int64)
        found = (registry.find_gateway(sender.farm_id, sender.name) for sender, _ in batches)
        member_counts = list(map(len, members))
        senders = np.repeat([item.index if item else -1 for item in found], member_counts)
        models = np.repeat([get_model_index(batch.model_id) for _, batch in batches], member_counts)
        rows = ((indexes != UNKNOWN_SENSOR) & (senders >= 0)).nonzero()[0]
        rows = rows[self._partition.ledger.find_jobs_at(indexes[rows], senders[rows], models[rows])]
        job_gateways = np.full(len(indexes), -1)  # The sender, if the member has a job or an offer there.
        job_gateways[rows] = senders[rows]
        remaining = iter(job_gateways.tolist())
        return [
            self._decide_batch(sender, batch, sensors, list(islice(remaining, len(sensors))), check)
            for (sender, batch), sensors, check in zip(batches, members, checks, strict=True)
        ]

    def _decide_batch(
        self,
        sender: Identity,
        batch: Batch,
        sensors: list[int],
        job_gateways: list[int],
        check: BatchCheck,
    ) -> Reply:
        partition, entry = self._partition, self._entry
        if partition.is_round_archived(batch.round_id):
            # The round was archived while the batch was queued; the retry reads the stored receipts.
            return Retry(RetryCause.UNAVAILABLE, 0.01)
        if batch.round_id > entry.round_id:
            return refuse_batch(batch, sensors, {}, RefusalReason.NOT_ASSIGNED)
        if batch.round_id != partition.position.round_id:
            return refuse_batch(batch, sensors, {}, RefusalReason.LATE)
        if entry.phase is not RoundPhase.OPEN:
            return refuse_batch(batch, sensors, partition.receipts, RefusalReason.LATE)
        if batch.model_id not in entry.due_models:
            return refuse_batch(
                batch, sensors, ChainMap(self._new_receipts, partition.receipts), RefusalReason.NOT_ASSIGNED
            )
        refusals = self._find_refusals(batch, sensors, job_gateways, check.is_valid)
        if refusals:
            return Refused(refusals)
        if self._now_s > entry.opened_at_s + entry.settings.deadline_s:
            # Only the close makes `late` final: an owner with a slower clock could still accept a copy.
            return Retry(RetryCause.UNAVAILABLE, 0.2)
        receipt = Receipt(entry.round_id, partition.position.sequence + 1, check.digest)
        self._new_receipts.update(dict.fromkeys(sensors, receipt))
        farm = partition.registry.farms[sender.farm_id].index
        self.accepted.append(
            AcceptedBatch(
                receipt, job_gateways[0], sensors, batch, farm, sender.serial, model_id=batch.model_id
            )
        )
        return Accepted(receipt)

    def _find_refusals(
        self, batch: Batch, sensors: list[int], job_gateways: list[int], is_valid: bool
    ) -> list[Refusal]:
        # This reason applies to all members, since a sum does not show which one is at fault.
        is_valid = is_valid and batch.precision_bits >= self._entry.settings.precision_bits
        content_reason = None if is_valid else RefusalReason.INVALID_UPDATE
        if batch.base_version != self._entry.models[batch.model_id].version:
            content_reason = RefusalReason.STALE_MODEL
        refusals = []
        seen: set[int] = set()
        for member, sensor, job_gateway in zip(batch.members, sensors, job_gateways, strict=True):
            receipt = self._partition.receipts.get(sensor) or self._new_receipts.get(sensor)
            if receipt is not None:
                refusals.append(Refusal(member.sensor_id, RefusalReason.DUPLICATE, receipt))
            elif job_gateway < 0:
                refusals.append(Refusal(member.sensor_id, RefusalReason.NOT_ASSIGNED))
            elif content_reason is not None or sensor in seen:
                refusals.append(Refusal(member.sensor_id, content_reason or RefusalReason.INVALID_UPDATE))
            seen.add(sensor)
        return refusals
