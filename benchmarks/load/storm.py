"""One measured round of a wake storm."""

import asyncio
import time
from contextlib import AsyncExitStack

from load.command_line import report_progress
from load.farm_round import StormGateway
from load.leader_faults import LeaderFault, apply_fault, count_log_events
from load.resources import measure_cpu_time
from load.round_figures import compute_round_figures
from load.testbed import Testbed
from tests.faults.injection.etcd import move_etcd_leader

PROGRESS_KEYS = (
    *("round_delay_s", "version_sending_s", "wait_p99_s", "wait_max_s", "healthy_takeover_count"),
    *("cpu_per_update_s", "peak_rss_bytes", "generator_cpu_s"),
)


async def measure_round(
    testbed: Testbed,
    gateway_type: type[StormGateway],
    fault: LeaderFault | None = None,
    settle_s: float = 0.0,
) -> dict:
    """Resource usage includes the `settle_s` after the round, in which deferred work is done."""
    generators = testbed.generators
    await generators.call_actors(gateway_type.prepare_round)
    start_cpu_s = measure_cpu_time(generators.processes)
    owners = (await testbed.operator.get_status(include_replicas=False)).owners
    faulty_replica = owners[0] if fault else None
    failed_replica = None if fault and fault.kind == "cut" else faulty_replica
    if failed_replica:  # Losing etcd's leader too is the slower case.
        await move_etcd_leader(testbed.cluster, failed_replica)
    events = ("ownership_acquired", "commits_interrupted")
    start_counts = {event: count_log_events(testbed.cluster, event) for event in events}
    async with AsyncExitStack() as faults:
        with testbed.monitor_replicas() as usages:
            round_id, opening_s = await testbed.schedule_round()
            round_task = asyncio.create_task(
                generators.call_actors(gateway_type.run_round, round_id, opening_s)
            )
            if fault:
                await asyncio.sleep(opening_s + fault.after_s - time.monotonic())
                await faults.enter_async_context(apply_fault(testbed.cluster, faulty_replica, fault.kind))
            records = await round_task
            await asyncio.sleep(settle_s)
        takeovers, interruptions = (
            count_log_events(testbed.cluster, event) - start_counts[event] for event in events
        )
    update_count = sum(len(record.update_times_s) // 2 for record in records)
    summary = await testbed.verify_round(round_id, update_count)
    figures = compute_round_figures(summary, records, opening_s)
    figures |= {
        "peak_rss_bytes": max(usage["peak_rss_bytes"] for usage in usages.values()),
        "killed_replica": faulty_replica if fault and fault.kind == "kill" else None,
        "faulty_replica": faulty_replica,
        "takeover_count": takeovers.total(),
        "healthy_takeover_count": sum(
            count for index, count in takeovers.items() if owners[index] != failed_replica
        ),
        "interrupted_commit_count": interruptions.total(),
        "cpu_per_update_s": sum(usage["cpu_s"] for usage in usages.values()) / update_count,
        "generator_cpu_s": measure_cpu_time(generators.processes) - start_cpu_s,
        "replicas": usages,
    }
    report_progress(f"round {round_id}: " + " ".join(f"{key}={figures[key]:.3g}" for key in PROGRESS_KEYS))
    return figures
