"""Percentiles and ranks."""

from collections.abc import Sequence

import numpy as np

from joulefed.planner.types import Indexes


def compute_percentile(values: Sequence[float | None], percent: float) -> float | None:
    """Return the percentile of the values that are not None, with linear interpolation."""
    defined = [value for value in values if value is not None]
    return float(np.percentile(defined, percent)) if defined else None


def count_earlier_duplicates(groups: Indexes) -> Indexes:
    """Return, for each element, the number of earlier elements with the same value."""
    order = np.argsort(groups, kind="stable")
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(order)) - np.searchsorted(groups[order], groups[order])
    return ranks
