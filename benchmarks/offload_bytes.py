"""Bytes between the reference sensor and its gateway in rounds in which it offloads.

The sensor holds 64 days of hourly readings, and gains one per round. A relay on loopback counts every UDP
payload in both directions: the check-in, polls, the airtime request and the upload.
"""

import argparse
import asyncio
import random
import sys
import time

from load.command_line import parse_count, parse_duration, run_benchmark
from load.pilot import GATEWAY, HOST, OPERATOR, Pilot

HOUR_COUNT = 64 * 24


class CountingRelay(asyncio.DatagramProtocol):
    def __init__(self, gateway_port):
        self._gateway, self._sensor = (HOST, gateway_port), None
        self.sizes = []

    def connection_made(self, transport):
        self._transport = transport

    def datagram_received(self, data, sender):
        self.sizes.append(len(data))
        if sender != self._gateway:
            self._sensor = sender
        self._transport.sendto(data, self._sensor if sender == self._gateway else self._gateway)


async def measure_offloads(options):
    start_s = int(time.time()) - 3600 * (HOUR_COUNT + options.rounds)
    readings = [("time", "temperature_c", "humidity_percent")] + [
        (start_s + 3600 * hour, round(random.uniform(12, 30), 1), round(random.uniform(70, 100), 1))
        for hour in range(HOUR_COUNT + options.rounds)
    ]
    with Pilot(f"--sensors 1 --period-s {options.period}", options.python) as pilot:
        pilot.enroll_gateway("--job-cpu-s 0.1")
        pilot.write_rows("readings.csv", readings[: HOUR_COUNT + 1])
        pilot.import_rows(
            f"sensor import --readings readings.csv --gateway-uri coap://{HOST}:{pilot.spare_port}",
            [("sensor_id", "plot_id", "train_s", "wake_window_s"), ("s", "plot", 600, 0.5)],
        )
        observations = [("plot", row[0], random.randrange(2)) for row in readings[48:HOUR_COUNT:48]]
        pilot.import_rows("gateway observations import", [("plot_id", "time", "value"), *observations])
        transport, relay = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: CountingRelay(pilot.coap_port), (HOST, pilot.spare_port)
        )
        pilot.callback(transport.close)
        pilot.start_replica(options.replica_python)
        pilot.start_daemon("gateway", GATEWAY, options.gateway_python)
        pilot.start_daemon("sensor", "sensors/farm/s.toml", options.sensor_python)
        sizes = []
        for job_count in range(1, options.rounds + 1):
            async with asyncio.timeout(60 + 3 * options.period):
                while pilot.count_log_events("sensor", "job_ended") < job_count:
                    await asyncio.sleep(0.2)
            sizes.append(relay.sizes)
            relay.sizes = []
            pilot.write_rows("readings.csv", readings[: HOUR_COUNT + 1 + job_count])
        await asyncio.sleep(1.0)
        return {
            "payload_bytes": list(map(sum, sizes)),
            "datagram_counts": list(map(len, sizes)),
            "last_datagram_bytes": sizes[-1],
            "published_count": pilot.run_command(f"status --config {OPERATOR}", options.replica_python)[
                "model_version"
            ],
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=parse_count, default=4)
    parser.add_argument("--period", type=parse_duration, default=6.0, help="seconds between rounds")
    parser.add_argument("--python", default=sys.executable, help="the interpreter of the release to measure")
    for role in ("replica", "gateway", "sensor"):
        parser.add_argument(f"--{role}-python", help=f"runs the {role} in another release")
    run_benchmark(parser, measure_offloads)
