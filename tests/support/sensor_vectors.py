"""The published test vectors, and a gateway store with their sensor."""

import json
from pathlib import Path

import cbor2

from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.learning.series import decode_observations
from joulefed.protocol.settings import ModelSettings

REFERENCE_DIRECTORY = Path(__file__).parents[2] / "docs" / "reference"
VECTORS = json.loads((REFERENCE_DIRECTORY / "sensor-test-vectors.json").read_text())
PAYLOADS = {rule: bytes.fromhex(vector["hex"]) for rule, vector in VECTORS["messages"].items()}
KEYS = VECTORS["keys"]
VECTOR_MODEL = ModelSettings(parameter_count=16, block_size=4)


def enroll_vector_sensor(data_directory):
    _, blocks, _, observations = cbor2.loads(PAYLOADS["slice-reply"])
    master_secret = bytes.fromhex(KEYS["master_secret"])
    sensor = SensorRecord(
        sensor_id=KEYS["sensor_id"], plot_id="north", blocks=blocks, master_secret=master_secret
    )
    with FarmStore(data_directory) as store:
        store.add_sensors([sensor])
        store.add_observations(
            ("north", *row) for row in zip(*decode_observations(observations), strict=True)
        )
