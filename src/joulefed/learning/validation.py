"""Validation of batches against the bounds that clipped updates satisfy."""

from collections.abc import Sequence

import numpy as np

from joulefed.errors import InputError
from joulefed.learning.aggregation import MIN_WEIGHT
from joulefed.learning.block_sums import BatchDecoder
from joulefed.protocol.messages import Batch
from joulefed.protocol.settings import ModelLayout

_WEIGHT_TOLERANCE = 1 + 1e-9
_SQUARED_NORM_TOLERANCE = 1.01  # Covers a float32 dot product over the largest block.


@np.errstate(all="ignore")
def find_batch_errors(
    batches: Sequence[Batch],
    layout: ModelLayout,
    clip_norm: float,
    max_weight: float,
    decoder: BatchDecoder | None = None,
) -> dict[int, str]:
    """Return the cause for each invalid batch, by its index in `batches`.

    Most batches have a few blocks, so one NumPy call checks the blocks of all batches.
    """
    decoder = decoder or BatchDecoder(layout)
    min_weight = min(MIN_WEIGHT, max_weight)
    errors: dict[int, str] = {}
    indexes, member_totals, columns = [], [], []
    for index, batch in enumerate(batches):
        try:
            blocks, weights, sums = decoder.decode_sums(batch)
            member_totals.append(_sum_member_weights(batch, min_weight, max_weight))
        except InputError as error:
            errors[index] = str(error)
        else:
            indexes.append(index)
            columns.append((blocks, weights, np.vecdot(sums, sums)))
    if not indexes:
        return errors

    blocks, weights, squared_norms = map(np.concatenate, zip(*columns, strict=True))
    rows = np.arange(len(indexes)).repeat([len(column[0]) for column in columns])  # Of `indexes`, by block.
    total_weights = np.array(member_totals)[rows]
    is_increasing = np.append(True, (blocks[1:] > blocks[:-1]) | (rows[1:] != rows[:-1]))
    # A weighted mean of clipped updates is within clip_norm in each block. By Jensen's inequality the
    # weighted squared norms of all block means also sum to at most total_weight * clip_norm ** 2.
    # A NaN or an infinity fails both comparisons, so the sums are read only once.
    weighted_squares = squared_norms / weights
    limit = clip_norm**2 * _SQUARED_NORM_TOLERANCE
    requirements = {
        "blocks is not strictly increasing": is_increasing,
        f"a block is out of range for block_count={layout.block_count}": blocks < layout.block_count,
        f"a block's weight is below {min_weight} or above the members' total": (
            (weights >= min_weight) & (weights <= total_weights * _WEIGHT_TOLERANCE)
        ),
        f"sums are non-finite or exceed what clip_norm={clip_norm:g} allows": (
            (np.bincount(rows, weighted_squares)[rows] <= total_weights * limit)
            & (weighted_squares / weights <= limit)
        ),
    }
    for cause, is_valid in requirements.items():
        for row in set(rows[~is_valid].tolist()):
            errors.setdefault(indexes[row], cause)
    return errors


def _sum_member_weights(batch: Batch, min_weight: float, max_weight: float) -> float:
    total_weight = 0.0
    for member in batch.members:
        if not min_weight <= member.weight <= max_weight:
            raise InputError(
                f"weight={member.weight} of {member.sensor_id!r} is outside [{min_weight}, {max_weight}]"
            )
        total_weight += member.weight
    return total_weight
