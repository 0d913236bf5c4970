"""One measured round of a wake storm."""

import asyncio
import time
from contextlib import AsyncExitStack
from pathlib import Path
from typing import NamedTuple

import numpy as np

from load.command_line import report_progress
from load.farm_round import StormGateway
from load.period import PeriodMeter
from load.replica_faults import ReplicaFault, measure_restart, wait_for_fault_time
from load.resources import ProcessUsage
from load.round_figures import compute_round_figures, summarize_traffic
from load.testbed import OPENING_DELAY_S, AbandonedRoundError, Testbed
from load.time_table import compute_time_table
from tests.faults.injection.etcd import move_etcd_leader

PROGRESS_KEYS = (
    *("round_delay_s", "publish_delay_s", "fault_delay_s", "quorum_to_publish_s"),
    *("quorum_to_held_s", "version_sending_s", "wait_p99_s", "wait_max_s"),
    *("takeover_count", "healthy_takeover_count", "round_cpu_s", "survivor_cpu_fraction"),
    *("idle_core_count", "etcd_peak_core_count", "period_cpu_s", "jobs_per_update"),
    *("peak_rss_bytes", "request_count", "batch_count", "check_in_count", "early_offer_count"),
    *("hand_over_count", "generator_cpu_s", "generator_lag_s"),
    *("ready_after_s", "connection_attempt_count", "handshake_count", "connected_p50_s", "connected_p99_s"),
)
DEFERRED_REPORT_TIMEOUT_S = 150.0


class PhaseDurations(NamedTuple):
    lead_s: float = OPENING_DELAY_S  # From scheduling the round until it opens.
    settle_s: float = 0.0  # After the round, for the deferred work. Unless it is 0, every report is awaited.
    idle_s: float = 0.0
    outage_s: float = 0.0  # Of a power cut.

    @property
    def report_timeout_s(self) -> float:
        return DEFERRED_REPORT_TIMEOUT_S if self.settle_s else 0.0


async def measure_round(
    testbed: Testbed,
    gateway_type: type[StormGateway],
    fault: ReplicaFault | None = None,
    durations: PhaseDurations = PhaseDurations(),  # noqa: B008
    profile_directory: Path | None = None,
) -> dict:
    """Return the round's figures. A replica on another machine gets `fault` from its own host."""
    generators, cluster = testbed.generators, testbed.cluster
    await generators.call_actors(gateway_type.prepare_round)
    start_usages = await generators.measure_usage()
    status = await testbed.operator.get_status(include_replicas=False)
    names = testbed.hosts or testbed.replica_cores
    faulty_replicas = fault.choose_replicas(names, status.leader) if fault else []
    # Their partitions are expected to move, and their cores do not count.
    failed_replicas = faulty_replicas if fault and fault.role != "all" and fault.kind != "cut" else []
    if cluster and failed_replicas:  # Losing etcd's leader too is the slower case.
        await move_etcd_leader(cluster, failed_replicas[0])
    start_counts = testbed.count_log_events()
    async with AsyncExitStack() as faults:

        async def inject_fault() -> float | None:
            if fault is None or cluster is None:
                return None
            await wait_for_fault_time(testbed.operator, fault, round_id, opening_s)
            delay_s = time.monotonic() - opening_s
            await faults.enter_async_context(testbed.injector.apply_fault(fault.kind, faulty_replicas))
            return delay_s

        with testbed.monitor_replicas() as samples:
            meter = PeriodMeter(samples, testbed.list_worker_ids, profile_directory)
            with meter.measure_phase("before_opening"):
                round_id, opening_s = await testbed.schedule_round(durations.lead_s)
                run = asyncio.gather(
                    generators.call_actors(gateway_type.run_round, round_id, opening_s),
                    inject_fault(),
                    measure_restart(testbed.operator, fault, opening_s, durations.outage_s),
                )
                await asyncio.sleep(opening_s - time.monotonic())
            with meter.measure_phase("round"):
                records, fault_delay_s, ready_after_s = await run
            with meter.measure_phase("after_round"):
                traffics, _ = await asyncio.gather(
                    generators.call_actors(gateway_type.finish_period, durations.report_timeout_s),
                    asyncio.sleep(durations.settle_s),
                )
            if durations.idle_s:
                with meter.measure_phase("idle"):
                    await asyncio.sleep(durations.idle_s)
        end_counts = testbed.count_log_events()
        end_owners = (await testbed.operator.get_status(include_replicas=False)).owners
    end_usages = await generators.measure_usage()
    increase = ProcessUsage(*(np.sum(end_usages, axis=0) - np.sum(start_usages, axis=0)).tolist())
    update_count = sum(record.update_count for record in records)
    if fault and testbed.hosts:
        fault_delay_s = testbed.hosts[faulty_replicas[0]].fetch_report().get_fault_time(round_id) - opening_s
    takeovers, interruptions = (end - start for start, end in zip(start_counts, end_counts, strict=True))
    fault_figures = {
        "fault": fault and fault.kind,
        "fault_delay_s": fault_delay_s,
        "ready_after_s": ready_after_s,
        "faulty_replica": ", ".join(faulty_replicas) or None,
        "failed_replicas": failed_replicas,
        "owners_before": list(status.owners),
        "owners_after": list(end_owners),
        "takeover_count": takeovers.total(),
        "healthy_takeover_count": sum(
            count for index, count in takeovers.items() if status.owners[index] not in failed_replicas
        ),
        "interrupted_commit_count": interruptions.total(),
    }
    try:
        summary = await testbed.verify_round(round_id, update_count)
    except AbandonedRoundError as error:
        error.figures |= fault_figures
        raise
    figures = compute_round_figures(summary, records, opening_s) | fault_figures
    figures |= summarize_traffic(traffics) | {
        "gateway_count": len(records),
        "generator_cpu_s": increase.cpu_s,
        "retransmitted_fraction": increase.retransmitted_segment_count / increase.sent_segment_count,
        "generator_process_count": len(end_usages),
        "generator_rss_bytes": sum(usage.peak_rss_bytes for usage in end_usages),
        "time_table": compute_time_table(records, samples, opening_s, opening_s + figures["publish_delay_s"]),
    }
    if samples:
        # A cluster that announces no round does nothing for it before the opening.
        is_announced = any(record.is_announced for record in records)
        start_s = meter.phases["before_opening"].start_s if is_announced else opening_s
        held_s, settled_s = opening_s + figures["last_fetch_delay_s"], meter.phases["after_round"].end_s
        usages = {name: item.summarize_usage(start_s, settled_s) for name, item in samples.items()}
        survivors = set(samples) - set(failed_replicas)
        survivor_core_count = (
            testbed.count_cores(survivors) if cluster else sum(samples[name].core_count for name in survivors)
        )
        figures |= {
            "round_cpu_s": meter.sum_cpu_times(start_s, held_s).total(),
            "deferred_cpu_s": meter.sum_cpu_times(held_s, settled_s).total(),
            "deferred_duration_s": settled_s - held_s,
            "survivor_cpu_fraction": meter.sum_cpu_times(opening_s, held_s, failed_replicas).total()
            / (survivor_core_count * (held_s - opening_s)),
            "busy_core_counts_by_second": [
                round(meter.sum_cpu_times(opening_s + second, opening_s + second + 1).total(), 1)
                for second in range(round(settled_s - opening_s))
            ],
            **meter.summarize_period(status.settings.period_s),
            "peak_rss_bytes": max(usage["peak_rss_bytes"] for usage in usages.values()),
            "etcd_peak_core_count": max(usage["etcd_peak_core_count"] for usage in usages.values()),
            "cpu_per_update_s": sum(usage["cpu_s"] for usage in usages.values()) / update_count,
            "replicas": usages,
        }
    values = (f"{key}={figures[key]:.3g}" for key in PROGRESS_KEYS if figures.get(key) is not None)
    report_progress(f"round {round_id}: {' '.join(values)}")
    return figures
