"""Whole rounds beside a flood of check-ins from other farms.

In the first round the flood is a closed loop, which measures the cluster's capacity. In the second it is an
open loop at a multiple of that capacity.
"""

import argparse
import asyncio

import numpy as np

from joulefed.config import ClientConfig
from joulefed.deployment.specification import choose_partition_count
from load.command_line import parse_count, report_progress, run_benchmark
from load.farm_round import StormGateway
from load.farms import scale_reference_fleet
from load.fleet import connect_fleet
from load.flood import GATEWAY_ID, FloodGateway, FloodRecord
from load.records import RoundRecord
from load.storm import measure_round
from load.testbed import Testbed, add_testbed_options, start_testbed

SENSORS_PER_CORE = 40_000  # With this many farms, the closed loop keeps every partition busy.


class GatewayPair(StormGateway):
    """A farm's gateway, and one gateway of the flood."""

    async def get_flood_farm_id(self) -> str:
        return f"flood-{self.farm.farm_id}"

    async def connect_flood(self, configs: dict[str, ClientConfig]) -> None:
        farm_id = await self.get_flood_farm_id()
        self._flood = FloodGateway(configs[farm_id], farm_id, self.farm)
        await self._flood.register_sensors()

    async def configure_flood(self, total_rate_per_s: float | None, duration_s: int) -> None:
        share = len(self.farm.sensor_ids) / self.farm.scenario.sensor_count
        self._rate_per_s = total_rate_per_s and share * total_rate_per_s
        self._duration_s = duration_s

    async def run_round(self, round_id: int, opening_s: float) -> RoundRecord:
        record, self._flood_record = await asyncio.gather(
            super().run_round(round_id, opening_s),
            self._flood.send_requests(self._rate_per_s, opening_s, opening_s + self._duration_s),
        )
        return record

    async def get_flood_record(self) -> FloodRecord:
        return self._flood_record


async def measure_flooded_round(testbed: Testbed, rate_per_s: float | None, duration_s: int) -> dict:
    await testbed.generators.call_actors(GatewayPair.configure_flood, rate_per_s, duration_s)
    figures = await measure_round(testbed, GatewayPair)
    records = await testbed.generators.call_actors(GatewayPair.get_flood_record)
    seconds = range(duration_s)
    answered = [sum(record.answered_counts[second] for record in records) for second in seconds]
    overloaded = [sum(record.overloaded_counts[second] for record in records) for second in seconds]
    flood = {
        "offered_per_s": float(np.mean(answered) + np.mean(overloaded)),
        "answered_per_s": float(np.mean(answered)),
        "max_latency_s": max(record.max_latency_s for record in records),
        "max_retry_after_s": max(record.max_retry_after_s for record in records),
        "answered_by_second": answered,
    }
    report_progress(
        f"{flood['answered_per_s']:.0f} of {flood['offered_per_s']:.0f} check-ins a second answered"
    )
    return {**figures, "flood": flood}


async def measure_overload(options: argparse.Namespace) -> dict:
    scenario = scale_reference_fleet(SENSORS_PER_CORE * (options.cores or 1), options.seed)
    partition_count = choose_partition_count(scenario.sensor_count)
    async with start_testbed(
        options, scenario.build_round_settings(), scenario.model, partition_count
    ) as testbed:
        await connect_fleet(testbed, scenario, GatewayPair)
        farm_ids = await testbed.generators.call_actors(GatewayPair.get_flood_farm_id)
        configs = {farm_id: testbed.cluster.issue_gateway_config(farm_id, GATEWAY_ID) for farm_id in farm_ids}
        await testbed.generators.call_actors(GatewayPair.connect_flood, configs)
        saturated = await measure_flooded_round(testbed, None, options.duration)
        rate_per_s = options.factor * saturated["flood"]["answered_per_s"]
        overloaded = await measure_flooded_round(testbed, rate_per_s, options.duration)
        return {"saturated": saturated, "overloaded": overloaded, "audit": await testbed.run_audit()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--factor", type=parse_count, default=3, help="offered load over the capacity")
    parser.add_argument("--duration", type=parse_count, default=60, help="seconds of each flood")
    parser.add_argument("--seed", type=parse_count, default=1)
    add_testbed_options(parser)
    run_benchmark(parser, measure_overload)
