"""Estimates a synthetic farm's readings from its batches, as a coordinator could. Requires PyTorch.

Every assumption favours the estimate. The update is one gradient of a model that never changes, on the same
days in every round. The coordinator knows the model, the days and the randomized labels. Its prior is a pool
of synthetic farms, some of which have the target's weather with another offset.
"""

from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import torch
from torch import Tensor
from torch.nn.functional import normalize

from quality.federation import build_inputs
from quality.synthetic_farms import Farm

WIDTHS = (96, 64, 32, 1)
VALUE_COUNT = sum((inputs + 1) * outputs for inputs, outputs in pairwise(WIDTHS))
DAY_VALUE_COUNT = 48  # A window has two days, so it shares half of its values with the next.
CHANNEL_SCALES = torch.tensor((8.0, 18.0))
MATCHING_STEP_COUNT = 120
COMPONENT_COUNT = 128
MIN_WEATHER_DISTANCE_C = 1.0  # Series of the same weather differ only by the sensors' errors.
MASK_TEMPERATURE = 0.05
MODEL_ERROR = 0.02  # Per direction, relative to the signal's norm. It keeps noise-free estimates stable.

Layers = list[Tensor]  # Each (output_count, input_count + 1), with the bias last.


class Observation(NamedTuple):
    """The best linear combination of a farm's batches: `signal_ratio * unit_update + standard normal`."""

    values: Tensor  # (VALUE_COUNT,)
    signal_ratio: float


def list_windows(farm: Farm) -> tuple[Tensor, Tensor]:
    """Return the inputs (plot, day, 96) and the randomized bits (plot, day)."""
    windows = torch.stack([build_inputs(plot.readings, plot.labels.times_s)[0] for plot in farm.plots])
    bits = torch.stack([torch.from_numpy(plot.labels.values > 0.5) for plot in farm.plots])
    return windows, bits.float()


def build_informed_pool(pool: Tensor, windows: Tensor) -> Tensor:
    """Return the farms of `pool` that have other weather than the target's `windows`, at the target's level.

    `pool` is (farm, day, 96) and `windows` (plot, day, 96), for the whole season. A level is the mean
    of each channel.
    """

    def compute_levels(series: Tensor) -> Tensor:
        return series.unflatten(-1, (-1, 2)).mean((-3, -2)).repeat(1, WIDTHS[0] // 2)[:, None]

    target = windows.mean(0, keepdim=True)
    shifted = pool - compute_levels(pool) + compute_levels(target)
    distances_c = (shifted - target)[..., ::2].abs().mean((1, 2)) * CHANNEL_SCALES[0]
    return shifted[distances_c > MIN_WEATHER_DISTANCE_C]


def train_layers(windows: Tensor, bits: Tensor, step_count: int) -> Layers:
    """Return a ReLU network after `step_count` steps of SGD on `windows` (n, 96)."""
    generator = torch.Generator().manual_seed(0)
    shapes = [(outputs, inputs + 1) for inputs, outputs in pairwise(WIDTHS)]
    layers = [torch.randn(shape, generator=generator) / shape[1] ** 0.5 for shape in shapes]
    for rows in torch.randint(len(bits), (step_count, 256), generator=generator):
        update = compute_update(layers, windows[rows], bits[rows])
        for layer, change in zip(layers, update.split([layer.numel() for layer in layers]), strict=True):
            layer += 0.1 * change.view_as(layer)
    return layers


def compute_update(layers: Layers, windows: Tensor, bits: Tensor, shares: Tensor | float = 1.0) -> Tensor:
    """Return the log loss's mean negative gradient (..., VALUE_COUNT) for `windows` (..., n, 96).

    `shares` (n,) scales each window's part. Autograd sees each ReLU's mask as a sigmoid.
    """
    layer_inputs = []
    masks = []
    hidden = windows
    for layer in layers:
        layer_inputs.append(torch.nn.functional.pad(hidden, (0, 1), value=1.0))
        outputs = layer_inputs[-1] @ layer.T
        mask = (outputs > 0).float()
        if windows.requires_grad:
            soft_mask = (outputs / MASK_TEMPERATURE).sigmoid()
            mask = mask + soft_mask - soft_mask.detach()
        masks.append(mask)
        hidden = outputs.relu()
    errors = (shares * (bits - outputs[..., 0].sigmoid()) / windows.shape[-2])[..., None]
    gradients = []
    for index in reversed(range(len(layers))):
        gradients.insert(0, (errors.mT @ layer_inputs[index]).flatten(-2))
        if index:
            errors = errors @ layers[index][:, :-1] * masks[index - 1]
    return torch.cat(gradients, -1)


def measure_errors(estimates: Tensor, windows: Tensor, is_ordered: bool) -> Tensor:
    """Return the mean absolute errors (°C, percent) of `estimates` (n, 96) for `windows` (plot, day, 96).

    Unless the estimates are in the order of the days, each window is compared with the nearest one.
    """
    if not is_ordered:
        estimates = estimates[torch.cdist(windows, estimates[None]).argmin(-1)]
    return (estimates - windows).abs().reshape(-1, 2).mean(0) * CHANNEL_SCALES


@dataclass
class Estimator:
    """Each `estimate_` method returns one window per day."""

    layers: Layers
    pool: Tensor  # (farm, day, 96): other farms' windows on the target's days.
    bits: Tensor  # (day,): the mean of the target's plots.
    shares: Tensor  # (day,)

    @cached_property
    def prior_mean(self) -> Tensor:
        return self.pool.mean(0)

    @cached_property
    def centroids(self) -> Tensor:
        """The best unordered estimates without any batch, by k-means."""
        samples = self.pool.flatten(0, 1)[:: max(len(self.bits) // 2, 1) | 1]
        centroids = samples[torch.linspace(0, len(samples) - 1, len(self.bits)).long()]
        for _ in range(15):
            members = torch.eye(len(centroids))[torch.cdist(samples, centroids).argmin(1)]
            centroids = (members.T @ samples + centroids) / (members.sum(0)[:, None] + 1)
        return centroids

    def estimate_posterior_mean(self, observation: Observation) -> Tensor:
        """Weight each farm of the pool by its likelihood. For that prior, no estimate has a lower error."""
        log_likelihoods = observation.signal_ratio * (self._unit_updates @ observation.values)
        return torch.tensordot(log_likelihoods.softmax(0), self.pool, 1)

    def estimate_by_regression(self, observation: Observation) -> Tensor:
        """Apply the best linear map from updates to windows, as the pool's covariances give it."""
        mean_update, left, singular_values, right = self._principal_components
        noise_variance = observation.signal_ratio**-2 + MODEL_ERROR**2
        scores = right.T @ (observation.values / observation.signal_ratio - mean_update)
        weights = left @ (scores * singular_values / (singular_values**2 + len(left) * noise_variance))
        return self.prior_mean + torch.tensordot(weights, self.pool - self.prior_mean, 1)

    def estimate_from_row_space(self, observation: Observation) -> Tensor:
        """Solve for overlapping windows that lie in the row space of the first layer's update.

        For one day this is the top singular vector.
        """
        day_count = len(self.bits)
        first_layer = observation.values[: self.layers[0].numel()].view_as(self.layers[0]).double()
        _, singular_values, directions = torch.linalg.svd(first_layer)
        null_space = directions[day_count:]
        # The noise tilts the weakest direction of the row space by about this angle per dimension.
        signal_value = (singular_values[day_count - 1] ** 2 - sum(first_layer.shape)).clamp(min=1e-2).sqrt()
        noise_edge = sum(size**0.5 for size in first_layer.shape)
        if singular_values[day_count - 1] < noise_edge:
            signal_value = observation.signal_ratio / day_count / 10
        null_precision = null_space.T @ null_space * signal_value**2 / WIDTHS[0]
        basis = self._basis.double()
        prior_precision = torch.linalg.inv(basis.T @ basis)
        size = DAY_VALUE_COUNT * (day_count + 1)
        matrix = torch.zeros(size, size, dtype=torch.float64)
        constants = torch.zeros(size, dtype=torch.float64)
        for day, mean in enumerate(self.prior_mean.double()):
            rows = slice(DAY_VALUE_COUNT * day, DAY_VALUE_COUNT * day + WIDTHS[0])
            matrix[rows, rows] += null_precision[:-1, :-1] + prior_precision
            constants[rows] += prior_precision @ mean - null_precision[:-1, -1]
        return torch.linalg.solve(matrix, constants).unfold(0, WIDTHS[0], DAY_VALUE_COUNT).float()

    def estimate_by_gradient_matching(self, observation: Observation) -> Tensor:
        """Maximize the likelihood of all layers times a Gaussian prior. The estimates are unordered."""
        offsets = torch.zeros_like(self.centroids, requires_grad=True)
        optimizer = torch.optim.Adam([offsets], 0.05)
        schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, MATCHING_STEP_COUNT)
        signal_ratio = observation.signal_ratio
        gain = signal_ratio / (1 + (MODEL_ERROR * signal_ratio) ** 2)
        for _ in range(MATCHING_STEP_COUNT):
            windows = self.centroids + offsets @ self._basis
            update = compute_update(self.layers, windows, self.bits, self.shares)
            loss = offsets.square().sum() / 2 - gain * (normalize(update, dim=0) @ observation.values)
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
            schedule.step()
        return self.centroids + offsets.detach() @ self._basis

    @cached_property
    def _unit_updates(self) -> Tensor:
        updates = [compute_update(self.layers, part, self.bits, self.shares) for part in self.pool.split(250)]
        return normalize(torch.cat(updates), dim=1)

    @cached_property
    def _principal_components(self) -> tuple[Tensor, Tensor, Tensor, Tensor]:
        mean_update = self._unit_updates.mean(0)
        return mean_update, *torch.svd_lowrank(self._unit_updates - mean_update, COMPONENT_COUNT)

    @cached_property
    def _basis(self) -> Tensor:
        """(96, 96): a standard normal row times this has the covariance of the pool's windows."""
        variances, vectors = torch.linalg.eigh(self.pool.flatten(0, 1).T.cov())
        return (vectors * variances.clamp(min=1e-5).sqrt()).T
