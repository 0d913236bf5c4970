"""Validation of batches against the bounds that clipped, noised and coded updates satisfy.

docs/reference/rounding.md states the bounds, and what they let a lying farm do.
"""

import math
from collections.abc import Sequence

import numpy as np

from joulefed.errors import InputError
from joulefed.learning.aggregation import MIN_WEIGHT
from joulefed.learning.block_sums import BatchDecoder, BlockSums
from joulefed.learning.blocks import Floats
from joulefed.learning.tensors import MAX_COUNTER_CHANGE, MAX_STATISTIC_CHANGE, TensorTable, get_model_table
from joulefed.protocol.messages import Batch
from joulefed.protocol.settings import DITHERED_BITS, ModelSettings, RoundSettings
from joulefed.protocol.tensors import STATISTIC_KINDS, TensorKind

# A batch that was noised or dithered is not clipped again. Dithering lengthens it by a factor of 1.27.
CODING_FACTOR = 1.35
NOISE_MARGIN = 7.0  # Standard deviations. An honest batch exceeds it with a probability below 1e-10.
STATISTIC_MARGIN = 1.0  # In units, for a statistic's noise and rounding.
_WEIGHT_TOLERANCE = 1 + 1e-9
_SQUARED_NORM_TOLERANCE = 1.01  # Covers a float32 dot product over the largest block.


@np.errstate(all="ignore")
def find_batch_errors(
    batches: Sequence[Batch],
    model: ModelSettings,
    settings: RoundSettings,
    decoder: BatchDecoder | None = None,
) -> dict[int, str]:
    """Return the cause for each invalid batch, by its index in `batches`.

    Most batches have a few blocks, so one NumPy call checks the blocks of all batches.
    """
    table = get_model_table(model)
    layout = table.layout
    # No gateway adds noise to the built-in model, so none may claim the allowance for it.
    max_noise_std = 0.0 if model.trainer == ModelSettings().trainer else settings.max_noise_std
    clip_norm = settings.clip_norm
    decoder = decoder or BatchDecoder(layout)
    min_weight = min(MIN_WEIGHT, settings.max_weight)
    errors: dict[int, str] = {}
    indexes, batch_terms, columns = [], [], []
    for index, batch in enumerate(batches):
        try:
            total_weight = _sum_member_weights(batch, min_weight, settings.max_weight)
            if batch.noise_std > max_noise_std:
                raise InputError(f"noise_std={batch.noise_std:g} exceeds {max_noise_std:g}")
            block_sums = decoder.decode_sums(batch)
            squared_norms = _measure_gradients(block_sums, total_weight, table, clip_norm)
        except InputError as error:
            errors[index] = str(error)
        else:
            is_lengthened = batch.precision_bits == DITHERED_BITS or (
                batch.noise_std > 0 and batch.precision_bits != 32
            )
            indexes.append(index)
            batch_terms.append((total_weight, batch.noise_std, CODING_FACTOR if is_lengthened else 1.0))
            columns.append((block_sums.blocks, block_sums.weights, squared_norms))
    if not indexes:
        return errors

    blocks, weights, squared_norms = map(np.concatenate, zip(*columns, strict=True))
    block_counts = np.array([len(column[0]) for column in columns])
    rows = np.arange(len(indexes)).repeat(block_counts)  # Of `indexes`, by block.
    total_weights, noise_stds, factors = np.array(batch_terms).T
    is_increasing = np.append(True, (blocks[1:] > blocks[:-1]) | (rows[1:] != rows[:-1]))
    # A weighted mean of clipped updates is within clip_norm in each block. By Jensen's inequality the
    # weighted squared norms of all block means also sum to at most total_weight * clip_norm ** 2.
    # The noise in a block's sum has the variance noise_std ** 2 * weight * total_weight.
    # A NaN or an infinity fails both comparisons, so the sums are read only once.
    weighted_squares = squared_norms / weights
    batch_limits = factors * (
        clip_norm + noise_stds * (np.sqrt(block_counts * layout.block_size) + NOISE_MARGIN)
    )
    is_batch_bounded = np.bincount(rows, weighted_squares) <= (
        total_weights * batch_limits**2 * _SQUARED_NORM_TOLERANCE
    )
    block_noise_stds = noise_stds[rows] * np.sqrt(total_weights[rows] / weights)
    block_limits = factors[rows] * (
        clip_norm + block_noise_stds * (math.sqrt(layout.block_size) + NOISE_MARGIN)
    )
    # A noised update's weight is a count. A far smaller one would inflate its block's allowance.
    min_noised_weight = min(1.0, settings.max_weight)
    requirements = {
        "blocks is not strictly increasing": is_increasing,
        f"a block is out of range for block_count={layout.block_count}": blocks < layout.block_count,
        f"a block's weight is below {min_weight} or above the members' total": (
            (weights >= min_weight) & (weights <= total_weights[rows] * _WEIGHT_TOLERANCE)
        ),
        f"a noised block's weight is below {min_noised_weight:g}": (
            (noise_stds[rows] == 0)
            | (weights >= np.minimum(min_noised_weight, total_weights[rows] / _WEIGHT_TOLERANCE))
        ),
        f"sums are non-finite or exceed what clip_norm={clip_norm:g} allows": (
            is_batch_bounded[rows] & (weighted_squares / weights <= block_limits**2 * _SQUARED_NORM_TOLERANCE)
        ),
    }
    for cause, is_valid in requirements.items():
        for row in set(rows[~is_valid].tolist()):
            errors.setdefault(indexes[row], cause)
    return errors


def _measure_gradients(
    block_sums: BlockSums, total_weight: float, table: TensorTable, clip_norm: float
) -> Floats:
    """Return each block's squared norm without its buffers. Raises InputError if one exceeds its bound."""
    blocks, weights, sums = block_sums
    squared_norms: Floats = np.vecdot(sums, sums)
    if not table.has_buffers or blocks.max() >= table.layout.block_count:
        return squared_norms
    # A gateway of release 0.4.0 clips absolute statistics together with the gradients.
    max_statistic = max(MAX_STATISTIC_CHANGE, clip_norm if table.has_absolute_statistics else 0.0)
    for kinds, max_change in ((STATISTIC_KINDS, max_statistic), ((TensorKind.COUNTER,), MAX_COUNTER_CHANGE)):
        indexes = table.find_indexes(blocks, *kinds)
        value_weights = weights[indexes // table.layout.block_size]
        limits = max_change * value_weights + STATISTIC_MARGIN * np.sqrt(value_weights * total_weight)
        if not (np.abs(sums.take(indexes)) <= limits).all():
            raise InputError(f"the change of a statistic or counter is non-finite or exceeds {max_change:g}")
    indexes = table.find_indexes(blocks, *STATISTIC_KINDS, TensorKind.COUNTER)
    rows, columns = np.divmod(indexes, table.layout.block_size)
    buffer_rows, row_indexes = np.unique(rows, return_inverse=True)
    gradients = sums[buffer_rows]
    gradients[row_indexes, columns] = 0
    squared_norms[buffer_rows] = np.vecdot(gradients, gradients)
    return squared_norms


def _sum_member_weights(batch: Batch, min_weight: float, max_weight: float) -> float:
    total_weight = 0.0
    for member in batch.members:
        if not min_weight <= member.weight <= max_weight:
            raise InputError(
                f"weight={member.weight} of {member.sensor_id!r} is outside [{min_weight}, {max_weight}]"
            )
        total_weight += member.weight
    return total_weight
