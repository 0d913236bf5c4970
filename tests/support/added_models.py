"""Models that a test adds to the fake coordinator of a `GatewayFarm`."""

import time

import numpy as np

from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.trainer import Evaluation, TrainedSlice
from joulefed.protocol.messages import CatalogEntry, Declare
from joulefed.protocol.settings import ModelLayout
from tests.support.dense_trainer import DenseTrainer
from tests.support.waiting import wait_until

MODULE_NAME = "added_models"
LAYOUT = ModelLayout(2, 8)


class HumidityTrainer(DenseTrainer):
    """Its update shows what it got: the channel count, the mean reading, and the first labels."""

    channel_names = ("humidity_percent",)
    history_s = 3600
    observation_range = (0.0, 1.0)
    accepts_randomized_labels = True

    def train_slice(self, model_slice, readings, observations):
        model_slice.values[0, :2] += (readings.values.shape[1], readings.values.mean() / 100)
        model_slice.values[1, :4] += observations.values[:4]
        return TrainedSlice(model_slice.values, len(observations.values))

    def evaluate_slice(self, model_slice, readings, observations):
        return Evaluation(1.0, len(observations.values))

    def predict_values(self, model_slice, readings, times_s):
        return np.full(len(times_s), model_slice.values[0, 0], float)


class RainTrainer(HumidityTrainer):
    channel_names = ("rain_mm",)


class PercentTrainer(HumidityTrainer):
    observation_range = (0.0, 100.0)


class HangingTrainer(HumidityTrainer):
    def train_slice(self, *_):
        time.sleep(3600)

    predict_values = train_slice


class RaisingTrainer(HumidityTrainer):
    def train_slice(self, *_):
        raise ValueError("a secret reading")


def create_crashing_trainer(layout):
    raise SystemExit(3)


def allow_trainers(farm, gateway_id="gateway"):
    directory = farm.directory / gateway_id / "trainers"
    directory.mkdir(exist_ok=True)
    (directory / f"{MODULE_NAME}.py").write_text(f"from {__name__} import *")


def create_entry(model_id, name, factory="HumidityTrainer", **fields):
    fields = {"trainer": f"{MODULE_NAME}:{factory}", "layout": LAYOUT, "label_kind": "default"} | fields
    return CatalogEntry(model_id=model_id, name=name, **fields)


def import_kind(farm, kind, observations, value_range=(0.0, 1.0)):
    with FarmStore(farm.directory / "gateway") as store:
        store.add_label_kind(kind, value_range)
        store.add_observations(observations, kind=kind)


def find_declaration(farm, model_id):
    models = farm.coordinator.list_requests(Declare)[-1].models
    return next((item for item in models if item.model_id == model_id), None)


async def wait_until_trainable(farm, model_id):
    def is_trainable():
        runner = farm.gateways["gateway"].models.find_runner(model_id)
        declaration = find_declaration(farm, model_id)
        is_declared = declaration and not declaration.fault and declaration.label_policy.has_labels
        return is_declared and runner and runner.cache.model and not runner.labels.is_key_pending

    await wait_until(is_trainable)
