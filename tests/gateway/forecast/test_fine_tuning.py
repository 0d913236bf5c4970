import math
import os
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from joulefed.client.versions import CachedModel
from joulefed.gateway.forecast import fine_tuning
from joulefed.gateway.forecast.evidence import SensorEvidence, fit_model
from joulefed.gateway.forecast.fine_tuning import FineTuner, fine_tune_model
from joulefed.gateway.forecast.guard import load_versions
from joulefed.gateway.forecast.prediction import Predictor
from joulefed.gateway.forecast.served_model import ServedModel
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.learning.held_out import find_held_out_rows
from joulefed.learning.series import MAX_OBSERVATION_COUNT, Observations
from joulefed.learning.trainer import TrainedSlice, TrainerError
from tests.support.gateway_farm import MODEL, START_S, create_readings
from tests.support.guide_shell import REPOSITORY
from tests.support.linear_trainer import LINEAR_MODEL, LinearTrainer, build_features

READINGS = create_readings(24 * 100)
TIMES_S = START_S + 86400 * np.arange(8, 98)
TRUE_WEIGHTS = (0.5, 0.25)
LABELS = (build_features(READINGS, TIMES_S) @ TRUE_WEIGHTS).astype(np.float32)
CONFIGS = (SimpleNamespace(farm_id="farm", forecast_fine_tuning=True), SimpleNamespace(settings=LINEAR_MODEL))


@pytest.fixture
def trainer(monkeypatch):
    monkeypatch.setattr(fine_tuning, "MAX_DURATION_S", math.inf)
    return LinearTrainer(LINEAR_MODEL.layout)


def create_evidence(sensor_count=4, labels=LABELS, block=0):
    observations = Observations(TIMES_S[: len(labels)], labels)
    fields = {"blocks": np.array([block], "<u4").tobytes(), "master_secret": b""}
    sensors = [SensorRecord(sensor_id=name, plot_id=name, **fields) for name in map(str, range(sensor_count))]
    return [SensorEvidence(sensor, READINGS, observations) for sensor in sensors]


def create_model(weights=(0.0, 0.0), version=7):
    values = np.full((2, 4), 0.1, np.float32)
    values[:, :2] = weights
    return CachedModel(version, np.array([0, 5], np.uint32), values)


@pytest.mark.parametrize(("block", "row"), [(0, 0), (5, 1)])
def test_untrained_version_learns_the_farm_and_only_the_trained_values_change(trainer, block, row):
    model = create_model()
    tuned = fine_tune_model(trainer, model, create_evidence(block=block), "farm")
    assert tuned.version == model.version
    assert tuned.values[row, :2] == pytest.approx(TRUE_WEIGHTS, abs=0.04)
    assert np.count_nonzero(tuned.values != model.values) == 2
    assert (model.values == create_model().values).all()


def test_change_that_the_held_out_days_contradict_is_discarded(trainer):
    labels = np.where(find_held_out_rows("farm", TIMES_S), LABELS, LABELS + 0.1)
    tuned = fine_tune_model(trainer, create_model(TRUE_WEIGHTS), create_evidence(labels=labels), "farm")
    assert tuned.values[0, :2] == pytest.approx(TRUE_WEIGHTS, abs=1e-3)


def test_few_days_change_the_version_little(trainer):
    tuned = fine_tune_model(trainer, create_model(), create_evidence(labels=LABELS[:2]), "farm")
    assert 0 < tuned.values[0, 0] < TRUE_WEIGHTS[0] / 4


@pytest.mark.parametrize(
    ("max_duration_s", "expected_job_count"), [(math.inf, 2 * fine_tuning.MAX_JOB_COUNT), (-1.0, 2)]
)
def test_jobs_of_a_large_farm_are_limited(trainer, monkeypatch, max_duration_s, expected_job_count):
    monkeypatch.setattr(fine_tuning, "MAX_DURATION_S", max_duration_s)
    trainer.train_slice = Mock(wraps=trainer.train_slice)
    fine_tune_model(trainer, create_model(), create_evidence(60), "farm")
    label_counts = [len(call.args[2].times_s) for call in trainer.train_slice.call_args_list]
    assert label_counts == [MAX_OBSERVATION_COUNT] * expected_job_count


@pytest.mark.parametrize(
    "train_slice",
    [
        Mock(side_effect=TrainerError("train_slice timed out")),
        lambda model_slice, *_: TrainedSlice(model_slice.values * np.nan, 1),
        lambda model_slice, *_: TrainedSlice(model_slice.values - 3, 1),
        lambda model_slice, *_: TrainedSlice(model_slice.values + 0.5, 0),
    ],
    ids=["error", "non_finite", "diverging", "no_example"],
)
def test_version_is_served_as_it_is_if_training_fails(trainer, train_slice):
    trainer.train_slice = train_slice
    evidence = create_evidence(labels=LABELS[:4])  # No day is held out.
    fitted = fit_model(trainer, create_model(), evidence)
    assert FineTuner(*CONFIGS).fine_tune_fit(trainer, fitted, evidence) is fitted


def test_training_is_repeated_only_for_a_new_version_or_new_labels_or_after_an_error(trainer):
    tuner = FineTuner(*CONFIGS)
    trainer.train_slice = Mock(wraps=trainer.train_slice)

    def has_trained(version, evidence, error=None):
        trainer.train_slice.reset_mock()
        trainer.train_slice.side_effect = error
        fitted = fit_model(trainer, create_model(version=version), evidence)._replace(version_error="cause")
        result = tuner.fine_tune_fit(trainer, fitted, evidence)
        assert (result.model.version, result.version_error) == (version, "cause")
        assert (result is fitted) == (error is not None)
        return trainer.train_slice.called

    assert has_trained(1, create_evidence(), TrainerError("train_slice crashed"))
    assert has_trained(1, create_evidence())
    assert not has_trained(1, create_evidence())
    assert has_trained(2, create_evidence())
    assert has_trained(2, create_evidence(labels=LABELS[:-1]))


def test_built_in_model_is_not_fine_tuned(trainer):
    evidence = create_evidence()
    fitted = fit_model(trainer, create_model(), evidence)
    tuner = FineTuner(CONFIGS[0], SimpleNamespace(settings=MODEL))
    assert tuner.fine_tune_fit(trainer, fitted, evidence) is fitted


@pytest.mark.parametrize("settings", [{}, {"forecast_fine_tuning": False}], ids=["default", "off"])
@pytest.mark.usefixtures("trainer")
async def test_forecast_and_prediction_are_fine_tuned_by_default(farm, monkeypatch, tmp_path, settings):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY), prepend=os.pathsep)
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations(("plot", *row) for row in zip(TIMES_S, LABELS, strict=True))
    gateway = await farm.start_gateway(model=LINEAR_MODEL, **settings)
    gateway.readings.import_readings({"a": READINGS})
    config = gateway._config
    version_values = gateway.model.values.copy()

    served = (await ServedModel(config, gateway).refresh_model()).model
    expected_weights = version_values[0, :2] if settings else TRUE_WEIGHTS
    assert served.values[0, :2] == pytest.approx(expected_weights, abs=0.12)
    # Jobs and scores use the gateway's versions, so those must not depend on the true labels.
    assert (gateway.model.values == version_values).all()
    assert (load_versions(config.data_directory, LINEAR_MODEL).served.values == version_values).all()

    path = tmp_path / "a.csv"
    rows = (f"{time_s},{row[0]},{row[1]}\n" for time_s, row in zip(*READINGS, strict=True))
    path.write_text("time,temperature_c,humidity_percent\n" + "".join(rows))
    predictor = Predictor(LINEAR_MODEL, gateway.model, gateway.farm.sensors, path)
    predictor.adapt_to_farm(config, config.default_model, may_keep_older=True)
    (plot,) = predictor.compute_forecast().plots
    (expected_risk,) = build_features(READINGS, READINGS.times_s[-1:]) @ served.values[0, :2]
    assert plot.risk == pytest.approx(expected_risk, abs=1e-3)
