import struct

import numpy as np
import pytest
import zstandard
from blake3 import blake3
from hypothesis import given, settings
from hypothesis import strategies as st

from joulefed.errors import InputError
from joulefed.learning.block_sums import BATCH_SPACING_RATIO
from joulefed.learning.dithering import decode_dithered, encode_dithered
from joulefed.learning.steps import STEP_SPACING_RATIO


def decode_as_documented(data, value_count):
    """Follow docs/reference/rounding.md one value at a time, without the product's code."""
    content = zstandard.decompress(data)
    seed, segment_count = struct.unpack_from("<8sI", content)
    lengths = struct.unpack_from(f"<{segment_count}I", content, 12)
    scales = np.repeat(np.frombuffer(content, "<f4", segment_count, 12 + 4 * segment_count), lengths)
    group_count = (value_count + 3) // 4
    codes = content[12 + 8 * segment_count :][:group_count]
    planes = content[12 + 8 * segment_count + group_count :]
    escapes = zip(planes[: len(planes) // 2], planes[len(planes) // 2 :], strict=True)
    draws = blake3(seed).digest(group_count)
    values = []
    for index in range(value_count):
        group, position = divmod(index, 4)
        sign = -1 if draws[group] >> position & 1 else 1
        slot = (position + (draws[group] >> 4)) % 4
        symbol = codes[group] >> 2 * slot & 3
        multiple = struct.unpack("<h", bytes(next(escapes)))[0] if symbol == 3 else sign * (0, 1, -1)[symbol]
        values.append(np.float32(16 * multiple - sign * (2 * slot + 1)) * scales[index])
    return np.array(values, np.float32)


def transmit_values(values, lengths, spacing_ratio, seed):
    return decode_dithered(encode_dithered(values, lengths, spacing_ratio, seed), len(values)).to_values()


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    st.integers(0, 2**32),
    st.lists(st.sampled_from([1, 2, 3, 77, 2500]), min_size=1, max_size=4),
    st.sampled_from([1e-25, 1.0, 1e30]),
)
def test_encoding_has_the_documented_format_and_error(seed, lengths, magnitude):
    values = (magnitude * np.random.default_rng(seed).standard_t(2, sum(lengths))).astype(np.float32)
    data = encode_dithered(values, lengths, BATCH_SPACING_RATIO, b"%d" % seed)
    decoded = decode_dithered(data, len(values))
    assert decoded.to_values().tobytes() == decode_as_documented(data, len(values)).tobytes()
    assert (np.abs(decoded.to_values() - values) <= 9.001 * decoded.scales.repeat(lengths)).all()


def test_mean_of_many_encodings_is_the_input_even_beside_an_outlier():
    values = np.zeros(4096, np.float32)
    values[0] = 50
    values[1:2048] = 0.02  # Below the gap between two dithers.
    values[2048:] = np.linspace(-1, 1, 2048)
    decoded = np.array([transmit_values(values, [4096], 2.6, b"%d" % seed) for seed in range(1500)], float)
    errors = decoded.mean(axis=0) - values
    standard_error = decoded.std(axis=0).mean() / np.sqrt(len(decoded))
    assert np.abs(errors).max() < 5 * standard_error
    assert abs(errors[1:2048].mean()) < 5 * standard_error / np.sqrt(2047) < 0.002


@pytest.mark.parametrize("distribution", ["standard_normal", "laplace", "standard_cauchy"])
@pytest.mark.parametrize(
    ("spacing_ratio", "max_bits", "max_error"),
    [(BATCH_SPACING_RATIO, 1.0, 0.65), (STEP_SPACING_RATIO, 0.64, 1.85)],
)
def test_size_and_squared_error_do_not_depend_on_the_input(distribution, spacing_ratio, max_bits, max_error):
    values = getattr(np.random.default_rng(0), distribution)(size=2**17).astype(np.float32)
    data = encode_dithered(values, [len(values)], spacing_ratio, b"")
    errors = decode_dithered(data, len(values)).to_values() - values
    assert 8 * len(data) / len(values) < max_bits
    assert np.square(errors).sum() / np.square(values).sum() < max_error


def test_each_segment_has_its_own_scale_and_zeros_stay_zero():
    values = np.random.default_rng(0).normal(size=(3, 3000)).astype(np.float32) * np.float32(
        [[1e4], [0], [1e-4]]
    )
    large, zeros, small = transmit_values(values.ravel(), [3000] * 3, 2.6, b"").reshape(3, -1)
    assert not zeros.any()
    assert 1e4 < large.std() < 1.4e4
    assert 1e-4 < small.std() < 1.4e-4


def test_documented_test_vector():
    values = np.float32([0.5, -0.25, 0, 0.125, -3, 1])
    data = encode_dithered(values, [4, 2], 2.6, b"example")
    assert (
        zstandard.decompress(data).hex()
        == "9796546c64ab15ab02000000040000000200000076a4123cbd1b8f3d2dc204fd00ff"
    )
    assert (
        decode_dithered(data, 6).to_values().tobytes().hex()
        == "c0c40b3fdb7740bee74f80bd2f7a093e8a5b37c0790d983f"
    )


def test_large_test_vector():
    integers = np.frombuffer(blake3(b"input").digest(2 * 100_003), "<i2").astype(np.int64)
    values = (integers**3 // 2**24 * (np.abs(integers) > 30_000) + integers).astype(np.float32)
    decoded = transmit_values(values, [70_000, 3, 30_000], 4.3, b"step 1 0")
    assert blake3(decoded.tobytes()).hexdigest(16) == "f38c0a239631c4a3f0a94206e1a6fb85"


@pytest.mark.parametrize(
    ("change_content", "message"),
    [
        (lambda _: bytes(2**20), "the frame states"),
        (lambda _: b"", "is invalid"),
        (lambda content: content[:21], "is invalid"),
        (lambda content: content[:8] + b"\xff" * 4 + content[12:], "is invalid"),
        (lambda content: content[:12] + b"\7" + content[13:], "do not describe 6 values"),
        (lambda content: content[:16] + struct.pack("<f", -1) + content[20:], "negative or non-finite"),
        (lambda content: content[:16] + struct.pack("<f", np.nan) + content[20:], "negative or non-finite"),
        (lambda content: content + b"\0\0", "do not match 0 escape symbols"),
        (lambda content: content[:20] + b"\3\0", "do not match 1 escape symbols"),
        (lambda content: content[:20] + b"\0\xff" + bytes(8), "do not match 4 escape symbols"),
    ],
)
def test_malformed_encoding_is_refused(change_content, message):
    content = zstandard.decompress(encode_dithered(np.zeros(6, np.float32), [6], 2.6, b""))
    with pytest.raises(InputError, match=message):
        decode_dithered(zstandard.compress(change_content(content)), 6)
