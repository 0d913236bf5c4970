"""The checker decodes the product's dithered arrays, and accepts a step only for the exact average."""

import numpy as np
import pytest

from joulefed.learning import dithering
from joulefed.learning.steps import STEP_SPACING_RATIO
from tests.faults.checker.dithering import decode_dithered, is_dithered_step

LENGTHS = [2**14] * 4


@pytest.fixture
def updates():
    return np.random.default_rng(0).standard_t(3, (100, sum(LENGTHS)))


def encode_step(average):
    return dithering.encode_dithered(average.astype(np.float32), LENGTHS, STEP_SPACING_RATIO, b"step 1")


def test_decoders_agree_on_an_array_with_escapes(updates):
    data = encode_step(updates[0])
    expected = dithering.decode_dithered(data, sum(LENGTHS))
    assert len(expected.escape_indexes) > 0
    assert decode_dithered(data, sum(LENGTHS)).tobytes() == expected.to_values().tobytes()


def test_step_with_a_missing_or_repeated_update_is_reported(updates):
    def is_accepted(rows):
        step = decode_dithered(encode_step(updates[rows].mean(axis=0)), sum(LENGTHS))
        return is_dithered_step(step, updates.mean(axis=0))

    rows = list(range(len(updates)))
    assert is_accepted(rows)
    assert not is_accepted(rows[1:])
    assert not is_accepted([0, *rows])
