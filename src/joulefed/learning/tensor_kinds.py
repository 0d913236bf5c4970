"""Inference of a tensor's kind from what a saved state dictionary shows: its name, dtype and values.

A floating-point buffer with an unknown name looks like a parameter, and is a gradient. If it is constant, its
update is zero, which every coding and the privacy noise preserve.
"""

import re
from collections.abc import Collection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from joulefed.protocol.tensors import TensorKind

_RUNNING = r"(?:\w+_)?(?:running|moving|ema)_"
# Each is matched against the part of a name after its last dot or slash.
_KINDS_BY_PATTERN = {
    r"num_batches_tracked": TensorKind.COUNTER,
    rf"{_RUNNING}mean(?::0)?": TensorKind.MEAN,
    rf"{_RUNNING}(?:var|variance|std)(?::0)?|var|variance": TensorKind.VARIANCE,
    rf"{_RUNNING}\w+|min_val|max_val|_u|_v": TensorKind.STATISTIC,
    r"count|counter|steps?|\w+_count|num_\w+": TensorKind.COUNTER,
}


def infer_kind_from_name(name: str, all_names: Collection[str]) -> TensorKind:
    suffix = re.split(r"[./]", name)[-1]
    for pattern, kind in _KINDS_BY_PATTERN.items():
        if re.fullmatch(pattern, suffix):
            return kind
    # `spectral_norm` has the buffers `weight_u` and `weight_v`. In `weight_norm`, `weight_v` is a parameter.
    if name.endswith(("_u", "_v")) and f"{name[:-2]}_orig" in all_names:
        return TensorKind.STATISTIC
    return TensorKind.GRADIENT


def infer_kind(name: str, array: NDArray[Any], all_names: Collection[str]) -> TensorKind:
    if array.dtype.kind != "f":
        return TensorKind.COUNTER if array.size == 1 or not array.any() else TensorKind.CONSTANT
    if is_additive_mask(array) or (name.endswith("mask") and np.array_equal(np.unique(array), (0, 1))):
        return TensorKind.CONSTANT
    kind = infer_kind_from_name(name, all_names)
    if kind is TensorKind.VARIANCE and (array < 0).any():
        return kind if "running" in name else TensorKind.GRADIENT
    if kind is TensorKind.COUNTER and array.any() and not name.endswith("num_batches_tracked"):
        return TensorKind.STATISTIC  # It may be a parameter, which whole steps would freeze.
    return kind


def is_additive_mask(array: NDArray[Any]) -> bool:
    """Return whether `array` has infinities and otherwise only zeros, as an attention mask has."""
    is_infinite = np.isinf(array)
    return bool(is_infinite.any() and (is_infinite | (array == 0)).all())


def get_variance_names(mean_name: str) -> tuple[str, ...]:
    """Return the possible names of the variance that accompanies the running mean `mean_name`."""
    prefix, _, suffix = mean_name.rpartition("mean")
    return f"{prefix}var{suffix}", f"{prefix}variance{suffix}"
