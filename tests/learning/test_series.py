import math
import struct

import numpy as np
import pytest

from joulefed.errors import InputError
from joulefed.learning.series import (
    Observations,
    Readings,
    decode_observations,
    decode_readings,
    encode_observations,
    encode_readings,
)

READINGS = Readings(np.array([10, 4_000_000_000]), np.array([[1.5, math.nan], [2.5, 95]], np.float32))
ENCODED = struct.pack("<HHI Iff Iff", 1, 2, 2, 10, 1.5, math.nan, 4_000_000_000, 2.5, 95)


def test_readings_follow_the_documented_format_and_padding_is_ignored():
    assert encode_readings(READINGS) == ENCODED
    np.testing.assert_equal(decode_readings(ENCODED + b"padding", 2), READINGS)


@pytest.mark.parametrize(("max_bytes", "row_count"), [(1000, 2), (32, 2), (31, 1), (8, 0)])
def test_size_limit_keeps_the_newest_rows(max_bytes, row_count):
    decoded = decode_readings(encode_readings(READINGS, max_bytes), 2)
    np.testing.assert_equal(decoded.times_s, READINGS.times_s[2 - row_count :])


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "header"),
        (ENCODED[:-1], "row_count=2"),
        (struct.pack("<HHI", 2, 2, 0), "format version 2"),
        (struct.pack("<HHI", 1, 3, 0), "3 channels"),
        (struct.pack("<HHI", 1, 2, 2**32 - 1), "row_count=4294967295"),
        (struct.pack("<HHI Iff Iff", 1, 2, 2, 20, 0, 0, 10, 0, 0), "not sorted"),
        (struct.pack("<HHI Iff", 1, 2, 1, 20, math.inf, 0), "infinite"),
    ],
)
def test_malformed_readings_are_refused(data, message):
    with pytest.raises(InputError, match=message):
        decode_readings(data, 2)


def test_observations_follow_the_documented_format():
    observations = Observations(np.array([5, 6]), np.array([0, 1], np.float32))
    assert encode_observations(observations) == struct.pack("<IfIf", 5, 0, 6, 1)
    np.testing.assert_equal(decode_observations(encode_observations(observations)), observations)
    assert encode_observations(decode_observations(b"")) == b""


@pytest.mark.parametrize("data", [bytes(7), struct.pack("<If", 5, math.nan)])
def test_malformed_observations_are_refused(data):
    with pytest.raises(InputError):
        decode_observations(data)
