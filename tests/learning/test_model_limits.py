"""The built-in model over long periods."""

import numpy as np
import pytest

from joulefed.learning.blocks import ModelSlice
from joulefed.learning.labels import randomize_labels
from joulefed.learning.plausibility import screen_readings
from joulefed.learning.series import Observations
from tests.support.gateway_farm import LABEL_KEY, START_S, TRAINER, create_readings


def test_shared_block_converges_on_few_randomized_labels():
    observations = Observations(START_S + 86400 * np.arange(3, 8), np.ones(5, np.float32))
    labels, readings = randomize_labels(observations, "plot", LABEL_KEY, 2.0, (0, 1)), create_readings()
    values, norms = np.zeros((1, 256), np.float32), []
    for _ in range(1000):
        values = TRAINER.train_slice(ModelSlice(np.zeros(1, np.uint32), values), readings, labels).values
        norms.append(np.linalg.norm(values))
    assert norms[999] < 1.5 * norms[499]


@pytest.mark.parametrize("humidity_percent", [97, 99, 100, 105])
@pytest.mark.parametrize(("day_count", "is_usable"), [(13, True), (15, False), (30, False)])
def test_two_weeks_of_one_saturated_value_are_a_fault(humidity_percent, day_count, is_usable):
    readings = create_readings(24 * 30)
    readings.values[-24 * day_count :, 1] = humidity_percent
    assert screen_readings(TRAINER, readings).is_usable == is_usable
