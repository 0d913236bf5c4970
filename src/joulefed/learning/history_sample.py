"""The observations of one job: the newest ones, and a sample of the plot's whole history."""

import math
import zlib

import numpy as np
from numpy.typing import NDArray

from joulefed.learning.series import MAX_OBSERVATION_COUNT, Observations

# Each has the weight of a sampled observation, which stands for many, so more of them make the model forget.
NEWEST_COUNT = 4
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


def choose_sample(
    history_count: int, sensor_id: str, round_id: int, max_count: int = MAX_OBSERVATION_COUNT
) -> NDArray[np.int64]:
    """Return at most `max_count` increasing indexes of a history that is sorted by time.

    Those before the newest are evenly spaced, at an offset that differs by round and sensor.
    """
    if history_count <= max_count:
        return np.arange(history_count)
    older_count, sample_count = history_count - NEWEST_COUNT, max_count - NEWEST_COUNT
    offset = int((round_id + zlib.crc32(sensor_id.encode())) * _GOLDEN_RATIO % 1 * older_count)
    sampled = (offset + np.arange(sample_count) * older_count) // sample_count
    return np.append(sampled, older_count + np.arange(NEWEST_COUNT))


def sample_history(history: Observations, sensor_id: str, round_id: int) -> Observations:
    rows = choose_sample(len(history.times_s), sensor_id, round_id)
    return Observations(history.times_s[rows], history.values[rows])
