"""`saved.wrong_batch` accepts every result of the documented rounding, and no other scale."""

import numpy as np
import pytest
import zstandard
from msgspec.structs import replace

from joulefed.protocol.settings import ModelLayout
from tests.faults.checker.batches import decode_batch, encode_rounded_batch, measure_batch_error
from tests.faults.workload.batches import BatchFactory

LAYOUT = ModelLayout(block_count=64, block_size=256)


@pytest.fixture
def batch():
    exact = BatchFactory(LAYOUT, 0, 32).create_batch(1, 0, ["sensor"])
    return encode_rounded_batch(exact, LAYOUT, 8, b"")


def test_largest_value_may_be_rounded_down(batch):
    blocks, _, values = decode_batch(batch, LAYOUT)
    exact_sums = np.zeros((LAYOUT.block_count, LAYOUT.block_size))
    exact_sums[blocks] = values
    content, offset = zstandard.decompress(batch.sums), 16 * len(blocks)
    levels = np.frombuffer(content, np.int8, offset=offset)

    def measure_error(max_level, factor=1.0):
        sums = zstandard.compress(content[:offset] + levels.clip(-max_level, max_level).tobytes())
        return measure_batch_error(replace(batch, sums=sums), LAYOUT, factor * exact_sums)

    assert measure_error(127) < 1e-6 and measure_error(126) < 1e-6
    assert measure_error(125) > 1e-6 and measure_error(127, factor=1.004) > 1e-6
