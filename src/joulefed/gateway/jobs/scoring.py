"""Scoring of each new observation with the version that the gateway held before any job trained on it.

The scores leave the farm, so they use only the labels that jobs get, and the newest shared model. They are
exact and show each day's predicted risk, so a farm that adds noise computes none (journal/update-noise.md).
"""

import asyncio
import heapq
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
import structlog

from joulefed.client.versions import CachedModel
from joulefed.gateway.backhaul.declared_model import DeclaredModel
from joulefed.gateway.backhaul.round_tracker import RoundTracker
from joulefed.gateway.jobs.job_labels import JobLabels
from joulefed.gateway.jobs.plot_failures import PlotFailures
from joulefed.gateway.jobs.screening import read_screened_windows
from joulefed.gateway.store.model_cache import ModelCache
from joulefed.gateway.store.placements import Placement, list_placements
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.gateway.store.scores import Label, ScoreStore
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, run_in_trainer_thread
from joulefed.learning.blocks import BLOCK_DTYPE, ModelSlice, Values
from joulefed.learning.held_out import compute_validation_losses
from joulefed.learning.series import Observations, Readings
from joulefed.learning.trainer import Trainer
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.messages import MAX_SCORED_COUNT, Scores

MAX_ATTEMPT_COUNT = 96  # Per label whose readings are missing. There is one attempt per version.
MAX_LOSS = MAX_QUANTITY / (2 * MAX_SCORED_COUNT)

logger = structlog.get_logger()


@dataclass
class _PendingLabel:
    label: Label
    model: CachedModel
    attempt_count: int = 0


@dataclass
class Scorer:
    trainer: Trainer
    labels: JobLabels
    readings: ReadingsStore
    rounds: RoundTracker
    models: ModelCache
    declared: DeclaredModel
    # A custom trainer's own loss on randomized labels may be unbounded, so it gets the validation's instead.
    uses_likelihood: bool
    adds_noise: bool
    scores: Scores | None = None
    _pending: list[_PendingLabel] = field(default_factory=list)
    _has_new_labels: bool = False
    _earlier_model: CachedModel | None = None  # Held when those labels arrived.

    def record_reload(self) -> None:
        """Note that `labels` has a new snapshot. Call this before any job can use it."""
        self._has_new_labels = True
        self._earlier_model = self._earlier_model or self.models.model
        self.rounds.changes.notify_waiters()

    async def report_scores(self, store: ScoreStore) -> None:
        """Score whenever labels or a version arrive, and declare the changed sums, forever."""
        model = None

        def is_due() -> bool:
            has_new_model = bool(self._pending) and self.models.model is not model
            return (self._has_new_labels or has_new_model) and not self.labels.is_key_pending

        while True:
            await self.rounds.changes.wait_until(lambda: self.models.model and is_due())
            model = self.models.model
            earlier_model = (self._earlier_model or model) if self._has_new_labels else None
            self._has_new_labels, self._earlier_model = False, None
            histories = {
                plot_id: self.labels.get_history(plot_id) for plot_id in self.labels.farm.observations
            }
            try:
                if earlier_model is not None:
                    trained_until_s = self.readings.wall_clock.get_unix_time() if earlier_model.version else 0
                    labels = await asyncio.to_thread(store.record_new_labels, histories, int(trained_until_s))
                    self._queue_labels(labels, earlier_model)
                if self.adds_noise:
                    continue
                scores = await run_in_trainer_thread(
                    DEFAULT_TIMEOUT_S, self._score_pending, store, trainer=self.trainer
                )
            except Exception as error:  # A full disk or a fault in the user's trainer must not stop the jobs.
                logger.warning("observations_not_scored", error=str(error))
                continue
            if not self._has_new_labels:  # Otherwise the key may have changed.
                self.scores = scores
                self.declared.set_scores(scores)

    def _queue_labels(self, labels: list[Label], model: CachedModel) -> None:
        # The loss of the untrained version would hide that of the later ones.
        if model.version > 0 and not self.adds_noise:
            pending = [*self._pending, *(_PendingLabel(label, model) for label in labels)]
            self._pending = heapq.nlargest(MAX_SCORED_COUNT, pending, key=lambda item: item.label)

    def _score_pending(self, store: ScoreStore) -> Scores | None:
        farm, placements = self.labels.farm, defaultdict(list)
        for placement in list_placements(farm.sensors, farm.retirements):
            placements[placement.sensor.plot_id].append(placement)
        pending, self._pending, losses = self._pending, [], []
        if pending:
            untrained = self.trainer.initialize_weights()
            scored_times_s, failures = defaultdict(list), PlotFailures()
            for item in pending:
                item.attempt_count += 1
                plot_id = item.label.plot_id
                if pair := failures.run_call(
                    plot_id, self._compute_losses, item, placements[plot_id], untrained
                ):
                    scored_times_s[plot_id].append(item.label.time_s)
                    losses.append((item.label, *pair))
                elif item.attempt_count < MAX_ATTEMPT_COUNT:
                    self._pending.append(item)
            if failures.errors:
                logger.warning("observations_not_scored", errors=failures.errors)
            for plot_id, times_s in scored_times_s.items():
                self.labels.record_use(plot_id, np.array(times_s))
            store.add_losses(losses, self.readings.wall_clock.get_unix_time())
        return store.sum_losses(None if self.uses_likelihood else self.trainer.observation_range)

    def _compute_losses(
        self, item: _PendingLabel, placements: Sequence[Placement], untrained: Values
    ) -> tuple[float, float] | None:
        """Return the loss of `item.model` and of `untrained` for the first sensor that covers the label."""
        trainer = self.trainer
        observation = Observations(np.array([item.label.time_s]), np.array([item.label.value], np.float32))
        for placement in placements:
            readings = read_screened_windows(trainer, self.readings, placement, observation.times_s)
            model_slice = item.model.find_slice(np.frombuffer(placement.sensor.blocks, BLOCK_DTYPE))
            if model_slice is None or not len(readings.times_s):
                continue
            slices = (model_slice, ModelSlice(model_slice.blocks, untrained[model_slice.blocks]))
            compute_pair = self._compute_likelihoods if self.uses_likelihood else self._evaluate_slices
            if pair := compute_pair(slices, readings, observation):
                return pair
        return None

    def _compute_likelihoods(
        self, slices: Sequence[ModelSlice], readings: Readings, observation: Observations
    ) -> tuple[float, float] | None:
        times_s = observation.times_s
        predictions = np.array(
            [self.trainer.predict_values(item, readings, times_s) for item in slices], float
        )
        if np.isnan(predictions).all():
            return None
        value_range = self.trainer.observation_range
        losses = compute_validation_losses(dict(enumerate(predictions)), observation.values, value_range)
        return losses[0], losses[1]

    def _evaluate_slices(
        self, slices: Sequence[ModelSlice], readings: Readings, observation: Observations
    ) -> tuple[float, float] | None:
        evaluations = np.array(
            [self.trainer.evaluate_slice(item, readings, observation) for item in slices], float
        )
        if evaluations[0, 1] == 0:
            return None
        losses = np.nan_to_num(evaluations[:, 0], nan=MAX_LOSS).clip(-MAX_LOSS, MAX_LOSS)
        return float(losses[0]), float(losses[1])
