"""One measured round of a wake storm."""

import asyncio
import time
from contextlib import AsyncExitStack
from pathlib import Path
from typing import NamedTuple

from load.command_line import report_progress
from load.farm_round import StormGateway
from load.leader_faults import LeaderFault, apply_fault, count_log_events, wait_for_fault_time
from load.period import PeriodMeter
from load.resources import measure_cpu_time
from load.round_figures import compute_round_figures
from load.testbed import OPENING_DELAY_S, Testbed
from tests.faults.injection.etcd import move_etcd_leader

PROGRESS_KEYS = (
    *("round_delay_s", "publish_delay_s", "fault_delay_s"),
    *("quorum_to_held_s", "version_sending_s", "wait_p99_s", "wait_max_s"),
    *("healthy_takeover_count", "round_cpu_s", "survivor_cpu_fraction", "idle_core_count", "period_cpu_s"),
    *("peak_rss_bytes", "request_count", "batch_count", "check_in_count", "early_offer_count"),
    *("hand_over_count", "generator_cpu_s", "generator_lag_s"),
)
LOG_EVENTS = ("ownership_acquired", "commits_interrupted")


class PhaseDurations(NamedTuple):
    lead_s: float = OPENING_DELAY_S  # From scheduling the round until it opens.
    settle_s: float = 0.0  # After the round, for the deferred work.
    idle_s: float = 0.0


async def measure_round(
    testbed: Testbed,
    gateway_type: type[StormGateway],
    fault: LeaderFault | None = None,
    durations: PhaseDurations = PhaseDurations(),  # noqa: B008
    profile_directory: Path | None = None,
) -> dict:
    """Return the round's figures. Those of CPU, memory and takeovers need replicas on this machine."""
    generators, cluster = testbed.generators, testbed.cluster
    await generators.call_actors(gateway_type.prepare_round)
    start_cpu_s = measure_cpu_time(generators.processes)
    status = await testbed.operator.get_status(include_replicas=False)
    faulty_replica = status.leader if fault else None
    failed_replica = None if fault and fault.kind == "cut" else faulty_replica
    if failed_replica:  # Losing etcd's leader too is the slower case.
        await move_etcd_leader(cluster, failed_replica)
    start_counts = {event: count_log_events(cluster, event) for event in LOG_EVENTS if cluster}
    async with AsyncExitStack() as faults:

        async def inject_fault() -> float | None:
            if fault is None:
                return None
            await wait_for_fault_time(testbed.operator, fault, round_id, opening_s)
            delay_s = time.monotonic() - opening_s
            await faults.enter_async_context(apply_fault(cluster, faulty_replica, fault.kind))
            return delay_s

        with testbed.monitor_replicas() as monitors:
            meter = PeriodMeter(monitors, testbed.list_worker_ids, profile_directory)
            with meter.measure_phase("before_opening"):
                round_id, opening_s = await testbed.schedule_round(durations.lead_s)
                run = asyncio.gather(
                    generators.call_actors(gateway_type.run_round, round_id, opening_s), inject_fault()
                )
                await asyncio.sleep(opening_s - time.monotonic())
            with meter.measure_phase("round"):
                records, fault_delay_s = await run
            with meter.measure_phase("after_round"):
                await asyncio.sleep(durations.settle_s)
            if durations.idle_s:
                with meter.measure_phase("idle"):
                    await asyncio.sleep(durations.idle_s)
        event_counts = [count_log_events(cluster, event) - count for event, count in start_counts.items()]
    update_count = sum(len(record.update_times_s) // 2 for record in records)
    figures = compute_round_figures(await testbed.verify_round(round_id, update_count), records, opening_s)
    figures["generator_cpu_s"] = measure_cpu_time(generators.processes) - start_cpu_s
    if cluster:
        takeovers, interruptions = event_counts
        # A cluster that announces no round does nothing for it before the opening.
        is_announced = any(record.is_announced for record in records)
        start_s = meter.phases["before_opening"].start_s if is_announced else opening_s
        held_s, settled_s = opening_s + figures["last_fetch_delay_s"], meter.phases["after_round"].end_s
        usages = {name: monitor.summarize_usage(start_s, settled_s) for name, monitor in monitors.items()}
        survivor_core_count = testbed.count_cores(set(monitors) - {failed_replica})
        figures |= {
            "round_cpu_s": meter.sum_cpu_times(start_s, held_s).total(),
            "survivor_cpu_fraction": meter.sum_cpu_times(opening_s, held_s, failed_replica).total()
            / (survivor_core_count * (held_s - opening_s)),
            "busy_core_counts_by_second": [
                round(meter.sum_cpu_times(opening_s + second, opening_s + second + 1).total(), 1)
                for second in range(round(settled_s - opening_s))
            ],
            **meter.summarize_period(status.settings.period_s),
            "peak_rss_bytes": max(usage["peak_rss_bytes"] for usage in usages.values()),
            "killed_replica": faulty_replica if fault and fault.kind in ("kill", "restart") else None,
            "fault_delay_s": fault_delay_s,
            "faulty_replica": faulty_replica,
            "takeover_count": takeovers.total(),
            "healthy_takeover_count": sum(
                count for index, count in takeovers.items() if status.owners[index] != failed_replica
            ),
            "interrupted_commit_count": interruptions.total(),
            "cpu_per_update_s": sum(usage["cpu_s"] for usage in usages.values()) / update_count,
            "replicas": usages,
        }
    values = (f"{key}={figures[key]:.3g}" for key in PROGRESS_KEYS if figures.get(key) is not None)
    report_progress(f"round {round_id}: {' '.join(values)}")
    return figures
