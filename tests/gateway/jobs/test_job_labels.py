import math
import sqlite3
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.labels import compute_label_key_id, randomize_labels
from joulefed.learning.series import Observations, decode_observations, encode_readings
from joulefed.protocol.messages import Declare, LossSums, Scores
from joulefed.protocol.outcomes import LabelPolicy, Mode
from joulefed.protocol.sensor_messages import (
    CheckInReply,
    JobRefusedError,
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
                store.set_farm_key(key)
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


async def test_gateway_uses_its_own_key_only_while_it_is_the_farms_only_one(farm):
    with closing(sqlite3.connect(farm.directory / "gateway" / "farm.sqlite")) as connection, connection:
        connection.execute("DELETE FROM label_key")
    await farm.start_gateway()
    assert len((await fetch_observations(farm)).values) == len(VALUES)
    assert not (await send_check_in(farm, goodput_bps={"gateway": 1e6, "other": 1e6})).has_labels
    await wait_for_policy(farm, LabelPolicy.MISSING_KEY)
    with pytest.raises(JobRefusedError, match="no_labels"):
        await fetch_observations(farm)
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


async def test_gateway_declares_the_id_of_its_current_key(farm):
    def get_declared_id():
        return farm.coordinator.list_requests(Declare)[-1].label_key_id

    await (await farm.start_gateway()).is_declared.wait()
    assert get_declared_id() == compute_label_key_id(LABEL_KEY) != compute_label_key_id(bytes([3] * 32))
    with FarmStore(farm.directory / "gateway") as store:
        store.set_farm_key(bytes([3] * 32))
    await wait_until(lambda: get_declared_id() == compute_label_key_id(bytes([3] * 32)))


async def test_gateway_whose_key_conflicts_withholds_labels_and_scores_until_that_ends(farm, monkeypatch):
    monkeypatch.setattr("joulefed.gateway.backhaul.declarations.KEY_RETRY_INTERVAL_S", 0.05)
    farm.coordinator.has_key_conflict = True
    gateway = await farm.start_gateway()
    sums = LossSums(1, 0.5, 0.25, 0.7)
    gateway._service.declarer.set_scores(Scores(sums, sums))
    assert not (await send_check_in(farm)).has_labels
    with pytest.raises(JobRefusedError, match="no_labels"):
        await fetch_observations(farm)
    assert not any(request.scores for request in farm.coordinator.list_requests(Declare))

    farm.coordinator.has_key_conflict = False
    await wait_until(lambda: farm.coordinator.list_requests(Declare)[-1].scores)
    assert len((await fetch_observations(farm)).values) == len(VALUES)
