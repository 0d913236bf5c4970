"""Derivation of the OSCORE master secret of each (sensor, gateway) pair.

Only the sensor and the operator hold a sensor's secret. A gateway holds the master secrets of its own name
and key generation, which reveal nothing of any other.
"""

import hashlib
from enum import StrEnum

import cbor2
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

SECRET_BYTES = 16
KEY_ID_BYTES = 6  # The longest sender id that fits the 12-byte nonce of A128GCM.


class Algorithm(StrEnum):
    """The AEAD algorithms, by their COSE names."""

    CCM = "AES-CCM-16-64-128"  # Mandatory in every OSCORE implementation.
    GCM = "A128GCM"  # Faster, and not limited to 64 KiB per message.


def derive_master_secret(sensor_secret: bytes, gateway_id: str, key_generation: int) -> bytes:
    """Return the OSCORE master secret. A gateway's replacement gets a higher `key_generation`."""
    info = cbor2.dumps(["joulefed v1", gateway_id, key_generation])
    return HKDF(SHA256(), SECRET_BYTES, salt=None, info=info).derive(sensor_secret)


def compute_key_id(sensor_id: str) -> bytes:
    """Return the OSCORE sender id of `sensor_id`. A gateway's sender id is empty."""
    return hashlib.sha256(sensor_id.encode()).digest()[:KEY_ID_BYTES]
