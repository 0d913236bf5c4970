import math
import os

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.gateway import daemon
from joulefed.gateway.jobs.score_noise import CHANGE_NOISE_STD, CHANGE_RATIO_FACTOR
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.held_out import compute_validation_losses, find_held_out_rows
from joulefed.learning.labels import randomize_labels
from joulefed.learning.noise import DEFAULT_SIGNAL_RATIO
from joulefed.learning.series import Observations, decode_observations
from joulefed.protocol.messages import Connect, Declare, LossSums, ModelTerms, Scores, WatchRound
from joulefed.protocol.sensor_messages import SliceReply, SliceRequest
from joulefed.protocol.training import Validation, VersionLoss
from joulefed.sensor.requests import send_request
from tests.support.drifting_trainer import DRIFTING_MODEL
from tests.support.gateway_farm import LABEL_KEY, MODEL, START_S, create_readings
from tests.support.guide_shell import REPOSITORY
from tests.support.sealing import create_zero_bytes, needs_accountant
from tests.support.waiting import wait_until

CUSTOM_MODEL = replace(MODEL, trainer=DRIFTING_MODEL.trainer)
HISTORY = Observations(START_S + 86400 * np.arange(3, 63), np.ones(60, np.float32))
IS_HELD_OUT = find_held_out_rows("farm", HISTORY.times_s)


@pytest.fixture(autouse=True)
def import_history(farm, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY), prepend=os.pathsep)
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations(("plot", *row) for row in zip(*HISTORY, strict=True))


async def start_gateway(farm, **overrides):
    gateway = await farm.start_gateway(**{"model": CUSTOM_MODEL} | overrides)
    gateway.readings.import_readings({"a": create_readings(24 * 64)})
    return gateway


async def score_version(farm, version):
    """Publish `version`, and return the declared losses by version."""

    def find_losses():
        validations = [item.validation for item in farm.coordinator.list_requests(Declare) if item.validation]
        losses = {item.version: item.loss for validation in validations[-1:] for item in validation.losses}
        return losses if version in losses else None

    farm.coordinator.update_status(version=version)
    await wait_until(find_losses)
    return find_losses()


@pytest.mark.parametrize("model", [MODEL, CUSTOM_MODEL])
async def test_jobs_get_held_out_days_only_for_the_built_in_model(farm, model):
    await start_gateway(farm, model=model)
    times_s = set()
    for round_id in range(1, 9):
        farm.coordinator.update_status(round_id=round_id)
        await wait_until(lambda: len(farm.coordinator.list_requests(WatchRound)) > round_id)  # noqa: B023
        reply = await send_request(farm.open_channel("a"), SliceRequest(round_id, 0), SliceReply)
        times_s.update(decode_observations(reply.observations).times_s.tolist())
    assert sorted(times_s) == HISTORY.times_s[~IS_HELD_OUT | (model is MODEL)].tolist()


async def test_local_job_gets_the_hyperparameters_of_its_round(farm):
    farm.coordinator.models = (ModelTerms(hyperparameters={"step": 0.5}),)
    await start_gateway(farm)
    reply = await send_request(farm.open_channel("a"), SliceRequest(1, 0), SliceReply)
    assert reply.hyperparameters == {"step": 0.5}


async def test_loss_is_that_of_the_randomized_held_out_labels(farm):
    await start_gateway(farm, update_signal_ratio=math.inf)
    labels = randomize_labels(HISTORY, "plot", LABEL_KEY, 2.0, (0, 1)).values[IS_HELD_OUT]
    assert labels.min() < 0  # One is flipped, so true labels would give another loss.
    expected = compute_validation_losses({768: np.full(len(labels), 0.75)}, labels, (0, 1))[768]
    assert (await score_version(farm, 768))[768] == pytest.approx(expected, rel=1e-4)


async def test_noise_of_a_loss_is_drawn_once(farm):
    await start_gateway(farm)
    labels = randomize_labels(HISTORY, "plot", LABEL_KEY, 2.0, (0, 1)).values[IS_HELD_OUT]
    exact = compute_validation_losses(
        {version: np.full(len(labels), version / 1024) for version in (1, 2)}, labels, (0, 1)
    )
    farm.coordinator.models = (ModelTerms(best_version=1),)
    await score_version(farm, 1)
    losses = await score_version(farm, 2)
    assert losses[2] - losses[1] != pytest.approx(exact[2] - exact[1], abs=2e-6)
    later = await score_version(farm, 3)
    assert later[2] - later[1] == pytest.approx(losses[2] - losses[1], abs=2e-4)
    validation = [item.validation for item in farm.coordinator.list_requests(Declare) if item.validation][-1]
    assert validation.has_budget and 0.1 < validation.noise_std < 1


@pytest.mark.parametrize(("signal_ratio", "has_scores"), [(math.inf, True), (DEFAULT_SIGNAL_RATIO, False)])
async def test_loss_on_a_new_observation_leaves_only_without_noise(
    farm, monkeypatch, signal_ratio, has_scores
):
    monkeypatch.setattr(daemon, "RELOAD_INTERVAL_S", 0.01)
    gateway = await start_gateway(farm, update_signal_ratio=signal_ratio)
    await wait_until(lambda: gateway.model)
    await score_version(farm, 1)
    snapshot = gateway.farm
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations(("plot", START_S + 86400 * day + 3600, 1.0) for day in range(50, 60))
    await wait_until(lambda: gateway.farm is not snapshot)
    for version in (2, 3, 4):
        await score_version(farm, version)

    def has_declared_scores():
        return any(item.scores for item in farm.coordinator.list_requests(Declare))

    await wait_until(lambda: has_declared_scores() or not has_scores)
    assert has_declared_scores() == has_scores


async def test_losses_of_many_versions_stay_within_the_signal_ratio(farm):
    gateway = await start_gateway(farm)
    gateway.models.default.validator.series.noise.random_bytes = create_zero_bytes
    farm.coordinator.models = (ModelTerms(best_version=1),)
    await score_version(farm, 1)
    changes = []
    for version in range(760, 776):  # Each is better by about 1.
        losses = await score_version(farm, version)
        changes.append(losses[version] - losses[1])
    assert max(changes) < 0
    assert np.linalg.norm(changes) / CHANGE_NOISE_STD <= CHANGE_RATIO_FACTOR * DEFAULT_SIGNAL_RATIO


async def test_trainer_cannot_signal_through_the_label_count_or_missing_metrics(farm, monkeypatch):
    gateway = await start_gateway(farm)
    predictor = gateway.models.default.validator._predictor
    monkeypatch.setattr(
        predictor, "_predict_values", lambda item, _: np.full(len(item.labels.times_s), np.nan)
    )
    await score_version(farm, 1)
    validation = [item.validation for item in farm.coordinator.list_requests(Declare) if item.validation][-1]
    assert validation.label_count == IS_HELD_OUT.sum()
    assert any(item.metrics for item in validation.losses)


async def test_selection_outlasts_a_restart_without_a_backhaul(farm):
    await start_gateway(farm)
    await score_version(farm, 1)
    farm.coordinator.models = (ModelTerms(best_version=1),)
    await score_version(farm, 2)
    await wait_until((farm.directory / "gateway" / "model-selection.bin").exists)
    await farm.stop_device()
    farm.coordinator.set_outage(Connect)
    gateway = await farm.start_gateway(model=CUSTOM_MODEL)
    selection = gateway.models.default.versions.selection
    assert (selection.served_version, selection.model.version) == (1, 1)


@needs_accountant
async def test_farm_with_a_formal_budget_declares_no_loss(farm):
    gateway = await start_gateway(farm, update_epsilon=8.0)
    declarer = gateway.models.default.declared
    declarer.set_scores(Scores(LossSums(1, 0.5, 0.25, 0.7), LossSums(1, 0.5, 0.25, 0.7)))
    declarer.set_validation(Validation(7, 10, (VersionLoss(1, 0.5),)))

    def list_validations():
        return [item.validation for item in farm.coordinator.list_requests(Declare) if item.validation]

    await wait_until(list_validations)
    assert not any(validation.losses or validation.label_count for validation in list_validations())
    assert not any(item.scores for item in farm.coordinator.list_requests(Declare))
