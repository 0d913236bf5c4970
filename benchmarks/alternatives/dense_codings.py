"""Two unbiased codings of a dense array that lost to subtractive dithering (journal/dense-coding.md).

Each has the interface of `learning/dithering.py`. `benchmarks/coding_loss.py` compares them with it.
"""

from collections.abc import Sequence

import numpy as np
from blake3 import blake3

from joulefed.learning.blocks import Values
from joulefed.protocol.compression import compress_bytes, decompress_bytes

ROTATION_SIZE = 4096
_HADAMARD = (-1.0) ** np.bitwise_count(np.arange(64)[:, None] & np.arange(64)) / 8
_HADAMARD = _HADAMARD.astype(np.float32)


def _list_segments(values: Values, lengths: Sequence[int]) -> list[Values]:
    return np.split(values, np.cumsum(lengths)[:-1])


def _measure_rms(values: Values, lengths: Sequence[int]) -> Values:
    return np.float32(
        [np.sqrt(np.square(part, dtype=float).mean()) for part in _list_segments(values, lengths)]
    )


def _pack_ternary(levels: np.ndarray) -> tuple[bytes, bytes]:
    """Return a bitmap of the nonzero levels, and their signs."""
    is_nonzero = levels != 0
    return np.packbits(is_nonzero).tobytes(), np.packbits(levels[is_nonzero] < 0).tobytes()


def _unpack_ternary(content: np.ndarray, count: int) -> tuple[np.ndarray, Values, np.ndarray]:
    """Return the indexes of the nonzero levels, their signs, and the rest of `content`."""
    bitmap, content = np.split(content, [-(-count // 8)])
    indexes = np.flatnonzero(np.unpackbits(bitmap).view(bool))
    sign_bits, content = np.split(content, [-(-len(indexes) // 8)])
    return indexes, 1 - np.float32(2) * np.unpackbits(sign_bits, count=len(indexes)), content


class StochasticRounding:
    """Rounds up or down to a multiple of `spacing_ratio` times the segment's RMS value. Most become 0."""

    def __init__(self, spacing_ratio: float) -> None:
        self._spacing_ratio = spacing_ratio

    def encode_values(self, values: Values, lengths: Sequence[int], seed: bytes) -> bytes:
        spacings = _measure_rms(values, lengths) * np.float32(self._spacing_ratio)
        draws = np.frombuffer(blake3(seed).digest(2 * len(values)), "<u2") * np.float32(2**-16)
        levels = np.floor(values / np.where(spacings > 0, spacings, 1).repeat(lengths) + draws).astype("<i2")
        magnitude_planes = np.abs(levels[levels != 0]).view(np.uint8).reshape(-1, 2).T
        planes = (plane.tobytes() for plane in magnitude_planes)
        return compress_bytes(spacings.tobytes(), *_pack_ternary(levels), *planes, has_repetitions=False)

    def decode_values(self, data: bytes, lengths: Sequence[int]) -> Values:
        count = sum(lengths)
        content = decompress_bytes(data, 8 * count)
        spacings = np.frombuffer(content, "<f4", len(lengths))
        indexes, signs, planes = _unpack_ternary(
            np.frombuffer(content, np.uint8, offset=spacings.nbytes), count
        )
        low_bytes, high_bytes = planes.reshape(2, -1)
        values = np.zeros(count, np.float32)
        values[indexes] = signs * (high_bytes * np.float32(256) + low_bytes)
        for segment, spacing in zip(_list_segments(values, lengths), spacings, strict=True):
            segment *= spacing
        return values


class RotatedSigns:
    """EDEN (Vargaftik et al., 2022): a randomized Hadamard transform, signs, and an unbiased scale.

    Rotated values below `threshold` times the RMS value become 0, which allows less than one bit per value.
    One such transform is unbiased only for an input whose norm is spread over many values.
    """

    def __init__(self, threshold: float) -> None:
        self._threshold = threshold

    def encode_values(self, values: Values, lengths: Sequence[int], seed: bytes) -> bytes:
        rms_values = _measure_rms(values, lengths)
        normalized = values / np.where(rms_values > 0, rms_values, 1).repeat(lengths)
        normalized = np.pad(normalized, (0, -len(values) % ROTATION_SIZE))
        sign_seed = blake3(seed).digest(8)
        rotated = _apply_hadamard(normalized * _draw_signs(sign_seed, len(normalized)))
        squared_norms = np.vecdot(rotated, rotated)
        thresholds = self._threshold * np.sqrt(squared_norms / ROTATION_SIZE)
        levels = np.where(rotated < 0, -1, 1) * (np.abs(rotated) >= thresholds[:, None])
        scales = (squared_norms / np.vecdot(rotated, levels).clip(1e-30)).astype("<f4")
        header = sign_seed + rms_values.tobytes() + scales.tobytes()
        sections = _pack_ternary(levels.ravel())
        return compress_bytes(header, *sections[not self._threshold :], has_repetitions=False)

    def decode_values(self, data: bytes, lengths: Sequence[int]) -> Values:
        count = sum(lengths)
        padded_count = count + -count % ROTATION_SIZE
        content = decompress_bytes(data, 8 * padded_count)
        rms_values = np.frombuffer(content, "<f4", len(lengths), 8)
        scales = np.frombuffer(content, "<f4", padded_count // ROTATION_SIZE, 8 + rms_values.nbytes)
        bits = np.frombuffer(content, np.uint8, offset=8 + rms_values.nbytes + scales.nbytes)
        if self._threshold:
            indexes, signs, _ = _unpack_ternary(bits, padded_count)
            levels = np.zeros(padded_count, np.float32)
            levels[indexes] = signs
        else:
            levels = _expand_signs(bits)
        rotated = _apply_hadamard(levels)
        rotated *= scales[:, None]
        values = rotated.ravel()
        values *= _draw_signs(content[:8], padded_count)
        for segment, rms in zip(_list_segments(values[:count], lengths), rms_values, strict=True):
            segment *= rms
        return values[:count]


_SIGNS_BY_BYTE = 1 - np.float32(2) * np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1)


def _expand_signs(bits: np.ndarray) -> Values:
    return _SIGNS_BY_BYTE.take(bits, axis=0).ravel()


def _draw_signs(seed: bytes, count: int) -> Values:
    return _expand_signs(np.frombuffer(blake3(seed).digest(count // 8), np.uint8))


def _apply_hadamard(values: Values) -> Values:
    """Return (k, ROTATION_SIZE). The transform is its own inverse."""
    return (_HADAMARD @ (values.reshape(-1, 64) @ _HADAMARD).reshape(-1, 64, 64)).reshape(-1, ROTATION_SIZE)
