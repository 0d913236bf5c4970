import numpy as np
import pytest

from joulefed.learning.farm_weights import compute_farm_scales


@pytest.mark.parametrize("update_counts", [[7], [90, 5, 5], [30, 30, 30, 10]])
def test_equal_weights_are_never_scaled(update_counts):
    counts = np.array(update_counts, float)
    assert compute_farm_scales(32 * counts, counts, 1 / 3).tolist() == [1.0] * len(counts)


@pytest.mark.parametrize("seed", range(20))
def test_only_farms_at_their_limit_are_scaled_and_none_exceeds_it(seed):
    random = np.random.default_rng(seed)
    counts = random.integers(1, 60, random.integers(1, 9)).astype(float)
    weights = counts * 10 ** random.uniform(-6, 3, len(counts))
    scales = compute_farm_scales(weights, counts, 1 / 3)
    usage = scales * weights / (scales @ weights) / np.maximum(counts / counts.sum(), 1 / 3)
    assert usage.max() < 1 + 1e-6
    assert scales.max() == 1
    np.testing.assert_allclose(usage[scales < 1], 1)
