"""Assembly and lifetime of a demo: a cluster and a fleet on this machine, their rounds and the audit."""

import asyncio
import tempfile
import time
from collections.abc import Callable
from contextlib import AsyncExitStack, ExitStack
from dataclasses import dataclass
from pathlib import Path

import msgspec

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.dashboard.server import serve_dashboard
from joulefed.deployment.local import LocalCluster
from joulefed.deployment.placement import MIN_GROUPED_REPLICA_COUNT
from joulefed.errors import translate_errors
from joulefed.protocol.operator import RoundSummary
from joulefed.protocol.outcomes import PolicyName
from joulefed.runtime.tasks import wait_for_first
from joulefed.simulation.processes.deployment import FleetDeployment
from joulefed.simulation.processes.interruption import Interruption
from joulefed.simulation.processes.processes import FleetProcesses
from joulefed.simulation.processes.progress import DemoProgress
from joulefed.simulation.processes.round_driver import RoundDriver
from joulefed.simulation.processes.sizing import check_resources, count_gateways, place_devices
from joulefed.simulation.processes.supervision import Supervision
from joulefed.simulation.reporting.measures import Measures, RoundMeasures
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario import Scenario

OUTAGE_TIMEOUT_S = 120.0  # Real seconds without an answer from any replica, after which the demo fails.


@dataclass(frozen=True, kw_only=True)
class DemoOptions:
    replica_count: int
    partition_count: int
    process_count: int
    time_scale: float
    policy: PolicyName
    data_directory: Path | None  # Default: a temporary directory, which is deleted at the end.
    dashboard_port: int
    keep_running: bool


class DemoResult(msgspec.Struct, frozen=True, kw_only=True):
    measures: Measures
    model_version: int
    initial_loss: float
    final_loss: float
    losses: list[float]  # Of the initial model, and after each published round.
    violation_count: int
    violations: list[str]
    overloaded_round_count: int
    wall_time_s: float
    replica_cpu_s: float
    fleet_cpu_s: float
    rounds: list[RoundSummary]
    round_measures: list[RoundMeasures]


def run_demo(
    scenario: Scenario, options: DemoOptions, print_result: Callable[[DemoResult], None]
) -> DemoResult:
    """Run `scenario` and call `print_result` while the cluster is still up. No process outlives this call."""
    check_resources(scenario, options.process_count, options.time_scale)
    with Interruption() as interruption, ExitStack() as stack:
        demo = _Demo(scenario, options, interruption, stack)
        return asyncio.run(wait_for_first(interruption.watch_signals(), demo.run_services(print_result)))


class _Demo:
    """The constructor starts every process, and `stack` stops them."""

    def __init__(
        self, scenario: Scenario, options: DemoOptions, interruption: Interruption, stack: ExitStack
    ) -> None:
        self._options = options
        self._started_at_s = time.monotonic()
        directory = _create_directory(options.data_directory, stack)
        self._cluster = stack.enter_context(
            LocalCluster(
                directory,
                scenario.build_round_settings(options.policy),
                replica_count=options.replica_count,
                partition_count=options.partition_count,
                model=scenario.model,
                start_paused=True,
                worker_process_count=1 if options.replica_count >= MIN_GROUPED_REPLICA_COUNT else None,
                time_scale=options.time_scale,
            )
        )
        self._deployment = FleetDeployment(World(scenario), options.time_scale, self._cluster, stack)
        self._fleet = stack.enter_context(FleetProcesses(self._deployment, directory / "fleet.log"))
        for spec in place_devices(scenario, options.process_count):
            interruption.check_signal()
            self._fleet.start_host(spec)
        self._progress = stack.enter_context(DemoProgress())
        self._supervision = Supervision(self._cluster, self._fleet, self._progress)
        self._supervision.start_replicas()
        self._progress.print_line(
            f"cluster: replicas {options.replica_count}, partitions {options.partition_count}, "
            f"policy {options.policy}; --config {self._cluster.client_config_path}\n"
            f"fleet: sensors {scenario.sensor_count:,}, gateways {count_gateways(scenario):,}, "
            f"processes {options.process_count:,}\n"
            f"rounds: {scenario.round_count:,}, one every {scenario.round.period_s / options.time_scale:.3g} "
            f"real seconds (time scale {options.time_scale:g})"
        )

    async def run_services(self, print_result: Callable[[DemoResult], None]) -> DemoResult:
        async with AsyncExitStack() as stack:
            stack.callback(self._fleet.stop_hosts)
            await self._fleet.connect_hosts()
            client = OperatorClient(self._cluster.client_config, OUTAGE_TIMEOUT_S)
            await stack.enter_async_context(client)
            driver = RoundDriver(self._deployment, self._fleet, client, self._progress)
            dashboard = serve_dashboard(client, self._options.dashboard_port, driver.losses)
            self._progress.print_line(f"dashboard: {await stack.enter_async_context(dashboard)}")
            return await wait_for_first(
                self._supervision.watch_processes(driver.collector.record_report),
                self._run_rounds(driver, print_result),
            )

    async def _run_rounds(
        self, driver: RoundDriver, print_result: Callable[[DemoResult], None]
    ) -> DemoResult:
        await driver.start_rounds()
        self._supervision.tolerates_failures = True
        await driver.follow_rounds()
        self._progress.stop_bar()
        result = await self._audit_rounds(driver)
        print_result(result)
        if self._options.keep_running:
            self._progress.print_line("the cluster is paused and still running; press Ctrl-C to stop it")
            await asyncio.Future()
        return result

    async def _audit_rounds(self, driver: RoundDriver) -> DemoResult:
        measures = driver.collector.compute_measures()
        replica_cpu_s = self._supervision.measure_replica_cpu()
        audit = await audit_cluster(self._cluster.client_config)
        version = driver.rounds[-1].version
        return DemoResult(
            measures=measures,
            model_version=version,
            initial_loss=driver.losses[0],
            final_loss=driver.losses[version],
            losses=list(driver.losses.values()),
            violation_count=audit.violation_count + len(driver.collector.violations),
            violations=audit.violations + driver.collector.violations,
            overloaded_round_count=driver.overloaded_round_count,
            wall_time_s=round(time.monotonic() - self._started_at_s, 1),
            replica_cpu_s=replica_cpu_s,
            fleet_cpu_s=self._supervision.measure_fleet_cpu(),
            rounds=driver.rounds,
            round_measures=driver.collector.round_measures,
        )


def _create_directory(path: Path | None, stack: ExitStack) -> Path:
    if path is None:
        return Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="joulefed-demo-")))
    with translate_errors(OSError, f"--data-dir={path}"):
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=path).close()
    return path
