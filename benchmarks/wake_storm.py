"""Whole rounds in real time, with an open-loop generator that acts as every gateway of an uneven fleet.

The first round also registers every sensor. The top-level figures are those of the last round.
Each fault option applies to one of the last rounds, in order. The wake storm lasts 30 s, and the uploads
peak near 40 s. The last round without a fault is followed by `--idle` seconds, from which the CPU time of the
rest of the period is extrapolated.
"""

import argparse
import asyncio
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from joulefed.deployment.specification import (
    choose_batch_interval,
    choose_partition_count,
)
from joulefed.errors import InputError
from joulefed.protocol.outcomes import PolicyName
from load.command_line import parse_count, parse_duration, run_benchmark
from load.farm_round import StormGateway
from load.farms import connect_fleet, scale_reference_fleet
from load.leader_faults import FAULT_KINDS, parse_fault
from load.storm import PhaseDurations, measure_round
from load.testbed import (
    READY_TIMEOUT_S,
    Testbed,
    add_testbed_options,
    start_testbed,
)

SETTLE_S = 25.0  # Includes the last reports and the checkpoints.


async def wait_for_recovery(testbed: Testbed, reconnection_s: float) -> None:
    """Wait until the replica has its partitions back, and then for the gateways to reconnect."""
    while True:
        owners = (await testbed.operator.get_status(include_replicas=False)).owners
        counts = [owners.count(name) for name in testbed.replica_cores]
        if max(counts) - min(counts) <= 1:
            return await asyncio.sleep(reconnection_s)
        await asyncio.sleep(0.5)


async def measure_rounds(testbed: Testbed, options: argparse.Namespace) -> list[dict]:
    rounds, healthy_count = [], options.rounds - len(options.faults)
    faults = [None] * healthy_count + options.faults
    for number, fault in enumerate(faults, 1):
        durations = PhaseDurations(options.lead, options.settle)
        if number == healthy_count and options.idle:
            durations = PhaseDurations(options.lead, max(options.settle, SETTLE_S), options.idle)
        profile_directory = options.profile_dir and options.profile_dir / f"round-{number}"
        rounds.append(await measure_round(testbed, StormGateway, fault, durations, profile_directory))
        if fault:
            testbed.cluster.start()
            await testbed.operator.wait_until_ready(READY_TIMEOUT_S)
            if number < len(faults):
                await wait_for_recovery(testbed, options.recovery)
    return rounds


def check_options(options: argparse.Namespace) -> None:
    if any(fault.kind == "cut" for fault in options.faults) and not options.link_mbps:
        raise InputError("--cut-after requires --link-mbps")
    if options.profile_dir and options.profile_dir.exists():
        raise InputError(f"--profile-dir={options.profile_dir} already exists")


async def measure_wake_storm(options: argparse.Namespace) -> dict:
    check_options(options)
    scenario = scale_reference_fleet(
        options.sensors, options.seed, options.scenario, wake_window_s=options.wake_window
    )
    batch_interval_s = options.batch_interval or choose_batch_interval(options.sensors)
    settings = replace(scenario.build_round_settings(options.policy), batch_interval_s=batch_interval_s)
    partition_count = options.partitions or choose_partition_count(options.sensors, options.replicas)
    async with start_testbed(options, settings, scenario.model, partition_count) as testbed:
        await connect_fleet(testbed, scenario, StormGateway)
        rounds = await measure_rounds(testbed, options)
        return {
            "sensor_count": scenario.sensor_count,
            "gateway_count": scenario.farm_count,
            "partition_count": partition_count,
            "policy": settings.policy,
            "batch_interval_s": settings.batch_interval_s,
            "earlier_rounds": rounds[:-1],
            **rounds[-1],
            "audit": None if options.skip_audit else await testbed.run_audit(),
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=parse_count, default=40_000)
    parser.add_argument("--rounds", type=parse_count, default=2)
    parser.add_argument("--seed", type=parse_count, default=1)
    parser.add_argument("--scenario", choices=("hulda", "hulda_field"), default="hulda_field")
    parser.add_argument("--policy", type=PolicyName, choices=[PolicyName.INCREMENTAL, PolicyName.BATCH])
    parser.add_argument("--wake-window", type=parse_duration, default=30.0, help="seconds; less is more load")
    parser.add_argument("--batch-interval", type=parse_duration, help="seconds; default: as in cluster init")
    for kind, description in FAULT_KINDS.items():
        parser.add_argument(
            f"--{kind}-after",
            dest="faults",
            action="append",
            default=[],
            metavar="SECONDS",
            type=partial(parse_fault, kind),
            help=f"{description} this long after the opening, or at the `quorum` or the `publication`",
        )
    parser.add_argument("--recovery", type=parse_duration, default=10.0, help="seconds between faulty rounds")
    parser.add_argument(
        "--settle", type=float, default=SETTLE_S, help="seconds of deferred work to count per round"
    )
    parser.add_argument("--lead", type=parse_duration, default=30.0, help="seconds before each opening")
    parser.add_argument("--idle", type=float, default=50.0, help="seconds of the idle cluster to measure")
    parser.add_argument("--profile-dir", type=Path, help="attribute CPU time to causes; requires py-spy")
    parser.add_argument("--skip-audit", action="store_true", help="each version is still verified")
    add_testbed_options(parser)
    run_benchmark(parser, measure_wake_storm)
