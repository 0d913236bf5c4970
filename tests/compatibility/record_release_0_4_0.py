"""Record the files and messages of release 0.4.0 (commit 201b5ab) into the directory that the argument names.

Run it in a checkout of that commit: `PYTHONPATH=. .venv/bin/python PATH/THIS_FILE DIRECTORY`.
It repeats the history of release 0.3.0, with the messages of protocol 3. `dense/` has a second cluster, whose
model has named tensors and whose updates cover every block, and the data directory of one of its gateways.
"""

import asyncio
import shutil
import sys
import tempfile
from contextlib import AsyncExitStack, closing
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.client.versions import CachedModel
from joulefed.deployment.backup import write_backup
from joulefed.deployment.local import LocalCluster
from joulefed.gateway.store.model_cache import save_cached_model
from joulefed.gateway.store.outbox import Outbox, OutboxChanges, SealRequest, StoredUpdate
from joulefed.learning.aggregation import Update, build_batch
from joulefed.learning.block_sums import round_batch
from joulefed.protocol import endpoints, messages, sensor_messages
from joulefed.protocol.codec import encode_message
from joulefed.protocol.operator import Parameters
from joulefed.protocol.outcomes import LabelPolicy, Mode, RoundPhase
from joulefed.protocol.settings import ModelSettings, RoundSettings
from tests.compatibility import record_release_0_2_0, record_release_0_3_0
from tests.compatibility.record_release_0_2_0 import (
    STAGING_HOOK,
    build_sensor_messages,
    copy_data_directory,
    record_exchanges,
    write_json,
)
from tests.support.live_cluster import wait_for_phase
from tests.support.messages import GATEWAY_PROFILE, SENSOR_PROFILE, build_check_ins

HEALTH = replace(record_release_0_3_0.HEALTH, release="0.4.0", member_generation=0)
CELL = replace(record_release_0_3_0.CELL, service_life_s=1825 * 86400.0)
TENSOR_SHAPES = {"hidden.weight": (64, 60), "hidden.bias": (64,), "output.weight": (2, 64)}
DENSE_MODEL = ModelSettings(parameter_count=4096, block_size=256)
DENSE_BLOCKS = np.arange(16, dtype=np.uint32)
DENSE_PROFILE = replace(SENSOR_PROFILE, slice_bytes=4 * DENSE_MODEL.parameter_count)
# The farms hash to both partitions, and the largest exceeds its bounded share.
SENSOR_IDS = {"farm": [f"s{index}" for index in range(5)], "ridge": ["r0", "r1"], "creek": ["c0"]}
DENSE_SETTINGS = RoundSettings(quorum=8)


async def record_exchanges_of_protocol_3(gateway, *batches):
    recorded = await record_exchanges(gateway, *batches)
    profile = replace(GATEWAY_PROFILE, max_readings_bytes=2**20)
    for request in (
        replace(recorded["Connect"], protocol_version=3, unix_time_s=1780275600),
        replace(recorded["Declare"], connection_number=3, profile=profile, health=HEALTH),
        messages.WatchRound(0, protocol_version=3),
    ):
        reply = await gateway.send_request(request)
        recorded |= {type(message).__name__: message for message in (request, reply)}
    return recorded


def build_sensor_messages_with_farm(decision):
    return [*build_sensor_messages(decision), sensor_messages.FarmReply("hillside")]


def create_updates(random, sensor_ids):
    shape = (len(DENSE_BLOCKS), DENSE_MODEL.block_size)
    return {
        name: Update(DENSE_BLOCKS, random.normal(0, 0.01, shape).astype(np.float32), random.uniform(1, 9))
        for name in sensor_ids
    }


async def connect_dense_gateway(gateway, farm_id):
    connected = await gateway.send_request(messages.Connect(DENSE_MODEL.layout, 3, DENSE_MODEL.trainer))
    declaration = messages.Declare(connected.connection_number, 1, GATEWAY_PROFILE, LabelPolicy.RANDOMIZED)
    await gateway.send_request(declaration)
    await gateway.send_request(build_check_ins(SENSOR_IDS[farm_id], profile=DENSE_PROFILE))


async def open_dense_round(operator, gateways):
    """Return the status of a new round in which every sensor has a job."""
    await operator.resume(0.0)
    status = await wait_for_phase(gateways["farm"], RoundPhase.OPEN)
    await operator.call_endpoint(endpoints.PAUSE, Parameters())
    modes = [Mode.SIT_OUT]
    while Mode.SIT_OUT in modes:
        await asyncio.sleep(0.1)
        modes = []
        for farm_id, gateway in gateways.items():
            request = build_check_ins(SENSOR_IDS[farm_id], sequence=status.round_id, profile=None)
            modes += [decision.mode for decision in (await gateway.send_request(request)).decisions]
    return status


async def send_dense_batch(gateway, status, updates, precision_bits):
    """Return the encodings of the batch and of its acknowledgement."""
    batch = build_batch(status.round_id, status.version, updates)
    if precision_bits < 32:
        batch = round_batch(batch, DENSE_MODEL.layout, precision_bits, status.clip_norm)
    reply = await gateway.send_request(batch)
    assert isinstance(reply, messages.Accepted), reply
    return {"batch": encode_message(batch).hex(), "reply": encode_message(reply).hex()}


def record_dense_gateway(data_directory, status, weights, updates):
    """Store `updates`, and return the batch of the first two. The last one is not sealed."""
    data_directory.mkdir()
    save_cached_model(data_directory, DENSE_MODEL, CachedModel(status.version, DENSE_BLOCKS, weights, 77))
    changes = OutboxChanges(
        updates=[
            StoredUpdate.pack_update(status.round_id, status.version, *item) for item in updates.items()
        ],
        seal_requests=[SealRequest(status.round_id, status.version, list(updates)[:2], 4, status.clip_norm)],
    )
    with closing(Outbox(data_directory)) as outbox:
        (sealed,) = outbox.commit_changes(changes, DENSE_MODEL.layout)
    return sealed.batch


async def record_dense_rounds(cluster, operator, gateways, random, output_directory):
    """Publish a round at each precision, and open a fourth whose last three updates are in an outbox."""
    saved = []
    for precision_bits in (32, 8, 4, 4):
        await operator.update_settings({"precision_bits": precision_bits})
        status = await open_dense_round(operator, gateways)
        unsent_ids = SENSOR_IDS["farm"][2:] if status.round_id == 4 else []
        for farm_id, gateway in gateways.items():
            sensor_ids = [name for name in SENSOR_IDS[farm_id] if name not in unsent_ids]
            batch_bits = 32 if farm_id == "creek" else precision_bits
            exchange = await send_dense_batch(gateway, status, create_updates(random, sensor_ids), batch_bits)
            saved.append(exchange | {"farm_id": farm_id})
        if not unsent_ids:
            await wait_for_phase(gateways["farm"], RoundPhase.PUBLISHED)
        if status.round_id == 3:
            await write_backup(operator, output_directory / "backup")
    write_json(output_directory / "batches.json", saved)
    write_json(output_directory / "rounds.json", await operator.list_rounds())
    cluster.kill_replica("replica-1")
    copy_data_directory(cluster.replica_configs["replica-1"], output_directory / "replica")

    # The release itself finishes the round, for the version that a later release must come close to.
    cluster.start_replica("replica-1")
    await operator.wait_until_ready()
    updates = create_updates(random, unsent_ids)
    batch = record_dense_gateway(
        output_directory / "gateway", status, (await operator.fetch_model())[1], updates
    )
    assert isinstance(await gateways["farm"].send_request(batch), messages.Accepted)
    await send_dense_batch(gateways["farm"], status, {unsent_ids[-1]: updates[unsent_ids[-1]]}, 4)
    await wait_for_phase(gateways["farm"], RoundPhase.PUBLISHED)
    np.save(output_directory / "versions.npy", [(await operator.fetch_model(item))[1] for item in range(5)])


async def record_dense_cluster(work_directory, output_directory):
    work_directory.mkdir()
    output_directory.mkdir()
    (work_directory / "sitecustomize.py").write_text(STAGING_HOOK)
    random = np.random.default_rng(4)
    weights_path = work_directory / "initial.npz"
    tensors = {name: random.normal(0, 0.1, shape).astype(np.float32) for name, shape in TENSOR_SHAPES.items()}
    np.savez(weights_path, **tensors)
    shutil.copy(weights_path, output_directory)
    with LocalCluster(
        work_directory,
        DENSE_SETTINGS,
        model=replace(DENSE_MODEL, initial_weights=str(weights_path)),
        start_paused=True,
        replica_count=1,
        partition_count=2,
        environments={"replica-1": {"PYTHONPATH": str(work_directory)}},
    ) as cluster:
        cluster.start()
        async with AsyncExitStack() as stack:
            operator = await stack.enter_async_context(OperatorClient(cluster.client_config))
            await operator.wait_until_ready()
            gateways = {}
            for farm_id in SENSOR_IDS:
                client = GatewayClient(cluster.issue_gateway_config(farm_id, "g"), farm_id)
                gateways[farm_id] = await stack.enter_async_context(client)
                await connect_dense_gateway(client, farm_id)
            await record_dense_rounds(cluster, operator, gateways, random, output_directory)


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        patch.multiple(record_release_0_3_0, HEALTH=HEALTH, CELL=CELL),
        patch.multiple(
            record_release_0_2_0,
            record_rounds=record_release_0_3_0.record_rounds_with_offers,
            record_gateway_state=record_release_0_3_0.record_gateway_state_with_session,
            record_exchanges=record_exchanges_of_protocol_3,
            build_sensor_messages=build_sensor_messages_with_farm,
        ),
    ):
        fixture_directory = Path(sys.argv[1]).absolute()
        record_release_0_2_0.record_fixtures(Path(directory), fixture_directory)
        asyncio.run(record_dense_cluster(Path(directory) / "dense", fixture_directory / "dense"))
    # These name the inode and the boot. With them, a replica would refuse every checkout as a copied disk.
    for name in ("metadata.sqlite.identity", "bootstrap-boot-id"):
        for path in fixture_directory.rglob(name):
            path.unlink()
