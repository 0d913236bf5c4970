import math

import numpy as np
import pytest
from prometheus_client import generate_latest

from joulefed.csv_files.observations import Observation
from joulefed.gateway import daemon
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.labels import randomize_labels
from joulefed.learning.series import Observations
from joulefed.protocol.messages import Declare
from joulefed.protocol.outcomes import LabelPolicy
from tests.support.gateway_farm import LABEL_KEY, START_S, TRAINER, create_readings
from tests.support.waiting import wait_until

READINGS = create_readings(24 * 80)
NEW = Observations(START_S + 86400 * np.arange(10, 70), np.ones(60, np.float32))


@pytest.fixture(autouse=True)
def shorten_reload_interval(monkeypatch):
    monkeypatch.setattr(daemon, "RELOAD_INTERVAL_S", 0.01)


def compute_loss_sum(version, observations):
    model_slice = ModelSlice(np.arange(4), np.full((4, 256), version / 1024, np.float32))
    labels = randomize_labels(observations, "plot", LABEL_KEY, 2.0, (0, 1))
    return TRAINER.evaluate_slice(model_slice, READINGS, labels).loss_sum


async def publish_version(farm, version):
    farm.coordinator.update_status(version=version)
    await wait_until(lambda: (model := farm.gateways["gateway"].model) and model.version == version)


async def import_observations(farm, observations):
    snapshot = farm.gateways["gateway"].farm
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations(("plot", *row) for row in zip(*observations, strict=True))
    await wait_until(lambda: farm.gateways["gateway"].farm is not snapshot)


async def wait_for_scores(farm):
    """Skip the partial sums that precede the others if readings arrive while the gateway scores."""

    def list_scores():
        return [request.scores for request in farm.coordinator.list_requests(Declare) if request.scores]

    await wait_until(lambda: any(item.week.observation_count >= len(NEW.values) for item in list_scores()))
    scores = list_scores()[-1]
    farm.coordinator.requests.clear()
    return scores


async def start_trained_gateway(farm):
    """Return a gateway that has seen its first observations at version 0, and holds version 500."""
    gateway = await farm.start_gateway()
    await publish_version(farm, 0)
    await publish_version(farm, 500)
    return gateway


async def test_randomized_labels_are_scored_once_with_the_version_that_preceded_them(farm):
    gateway = await start_trained_gateway(farm)
    await import_observations(farm, NEW)
    await publish_version(farm, 900)
    gateway.readings.import_readings({"a": READINGS, "b": READINGS})
    await publish_version(farm, 901)
    scores = await wait_for_scores(farm)
    assert (scores.week.observation_count, scores.newest.observation_count) == (60, 48)
    assert scores.week.loss_sum == pytest.approx(compute_loss_sum(500, NEW))
    assert scores.newest.loss_sum == pytest.approx(compute_loss_sum(500, NEW.select_range(NEW.times_s[11])))
    assert scores.week.untrained_loss_sum == pytest.approx(60 * math.log(2))
    assert b"joulefed_gateway_scored_observations 60.0" in generate_latest(gateway.metrics)

    await farm.stop_device()
    await farm.start_gateway()
    assert await wait_for_scores(farm) == scores


async def test_corrected_observations_replace_their_scores(farm):
    (await start_trained_gateway(farm)).readings.import_readings({"a": READINGS})
    await import_observations(farm, NEW)
    await wait_for_scores(farm)
    await import_observations(farm, corrected := NEW._replace(values=1 - NEW.values))
    week = (await wait_for_scores(farm)).week
    assert (week.observation_count, week.loss_sum) == (60, pytest.approx(compute_loss_sum(500, corrected)))


async def test_scores_follow_a_corrected_zone_and_end_with_a_deletion(farm):
    (await start_trained_gateway(farm)).readings.import_readings({"a": READINGS})
    with FarmStore(farm.directory / "gateway") as store:
        for offset_s in (0, 7200):
            rows = [Observation("plot", time_s - offset_s, 1.0, time_s) for time_s in NEW.times_s.tolist()]
            store.add_observations(rows)
            assert (await wait_for_scores(farm)).week.observation_count == len(rows)
        store.remove_observations(rows)
    await wait_until(lambda: [item.scores for item in farm.coordinator.list_requests(Declare)[-1:]] == [None])


async def test_scores_do_not_leave_under_a_key_that_has_been_replaced_meanwhile(farm):
    (await start_trained_gateway(farm)).readings.import_readings({"a": READINGS})
    farm.coordinator.label_key_id = 7
    await import_observations(farm, NEW)
    await wait_until(
        lambda: farm.coordinator.list_requests(Declare)[-1].label_policy is LabelPolicy.MISSING_KEY
    )
    assert not any(request.scores for request in farm.coordinator.list_requests(Declare))
