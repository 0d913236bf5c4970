"""Dense rounds on joulefed: each gateway has one sensor, whose slice is the whole model."""

import argparse
import asyncio
from pathlib import Path

from msgspec.structs import replace

from joulefed.deployment.specification import choose_partition_count
from joulefed.gateway.round.core import IDLE_REPORT_INTERVAL_S
from joulefed.protocol.settings import ModelSettings
from joulefed.simulation.world.scenario_files import load_scenario
from load.command_line import report_progress
from load.farm_round import StormGateway
from load.fleet import connect_fleet
from load.round_figures import compute_round_figures
from load.testbed import start_testbed
from load.updates import NormalUpdates

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "dense.toml"
LEAD_S = 2.0  # Before each opening: time for the announcement and the offers.


class DenseGateway(StormGateway):
    update_source_type = NormalUpdates


async def measure_joulefed_rounds(
    options: argparse.Namespace, model: ModelSettings, round_count: int
) -> tuple[list[dict[str, float]], dict[str, int]]:
    """Return the figures of each round, and the audit's counts."""
    rounds, scenario = [], load_scenario(SCENARIO_PATH)
    scenario = replace(
        scenario,
        model=model,
        round=replace(scenario.round, quorum=options.gateways),
        fleet=replace(scenario.fleet, farm_count=options.gateways, sensor_count=options.gateways),
        sensor=replace(scenario.sensor, slice_bytes=4 * model.parameter_count),
    )
    settings = scenario.build_round_settings()
    partition_count = choose_partition_count(options.gateways, options.replicas, model.parameter_count)
    async with start_testbed(options, settings, model, partition_count) as testbed:
        await connect_fleet(testbed, scenario, DenseGateway)
        for index in range(round_count):
            await asyncio.sleep(
                bool(index) * (IDLE_REPORT_INTERVAL_S + 1)
            )  # Until the gateways' last reports.
            await testbed.generators.call_actors(DenseGateway.prepare_round)
            round_id, opening_s = await testbed.schedule_round(LEAD_S)
            with testbed.monitor_replicas() as monitors:
                records = await testbed.generators.call_actors(DenseGateway.run_round, round_id, opening_s)
                replicated_at_s = await testbed.wait_for_all_copies(round_id)  # Its CPU and memory count too.
            usages = {name: monitor.summarize_usage() for name, monitor in monitors.items()}
            summary = await testbed.verify_round(round_id, options.gateways)
            figures = compute_round_figures(summary, records, opening_s)
            rounds.append(
                {
                    "round_s": figures["last_fetch_delay_s"],
                    "sent_s": max(record.batch_rows[0] for record in records) - opening_s,
                    "acknowledged_s": max(record.batch_rows[1] for record in records) - opening_s,
                    "published_s": figures["publish_delay_s"],
                    "offer_count": figures["early_offer_count"],
                    "third_copy_s": replicated_at_s - opening_s,
                    "cpu_s": max(usage["cpu_s"] for usage in usages.values()),
                    "total_cpu_s": sum(usage["cpu_s"] for usage in usages.values()),
                    "total_peak_rss_bytes": sum(usage["peak_rss_bytes"] for usage in usages.values()),
                    "peak_rss_bytes": max(usage["peak_rss_bytes"] for usage in usages.values()),
                }
            )
            report_progress(
                f"joulefed round {round_id}: "
                + " ".join(f"{key}={value:.3g}" for key, value in rounds[-1].items())
            )
        return rounds, await testbed.run_audit()
