import math

import numpy as np
import pytest

from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.series import Observations


def sum_scores(directory, label, logit, count=16):
    """Score `count` equal labels with a constant logit, and return the mean and its standard error."""
    loss = math.log1p(math.exp(logit)) - label * logit
    with FarmStore(directory) as store:
        observations = Observations(np.arange(count), np.full(count, label, np.float32))
        labels = store.scores.record_new_labels({"plot": observations})
        store.scores.add_losses([(item, loss, math.log(2)) for item in labels], 1000.0)
        sums = store.scores.sum_losses((0.0, 1.0)).week
    mean = sums.loss_sum / count
    return mean, math.sqrt(max(sums.squared_loss_sum / count - mean**2, 0) / count)


@pytest.mark.parametrize("logit", [-0.5, -1.0, -2.0, -3.0])
def test_standard_error_covers_the_true_loss_if_no_label_was_flipped(tmp_path, logit):
    mean, standard_error = sum_scores(tmp_path, 0.5 - 0.5 / math.tanh(1.0), logit)
    assert standard_error < math.log1p(math.exp(logit)) - mean < 3 * standard_error


def test_true_labels_get_no_added_variance(tmp_path):
    assert sum_scores(tmp_path, 0.0, -2.0)[1] == pytest.approx(0, abs=1e-6)
