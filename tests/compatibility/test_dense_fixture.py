"""The dense model of `record_release_0_4_0.py`: staged batches at each precision, and a gateway's outbox."""

import asyncio
import json
import shutil
import subprocess
import sys
from contextlib import AsyncExitStack, asynccontextmanager, closing

import msgspec
import numpy as np
import pytest

from joulefed.audit.auditor import audit_cluster
from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.deployment.access import revoke_serials
from joulefed.deployment.backup import restore_replica
from joulefed.deployment.local import LocalCluster
from joulefed.gateway.store.model_cache import load_cached_model
from joulefed.gateway.store.outbox import Outbox
from joulefed.learning.aggregation import build_batch
from joulefed.learning.block_sums import round_batch
from joulefed.learning.tensors import get_table
from joulefed.protocol import messages
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import ModelSettings, RoundSettings
from tests.compatibility.test_release_fixtures import FIXTURES, reset_round_age
from tests.support.live_cluster import wait_for_phase

FIXTURE = FIXTURES / "release-0.4.0/dense"
MODEL = ModelSettings(parameter_count=4096, block_size=256)
VERSIONS = np.load(FIXTURE / "versions.npy")  # The last is from the release's own end of the open round.


@pytest.fixture
def dense_directory(tmp_path):
    return shutil.copytree(FIXTURE, tmp_path / "dense")


def decode_message(text):
    return msgspec.msgpack.decode(bytes.fromhex(text), type=messages.Batch | messages.Accepted)


@asynccontextmanager
async def start_dense_replica(directory, source):
    """Yield a replica and its operator, once it has served versions 0 to 3 bit for bit."""
    options = {"replica_count": 1, "partition_count": 2, "model": MODEL, "start_paused": True}
    with LocalCluster(directory / "cluster", RoundSettings(quorum=8), **options) as cluster:
        config = cluster.replica_configs["replica-1"]
        shutil.rmtree(config.data_directory)
        if source == "backup":
            await asyncio.to_thread(restore_replica, config, directory / source)
        else:
            reset_round_age(directory / source / "metadata.sqlite")
            (directory / source).rename(config.data_directory)
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            if (await operator.wait_until_ready()).awaits_revocations:
                await revoke_serials(cluster.authority, cluster.client_config, [])
            for version, expected in enumerate(VERSIONS[:4]):
                assert (await operator.fetch_model(version))[1].tobytes() == expected.tobytes()
            yield cluster, operator


def seal_outbox(data_directory):
    """Return the batch that the release sealed, and one of the update that it did not."""
    with closing(Outbox(data_directory)) as outbox:
        updates = {stored.sensor_id: stored.unpack_update() for stored in outbox.read_updates()}
        (recorded,) = outbox.load_batches()
    assert list(updates) == ["s2", "s3", "s4"]
    return recorded.batch, round_batch(
        build_batch(4, 3, {"s4": updates["s4"]}), get_table(MODEL.layout), 4, 10.0
    )


async def test_open_round_with_staged_batches_is_finished_from_the_outbox(dense_directory):
    async with AsyncExitStack() as stack:
        cluster, operator = await stack.enter_async_context(start_dense_replica(dense_directory, "replica"))
        gateways = {}
        for farm_id in ("farm", "ridge", "creek"):
            client = GatewayClient(cluster.issue_gateway_config(farm_id, "g"), farm_id)
            gateways[farm_id] = await stack.enter_async_context(client)
        for item in json.loads((FIXTURE / "batches.json").read_text()):
            reply = await gateways[item["farm_id"]].send_request(decode_message(item["batch"]))
            assert {refusal.receipt for refusal in reply.refusals} == {decode_message(item["reply"]).receipt}

        for batch in seal_outbox(dense_directory / "gateway"):
            assert isinstance(await gateways["farm"].send_request(batch), messages.Accepted)
        await wait_for_phase(gateways["farm"], RoundPhase.PUBLISHED)
        _, weights = await operator.fetch_model(4)
        # A later release may round the step differently, but it must add the same updates.
        assert np.linalg.norm(weights - VERSIONS[4]) < 0.25 * np.linalg.norm(VERSIONS[4] - VERSIONS[3])
        report = await audit_cluster(cluster.client_config)
        assert (report.update_count, report.violations) == (32, [])


async def test_restored_backup_exports_the_named_tensors(dense_directory):
    async with start_dense_replica(dense_directory, "backup") as (cluster, operator):
        assert (await operator.fetch_model())[1].tobytes() == VERSIONS[3].tobytes()
        path = dense_directory / "exported.npz"
        arguments = ("model", "export", path, "--version", "0", "--config", cluster.client_config_path)
        await asyncio.to_thread(subprocess.run, [sys.executable, "-m", "joulefed", *arguments], check=True)
    with np.load(path) as exported, np.load(FIXTURE / "initial.npz") as initial:
        for name, expected in initial.items():
            np.testing.assert_array_equal(exported[name], expected, strict=True)


def test_cached_model_of_the_gateway_opens_whole(dense_directory):
    model = load_cached_model(dense_directory / "gateway", MODEL)
    assert (model.version, model.values.tobytes()) == (3, VERSIONS[3].tobytes())
