"""Open limits of the built-in model."""

import numpy as np
import pytest

from joulefed.learning.blocks import ModelSlice
from joulefed.learning.labels import randomize_labels
from joulefed.learning.plausibility import screen_readings
from joulefed.learning.series import Observations
from tests.support.gateway_farm import LABEL_KEY, START_S, TRAINER, create_readings


@pytest.mark.xfail(strict=True, reason="journal/bug-shared-block-drifts-on-few-labels.md")
def test_shared_block_converges_on_few_randomized_labels():
    observations = Observations(START_S + 86400 * np.arange(3, 8), np.ones(5, np.float32))
    labels, readings = randomize_labels(observations, "plot", LABEL_KEY, 2.0, (0, 1)), create_readings()
    values, norms = np.zeros((1, 256), np.float32), []
    for _ in range(1000):
        values = TRAINER.train_slice(ModelSlice(np.zeros(1, np.uint32), values), readings, labels).values
        norms.append(np.linalg.norm(values))
    assert norms[999] < 1.5 * norms[499]


@pytest.mark.xfail(strict=True, reason="journal/bug-saturated-hygrometer-is-not-found.md")
def test_month_of_one_saturated_value_is_a_fault():
    readings = create_readings(24 * 30)
    readings.values[:, 1] = 99
    assert not screen_readings(TRAINER, readings).is_usable
