"""Takeovers without a fault, with delay and loss on the proxies between the replicas.

A TCP proxy loses nothing, so a loss is modelled as its effect: the connection stalls for a retransmission.
"""

import argparse
import random
import tempfile
from pathlib import Path

from load.command_line import parse_count, parse_duration, run_benchmark
from load.replica_faults import count_log_events
from tests.faults.checker import check_history
from tests.faults.harness import Setup, open_harness
from tests.faults.injection.network import Flow, Rule
from tests.faults.workload.fleet import FleetShape

RETRANSMISSION_TIMEOUT_S = 0.3


async def measure_takeovers(options: argparse.Namespace) -> dict:
    fleet = FleetShape(options.sensors, options.farms, capacity=60, is_erratic=False)
    with tempfile.TemporaryDirectory() as directory:
        async with open_harness(
            Path(directory), Setup(partition_count=3, time_scale=options.time_scale, fleet=fleet)
        ) as harness:

            def is_between_replicas(flow: Flow) -> bool:
                return len({flow.sender, flow.receiver} & harness.replicas.keys()) == 2

            delay = Rule(is_between_replicas, options.delay)
            loss = Rule(
                lambda flow: is_between_replicas(flow) and random.random() < options.loss,
                RETRANSMISSION_TIMEOUT_S,
            )
            await harness.start_rounds()
            await harness.operator.wait_until_ready()
            initial = count_log_events(harness.cluster, "ownership_acquired")
            with harness.network.apply_rule(delay), harness.network.apply_rule(loss):
                await harness.wait_for_new_versions(options.rounds)
            takeovers = count_log_events(harness.cluster, "ownership_acquired") - initial
            await harness.complete_history()
    return {
        "takeover_count": takeovers.total(),
        "delayed_count": delay.hit_count,
        "lost_count": loss.hit_count,
        "violation_count": len(check_history(harness.history)),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=parse_count, default=3)
    parser.add_argument("--sensors", type=parse_count, default=4000)
    parser.add_argument("--farms", type=parse_count, default=24)
    parser.add_argument("--time-scale", type=parse_duration, default=1.0, help="round seconds per real one")
    parser.add_argument("--delay", type=parse_duration, default=0.025, help="seconds in each direction")
    parser.add_argument("--loss", type=float, default=0.002, help="probability for each read of a proxy")
    run_benchmark(parser, measure_takeovers)
