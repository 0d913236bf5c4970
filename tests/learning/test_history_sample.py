import numpy as np
import pytest

from joulefed.learning.history_sample import NEWEST_COUNT, sample_history
from joulefed.learning.series import MAX_OBSERVATION_COUNT, Observations


@pytest.mark.parametrize("history_count", [5, 32, 33, 100, 500])
def test_jobs_get_the_newest_observations_and_each_older_one_equally_often(history_count):
    history = Observations(np.arange(history_count), np.arange(history_count, dtype=np.float32))
    samples = [sample_history(history, "sensor", round_id) for round_id in range(500)]
    for times_s, values in samples:
        assert len(times_s) == min(history_count, MAX_OBSERVATION_COUNT)
        assert (np.diff(times_s) > 0).all() and (times_s == values).all()
    use_counts = np.bincount(np.concatenate([sample.times_s for sample in samples]))
    assert use_counts[-NEWEST_COUNT:].tolist() == [500] * NEWEST_COUNT
    assert np.ptp(use_counts[:-NEWEST_COUNT]) <= 6
