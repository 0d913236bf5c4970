import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from joulefed.errors import InputError
from joulefed.learning.aggregation import (
    Accumulator,
    Update,
    build_batch,
    clip_update,
)
from joulefed.learning.block_sums import decode_block_sums
from joulefed.learning.validation import find_batch_errors
from joulefed.protocol.messages import Member
from joulefed.protocol.settings import MAX_PARAMETER_COUNT, ModelLayout, ModelSettings, RoundSettings

LAYOUT = ModelLayout(block_count=6, block_size=2)
MODEL = ModelSettings(parameter_count=12, block_size=2)
SETTINGS = RoundSettings(quorum=1)


def create_update(blocks, delta, weight=1.0):
    return Update(np.array(blocks, np.uint32), np.array(delta, np.float32), weight)


def encode_array(values, dtype):
    return np.array(values, dtype).tobytes()


@st.composite
def draw_update(draw):
    blocks = sorted(draw(st.sets(st.integers(0, LAYOUT.block_count - 1), min_size=1)))
    value = st.floats(width=32, allow_nan=False, allow_infinity=False)
    return create_update(blocks, [(draw(value), draw(value)) for _ in blocks], draw(st.floats(1e-6, 1e9)))


@settings(derandomize=True, deadline=None)
@given(st.lists(st.lists(draw_update(), min_size=1, max_size=4), min_size=1, max_size=3))
def test_clipped_batches_are_accepted_and_yield_the_weighted_mean(groups):
    groups = [[clip_update(update, 10.0, 1000.0) for update in group] for group in groups]
    total = Accumulator(LAYOUT)
    for group in groups:
        batch = build_batch(1, 0, {f"s{index}": update for index, update in enumerate(group)})
        assert not find_batch_errors([batch], MODEL, SETTINGS)
        partition = Accumulator(LAYOUT)
        partition.add_sums(decode_block_sums(batch, LAYOUT))
        total.merge(partition)

    base = np.arange(12, dtype=np.float32).reshape(6, 2)
    version = total.compute_version(base)
    updates = [update for group in groups for update in group]
    for block in range(LAYOUT.block_count):
        members = [update for update in updates if block in update.blocks]
        deltas = [update.delta[list(update.blocks).index(block)] for update in members]
        mean = np.average(deltas, axis=0, weights=[update.weight for update in members]) if members else 0
        np.testing.assert_allclose(version[block], base[block] + mean, rtol=0, atol=1e-5 if members else 0)


def test_clipping_keeps_the_direction_and_caps_the_weight():
    clipped = clip_update(create_update([0, 1], [[30, 0], [0, 40]], 7.0), clip_norm=5.0, max_weight=2.0)
    np.testing.assert_allclose(clipped.delta, [[3, 0], [0, 4]])
    assert clipped.weight == 2.0


def test_clipping_leaves_a_small_update_unchanged():
    update = create_update([0], [[0.1, 0.2]], 1.5)
    np.testing.assert_equal(clip_update(update, 5.0, 2.0), update)


@pytest.mark.parametrize(
    ("value", "weight"), [(math.nan, 1), (math.inf, 1), (1, 0), (1, -1), (1, math.nan), (1, math.inf)]
)
def test_invalid_update_cannot_be_clipped(value, weight):
    with pytest.raises(InputError):
        clip_update(create_update([0], [[value, 0]], weight), 10.0, 1000.0)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"blocks": b""}, "positive multiple"),
        ({"blocks": bytes(7)}, "positive multiple"),
        ({"blocks": encode_array([1, 1], "<u4")}, "strictly increasing"),
        ({"blocks": encode_array([0, 6], "<u4")}, "out of range"),
        ({"sums": bytes(12)}, "expected 16"),
        ({"weights": bytes(8)}, "expected 16"),
        ({"members": [Member("a", math.nan)]}, "weight=nan"),
        ({"members": [Member("a", 1001.0)]}, "weight=1001"),
        ({"weights": encode_array([2, 0], "<f8")}, "block's weight"),
        ({"weights": encode_array([2, 2.1], "<f8")}, "block's weight"),
        ({"weights": encode_array([2, math.nan], "<f8")}, "block's weight"),
        ({"weights": encode_array([2, 1e-40], "<f8"), "sums": encode_array([1e-25] * 4, "<f4")}, "weight"),
        ({"weights": encode_array([2, 0.1], "<f8")}, "clip_norm"),
        ({"sums": encode_array([0, 0, 0, math.nan], "<f4")}, "non-finite"),
        ({"sums": encode_array([0, 0, 0, 3e38], "<f4")}, "clip_norm"),
        ({"sums": encode_array([19, 0, 19, 0], "<f4")}, "clip_norm"),  # Each block alone is in range.
    ],
)
def test_invalid_batch_is_refused_and_its_neighbours_are_not(changes, message):
    batch = build_batch(1, 0, {"a": create_update([0, 3], [[1, 1], [1, 1]], 2.0)})
    invalid = replace(batch, **changes)
    errors = find_batch_errors([invalid, batch, invalid, batch], MODEL, SETTINGS)
    assert errors.keys() == {0, 2}
    assert all(message in error for error in errors.values())


def test_rounding_in_the_largest_block_does_not_refuse_a_clipped_update():
    update = clip_update(create_update([0], np.ones((1, MAX_PARAMETER_COUNT)), 3.3), 7.0, 1000.0)
    model = ModelSettings(parameter_count=MAX_PARAMETER_COUNT, block_size=MAX_PARAMETER_COUNT)
    assert not find_batch_errors(
        [build_batch(1, 0, {"a": update})], model, RoundSettings(quorum=1, clip_norm=7.0)
    )
