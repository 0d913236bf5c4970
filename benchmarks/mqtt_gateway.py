"""CPU, memory and disk of one gateway, pinned to one core, with MQTT sensors and a year of their readings.

In each round every sensor publishes one uplink to a real Mosquitto, the gateway checks in for all of them and
runs its jobs, and the forecast is fetched. A plot has four sensors, and one observation a week.
"""

import argparse
import asyncio
import os
import sys
import time
from pathlib import Path

import aiohttp
import numpy as np

sys.path.append(str(Path(__file__).parents[1]))

from joulefed.config import load_config
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.readings import FILE_NAME, ReadingsStore
from joulefed.learning.series import Readings
from joulefed.learning.wetness import CHANNEL_NAMES
from load.command_line import parse_count, parse_duration, report_progress, run_benchmark
from load.pilot import GATEWAY, HOST, OPERATOR, Pilot
from load.resources import list_process_tree, measure_cpu_time, measure_peak_rss
from tests.support.mqtt import Broker, build_chirpstack_uplink, build_things_stack_uplink

RANDOM = np.random.default_rng(1)


def draw_values(row_count):
    return RANDOM.uniform((12, 70), (30, 100), (row_count, 2)).round(1)


def open_store(pilot):
    config = load_config(pilot.directory / GATEWAY, GatewayConfig)
    return ReadingsStore(config.data_directory, CHANNEL_NAMES, config.readings_quota_bytes)


def enroll_farm(pilot, plots, options):
    pilot.enroll_gateway("--core-count 1 --job-cpu-s 0.1")
    with (pilot.directory / GATEWAY).open("a") as file:
        file.write(f"\n[mqtt]\nport = {pilot.spare_port}\n")
    pilot.import_rows("sensor import --mqtt", [("dev_eui", "plot_id"), *plots.items()])
    times_s = int(time.time()) + np.arange(-options.days * 86400, 0, options.interval)
    visits_s = range(times_s[0] + 86400, times_s[-1], 7 * 86400)
    rows = [(plot_id, time_s, RANDOM.integers(2)) for plot_id in set(plots.values()) for time_s in visits_s]
    pilot.import_rows("gateway observations import", [("plot_id", "time", "value"), *rows])
    with open_store(pilot) as store:
        for sensor_id in plots:
            store.import_readings({sensor_id: Readings(times_s, draw_values(len(times_s)))})
    return len(times_s)


def publish_uplinks(broker, sensor_ids):
    builders = (build_chirpstack_uplink, build_things_stack_uplink)
    broker.publish_messages(
        builders[index % 2](
            sensor_id, int(time.time()), dict(zip(CHANNEL_NAMES, *draw_values(1).tolist(), strict=True))
        )
        for index, sensor_id in enumerate(sensor_ids)
    )


async def measure_gateway(options):
    plots = {f"a84041{index:010x}": f"plot-{index // 4}" for index in range(options.sensors)}
    quorum = min(50, max(options.sensors // 4, 1))
    with Pilot(f"--sensors {options.sensors} --quorum {quorum} --period-s {options.period}") as pilot:
        imported_count = enroll_farm(pilot, plots, options)
        broker = pilot.enter_context(
            Broker(pilot.directory, pilot.spare_port, "allow_anonymous true\nmax_queued_messages 0")
        )
        gateway = pilot.start_daemon("gateway", GATEWAY)
        gateway.cpu_affinity([max(os.sched_getaffinity(0))])
        pilot.wait_for_log_event("gateway", "mqtt_subscribed")
        pilot.start_replica()
        pilot.wait_for_log_event("gateway", "declared")
        cpu_times_s, forecast_times_s = [measure_cpu_time(list_process_tree(gateway.pid))], []
        for index in range(options.rounds):
            started_s = time.monotonic()
            publish_uplinks(broker, plots)
            await asyncio.sleep(0.7 * options.period)
            requested_s = time.monotonic()
            async with aiohttp.request(
                "GET", f"http://{HOST}:{pilot.forecast_port}/forecast.json"
            ) as response:
                forecast = await response.json()
            forecast_times_s.append(round(time.monotonic() - requested_s, 2))
            await asyncio.sleep(started_s + options.period - time.monotonic())
            cpu_times_s.append(measure_cpu_time(list_process_tree(gateway.pid)))
            report_progress(f"round {index + 1}: the gateway holds version {forecast['model_version']}")
        with open_store(pilot) as store:
            reading_count = sum(len(store.read_range(sensor_id).times_s) for sensor_id in plots)
        return {
            "reading_count": reading_count,
            "lost_reading_count": len(plots) * (imported_count + options.rounds) - reading_count,
            "disk_bytes": sum(path.stat().st_size for path in pilot.directory.rglob(f"{FILE_NAME}*")),
            "peak_rss_bytes": measure_peak_rss(list_process_tree(gateway.pid)),
            "round_cpu_s": np.diff(cpu_times_s).round(2).tolist(),
            "forecast_s": forecast_times_s,
            "plots_with_risk": sum(plot["risk"] is not None for plot in forecast["plots"]),
            "published_count": pilot.run_command(f"status --config {OPERATOR}")["model_version"],
            "failed_job_count": pilot.count_log_events("gateway", "job_failed"),
            "violation_count": pilot.run_command(f"audit --config {OPERATOR}")["violation_count"],
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=parse_count, default=1000)
    parser.add_argument("--days", type=parse_count, default=365)
    parser.add_argument("--interval", type=parse_count, default=900, help="seconds between stored readings")
    parser.add_argument("--rounds", type=parse_count, default=4)
    parser.add_argument("--period", type=parse_duration, default=30.0, help="seconds between rounds")
    run_benchmark(parser, measure_gateway)
