"""CPU and memory of one `gateway run` process that serves a large farm, in real time.

Reference sensors, each with its own socket, run rounds against a real cluster at a quorum of a quarter of
the farm. The gateway's figures include the training of its offloaded jobs. With `--cpu-fraction`, the
gateway is throttled once the sensors have booted.
"""

import argparse
import asyncio
import os
import random
import secrets
import tempfile
import time
from collections import Counter
from contextlib import AsyncExitStack, ExitStack
from pathlib import Path
from typing import ClassVar

import numpy as np
import structlog

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.deployment.local import LocalCluster
from joulefed.deployment.ports import reserve_ports
from joulefed.errors import JoulefedError
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.isolation.loading import load_trainer
from joulefed.protocol.outcomes import PolicyName, RoundPhase
from joulefed.protocol.sensor_keys import derive_master_secret
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.sensor.config import FileSensorConfig, GatewayAddress
from joulefed.sensor.device import Sensor
from joulefed.sensor.file_hardware import FileHardware
from joulefed.sensor.transport import SensorTransport
from load.command_line import parse_count, parse_duration, parse_fraction, report_progress, run_benchmark
from load.daemons import build_gateway_config, run_gateway
from load.resources import measure_cpu_time, measure_peak_rss, throttle_processes

TRAINER = load_trainer(ModelSettings())
HOUR_COUNT = 240
SENSORS_PER_PLOT = 4
JOB_CPU_S = 0.1
START_TIMEOUT_S = 120.0
SUMMARY_FIELDS = ("quorum", "assigned_count", "update_count", "close_delay_s")


class LoadHardware(FileHardware):
    """Pads its readings to `raw_bytes`, and records check-in latencies and job states."""

    _readings_by_content: ClassVar[dict] = {}

    def __init__(self, config):
        super().__init__(config, TRAINER)
        self.latencies_s = []
        self.job_counts = Counter()
        self._check_in_started_at_s = 0.0

    def _parse_readings(self, content):
        """All sensors share one file and one event loop, which a parse per sensor would block for minutes."""
        if content not in self._readings_by_content:
            self._readings_by_content[content] = super()._parse_readings(content)
        return self._readings_by_content[content]

    async def wait_for_power(self):
        await self.sleep_until_round(0, 0.0)

    def read_readings(self):
        return super().read_readings().ljust(self.get_profile().raw_bytes, b"\0")

    def measure_energy(self):
        self._check_in_started_at_s = time.monotonic()
        return super().measure_energy()

    def record_reply(self, reply):
        self.latencies_s.append(time.monotonic() - self._check_in_started_at_s)

    def start_job(self, round_id, decision):
        self.job_counts[decision.mode.name.lower()] += 1

    def end_job(self, round_id, state):
        self.job_counts[state.name.lower()] += 1


def enroll_farm(gateway, uri, options):
    """Write the gateway's store and a CSV file of readings, and return the sensors' configurations."""
    directory = gateway.data_directory.parent
    times_s = int(time.time()) - 3600 * np.arange(HOUR_COUNT)[::-1]
    rows = [f"{time_s},{random.uniform(12, 30):.1f},{random.uniform(70, 100):.1f}" for time_s in times_s]
    header = ",".join(("time", *TRAINER.channel_names))
    (directory / "readings.csv").write_text("".join(f"{line}\n" for line in (header, *rows)))
    configs, records = [], []
    for index in range(options.sensors):
        config = FileSensorConfig(
            sensor_id=f"sensor-{index}",
            secret=secrets.token_bytes(16),
            gateways=(
                GatewayAddress(gateway.gateway_id, uri, options.goodput_bps or random.uniform(150e3, 4e6)),
            ),
            readings_file=directory / "readings.csv",
            state_file=directory / "states" / f"{index}.json",
            incremental_uploads=False,  # Whole uploads are the higher load.
            wake_window_s=min(options.period / 4, 30.0),
            # Declared only. By default slower than an offload, so the planner fills the gateway's pool.
            train_s=options.train_s or min(options.period / 2, 60.0),
        )
        plot_id = f"plot-{index // SENSORS_PER_PLOT}"
        record = SensorRecord(
            sensor_id=config.sensor_id,
            plot_id=plot_id,
            blocks=TRAINER.choose_blocks({"sensor_id": config.sensor_id}, 4).tobytes(),
            master_secret=derive_master_secret(config.secret, gateway.gateway_id, 0),
        )
        configs.append(config)
        records.append(record)
    with FarmStore(gateway.data_directory) as store:
        store.add_sensors(records)
        store.add_observations(
            (record.plot_id, time_s, random.randrange(2)) for record in records for time_s in times_s[48::24]
        )
    return configs


def take_sensor_figures(fleet):
    """Return the sensors' figures since the last call."""
    latencies_s = np.concatenate([hardware.latencies_s for hardware in fleet])
    job_counts = sum((hardware.job_counts for hardware in fleet), Counter())
    figures = {
        "job_counts": dict(job_counts),
        "answered_sensor_count": sum(bool(hardware.latencies_s) for hardware in fleet),
        "check_in_count": len(latencies_s),
        "check_in_p50_p99_s": np.quantile(latencies_s, (0.5, 0.99)).round(3).tolist()
        if len(latencies_s)
        else [],
    }
    for hardware in fleet:
        hardware.latencies_s.clear()
        hardware.job_counts.clear()
    return figures


async def measure_phases(operator, gateway, fleet, round_count):
    """Yield the figures of the boot phase and of each round."""
    for round_id in range(round_count + 1):
        started_cpu_s = measure_cpu_time([gateway])
        while True:
            await asyncio.sleep(1.0)
            if gateway.poll() is not None:
                raise JoulefedError(f"the gateway exited with code {gateway.returncode}")
            status = await operator.get_status(include_replicas=False)
            ended_count = status.round_id - (status.phase in (RoundPhase.OPEN, RoundPhase.CLOSED))
            if ended_count >= round_id and (round_id or all(hardware.latencies_s for hardware in fleet)):
                break
        figures = {"cpu_s": round(measure_cpu_time([gateway]) - started_cpu_s, 2)}
        if round_id:
            (summary,) = await operator.list_rounds(1, before_round_id=round_id + 1)
            figures |= {name: getattr(summary, name) for name in SUMMARY_FIELDS}
        else:
            await operator.resume()
        yield figures | take_sensor_figures(fleet)


async def measure_gateway(options):
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger("error"))
    settings = RoundSettings(
        quorum=max(options.sensors // 4, 1),
        period_s=options.period,
        deadline_s=options.period,
        policy=options.policy,
    )
    *other_cores, gateway_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores or [gateway_core])
    async with AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = LocalCluster(directory, settings, replica_count=options.replicas, start_paused=True)
        stack.enter_context(cluster).start()
        operator = await stack.enter_async_context(OperatorClient(cluster.client_config))
        await operator.wait_until_ready()
        port = stack.enter_context(reserve_ports("127.0.0.1"))
        config = build_gateway_config(cluster, "farm", listen_port=port, job_cpu_s=JOB_CPU_S)
        uri = f"{'coap+tcp' if options.transport == 'tcp' else 'coap'}://127.0.0.1:{port}"
        sensor_configs = enroll_farm(config, uri, options)
        gateway = stack.enter_context(run_gateway(config))
        gateway.cpu_affinity([gateway_core])
        async with asyncio.timeout(START_TIMEOUT_S):
            while gateway.poll() is None and not (config.data_directory / "model.bin").exists():
                await asyncio.sleep(0.1)

        fleet = [LoadHardware(sensor_config) for sensor_config in sensor_configs]
        transports = [await stack.enter_async_context(SensorTransport()) for _ in fleet]
        for arguments in zip(sensor_configs, fleet, transports, strict=True):
            stack.callback(asyncio.create_task(Sensor(*arguments, TRAINER).run()).cancel)
        async with asyncio.timeout(START_TIMEOUT_S + (options.rounds + 2) * options.period):
            with ExitStack() as throttling:
                phases = []
                async for phase in measure_phases(operator, gateway, fleet, options.rounds):
                    report_progress(str(phase))
                    phases.append(phase)
                    if len(phases) == 1 and options.cpu_fraction < 1:
                        throttling.enter_context(
                            throttle_processes(gateway.send_signal, options.cpu_fraction)
                        )
        return {
            "sensor_count": options.sensors,
            "transport": options.transport,
            "published_count": (await operator.get_status()).model_version,
            "boot": phases[0],
            "rounds": phases[1:],
            "peak_rss_bytes": measure_peak_rss([gateway]),
            "violation_count": (await audit_cluster(cluster.client_config)).violation_count,
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=parse_count, default=1000)
    parser.add_argument("--rounds", type=parse_count, default=3)
    parser.add_argument("--period", type=parse_duration, default=120.0, help="seconds between rounds")
    parser.add_argument("--cpu-fraction", type=parse_fraction, default=1.0, help="of the gateway's core")
    parser.add_argument("--goodput-bps", type=parse_count, help="default: 150,000 to 4 million, at random")
    parser.add_argument("--train-s", type=parse_duration, help="declared duration of a local job")
    parser.add_argument("--transport", choices=["udp", "tcp"], default="udp")
    parser.add_argument("--replicas", type=int, choices=[1, 3], default=3)
    parser.add_argument("--policy", type=PolicyName, default=PolicyName.INCREMENTAL)
    run_benchmark(parser, measure_gateway)
