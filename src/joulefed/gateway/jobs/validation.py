"""Scoring of versions on the labels that no job gets.

The scores leave the farm. So they use only randomized labels, and the gateway computes them itself from the
trainer's predictions. Exact losses of many versions would still be as many equations in the readings. So a
farm that adds noise to its batches sends them through `score_noise`.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import structlog

from joulefed.client.versions import CachedModel
from joulefed.gateway.backhaul.declared_model import DeclaredModel
from joulefed.gateway.backhaul.round_tracker import ModelView
from joulefed.gateway.jobs.held_out_predictions import HeldOutPredictor, LabelId, count_label_days
from joulefed.gateway.jobs.job_labels import Farm, JobLabels
from joulefed.gateway.jobs.score_noise import CHANCE_LOSS, ScoreSeries
from joulefed.gateway.store.kept_versions import KeptVersions
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, run_in_trainer_thread
from joulefed.learning.blocks import Floats, Values
from joulefed.learning.held_out import compute_validation_losses
from joulefed.learning.metrics import compute_metric_means, get_metric_ranges, round_metric
from joulefed.learning.series import Observations
from joulefed.learning.trainer import Trainer
from joulefed.protocol.training import MAX_VALIDATION_LOSS, Validation, VersionLoss

MIN_LABEL_COUNT = 4  # The loss on fewer would say much about the readings of one day.

logger = structlog.get_logger()


@dataclass
class Validator:
    trainer: Trainer
    labels: JobLabels
    readings: ReadingsStore
    view: ModelView
    versions: KeptVersions
    declared: DeclaredModel
    series: ScoreSeries | None  # None for exact scores.

    def __post_init__(self) -> None:
        self.rounds = self.view.rounds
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
        if self.declared.withholds_results or not self.view.is_scored_here():
            return []
        return [model.version for model in self.versions.list_scored_models()]

    def _score_models(
        self, farm: Farm, histories: Mapping[str, Observations], models: Sequence[CachedModel]
    ) -> Validation:
        label_tag = farm.label_tag
        covered_ids: set[LabelId] = set()
        label_parts: list[Values] = [np.empty(0, np.float32)]
        prediction_parts: list[Floats] = [np.empty((len(models), 0))]
        by_sensor, label_ids = self._predictor.predict_labels(farm, histories, models)
        for item, predictions in by_sensor:
            is_covered = np.isfinite(predictions).any(axis=0)
            times_s = item.labels.times_s[is_covered]
            self.labels.record_use(item.plot_id, times_s)
            covered_ids.update((item.plot_id, time_s) for time_s in times_s.tolist())
            label_parts.append(item.labels.values[is_covered])
            prediction_parts.append(predictions[:, is_covered])
        series = self.series
        # What the trainer covers can depend on the readings, and the count gets no noise.
        label_count = len(label_ids if series else covered_ids)
        if label_count < MIN_LABEL_COUNT:
            return Validation(label_tag)
        labels = np.concatenate(label_parts)
        rows = np.concatenate(prediction_parts, axis=1)
        by_version = {model.version: row for model, row in zip(models, rows, strict=True)}
        losses = dict.fromkeys(by_version, CHANCE_LOSS)
        if len(labels):
            losses = compute_validation_losses(by_version, labels, self.trainer.observation_range)

        def compute_metrics(version: int) -> dict[str, float]:
            return self._compute_metrics(by_version[version], labels)

        if series is None:
            exact = (self._round_score(key, loss, compute_metrics(key)) for key, loss in losses.items())
            return Validation(label_tag, label_count, tuple(exact))
        best_version = self.view.terms.best_version if self.view.terms else None
        scores = series.release_scores(losses, best_version, count_label_days(label_ids), compute_metrics)
        return Validation(
            label_tag,
            label_count,
            tuple(self._round_score(key, score.loss, score.metrics) for key, score in scores.items()),
            noise_std=round_loss(math.sqrt(series.reference.variance)),
            has_budget=series.noise.ledger.has_batch_budget(),
        )

    def _round_score(self, version: int, loss: float, fractions: Mapping[str, float]) -> VersionLoss:
        ranges = get_metric_ranges(self.trainer)
        metrics = {name: round_metric(fraction, ranges[name]) for name, fraction in fractions.items()}
        return VersionLoss(version, round_loss(loss), metrics or None)

    def _compute_metrics(self, predictions: Floats, labels: Values) -> dict[str, float]:
        """With noise, a metric that the trainer cannot compute is mid-range: its absence is a signal."""
        means = dict.fromkeys(get_metric_ranges(self.trainer), 0.5) if self.series else {}
        try:
            if len(labels):
                means |= compute_metric_means(self.trainer, predictions, labels)
        except Exception as error:
            logger.warning("metrics_not_computed", error=str(error))
        return means


def round_loss(loss: float) -> float:
    return float(f"{min(max(loss, -MAX_VALIDATION_LOSS), MAX_VALIDATION_LOSS):.5g}")
