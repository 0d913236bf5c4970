"""Checks of one round record against its predecessor and the logged updates."""

from collections.abc import Collection, Mapping

import numpy as np

from joulefed.audit.log_checks import ExpiredPayloadError, LoggedUpdates
from joulefed.coordinator.log.formats import BlobReader, RoundRecord
from joulefed.coordinator.log.history import find_version
from joulefed.coordinator.log.records import Control, View
from joulefed.coordinator.log.summing import read_correction
from joulefed.coordinator.log.versions import VersionReader
from joulefed.learning.aggregation import Accumulator
from joulefed.learning.disease import clear_correction_blocks
from joulefed.learning.farm_weights import compute_farm_scales
from joulefed.learning.steps import compute_version
from joulefed.learning.tensors import get_model_table, get_table
from joulefed.planner.quorum import compute_farm_fraction
from joulefed.protocol.operator import ModelOutcome, RoundKind
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import ModelLayout
from joulefed.storage.refs import BlobRef

# The leader adds the partitions' float64 sums in another order, which can change the last float32 bit.
RELATIVE_TOLERANCE = 2.0**-22
ABSOLUTE_TOLERANCE = 1e-12


def check_record(
    control: Control,
    previous: RoundRecord,
    record: RoundRecord,
    updates: Mapping[int, LoggedUpdates],
    update_segments: Collection[BlobRef],
) -> list[str]:
    """`updates` is by model id, and `update_segments` has each partition's last segment with updates."""
    summary = record.summary
    outcomes = summary.get_outcomes()
    causes = []
    if summary.round_id <= previous.summary.round_id:
        causes.append(f"forward: it follows round {previous.summary.round_id}")
    if set(record.update_segments) != set(update_segments):
        causes.append("saved: the record's frozen segments are not the log's last segments with updates")
    if missing_ids := sorted((previous.models.keys() | updates.keys()) - outcomes.keys()):
        causes.append(f"whole: the record lacks model {missing_ids[0]}")
    for model_id, outcome in outcomes.items():
        update_count = updates[model_id].count if model_id in updates else 0
        base = _get_base(control, previous, model_id)
        prefix = f"model {outcome.name!r}: " if summary.models else ""
        causes += (prefix + cause for cause in _check_outcome(record, outcome, base, update_count))
    return [f"round {summary.round_id}: {cause}" for cause in causes]


def _get_base(control: Control, previous: RoundRecord, model_id: int) -> tuple[int, BlobRef | None]:
    """Return the model's newest version after the round of `previous`, or else its first, and the blob."""
    state = previous.models.get(model_id)
    model = control.models[model_id]
    return (state.version, state.blob) if state else (model.first_version, model.first_blob)


def _check_outcome(
    record: RoundRecord, outcome: ModelOutcome, base: tuple[int, BlobRef | None], update_count: int
) -> list[str]:
    base_version, base_blob = base
    is_published = outcome.phase is RoundPhase.PUBLISHED
    is_restored = is_published and record.summary.kind is RoundKind.RESTORE
    step = outcome.version - base_version
    causes = []
    if not (step > 0 if is_restored else step == is_published):
        causes.append(f"forward: version {outcome.version} follows version {base_version}")
    if outcome.update_count != update_count:
        causes.append(f"saved: the record counts {outcome.update_count} updates, the log {update_count}")
    if is_published and update_count < outcome.quorum:
        causes.append(f"whole: published with {update_count} updates, below quorum={outcome.quorum}")
    if not is_published and record.models[outcome.model_id].blob != base_blob:
        causes.append("whole: an abandoned round changed the model")
    return causes


async def _sum_round(
    read_blob: BlobReader, model_id: int, layout: ModelLayout, record: RoundRecord, updates: LoggedUpdates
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
            total.merge(await read_correction(read_blob, model_id, layout, ref, farm_scales))
    return total


async def recompute_version(
    read_blob: BlobReader,
    versions: VersionReader,
    view: View,
    previous: RoundRecord,
    record: RoundRecord,
    outcome: ModelOutcome,
    updates: LoggedUpdates,
) -> bool | None:
    """Return whether the version of `outcome` equals its recomputation, or None if its inputs are deleted."""
    model_id = outcome.model_id
    specification = view.control.models[model_id].specification
    _, base_blob = _get_base(view.control, previous, model_id)
    if outcome.source_version is not None:
        source = await find_version(read_blob, view, model_id, outcome.source_version)
        base_blob = source[1] if source else None
    if base_blob is None:
        return False
    if base_blob.round_id < view.control.get_retention(model_id).round_id or not updates.has_payloads:
        return None
    try:
        sums = await _sum_round(read_blob, model_id, specification.layout, record, updates)
    except ExpiredPayloadError:
        return None
    base_weights = (await versions.read_model(base_blob)).get_weights()
    model = await versions.read_model(record.models[model_id].blob)
    if model.step and model.step.base != base_blob:
        return False
    precision_bits = record.settings.precision_bits if model.step else 32
    table = get_model_table(specification)
    if table.has_buffers and not model.has_buffers:
        table = get_table(table.layout)
    expected = compute_version(base_weights, sums, table, precision_bits, record.summary.round_id)
    if record.summary.has_cleared_blocks:
        expected = clear_correction_blocks(expected)
    is_equal = np.allclose(model.get_weights(), expected, rtol=RELATIVE_TOLERANCE, atol=ABSOLUTE_TOLERANCE)
    return is_equal and model.version == outcome.version
