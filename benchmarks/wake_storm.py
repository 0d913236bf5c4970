"""Whole rounds in real time, with an open-loop generator that acts as every gateway of an uneven fleet.

The first round also registers every sensor. The top-level figures are those of the last round.
Each fault option applies to one of the last rounds, in order. The wake storm lasts 30 s, and the uploads
peak near 40 s.
"""

import argparse
import asyncio

from msgspec.structs import replace

from joulefed.deployment.specification import choose_batch_interval, choose_partition_count
from joulefed.errors import InputError
from joulefed.protocol.outcomes import PolicyName
from load.command_line import parse_count, parse_duration, run_benchmark
from load.farm_round import StormGateway
from load.farms import connect_fleet, scale_reference_fleet
from load.leader_faults import FAULT_KINDS, LeaderFault
from load.storm import measure_round
from load.testbed import READY_TIMEOUT_S, REPLICA_COUNT, Testbed, add_testbed_options, start_testbed


async def wait_for_recovery(testbed: Testbed, reconnection_s: float) -> None:
    """Wait until the replica has its partitions back, and then for the gateways to reconnect."""
    while True:
        owners = (await testbed.operator.get_status(include_replicas=False)).owners
        if len(set(owners)) == min(len(owners), REPLICA_COUNT):
            return await asyncio.sleep(reconnection_s)
        await asyncio.sleep(0.5)


async def measure_wake_storm(options: argparse.Namespace) -> dict:
    if any(fault.kind == "cut" for fault in options.faults) and not options.link_mbps:
        raise InputError("--cut-after requires --link-mbps")
    scenario = scale_reference_fleet(options.sensors, options.seed, wake_window_s=options.wake_window)
    batch_interval_s = options.batch_interval or choose_batch_interval(options.sensors)
    settings = replace(scenario.build_round_settings(options.policy), batch_interval_s=batch_interval_s)
    async with start_testbed(
        options, settings, scenario.model, choose_partition_count(options.sensors)
    ) as testbed:
        await connect_fleet(testbed, scenario, StormGateway)
        rounds = []
        faults = [None] * (options.rounds - len(options.faults)) + options.faults
        for number, fault in enumerate(faults, 1):
            rounds.append(await measure_round(testbed, StormGateway, fault, options.settle))
            testbed.cluster.start()
            await testbed.operator.wait_until_ready(READY_TIMEOUT_S)
            if fault and number < len(faults):
                await wait_for_recovery(testbed, options.recovery)
        return {
            "sensor_count": scenario.sensor_count,
            "gateway_count": scenario.farm_count,
            "partition_count": testbed.cluster.client_config.partition_count,
            "policy": settings.policy,
            "batch_interval_s": settings.batch_interval_s,
            "earlier_rounds": rounds[:-1],
            **rounds[-1],
            "audit": await testbed.run_audit(),
        }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=parse_count, default=40_000)
    parser.add_argument("--rounds", type=parse_count, default=2)
    parser.add_argument("--seed", type=parse_count, default=1)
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
            type=lambda text, kind=kind: LeaderFault(kind, parse_duration(text)),
            help=f"{description} this far into a round",
        )
    parser.add_argument("--recovery", type=parse_duration, default=10.0, help="seconds between faulty rounds")
    parser.add_argument(
        "--settle", type=float, default=25.0, help="seconds of deferred work to count per round"
    )
    add_testbed_options(parser)
    run_benchmark(parser, measure_wake_storm)
