"""Comparison of a candidate with the serving model of its kind, on exactly the same held-out labels."""

import itertools
import math
from collections.abc import Callable, Mapping
from operator import itemgetter
from typing import NamedTuple

import numpy as np
import structlog

from joulefed.client.versions import CachedModel
from joulefed.gateway.jobs.held_out_predictions import HeldOutPredictor, LabelId, count_label_days
from joulefed.gateway.jobs.job_labels import Farm
from joulefed.gateway.jobs.model_runner import ModelRunner, SharedServices
from joulefed.gateway.jobs.score_noise import CHANCE_LOSS, ScoreSeries, is_release_due
from joulefed.gateway.jobs.validation import MIN_LABEL_COUNT, round_loss
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, run_in_trainer_thread
from joulefed.learning.held_out import compute_validation_losses, split_history
from joulefed.learning.series import Observations
from joulefed.protocol.models import Comparison

logger = structlog.get_logger()


class _Contender(NamedTuple):
    runner: ModelRunner
    farm: Farm
    model: CachedModel


class _SensorLabelId(NamedTuple):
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
        self._serving_runner: ModelRunner | None = None
        self._version = 0  # The candidate's.
        self._version_count = 0

    async def report_comparisons(self) -> None:
        """Declare a comparison whenever the labels or a forecast's version would change, forever."""
        rounds = self._services.rounds
        compared: list[_Contender] = []
        while True:
            while _are_identical(self._list_contenders(), compared):
                await rounds.changes.wait_for_change(math.inf)
            await rounds.wait_for_scoring_time()
            compared = self._list_contenders()
            if compared and _find_noised_series(*compared) and not self._count_version(*compared):
                continue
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

    def _count_version(self, candidate: _Contender, serving: _Contender) -> bool:
        """Return whether a noised comparison is due. Two models differ much, so each one is costly."""
        if serving.runner is not self._serving_runner or not self._candidate.declared.results.comparison:
            self._serving_runner = serving.runner
            self._version_count = 0
        elif candidate.model.version == self._version:
            return False
        self._version = candidate.model.version
        self._version_count += 1
        terms = self._candidate.view.terms
        is_copy = terms is not None and terms.copy is not None and terms.copy.version == self._version
        return is_copy or is_release_due(self._version_count)

    def _list_contenders(self) -> list[_Contender]:
        """Return the candidate and the serving model, or neither."""
        serving = self._find_serving_runner()
        candidate = self._candidate
        if serving is None or candidate.labels.is_key_pending or not candidate.view.is_scored_here():
            return []
        if candidate.declared.withholds_results:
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
        first, first_ids = self._predict_labels(candidate, histories)
        second, second_ids = self._predict_labels(serving, histories)
        covered_ids = sorted(first.keys() & second.keys())
        observations = {(label_id.plot_id, label_id.time_s) for label_id in covered_ids}
        series = _find_noised_series(candidate, serving)
        # What the trainers cover can depend on the readings, and the count gets no noise.
        label_ids = first_ids & second_ids if series else observations
        if len(label_ids) < MIN_LABEL_COUNT:
            return None
        for plot_id, items in itertools.groupby(sorted(observations), itemgetter(0)):
            labels.record_use(plot_id, np.array([time_s for _, time_s in items]))
        loss = serving_loss = CHANCE_LOSS
        if covered_ids:
            rows = np.array([[table[label_id] for label_id in covered_ids] for table in (first, second)])
            loss, serving_loss = compute_validation_losses(
                dict(enumerate(rows[:, :, 1])),
                rows[0, :, 0].astype(np.float32),
                candidate.runner.trainer.observation_range,
            ).values()
        if series:
            change = series.noise.release_change(loss - serving_loss, count_label_days(label_ids))
            loss = series.reference.loss  # A validation has already released it.
            if series is not candidate.runner.validator.series:
                loss += change
            serving_loss = loss - change
        return Comparison(
            candidate.model.version,
            serving.runner.config.model_id,
            serving.model.version,
            len(label_ids),
            round_loss(loss),
            round_loss(serving_loss),
        )

    def _predict_labels(
        self, contender: _Contender, histories: Mapping[str, Observations]
    ) -> tuple[dict[_SensorLabelId, tuple[float, float]], set[LabelId]]:
        """Return the value and the prediction of each label that the model covers, and all that it got."""
        predictor = HeldOutPredictor(contender.runner.trainer, self._services.readings)
        by_sensor, label_ids = predictor.predict_labels(contender.farm, histories, [contender.model])
        table = {}
        for item, (row,) in by_sensor:
            for time_s, value, prediction in zip(*item.labels, row, strict=True):
                if np.isfinite(prediction):
                    table[_SensorLabelId(item.sensor_id, item.plot_id, int(time_s))] = (value, prediction)
        return table, label_ids


def _find_noised_series(candidate: _Contender, serving: _Contender) -> ScoreSeries | None:
    return candidate.runner.validator.series or serving.runner.validator.series


def _are_identical(first: list[_Contender], second: list[_Contender]) -> bool:
    """A fetch that brings no new version creates another CachedModel, so versions are compared."""
    return len(first) == len(second) and all(
        one.runner is other.runner and one.farm is other.farm and one.model.version == other.model.version
        for one, other in zip(first, second, strict=True)
    )
