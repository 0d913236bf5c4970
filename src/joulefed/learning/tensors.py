"""The tensor table: which of a model's values are gradients, running statistics, counters or constants.

A statistic's scale is that of its layer's activations, which can be 0.001 or 1,000. So its update is divided
by a *unit* that the base version gives. Updates, batches and sums are all in these units, in which one bound
and one noise level fit every layer. Only the leader converts back.
"""

import math
from collections.abc import Iterable
from functools import cached_property, lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from joulefed.learning.blocks import Blocks, Floats, ModelSlice, Values
from joulefed.learning.tensor_kinds import get_variance_names, infer_kind_from_name
from joulefed.protocol.models import MAX_MODEL_COUNT
from joulefed.protocol.settings import ModelLayout, ModelSettings
from joulefed.protocol.tensors import STATISTIC_KINDS, Tensor, TensorKind

UNNAMED_SEGMENT_LENGTH = 2**14  # Stands for the tensors of a model that is one array.
MAX_STATISTIC_CHANGE = 2.0  # Per value and update, in units.
MAX_COUNTER_CHANGE = 2.0**16
VARIANCE_EPSILON = 1e-5  # PyTorch's default, so that a variance of 0 has a unit.
MAX_VARIANCE_DECREASE = 0.875  # Per version, as a fraction. The rest exceeds the error of any coding.
MIN_DECREASED_VARIANCE = 1e-20  # Far above the subnormal numbers, whose relative error is unbounded.

Indexes = NDArray[np.intp]
Mask = NDArray[np.bool_]
_KIND_CODES = {kind: code for code, kind in enumerate(TensorKind)}


class Span(NamedTuple):
    """The indexes of a tensor in the flattened model."""

    tensor: Tensor
    start: int
    end: int


class TensorTable:
    """`tensors` are in the model's order. Without any, every value is a gradient."""

    def __init__(self, layout: ModelLayout, tensors: tuple[Tensor, ...] = ()) -> None:
        self.layout = layout
        self.tensors = tensors
        self.value_count = layout.block_count * layout.block_size
        self.spans: list[Span] = []  # They cover the model, and none is empty.
        start = 0
        for tensor in tensors:
            end = start + math.prod(tensor.shape)
            if end > start:
                self.spans.append(Span(tensor, start, end))
            start = end
        if start < self.value_count:
            kind = TensorKind.CONSTANT if tensors else TensorKind.GRADIENT
            self.spans.append(Span(Tensor("", (self.value_count - start,), kind), start, self.value_count))
        self.has_buffers = any(tensor.kind is not TensorKind.GRADIENT for tensor in tensors)
        self.has_statistics = any(tensor.kind in STATISTIC_KINDS for tensor in tensors)
        self.has_absolute_statistics = any(tensor.is_absolute for tensor in tensors)
        self._indexes: dict[tuple[TensorKind, ...], Indexes] = {}

    @cached_property
    def _kind_codes(self) -> NDArray[np.uint8]:
        codes = np.array([_KIND_CODES[span.tensor.kind] for span in self.spans], np.uint8)
        lengths = [span.end - span.start for span in self.spans]
        return codes.repeat(lengths).reshape(self.layout.block_count, self.layout.block_size)

    def get_mask(self, blocks: Blocks, *kinds: TensorKind) -> Mask:
        """Return bool (k, block_size): the values of `blocks` that have one of `kinds`."""
        codes = self._kind_codes[blocks]
        mask = np.zeros(codes.shape, np.bool_)
        for kind in kinds:
            mask |= codes == _KIND_CODES[kind]
        return mask

    def find_indexes(self, blocks: Blocks, *kinds: TensorKind) -> Indexes:
        """Return the indexes of `get_mask` in the flattened values of `blocks`. Do not modify them."""
        if len(blocks) != self.layout.block_count:
            return np.flatnonzero(self.get_mask(blocks, *kinds))
        if kinds not in self._indexes:
            self._indexes[kinds] = np.flatnonzero(self.get_mask(self.all_blocks, *kinds))
        return self._indexes[kinds]

    @cached_property
    def all_blocks(self) -> Blocks:
        return np.arange(self.layout.block_count, dtype=np.uint32)

    def list_segment_lengths(self, start: int, end: int) -> list[int]:
        """Divide the flattened model from `start` to `end` into the parts that get a scale of their own."""
        starts: Iterable[int] = range(0, end, UNNAMED_SEGMENT_LENGTH)
        if self.tensors:
            starts = (span.start for span in self.spans)
        boundaries = [start, *(index for index in starts if start < index < end), end]
        return [following - index for index, following in pairwise(boundaries)]

    def find_changed_names(self, change: ModelSlice) -> frozenset[str]:
        """Return the names of the tensors that have a nonzero value in `change`."""
        flat_values = self.expand_slice(change, 0.0)
        return frozenset(tensor.name for tensor, start, end in self.spans if flat_values[start:end].any())

    def get_named_mask(self, blocks: Blocks, names: frozenset[str]) -> Mask:
        """Return bool (k, block_size): the values of `blocks` that belong to a tensor in `names`."""
        is_named = np.array([span.tensor.name in names for span in self.spans])
        mask = is_named.repeat([span.end - span.start for span in self.spans])
        return mask.reshape(self.layout.block_count, -1)[blocks]

    def expand_slice(self, model_slice: ModelSlice, fill_value: float) -> Values:
        """Return the flattened model, with `fill_value` outside `model_slice`. It may be a view."""
        if len(model_slice.blocks) == self.layout.block_count:
            return model_slice.values.ravel()
        values = np.full((self.layout.block_count, self.layout.block_size), fill_value, np.float32)
        values[model_slice.blocks] = model_slice.values
        return values.ravel()

    def compute_units(self, base: ModelSlice) -> Floats:
        """Return the unit of each statistic of `base`, in the order of `find_indexes`.

        A mean whose variance is outside the slice has an infinite unit, so that its update is 0.
        """
        values = self.expand_slice(base, math.inf)
        variances = {
            tensor.name: np.abs(values[start:end], dtype=np.float64) + VARIANCE_EPSILON
            for tensor, start, end in self.spans
            if tensor.kind is TensorKind.VARIANCE
        }
        units = []
        for tensor, start, end in self.spans:
            if tensor.kind not in STATISTIC_KINDS:
                continue
            unit = np.maximum(np.abs(values[start:end], dtype=np.float64), 1.0)
            if tensor.is_absolute:
                unit = np.ones(end - start)
            elif tensor.kind is TensorKind.VARIANCE:
                unit = variances[tensor.name]
            elif tensor.kind is TensorKind.MEAN:
                for name in get_variance_names(tensor.name):
                    if len(variances.get(name, ())) == len(unit):
                        unit = np.sqrt(variances[name])
            units.append(unit)
        model_blocks = self.find_indexes(self.all_blocks, *STATISTIC_KINDS) // self.layout.block_size
        return np.concatenate(units)[np.isin(model_blocks, base.blocks)]

    def convert_mean(self, mean: Floats, base: Values | None) -> None:
        """Turn a round's `mean` update into its change to the model, in place. Statistics need `base`."""
        flat_mean = mean.reshape(-1)
        flat_mean[self.find_indexes(self.all_blocks, TensorKind.CONSTANT)] = 0
        counters = self.find_indexes(self.all_blocks, TensorKind.COUNTER)
        flat_mean[counters] = np.rint(flat_mean[counters])
        if not self.has_statistics:
            return
        assert base is not None
        statistics = self.find_indexes(self.all_blocks, *STATISTIC_KINDS)
        flat_mean[statistics] *= self.compute_units(ModelSlice(self.all_blocks, base))
        variances = self.find_indexes(self.all_blocks, TensorKind.VARIANCE)
        base_variances = base.ravel()[variances].astype(np.float64)
        # This also repairs a negative variance that an earlier release published.
        min_changes = (1 - MAX_VARIANCE_DECREASE) * np.abs(base_variances) - base_variances
        min_changes[(base_variances >= 0) & (base_variances < MIN_DECREASED_VARIANCE)] = 0
        flat_mean[variances] = np.maximum(flat_mean[variances], min_changes)


@lru_cache(maxsize=2 * MAX_MODEL_COUNT)
def get_table(layout: ModelLayout, tensors: tuple[Tensor, ...] = ()) -> TensorTable:
    """Return the table that a process shares among its gateways or partitions."""
    return TensorTable(layout, tensors)


def get_model_table(model: ModelSettings) -> TensorTable:
    """Return the table of the settings that the coordinator recorded with version 0."""
    kinds = None if model.tensor_kinds is None else tuple(model.tensor_kinds.items())
    return _build_model_table(model.layout, tuple((model.tensor_shapes or {}).items()), kinds)


@lru_cache(maxsize=2 * MAX_MODEL_COUNT)
def _build_model_table(
    layout: ModelLayout,
    shapes: tuple[tuple[str, tuple[int, ...]], ...],
    kinds: tuple[tuple[str, TensorKind], ...] | None,
) -> TensorTable:
    """A cluster created before release 0.5.0 has recorded no `kinds`."""
    names = dict(shapes).keys()
    recorded_kinds = dict(kinds or ())
    tensors = []
    for name, shape in sorted(shapes):
        if kinds is None:
            kind = infer_kind_from_name(name, names)
            tensors.append(Tensor(name, shape, kind, is_absolute=kind in STATISTIC_KINDS))
        else:
            tensors.append(Tensor(name, shape, recorded_kinds.get(name, TensorKind.GRADIENT)))
    return get_table(layout, tuple(tensors))
