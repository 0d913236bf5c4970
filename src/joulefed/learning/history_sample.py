"""The observations of one job: the newest ones, and a sample of the plot's whole history."""

import math
import zlib

import numpy as np

from joulefed.learning.series import MAX_OBSERVATION_COUNT, Observations

# Each has the weight of a sampled observation, which stands for many, so more of them make the model forget.
NEWEST_COUNT = 4
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


def sample_history(history: Observations, sensor_id: str, round_id: int) -> Observations:
    """Return at most MAX_OBSERVATION_COUNT of `history`, which is sorted by time.

    The sample is evenly spaced, at an offset that differs by round and sensor. It does not depend on a value.
    """
    if len(history.times_s) <= MAX_OBSERVATION_COUNT:
        return history
    older_count, sample_count = len(history.times_s) - NEWEST_COUNT, MAX_OBSERVATION_COUNT - NEWEST_COUNT
    offset = int((round_id + zlib.crc32(sensor_id.encode())) * _GOLDEN_RATIO % 1 * older_count)
    sampled = (offset + np.arange(sample_count) * older_count) // sample_count
    rows = np.append(sampled, older_count + np.arange(NEWEST_COUNT))
    return Observations(history.times_s[rows], history.values[rows])
