"""Record the files and messages of release 0.1.0 (commit 7053786) into the directory that the argument names.

Run it in a checkout of that commit: `PYTHONPATH=. .venv/bin/python PATH/THIS_FILE DIRECTORY`.
"""

import asyncio
import json
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
from joulefed.cluster.backup import write_backup
from joulefed.gateway.model_cache import CachedModel, _save_cached_model
from joulefed.gateway.outbox import Outbox, seal_batch
from joulefed.gateway.recent_readings import RecentReadings

from joulefed.client.operator import OperatorClient
from joulefed.config import load_config
from joulefed.learning.aggregation import Update
from joulefed.learning.series import Readings, encode_readings
from joulefed.learning.trainer import load_trainer
from joulefed.protocol import messages, sensor_messages
from joulefed.protocol.codec import encode_message
from joulefed.protocol.outcomes import ErrorCode, RetryCause
from joulefed.sensor.config import FileSensorConfig
from joulefed.sensor.file_hardware import FileHardware
from joulefed.sensor.hardware import PersistentState
from tests.support.live_cluster import connect_gateway, create_cluster, prepare_batch, publish_round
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
CSV_FILES = {
    "sensors.csv": "sensor_id,farm_id,plot_id,variety\ns1,hillside,creek,Riesling\n",
    "observations.csv": "plot_id,time,value\ncreek,2026-06-01T00:00:00Z,1\n",
    "readings.csv": "sensor_id,time,temperature_c,humidity_percent\ns1,2026-06-01T00:00:00Z,18,91\n",
}
GATEWAY_BUNDLE = "cluster/gateways/hillside/shed"
COMMANDS = [
    "cluster init cluster --sensors 8 --replica 127.0.0.1 --parameter-count 2048",
    "gateway enroll --cluster cluster --farm hillside --gateway shed --forecast-port 8080",
    f"sensor import sensors.csv --config {GATEWAY_BUNDLE}/gateway.toml --readings readings.csv",
    f"gateway observations import observations.csv --config {GATEWAY_BUNDLE}/gateway.toml",
]


async def record_replica(work_directory, output_directory):
    """Publish two versions, roll back to the first, and crash with one of a round's two updates saved."""
    with create_cluster(work_directory, replica_count=1) as cluster:
        cluster.start()
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            async with await connect_gateway(cluster) as gateway:
                published_batch, published_reply = await publish_round(operator, gateway, 0.25)
                await publish_round(operator, gateway, 0.125)
                await operator.roll_back_model(1)
                await operator.revoke_certificates(["abc"])
                await write_backup(operator, output_directory / "backup")
                batch = await prepare_batch(operator, gateway)
                saved_batch, unsent_batch = (
                    build_constant_batch(batch.round_id, batch.base_version, [member.sensor_id])
                    for member in batch.members
                )
                # Enough reports for a compressed plan.
                await gateway.send_request(build_check_ins([f"empty{i}" for i in range(40)], energy_j=1.0))
                recorded = {
                    "published_batch": published_batch,
                    "published_reply": published_reply,
                    "saved_batch": saved_batch,
                    "saved_reply": await gateway.send_request(saved_batch),
                    "unsent_batch": unsent_batch,
                }
                for request in (
                    messages.Connect(MODEL.layout),
                    messages.Declare(2, 1, GATEWAY_PROFILE),
                    build_check_ins([member.sensor_id for member in batch.members], sequence=9),
                    saved_batch,
                    messages.WatchRound(0),
                    messages.FetchModel(0, BLOCKS[:1].tobytes()),
                ):
                    reply = await gateway.send_request(request)
                    recorded |= {type(message).__name__: message for message in (request, reply)}
            rounds = await operator.list_rounds()
        cluster.kill_replica("replica-1")
    shutil.copytree(
        cluster.replica_configs["replica-1"].data_directory,
        output_directory / "replica",
        ignore=shutil.ignore_patterns("*lock"),
    )
    with closing(sqlite3.connect(output_directory / "replica/metadata.sqlite")) as connection:
        connection.execute("PRAGMA wal_checkpoint")
    (output_directory / "rounds.json").write_bytes(msgspec.json.format(msgspec.json.encode(rounds)))
    return recorded


def record_bundles(work_directory, output_directory):
    for name, text in CSV_FILES.items():
        (work_directory / name).write_text(text)
    for command in COMMANDS:
        subprocess.run([sys.executable, "-m", "joulefed", *command.split()], cwd=work_directory, check=True)
    data_directory, trainer = work_directory / GATEWAY_BUNDLE / "data", load_trainer(MODEL)
    with closing(Outbox(data_directory)) as outbox:
        jobs = {"s1": sensor_messages.JobStatus(3, sensor_messages.JobState.SAVED)}
        outbox.commit_changes([seal_batch(4, 3, {"s1": Update(BLOCKS, VALUES, 2.0)})], [], jobs)
    _save_cached_model(data_directory, MODEL.layout, CachedModel(3, BLOCKS, VALUES))
    recent = RecentReadings(data_directory, trainer)
    recent.record_readings("s1", READINGS)
    asyncio.run(recent.save_changes({"s1"}))
    config = load_config(work_directory / "sensors/hillside/s1.toml", FileSensorConfig)
    FileHardware(config, trainer.channel_names).save_state(PersistentState(2**30, 4, {"shed": 1}))
    shutil.copytree(
        work_directory,
        output_directory,
        ignore=shutil.ignore_patterns("*.pem", "*.key", "*.service", "*.yml"),
    )
    for path in output_directory.rglob("*.toml"):
        path.write_text(path.read_text().replace(str(work_directory), "../.."))


def build_sensor_messages(decision):
    status = sensor_messages.JobStatus(3, sensor_messages.JobState.SAVED)
    return [
        sensor_messages.CheckInRequest(1, 2, (8, 256), 15.0, 0, 3.0, 3, {"shed": 1e6}, SENSOR_PROFILE),
        sensor_messages.CheckInReply(4, decision, 600.0, 900.0, 1780275600, status),
        sensor_messages.AirtimeRequest(4, sensor_messages.Transfer.READINGS, 0.5),
        sensor_messages.AirtimeReply(1.5),
        sensor_messages.SliceRequest(4, 3),
        sensor_messages.SliceReply(3, bytes(4), bytes(8), b""),
        sensor_messages.ReadingsUpload(4, READINGS),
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
    payloads = build_sensor_messages(recorded["Decisions"].decisions[0])
    encoded = {
        "backhaul": {name: encode_message(message).hex() for name, message in recorded.items()},
        "sensor": {type(item).__name__: sensor_messages.encode_payload(item).hex() for item in payloads},
    }
    (output_directory / "messages.json").write_text(json.dumps(encoded, indent=2))
    (work_directory / "kits").mkdir()
    record_bundles(work_directory / "kits", output_directory / "kits")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        record_fixtures(Path(directory), Path(sys.argv[1]).absolute())
