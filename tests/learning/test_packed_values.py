import numpy as np
import pytest

from joulefed.errors import InputError
from joulefed.learning.packed_values import PackedValues, unpack_values
from joulefed.protocol.compression import compress_bytes


@pytest.mark.parametrize("block_size", [1, 256, 5000])
def test_any_range_of_any_bit_patterns_is_restored_exactly(block_size):
    random = np.random.default_rng(block_size)
    block_count = 20_000 // block_size + 3
    weights = random.integers(2**32, size=(block_count, block_size), dtype="<u4").view("<f4")
    values = PackedValues(weights)
    bounds = [sorted(random.choice(block_count + 1, 2, replace=False).tolist()) for _ in range(20)]
    for start, stop in [(0, block_count), *bounds]:
        expected = weights[start:stop].tobytes()
        assert unpack_values(values.select_pieces(range(start, stop)), len(expected)) == expected


def test_normal_weights_shrink_by_a_sixth_and_share_their_inner_pieces():
    values = PackedValues(np.random.default_rng(0).normal(0, 0.05, (100, 256)).astype("<f4"))
    pieces = values.select_pieces(range(5, 70))
    assert sum(map(len, pieces)) == pytest.approx(values.estimate_size(range(5, 70)), rel=0.01)
    assert sum(map(len, pieces)) < 0.85 * 65 * 1024
    assert pieces[1] is values.select_pieces(range(100))[1]


@pytest.mark.parametrize("pieces", [[b"x"], [compress_bytes(bytes(7))], [compress_bytes(bytes(12))] * 2])
def test_malformed_or_oversized_pieces_are_refused(pieces):
    with pytest.raises(InputError, match="invalid packed_values"):
        unpack_values(pieces, 20)
