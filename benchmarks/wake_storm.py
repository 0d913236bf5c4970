"""Whole rounds in real time, with an open-loop generator that acts as every gateway of an uneven fleet.

The first round also registers every sensor. The top-level figures are those of the last round.
"""

import argparse
import asyncio
import time

from msgspec.structs import replace

from joulefed.cluster.specification import choose_batch_interval, choose_partition_count
from joulefed.protocol.outcomes import PolicyName
from load.command_line import parse_count, parse_duration, report_progress, run_benchmark
from load.farm_round import StormGateway
from load.farms import connect_fleet, scale_reference_fleet
from load.resources import measure_cpu_time
from load.round_figures import compute_round_figures
from load.testbed import READY_TIMEOUT_S, Testbed, add_testbed_options, start_testbed


async def kill_leader(testbed: Testbed, kill_at_s: float) -> str:
    leader = (await testbed.operator.get_status(include_replicas=False)).leader
    await asyncio.sleep(kill_at_s - time.monotonic())
    report_progress(f"killing {leader}")
    await asyncio.to_thread(testbed.cluster.kill_replica, leader)
    return leader


async def measure_round(testbed: Testbed, kill_after_s: float | None) -> dict:
    generators = testbed.generators
    await generators.call_actors(StormGateway.prepare_round)
    start_cpu_s = measure_cpu_time(generators.processes)
    with testbed.monitor_replicas() as usages:
        round_id, opening_s = await testbed.schedule_round()
        round_task = asyncio.create_task(generators.call_actors(StormGateway.run_round, round_id, opening_s))
        killed_replica = await kill_leader(testbed, opening_s + kill_after_s) if kill_after_s else None
        records = await round_task
    update_count = sum(len(record.update_times_s) // 2 for record in records)
    summary = await testbed.verify_round(round_id, update_count, [record.acknowledged for record in records])
    figures = compute_round_figures(summary, records, opening_s)
    report_progress(
        f"round {round_id}: {figures['round_delay_s']:.1f} s, "
        f"of which the coordinator {figures['coordinator_delay_fraction']:.1%}"
    )
    return {
        **figures,
        "killed_replica": killed_replica,
        "cpu_per_update_s": sum(usage["cpu_s"] for usage in usages.values()) / update_count,
        "generator_cpu_s": measure_cpu_time(generators.processes) - start_cpu_s,
        "replicas": usages,
    }


async def measure_wake_storm(options: argparse.Namespace) -> dict:
    scenario = scale_reference_fleet(options.sensors, options.seed, wake_window_s=options.wake_window)
    batch_interval_s = options.batch_interval or choose_batch_interval(options.sensors)
    settings = replace(scenario.build_round_settings(options.policy), batch_interval_s=batch_interval_s)
    async with start_testbed(
        options, settings, scenario.model, choose_partition_count(options.sensors)
    ) as testbed:
        await connect_fleet(testbed, scenario, StormGateway)
        rounds = [await measure_round(testbed, None) for _ in range(options.rounds - 1)]
        last_round = await measure_round(testbed, options.kill_after)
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
