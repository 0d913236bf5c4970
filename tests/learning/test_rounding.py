import numpy as np
import pytest
import zstandard

from joulefed.errors import InputError
from joulefed.learning.rounding import decode_rounded, encode_rounded, round_blocks


@pytest.mark.parametrize("precision_bits", [8, 4])
@pytest.mark.parametrize("shape", [(1, 1), (3, 5), (4, 256), (0, 8)])
@pytest.mark.parametrize("magnitude", [0, 1e-44, 1, 1e37])
def test_values_survive_encoding_within_one_level(precision_bits, shape, magnitude):
    values = np.random.default_rng(1).normal(0, magnitude, shape).astype(np.float32)
    rounded = round_blocks(values, precision_bits, b"seed")
    np.testing.assert_equal(decode_rounded(encode_rounded(rounded), *shape, precision_bits), rounded)
    assert (np.abs(rounded.to_values() - values) <= rounded.scales[:, None] * 1.0001 + 1e-42).all()


@pytest.mark.parametrize("precision_bits", [8, 4])
def test_value_far_below_the_scale_keeps_its_mean(precision_bits):
    values = np.tile(np.float32([1, 0.001, -0.002, 0]), (200_000, 1))
    means = round_blocks(values, precision_bits, b"seed").to_values().mean(axis=0, dtype=np.float64)
    np.testing.assert_allclose(means, values[0], rtol=0.1)


def test_seed_determines_the_levels():
    values = np.random.default_rng(1).normal(size=(2, 64))
    first, repeated, other = (encode_rounded(round_blocks(values, 4, seed)) for seed in (b"a", b"a", b"b"))
    assert first == repeated != other


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "invalid Zstandard frame"),
        (zstandard.compress(bytes(2**24)), "states 16777216 bytes"),
        (zstandard.ZstdCompressor(write_content_size=False).compress(bytes(12)), "states -1 bytes"),
        (zstandard.compress(bytes(11)), "11 bytes, expected 12"),
        (zstandard.compress(bytes(12))[:-1], "invalid Zstandard frame"),
        (zstandard.compress(bytes(12)) + b"readings", "invalid Zstandard frame"),
        (zstandard.compress(np.float32([np.nan, 0, 0]).tobytes()), "non-finite"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_malformed_encoding_is_refused(data, message):
    with pytest.raises(InputError, match=message):
        decode_rounded(data, 1, 8, 8)
