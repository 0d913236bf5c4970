"""A fleet with one sensor per plot, on the stand-in's weather, and federated rounds on it in one process."""

from collections.abc import Iterable

import numpy as np

from joulefed.client.versions import CachedModel
from joulefed.gateway.forecast.evidence import FittedModel, SensorEvidence
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.isolation.loading import load_trainer
from joulefed.learning.aggregation import clip_update
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.corrections import apply_correction
from joulefed.learning.history_sample import sample_history
from joulefed.learning.labels import DEFAULT_LABEL_EPSILON, randomize_labels
from joulefed.learning.series import Observations, Readings
from joulefed.learning.trainer import compute_update
from joulefed.protocol.settings import ModelLayout, ModelSettings, RoundSettings
from joulefed.simulation.dataset import HELD_OUT_INTERVAL_DAYS, Dataset

TRAINER = load_trainer(ModelSettings())
SETTINGS = RoundSettings(quorum=1)
BLOCKS = np.zeros(1, np.uint32)
UNTRAINED_MODEL = CachedModel(0, BLOCKS, TRAINER.initialize_weights()[:1])
SEASON_DAYS = np.arange(120, 248)  # May to August.
SCOUTED_DAYS = SEASON_DAYS[SEASON_DAYS % HELD_OUT_INTERVAL_DAYS != 0]
HELD_OUT_DAYS = SEASON_DAYS[SEASON_DAYS % HELD_OUT_INTERVAL_DAYS == 0]

Examples = tuple[Readings, Observations]


class PlotFleet:
    """The disease logit differs by farm with a sigma of 0.5, and by plot with a sigma of 0.87."""

    def __init__(self, farm_count: int, plots_per_farm: int, seed: int) -> None:
        self.plots = range(farm_count * plots_per_farm)
        self.farms = [self.plots[farm * plots_per_farm :][:plots_per_farm] for farm in range(farm_count)]
        self.random = np.random.default_rng(seed)

        def list_effects(plot: int) -> np.ndarray:
            return np.array([0, plot // plots_per_farm, *(farm_count + 3 * plot + np.arange(3))])

        layout = ModelLayout(farm_count + 3 * len(self.plots), 1)
        self.dataset = Dataset(seed, layout, np.array(self.plots) // plots_per_farm, list_effects)
        self.held_out = self.generate_examples(HELD_OUT_DAYS)

    def generate_examples(self, days: np.ndarray) -> list[Examples]:
        return [self.dataset.generate_examples(plot, days) for plot in self.plots]

    def randomize_examples(self, examples: list[Examples], epsilon=DEFAULT_LABEL_EPSILON) -> list[Examples]:
        return [
            (readings, randomize_labels(observations, str(plot), self.dataset.label_key, epsilon, (0, 1)))
            for plot, (readings, observations) in enumerate(examples)
        ]

    def choose_quorum(self) -> list[int]:
        return self.random.permutation(len(self.plots))[: len(self.plots) // 4].tolist()

    def train_round(self, model: CachedModel, examples: list[Examples], sample=sample_history) -> CachedModel:
        """Return the next version, from the jobs of a random quarter of the plots."""
        model_slice, updates = ModelSlice(BLOCKS, model.values), []
        for plot in self.choose_quorum():
            readings, history = examples[plot]
            update = compute_update(TRAINER, model_slice, readings, sample(history, str(plot), model.version))
            updates.append(clip_update(update, SETTINGS.clip_norm, SETTINGS.max_weight))
        _, deltas, weights = zip(*updates, strict=True)
        step = np.average(deltas, axis=0, weights=weights).astype(np.float32)
        return CachedModel(model.version + 1, BLOCKS, model.values + step)

    def train_rounds(self, model: CachedModel, examples: list[Examples], round_count: int) -> CachedModel:
        for _ in range(round_count):
            model = self.train_round(model, examples)
        return model

    def compute_loss(self, fitted: FittedModel, plots: Iterable[int]) -> float:
        """Return the mean loss on the true labels of the held-out days."""
        shared = ModelSlice(BLOCKS, fitted.model.values)
        evaluations = [
            TRAINER.evaluate_slice(
                apply_correction(shared, fitted.corrections, str(plot)), *self.held_out[plot]
            )
            for plot in plots
        ]
        loss_sum, example_count = np.sum(evaluations, axis=0)
        return float(loss_sum / example_count)

    def compute_shared_loss(self, model: CachedModel, plots: Iterable[int]) -> float:
        return self.compute_loss(FittedModel(model, {}, None, {}, {}), plots)


def invert_labels(examples: Examples) -> Examples:
    readings, (times_s, values) = examples
    return readings, Observations(times_s, 1 - values)


def list_evidence(examples: list[Examples], plots: Iterable[int]) -> list[SensorEvidence]:
    fields = {"blocks": BLOCKS.tobytes(), "master_secret": b""}
    return [
        SensorEvidence(SensorRecord(sensor_id=str(plot), plot_id=str(plot), **fields), *examples[plot])
        for plot in plots
    ]
