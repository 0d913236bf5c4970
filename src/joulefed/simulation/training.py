"""Real training on the updates that a simulated round applies."""

from functools import cache

import numpy as np

from joulefed.isolation.loading import load_trainer
from joulefed.modelfile import create_initial_weights
from joulefed.simulation.dataset import Dataset
from joulefed.simulation.reporting.measures import Outcome, RoundResult
from joulefed.simulation.world.model import World


def build_dataset(world: World) -> Dataset:
    """Return the readings and labels of a `world` that has all of its sensors."""
    scenario = world.scenario
    return Dataset(
        scenario.seed,
        scenario.model.layout,
        world.sensors.farm,
        cache(lambda sensor: world.draw_blocks(np.array([sensor]))[0]),
        scenario.sensor.start_day,
    )


class ModelHistory:
    """The newest version of model 0 in a simulated run, and the held-out loss of every version."""

    def __init__(self, world: World) -> None:
        scenario = world.scenario
        self._settings = scenario.build_round_settings()
        self._trainer = load_trainer(scenario.model)
        self._weights = create_initial_weights(scenario.model)
        self._dataset = build_dataset(world)
        self.losses = [self._dataset.compute_held_out_loss(self._trainer, self._weights)]

    def add_round(self, result: RoundResult) -> None:
        jobs = result.jobs
        sensors = jobs["sensor"][(jobs["outcome"] == Outcome.APPLIED) & (jobs["model"] == 0)].tolist()
        if not sensors:
            return
        settings = self._settings
        time_s = result.round_index * settings.period_s
        self._weights = self._dataset.train_version(
            self._trainer, self._weights, sensors, time_s, settings.clip_norm, settings.max_weight
        )
        self.losses.append(self._dataset.compute_held_out_loss(self._trainer, self._weights))
