import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from joulefed.learning.aggregation import Update, build_batch, clip_update
from joulefed.learning.block_sums import decode_block_sums, round_batch
from joulefed.learning.tensors import get_table
from joulefed.learning.validation import find_batch_errors
from joulefed.protocol.codec import encode_message
from joulefed.protocol.settings import ModelLayout, ModelSettings, RoundSettings
from tests.faults.checker.batches import decode_batch


def create_model(layout):
    parameter_count = layout.block_count * layout.block_size
    return ModelSettings(trainer="custom", parameter_count=parameter_count, block_size=layout.block_size)


LAYOUT = ModelLayout(6, 5)
MODEL = create_model(LAYOUT)
SETTINGS = RoundSettings(quorum=1)


def create_batch(seed, layout, magnitude, member_count=3):
    random, updates = np.random.default_rng(seed), {}
    for index in range(member_count):
        blocks = np.unique(random.integers(layout.block_count, size=4)).astype(np.uint32)
        delta = (magnitude * random.standard_t(3, (len(blocks), layout.block_size))).astype(np.float32)
        updates[f"s{index}"] = clip_update(Update(blocks, delta, 10 ** random.uniform(-6, 4)), 10.0, 1000.0)
    return build_batch(1, 0, updates)


@settings(derandomize=True, deadline=None, max_examples=200)
@given(
    st.integers(0, 2**32),
    st.builds(ModelLayout, st.sampled_from([1, 3, 2048]), st.sampled_from([1, 5, 256, 4096])),
    st.sampled_from([0, 1e-30, 1, 1e6]),
    st.integers(1, 4),
    st.sampled_from([8, 4]),
)
def test_honest_batch_is_valid_and_has_the_documented_format(seed, layout, magnitude, member_count, bits):
    batch = create_batch(seed, layout, magnitude, member_count)
    rounded = round_batch(batch, get_table(layout), bits, 10.0)
    assert find_batch_errors([rounded, batch], create_model(layout), SETTINGS) == {}
    decoded = decode_block_sums(rounded, layout)
    np.testing.assert_equal(tuple(decoded), decode_batch(rounded, layout))
    np.testing.assert_equal(decoded[:2], decode_block_sums(batch, layout)[:2])


def test_sums_below_the_clip_norm_move_by_less_than_one_level():
    batch = create_batch(1, LAYOUT, 0.01)
    exact, rounded = (
        decode_block_sums(round_batch(batch, get_table(LAYOUT), bits, 10.0), LAYOUT).sums for bits in (32, 4)
    )
    assert exact.tobytes() == batch.sums
    assert (np.abs(rounded - exact) < np.abs(exact).max(axis=1, keepdims=True) / 7).all()


@pytest.mark.parametrize(
    ("change_content", "message"),
    [
        (lambda _: bytes(2**24), "the frame states 16777216 bytes"),
        (lambda _: b"", "have 0 bytes"),
        (lambda content: content + b"\0", "expected 7"),
        (lambda content: content[:8] + b"\6\0\0\0" + content[12:], "out of range"),
        (lambda content: bytes(8) + content[8:], "a block's weight"),
        (lambda content: content[:12] + np.float32(0.66).tobytes() + content[16:], "clip_norm"),
        (lambda content: content[:12] + np.float32(3e38).tobytes() + content[16:], "clip_norm"),
    ],
)
def test_rounded_batch_has_the_same_limits(change_content, message):
    update = Update(np.zeros(1, np.uint32), np.ones((1, 5), np.float32), 1.0)
    batch = round_batch(build_batch(1, 0, {"a": update}), get_table(LAYOUT), 4, 10.0)
    changed = replace(batch, sums=zstandard.compress(change_content(zstandard.decompress(batch.sums))))
    errors = find_batch_errors([batch, changed, replace(batch, blocks=b"data")], MODEL, SETTINGS)
    assert errors.keys() == {1, 2}
    assert message in errors[1]


DENSE_LAYOUT = ModelLayout(256, 256)
DENSE_MODEL = create_model(DENSE_LAYOUT)


def create_dense_batch(signal_norm, noise_std=0.0, seed=0):
    """The signal is in a single value, the worst case for the bound of one block."""
    delta = noise_std * np.random.default_rng(seed).standard_normal((256, 256), np.float32)
    delta[3, 5] += signal_norm
    updates = {name: Update(np.arange(256, dtype=np.uint32), delta, 0.7) for name in "abc"}
    return replace(build_batch(1, 0, updates), noise_std=noise_std)


@pytest.mark.parametrize("noise_std", [0.0, 0.001, 0.1])
@pytest.mark.parametrize("bits", [1, 4, 8, 32])
def test_dense_batch_at_the_clip_norm_is_valid_and_keeps_its_length(noise_std, bits):
    for seed in range(5):
        batch = create_dense_batch(10.0, noise_std, seed)
        coded = round_batch(batch, get_table(DENSE_LAYOUT), bits, 10.0)
        assert find_batch_errors([coded], DENSE_MODEL, SETTINGS) == {}
        exact, decoded = (decode_block_sums(item, DENSE_LAYOUT) for item in (batch, coded))
        np.testing.assert_allclose(decoded.weights, exact.weights)
        assert np.vdot(decoded.sums, exact.sums) / np.vdot(exact.sums, exact.sums) == pytest.approx(
            1, abs=0.02
        )


def test_dense_batch_takes_one_bit_per_value_and_slices_keep_four():
    batch = create_dense_batch(1.0, 0.01)
    assert len(encode_message(round_batch(batch, get_table(DENSE_LAYOUT), 1, 10.0))) < 256 * 256 / 8 + 200
    for sliced, layout in (
        (create_batch(0, DENSE_LAYOUT, 0.01), DENSE_LAYOUT),
        (create_batch(0, LAYOUT, 1), LAYOUT),
    ):
        assert round_batch(sliced, get_table(layout), 1, 10.0) == round_batch(
            sliced, get_table(layout), 4, 10.0
        )


@pytest.mark.parametrize(
    ("batch", "model", "message"),
    [
        (create_dense_batch(14.0), DENSE_MODEL, "clip_norm"),
        (create_dense_batch(17.0, 0.1), DENSE_MODEL, "clip_norm"),
        (replace(create_dense_batch(0.0, 0.1), noise_std=0.03), DENSE_MODEL, "clip_norm"),
        (replace(create_dense_batch(0.0), noise_std=1e3), DENSE_MODEL, "noise_std=1000 exceeds"),
        (create_dense_batch(0.0, 0.01), ModelSettings(parameter_count=2**16), "exceeds 0"),
    ],
)
def test_dithered_batch_beyond_the_stated_limit_is_invalid(batch, model, message):
    coded = round_batch(batch, get_table(DENSE_LAYOUT), 1, 10.0)
    assert message in find_batch_errors([coded], model, SETTINGS)[0]


def test_tiny_block_weight_cannot_raise_the_allowance_for_noise():
    updates = {
        "a": Update(np.uint32([0]), np.full((1, 5), 1e3, np.float32), 1e-6),
        "b": Update(np.uint32([1]), np.zeros((1, 5), np.float32), 1000.0),
    }
    batch = replace(build_batch(1, 0, updates), noise_std=0.1)
    assert "noised block's weight" in find_batch_errors([batch], MODEL, SETTINGS)[0]
