"""Checks of one round record against its predecessor and the logged updates."""

import numpy as np

from joulefed.audit.log_checks import ExpiredPayloadError, LoggedUpdates
from joulefed.coordinator.log.formats import BlobReader, RoundRecord
from joulefed.coordinator.log.history import find_record
from joulefed.coordinator.log.records import View
from joulefed.coordinator.log.summing import read_correction
from joulefed.coordinator.log.versions import VersionReader
from joulefed.learning.aggregation import Accumulator
from joulefed.learning.disease import clear_correction_blocks
from joulefed.learning.farm_weights import compute_farm_scales
from joulefed.learning.steps import compute_version
from joulefed.learning.tensors import get_model_table, get_table
from joulefed.planner.quorum import compute_farm_fraction
from joulefed.protocol.operator import RoundKind
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import ModelLayout

# The leader adds the partitions' float64 sums in another order, which can change the last float32 bit.
RELATIVE_TOLERANCE = 2.0**-22
ABSOLUTE_TOLERANCE = 1e-12


def check_record(previous: RoundRecord, record: RoundRecord, updates: LoggedUpdates) -> list[str]:
    summary = record.summary
    is_published = summary.phase is RoundPhase.PUBLISHED
    causes = []
    step = summary.version - previous.summary.version
    is_step_valid = step > 0 if summary.kind is RoundKind.RESTORE else step == is_published
    if summary.round_id <= previous.summary.round_id or not is_step_valid:
        causes.append(f"forward: version {summary.version} follows version {previous.summary.version}")
    if summary.update_count != updates.count:
        causes.append(f"saved: the record counts {summary.update_count} updates, the log {updates.count}")
    if set(record.update_segments) != {ref for ref, _ in updates.parts.values()}:
        causes.append("saved: the record's frozen segments are not the log's last segments with updates")
    if is_published and updates.count < summary.quorum:
        causes.append(f"whole: published with {updates.count} updates, below quorum={summary.quorum}")
    if not is_published and record.model != previous.model:
        causes.append("whole: an abandoned round changed the model")
    return [f"round {summary.round_id}: {cause}" for cause in causes]


async def _sum_round(
    read_blob: BlobReader, layout: ModelLayout, record: RoundRecord, updates: LoggedUpdates
) -> Accumulator:
    """Return the round's sums, in which no farm exceeds its share of a block's weight."""
    parts = {ref: accumulator.summarize_sums() for ref, accumulator in updates.parts.values()}
    total = Accumulator(layout)
    for part in parts.values():
        total.merge(part.accumulator)
    shares = [part.shares for part in parts.values()]
    scales = compute_farm_scales(
        shares, record.summary.farm_count, compute_farm_fraction, record.has_fleet_limit
    )
    for ref, farm_scales in zip(parts, scales, strict=True):
        if farm_scales:
            total.merge(await read_correction(read_blob, layout, ref, farm_scales))
    return total


async def recompute_version(
    read_blob: BlobReader,
    versions: VersionReader,
    view: View,
    previous: RoundRecord,
    record: RoundRecord,
    updates: LoggedUpdates,
) -> bool | None:
    """Return whether the version of `record` equals its recomputation, or None if its inputs are deleted."""
    base: RoundRecord | None = previous
    if (source := record.summary.source_version) is not None:
        base = await find_record(read_blob, view.round.record, lambda summary: summary.version > source)
    if base is None:
        return False
    if base.model.round_id < view.control.pruned_round_id or not updates.has_payloads:
        return None
    try:
        sums = await _sum_round(read_blob, view.control.model.layout, record, updates)
    except ExpiredPayloadError:
        return None
    base_weights = (await versions.read_model(base.model)).get_weights()
    model = await versions.read_model(record.model)
    if model.step and model.step.base != base.model:
        return False
    precision_bits = record.settings.precision_bits if model.step else 32
    table = get_model_table(view.control.model)
    if table.has_buffers and not model.has_buffers:
        table = get_table(table.layout)
    expected = compute_version(base_weights, sums, table, precision_bits, record.summary.round_id)
    if record.summary.has_cleared_blocks:
        expected = clear_correction_blocks(expected)
    is_equal = np.allclose(model.get_weights(), expected, rtol=RELATIVE_TOLERANCE, atol=ABSOLUTE_TOLERANCE)
    return is_equal and model.version == record.summary.version
