"""Reconstruct synthetic farms' readings from the running statistics in sealed batches. Requires PyTorch.

The model normalizes its 96 raw inputs, which is the worst case. Prints the percent that the posterior mean
gains on its prior after 672 rounds. Set TMPDIR to a memory file system, because each batch writes the ledger.
"""

import argparse
import math
import sys
import tempfile
from pathlib import Path

import numpy as np
import torch
from torch.nn.functional import normalize

from joulefed.gateway.backhaul.sealing import SealTerms
from joulefed.learning import noise
from joulefed.learning.aggregation import Update
from joulefed.learning.tensors import get_table
from joulefed.protocol.messages import ModelTerms
from joulefed.protocol.settings import ModelLayout
from joulefed.protocol.tensors import Tensor, TensorKind
from quality.posterior import compute_gain
from quality.reconstruction import WIDTHS, list_windows, measure_errors
from quality.synthetic_farms import generate_farms
from reading_recovery import generate_pool

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from tests.support.sealing import create_parts, create_sealer

TABLE = get_table(ModelLayout(1, WIDTHS[0]), (Tensor("running_mean", WIDTHS[:1], TensorKind.MEAN),))


def observe_statistic(change: torch.Tensor, day_count: int) -> torch.Tensor:
    """Return the sum of the sealed batches, each times its signal ratio and in units of its noise."""
    parts = create_parts([Update(TABLE.all_blocks, change[None].numpy(), 1.0)], day_count)
    budget = noise.NoiseBudget()
    total = np.zeros(len(change), np.float32)
    with tempfile.TemporaryDirectory() as directory:
        sealer = create_sealer(Path(directory))
        for round_id in range(1, noise.BUDGET_ROUND_COUNT + 1):
            batch = sealer.seal_batch(parts, SealTerms(round_id, 0, 32, 10.0, TABLE, ModelTerms()))
            ratio, budget = budget.spend_on_batch(
                round_id, 1e9, parts[0].members.values(), noise.DEFAULT_SIGNAL_RATIO
            )
            values = np.frombuffer(batch.sums, "<f4") / min(batch.noise_std, noise.MAX_STATISTIC_NOISE_STD)
            total += ratio * math.sqrt(noise.STATISTIC_FRACTION) * values
    return torch.from_numpy(total)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=60)
    options = parser.parse_args()
    for day_count in (3, 32):
        pool = generate_pool()[0][:, :day_count]
        running_mean = pool.mean((0, 1))
        directions = normalize(pool.mean(1) - running_mean)
        errors = []
        for farm in generate_farms(options.trials, 1, 1):
            windows = list_windows(farm)[0][:, :day_count]
            total = observe_statistic(windows.mean((0, 1)) - running_mean, day_count)
            estimate = torch.tensordot((directions @ total).softmax(0), pool, 1)
            errors.append([measure_errors(item, windows, True).numpy() for item in (pool.mean(0), estimate)])
        gain, standard_error = compute_gain(np.array(errors))
        print(f"{day_count} days: {gain:.1f} ± {standard_error:.1f}", flush=True)


if __name__ == "__main__":
    main()
