"""A dense state dictionary at the default precision, on a real replica and a real gateway."""

import asyncio
import math

import numpy as np
import pytest
from msgspec.structs import asdict

from joulefed.audit.auditor import audit_cluster
from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.deployment.local import LocalCluster
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import Gateway
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.modelfile import count_named_parameters, split_tensors
from joulefed.protocol.messages import Batch, FetchModel, ModelBlocks, WatchRound
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.runtime.tasks import wait_for_first
from tests.support.gateway_farm import START_S, create_readings
from tests.support.guide_shell import REPOSITORY
from tests.support.normalizing_trainer import (
    INITIAL_TENSORS,
    SHAPES,
    STEP_COUNT,
    WEIGHT_CHANGE,
    NormalizingTrainer,
)
from tests.support.waiting import wait_until

SETTINGS = RoundSettings(quorum=1, period_s=1.5, deadline_s=1.5, batch_interval_s=0.01, force_rounds=True)


class RecordingBackhaul:
    def __init__(self, client):
        self.messages = []
        self._client = client

    async def send_request(self, request):
        reply = await self._client.send_request(request)
        self.messages += [request, reply]
        return reply


def enroll_gateway(cluster, model, **fields):
    config = GatewayConfig(
        **asdict(cluster.issue_gateway_config("farm", "gateway")),
        farm_id="farm",
        gateway_id="gateway",
        data_directory=cluster.directory / "farm",
        model=model,
        listen_port=0,
        job_cpu_s=0.01,
        **fields,
    )
    blocks = np.arange(model.layout.block_count, dtype="<u4").tobytes()
    with FarmStore(config.data_directory) as store:
        store.add_sensors(
            [SensorRecord(sensor_id="s", plot_id="p", blocks=blocks, master_secret=b"", is_mqtt=True)]
        )
        store.add_observations(("p", START_S + 86400 * day, day % 2) for day in range(1, 20))
    with ReadingsStore(config.data_directory, NormalizingTrainer.channel_names, 2**24) as store:
        store.import_readings({"s": create_readings(24 * 21)})
    return config


@pytest.mark.parametrize("has_noise", [False, True])
async def test_gateway_holds_the_published_bits_and_buffers_stay_usable(tmp_path, monkeypatch, has_noise):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY))
    path = tmp_path / "initial.npz"
    np.savez(path, **INITIAL_TENSORS)
    model = ModelSettings(
        trainer="tests.support.normalizing_trainer:NormalizingTrainer",
        parameter_count=count_named_parameters(path, None),
        initial_weights=str(path),
    )
    with LocalCluster(tmp_path / "cluster", SETTINGS, replica_count=1, model=model) as cluster:
        await asyncio.to_thread(cluster.start)
        config = enroll_gateway(cluster, model, **({} if has_noise else {"update_signal_ratio": math.inf}))
        async with OperatorClient(cluster.client_config) as operator, GatewayClient(config, "farm") as client:
            await operator.wait_until_ready()
            backhaul = RecordingBackhaul(client)
            gateway = Gateway(config, backhaul)
            await wait_for_first(
                gateway.run(), wait_until(lambda: gateway.model and gateway.model.version >= 3)
            )
            version, published = await operator.fetch_model(gateway.model.version)
            assert (await audit_cluster(cluster.client_config)).violations == []
            # What a gateway of release 0.4.0 asks for, and can decode.
            previous_terms = await client.send_request(WatchRound(0, timeout_s=0.0, protocol_version=3))
            replies = [item for item in backhaul.messages if isinstance(item, ModelBlocks)]
            previous_reply = await client.send_request(FetchModel(0, base_id=replies[0].version_id))
    assert (previous_terms.precision_bits, previous_reply.steps) == (4, ())
    assert gateway.model.values.tobytes() == published.tobytes()
    batch = [item for item in backhaul.messages if isinstance(item, Batch)][-1]
    assert len(batch.sums) < model.parameter_count / 7
    assert {step.precision_bits for reply in replies for step in reply.steps} == {1}

    tensors = split_tensors(published, SHAPES)
    np.testing.assert_array_equal(tensors["mask"], INITIAL_TENSORS["mask"])
    assert (tensors["norm.running_var"] > 0).all()
    assert (batch.noise_std > 0) == has_noise
    if not has_noise:
        np.testing.assert_allclose(tensors["norm.running_var"], 0.5**version, rtol=0.1)
        assert tensors["norm.num_batches_tracked"] == STEP_COUNT * version
        assert tensors["linear.weight"].mean() == pytest.approx(WEIGHT_CHANGE * version, rel=0.02)
