"""Comparison of a candidate with the serving model of its kind, on exactly the same held-out labels."""

import itertools
import math
from collections.abc import Callable, Mapping
from operator import itemgetter
from typing import NamedTuple

import numpy as np
import structlog

from joulefed.client.versions import CachedModel
from joulefed.gateway.jobs.held_out_predictions import HeldOutPredictor
from joulefed.gateway.jobs.job_labels import Farm
from joulefed.gateway.jobs.model_runner import ModelRunner, SharedServices
from joulefed.gateway.jobs.validation import (
    MIN_LABEL_COUNT,
    LossNoise,
    compute_label_tag,
    compute_sum_noise_std,
    round_loss,
)
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, run_in_trainer_thread
from joulefed.learning.held_out import compute_validation_losses, split_history
from joulefed.learning.series import Observations
from joulefed.protocol.models import Comparison

logger = structlog.get_logger()


class _Contender(NamedTuple):
    runner: ModelRunner
    farm: Farm
    model: CachedModel


class _LabelId(NamedTuple):
    sensor_id: str
    plot_id: str
    time_s: int


class Comparer:
    def __init__(
        self,
        services: SharedServices,
        candidate: ModelRunner,
        find_serving_runner: Callable[[], ModelRunner | None],
    ) -> None:
        """`find_serving_runner` returns None while `candidate` itself serves."""
        self._services = services
        self._candidate = candidate
        self._find_serving_runner = find_serving_runner
        self._noise = LossNoise()

    async def report_comparisons(self) -> None:
        """Declare a comparison whenever the labels or a forecast's version would change, forever."""
        rounds = self._services.rounds
        compared: list[_Contender] = []
        while True:
            while _are_identical(self._list_contenders(), compared):
                await rounds.changes.wait_for_change(math.inf)
            await rounds.wait_for_scoring_time()
            compared = self._list_contenders()
            comparison = None
            try:
                if compared:
                    comparison = await run_in_trainer_thread(
                        DEFAULT_TIMEOUT_S,
                        self._compare_models,
                        compared[0],
                        compared[1],
                        trainer=self._candidate.trainer,
                    )
            except Exception as error:  # A damaged disk or a fault in a trainer must not stop the jobs.
                logger.warning("models_not_compared", error=str(error))
            # With other labels, the key may have changed.
            if not compared or self._candidate.labels.farm is compared[0].farm:
                self._candidate.declared.set_comparison(comparison)

    def _list_contenders(self) -> list[_Contender]:
        """Return the candidate and the serving model, or neither."""
        serving = self._find_serving_runner()
        candidate = self._candidate
        if serving is None or candidate.labels.is_key_pending or not candidate.view.is_scored_here():
            return []
        contenders = []
        for runner in (candidate, serving):
            model = runner.versions.selection.model or runner.cache.model
            if model is None:
                return []
            contenders.append(_Contender(runner, runner.labels.farm, model))
        return contenders

    def _compare_models(self, candidate: _Contender, serving: _Contender) -> Comparison | None:
        """The built-in model trains on these labels too, which favors it slightly."""
        labels = candidate.runner.labels
        farm_id = self._services.config.farm_id
        histories = {
            plot_id: split_history(farm_id, history)[1]
            for plot_id, history in candidate.farm.observations.items()
            if labels.policy.has_labels and len(history.times_s)
        }
        tables = [self._predict_labels(contender, histories) for contender in (candidate, serving)]
        label_ids = sorted(tables[0].keys() & tables[1].keys())
        observations = {(label_id.plot_id, label_id.time_s) for label_id in label_ids}
        label_count = len(observations)
        if label_count < MIN_LABEL_COUNT:
            return None
        for plot_id, items in itertools.groupby(sorted(observations), itemgetter(0)):
            labels.record_use(plot_id, np.array([time_s for _, time_s in items]))
        rows = np.array([[table[label_id] for label_id in label_ids] for table in tables])
        losses = compute_validation_losses(
            dict(enumerate(rows[:, :, 1])),
            rows[0, :, 0].astype(np.float32),
            candidate.runner.trainer.observation_range,
        )
        label_tag = compute_label_tag(candidate.farm.observations)
        keys = [(item.runner.config.model_id, item.model.version, label_tag) for item in (candidate, serving)]
        noise_std = max(compute_sum_noise_std(item.runner.view) for item in (candidate, serving))
        loss, serving_loss = (
            round_loss(losses[index] + noise_std * self._noise.draw_value(key) / label_count)
            for index, key in enumerate(keys)
        )
        self._noise.discard_unused_values()
        return Comparison(
            candidate.model.version,
            serving.runner.config.model_id,
            serving.model.version,
            label_count,
            loss,
            serving_loss,
        )

    def _predict_labels(
        self, contender: _Contender, histories: Mapping[str, Observations]
    ) -> dict[_LabelId, tuple[float, float]]:
        """Return the value and the prediction of each label that the model's readings cover."""
        predictor = HeldOutPredictor(contender.runner.trainer, self._services.readings)
        table = {}
        for item, (row,) in predictor.predict_labels(contender.farm, histories, [contender.model]):
            for time_s, value, prediction in zip(*item.labels, row, strict=True):
                if np.isfinite(prediction):
                    table[_LabelId(item.sensor_id, item.plot_id, int(time_s))] = (value, prediction)
        return table


def _are_identical(first: list[_Contender], second: list[_Contender]) -> bool:
    """A fetch that brings no new version creates another CachedModel, so versions are compared."""
    return len(first) == len(second) and all(
        one.runner is other.runner and one.farm is other.farm and one.model.version == other.model.version
        for one, other in zip(first, second, strict=True)
    )
