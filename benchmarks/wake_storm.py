"""Whole rounds in real time, with an open-loop generator that acts as every gateway of an uneven fleet.

The first round also registers every sensor. The top-level figures are those of the last round.
"""

import argparse

from msgspec.structs import replace

from joulefed.deployment.specification import choose_batch_interval, choose_partition_count
from joulefed.protocol.outcomes import PolicyName
from load.command_line import parse_count, parse_duration, run_benchmark
from load.farm_round import StormGateway
from load.farms import connect_fleet, scale_reference_fleet
from load.storm import measure_round
from load.testbed import READY_TIMEOUT_S, add_testbed_options, start_testbed


async def measure_wake_storm(options: argparse.Namespace) -> dict:
    scenario = scale_reference_fleet(options.sensors, options.seed, wake_window_s=options.wake_window)
    batch_interval_s = options.batch_interval or choose_batch_interval(options.sensors)
    settings = replace(scenario.build_round_settings(options.policy), batch_interval_s=batch_interval_s)
    async with start_testbed(
        options, settings, scenario.model, choose_partition_count(options.sensors)
    ) as testbed:
        await connect_fleet(testbed, scenario, StormGateway)
        rounds = [await measure_round(testbed, StormGateway) for _ in range(options.rounds - 1)]
        last_round = await measure_round(testbed, StormGateway, options.kill_after)
        testbed.cluster.start()
        await testbed.operator.wait_until_ready(READY_TIMEOUT_S)
        return {
            "sensor_count": scenario.sensor_count,
            "gateway_count": scenario.farm_count,
            "partition_count": testbed.cluster.client_config.partition_count,
            "policy": settings.policy,
            "batch_interval_s": settings.batch_interval_s,
            "earlier_rounds": rounds,
            **last_round,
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
    parser.add_argument(
        "--kill-after", type=parse_duration, help="kill the leader this far into the last round"
    )
    add_testbed_options(parser)
    run_benchmark(parser, measure_wake_storm)
