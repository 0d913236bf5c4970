"""Farms of the reference fleet's mean size, whose `gateway run` daemons train the example network.

Their sensors are reference sensors that offload over CoAP, or MQTT sensors. Requires PyTorch.
"""

import asyncio
import re
import subprocess
import time
from collections.abc import Collection
from contextlib import AsyncExitStack
from pathlib import Path

import numpy as np
import structlog
from safetensors.torch import save_file

from joulefed.gateway.config import GatewayConfig, format_coap_uri
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.series import Readings
from joulefed.modelfile import count_named_parameters
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.protocol.sensor_keys import derive_master_secret
from joulefed.protocol.settings import ModelLayout, ModelSettings
from joulefed.sensor.config import FileSensorConfig, GatewayAddress
from joulefed.sensor.device import Sensor
from joulefed.sensor.file_hardware import FileHardware
from joulefed.sensor.transport import SensorTransport
from quality.federation import NetworkTrainer, build_network, create_trainer
from quality.synthetic_farms import DAY_S, Farm

SMALL_WIDTHS = (256, 176)  # With these hidden layers, the network has just under 256 kB.
JOB_S = 4.0  # The reference fleet's.
SENSOR_ROW_COUNT = 24 * 14  # A check-in needs some labelled days. The gateway has the older rows.
_COUNTER_NAMES = ("bytes_acked", "bytes_received", "segs_out", "segs_in")


class PacedTrainer(NetworkTrainer):
    """Takes as long as on a small gateway, because the pace decides how many batches and reports it sends."""

    def train_slice(self, model_slice, readings, observations, context):
        end_s = time.monotonic() + JOB_S
        trained = super().train_slice(model_slice, readings, observations, context)
        time.sleep(max(end_s - time.monotonic(), 0))
        return trained


def create_small_trainer(layout: ModelLayout | None) -> PacedTrainer:
    return PacedTrainer(layout, build_network(SMALL_WIDTHS))


def create_model(directory: Path, is_small: bool = False) -> ModelSettings:
    path = directory / ("small.safetensors" if is_small else "initial.safetensors")
    save_file((create_small_trainer(None) if is_small else create_trainer()).initial_tensors, path)
    return ModelSettings(
        trainer=f"{__name__}:{'create_small_trainer' if is_small else 'PacedTrainer'}",
        parameter_count=count_named_parameters(path, None),
        initial_weights=str(path),
    )


def enroll_farm(
    config: GatewayConfig,
    farm: Farm,
    is_mqtt: bool,
    generator: np.random.Generator,
    kinds: Collection[str] = (),
) -> list[FileSensorConfig]:
    """Store the farm's sensors, with a season of readings and labels up to today, also under `kinds`."""
    directory = config.data_directory
    blocks = np.arange(config.model.layout.block_count, dtype="<u4").tobytes()
    shift_s = (int(time.time()) - int(farm.plots[0].readings.times_s[-1])) // DAY_S * DAY_S
    uri = format_coap_uri("udp", config.listen_host, config.listen_port)
    sensors = []
    observations = []
    with (
        FarmStore(directory) as store,
        ReadingsStore(directory, PacedTrainer.channel_names, config.readings_quota_bytes) as readings_store,
    ):
        for kind in kinds:
            store.add_label_kind(kind, PacedTrainer.observation_range)
        for plot in farm.plots:
            sensor_id = generator.bytes(8).hex()
            sensor = FileSensorConfig(
                sensor_id=sensor_id,
                secret=generator.bytes(16),
                gateways=(GatewayAddress(config.gateway_id, uri, generator.uniform(150e3, 4e6)),),
                model=config.model,
                readings_file=directory / f"{sensor_id}.csv",
                state_file=directory / f"{sensor_id}.json",
                slice_bytes=4 * config.model.parameter_count,
                train_j=100.0,  # More than it stores, so it offloads.
            )
            master_secret = b"" if is_mqtt else derive_master_secret(sensor.secret, config.gateway_id, 0)
            fields = {"blocks": blocks, "master_secret": master_secret, "is_mqtt": is_mqtt}
            store.add_sensors([SensorRecord(sensor_id=sensor_id, plot_id=sensor_id, **fields)])
            labels = zip(plot.true_labels.times_s.tolist(), plot.true_labels.values.tolist(), strict=True)
            observations += [(sensor_id, time_s + shift_s, value) for time_s, value in labels]
            readings = plot.readings._replace(times_s=plot.readings.times_s + shift_s)
            readings_store.import_readings({sensor_id: readings})
            _write_newest_readings(sensor.readings_file, readings)
            sensors.append(sensor)
        for kind in (DEFAULT_LABEL_KIND, *kinds):
            store.add_observations(observations, kind=kind)
    return [] if is_mqtt else sensors


def _write_newest_readings(path: Path, readings: Readings) -> None:
    rows = np.column_stack(readings)[-SENSOR_ROW_COUNT:]
    header = ",".join(("time", *PacedTrainer.channel_names))
    np.savetxt(path, rows, ("%d", "%.1f", "%.1f"), ",", header=header, comments="")


async def start_sensors(configs: list[FileSensorConfig], stack: AsyncExitStack) -> None:
    """Run reference sensors on this event loop, until `stack` closes."""
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger("error"))
    trainer = create_trainer()
    for config in configs:
        transport = await stack.enter_async_context(SensorTransport())
        sensor = Sensor(config, FileHardware(config, trainer), transport, trainer)
        stack.callback(asyncio.create_task(sensor.run()).cancel)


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
