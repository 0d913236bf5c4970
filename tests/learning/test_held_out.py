import numpy as np
import pytest

from joulefed.learning.held_out import DAY_S, compute_validation_losses, find_held_out_rows
from joulefed.protocol.training import MAX_VALIDATION_LOSS


@pytest.mark.parametrize("interval_days", [1, 5, 7])
def test_a_fifth_of_the_days_is_held_out_on_any_schedule(interval_days):
    times_s = DAY_S * interval_days * np.arange(2000)
    assert find_held_out_rows("farm", times_s).mean() == pytest.approx(0.2, abs=0.03)


def test_held_out_days_are_whole_stable_and_differ_between_farms():
    times_s = 3600 * np.arange(24 * 100)
    is_held_out = find_held_out_rows("farm", times_s)
    assert set(is_held_out.reshape(-1, 24).mean(axis=1)) == {0, 1}
    assert find_held_out_rows("farm", times_s[:1000]).tolist() == is_held_out[:1000].tolist()
    assert find_held_out_rows("other", times_s).tolist() != is_held_out.tolist()


@pytest.mark.parametrize("day_count", [0, 1, 4])
def test_first_days_of_a_plot_always_train(day_count):
    assert not any(
        find_held_out_rows("farm", DAY_S * (day + np.arange(day_count))).any() for day in range(10)
    )


def test_loss_is_bounded_and_zero_for_exact_predictions_of_true_labels():
    labels = np.float32([-3, 12, 20])
    predictions = {0: labels.astype(float), 1: labels + 1.0, 2: np.full(3, -1e300), 3: np.full(3, np.nan)}
    losses = compute_validation_losses(predictions, labels, (-50, 50))
    assert losses[0] == pytest.approx(0, abs=1e-6)
    assert losses[0] < losses[1] < losses[2] < losses[3] <= MAX_VALIDATION_LOSS
