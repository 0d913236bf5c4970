"""The command line, with a marker in all readings and a record of what every gateway does.

The fleet's processes are forks, so they inherit the wrappers that `install_wrappers` sets.
"""

import asyncio
import os
import pickle
from contextlib import suppress
from pathlib import Path

import numpy as np

from joulefed.cli.main import main
from joulefed.client.transport import GatewayTransport
from joulefed.gateway.backhaul.delivery import UpdateDelivery
from joulefed.gateway.jobs.service import SensorService
from joulefed.learning.series import Readings, decode_readings, encode_readings
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import Accepted, Batch
from joulefed.protocol.sensor_messages import encode_payload
from joulefed.simulation.dataset import Dataset
from tests.support.demo_process import DIRECTORY_VARIABLE

MARKER_READING = np.array([17.123457, 61.987654], "<f4")
MARKER = MARKER_READING.tobytes()
# After its first acknowledgement in this round, a process holds its batches until RELEASE_FILE_NAME exists.
HELD_ROUND_ID = 2
RELEASE_FILE_NAME = "release"


def append_record(directory: Path, kind: str, *values: object) -> None:
    with (directory / f"{kind}.{os.getpid()}.record").open("ab") as file:
        file.write(pickle.dumps(values))


def read_records(directory: Path, kind: str) -> list[tuple]:
    records = []
    for path in directory.glob(f"{kind}.*.record"):
        with path.open("rb") as file, suppress(EOFError, pickle.UnpicklingError):
            while True:
                records.append(pickle.load(file))
    return records


def plant_marker(encode):
    def encode_with_marker(*arguments):
        encoded = encode(*arguments)
        times_s, values = decode_readings(encoded, len(MARKER_READING))
        marked = Readings(times_s, np.vstack([MARKER_READING, values[1:]]))
        return encode_readings(marked).ljust(len(encoded), b"\0")

    return encode_with_marker


def install_wrappers(directory: Path) -> None:
    exchange = GatewayTransport.exchange
    add_update = UpdateDelivery.add_update
    handle_request = SensorService.handle_request
    is_holding = False

    async def record_exchange(self, url, request, timeout_s):
        nonlocal is_holding
        while isinstance(request, Batch) and is_holding and not (directory / RELEASE_FILE_NAME).exists():
            await asyncio.sleep(0.05)
        append_record(directory, "backhaul", encode_message(request))
        reply = await exchange(self, url, request, timeout_s)
        append_record(directory, "reply", request, reply)
        is_holding |= isinstance(reply, Accepted) and request.round_id == HELD_ROUND_ID
        return reply

    def record_update(self, round_id, base_version, sensor_id, update, *arguments):
        append_record(directory, "update", round_id, sensor_id, update)
        add_update(self, round_id, base_version, sensor_id, update, *arguments)

    def record_request(self, sensor, request):
        if MARKER in encode_payload(request):
            append_record(directory, "marked", type(request).__name__)
        return handle_request(self, sensor, request)

    GatewayTransport.exchange = record_exchange
    UpdateDelivery.add_update = record_update
    SensorService.handle_request = record_request
    Dataset.encode_readings = plant_marker(Dataset.encode_readings)
    Dataset.encode_recent_readings = plant_marker(Dataset.encode_recent_readings)


if __name__ == "__main__":
    install_wrappers(Path(os.environ[DIRECTORY_VARIABLE]))
    main()
