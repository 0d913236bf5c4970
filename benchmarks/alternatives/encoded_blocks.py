"""A gateway's part of a step, compressed for each gateway or assembled from blocks that are encoded once.

journal/publishing.md has the result. Run it with `PYTHONPATH=benchmarks`.
"""

import argparse

import numpy as np
import zstandard

from joulefed.learning.aggregation import Accumulator, sum_updates
from joulefed.learning.rounding import RoundedBlocks, encode_rounded, round_blocks
from joulefed.protocol.settings import ModelSettings
from load.command_line import run_benchmark
from load.updates import TrainedUpdates
from roofline import measure_cpu_cost

UPDATE_COUNT = 10_000
FARM_SENSOR_COUNT = 133


async def compare_encodings(_: argparse.Namespace) -> dict:
    layout, random = ModelSettings().layout, np.random.default_rng(1)
    draws = (random.choice(layout.block_count - 1, 3, replace=False) + 1 for _ in range(UPDATE_COUNT))
    slices = np.array([[0, *sorted(draw)] for draw in draws], np.uint32)
    source, total = TrainedUpdates([], slices, layout, 1), Accumulator(layout)
    for blocks in slices:
        total.add_sums(sum_updates([source.create_update(blocks)]))
    _, scales, levels = round_blocks(total.compute_mean(), 4, b"seed")

    def encode_blocks(blocks: np.ndarray | list[int]) -> bytes:
        return encode_rounded(RoundedBlocks(4, scales.take(blocks), levels.take(blocks, axis=0)))

    frames = [encode_blocks([block]) for block in range(layout.block_count)]
    contents, blocks = list(map(zstandard.decompress, frames)), np.unique(slices[:FARM_SENSOR_COUNT])
    whole_step = encode_blocks(np.arange(layout.block_count))
    encoders = {
        "per_gateway": lambda: encode_blocks(blocks),
        "compressed_blocks": lambda: b"".join([frames[block] for block in blocks.tolist()]),
        "uncompressed_blocks": lambda: b"".join([contents[block] for block in blocks.tolist()]),
        "whole_step": lambda: whole_step,
    }
    return {
        name: {"cpu_s": measure_cpu_cost(encode, 100), "size_bytes": len(encode())}
        for name, encode in encoders.items()
    }


if __name__ == "__main__":
    run_benchmark(argparse.ArgumentParser(description=__doc__), compare_encodings)
