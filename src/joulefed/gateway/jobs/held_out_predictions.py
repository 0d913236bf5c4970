"""A model's predictions for the labels that no job gets."""

import zlib
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import structlog

from joulefed.client.versions import CachedModel
from joulefed.gateway.jobs.job_labels import Farm
from joulefed.gateway.jobs.plot_failures import PlotFailures
from joulefed.gateway.jobs.screening import read_screened_windows
from joulefed.gateway.store.placements import list_placements
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.blocks import BLOCK_DTYPE, Blocks, Floats
from joulefed.learning.history_sample import choose_sample
from joulefed.learning.noise import count_days
from joulefed.learning.series import Observations, Readings, encode_rows
from joulefed.learning.trainer import Trainer
from joulefed.protocol.training import MAX_HELD_OUT_COUNT

MAX_SENSOR_COUNT = 64  # Each costs a call to the trainer per version.

LabelId = tuple[str, int]  # (plot_id, time_s)

logger = structlog.get_logger()


class HeldOutExamples(NamedTuple):
    """One sensor's readings, with held-out labels of its plot."""

    sensor_id: str
    plot_id: str
    blocks: Blocks
    readings: Readings
    labels: Observations


class HeldOutPredictions(NamedTuple):
    # Float64 (model count, label count) for each sensor on which no version fails.
    by_sensor: list[tuple[HeldOutExamples, Floats]]
    label_ids: set[LabelId]  # Of all that the trainer was asked to predict, so it has no influence on them.


def count_label_days(label_ids: set[LabelId]) -> int:
    return count_days(np.array([time_s for _, time_s in label_ids], np.int64))


class HeldOutPredictor:
    def __init__(self, trainer: Trainer, readings: ReadingsStore) -> None:
        self.trainer = trainer
        self.readings = readings
        # By version and digest of the inputs: each version is scored several times.
        self._predictions: dict[tuple[int, int], Floats] = {}

    def predict_labels(
        self, farm: Farm, histories: Mapping[str, Observations], models: Sequence[CachedModel]
    ) -> HeldOutPredictions:
        examples = self._collect_examples(farm, histories) if models else []
        label_ids = {(item.plot_id, time_s) for item in examples for time_s in item.labels.times_s.tolist()}
        return HeldOutPredictions(self._predict_examples(examples, models), label_ids)

    def _collect_examples(self, farm: Farm, histories: Mapping[str, Observations]) -> list[HeldOutExamples]:
        examples: list[HeldOutExamples] = []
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
                    HeldOutExamples(
                        sensor.sensor_id,
                        sensor.plot_id,
                        np.frombuffer(sensor.blocks, BLOCK_DTYPE),
                        readings,
                        labels,
                    )
                )
            if len(examples) == MAX_SENSOR_COUNT:
                break
        return examples

    def _predict_examples(
        self, examples: Sequence[HeldOutExamples], models: Sequence[CachedModel]
    ) -> list[tuple[HeldOutExamples, Floats]]:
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

    def _predict_values(self, item: HeldOutExamples, model: CachedModel) -> Floats | None:
        model_slice = model.find_slice(item.blocks)
        if model_slice is None:
            return None
        predictions = self.trainer.predict_values(model_slice, item.readings, item.labels.times_s)
        return np.asarray(predictions, np.float64).reshape(len(item.labels.times_s))
