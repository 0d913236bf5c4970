"""Builders of planner inputs."""

import numpy as np

from joulefed.planner.types import GATEWAY_DTYPE, REPORT_DTYPE, SENSOR_DTYPE, Reports

SENSOR_DEFAULTS = {
    "train_j": 2.0,
    "train_s": 100.0,
    "tx_power_w": 0.66,
    "rx_power_w": 0.115,
    "message_j": 0.005,
    "storage_j": 20.0,
    "raw_bytes": 96000,
    "slice_bytes": 4096,
}


def build_records(dtype, row_count, **columns):
    records = np.zeros(row_count, dtype)
    for name, column in columns.items():
        records[name] = column
    return records


def build_gateways(gateways, **columns):
    columns = {"capacity": 60, "core_count": 4, "job_cpu_s": 4.0} | columns
    return build_records(GATEWAY_DTYPE, len(gateways), gateway=gateways, **columns)


def build_sensors(sensors, **columns):
    return build_records(SENSOR_DTYPE, len(sensors), sensor=sensors, **SENSOR_DEFAULTS | columns)


def build_reports(sensors, goodput_bps=1e6, slot_count=1, **columns):
    columns = {"energy_j": 10.0, "has_labels": 1} | columns
    rows = build_records(REPORT_DTYPE, len(sensors), sensor=sensors, **columns)
    return Reports(rows, np.broadcast_to(np.asarray(goodput_bps, float), (len(sensors), slot_count)))
