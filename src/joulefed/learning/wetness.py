"""Leaf wetness estimated from readings, and the disease model's features."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from joulefed.learning.blocks import Floats
from joulefed.learning.series import Readings, Times

CHANNEL_NAMES = ("temperature_c", "humidity_percent")
WINDOW_HOURS = 24
WINDOW_S = WINDOW_HOURS * 3600
MIN_SPAN_S = WINDOW_S // 2
WET_HUMIDITY_PERCENT = 90.0
MAX_TEMPERATURE_C = 40.0


class Wetness(NamedTuple):
    """A summary of the windows that readings cover."""

    is_covered: NDArray[np.bool_]  # (m,), one per requested window.
    wet_hours: Floats  # (covered_count,)
    temperature_c: Floats  # (covered_count,): the mean of the wet rows, or of all rows if none is wet.


def compute_wetness(readings: Readings, times_s: Times) -> Wetness:
    """Summarize the WINDOW_S up to each of `times_s`. Rows with a missing channel are skipped."""
    is_complete = ~np.isnan(readings.values[:, 0]) & ~np.isnan(readings.values[:, 1])
    row_times_s = readings.times_s[is_complete]
    temperature_c = readings.values[:, 0][is_complete].clip(0.0, MAX_TEMPERATURE_C)
    is_wet = readings.values[:, 1][is_complete] >= WET_HUMIDITY_PERCENT

    starts = row_times_s.searchsorted(times_s - WINDOW_S, side="right")
    stops = row_times_s.searchsorted(times_s, side="right")
    is_covered = stops > starts
    is_covered[is_covered] = (
        row_times_s[stops[is_covered] - 1] - row_times_s[starts[is_covered]] >= MIN_SPAN_S
    )
    starts, stops = starts[is_covered], stops[is_covered]

    prefix_sums = np.zeros((3, len(row_times_s) + 1))
    prefix_sums[:, 1:] = is_wet, is_wet * temperature_c, temperature_c
    prefix_sums.cumsum(axis=1, out=prefix_sums)
    wet_count, wet_sum_c, sum_c = prefix_sums[:, stops] - prefix_sums[:, starts]
    row_count = stops - starts
    mean_c = np.where(wet_count > 0, wet_sum_c / np.maximum(wet_count, 1), sum_c / row_count)
    return Wetness(is_covered, WINDOW_HOURS * wet_count / row_count, mean_c)


class CosineBasis:
    """Products of cosines over wet hours and temperature. Feature 0 is the constant 1.

    A feature's amplitude falls with its squared frequency, so gradient descent fits smooth terms first.
    """

    def __init__(self, feature_count: int) -> None:
        self.feature_count = feature_count
        frequencies = np.arange(math.isqrt(feature_count - 1) + 1)
        self._angles = np.pi * frequencies
        self._amplitudes = 1 / np.maximum(frequencies[:, None] ** 2 + frequencies**2, 1)

    def compute_features(self, wetness: Wetness) -> Floats:
        """Return float64 (covered_count, feature_count)."""
        wet_terms = np.cos((wetness.wet_hours / WINDOW_HOURS)[:, None] * self._angles)
        temperature_terms = np.cos((wetness.temperature_c / MAX_TEMPERATURE_C)[:, None] * self._angles)
        features: Floats = temperature_terms[:, :, None] * wet_terms[:, None, :] * self._amplitudes
        return features.reshape(-1, self._amplitudes.size)[:, : self.feature_count]
