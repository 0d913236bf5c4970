"""The fleet's real job costs, from the readings of consecutive rounds."""

import numpy as np
import pytest

from joulefed.archive.export import SAMPLED_ROUND_COUNT, RoundSample, estimate_cost_scale
from joulefed.planner.ledger.batteries import TREND_WINDOW_S

SENSOR_COUNT, PERIOD_S = 200, 900.0


def build_samples(cost_scale, estimated_j, gauge_noise_j, round_count):
    """Sensors with a larger harvest get more jobs. A fifth of the jobs stop at a tenth of their cost."""
    random, samples = np.random.default_rng(1), []
    harvest_j, (stored_j, job_sums_j) = random.uniform(0, 1, SENSOR_COUNT), np.zeros((2, SENSOR_COUNT))
    for index in range(round_count):
        job_j = estimated_j * (random.random(SENSOR_COUNT) < harvest_j)
        is_lost = (job_j > 0) & (random.random(SENSOR_COUNT) < 0.2)
        times_s, reading_j = np.full(SENSOR_COUNT, index * PERIOD_S), random.normal(stored_j, gauge_noise_j)
        samples.append(
            RoundSample(np.zeros(5), times_s, reading_j, job_sums_j, np.where(is_lost, np.nan, 0.1))
        )
        stored_j = stored_j + harvest_j - cost_scale * job_j * np.where(is_lost, 0.1, 1) - 0.01 * (job_j > 0)
        job_sums_j = job_sums_j * np.exp(-PERIOD_S / TREND_WINDOW_S) + job_j
    return samples


@pytest.mark.parametrize(
    ("cost_scale", "estimated_j", "gauge_noise_j", "round_count", "expected"),
    [
        pytest.param(1.15, 1.0, 0.1, SAMPLED_ROUND_COUNT, 1.15, id="small excess"),
        pytest.param(0.7, 1.0, 0.1, SAMPLED_ROUND_COUNT, 0.7, id="overstated profile"),
        pytest.param(1.15, 0.2, 3.0, SAMPLED_ROUND_COUNT, 1.0, id="noisy gauges"),
        pytest.param(1.0, 0.0004, 0.0, SAMPLED_ROUND_COUNT, 1.0, id="jobs cheaper than their messages"),
        pytest.param(1.15, 1.0, 0.1, 1, 1.0, id="one round"),
    ],
)
def test_cost_scale_is_measured_only_above_the_noise(
    cost_scale, estimated_j, gauge_noise_j, round_count, expected
):
    samples = build_samples(cost_scale, estimated_j, gauge_noise_j, round_count)
    assert estimate_cost_scale(samples) == pytest.approx(expected, abs=0.03)
