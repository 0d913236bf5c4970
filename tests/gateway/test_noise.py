"""A running gateway's noise. `FAULTY_MODEL` is the built-in model as a custom trainer."""

import numpy as np
import pytest

from joulefed.deployment.gateway_checks import check_noise
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.noise import DEFAULT_SIGNAL_RATIO
from joulefed.protocol.messages import Batch, Declare
from joulefed.protocol.outcomes import LabelPolicy, Mode
from joulefed.protocol.sensor_messages import JobRefusedError, JobState, JobStatus, ReadingsUpload
from joulefed.sensor.requests import send_request
from tests.gateway.test_recovery import store_batch
from tests.support.gateway_farm import (
    FAULTY_MODEL,
    OBSERVATIONS,
    READINGS,
    GatewayFarm,
    create_update,
    send_check_in,
    wait_for_final_state,
)
from tests.support.sealing import needs_accountant
from tests.support.waiting import wait_until


async def run_job(farm, sensor_id, request):
    farm.coordinator.assign_job(sensor_id, Mode.LOCAL)
    channel = farm.open_channel(sensor_id)
    await send_request(channel, request, JobStatus)
    return await wait_for_final_state(channel)


async def wait_for_policy(farm, policy):
    await wait_until(lambda: farm.coordinator.list_requests(Declare)[-1].label_policy is policy)


@pytest.mark.parametrize("upload", [create_update(weight=3.75), ReadingsUpload(1, READINGS)], ids=type)
async def test_batch_of_a_custom_model_has_noise_and_the_observation_count(farm, upload):
    await farm.start_gateway(model=FAULTY_MODEL)
    assert await run_job(farm, "a", upload) is JobState.SAVED
    (batch,) = farm.coordinator.accepted_batches
    assert farm.coordinator.list_requests(Declare)[-1].health.signal_ratio == DEFAULT_SIGNAL_RATIO
    (member,) = batch.members
    assert member.weight in (len(OBSERVATIONS) - 1, len(OBSERVATIONS))  # The last day may be held out.
    assert np.frombuffer(batch.sums, "<f4").std() == pytest.approx(member.weight * batch.noise_std, rel=0.2)


async def test_heavy_clipping_is_reported_only_on_the_farm(farm):
    farm.enroll_sensors(*"abc")
    gateway = await farm.start_gateway(model=FAULTY_MODEL)
    for sensor_id in "abc":
        await run_job(farm, sensor_id, create_update(5.0))
    assert gateway.models.find_clipping_fault()
    assert not gateway._health._measure_health().is_clipping


async def test_stored_batch_without_noise_is_not_sent(farm):
    farm.coordinator.assign_job("a", Mode.LOCAL)
    store_batch(farm, {"a": 0.125})
    await farm.start_gateway(model=FAULTY_MODEL)
    assert await wait_for_final_state(farm.open_channel("a")) is JobState.EXPIRED
    assert not farm.coordinator.list_requests(Batch)


async def test_farm_with_too_few_days_sits_out_and_says_so_until_it_has_more(tmp_path):
    async with GatewayFarm(tmp_path) as farm:
        farm.enroll_sensors("a", plot_id="new")
        observations = [("new", *row[1:]) for row in OBSERVATIONS]
        with FarmStore(farm.directory / "gateway") as store:
            store.add_observations(observations[:2])
            await farm.start_gateway(model=FAULTY_MODEL)
            await wait_for_policy(farm, LabelPolicy.TOO_FEW_DAYS)
            with pytest.raises(JobRefusedError, match="no observation"):
                await run_job(farm, "a", ReadingsUpload(1, READINGS))
            store.add_observations(observations[2:3])
        await wait_for_policy(farm, LabelPolicy.RANDOMIZED)
        assert await run_job(farm, "a", ReadingsUpload(1, READINGS)) is JobState.SAVED


@needs_accountant
async def test_spent_formal_budget_stops_the_farm_across_a_restart(farm):
    settings = {"model": FAULTY_MODEL, "update_epsilon": 1.0, "update_batch_count": 1}
    await farm.start_gateway(**settings)
    assert await run_job(farm, "a", create_update()) is JobState.SAVED
    await wait_for_policy(farm, LabelPolicy.BUDGET_SPENT)
    await farm.stop_device()
    farm.coordinator.requests.clear()
    gateway = await farm.start_gateway(**settings)
    await wait_for_policy(farm, LabelPolicy.BUDGET_SPENT)
    await send_check_in(farm, "b")
    assert not farm.coordinator.list_check_ins()[-1].has_labels
    assert await run_job(farm, "b", create_update()) is JobState.NO_LABELS
    assert all(batch.members[0].sensor_id == "a" for batch in farm.coordinator.list_requests(Batch))
    assert "is spent" in str(check_noise(gateway._config))
