"""Compare storing each commit's batches with storing their sum (journal/payload-retention.md).

It reads the segments of one round from a stopped replica's data directory, such as one that
`closing_cost.py --data-dir` or `wake_storm.py --data-dir` has left. Other directories supply missing blobs.
"""

import argparse
import asyncio
import json
import time
from collections import Counter
from pathlib import Path

import numpy as np

from joulefed.coordinator.log.payloads import read_segment
from joulefed.learning.aggregation import Accumulator
from joulefed.learning.block_sums import decode_block_sums
from joulefed.protocol.codec import encode_message
from joulefed.protocol.compression import compress_bytes, decompress_bytes
from joulefed.protocol.settings import ModelSettings
from joulefed.storage.blobs import parse_file_name
from joulefed.storage.refs import BlobRef


async def compare_designs(data_directories: list[Path], round_id: int, model: ModelSettings) -> dict:
    async def read_blob(ref: BlobRef) -> bytes:
        paths = (item / f"blobs/{ref.partition}/{round_id}/{ref.file_name}" for item in data_directories)
        return next(filter(Path.exists, paths)).read_bytes()

    totals: Counter[str] = Counter()
    successor = Accumulator(model.layout)
    for path in data_directories[0].glob(f"blobs/*/{round_id}/segment.*"):
        if not path.stat().st_size:
            continue
        segment = await read_segment(read_blob, parse_file_name(int(path.parts[-3]), round_id, path.name))
        if not segment.batches:
            continue
        started_at_s = time.thread_time()
        commit = Accumulator(model.layout)
        for accepted in segment.batches:
            commit.add_sums(decode_block_sums(accepted.batch, model.layout))
        summed_at_s = time.thread_time()
        data = compress_bytes(commit.sums.astype(np.float32).tobytes())
        encoded_at_s = time.thread_time()
        values = np.frombuffer(decompress_bytes(data, 4 * model.parameter_count), np.float32)
        successor.sums += values.reshape(successor.sums.shape)
        totals.update(
            commit_count=1,
            batch_count=len(segment.batches),
            batches_bytes=sum(len(encode_message(accepted.batch)) for accepted in segment.batches),
            sums_bytes=len(data),
            batches_successor_s=summed_at_s - started_at_s,
            sums_owner_extra_s=encoded_at_s - summed_at_s,
            sums_successor_s=time.thread_time() - encoded_at_s,
        )
    return dict(totals)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directories", type=Path, nargs="+")
    parser.add_argument("--round", type=int, default=1)
    parser.add_argument("--parameters", type=int, default=ModelSettings().parameter_count)
    options = parser.parse_args()
    settings = ModelSettings(parameter_count=options.parameters)
    print(json.dumps(asyncio.run(compare_designs(options.data_directories, options.round, settings))))
