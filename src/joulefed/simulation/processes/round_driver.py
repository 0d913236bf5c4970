"""Opens the demo's rounds, follows them, and pauses the cluster after the last."""

import asyncio
import time
from collections.abc import Callable

from msgspec.structs import replace

from joulefed.client.operator import OperatorClient
from joulefed.deployment.new_model import build_new_model
from joulefed.errors import UnavailableError
from joulefed.isolation.loading import load_trainer
from joulefed.protocol import endpoints
from joulefed.protocol.operator import ClusterStatus, Parameters, RoundKind, RoundSummary
from joulefed.simulation.processes.collector import Collector
from joulefed.simulation.processes.deployment import FleetDeployment
from joulefed.simulation.processes.processes import FleetProcesses
from joulefed.simulation.processes.progress import DemoProgress
from joulefed.simulation.processes.reports import Flush, Start
from joulefed.simulation.processes.scenario_clock import ScenarioClock

# Real seconds.
POLL_INTERVAL_S = 0.25
START_TIMEOUT_S = 300.0
FLUSH_TIMEOUT_S = 30.0
OPENING_DELAY_S = 1.0
MIN_PROCESSING_DELAY_S = 0.005  # Assumed for a round that was too short for any check-in.

MAX_PROCESSING_FRACTION = 0.15  # Of a round's delay.


class RoundDriver:
    def __init__(
        self,
        deployment: FleetDeployment,
        fleet: FleetProcesses,
        client: OperatorClient,
        progress: DemoProgress,
    ) -> None:
        self._deployment = deployment
        self._scenario = deployment.world.scenario
        self._fleet = fleet
        self._client = client
        self._progress = progress
        self._trainer = load_trainer(self._scenario.model)
        self._clock = ScenarioClock(deployment.time_scale)
        self._ended_round_id = 0
        self.collector = Collector(deployment.world, self._clock)
        self.rounds: list[RoundSummary] = []
        self.losses: dict[int, float] = {}  # Held-out loss by version.
        self.overloaded_round_count = 0

    async def start_rounds(self) -> None:
        """Wait for the replicas and the devices, then schedule the first opening."""
        await self._client.wait_until_ready(START_TIMEOUT_S)
        initial_loss = await self._compute_loss(0)
        for model in self._scenario.added_model:
            specification = replace(model.specification, trainer=self._scenario.model.trainer)
            request = build_new_model(model.name, specification, model.round_values, model.name, model.trial)
            await self._client.add_model(request)
        self._fleet.send_command(Flush())
        gateway_count = len(self._deployment.gateway_configs)
        if not await _wait_until(
            lambda: (
                self.collector.declared_gateway_count == gateway_count and not self._fleet.unflushed_hosts
            ),
            START_TIMEOUT_S,
        ):
            raise UnavailableError(
                f"the fleet is not ready after {START_TIMEOUT_S:g} s: "
                f"{self.collector.declared_gateway_count} of {gateway_count} gateways are connected"
            )
        status = await self._client.resume(OPENING_DELAY_S * self._clock.time_scale)
        opening_after_s = -status.elapsed_s if status.round_id else status.next_round_after_s
        origin_monotonic_s = time.monotonic() + opening_after_s / self._clock.time_scale
        self._clock.start(origin_monotonic_s)
        self._fleet.send_command(Start(origin_monotonic_s))
        self._progress.print_line(f"ready: {status.leader} leads; held-out loss {initial_loss:.4f}")

    async def follow_rounds(self) -> None:
        """Return once the scenario's last round has ended and the gateways hold its version."""
        round_count = self._scenario.round_count
        while len(self.rounds) < round_count:
            await asyncio.sleep(POLL_INTERVAL_S)
            status = await self._client.get_status(include_replicas=False)
            self._progress.show_status(status)
            summaries = await self._fetch_new_summaries(status)
            opened_count = len(self.rounds) + len(summaries) + (not status.phase.has_ended)
            if opened_count >= round_count and not status.is_paused:
                await self._client.call_endpoint(endpoints.PAUSE, Parameters())
            if summaries := summaries[: round_count - len(self.rounds)]:
                await self._record_rounds(summaries)
        last_round = self.rounds[-1]
        end_unix_s = last_round.opened_unix_s + self._scenario.round.period_s / self._clock.time_scale
        timeout_s = max(end_unix_s - time.time(), 2 * POLL_INTERVAL_S)
        await _wait_until(lambda: self.collector.is_complete(last_round), timeout_s)
        self._fleet.send_command(Flush())
        if not await _wait_until(lambda: not self._fleet.unflushed_hosts, FLUSH_TIMEOUT_S):
            process_count = len(self._fleet.unflushed_hosts)
            self._progress.print_warning(f"the measures lack the last reports of {process_count} processes")

    async def _fetch_new_summaries(self, status: ClusterStatus) -> list[RoundSummary]:
        """Return the training rounds that have ended since the last call, oldest first."""
        ended_round_id = status.round_id - (not status.phase.has_ended)
        summaries = await self._client.list_rounds(ended_round_id - self._ended_round_id, ended_round_id + 1)
        self._ended_round_id = ended_round_id
        return [summary for summary in reversed(summaries) if summary.kind is RoundKind.TRAINING]

    async def _record_rounds(self, summaries: list[RoundSummary]) -> None:
        time_scale = self._clock.time_scale
        delay_s = max(self.collector.take_processing_delay(), MIN_PROCESSING_DELAY_S * time_scale)
        for summary in summaries:
            self.rounds.append(summary)
            self.collector.record_summary(summary)
            self._progress.print_round(summary, await self._compute_loss(summary.version))
            if delay_s > MAX_PROCESSING_FRACTION * min(
                summary.close_delay_s, self._scenario.round.deadline_s
            ):
                self.overloaded_round_count += 1
                self._progress.print_warning(
                    f"this machine cannot keep up with --time-scale {time_scale:g}: processing added "
                    f"{delay_s:.1f} s to the median update of round {summary.round_id}"
                )

    async def _compute_loss(self, version: int) -> float:
        if version not in self.losses:
            _, weights = await self._client.fetch_model(version)
            self.losses[version] = self._deployment.dataset.compute_held_out_loss(self._trainer, weights)
        return self.losses[version]


async def _wait_until(condition: Callable[[], bool], timeout_s: float) -> bool:
    deadline_s = time.monotonic() + timeout_s
    while not condition() and time.monotonic() < deadline_s:
        await asyncio.sleep(POLL_INTERVAL_S / 5)
    return condition()
