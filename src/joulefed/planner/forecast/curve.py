"""Curves of the expected number of updates by each time of a grid that all partitions share."""

import numpy as np

from joulefed.planner.types import Floats, Indexes

GRID_POINT_COUNT = 768
GRID_SCALE_S = 2.0  # Steps are proportional to the elapsed time plus this: 0.7% at a 600 s deadline.
POINT_DTYPE = np.dtype([("index", "<u2"), ("count", "<f4")])
# An encoded curve has these points, and those at the given offsets from the sender's target.
COARSE_INDEXES = np.linspace(0, GRID_POINT_COUNT - 1, 32).astype(np.int64)
FINE_OFFSETS = np.array([sign * step for step in (0, 1, 2, 3, 4, 6, 8, 11, 15, 20, 27) for sign in (-1, 1)])


class TimeGrid:
    def __init__(self, opened_at_s: float, limit_at_s: float) -> None:
        self._opened_at_s = opened_at_s
        self._step = np.log1p((limit_at_s - opened_at_s) / GRID_SCALE_S) / (GRID_POINT_COUNT - 1) + 1e-300
        self.times_s: Floats = opened_at_s + GRID_SCALE_S * np.expm1(self._step * np.arange(GRID_POINT_COUNT))

    def find_indexes(self, times_s: Floats) -> Indexes:
        """Return the first grid point at or after each time; GRID_POINT_COUNT if there is none."""
        steps = np.log(1 + np.maximum(times_s - self._opened_at_s, 0) / GRID_SCALE_S) / self._step
        indexes: Indexes = np.minimum(np.ceil(steps), GRID_POINT_COUNT).astype(np.int64)
        return indexes


def accumulate_curve(indexes: Indexes, weights: Floats) -> Floats:
    """Return, for each grid point, the sum of the `weights` whose index is at most that point's."""
    return np.bincount(indexes, weights, GRID_POINT_COUNT + 1)[:-1].cumsum(dtype=np.float64)


def encode_curve(curve: Floats, target_index: int) -> bytes:
    indexes = np.union1d(COARSE_INDEXES, np.clip(target_index + FINE_OFFSETS, 0, GRID_POINT_COUNT - 1))
    points = np.empty(len(indexes), POINT_DTYPE)
    points["index"], points["count"] = indexes, curve[indexes]
    return points.tobytes()


def decode_curve(data: bytes) -> Floats:
    points = np.frombuffer(data, POINT_DTYPE)
    curve: Floats = np.interp(np.arange(GRID_POINT_COUNT), points["index"], points["count"])
    return curve
