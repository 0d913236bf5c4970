"""Scoring of versions on the labels that no job gets.

The scores leave the farm. So they use only randomized labels, and the gateway computes them itself from the
trainer's predictions. Exact losses of many versions would still be as many equations in the readings. So a
farm that adds noise to its batches adds some to each loss and each of the trainer's metrics too.
"""

import math
import os
import zlib
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import structlog

from joulefed.client.versions import CachedModel
from joulefed.gateway.backhaul.declared_model import DeclaredModel
from joulefed.gateway.backhaul.round_tracker import ModelView
from joulefed.gateway.jobs.held_out_predictions import HeldOutPredictor
from joulefed.gateway.jobs.job_labels import Farm, JobLabels
from joulefed.gateway.store.kept_versions import KeptVersions
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, run_in_trainer_thread
from joulefed.learning.blocks import Floats, Values
from joulefed.learning.held_out import compute_validation_losses
from joulefed.learning.metrics import compute_metric_means, get_metric_ranges, round_metric
from joulefed.learning.noise import draw_normals
from joulefed.learning.series import Observations, encode_rows
from joulefed.learning.trainer import Trainer
from joulefed.protocol.training import MAX_VALIDATION_LOSS, Validation, VersionLoss

MIN_LABEL_COUNT = 4  # The loss on fewer would say much about the readings of one day.
SUM_NOISE_STD = 1.0  # About the loss of one label, or the range of a metric.

logger = structlog.get_logger()


class LossNoise:
    """Standard normal values by key. A second draw for the same sum would average the first away."""

    def __init__(self) -> None:
        self._values: dict[Hashable, float] = {}
        self._used_keys: set[Hashable] = set()

    def draw_value(self, key: Hashable) -> float:
        self._used_keys.add(key)
        return self._values.setdefault(key, float(draw_normals(1, os.urandom)[0]))

    def discard_unused_values(self) -> None:
        """Keep only those that were drawn since the last call."""
        self._values = {key: self._values[key] for key in self._used_keys}
        self._used_keys = set()


@dataclass
class Validator:
    trainer: Trainer
    labels: JobLabels
    readings: ReadingsStore
    view: ModelView
    versions: KeptVersions
    declared: DeclaredModel

    def __post_init__(self) -> None:
        self.rounds = self.view.rounds
        self._noise = LossNoise()
        self._predictor = HeldOutPredictor(self.trainer, self.readings)

    async def report_validations(self) -> None:
        """Declare the scores whenever the labels or the versions change, forever."""
        farm: Farm | None = None
        versions: list[int] = []

        def is_due() -> bool:
            has_changed = self.labels.farm is not farm or self._list_versions() != versions
            return has_changed and self.view.terms is not None and not self.labels.is_key_pending

        while True:
            await self.rounds.changes.wait_until(is_due)
            if self.labels.farm is farm:
                await self.rounds.wait_for_scoring_time()
            if self.labels.is_key_pending:
                continue
            farm = self.labels.farm
            versions = self._list_versions()
            models = [self.versions.models[version] for version in versions]
            histories = {plot_id: self.labels.get_held_out_history(plot_id) for plot_id in farm.observations}
            try:
                validation = await run_in_trainer_thread(
                    DEFAULT_TIMEOUT_S, self._score_models, farm, histories, models, trainer=self.trainer
                )
            except Exception as error:  # A damaged disk or a fault in the trainer must not stop the jobs.
                logger.warning("versions_not_scored", error=str(error))
                continue
            if self.labels.farm is farm:  # Otherwise the key may have changed.
                self.declared.set_validation(validation)

    def _list_versions(self) -> list[int]:
        if not self.view.is_scored_here():
            return []
        return [model.version for model in self.versions.list_scored_models()]

    def _score_models(
        self, farm: Farm, histories: Mapping[str, Observations], models: Sequence[CachedModel]
    ) -> Validation:
        label_tag = compute_label_tag(farm.observations)
        covered_labels: set[tuple[str, int]] = set()
        label_parts: list[Values] = []
        prediction_parts = []
        for item, predictions in self._predictor.predict_labels(farm, histories, models):
            is_covered = np.isfinite(predictions).any(axis=0)
            times_s = item.labels.times_s[is_covered]
            self.labels.record_use(item.plot_id, times_s)
            covered_labels.update((item.plot_id, time_s) for time_s in times_s.tolist())
            label_parts.append(item.labels.values[is_covered])
            prediction_parts.append(predictions[:, is_covered])
        if len(covered_labels) < MIN_LABEL_COUNT:
            return Validation(label_tag)
        labels = np.concatenate(label_parts)
        rows = np.concatenate(prediction_parts, axis=1)
        by_version = {model.version: row for model, row in zip(models, rows, strict=True)}
        losses = compute_validation_losses(by_version, labels, self.trainer.observation_range)
        label_count = len(covered_labels)
        noise_std = compute_sum_noise_std(self.view) / label_count
        results = []
        for version, row in by_version.items():
            loss = losses[version] + noise_std * self._noise.draw_value((version, label_tag))
            metrics = {}
            for name, mean in self._compute_metrics(row, labels).items():
                fraction = mean + noise_std * self._noise.draw_value((version, label_tag, name))
                metrics[name] = round_metric(fraction, get_metric_ranges(self.trainer)[name])
            results.append(VersionLoss(version, round_loss(loss), metrics or None))
        self._noise.discard_unused_values()
        return Validation(label_tag, label_count, tuple(results))

    def _compute_metrics(self, predictions: Floats, labels: Values) -> dict[str, float]:
        try:
            return compute_metric_means(self.trainer, predictions, labels)
        except Exception as error:
            logger.warning("metrics_not_computed", error=str(error))
            return {}


def compute_sum_noise_std(view: ModelView) -> float:
    """Return the noise of a sum over the labels. All models' losses then reveal as much as one's would."""
    return SUM_NOISE_STD * math.sqrt(len(view.rounds.terms or ()) or 1) if view.config.adds_noise else 0.0


def round_loss(loss: float) -> float:
    return float(f"{min(max(loss, 0.0), MAX_VALIDATION_LOSS):.5g}")


def compute_label_tag(observations: Mapping[str, Observations]) -> int:
    tag = 0
    for _, history in sorted(observations.items()):
        tag = zlib.crc32(encode_rows(history.times_s, history.values[:, None]), tag)
    return tag
