"""Record the statistics of the example network's updates, from which the load generator draws its own.

Requires PyTorch. The network trains on synthetic farms, and each sample is the batch of one farm at a later
version. The table compares the real batches with drawn ones, both without noise.
"""

import argparse
from pathlib import Path

import numpy as np

from joulefed.learning.aggregation import Update, build_batch
from joulefed.learning.block_sums import round_batch
from load import dense_gateway
from load.command_line import run_benchmark
from quality.federation import Federation, create_trainer
from quality.synthetic_farms import generate_farms

TRAINER = create_trainer()
LAYOUT = TRAINER.layout
MEMBER_COUNTS = (1, 2, 4, 1, 8, 10, 2, 4)  # Of the samples.
GROUP_COUNT = 16  # Runs of blocks with a value distribution of their own.
QUANTILE_COUNT = 256


def train_samples(rounds_per_sample: int) -> list[np.ndarray]:
    farms = generate_farms(len(MEMBER_COUNTS), seed=1)
    federation = Federation(farms, TRAINER)
    weights = TRAINER.initialize_weights()
    samples = []
    for index, (farm, member_count) in enumerate(zip(farms, MEMBER_COUNTS, strict=True)):
        round_ids = range(1 + index * rounds_per_sample, 1 + (index + 1) * rounds_per_sample)
        for round_id in round_ids:
            weights = federation.run_round(weights, round_id)
        batch = federation.train_farm(weights, farm, farm.plots[:member_count], round_ids.stop)
        samples.append(batch.sums / np.float32(batch.weight))
    return samples


def write_statistics(samples: list[np.ndarray], path: Path) -> None:
    block_rms = np.sqrt(np.mean(np.square(samples), axis=2))
    groups = np.arange(LAYOUT.block_count) * GROUP_COUNT // LAYOUT.block_count
    probabilities = (np.arange(QUANTILE_COUNT) + 0.5) / QUANTILE_COUNT
    quantiles = np.zeros((len(samples), GROUP_COUNT, QUANTILE_COUNT), np.float16)
    for index, sample in enumerate(samples):
        for group in range(GROUP_COUNT):
            rows = (groups == group) & (block_rms[index] > 0)
            quantiles[index, group] = np.quantile(sample[rows] / block_rms[index, rows, None], probabilities)
    np.savez_compressed(path, block_rms=block_rms, quantiles=quantiles)


def describe_updates(deltas: list[np.ndarray]) -> dict[str, float]:
    blocks = np.arange(LAYOUT.block_count, dtype=np.uint32)
    batches = [build_batch(1, 0, {"sensor": Update(blocks, delta, 1.0)}) for delta in deltas]
    return {
        "mean_bytes_at_4_bits": np.mean([len(round_batch(batch, LAYOUT, 4, 10.0).sums) for batch in batches]),
        "mean_norm": float(np.mean([np.linalg.norm(delta) for delta in deltas])),
        "mean_magnitude_over_rms": float(np.mean([np.abs(delta).mean() / delta.std() for delta in deltas])),
    }


async def record_statistics(options: argparse.Namespace) -> dict:
    samples = train_samples(options.rounds_per_sample)
    write_statistics(samples, options.output)
    random = np.random.default_rng(1)
    drawn = [dense_gateway.draw_network_update(random, LAYOUT) for _ in range(8 * len(samples))]
    return {"real": describe_updates(samples), "drawn": describe_updates(drawn)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--output",
        type=Path,
        default=dense_gateway.STATISTICS_PATH,
        help="default: the file that is drawn from",
    )
    parser.add_argument("--rounds-per-sample", type=int, default=3)
    run_benchmark(parser, record_statistics)
