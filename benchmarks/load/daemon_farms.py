"""Farms of the reference fleet's mean size, whose `gateway run` daemons train the example network.

Each daemon checks in and trains for its sensors, as for those behind an MQTT broker. Requires PyTorch.
"""

import re
import subprocess
import time
from collections.abc import Collection
from pathlib import Path

import numpy as np
from safetensors.torch import save_file

from joulefed.deployment.local import LocalCluster
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.modelfile import count_named_parameters
from joulefed.protocol.settings import ModelSettings
from load.daemons import build_gateway_config
from quality.federation import NetworkTrainer, create_trainer
from quality.synthetic_farms import DAY_S, Farm

JOB_S = 4.0  # The reference fleet's.
_COUNTER_NAMES = ("bytes_acked", "bytes_received", "segs_out", "segs_in")


class PacedTrainer(NetworkTrainer):
    """Takes as long as on a small gateway, because the pace decides how many batches and reports it sends."""

    def train_slice(self, model_slice, readings, observations, context):
        end_s = time.monotonic() + JOB_S
        trained = super().train_slice(model_slice, readings, observations, context)
        time.sleep(max(end_s - time.monotonic(), 0))
        return trained


def create_model(directory: Path) -> ModelSettings:
    path = directory / "initial.safetensors"
    save_file(create_trainer().initial_tensors, path)
    return ModelSettings(
        trainer=f"{__name__}:PacedTrainer",
        parameter_count=count_named_parameters(path, None),
        initial_weights=str(path),
    )


def enroll_farm(cluster: LocalCluster, model: ModelSettings, farm: Farm, generator) -> GatewayConfig:
    """Store the farm's sensors, with a season of readings and labels that ends today."""
    config = build_gateway_config(cluster, farm.farm_id, listen_port=0, job_cpu_s=JOB_S, model=model)
    blocks = np.arange(model.layout.block_count, dtype="<u4").tobytes()
    plots = {generator.bytes(8).hex(): plot for plot in farm.plots}
    shift_s = (int(time.time()) - int(farm.plots[0].readings.times_s[-1])) // DAY_S * DAY_S
    with FarmStore(config.data_directory) as store:
        store.add_sensors(
            SensorRecord(sensor_id=key, plot_id=key, blocks=blocks, master_secret=b"", is_mqtt=True)
            for key in plots
        )
        store.add_observations(
            (key, int(time_s) + shift_s, float(value))
            for key, plot in plots.items()
            for time_s, value in zip(*plot.true_labels, strict=True)
        )
    with ReadingsStore(
        config.data_directory, PacedTrainer.channel_names, config.readings_quota_bytes
    ) as store:
        for key, plot in plots.items():
            store.import_readings({key: plot.readings._replace(times_s=plot.readings.times_s + shift_s)})
    return config


def read_daemon_counters(pids: Collection[int], counters: dict) -> dict[tuple, tuple[int, ...]]:
    """Update `counters` as `read_tcp_counters` would for the processes `pids`, and return a copy."""
    listing = subprocess.check_output(
        ["ss", "--tcp", "--info", "--numeric", "--processes", "--oneline"], text=True
    )
    for line in listing.splitlines():
        owner = re.search(r"pid=(\d+)", line)
        if owner and int(owner[1]) in pids:
            fields = dict(re.findall(r"(\w+):(\d+)", line))
            counters[tuple(line.split()[3:5])] = tuple(int(fields.get(name, 0)) for name in _COUNTER_NAMES)
    return dict(counters)
