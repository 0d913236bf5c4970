"""Scoring of versions on the labels that no job gets.

The scores leave the farm. So they use only randomized labels, and the gateway computes them itself from the
trainer's predictions. Exact losses of many versions would still be as many equations in the readings. So a
farm that adds noise to its batches adds some to each loss and each of the trainer's metrics too.
"""

import os
import random
import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import structlog

from joulefed.client.versions import CachedModel
from joulefed.clock import Clock
from joulefed.gateway.backhaul.declarations import Declarer
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.jobs.job_labels import Farm, JobLabels
from joulefed.gateway.jobs.plot_failures import PlotFailures
from joulefed.gateway.jobs.screening import read_screened_windows
from joulefed.gateway.store.kept_versions import KeptVersions
from joulefed.gateway.store.placements import list_placements
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, run_in_trainer_thread
from joulefed.learning.blocks import BLOCK_DTYPE, Blocks, Floats, Values
from joulefed.learning.held_out import compute_validation_losses
from joulefed.learning.history_sample import choose_sample
from joulefed.learning.metrics import compute_metric_means, get_metric_ranges, round_metric
from joulefed.learning.noise import draw_normals
from joulefed.learning.series import Observations, Readings, encode_rows
from joulefed.learning.trainer import Trainer
from joulefed.protocol.training import MAX_HELD_OUT_COUNT, MAX_VALIDATION_LOSS, Validation, VersionLoss

MIN_LABEL_COUNT = 4  # The loss on fewer would say much about the readings of one day.
SUM_NOISE_STD = 1.0  # About the loss of one label, or the range of a metric.
MAX_SENSOR_COUNT = 64  # Each costs a call to the trainer per version.
# Of the time from a version to the next round: after the fleet's fetches, and before the leader's decision.
DELAY_FRACTIONS = (0.05, 0.3)

logger = structlog.get_logger()


class _Examples(NamedTuple):
    """One sensor's readings, with held-out labels of its plot."""

    plot_id: str
    blocks: Blocks
    readings: Readings
    labels: Observations


@dataclass
class Validator:
    farm_id: str
    trainer: Trainer
    labels: JobLabels
    readings: ReadingsStore
    rounds: RoundTracker
    versions: KeptVersions
    declarer: Declarer
    clock: Clock
    adds_noise: bool
    # By version, label tag and metric. A second draw for the same sum would average the first away.
    _noise: dict[tuple[int, int, str], float] = field(default_factory=dict)
    # By version and digest of the inputs: each version is scored several times.
    _predictions: dict[tuple[int, int], Floats] = field(default_factory=dict)

    async def report_validations(self) -> None:
        """Declare the scores whenever the labels or the versions change, forever."""
        farm: Farm | None = None
        versions: list[int] = []

        def is_due() -> bool:
            has_changed = self.labels.farm is not farm or self._list_versions() != versions
            return has_changed and self.rounds.terms is not None and not self.labels.is_key_pending

        while True:
            await self.rounds.changes.wait_until(is_due)
            if self.labels.farm is farm:
                await self.clock.sleep(random.uniform(*DELAY_FRACTIONS) * self.rounds.get_idle_time())
            if self.labels.is_key_pending:
                continue
            farm = self.labels.farm
            versions = self._list_versions()
            models = [self.versions.models[version] for version in versions]
            histories = {plot_id: self.labels.get_held_out_history(plot_id) for plot_id in farm.observations}
            try:
                validation = await run_in_trainer_thread(
                    DEFAULT_TIMEOUT_S, self._score_models, farm, histories, models
                )
            except Exception as error:  # A damaged disk or a fault in the trainer must not stop the jobs.
                logger.warning("versions_not_scored", error=str(error))
                continue
            if self.labels.farm is farm:  # Otherwise the key may have changed.
                self.declarer.set_validation(validation)

    def _list_versions(self) -> list[int]:
        """Return none unless the farm is in the fleet's sample."""
        terms = self.rounds.terms
        if terms is None or zlib.crc32(self.farm_id.encode()) % terms.scoring_modulus:
            return []
        return [model.version for model in self.versions.list_scored_models()]

    def _score_models(
        self, farm: Farm, histories: Mapping[str, Observations], models: Sequence[CachedModel]
    ) -> Validation:
        label_tag = _compute_label_tag(farm.observations)
        examples = self._collect_examples(farm, histories) if models else []
        covered_labels: set[tuple[str, int]] = set()
        label_parts: list[Values] = []
        prediction_parts = []
        for item, predictions in self._predict_examples(examples, models):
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
        self._noise = {
            key: value for key, value in self._noise.items() if key[0] in losses and key[1] == label_tag
        }
        label_count = len(covered_labels)
        results = []
        for version, row in by_version.items():
            loss = losses[version] + self._draw_noise(version, label_tag, "") / label_count
            metrics = {}
            for name, mean in self._compute_metrics(row, labels).items():
                fraction = mean + self._draw_noise(version, label_tag, name) / label_count
                metrics[name] = round_metric(fraction, get_metric_ranges(self.trainer)[name])
            loss = float(f"{min(max(loss, 0.0), MAX_VALIDATION_LOSS):.5g}")
            results.append(VersionLoss(version, loss, metrics or None))
        return Validation(label_tag, label_count, tuple(results))

    def _draw_noise(self, version: int, label_tag: int, metric_name: str) -> float:
        """Return the noise of a sum over the labels. The loss has an empty `metric_name`."""
        if not self.adds_noise:
            return 0.0
        draw = SUM_NOISE_STD * float(draw_normals(1, os.urandom)[0])
        return self._noise.setdefault((version, label_tag, metric_name), draw)

    def _collect_examples(self, farm: Farm, histories: Mapping[str, Observations]) -> list[_Examples]:
        examples: list[_Examples] = []
        placements = list_placements(farm.sensors, farm.retirements)
        sample_count = MAX_HELD_OUT_COUNT // min(max(len(placements), 1), MAX_SENSOR_COUNT)
        for placement in sorted(placements, key=lambda item: zlib.crc32(item.sensor.sensor_id.encode())):
            sensor = placement.sensor
            span_s = self.readings.read_span(sensor.sensor_id)
            if sensor.plot_id not in histories or len(span_s) == 0:
                continue
            after_s = max(span_s.min() - 1, placement.after_s)
            until_s = min(span_s.max(), placement.until_s) + self.trainer.history_s
            history = histories[sensor.plot_id].select_range(after_s, until_s)
            rows = choose_sample(len(history.times_s), sensor.plot_id, 0, sample_count)
            labels = Observations(history.times_s[rows], history.values[rows])
            if len(rows) == 0:
                continue
            readings = read_screened_windows(self.trainer, self.readings, placement, labels.times_s)
            if len(readings.times_s):
                examples.append(
                    _Examples(sensor.plot_id, np.frombuffer(sensor.blocks, BLOCK_DTYPE), readings, labels)
                )
            if len(examples) == MAX_SENSOR_COUNT:
                break
        return examples

    def _predict_examples(
        self, examples: Sequence[_Examples], models: Sequence[CachedModel]
    ) -> list[tuple[_Examples, Floats]]:
        """Return float64 (len(models), label count) for each item on which no version fails."""
        earlier_predictions = self._predictions
        self._predictions = {}
        failures = PlotFailures()
        results = []
        for item in examples:
            digest = hash((item.blocks.tobytes(), encode_rows(*item.readings), item.labels.times_s.tobytes()))
            rows = []
            for model in models:
                row = earlier_predictions.get((model.version, digest))
                if row is None:
                    row = failures.run_call(item.plot_id, self._predict_values, item, model)
                if row is not None:
                    self._predictions[model.version, digest] = row
                    rows.append(row)
            if len(rows) == len(models):
                results.append((item, np.array(rows)))
        if failures.errors:
            logger.warning("versions_not_scored", errors=failures.errors)
        return results

    def _predict_values(self, item: _Examples, model: CachedModel) -> Floats | None:
        model_slice = model.find_slice(item.blocks)
        if model_slice is None:
            return None
        predictions = self.trainer.predict_values(model_slice, item.readings, item.labels.times_s)
        return np.asarray(predictions, np.float64).reshape(len(item.labels.times_s))

    def _compute_metrics(self, predictions: Floats, labels: Values) -> dict[str, float]:
        try:
            return compute_metric_means(self.trainer, predictions, labels)
        except Exception as error:
            logger.warning("metrics_not_computed", error=str(error))
            return {}


def _compute_label_tag(observations: Mapping[str, Observations]) -> int:
    tag = 0
    for _, history in sorted(observations.items()):
        tag = zlib.crc32(encode_rows(history.times_s, history.values[:, None]), tag)
    return tag
