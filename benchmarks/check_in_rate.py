"""The most check-ins per second that a cluster commits, with requests of a fixed size in a closed loop.

The fleet and the partition count grow with `--cores`, so that every core has the same work.
"""

import argparse
import asyncio
import math
import time

from load.command_line import parse_count, parse_duration, report_progress, run_benchmark
from load.farms import connect_fleet, scale_reference_fleet
from load.resources import measure_cpu_time
from load.saturation import SaturatingGateway
from load.testbed import add_testbed_options, start_testbed

SENSORS_PER_CORE = 125_000
SENSORS_PER_PARTITION = 62_500
WARM_UP_S = 5.0


async def measure_check_in_rate(options: argparse.Namespace) -> dict:
    core_count = options.cores or 1
    scenario = scale_reference_fleet(options.sensors or SENSORS_PER_CORE * core_count, options.seed)
    settings = scenario.build_round_settings()
    async with start_testbed(
        options, settings, scenario.model, math.ceil(scenario.sensor_count / SENSORS_PER_PARTITION)
    ) as testbed:
        generators = testbed.generators
        await connect_fleet(testbed, scenario, SaturatingGateway)
        await generators.call_actors(SaturatingGateway.prepare_requests, options.request_size)
        _, opening_s = await testbed.schedule_round()
        report_progress(f"sending for {WARM_UP_S + options.duration:g} s")
        start_s = opening_s + WARM_UP_S
        sending = asyncio.create_task(
            generators.call_actors(SaturatingGateway.send_continuously, start_s, start_s + options.duration)
        )
        await asyncio.sleep(start_s - time.monotonic())
        start_cpu_s = measure_cpu_time(generators.processes)
        with testbed.monitor_replicas() as usages:
            await asyncio.sleep(options.duration)
        generator_cpu_s = measure_cpu_time(generators.processes) - start_cpu_s
        return {
            "sensor_count": scenario.sensor_count,
            "partition_count": testbed.cluster.client_config.partition_count,
            "check_ins_per_s": sum(await sending) / options.duration,
            "generator_utilization": generator_cpu_s / options.duration / len(generators.processes),
            "replicas": usages,
            "audit": await testbed.run_audit(),
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=parse_count, help=f"default: {SENSORS_PER_CORE} times --cores")
    parser.add_argument("--request-size", type=parse_count, default=64, help="check-ins per request")
    parser.add_argument("--duration", type=parse_duration, default=10.0, help="measured seconds")
    parser.add_argument("--seed", type=parse_count, default=1)
    add_testbed_options(parser)
    run_benchmark(parser, measure_check_in_rate)
