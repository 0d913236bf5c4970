"""The noise in the losses that leave a farm. Its budgets bound them all together (journal/score-noise.md).

A *change* is the difference of two losses on the same labels, and the fleet's choice needs only changes. Each
gets constant noise, and spends its squared size in units of that noise. One that the budget cannot afford is
shortened. So all changes together are a vector of bounded norm plus Gaussian noise, and small ones are cheap.

A *level* is a loss itself, or a trainer's metric, and only operators read it. Few versions get one, and its
noise grows as its budget shrinks. The other versions' losses are sums of figures that have already left.
"""

import math
import os
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from joulefed.gateway.store.privacy_ledger import LedgerStore
from joulefed.learning.noise import RandomBytes, draw_normals, scale_signal_ratio
from joulefed.protocol.training import MAX_VALIDATION_LOSS

CHANGE_NOISE_STD = 0.03
CHANGE_RATIO_FACTOR = 1.5  # The signal ratio of all changes together, over `update_signal_ratio`.
LEVEL_UNIT = 0.08  # All levels together reveal as much as one with this noise over `update_signal_ratio`.
METRIC_NOISE_FACTOR = 2.0  # Per range. A metric such as the mean risk differs more between farms than a loss.
MAX_LEVEL_INTERVAL = 16  # In versions.
CHANCE_LOSS = math.log(2)


def is_release_due(version_count: int) -> bool:
    """Return whether the `version_count`-th version gets a figure that is too costly for each."""
    return version_count.bit_count() == 1 or version_count % MAX_LEVEL_INTERVAL == 0


@dataclass
class ScoreNoise:
    """The budgets are in `ledger`, so all models and restarts share them."""

    ledger: LedgerStore
    total_ratio: float
    random_bytes: RandomBytes = os.urandom

    def release_change(self, change: float, day_count: int) -> float:
        """Return what may leave of `change`, whose labels are of `day_count` days."""
        max_norm = CHANGE_NOISE_STD * CHANGE_RATIO_FACTOR * scale_signal_ratio(self.total_ratio, day_count)
        spent = self.ledger.spend_on_score("change_budget", (change / max_norm) ** 2)
        return math.copysign(max_norm * math.sqrt(spent), change) + self.draw_noise(CHANGE_NOISE_STD)

    def reserve_levels(self, level_count: int, day_count: int) -> float:
        """Return the noise that each of `level_count` levels needs; infinity if the budget is empty."""
        spent = self.ledger.spend_on_score("level_budget", math.inf)
        signal_ratio = scale_signal_ratio(self.total_ratio, day_count) * math.sqrt(spent / level_count)
        return LEVEL_UNIT / signal_ratio if signal_ratio else math.inf

    def draw_noise(self, std: float) -> float:
        return std * float(draw_normals(1, self.random_bytes)[0])


class ReleasedScore(NamedTuple):
    loss: float
    variance: float  # Of the noise in `loss`.
    metrics: Mapping[str, float] = {}  # As fractions of their ranges.


class ScoreSeries:
    """One model's released scores. Each version is released once, even if the labels change."""

    def __init__(self, noise: ScoreNoise) -> None:
        self.reference = ReleasedScore(CHANCE_LOSS, MAX_VALIDATION_LOSS**2)  # That of the best version.
        self.noise = noise
        self._scores: dict[int, ReleasedScore] = {}
        self._version_count = 0

    def release_scores(
        self,
        losses: Mapping[int, float],
        best_version: int | None,
        day_count: int,
        compute_metrics: Callable[[int], Mapping[str, float]],
    ) -> dict[int, ReleasedScore]:
        """Return the scores of the best version and the later ones. `losses` has the exact ones."""
        reference_version = min(losses)
        if best_version is not None and best_version in losses:
            reference_version = best_version
        versions = sorted(version for version in losses if version >= reference_version)
        if reference_version not in self._scores:
            self._scores.clear()
        self._scores = {version: self._scores[version] for version in versions if version in self._scores}
        for version in versions:
            if version in self._scores:
                continue
            if version == reference_version:
                self._scores[version] = ReleasedScore(self.reference.loss, self.reference.variance)
            else:
                change = self.noise.release_change(losses[version] - losses[reference_version], day_count)
                loss, variance, _ = self._scores[reference_version]
                self._scores[version] = ReleasedScore(loss + change, variance + CHANGE_NOISE_STD**2)
            self._version_count += 1
            if is_release_due(self._version_count):
                self._release_levels(version, losses[version], compute_metrics(version), day_count)
        self.reference = self._scores[reference_version]
        return dict(sorted(self._scores.items()))

    def _release_levels(
        self, version: int, exact_loss: float, exact_metrics: Mapping[str, float], day_count: int
    ) -> None:
        """Combine the new level with the earlier figures. All losses move together, so no change does."""
        noise_std = self.noise.reserve_levels(1 + len(exact_metrics), day_count)
        if noise_std > MAX_VALIDATION_LOSS:
            return
        loss, variance, _ = self._scores[version]
        gain = variance / (variance + noise_std**2)
        shift = gain * (exact_loss + self.noise.draw_noise(noise_std) - loss)
        metrics = {
            name: fraction + self.noise.draw_noise(METRIC_NOISE_FACTOR * noise_std)
            for name, fraction in exact_metrics.items()
        }
        self._scores = {
            key: ReleasedScore(
                score.loss + shift, (1 - gain) * variance, metrics if key == version else score.metrics
            )
            for key, score in self._scores.items()
        }
