"""Readings and observations, and their binary formats.

Both are little-endian. A time is in Unix seconds, on the clock of the farm's gateways.

Readings: uint16 format version, uint16 channel count and uint32 row count, then per row a uint32 time
and one float32 per channel (NaN if missing). Bytes after the last row are ignored.

Observations: per row a uint32 time and a float32 value. The enclosing message has the format version.
"""

import struct
import zlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from joulefed.errors import InputError
from joulefed.learning.blocks import Values
from joulefed.protocol.sensor_readings import StoredReadings

Times = NDArray[np.int64]

READINGS_FORMAT_VERSION = 1
MAX_OBSERVATION_COUNT = 32  # Per job.
MAX_TIME_S = 2**32 - 1

_HEADER = struct.Struct("<HHI")
_WORD_BYTES = 4


class Readings(NamedTuple):
    """One sensor's measurements."""

    times_s: Times  # (n,), non-decreasing.
    values: Values  # (n, channel_count), in the order of `Trainer.channel_names`.

    def select_range(self, after_s: int, until_s: int) -> "Readings":
        """Return the rows with `after_s` < time <= `until_s`."""
        start, stop = self.times_s.searchsorted((after_s, until_s), side="right")
        return Readings(self.times_s[start:stop], self.values[start:stop])


class Observations(NamedTuple):
    """The labels of one plot."""

    times_s: Times  # (m,): when the plot was inspected, not when the result arrived.
    values: Values  # (m,)

    def select_range(self, after_s: int, until_s: int = MAX_TIME_S) -> "Observations":
        """Return the rows with `after_s` < time <= `until_s`. The times must be sorted."""
        start, stop = self.times_s.searchsorted((after_s, until_s), side="right")
        return Observations(self.times_s[start:stop], self.values[start:stop])


NO_OBSERVATIONS = Observations(np.zeros(0, np.int64), np.zeros(0, np.float32))


def merge_readings(*parts: Readings) -> Readings:
    """Return the rows of `parts` in order of time. Of rows with the same time, the last is kept."""
    times_s = np.concatenate([part.times_s for part in parts])
    values = np.concatenate([part.values for part in parts])
    if (times_s[1:] > times_s[:-1]).all():
        return Readings(times_s, values)
    times_s, rows = np.unique(times_s[::-1], return_index=True)
    return Readings(times_s, values[::-1][rows])


def merge_windows(times_s: Times, history_s: int) -> Times:
    """Return the disjoint ranges (n, 2), as (after, until), of the `history_s` up to each of `times_s`."""
    times_s = np.sort(times_s)
    if not len(times_s):
        return np.empty((0, 2), np.int64)
    gaps = np.flatnonzero(times_s[1:] - times_s[:-1] > history_s)
    return np.column_stack((times_s[np.append(0, gaps + 1)] - history_s - 1, times_s[np.append(gaps, -1)]))


def match_values(readings: Readings, other: Readings) -> NDArray[np.bool_]:
    """Return which values of `readings` are also in `other`, at the same time. NaN matches nothing."""
    _, rows, other_rows = np.intersect1d(readings.times_s, other.times_s, return_indices=True)
    is_matched = np.zeros(readings.values.shape, bool)
    is_matched[rows] = readings.values[rows] == other.values[other_rows]
    return is_matched


def subtract_readings(readings: Readings, other: Readings) -> Readings:
    """Return the rows of `readings` with a value that `other` lacks, and NaN for their other values."""
    values = np.where(match_values(readings, other), np.float32(np.nan), readings.values)
    has_value = ~np.isnan(values).all(axis=1)
    return Readings(readings.times_s[has_value], values[has_value])


def describe_readings(readings: Readings) -> StoredReadings | None:
    """Return the span and checksum of `readings`, or None if there are none."""
    if len(readings.times_s) == 0:
        return None
    return StoredReadings(
        int(readings.times_s[0]), int(readings.times_s[-1]), zlib.crc32(encode_rows(*readings))
    )


def count_fitting_rows(max_bytes: int, channel_count: int) -> int:
    return max(max_bytes - _HEADER.size, 0) // (_WORD_BYTES * (1 + channel_count))


def encode_readings(readings: Readings, max_bytes: int | None = None) -> bytes:
    """Encode `readings`, without the oldest rows if the result would exceed `max_bytes`."""
    row_count, channel_count = readings.values.shape
    start = 0
    if max_bytes is not None:
        start = max(row_count - count_fitting_rows(max_bytes, channel_count), 0)
    header = _HEADER.pack(READINGS_FORMAT_VERSION, channel_count, row_count - start)
    return header + encode_rows(readings.times_s[start:], readings.values[start:])


def decode_readings(data: bytes, channel_count: int) -> Readings:
    """Decode readings of `channel_count` channels, or raise InputError."""
    if len(data) < _HEADER.size:
        raise InputError(f"readings has {len(data)} bytes, expected a header of {_HEADER.size}")
    version, stated_channel_count, row_count = _HEADER.unpack_from(data)
    if version != READINGS_FORMAT_VERSION:
        raise InputError(f"readings has format version {version}, expected {READINGS_FORMAT_VERSION}")
    if stated_channel_count != channel_count:
        raise InputError(f"readings has {stated_channel_count} channels, expected {channel_count}")
    end = _HEADER.size + row_count * _WORD_BYTES * (1 + channel_count)
    if len(data) < end:
        raise InputError(f"readings has {len(data)} bytes, expected {end} for row_count={row_count}")
    times_s, values = decode_rows(data[_HEADER.size : end], channel_count)
    if (times_s[1:] < times_s[:-1]).any():
        raise InputError("readings are not sorted by time")
    if np.isinf(values).any():
        raise InputError("readings contain an infinite value")
    return Readings(times_s, values)


def encode_observations(observations: Observations) -> bytes:
    """Encode `observations`; without rows the result is empty."""
    return encode_rows(observations.times_s, observations.values[:, None])


def decode_observations(data: bytes) -> Observations:
    """Decode observations, or raise InputError."""
    if len(data) % (2 * _WORD_BYTES):
        raise InputError(f"observations has {len(data)} bytes, expected a multiple of {2 * _WORD_BYTES}")
    times_s, values = decode_rows(data, 1)
    if not np.isfinite(values).all():
        raise InputError("observations contain a non-finite value")
    return Observations(times_s, values[:, 0])


def encode_rows(times_s: Times, values: Values) -> bytes:
    words = np.empty((len(times_s), 1 + values.shape[1]), "<u4")
    words[:, 0] = times_s
    words.view("<f4")[:, 1:] = values
    return words.tobytes()


def decode_rows(data: bytes, column_count: int) -> tuple[Times, Values]:
    words = np.frombuffer(data, "<u4").reshape(-1, 1 + column_count)
    return words[:, 0].astype(np.int64), words.view("<f4")[:, 1:]
