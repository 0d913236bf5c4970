"""Builders of gateway messages for a small model."""

import numpy as np
from msgspec.structs import replace

from joulefed.learning.aggregation import Update, build_batch
from joulefed.protocol.messages import (
    PROTOCOL_VERSION,
    CheckIn,
    CheckIns,
    Connect,
    GatewayProfile,
    Offer,
    SensorProfile,
)
from joulefed.protocol.settings import ModelSettings

MODEL = ModelSettings(parameter_count=2048, block_size=256)
CONNECT = Connect(MODEL.layout, PROTOCOL_VERSION)
GATEWAY_PROFILE = GatewayProfile(capacity=60, core_count=4, job_cpu_s=0.01)
SENSOR_PROFILE = SensorProfile(
    train_j=1.0,
    train_s=0.5,
    tx_power_w=0.66,
    rx_power_w=0.115,
    idle_power_w=0.0003,
    message_j=0.005,
    storage_j=20.0,
    raw_bytes=1000,
    slice_bytes=2048,
)


def build_check_ins(sensor_ids, gateway_id="g", sequence=0, profile=SENSOR_PROFILE, energy_j=15.0):
    return CheckIns(
        0,
        [
            CheckIn(name, 0, sequence, energy_j, 0.0, 0, {gateway_id: 1e6}, True, profile)
            for name in sensor_ids
        ],
    )


def build_job_terms(check_in, decision, profile, **changes):
    """Return the terms of the job in `decision`, for a sensor without earlier charges."""
    job = (decision.mode, decision.reason, decision.gateway_id, decision.estimated_j)
    terms = Offer(
        check_in.sensor_id, *job, 1.0, 0.0, 0.0, profile.compute_tag(), check_in.boot_count, 0, 0, 0.0
    )
    return replace(terms, **changes)


def build_constant_batch(round_id, base_version, sensor_ids, value=0.25):
    """Return a batch in which every sensor adds `value` to each parameter of blocks 0 and 1."""
    update = Update(np.array([0, 1], np.uint32), np.full((2, MODEL.block_size), value, np.float32), 1.0)
    return build_batch(round_id, base_version, dict.fromkeys(sensor_ids, update))
