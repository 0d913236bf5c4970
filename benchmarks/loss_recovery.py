"""Reconstruct synthetic farms' readings from the losses that a gateway declares. Requires PyTorch.

Prints by how many percent a linear regression lowers its prior's mean absolute error on the held-out days,
for temperature and humidity. It knows the versions and the days, and is fitted on other farms. The targets'
figures pass through gateway/jobs/score_noise.py. The trainer has one metric, the mean risk.
"""

import argparse
import math
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn.functional import normalize

from joulefed.gateway.jobs import score_noise
from joulefed.gateway.store.privacy_ledger import MAX_SCORE_FRACTION
from joulefed.learning import noise
from joulefed.learning.held_out import find_held_out_rows
from joulefed.learning.labels import DEFAULT_LABEL_EPSILON, LabelBits, compute_bit_losses
from quality.memory_ledger import MemoryLedger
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
FLIP_PROBABILITY = 1 / (1 + np.exp(DEFAULT_LABEL_EPSILON))
LABEL_VARIANCE = 0.03  # Of a randomized bit, as far as it keeps the regression on labels stable.
CRAFTED_SLOPE = 4.0


class Figures(NamedTuple):
    """In units of their noise."""

    target: Tensor  # (figure,)
    pool: Tensor  # (farm, figure): what each farm would release without noise.


@dataclass
class RecordedNoise(score_noise.ScoreNoise):
    """Keeps the figures that the declared losses are computed from."""

    changes: list[float] = field(default_factory=list)
    level_stds: list[float] = field(default_factory=list)

    def release_change(self, change: float, day_count: int) -> float:
        self.changes.append(super().release_change(change, day_count))
        return self.changes[-1]

    def reserve_levels(self, level_count: int, day_count: int) -> float:
        self.level_stds.append(super().reserve_levels(level_count, day_count))
        return self.level_stds[-1]


def stack_farms(farm_count: int, seed: int, plot_count: int) -> tuple[Tensor, Tensor]:
    """Return the windows (farm, plot, day, 96) and the bits (farm, plot, day)."""
    windows, bits = zip(*map(list_windows, generate_farms(farm_count, seed, plot_count)), strict=True)
    return torch.stack(windows), torch.stack(bits)


def list_versions(windows: Tensor, bits: Tensor, version_count: int, step_count: int) -> list[Layers]:
    """Return the version after `step_count` steps, and successors with noise that return to it."""
    best = train_layers(windows, bits, step_count)
    sizes = [layer.numel() for layer in best]
    versions = [best]
    for index in range(version_count):
        base = versions[-1] if index % VERSIONS_PER_REVERT else best
        rows = torch.randint(len(bits), (256,))
        step = 0.1 * compute_update(base, windows[rows], bits[rows])
        step += noise.VERSION_NOISE_SCALE * VALUE_COUNT**-0.25 * torch.randn(VALUE_COUNT)
        versions.append([old + new.view_as(old) for old, new in zip(base, step.split(sizes), strict=True)])
    return versions


def craft_versions(windows: Tensor, best: Layers, version_count: int) -> list[Layers]:
    """Return `best`, and versions whose risk shows only a window's mean temperature or humidity."""
    versions = [best]
    for index in range(version_count):
        weights = torch.zeros(windows.shape[-1])
        weights[index % 2 :: 2] = 1
        sums = windows @ weights
        sign = 1 if index % 4 < 2 else -1
        layer = sign * CRAFTED_SLOPE * torch.cat((weights, -sums.median()[None])) / sums.std()
        versions.append([layer[None]])
    return versions


def predict_risks(layers: Layers, windows: Tensor) -> Tensor:
    hidden = windows
    for layer in layers:
        outputs = torch.nn.functional.linear(hidden, layer[:, :-1], layer[:, -1])
        hidden = outputs.relu()
    return outputs[..., 0].sigmoid()


def compute_losses(risks: Tensor) -> Tensor:
    """Return the loss of each of `risks` for a bit of 0 and of 1, on a new last axis."""
    label_bits = LabelBits(np.array([0, 1], np.float32), np.float32(FLIP_PROBABILITY))
    return torch.from_numpy(compute_bit_losses(risks[..., None].numpy(), label_bits))


def release_figures(
    losses: Tensor, metrics: Tensor, pool_losses: Tensor, pool_metrics: Tensor, day_count: int, ratio: float
) -> Figures:
    """Score one version per round against version 0. Each tensor's last axis has the versions."""
    time_s = 0.0
    recorded = RecordedNoise(MemoryLedger(lambda: time_s), ratio)
    series = score_noise.ScoreSeries(recorded)
    exact = losses.tolist()
    for version, loss in enumerate(exact):
        time_s += noise.REFILL_INTERVAL_S
        series.release_scores({0: exact[0], version: loss}, 0, day_count, lambda _: {"mean_risk": 0.0})
    std = score_noise.CHANGE_NOISE_STD
    max_norm = score_noise.CHANGE_RATIO_FACTOR * noise.scale_signal_ratio(ratio, day_count)
    changes = ((pool_losses[:, 1:] - pool_losses[:, :1]) / std / max_norm).numpy()
    balances = np.full(len(changes), noise.MAX_BALANCE)
    for column in changes.T:
        limits = np.sqrt(MAX_SCORE_FRACTION * balances)
        column.clip(-limits, limits, out=column)
        balances += noise.REFILL_FRACTION - column**2
    due = [version for version in range(len(exact)) if score_noise.is_release_due(version + 1)]
    stds = torch.tensor(recorded.level_stds)
    metric_stds = score_noise.METRIC_NOISE_FACTOR * stds
    levels = torch.cat((losses[due] / stds, metrics[due] / metric_stds))
    pool_parts = (
        max_norm * torch.from_numpy(changes),
        pool_losses[:, due] / stds,
        pool_metrics[:, due] / metric_stds,
    )
    target = torch.cat((torch.tensor(recorded.changes) / std, levels + torch.randn(len(levels))))
    return Figures(target, torch.cat(pool_parts, 1))


def estimate_windows(pool: Tensor, *parts: Figures) -> Tensor:
    """Return the best linear estimate of the target's windows. `pool` is (farm, day, 96)."""
    prior = pool.mean(0)
    if not parts:
        return prior
    target, features = (torch.cat(items, -1) for items in zip(*parts, strict=True))
    centered = features - features.mean(0)
    matrix = centered @ centered.T + len(pool) * torch.eye(len(pool))
    weights = torch.linalg.solve(matrix, centered @ (target - features.mean(0)))
    return prior + torch.tensordot(weights, pool - prior, 1)


def format_gain(prior_errors: list[Tensor], errors: list[Tensor]) -> str:
    baseline = np.array(prior_errors)
    gains = 100 * (baseline - np.array(errors)) / baseline.mean(0)
    return ", ".join(f"{item.mean():5.1f} ± {item.std() / len(item) ** 0.5:.1f}" for item in gains.T)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plots", type=int, default=10, help="Per farm, each with one sensor.")
    parser.add_argument("--days", type=int, default=HISTORY_DAY_COUNT, help="At most so many held-out ones.")
    parser.add_argument("--trials", type=int, default=100)
    parser.add_argument("--pool-farms", type=int, default=400)
    parser.add_argument("--versions", type=int, nargs="+", default=(1, 96, 672))
    parser.add_argument("--training-steps", type=int, default=400, help="Of the best version.")
    parser.add_argument("--signal-ratio", type=float, default=noise.DEFAULT_SIGNAL_RATIO)
    parser.add_argument("--crafted", action="store_true", help="Score versions that are made to reveal.")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    ratio = arguments.signal_ratio
    torch.manual_seed(0)
    pool, pool_bits = stack_farms(arguments.pool_farms, 0, arguments.plots)
    targets, target_bits = stack_farms(arguments.trials, 1, arguments.plots)
    version_count = max(arguments.versions)
    versions = list_versions(pool.flatten(0, 2), pool_bits.flatten(), version_count, arguments.training_steps)
    if arguments.crafted:
        versions = craft_versions(pool.flatten(0, 2), versions[0], version_count)
    times_s = generate_farms(1, 0, 1)[0].plots[0].labels.times_s[:HISTORY_DAY_COUNT]
    is_held_out = find_held_out_rows("farm", times_s)
    days = np.flatnonzero(is_held_out)[-arguments.days :]
    training_days = np.flatnonzero(~is_held_out)[-noise.FULL_DAY_COUNT :]

    # The targets follow the pool. A row of `losses` has one farm's readings, and a column one set of labels.
    pool_count = len(pool)
    windows = torch.cat((pool, targets))
    bits = torch.cat((pool_bits, target_bits))
    held_out = windows[:, :, days]
    shares = torch.stack((1 - bits, bits), -1)[:, :, days].flatten(1) / (arguments.plots * len(days))
    columns = []
    for layers in versions:
        risks = predict_risks(layers, held_out)
        bit_losses = compute_losses(risks).flatten(1).float()
        columns.append(
            (
                (bit_losses * shares).sum(1),
                shares[pool_count:] @ bit_losses[:pool_count].T,
                risks.mean((1, 2)),
            )
        )
    own_losses, crossed_losses, metrics = (torch.stack(parts, -1) for parts in zip(*columns, strict=True))
    pool_windows = held_out[:pool_count].mean(1)
    training_windows = windows[:, :, training_days].mean(1)
    training_bits = bits[:, :, training_days].mean(1)
    updates = ratio * normalize(compute_update(versions[0], training_windows, training_bits), dim=1)
    labels = bits[:, :, :HISTORY_DAY_COUNT].mean(1) / math.sqrt(LABEL_VARIANCE / arguments.plots)

    errors: dict[str, list[Tensor]] = {}
    for index in range(pool_count, len(windows)):
        label_figures = Figures(labels[index], labels[:pool_count])
        batches = Figures(updates[index] + torch.randn(VALUE_COUNT), updates[:pool_count])
        rows = {"prior": (), "labels alone": (label_figures,), "batches alone": (batches,)}
        for count in arguments.versions:
            own = own_losses[:, : count + 1]
            plain, crossed = (
                release_figures(own[index], metrics[index], losses, metrics[:pool_count], len(days), ratio)
                for losses in (own[:pool_count], crossed_losses[index - pool_count, :, : count + 1])
            )
            rows[f"{count} versions"] = (plain,)
            rows[f"{count} versions, scored with the known labels"] = (crossed,)
            rows[f"{count} versions, over labels alone"] = (plain, label_figures)
        rows[f"{count} versions and the batches"] = (plain, batches)
        for name, parts in rows.items():
            estimate = estimate_windows(pool_windows, *parts)
            errors.setdefault(name, []).append(measure_errors(estimate, held_out[index], True))
    for name in list(errors)[1:]:
        baseline = errors["labels alone" if name.endswith("over labels alone") else "prior"]
        print(f"{name:45} {format_gain(baseline, errors[name])}")


if __name__ == "__main__":
    main()
