"""Record the files and messages of release 0.2.0 (commit e5677ab) into the directory that the argument names.

Run it in a checkout of that commit: `PYTHONPATH=. .venv/bin/python PATH/THIS_FILE DIRECTORY`.
"""

import asyncio
import json
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from joulefed.client.operator import OperatorClient
from joulefed.client.versions import CachedModel
from joulefed.config import load_config
from joulefed.deployment.backup import restore_replica, write_backup
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.jobs.job_labels import JobLabels
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.model_cache import save_cached_model
from joulefed.gateway.store.outbox import Outbox, OutboxChanges, SealRequest, StoredUpdate
from joulefed.isolation.loading import load_trainer
from joulefed.learning.aggregation import Update
from joulefed.learning.block_sums import round_batch
from joulefed.learning.series import Readings, encode_readings
from joulefed.protocol import endpoints, messages, sensor_messages
from joulefed.protocol.codec import encode_message
from joulefed.protocol.operator import Parameters
from joulefed.protocol.outcomes import ErrorCode, LabelPolicy, Mode, RetryCause, RoundPhase
from joulefed.protocol.sensor_readings import StoredReadings
from joulefed.protocol.streams import OwnerNotice
from joulefed.sensor.config import FileSensorConfig
from joulefed.sensor.file_hardware import FileHardware
from joulefed.sensor.hardware import PersistentState
from tests.support.live_cluster import connect_gateway, create_cluster, prepare_batch, wait_for_phase
from tests.support.messages import (
    GATEWAY_PROFILE,
    MODEL,
    SENSOR_PROFILE,
    build_check_ins,
    build_constant_batch,
)

BLOCKS = np.array([0, 1], np.uint32)
VALUES = np.full((2, MODEL.block_size), 0.25, np.float32)
READINGS = encode_readings(
    Readings(np.array([1780272000, 1780275600]), np.array([[18.0, 91.0], [17.0, 95.0]]))
)
LOSS_SUMS = messages.LossSums(4, 2.0, 1.5, 2.75)
SCORES = messages.Scores(LOSS_SUMS, LOSS_SUMS)
# The small model's float32 batches are then staged, and its rounded ones are not.
STAGING_HOOK = "from joulefed.coordinator.log import staging\nstaging.MAX_INLINE_SUMS_BYTES = 1024\n"
CSV_FILES = {
    "sensors.csv": "sensor_id,farm_id,plot_id,variety\ns1,hillside,creek,Riesling\n",
    "cells.csv": "sensor_id,farm_id,plot_id,battery_capacity_j,service_life_days,installed_on\n"
    "cell,hillside,creek,30000,1825,2026-01-01T00:00:00Z\n",
    "loggers.csv": "dev_eui,farm_id,plot_id\na84041000000000b,hillside,creek\n",
    "observations.csv": "plot_id,time,value\ncreek,2026-06-01T00:00:00Z,1\n",
    "history.csv": "plot_id,time,value\n"
    + "".join(f"creek,2026-05-{day:02}T00:00:00Z,{day % 2}\n" for day in range(1, 31)),
    "readings.csv": "sensor_id,time,temperature_c,humidity_percent\n"
    "s1,2026-06-01T00:00:00Z,18,91\ns1,2026-06-01T01:00:00Z,17,95\n",
}
GATEWAY_CONFIG = "cluster/gateways/hillside/shed/gateway.toml"
MQTT_TABLE = """
[mqtt]
host = "127.0.0.1"
fields = ["temperature_c=TempC_SHT:celsius", "humidity_percent=Hum_SHT:percent"]
"""
COMMANDS = [
    "cluster init cluster --sensors 8 --replica 127.0.0.1 --parameter-count 2048",
    "cluster init three --sensors 8 --replica 127.0.0.1 --replica 127.0.0.1:7500 --replica 127.0.0.1:7600",
    "gateway enroll --cluster cluster --farm hillside --gateway shed --forecast-port 8080",
    f"sensor import sensors.csv --config {GATEWAY_CONFIG} --readings readings.csv",
    f"sensor import cells.csv --config {GATEWAY_CONFIG} --readings readings.csv",
    f"sensor import loggers.csv --config {GATEWAY_CONFIG} --mqtt",
    f"gateway readings import readings.csv --config {GATEWAY_CONFIG}",
    f"gateway observations import observations.csv --config {GATEWAY_CONFIG}",
    f"gateway observations import history.csv --config {GATEWAY_CONFIG}",
]


def write_json(path, value):
    path.write_bytes(msgspec.json.format(msgspec.json.encode(value), indent=1))


def copy_data_directory(config, target_directory):
    shutil.copytree(config.data_directory, target_directory, ignore=shutil.ignore_patterns("*lock"))
    with closing(sqlite3.connect(target_directory / "metadata.sqlite")) as connection:
        connection.execute("PRAGMA wal_checkpoint")


async def lose_job(operator, gateway):
    """Open a round, and leave a sensor with the charge of a job after which it has never reported."""
    await operator.resume(0.0)
    round_id = (await wait_for_phase(gateway, RoundPhase.OPEN)).round_id
    request = build_check_ins(["dropout"], profile=replace(SENSOR_PROFILE, raw_bytes=10**6))
    while (await gateway.send_request(request)).decisions[0].mode is Mode.SIT_OUT:
        await asyncio.sleep(0.1)
    await gateway.send_request(messages.CheckIns(0, [], (messages.LostJob(round_id, "dropout"),)))


async def record_exchanges(gateway, batch, saved_batch):
    check_ins = build_check_ins([member.sensor_id for member in batch.members], sequence=9)
    first, second = check_ins.check_ins
    recorded = {}
    for request in (
        messages.Connect(MODEL.layout, 2, MODEL.trainer),
        messages.Declare(2, 1, GATEWAY_PROFILE, LabelPolicy.RANDOMIZED, SCORES, 11, 10),
        messages.CheckIns(
            0, [first, replace(second, missing_bytes=500, observation_tag=7)], (messages.LostJob(2, "s3"),)
        ),
        saved_batch,
        messages.WatchRound(0, protocol_version=2),
        messages.FetchModel(0, block_gaps=(0,), base_id=0, max_bytes=4096),
    ):
        reply = await gateway.send_request(request)
        recorded |= {type(message).__name__: message for message in (request, reply)}
    return recorded


async def record_rounds(operator, gateway, other_gateway, output_directory):
    """Publish two versions, roll back to the first, and save one of a round's two updates."""
    await other_gateway.send_request(
        messages.Declare(1, 1, GATEWAY_PROFILE, LabelPolicy.RANDOMIZED, SCORES, label_key_id=22)
    )
    recorded = {"published_batch": await prepare_batch(operator, gateway, 0.25)}
    recorded["published_reply"] = await gateway.send_request(recorded["published_batch"])
    await wait_for_phase(gateway, RoundPhase.PUBLISHED)
    fetch = messages.FetchModel(0, block_gaps=(0,), base_id=0)
    version_id = (await gateway.send_request(fetch)).version_id

    await lose_job(operator, other_gateway)
    batch = await prepare_batch(operator, gateway, 0.125)
    await operator.call_endpoint(endpoints.PAUSE, Parameters())
    recorded["rounded_batch"] = round_batch(batch, MODEL.layout, 4, 10.0)
    recorded["rounded_reply"] = await gateway.send_request(recorded["rounded_batch"])
    await wait_for_phase(gateway, RoundPhase.PUBLISHED)
    recorded["step_reply"] = await gateway.send_request(replace(fetch, base_id=version_id))

    await operator.roll_back_model(1)
    await operator.revoke_certificates(["abc"])
    await operator.quarantine_farm("ridge")
    await write_backup(operator, output_directory / "backup")
    batch = await prepare_batch(operator, gateway)
    recorded["saved_batch"], recorded["unsent_batch"] = (
        build_constant_batch(batch.round_id, batch.base_version, [member.sensor_id])
        for member in batch.members
    )
    # Enough reports for a compressed plan.
    await gateway.send_request(build_check_ins([f"empty{i}" for i in range(40)], energy_j=1.0))
    recorded["saved_reply"] = await gateway.send_request(recorded["saved_batch"])
    return recorded | await record_exchanges(gateway, batch, recorded["saved_batch"])


async def record_replica(work_directory, output_directory):
    work_directory.mkdir()
    (work_directory / "sitecustomize.py").write_text(STAGING_HOOK)
    options = {"partition_count": 2, "environments": {"replica-1": {"PYTHONPATH": str(work_directory)}}}
    with create_cluster(work_directory, replica_count=1, **options) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            async with (
                await connect_gateway(cluster) as gateway,
                await connect_gateway(cluster, "ridge") as other_gateway,
            ):
                recorded = await record_rounds(operator, gateway, other_gateway, output_directory)
            write_json(output_directory / "rounds.json", await operator.list_rounds())
            names = [("s0", "farm"), ("s3", "farm"), ("empty0", "farm"), ("dropout", "ridge")]
            results = {
                "status": await operator.get_status(),
                "fleet": await operator.get_fleet(),
                "sensors": [await operator.explain_sensor(*name) for name in names],
            }
            write_json(output_directory / "operator.json", results)
        cluster.kill_replica("replica-1")
    config = cluster.replica_configs["replica-1"]
    copy_data_directory(config, output_directory / "replica")
    shutil.rmtree(config.data_directory)
    await asyncio.to_thread(restore_replica, config, output_directory / "backup")
    copy_data_directory(config, output_directory / "restored-replica")  # It has never been started.
    return recorded


def record_gateway_state(config, trainer):
    """Write what a running gateway writes, and return the randomized labels that its jobs get."""
    with closing(Outbox(config.data_directory)) as outbox:
        changes = OutboxChanges(
            updates=[
                StoredUpdate.pack_update(4, 3, name, Update(BLOCKS, VALUES, 2.0)) for name in ("s1", "cell")
            ],
            finished_jobs=[("s1", sensor_messages.JobStatus(3, sensor_messages.JobState.SAVED))],
            seal_requests=[SealRequest(4, 3, ["s1"], 4, 10.0)],
        )
        outbox.commit_changes(changes, MODEL.layout)
    for version, name in enumerate(("model-reference.bin", "model-forecast.bin", "model.bin"), 1):
        save_cached_model(config.data_directory, MODEL, CachedModel(version, BLOCKS, VALUES, 77), name)
    with FarmStore(config.data_directory) as store:
        farm = JobLabels(config, trainer, lambda *_: None).load_farm(store)
        store.record_farm_key_id(farm.key_state._replace(farm_key_id=farm.key_state.key.key_id))
        labels = store.scores.record_new_labels(farm.observations)
        store.scores.add_losses([(label, 0.5, 0.75) for label in labels], 1780275600.0)
    return farm.observations["creek"].values.tolist()


def record_bundles(work_directory, output_directory):
    for name, text in CSV_FILES.items():
        (work_directory / name).write_text(text)
    for command in COMMANDS:
        arguments = [sys.executable, "-m", "joulefed", *command.split()]
        subprocess.run(arguments, cwd=work_directory, env=os.environ | {"TZ": "UTC"}, check=True)
    with (work_directory / GATEWAY_CONFIG).open("a") as file:
        file.write(MQTT_TABLE)
    trainer = load_trainer(MODEL)
    labels = record_gateway_state(load_config(work_directory / GATEWAY_CONFIG, GatewayConfig), trainer)
    write_json(work_directory / "labels.json", labels)
    config = load_config(work_directory / "sensors/hillside/s1.toml", FileSensorConfig)
    FileHardware(config, trainer).save_state(PersistentState(2**30, 4, {"shed": 1}))
    shutil.copytree(
        work_directory,
        output_directory,
        ignore=shutil.ignore_patterns("*.pem", "*.key", "*.service", "*.yml"),
    )
    # Git ignores the file's own name.
    shutil.copy(work_directory / "hillside.labels.key", output_directory / "label-key.toml")
    for path in output_directory.rglob("*.toml"):
        path.write_text(path.read_text().replace(str(work_directory), "../.."))


def build_sensor_messages(decision):
    status = sensor_messages.JobStatus(3, sensor_messages.JobState.SAVED)
    stored, trainer_id = StoredReadings(1, 2, 3), sensor_messages.compute_trainer_id(MODEL.trainer)
    report = (1, 2, (8, 256), 15.0, 0, 3.0, 3, {"shed": 1e6}, SENSOR_PROFILE)
    return [
        sensor_messages.CheckInRequest(*report, READINGS, 1780272000, 500, stored, trainer_id),
        sensor_messages.CheckInReply(4, decision, 600.0, 900.0, 1780275600, status, True),
        sensor_messages.AirtimeRequest(4, sensor_messages.Transfer.READINGS, 0.5),
        sensor_messages.AirtimeReply(1.5),
        sensor_messages.SliceRequest(4, 3),
        sensor_messages.SliceReply(3, bytes(4), bytes(8), b""),
        sensor_messages.ReadingsUpload(4, READINGS, stored),
        sensor_messages.UpdateUpload(4, 3, 2.0, bytes(4), bytes(8)),
        sensor_messages.StatusRequest(4),
        sensor_messages.KeyGenerationHint(1),
        status,
    ]


def record_fixtures(work_directory, output_directory):
    recorded = asyncio.run(record_replica(work_directory / "replica", output_directory)) | {
        "Expired": messages.Expired(),
        "Rejected": messages.Rejected(ErrorCode.MALFORMED, "detail"),
        "Retry": messages.Retry(RetryCause.NOT_OWNER, 0.2, "replica-1"),
    }
    payloads = build_sensor_messages(replace(recorded["Decisions"].decisions[0], upload_limit_bytes=500))
    encoded = {
        "backhaul": {name: encode_message(message).hex() for name, message in recorded.items()},
        "notice": msgspec.msgpack.encode(OwnerNotice("replica-1", 5, 6, True)).hex(),
        "sensor": {type(item).__name__: sensor_messages.encode_payload(item).hex() for item in payloads},
    }
    (output_directory / "messages.json").write_text(json.dumps(encoded, indent=2))
    (work_directory / "kits").mkdir()
    record_bundles(work_directory / "kits", output_directory / "kits")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        record_fixtures(Path(directory), Path(sys.argv[1]).absolute())
