import math

import numpy as np
import pytest

from joulefed.learning.labels import (
    MIN_LABEL_EPSILON,
    compute_bit_losses,
    compute_label_tag,
    decode_label_bits,
    evaluate_risks,
    randomize_labels,
)
from joulefed.learning.series import Observations

COUNT = 8000
KEY = bytes(range(32))


def randomize(value, epsilon=2.0, plot_id="plot", key=KEY, value_range=(0, 1)):
    observations = Observations(86400 * np.arange(COUNT), np.full(COUNT, value, np.float32))
    return randomize_labels(observations, plot_id, key, epsilon, value_range).values.astype(float)


@pytest.mark.parametrize("epsilon", [MIN_LABEL_EPSILON, 1.0, 2.0, 4.0])
def test_flip_rate_is_that_of_randomized_response(epsilon):
    expected = 1 / (1 + math.exp(epsilon))
    tolerance = 4 * math.sqrt(expected * (1 - expected) / COUNT)
    assert (randomize(0, epsilon) > 0.5).mean() == pytest.approx(expected, abs=tolerance)


@pytest.mark.parametrize(("value", "value_range"), [(0, (0, 1)), (0.3, (0, 1)), (1, (0, 1)), (-4, (-10, 20))])
def test_labels_are_unbiased_and_take_only_two_values(value, value_range):
    labels = randomize(value, value_range=value_range)
    assert labels.mean() == pytest.approx(value, abs=4 * labels.std() / math.sqrt(COUNT))
    assert set(labels) == set(randomize(value_range[0], value_range=value_range))


def test_label_tag_changes_with_a_label_and_cannot_be_computed_without_the_key():
    histories = [{"plot": Observations(np.array([0]), np.array([value], np.float32))} for value in (0, 1)]
    tags = [compute_label_tag(history, key) for history in histories for key in (KEY, KEY, bytes(32))]
    assert tags[0] == tags[1]
    assert len(set(tags)) == 4


def test_corrected_value_does_not_reveal_its_direction():
    assert (randomize(0) != randomize(1)).all()


@pytest.mark.parametrize("changes", [{"plot_id": "other"}, {"key": bytes(32)}])
def test_flips_of_another_plot_or_key_are_independent(changes):
    assert abs(np.corrcoef(randomize(0), randomize(0, **changes))[0, 1]) < 4 / math.sqrt(COUNT)


def test_label_of_a_lower_epsilon_adds_nothing_to_that_of_a_higher_one():
    is_flipped, is_flipped_at_lower = randomize(0, 2.0) > 0.5, randomize(0, 0.5) > 0.5
    is_changed = is_flipped != is_flipped_at_lower
    assert is_flipped[is_changed].mean() == pytest.approx(is_flipped[~is_changed].mean(), abs=0.025)


def test_infinite_epsilon_keeps_only_its_own_label():
    labels = randomize(0.25, np.resize([math.inf, 2.0], COUNT))
    assert set(labels[::2]) == {0.25}
    assert (labels[1::2] == randomize(0.25)[1::2]).all()


def test_draws_are_those_of_every_earlier_release():
    assert np.flatnonzero(randomize(0) > 0.5)[:8].tolist() == [18, 41, 56, 68, 73, 74, 85, 88]


@pytest.mark.parametrize("epsilon", [MIN_LABEL_EPSILON, 2.0, 8.0])
@pytest.mark.parametrize("value_range", [(0, 1), (-10, 20)])
def test_labels_decode_to_their_bits_and_flip_probability(epsilon, value_range):
    labels = randomize(value_range[1], epsilon, value_range=value_range)
    bits, flip_probabilities = decode_label_bits(labels.astype(np.float32), value_range)
    assert bits.tolist() == (labels > value_range[1]).tolist()
    assert flip_probabilities == pytest.approx(1 / (1 + math.exp(epsilon)), rel=1e-3)


def test_evaluation_leaves_out_labels_without_a_risk():
    evaluation = evaluate_risks(np.array([0.25, math.nan, 0.5]), np.float32([1, 1, 0]))
    assert evaluation == pytest.approx((math.log(8), 2))


def test_true_labels_decode_to_fractions_without_flips():
    bits, flip_probabilities = decode_label_bits(np.float32([-10, 5, 20]), (-10, 20))
    assert (bits.tolist(), flip_probabilities.tolist()) == ([0, 0.5, 1], [0, 0, 0])


@pytest.mark.parametrize("epsilon", [1.0, 2.0, math.inf])
def test_bit_loss_is_bounded_and_lowest_at_the_true_risk(epsilon):
    labels = decode_label_bits(randomize(0.3, epsilon).astype(np.float32))
    risks = [-5, 0, 0.1, 0.3, 0.5, 1, math.inf]
    losses = np.array([compute_bit_losses(np.full(COUNT, risk), labels) for risk in risks])
    assert risks[losses.mean(axis=1).argmin()] == 0.3
    assert 0 <= losses.min() <= losses.max() <= 4.61
