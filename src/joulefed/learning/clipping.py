"""The bounds that a gateway applies to each update, by the kind of each tensor."""

import math
from typing import NamedTuple

import numpy as np

from joulefed.errors import InputError
from joulefed.learning.aggregation import Update, clip_update
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.tensors import MAX_COUNTER_CHANGE, MAX_STATISTIC_CHANGE, TensorTable
from joulefed.protocol.tensors import STATISTIC_KINDS, TensorKind


class BoundedUpdate(NamedTuple):
    update: Update  # Its statistics are in their units.
    gradient_norm: float  # Before clipping.


def bound_update(
    update: Update, base: ModelSlice | None, table: TensorTable, clip_norm: float, max_weight: float
) -> BoundedUpdate:
    """Clip the gradients to `clip_norm`, limit each statistic and counter, and discard changes of constants.

    `base` is the slice that the job started from, which only a table with statistics needs.
    Raises InputError as `clip_update` does.
    """
    if not table.has_buffers:
        return BoundedUpdate(clip_update(update, clip_norm, max_weight), _measure_norm(update))
    gradients = update.delta.copy()
    flat_gradients = gradients.reshape(-1)
    flat_gradients[table.find_indexes(update.blocks, TensorKind.CONSTANT)] = 0
    statistic_indexes = table.find_indexes(update.blocks, *STATISTIC_KINDS)
    counter_indexes = table.find_indexes(update.blocks, TensorKind.COUNTER)
    statistics = flat_gradients[statistic_indexes].astype(np.float64)
    counters = flat_gradients[counter_indexes]
    if not (np.isfinite(statistics).all() and np.isfinite(counters).all()):
        raise InputError("update contains a non-finite running statistic or counter")
    if table.has_statistics:
        assert base is not None
        statistics /= table.compute_units(base)
    flat_gradients[statistic_indexes] = 0
    flat_gradients[counter_indexes] = 0
    gradient_update = update._replace(delta=gradients)
    gradient_norm = _measure_norm(gradient_update)
    clipped = clip_update(gradient_update, clip_norm, max_weight)
    clipped.delta.put(statistic_indexes, statistics.clip(-MAX_STATISTIC_CHANGE, MAX_STATISTIC_CHANGE))
    clipped.delta.put(counter_indexes, counters.clip(-MAX_COUNTER_CHANGE, MAX_COUNTER_CHANGE))
    return BoundedUpdate(clipped, gradient_norm)


def find_largest_gradient(update: Update, table: TensorTable) -> str:
    """Return the name of the gradient tensor with the largest norm in `update`, or "" without names."""
    values = table.expand_slice(ModelSlice(update.blocks, update.delta), 0.0)
    norms = {
        tensor.name: float(np.linalg.norm(values[start:end].astype(np.float64)))
        for tensor, start, end in table.spans
        if tensor.kind is TensorKind.GRADIENT
    }
    return max(norms, key=norms.__getitem__, default="")


def _measure_norm(update: Update) -> float:
    with np.errstate(over="ignore", invalid="ignore"):
        return math.sqrt(np.vecdot(update.delta, update.delta).sum(dtype=np.float64))
