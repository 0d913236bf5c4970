"""One measured round of a wake storm."""

import asyncio
import time

from load.command_line import report_progress
from load.farm_round import StormGateway
from load.resources import measure_cpu_time
from load.round_figures import compute_round_figures
from load.testbed import Testbed


async def kill_leader(testbed: Testbed, kill_at_s: float) -> str:
    leader = (await testbed.operator.get_status(include_replicas=False)).leader
    await asyncio.sleep(kill_at_s - time.monotonic())
    report_progress(f"killing {leader}")
    await asyncio.to_thread(testbed.cluster.kill_replica, leader)
    return leader


async def measure_round(
    testbed: Testbed, gateway_type: type[StormGateway], kill_after_s: float | None = None
) -> dict:
    generators = testbed.generators
    await generators.call_actors(gateway_type.prepare_round)
    start_cpu_s = measure_cpu_time(generators.processes)
    start_takeover_count = testbed.count_takeovers()
    with testbed.monitor_replicas() as usages:
        round_id, opening_s = await testbed.schedule_round()
        round_task = asyncio.create_task(generators.call_actors(gateway_type.run_round, round_id, opening_s))
        killed_replica = await kill_leader(testbed, opening_s + kill_after_s) if kill_after_s else None
        records = await round_task
    update_count = sum(len(record.update_times_s) // 2 for record in records)
    summary = await testbed.verify_round(round_id, update_count)
    figures = compute_round_figures(summary, records, opening_s)
    report_progress(
        f"round {round_id}: {figures['round_delay_s']:.1f} s, "
        f"of which the coordinator {figures['coordinator_delay_fraction']:.1%}"
    )
    return {
        **figures,
        "killed_replica": killed_replica,
        "takeover_count": testbed.count_takeovers() - start_takeover_count,
        "cpu_per_update_s": sum(usage["cpu_s"] for usage in usages.values()) / update_count,
        "generator_cpu_s": measure_cpu_time(generators.processes) - start_cpu_s,
        "replicas": usages,
    }
