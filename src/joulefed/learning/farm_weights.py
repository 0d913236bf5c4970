"""Bounds each farm's share of the weight in a version."""

import numpy as np

from joulefed.learning.blocks import Floats


def compute_farm_scales(weights: Floats, update_counts: Floats, max_fraction: float) -> Floats:
    """Return the largest factors, at most 1, on the farms' total `weights` that keep each within its limit.

    A farm's limit is `max_fraction` of the scaled total, or its fraction of the updates if that is more.
    """
    limits = np.maximum(update_counts / update_counts.sum(), max_fraction)
    is_limited, total_weight = np.zeros(len(weights), bool), weights.sum()
    # Limiting one farm lowers the total, which can put another above its limit. The farm with the lowest
    # mean weight never is.
    while (is_above := ~is_limited & (weights > limits * total_weight * (1 + 1e-9))).any():
        is_limited |= is_above
        total_weight = weights[~is_limited].sum() / (1 - limits[is_limited].sum())
    return np.where(is_limited, limits * total_weight / weights, 1.0)
