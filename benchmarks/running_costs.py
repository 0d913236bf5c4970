"""Bytes that one round stores on a replica and moves over the farms' backhauls, on real processes.

The figures are those of the last round. The keepalives between rounds are measured for `IDLE_S`, and
extrapolated to the rest of the period.
"""

import argparse
import asyncio
import time
from collections import Counter
from functools import cache

import numpy as np
from msgspec.structs import replace

from joulefed.client.stream import KEEPALIVE_OPTIONS
from joulefed.deployment.specification import choose_batch_interval, choose_partition_count
from load.command_line import parse_count, run_benchmark
from load.farm_round import StormGateway
from load.farms import scale_reference_fleet
from load.fleet import connect_fleet
from load.storm import measure_round
from load.testbed import Testbed, add_testbed_options, start_testbed
from load.traffic import read_tcp_counters

IDLE_S = 2 * KEEPALIVE_OPTIONS["TCP_KEEPIDLE"] + 2  # Two per stream.
DAY_S = 86400
HEADER_BYTES = 52  # IPv4, and TCP with timestamps.
SEGMENT_BYTES = 1448  # Loopback sends larger packets, so their number is raised by one per this many bytes.


@cache
def _read_process_counters(sample_time_s: float) -> dict:
    return read_tcp_counters()


async def _sample_counters(_: StormGateway, sample_time_s: float) -> dict:
    return _read_process_counters(sample_time_s)


async def sum_traffic(testbed: Testbed, counters: dict) -> np.ndarray:
    """Update `counters`, and return the gateways' sent bytes, received bytes and header bytes so far."""
    for sample in await testbed.generators.call_actors(_sample_counters, time.monotonic()):
        counters |= sample
    sent_bytes, received_bytes, *packet_counts = np.sum(list(counters.values()), axis=0)
    packet_count = sum(packet_counts) + (sent_bytes + received_bytes) / SEGMENT_BYTES
    return np.array([sent_bytes, received_bytes, HEADER_BYTES * packet_count])


def sum_blob_sizes(testbed: Testbed, round_id: int) -> Counter:
    sizes = Counter()
    for path in testbed.cluster.replica_configs["replica-1"].data_directory.glob(f"blobs/*/{round_id}/*"):
        sizes[path.stem] += path.stat().st_size
    return sizes


async def measure_running_costs(options: argparse.Namespace) -> dict:
    scenario = scale_reference_fleet(options.sensors, options.seed)
    settings = replace(
        scenario.build_round_settings(), batch_interval_s=choose_batch_interval(options.sensors)
    )
    partition_count = choose_partition_count(options.sensors)
    async with start_testbed(options, settings, scenario.model, partition_count) as testbed:
        await connect_fleet(testbed, scenario, StormGateway)
        for _ in range(options.rounds - 1):
            await measure_round(testbed, StormGateway)
        counters = {}
        before_round = await sum_traffic(testbed, counters)
        figures = await measure_round(testbed, StormGateway)
        after_round = await sum_traffic(testbed, counters)
        await asyncio.sleep(IDLE_S)
        idle_bytes_per_s = (await sum_traffic(testbed, counters) - after_round) / IDLE_S
        stored = sum_blob_sizes(testbed, figures["round_id"])
        audit = await testbed.run_audit()
    idle = idle_bytes_per_s * (settings.period_s - figures["round_delay_s"]) / scenario.farm_count
    sent, received, headers = ((after_round - before_round) / scenario.farm_count + idle).tolist()
    rounds_per_day = DAY_S / settings.period_s
    return {
        "stored_bytes_per_round": stored.total(),
        "stored_bytes_by_kind": dict(stored),
        "model_bytes_per_year": stored["model"] * 365 * rounds_per_day,  # Without the periodic full copies.
        "farm_sent_bytes_per_round": sent,
        "farm_received_bytes_per_round": received,
        "farm_idle_bytes_per_round": float(idle[:2].sum()),
        "farm_bytes_per_30_days": (sent + received) * 30 * rounds_per_day,
        "farm_header_bytes_per_30_days": headers * 30 * rounds_per_day,
        "farm_request_count": figures["request_count"] / scenario.farm_count,
        "round_delay_s": figures["round_delay_s"],
        "audit": audit,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=parse_count, default=40_000)
    parser.add_argument("--rounds", type=parse_count, default=3)
    parser.add_argument("--seed", type=parse_count, default=1)
    add_testbed_options(parser)
    run_benchmark(parser, measure_running_costs)
