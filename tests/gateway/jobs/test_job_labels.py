import math
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.errors import UnavailableError
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.labels import LabelKey, randomize_labels
from joulefed.learning.series import Observations, decode_observations, encode_readings
from joulefed.protocol.messages import Batch, Declare
from joulefed.protocol.outcomes import LabelPolicy, Mode
from joulefed.protocol.sensor_messages import (
    CheckInReply,
    JobRefusedError,
    JobState,
    JobStatus,
    ReadingsUpload,
    SliceReply,
    SliceRequest,
)
from joulefed.protocol.settings import ModelSettings
from joulefed.sensor.requests import send_request
from tests.support.gateway_farm import (
    CHECK_IN,
    LABEL_KEY,
    OBSERVATIONS,
    READINGS,
    START_S,
    GatewayFarm,
    create_readings,
    wait_for_final_state,
)
from tests.support.waiting import wait_until

FROST_MODEL = ModelSettings(
    trainer="examples.frost.frost_model:FrostTrainer", parameter_count=416, block_size=26
)
TIMES_S = np.array([time_s for _, time_s, _ in OBSERVATIONS])
VALUES = np.array([value for _, _, value in OBSERVATIONS], np.float32)


async def fetch_observations(farm):
    reply = await send_request(farm.open_channel("a"), SliceRequest(1, 0), SliceReply)
    return decode_observations(reply.observations)


async def offload_readings(farm, readings=READINGS):
    farm.coordinator.assign_job("a", Mode.OFFLOAD)
    await send_request(channel := farm.open_channel("a"), ReadingsUpload(1, readings), JobStatus)
    await wait_for_final_state(channel)
    return farm.coordinator.accepted_batches[-1]


async def send_check_in(farm, **changes):
    await send_request(farm.open_channel("a"), replace(CHECK_IN, **changes), CheckInReply)
    await wait_until(farm.coordinator.list_check_ins)
    return farm.coordinator.list_check_ins()[-1]


async def wait_for_policy(farm, policy):
    await wait_until(
        lambda: [item.label_policy for item in farm.coordinator.list_requests(Declare)[-1:]] == [policy]
    )


async def test_farms_with_equal_randomized_labels_and_different_true_ones_send_equal_updates(tmp_path):
    true_values, outputs = [], []
    for key in (LABEL_KEY, bytes([3] * 32)):
        # Randomizing is its own inverse, so these true values are randomized to VALUES.
        true_values.append(
            randomize_labels(Observations(TIMES_S, VALUES), "plot", key, 2.0, (0, 1)).values > 0.5
        )
        async with GatewayFarm(tmp_path / key.hex()) as farm:
            farm.enroll_sensors("a")
            with FarmStore(farm.directory / "gateway") as store:
                store.set_label_key(LabelKey(key))
                store.add_observations(("plot", *row) for row in zip(TIMES_S, true_values[-1], strict=True))
            await farm.start_gateway()
            outputs.append(((await fetch_observations(farm)).values.tolist(), await offload_readings(farm)))
    assert (true_values[0] != true_values[1]).any()
    assert outputs[0] == outputs[1]


async def test_changed_epsilon_applies_only_to_later_observations(farm):
    await farm.start_gateway()
    earlier = await fetch_observations(farm)
    await farm.stop_device()
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations([*OBSERVATIONS, ("plot", TIMES_S[-1] + 1, 0.25)])
    await farm.start_gateway(label_epsilon=math.inf)
    assert (await fetch_observations(farm)).values.tolist() == [*earlier.values, 0.25]
    assert np.abs(earlier.values - 0.5) == pytest.approx(0.6565, abs=1e-4)


async def test_trainer_that_does_not_accept_randomized_labels_gets_none_until_the_farm_opts_out(farm):
    farm.coordinator.layout = FROST_MODEL.layout
    await farm.start_gateway(model=FROST_MODEL)
    assert not (await send_check_in(farm, layout=(16, 26))).has_labels
    await wait_for_policy(farm, LabelPolicy.UNSUPPORTED_TRAINER)
    with pytest.raises(JobRefusedError, match="no_labels"):
        await fetch_observations(farm)
    await farm.stop_device()
    await farm.start_gateway(model=FROST_MODEL, label_epsilon=math.inf)
    assert ((await fetch_observations(farm)).values == VALUES).all()


async def test_gateway_asks_for_no_jobs_until_it_has_observations(tmp_path):
    async with GatewayFarm(tmp_path) as farm:
        await farm.start_gateway()
        await wait_for_policy(farm, LabelPolicy.NO_OBSERVATIONS)
        farm.enroll_sensors("a")
        await wait_for_policy(farm, LabelPolicy.RANDOMIZED)


async def test_local_job_samples_the_sensors_history_and_an_offload_also_the_gateways(farm):
    readings, oldest_s = create_readings(24 * 100), START_S + 90 * 86400
    with FarmStore(farm.directory / "gateway") as store:
        store.add_observations(("plot", START_S + day * 86400, 0.0) for day in range(1, 100))
    gateway = await farm.start_gateway()
    gateway.readings.import_readings({"a": readings.select_range(0, oldest_s)})
    await send_check_in(farm, oldest_reading_unix_s=oldest_s)
    assert ((await fetch_observations(farm)).times_s == START_S + 86400 * np.arange(91, 100)).all()
    batch = await offload_readings(farm, encode_readings(readings.select_range(oldest_s - 1, 2**32 - 1)))
    assert batch.members[0].weight == 32


def read_key_state(farm):
    with FarmStore(farm.directory / "gateway") as store:
        return store.read_label_key()


def change_key(farm, key):
    gateway = farm.gateways["gateway"]
    with FarmStore(farm.directory / "gateway") as store:
        store.set_label_key(key)
        gateway.set_farm(gateway._labels.load_farm(store))


async def test_new_key_yields_no_label_until_the_coordinator_has_answered(farm):
    await farm.start_gateway()
    farm.coordinator.unanswered_types = (Declare,)
    change_key(farm, LabelKey(bytes([3] * 32)))
    with pytest.raises(UnavailableError, match="not yet accepted"):
        await fetch_observations(farm)


@pytest.mark.parametrize("has_key_file", [True, False])
async def test_key_is_declared_as_new_if_the_gateway_has_created_it_until_it_is_accepted(farm, has_key_file):
    def list_flags():
        return [item.is_label_key_new for item in farm.coordinator.requests if isinstance(item, Declare)]

    if not has_key_file:
        with closing(sqlite3.connect(farm.directory / "gateway/farm.sqlite")) as connection:
            connection.executescript("DELETE FROM label_key; DELETE FROM scoring_start;")
    await farm.start_gateway()
    farm.gateways["gateway"].repeat_declaration()
    await wait_until(lambda: len(list_flags()) > 1)
    assert list_flags()[:2] == [not has_key_file, False]


async def test_refused_key_stays_unused_after_a_restore_until_the_farms_key_replaces_it(farm, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.daemon.RELOAD_INTERVAL_S", 0.02)
    farm_key = LabelKey(bytes([3] * 32))
    farm.coordinator.label_key_id = farm_key.key_id
    await farm.start_gateway()
    await wait_until(lambda: read_key_state(farm).is_refused)
    await farm.stop_device()
    farm.coordinator.label_key_id = None
    await farm.start_gateway()
    await wait_for_policy(farm, LabelPolicy.MISSING_KEY)
    assert not (await send_check_in(farm)).has_labels
    with pytest.raises(JobRefusedError, match="no_labels"):
        await fetch_observations(farm)

    change_key(farm, farm_key)
    await wait_until(lambda: read_key_state(farm).is_accepted)
    assert len((await fetch_observations(farm)).values) == len(VALUES)


async def test_successor_of_a_lost_key_names_it_and_randomizes_only_later_observations(farm):
    with FarmStore(farm.directory / "gateway") as store:
        store.set_label_key(LabelKey(LABEL_KEY, replaced_key_id=7, start_unix_s=int(TIMES_S[-1])))
    await farm.start_gateway()
    assert farm.coordinator.list_requests(Declare)[-1].replaced_key_id == 7
    assert (await fetch_observations(farm)).times_s.tolist() == [TIMES_S[-1]]


async def test_changed_epsilon_applies_to_observations_that_no_job_has_used(farm):
    await farm.start_gateway(label_epsilon=math.inf)
    assert (await send_check_in(farm)).has_labels
    await farm.stop_device()
    await farm.start_gateway(label_epsilon=2.0)
    assert np.abs((await fetch_observations(farm)).values - 0.5) == pytest.approx(0.6565, abs=1e-4)


@pytest.mark.parametrize(("plot_id", "expected"), [("plot", 0.6565), ("other", 0.5)])
async def test_higher_epsilon_applies_only_to_observations_that_no_job_can_have_used(farm, plot_id, expected):
    with FarmStore(farm.directory / "gateway") as store:
        sensors = store.list_sensors()
        store.add_sensors(replace(sensor, plot_id=plot_id) for sensor in sensors)
        await farm.start_gateway()
        await farm.stop_device()
        store.add_sensors(sensors)
    for _ in range(2):
        await farm.start_gateway(label_epsilon=math.inf)
        assert np.abs((await fetch_observations(farm)).values - 0.5) == pytest.approx(expected, abs=1e-4)
        await farm.stop_device()


async def test_use_of_a_label_is_stored_once_the_file_can_be_written(farm):
    await farm.start_gateway()
    with closing(sqlite3.connect(farm.directory / "gateway/farm.sqlite")) as connection:
        connection.execute("BEGIN IMMEDIATE")
        earlier = await fetch_observations(farm)
    await farm.stop_device()
    await farm.start_gateway(label_epsilon=math.inf)
    assert ((await fetch_observations(farm)).values == earlier.values).all()


async def test_batch_that_release_0_1_0_sealed_on_true_labels_is_not_sent(farm):
    (outbox_path,) = (Path(__file__).parents[2] / "compatibility/release-0.1.0").rglob("outbox.sqlite")
    shutil.copy(outbox_path, farm.directory / "gateway")
    await farm.start_gateway()
    delivery = farm.gateways["gateway"]._service.delivery
    await wait_until(lambda: delivery.get_job_status("s1").state is not JobState.RECEIVED)
    assert not farm.coordinator.list_requests(Batch)
    assert delivery.get_job_status("s1") == JobStatus(4, JobState.EXPIRED)


async def test_used_label_keeps_its_epsilon_on_an_old_disk(farm):
    await farm.start_gateway()
    await farm.stop_device()
    shutil.copy(path := farm.directory / "gateway/farm.sqlite", farm.directory / "old.sqlite")
    await farm.start_gateway()
    earlier = await fetch_observations(farm)
    await farm.stop_device()
    shutil.copy(farm.directory / "old.sqlite", path)
    await farm.start_gateway(label_epsilon=4.0)
    assert ((await fetch_observations(farm)).values == earlier.values).all()
