"""A job or a score uses only valid readings of the right device."""

import time

import numpy as np
import pytest

from joulefed.csv_files.observations import Observation
from joulefed.deployment.sensors.scouting_files import store_observations
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.model_cache import load_cached_model
from joulefed.learning.series import MAX_TIME_S, Readings, decode_readings, encode_readings
from joulefed.protocol.sensor_messages import ReadingsUpload
from tests.gateway.jobs.test_scoring import (
    NEW,
    READINGS,
    import_observations,
    publish_version,
    start_trained_gateway,
)
from tests.gateway.jobs.test_scoring import shorten_reload_interval as shorten_reload_interval
from tests.support.gateway_farm import START_S, create_readings
from tests.support.waiting import wait_until

DAY_S = 86400
RETIRED_S = START_S + 6 * DAY_S


def collect_rows(gateway, upload, times_s):
    sensor = gateway.farm.sensors[0]
    request = ReadingsUpload(1, b"" if sensor.is_mqtt else encode_readings(upload))
    return decode_readings(
        gateway._service._job_readings.collect_readings(gateway.trainer, sensor, request, times_s), 2
    )


async def count_scores(gateway):
    await wait_until(lambda: gateway._scorer.scores)
    return gateway._scorer.scores.week.observation_count


@pytest.mark.parametrize("is_mqtt", [False, True])
@pytest.mark.parametrize("plot_id", ["plot", "other"])
async def test_reused_id_gets_no_row_of_the_retired_device(farm, monkeypatch, is_mqtt, plot_id):
    with monkeypatch.context() as patch, FarmStore(farm.directory / "gateway") as store:
        patch.setattr(time, "time", lambda: RETIRED_S)
        store.remove_sensors(["a"])
    farm.enroll_sensors("a", plot_id=plot_id, is_mqtt=is_mqtt)
    gateway, readings = await farm.start_gateway(), create_readings()
    gateway.readings.import_readings({"a": readings})
    own = readings.select_range(RETIRED_S, MAX_TIME_S)
    np.testing.assert_equal(collect_rows(gateway, own, START_S + DAY_S * np.arange(1, 10)), own)


@pytest.mark.parametrize("is_mqtt", [False, True])
async def test_job_gets_no_stuck_value_from_the_store(farm, is_mqtt):
    farm.enroll_sensors("a", is_mqtt=is_mqtt)
    gateway, readings = await farm.start_gateway(), create_readings()
    readings.values[24:120, 1] = 91
    gateway.readings.import_readings({"a": readings})
    upload = Readings(readings.times_s[110:], readings.values[110:])
    rows = collect_rows(gateway, upload, np.array([START_S + 3 * DAY_S + 437]))
    assert rows.times_s[0] < START_S + 3 * DAY_S
    assert 91 not in rows.values


async def test_partial_upload_is_not_completed_with_unverified_rows(farm):
    gateway, upload = await farm.start_gateway(), create_readings(100)
    gateway.readings.import_readings({"a": create_readings()})
    upload.values[:, 0] += 5
    np.testing.assert_equal(
        collect_rows(
            gateway, Readings(upload.times_s[:5], upload.values[:5]), np.array([START_S + DAY_S // 2])
        ).values,
        upload.values[:5],
    )


async def test_observation_with_only_stuck_values_is_not_scored(farm):
    gateway, readings = await start_trained_gateway(farm), create_readings(24 * 80)
    readings.values[24 * 8 : 24 * 12, 1] = 91
    gateway.readings.import_readings({"a": readings})
    await import_observations(farm, (NEW.times_s[::30] + 437, NEW.values[::30]))
    assert await count_scores(gateway) == 1


async def test_trainer_error_costs_only_the_scores_of_its_plot(farm, monkeypatch):
    farm.enroll_sensors("failing", plot_id="failing")
    gateway = await start_trained_gateway(farm)

    def evaluate_slice(model_slice, readings, observations, evaluate=gateway.trainer.evaluate_slice):
        assert observations.times_s[0] in NEW.times_s
        return evaluate(model_slice, readings, observations)

    monkeypatch.setattr(gateway.trainer, "evaluate_slice", evaluate_slice)
    gateway.readings.import_readings({"a": READINGS, "failing": READINGS})
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations([("plot", NEW.times_s[0], 1), ("failing", NEW.times_s[0] + 1, 1)])
    assert await count_scores(gateway) == 1


async def test_replacement_gateway_scores_only_the_observations_after_its_start(farm):
    now_s = int(time.time())
    recent = Readings(now_s - 3600 * np.arange(48)[::-1], create_readings(48).values)
    with farm.create_gateway().readings as store:
        store.import_readings({"a": READINGS, "b": recent})
    farm.coordinator.update_status(version=500)
    gateway = await farm.start_gateway()
    await publish_version(farm, 501)
    await import_observations(farm, ([now_s + 600], [1]))
    assert await count_scores(gateway) == 1


async def test_observation_that_another_gateway_had_earlier_is_not_scored_with_a_later_version(farm):
    def import_rows(name, row_count):
        rows = [Observation("plot", int(time_s), 1) for time_s in NEW.times_s[:row_count]]
        with FarmStore(farm.directory / name) as store:
            store_observations(gateway._config, store, rows, farm.directory / "farm.labels.key")

    gateway = await start_trained_gateway(farm)
    gateway.readings.import_readings({"a": READINGS})
    import_rows("other", 2)
    await publish_version(farm, 900)
    model_path = (gateway._config.data_directory, gateway._config.model)
    await wait_until(lambda: (model := load_cached_model(*model_path)) and model.version == 900)
    import_rows("other", 5)
    import_rows("gateway", 6)
    assert await count_scores(gateway) == 4
