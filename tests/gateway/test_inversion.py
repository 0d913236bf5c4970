import numpy as np

from joulefed.gateway.store.farm_store import FarmStore
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.series import encode_readings
from joulefed.learning.trainer import run_job
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_messages import (
    JobStatus,
    ReadingsUpload,
    SliceReply,
    SliceRequest,
    UpdateUpload,
)
from joulefed.sensor.requests import send_request
from tests.support.gateway_farm import START_S, TRAINER, wait_for_final_state
from tests.support.inversion import compute_accuracy_limit, create_plot, estimate_labels
from tests.support.waiting import wait_until

ROUND_COUNT = 5


async def send_update(farm, sensor_id, mode, readings):
    """Run one job, and return the batch that the coordinator receives, for `estimate_labels`."""
    channel, round_id = farm.open_channel(sensor_id), farm.coordinator.status.round_id
    farm.coordinator.assign_job(sensor_id, mode)
    served = await send_request(channel, SliceRequest(round_id, 0), SliceReply)
    base = ModelSlice(
        np.frombuffer(served.blocks, "<u4"), np.frombuffer(served.values, "<f4").reshape(-1, 256)
    )
    upload = ReadingsUpload(round_id, encode_readings(readings))
    if mode is Mode.LOCAL:
        update = run_job(TRAINER, base, upload.readings, served.observations)
        upload = UpdateUpload(round_id, served.version, update.weight, served.blocks, update.delta.tobytes())
    await send_request(channel, upload, JobStatus)
    await wait_for_final_state(channel, round_id)
    batch = farm.coordinator.accepted_batches[-1]
    return {sensor_id: base}, np.frombuffer(batch.sums, "<f4")[:256] / batch.members[0].weight


async def test_inversion_of_the_updates_is_exact_but_no_better_than_randomized_response(farm):
    random = np.random.default_rng(1)
    plots = {f"plot{index}": create_plot(random, 21, START_S) for index in range(12)}
    true_labels = random.integers(0, 2, (len(plots), 20))
    for (name, (_, times_s)), labels in zip(plots.items(), true_labels, strict=True):
        farm.enroll_sensors(name, plot_id=name)
        with FarmStore(farm.directory / "gateway") as store:
            store.add_observations((name, *row) for row in zip(times_s, labels, strict=True))
    gateway, updates = await farm.start_gateway(), []
    for version in range(1, ROUND_COUNT + 1):
        farm.coordinator.update_status(round_id=version, version=version)
        await wait_until(lambda expected=version: gateway.model and gateway.model.version == expected)
        for index, (name, (readings, _)) in enumerate(plots.items()):
            updates.append(await send_update(farm, name, (Mode.LOCAL, Mode.OFFLOAD)[index % 2], readings))

    estimates = np.array(list(estimate_labels(TRAINER, plots, updates).values()))
    # The estimates take only two values, so their rounding loses nothing that the updates hold.
    assert np.ptp(np.abs(estimates - 0.5)) < 0.05
    for is_correct in np.reshape((estimates > 0.5) == true_labels, (-1, 2, 20)).swapaxes(0, 1):
        assert 0.75 < is_correct.mean() < compute_accuracy_limit(is_correct.size)
