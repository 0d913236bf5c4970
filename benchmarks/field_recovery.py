"""Reconstruct synthetic farms' readings from figures that have no noise. Requires PyTorch.

Prints the percent that an estimate gains on its prior if the coordinator learns each figure. It runs no
gateway: journal/independent-recovery.md says which message carries, or carried, each figure.
"""

import argparse

import numpy as np
import torch
from torch import Tensor

from joulefed.learning.noise import FULL_DAY_COUNT
from joulefed.simulation.weather import load_weather
from loss_recovery import list_versions
from quality.posterior import compute_gain, compute_products, measure_gain
from quality.reconstruction import compute_update, list_windows
from quality.synthetic_farms import LEAD_DAY_COUNT, Farm, generate_farms

TRAINING_STEP_COUNT = 400
VERSION_COUNT = 12  # A bisection of each takes eight rounds.
RESOLUTION = 1 / 30  # Of a bisected figure: a logarithm, or a temperature in units of 8 °C.
HARVEST_ERROR = 0.1  # Relative, per day.


def measure_daily_gain(figures: Tensor, windows: Tensor, pool_count: int) -> tuple[float, float]:
    """Regress each of `windows` (farm, day, 96) on `figures` (farm, day) of three days, and on their mean.

    So few coefficients cannot recognize a farm's dates in the one year of weather.
    """
    features = figures.unfold(1, 3, 1)
    features = torch.cat((features, figures.mean(1)[:, None, None].expand(*features.shape[:2], 1)), -1)
    features -= features[:pool_count].mean(0)
    residuals = windows[:, 1:-1] - windows[:pool_count, 1:-1].mean(0)
    inverse = torch.linalg.pinv(features[:pool_count].flatten(0, 1), rtol=1e-4)
    estimates = features[pool_count:] @ (inverse @ residuals[:pool_count].flatten(0, 1))
    errors = torch.stack((residuals[pool_count:], residuals[pool_count:] - estimates), 1)
    return compute_gain(errors.abs().unflatten(-1, (-1, 2)).mean((2, 3)).numpy())


def draw_relative_harvests(farms: list[Farm]) -> Tensor:
    """Return a solar sensor's energy (farm, day), over its mean, since the panel's size is unknown."""
    daily = load_weather().ghi_w_m2.reshape(-1, 24).sum(1)
    days = np.array([farm.first_day for farm in farms])[:, None] + LEAD_DAY_COUNT + np.arange(FULL_DAY_COUNT)
    harvests = torch.from_numpy(daily[days]).float() * (1 + HARVEST_ERROR * torch.randn(days.shape))
    return harvests / harvests.mean(1, keepdim=True)


def compute_median_norms(windows: Tensor, bits: Tensor, pool_count: int) -> Tensor:
    """Return the median norm of the sensors' updates (farm, version), for versions that training yields."""
    examples = (part[:pool_count].flatten(0, 2) for part in (windows, bits))
    versions = list_versions(*examples, VERSION_COUNT - 1, TRAINING_STEP_COUNT)
    return torch.tensor(
        [
            [compute_update(layers, *farm).norm(dim=1).median() for layers in versions]
            for farm in zip(windows, bits, strict=True)
        ]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plots", type=int, default=30, help="Per farm, each with one sensor.")
    parser.add_argument("--pool-farms", type=int, default=600)
    parser.add_argument("--trials", type=int, default=300)
    options = parser.parse_args()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    pool_count = options.pool_farms
    farms = generate_farms(pool_count, 0, options.plots) + generate_farms(options.trials, 1, options.plots)
    windows, bits = (
        torch.stack(parts)[:, :, :FULL_DAY_COUNT] for parts in zip(*map(list_windows, farms), strict=True)
    )
    scored = windows[:, 0]
    bisected = {
        "the median update norms": compute_median_norms(windows, bits, pool_count).log(),
        "the warmest window's temperature": windows[..., ::2].mean(-1).amax((1, 2))[:, None],
    }
    gains = {
        "the randomized labels": measure_daily_gain(bits.mean(1), scored, pool_count),
        "a solar sensor's daily harvest": measure_daily_gain(
            draw_relative_harvests(farms), scored, pool_count
        ),
    }
    for name, figures in bisected.items():
        gains[name] = measure_gain(compute_products(figures / RESOLUTION, pool_count), scored)
    for name, (gain, standard_error) in gains.items():
        print(f"{name:35} {gain:5.1f} ± {standard_error:.1f}")


if __name__ == "__main__":
    main()
