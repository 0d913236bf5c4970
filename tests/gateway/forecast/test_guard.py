from unittest.mock import Mock

import numpy as np
import pytest
from prometheus_client import generate_latest

from joulefed.client.versions import CachedModel
from joulefed.gateway.forecast import fit_cache, served_model
from joulefed.gateway.forecast.evidence import SensorEvidence, fit_model
from joulefed.gateway.forecast.guard import choose_version
from joulefed.gateway.forecast.page import render_forecast_page
from joulefed.gateway.forecast.risk import Forecast
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.gateway.store.kept_versions import Selection
from joulefed.learning.series import Observations
from joulefed.protocol.outcomes import RoundPhase
from tests.support.gateway_farm import START_S, TRAINER, create_readings
from tests.support.waiting import wait_until

READINGS = create_readings(24 * 41)
TIMES_S = START_S + 86400 * np.arange(1, 41)


def create_evidence(plot_id="plot", diseased_interval=5):
    sensor = SensorRecord(sensor_id="s", plot_id=plot_id, blocks=bytes(4), master_secret=b"")
    labels = (np.arange(len(TIMES_S)) % diseased_interval == 0).astype(np.float32)
    return SensorEvidence(sensor, READINGS, Observations(TIMES_S, labels))


def create_model(version, logit):
    values = np.zeros((1, 256), np.float32)
    values[0, 0] = logit
    return CachedModel(version, np.zeros(1, np.uint32), values)


def list_served_versions(logits, evidence):
    versions, served = None, []
    for version, logit in enumerate(logits, start=1):
        fitted, versions = choose_version(TRAINER, evidence, versions, create_model(version, logit))
        served.append(fitted.model.version)
    return served


def test_rollback_is_followed_although_it_is_worse_and_later_versions_are_compared_with_it():
    evidence = [create_evidence()]
    _, versions = choose_version(TRAINER, evidence, None, create_model(1, -1.4))
    served_versions = []
    for version, logit in ((2, 1.0), (3, 0.9), (4, 12.0)):
        fitted, versions = choose_version(
            TRAINER, evidence, versions, create_model(version, logit), Selection(rollback_version=2)
        )
        served_versions.append(fitted.model.version)
    assert served_versions == [2, 3, 3]


@pytest.mark.parametrize(
    ("logit", "rollback_version", "expected_version"), [(-1.39, 0, 2), (12.0, 0, 1), (12.0, 2, 2)]
)
def test_selection_by_noised_losses_is_checked_unless_it_is_a_rollback(
    logit, rollback_version, expected_version
):
    evidence = [create_evidence()]
    _, versions = choose_version(TRAINER, evidence, None, create_model(1, -1.4))
    selection = Selection(2, rollback_version, create_model(2, logit), is_checked=True)
    fitted, _ = choose_version(TRAINER, evidence, versions, create_model(3, -1.4), selection)
    assert fitted.model.version == expected_version
    assert selection.explains_version(expected_version) == (expected_version == 2)


def test_selected_version_is_served_unless_a_later_one_has_been():
    selection = Selection(2, model=create_model(2, 12.0))
    for shown_version, expected_version in ((1, 2), (3, 3)):
        _, versions = choose_version(TRAINER, [], None, create_model(shown_version, -1.4))
        fitted, _ = choose_version(TRAINER, [create_evidence()], versions, create_model(4, -1.4), selection)
        assert fitted.model.version == expected_version


@pytest.mark.parametrize("bad_logit", [12.0, np.nan])
def test_forecast_skips_bad_versions_and_resumes_with_a_good_one(bad_logit):
    assert list_served_versions([-1.4, -1.3, bad_logit, bad_logit, -1.2], [create_evidence()]) == [
        1,
        2,
        2,
        2,
        5,
    ]


def test_slow_drift_is_stopped_although_each_step_is_accepted():
    logits, evidence = np.linspace(-1.4, 9, 53), [create_evidence()]
    last_version = list_served_versions(logits, evidence)[-1]
    assert 1 < last_version < len(logits) - 1
    assert list_served_versions(logits[last_version - 1 : last_version + 1], evidence) == [1, 2]


def test_forecast_without_evidence_follows_the_newest_version():
    assert list_served_versions([-1.4, 12.0], []) == [1, 2]


def test_corrections_follow_each_plot_and_count_an_observation_once():
    model, evidence = create_model(1, 0.0), [create_evidence("healthy", 40), create_evidence("diseased", 1)]
    corrections = fit_model(TRAINER, model, evidence).corrections
    assert corrections["healthy"][0] + 0.5 < corrections[""][0] < corrections["diseased"][0] - 0.5
    with_second_sensors = fit_model(TRAINER, model, evidence * 2).corrections
    np.testing.assert_allclose(with_second_sensors["healthy"], corrections["healthy"], atol=1e-4)


async def publish_version(farm, version):
    """Return the version that a restarted forecast serves. A higher one predicts more disease."""
    gateway = farm.gateways["gateway"]
    farm.coordinator.update_status(phase=RoundPhase.PUBLISHED, version=version)
    await wait_until(lambda: gateway.model and gateway.model.version == version)
    return (await served_model.ServedModel(gateway._config, gateway).refresh_model()).model.version


async def test_served_version_survives_restarts_and_never_decreases(farm, monkeypatch):
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations(("plot", time_s, 0.0) for time_s in TIMES_S)
    (await farm.start_gateway()).readings.import_readings({"a": READINGS})
    assert [await publish_version(farm, version) for version in (1, 2, 4000, 4001)] == [1, 2, 2, 2]
    assert b"model_version 4001.0" in generate_latest(farm.gateways["gateway"].metrics)

    await farm.stop_device()
    await wait_until((farm.directory / "gateway" / "model.bin").exists)
    (farm.directory / "gateway" / "model.bin").unlink()
    farm.coordinator.update_status(version=1)
    await farm.start_gateway()
    assert await publish_version(farm, 1) == 2

    def fail_to_save(*_):
        raise OSError("No space left on device")

    monkeypatch.setattr(served_model, "save_versions", fail_to_save)
    assert await publish_version(farm, 3) == 2
    monkeypatch.undo()
    assert await publish_version(farm, 3) == 3


def test_page_says_when_it_avoids_the_newest_version():
    sentence = (
        "version 9 is clearly worse on this farm's own observations, so the forecast stays on version 4"
    )
    assert sentence in render_forecast_page("farm", [Forecast(0, 4, [], 9)])
    assert "worse" not in render_forecast_page("farm", [Forecast(0, 4, [], 4)])


def test_earlier_versions_are_fitted_again_only_on_new_evidence(monkeypatch):
    fit = Mock(wraps=fit_model)
    monkeypatch.setattr(fit_cache, "fit_model", fit)
    cache = fit_cache.FitCache()
    versions = None
    for version, diseased_interval, expected_count in ((1, 5, 1), (2, 5, 1), (3, 5, 1), (4, 4, 2)):
        fit.reset_mock()
        arguments = (TRAINER, [create_evidence(diseased_interval=diseased_interval)], versions)
        model = create_model(version, -2 + version / 10)
        fitted, versions = choose_version(*arguments, model, cache=cache)
        assert fit.call_count == expected_count
        assert fitted.losses == choose_version(*arguments, model)[0].losses
