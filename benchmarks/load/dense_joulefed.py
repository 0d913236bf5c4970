"""Dense rounds on joulefed: each gateway has one sensor, whose slice is the whole model."""

import argparse
import asyncio
import time
from functools import partial

import numpy as np

from joulefed.config import ClientConfig
from joulefed.deployment.specification import choose_batch_interval, choose_partition_count
from joulefed.errors import JoulefedError
from joulefed.protocol.messages import CheckIn, CheckIns, GatewayProfile, SensorProfile
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.settings import ModelLayout, ModelSettings, RoundSettings
from load.command_line import report_progress
from load.gateway import GeneratedGateway
from load.testbed import start_testbed
from load.updates import NormalUpdates

GATEWAY_ID = "gateway"
GOODPUT_BPS = 1e10


class DenseGateway(GeneratedGateway):
    def __init__(self, index: int, config: ClientConfig, layout: ModelLayout) -> None:
        self._sensor_id = f"sensor-{index}"
        updates = NormalUpdates(
            [self._sensor_id], np.arange(layout.block_count, dtype="<u4")[None], layout, index
        )
        super().__init__(config, f"farm-{index}", GatewayProfile(1, 1, 0.0), layout, updates)
        self._sensor_profile: SensorProfile | None = SensorProfile(
            train_j=1.0,
            train_s=0.001,
            tx_power_w=1.0,
            rx_power_w=1.0,
            idle_power_w=0.0,
            message_j=0.0,
            storage_j=100.0,
            raw_bytes=1000,
            slice_bytes=4 * layout.block_count * layout.block_size,
        )

    async def run_round(self, round_id: int) -> dict[str, float]:
        """Return the monotonic time at which each step ended."""
        await self.wait_for_status(lambda status: status.round_id == round_id)
        await asyncio.sleep(self.status.opening_after_s)
        await self._obtain_job(round_id)
        times_s = {"assigned_s": time.monotonic()}
        await self.deliver_batch(self.status, [0])
        times_s["acknowledged_s"] = time.monotonic()
        times_s["published_s"] = await self.wait_for_round_end(round_id)
        await self.fetch_version()
        return times_s | {"round_s": time.monotonic()}

    async def _obtain_job(self, round_id: int) -> None:
        while True:
            links = {GATEWAY_ID: GOODPUT_BPS}
            check_in = CheckIn(
                self._sensor_id, 0, round_id, 100.0, 0.0, round_id - 1, links, True, self._sensor_profile
            )
            (decision,) = (
                await self.client.send_request(CheckIns(self.status.version, [check_in]))
            ).decisions
            self._sensor_profile = None
            if decision.mode is not Mode.SIT_OUT:
                return
            if decision.wait_s is None:
                raise JoulefedError(f"{self._sensor_id} sits out round {round_id}: {decision.reason.name}")
            await asyncio.sleep(decision.wait_s)


def _create_gateways(layout: ModelLayout, configs: list[tuple[int, ClientConfig]]) -> list[DenseGateway]:
    return [DenseGateway(index, config, layout) for index, config in configs]


async def measure_joulefed_rounds(
    options: argparse.Namespace, model: ModelSettings, round_count: int
) -> tuple[list[dict[str, float]], dict[str, int]]:
    """Return the figures of each round, and the audit's counts."""
    rounds = []
    settings = RoundSettings(
        quorum=options.gateways, batch_interval_s=choose_batch_interval(options.gateways)
    )
    async with start_testbed(options, settings, model, choose_partition_count(options.gateways)) as testbed:
        issue_config = testbed.cluster.issue_gateway_config
        configs = [(index, issue_config(f"farm-{index}", GATEWAY_ID)) for index in range(options.gateways)]
        await testbed.generators.create_actors(partial(_create_gateways, model.layout), configs)
        await testbed.generators.call_actors(DenseGateway.connect)
        for _ in range(round_count):
            round_id, opening_s = await testbed.schedule_round()
            with testbed.monitor_replicas() as monitors:
                end_times_s = await testbed.generators.call_actors(DenseGateway.run_round, round_id)
                replicated_at_s = await testbed.wait_for_all_copies(round_id)  # Its CPU and memory count too.
            usages = {name: monitor.summarize_usage() for name, monitor in monitors.items()}
            await testbed.verify_round(round_id, options.gateways)
            rounds.append(
                {
                    **{key: max(item[key] for item in end_times_s) - opening_s for key in end_times_s[0]},
                    "third_copy_s": replicated_at_s - opening_s,
                    "cpu_s": max(usage["cpu_s"] for usage in usages.values()),
                    "total_cpu_s": sum(usage["cpu_s"] for usage in usages.values()),
                    "total_peak_rss_bytes": sum(usage["peak_rss_bytes"] for usage in usages.values()),
                    "peak_rss_bytes": max(usage["peak_rss_bytes"] for usage in usages.values()),
                }
            )
            report_progress(f"joulefed round {round_id}: {rounds[-1]['round_s']:.2f} s")
        return rounds, await testbed.run_audit()
