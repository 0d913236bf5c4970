"""Estimates readings from any figures with Gaussian noise, given those of a pool of farms. Requires PyTorch.

The likelihood needs only inner products of the farms' figures. Independent figures add their products, so
batches, losses and metrics combine in one estimate. For the pool's prior, the posterior is the best estimate.
"""

from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

NOISE_DRAW_COUNT = 3  # Per target.
MODEL_ERROR = 0.003  # Of the figures' variance. It keeps the regression stable without noise.
QUADRATIC_RIDGE = 0.05  # Of the kernel's diagonal, for the same purpose.


class Products(NamedTuple):
    """Float64 inner products with the pool's figures, which are centered and in units of their noise."""

    pool: Tensor  # (pool farm, pool farm)
    targets: Tensor  # (target, pool farm): without the noise.
    noise: Tensor  # (draw, target, pool farm)

    def scale_signal(self, factor: float) -> "Products":
        return Products(factor**2 * self.pool, factor**2 * self.targets, factor * self.noise)


def compute_products(figures: Tensor, pool_count: int) -> Products:
    """`figures` (farm, figure) are in units of their noise and have the pool first. They are overwritten."""
    figures -= figures[:pool_count].mean(0)
    pool, targets = (figures @ figures[:pool_count].T).double().split((pool_count, len(figures) - pool_count))
    variances, vectors = torch.linalg.eigh(pool)
    normals = torch.randn(NOISE_DRAW_COUNT, *targets.shape, dtype=torch.float64)
    return Products(pool, targets, normals * variances.clamp(min=0).sqrt() @ vectors.T)


def sum_products(*parts: Products) -> Products:
    return Products(*(sum(tensors) for tensors in zip(*parts, strict=True)))


def compute_posterior_weights(products: Products) -> Tensor:
    return (products.targets + products.noise - products.pool.diagonal() / 2).softmax(-1)


def compute_regression_weights(products: Products) -> Tensor:
    """Return the weights of the best linear estimate, which also works if no farm of the pool is similar."""
    pool_count = len(products.pool)
    ridge = pool_count + MODEL_ERROR * products.pool.trace()
    inverse = torch.linalg.inv(products.pool + ridge * torch.eye(pool_count))
    return 1 / pool_count + (products.targets + products.noise).float() @ inverse.float()


def compute_quadratic_weights(products: Products) -> Tensor:
    """Regress on squared products, which ignore the signs that unknown labels give the gradients."""
    kernel = products.pool.square()
    means = kernel.mean(0)
    features = (products.targets + products.noise).square() - products.pool.diagonal() - means
    features -= features.mean(-1, keepdim=True)
    kernel += means.mean() - means - means[:, None]
    ridge = QUADRATIC_RIDGE * kernel.diagonal().mean() + len(kernel) * products.pool.diagonal().mean()
    inverse = torch.linalg.inv(kernel + ridge * torch.eye(len(kernel)))
    return 1 / len(kernel) + features.float() @ inverse.float()


def measure_gain(products: Products, windows: Tensor) -> tuple[float, float]:
    """Return `compute_gain` of the best method.

    `windows` is (farm, day, 96), with the pool first.
    """
    pool_count = len(products.pool)
    pool = windows[:pool_count].flatten(1)
    targets = windows[pool_count:].flatten(1)

    def measure_errors(estimates: Tensor) -> Tensor:
        return (estimates - targets).abs().view(-1, len(targets), targets.shape[1] // 2, 2).mean((0, 2))

    prior_errors = measure_errors(pool.mean(0))
    gains = []
    for compute_weights in (compute_posterior_weights, compute_regression_weights, compute_quadratic_weights):
        errors = measure_errors(compute_weights(products).float() @ pool)
        gains.append(compute_gain(torch.stack((prior_errors, errors), 1).numpy()))
    return max(gains)


def compute_gain(errors: np.ndarray) -> tuple[float, float]:
    """Return the percent that the better channel gains, and its standard error. `errors` is (trial, 2, 2)."""
    gains = 100 * (errors[:, 0] - errors[:, 1]) / errors[:, 0].mean(0)
    channel = gains.mean(0).argmax()
    return gains[:, channel].mean(), gains[:, channel].std() / len(gains) ** 0.5
