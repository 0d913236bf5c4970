"""Promise 2: an acknowledged update is on a majority, and in exactly one version if its round publishes."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from joulefed.protocol.messages import Batch, Expired, Retry
from joulefed.protocol.operator import RoundKind
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import ModelLayout
from tests.faults.checker.batches import decode_batch
from tests.faults.checker.dithering import is_dithered_step
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.checker.steps import round_step
from tests.faults.history import MemberList
from tests.faults.markers import find_markers

_TOLERANCE = 1e-6  # float32 rounding. One missing update changes its blocks by about 1e-2.
_MIN_DITHERED_VALUE_COUNT = 2**15


def check_majority_sync(evidence: Evidence) -> Iterator[Violation]:
    """An fsync of a marked batch's payload returned on a majority of its farm's replicas of the time.

    That holds when its acknowledgement arrives, and again whenever a change of the members completes.
    """
    history = evidence.history
    lists = [MemberList(list(history.sync_times_s)[: history.replica_count], 0.0, 0.0), *history.member_lists]
    ends_s = [*(item.completed_at_s for item in lists[1:]), float("inf")]
    for upload in evidence.acknowledged:
        partitions = evidence.list_partitions(upload)
        for marker in find_markers(upload.batch.sums)[:1]:
            times_s = {
                name: times_s.get(marker, float("inf")) for name, times_s in history.sync_times_s.items()
            }
            possible = [
                item
                for item, end_s in zip(lists, ends_s, strict=True)
                if item.requested_at_s < upload.acknowledged_at_s and upload.attempts[0].sent_at_s < end_s
            ]
            if not any(
                _is_on_majority(item, partitions, times_s, upload.acknowledged_at_s) for item in possible
            ):
                detail = (
                    f"{upload} was acknowledged at {upload.acknowledged_at_s:.3f}, and synced at {times_s}"
                )
                yield Violation("saved.no_majority", detail)
            for item in lists:
                is_due = upload.acknowledged_at_s < item.completed_at_s < float("inf")
                if (
                    is_due
                    and upload.batch.round_id >= item.payload_round_id
                    and not evidence.may_expire(upload.batch, item.completed_at_s)
                    and not _is_on_majority(item, partitions, times_s, item.completed_at_s)
                ):
                    yield Violation(
                        "saved.no_majority_after_change", f"{upload} is synced at {times_s}, in {item}"
                    )


def _is_on_majority(
    members: MemberList, partitions: set[int], sync_times_s: dict[str, float], time_s: float
) -> bool:
    """A partition that has split off since `members` has the replicas of its parent."""
    partition_names = members.partition_names or [members.names]
    lists = (partition_names[index % len(partition_names)] for index in partitions)
    return any(2 * sum(sync_times_s[name] < time_s for name in names) > len(names) for names in lists)


def check_disk_scans(evidence: Evidence) -> Iterator[Violation]:
    """A marked batch is still on a majority after lost disks and moves. An fsync cannot show that."""
    for scan in evidence.history.disk_scans:
        for upload in evidence.acknowledged:
            is_due = (
                upload.acknowledged_at_s < scan.start_s and upload.batch.round_id >= scan.payload_round_id
            )
            if not is_due or evidence.may_expire(upload.batch, scan.end_s):
                continue
            for marker in find_markers(upload.batch.sums)[:1]:
                holders = {
                    index: [item is None or marker in item for item in disks]
                    for index, disks in enumerate(scan.markers)
                    if index in evidence.list_partitions(upload)
                }
                if not any(2 * sum(flags) > len(flags) for flags in holders.values()):
                    detail = f"at {scan.start_s:.1f}, {upload} has {holders=}, by partition"
                    yield Violation("saved.no_majority_on_disks", detail)


def check_receipts(evidence: Evidence) -> Iterator[Violation]:
    """Every retry of an acknowledged batch gets its one receipt, and no update is in two such batches."""
    uploads_by_update = defaultdict(list)
    for upload in evidence.acknowledged:
        receipts = {receipt for _, receipt in upload.acknowledgements}
        if len(receipts) > 1:
            sequences = sorted(receipt.sequence for receipt in receipts)
            yield Violation("saved.stored_twice", f"{upload} has receipts with {sequences=}")
        acknowledged_attempts = [attempt for attempt, _ in upload.acknowledgements]
        for attempt in upload.attempts:
            has_outcome = attempt.reply and not isinstance(attempt.reply, Retry | Expired)
            is_later = attempt.sent_at_s > upload.acknowledged_at_s
            if has_outcome and is_later and attempt not in acknowledged_attempts:
                yield Violation("saved.lost_update", f"{upload} was acknowledged, then got {attempt.reply}")
        for member in upload.batch.members:
            uploads_by_update[upload.batch.round_id, member.sensor_id].append(str(upload))
    for (_, sensor_id), uploads in uploads_by_update.items():
        if len(uploads) > 1:
            yield Violation("saved.stored_twice", f"{sensor_id} was acknowledged in {uploads}")


def check_versions(evidence: Evidence) -> Iterator[Violation]:
    """Each version is its predecessor plus the rounded average of exactly the acknowledged batches."""
    history = evidence.history
    for outcome in history.rounds:
        if outcome.phase != RoundPhase.PUBLISHED or outcome.round_id in (0, *evidence.unresolved_round_ids):
            continue
        subject = f"version {outcome.version} of round {outcome.round_id}"
        base_version = outcome.version - 1 if outcome.source_version is None else outcome.source_version
        previous_version = base_version if outcome.kind == RoundKind.RESTORE else outcome.version - 1
        if not {outcome.version, previous_version} <= history.models.keys():
            yield Violation("saved.missing_version", f"{subject}, or its predecessor, cannot be fetched")
            continue
        batches = evidence.acknowledged_by_round[outcome.round_id]
        if any(batch.base_version != outcome.version - 1 for batch in batches):
            yield Violation("saved.wrong_base", f"{subject} contains an update of another base version")
        base = np.frombuffer(history.models[base_version], "<f4")
        uploads = (upload for upload in evidence.acknowledged if upload.batch.round_id == outcome.round_id)
        farm_ids = [upload.attempts[0].farm_id for upload in uploads]
        average = compute_average(batches, farm_ids, outcome.farm_count, history.layout)
        actual = np.frombuffer(history.models[outcome.version], "<f4")
        if history.settings.precision_bits == 1 and _is_round_dense(batches, history.layout):
            if not is_dithered_step(actual.astype(float) - base, average.ravel()):
                yield Violation("saved.wrong_version", f"{subject} does not code the recomputed average")
            continue
        expected = base + round_step(average, history.settings.precision_bits, outcome.round_id).ravel()
        if not np.allclose(actual, expected, rtol=_TOLERANCE, atol=_TOLERANCE):
            error = np.abs(actual - expected).max()
            yield Violation("saved.wrong_version", f"{subject} differs from the recomputation by {error:g}")


def _is_round_dense(batches: list[Batch], layout: ModelLayout) -> bool:
    """Whether the model is large enough for dithering, and each of one or more batches has all of it."""
    if not batches or layout.block_count * layout.block_size < _MIN_DITHERED_VALUE_COUNT:
        return False
    return all(len(decode_batch(batch, layout)[0]) == layout.block_count for batch in batches)


def compute_average(
    batches: list[Batch], farm_ids: list[str], farm_count: int, layout: ModelLayout
) -> np.ndarray:
    """Return float64 (block_count, block_size), with zeros in the blocks that no batch touches."""
    names, farms = np.unique(farm_ids, return_inverse=True)
    sums = np.zeros((layout.block_count, len(names), layout.block_size))
    weights, update_counts = np.zeros(sums.shape[:2]), np.zeros(len(names))
    for batch, farm in zip(batches, farms, strict=True):
        blocks, block_weights, block_sums = decode_batch(batch, layout)
        sums[blocks, farm] += block_sums
        weights[blocks, farm] += block_weights
        update_counts[farm] += len(batch.members)
    average = np.zeros((layout.block_count, layout.block_size))
    for block in np.flatnonzero(weights.any(axis=1)):
        scales = _compute_scales(weights[block], update_counts / update_counts.sum(), farm_count)
        average[block] = scales @ sums[block] / (scales @ weights[block])
    return average


def _compute_scales(weights: np.ndarray, update_shares: np.ndarray, farm_count: int) -> np.ndarray:
    """Return factors so that in one block a farm weighs at most a third, two shares, or its update share."""
    equal_share = 0 if weights.all() else 1 / np.count_nonzero(weights)
    fraction = max(1 / 3, 2 / max(farm_count, len(weights)), equal_share)
    limits = np.maximum(update_shares, fraction) * (1 + 1e-12)
    low, high = 0.0, weights.sum()
    for _ in range(60 if (weights > limits * high).any() else 0):
        total = (low + high) / 2
        low, high = (total, high) if np.minimum(weights, limits * total).sum() >= total else (low, total)
    return limits * high / np.maximum(weights, limits * high)
