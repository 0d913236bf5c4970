"""Reconstruct synthetic farms' readings from the losses that a gateway declares. Requires PyTorch.

Prints by how many percent a linear regression lowers the mean absolute error of its prior, for temperature
and humidity. It knows the versions, the days and the randomized labels, and is fitted on other farms.
The losses and their noise follow gateway/jobs/validation.py and scoring.py, without a running gateway.
"""

import argparse
import os

import numpy as np
import torch
from torch import Tensor

from joulefed.gateway.jobs.validation import SUM_NOISE_STD
from joulefed.learning.held_out import find_held_out_rows
from joulefed.learning.labels import DEFAULT_LABEL_EPSILON, LabelBits, compute_bit_losses
from joulefed.learning.noise import VERSION_NOISE_SCALE, draw_normals
from quality.reconstruction import (
    VALUE_COUNT,
    Layers,
    compute_update,
    list_windows,
    measure_errors,
    train_layers,
)
from quality.synthetic_farms import HISTORY_DAY_COUNT, generate_farms

VERSIONS_PER_REVERT = 5
SCORED_DAYS = slice(HISTORY_DAY_COUNT, HISTORY_DAY_COUNT + 7)
FLIP_PROBABILITY = 1 / (1 + np.exp(DEFAULT_LABEL_EPSILON))
MODEL_ERROR = 0.01  # Of a mean loss. It keeps noise-free estimates stable.


def stack_farms(farm_count: int, seed: int, plot_count: int) -> tuple[Tensor, Tensor]:
    """Return the windows (farm, plot, day, 96) and the bits (farm, plot, day)."""
    windows, bits = zip(*map(list_windows, generate_farms(farm_count, seed, plot_count)), strict=True)
    return torch.stack(windows), torch.stack(bits)


def list_versions(windows: Tensor, bits: Tensor, version_count: int) -> list[Layers]:
    """Return versions with the default noise, which return to a trained one as after a rest."""
    best = train_layers(windows, bits, 400)
    sizes = [layer.numel() for layer in best]
    versions = []
    for index in range(version_count):
        base = versions[-1] if index % VERSIONS_PER_REVERT else best
        rows = torch.randint(len(bits), (256,))
        step = 0.1 * compute_update(base, windows[rows], bits[rows])
        step += VERSION_NOISE_SCALE * VALUE_COUNT**-0.25 * torch.randn(VALUE_COUNT)
        versions.append([old + new.view_as(old) for old, new in zip(base, step.split(sizes), strict=True)])
    return versions


def compute_losses(layers: Layers, windows: Tensor) -> Tensor:
    """Return the loss of each window for a bit of 0 and of 1, on a new last axis."""
    hidden = windows
    for layer in layers:
        outputs = torch.nn.functional.linear(hidden, layer[:, :-1], layer[:, -1])
        hidden = outputs.relu()
    label_bits = LabelBits(np.array([0, 1], np.float32), np.float32(FLIP_PROBABILITY))
    return torch.from_numpy(compute_bit_losses(outputs.sigmoid().numpy(), label_bits))


def measure_gain(
    pool: Tensor, targets: Tensor, pool_figures: Tensor, figures: Tensor, noise_std: float
) -> str:
    """Return the gains. Target i declares `figures[i]`, and the pool would declare `pool_figures[i]`."""
    pool = pool.mean(1)
    prior = pool.mean(0)
    errors = []
    for windows, features, declared in zip(targets, pool_figures, figures, strict=True):
        declared = declared + noise_std * torch.from_numpy(draw_normals(len(declared), os.urandom))
        centered = (features - features.mean(0)).double()
        ridge = len(pool) * (noise_std**2 + MODEL_ERROR**2) * torch.eye(len(declared))
        weights = centered @ torch.linalg.solve(centered.T @ centered + ridge, declared - features.mean(0))
        estimate = prior + torch.tensordot(weights.float(), pool - prior, 1)
        errors.append([measure_errors(item, windows, True).numpy() for item in (prior, estimate)])
    prior_errors, estimate_errors = np.swapaxes(errors, 0, 1)
    gains = 100 * (prior_errors - estimate_errors) / prior_errors.mean(0)
    return ", ".join(f"{item.mean():5.1f} ± {item.std() / len(item) ** 0.5:.1f}" for item in gains.T)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plots", type=int, default=10, help="Per farm, each with one sensor.")
    parser.add_argument("--trials", type=int, default=100)
    parser.add_argument("--pool-farms", type=int, default=400)
    parser.add_argument("--versions", type=int, nargs="+", default=(1, 96, 672))
    parser.add_argument("--noise-factors", type=float, nargs="+", default=(1,), help="For validation.")
    parser.add_argument("--score-noise-stds", type=float, nargs="+", default=(0,), help="Per label.")
    arguments = parser.parse_args()
    torch.manual_seed(0)
    pool, pool_bits = stack_farms(arguments.pool_farms, 0, arguments.plots)
    targets, target_bits = stack_farms(arguments.trials, 1, arguments.plots)
    one_hot_bits = torch.stack((1 - target_bits, target_bits), -1)
    versions = list_versions(pool.flatten(0, 2), pool_bits.flatten(), max(arguments.versions))

    def compute_figures(layers: Layers, days: slice | Tensor) -> tuple[Tensor, Tensor]:
        """Return each day's mean loss with each target's labels: the pool's, and the target's own."""
        bits = one_hot_bits[:, :, days] / arguments.plots
        return (
            torch.einsum("fpdb,tpdb->tfd", compute_losses(layers, pool[:, :, days]), bits),
            torch.einsum("tpdb,tpdb->td", compute_losses(layers, targets[:, :, days]), bits),
        )

    pool_figures, figures = compute_figures(versions[0], SCORED_DAYS)
    for std in arguments.score_noise_stds:
        windows = (pool[:, :, SCORED_DAYS], targets[:, :, SCORED_DAYS])
        gain = measure_gain(*windows, pool_figures, figures, std / arguments.plots**0.5)
        print(f"7 days of new observations, noise {std:g}: {gain}", flush=True)

    times_s = generate_farms(1, 0, 1)[0].plots[0].labels.times_s[:HISTORY_DAY_COUNT]
    days = torch.from_numpy(np.flatnonzero(find_held_out_rows("farm", times_s)))
    columns = [[part.mean(-1) for part in compute_figures(layers, days)] for layers in versions]
    pool_figures, figures = (torch.stack(parts, -1) for parts in zip(*columns, strict=True))
    windows = (pool[:, :, days], targets[:, :, days])
    for factor in arguments.noise_factors:
        noise_std = factor * SUM_NOISE_STD / (len(days) * arguments.plots)
        for count in arguments.versions:
            gain = measure_gain(*windows, pool_figures[..., :count], figures[..., :count], noise_std)
            print(f"{len(days)} held-out days, {count} versions, noise {noise_std:.4f}: {gain}", flush=True)


if __name__ == "__main__":
    main()
