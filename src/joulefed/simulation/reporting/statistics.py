"""Percentiles and ranks."""

from collections.abc import Sequence

import numpy as np

from joulefed.planner.arrays import find_group_starts
from joulefed.planner.types import Floats, Indexes


def compute_percentile(values: Sequence[float | None], percent: float) -> float | None:
    """Return the percentile of the values that are not None, with linear interpolation."""
    defined = [value for value in values if value is not None]
    return float(np.percentile(defined, percent)) if defined else None


def order_integers(values: Indexes | Floats) -> Indexes:
    """Return the stable order of non-negative integers. NumPy sorts those of 16 bits in linear time."""
    return values.astype(np.min_scalar_type(int(values.max(initial=0)))).argsort(kind="stable")


def count_earlier_duplicates(groups: Indexes) -> Indexes:
    """Return, for each element, the number of earlier elements with the same value."""
    order = order_integers(groups)
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(order)) - find_group_starts(groups[order])
    return ranks
