"""`joulefed demo`: a cluster and a fleet as real processes on this machine."""

import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import asdict

from joulefed.cli.fleet_options import ScenarioArgument
from joulefed.cli.output import JsonOption, print_json, print_table
from joulefed.deployment.placement import MIN_GROUPED_REPLICA_COUNT
from joulefed.deployment.specification import choose_partition_count
from joulefed.errors import InputError, JoulefedError
from joulefed.protocol.membership import MAX_MACHINE_COUNT, MAX_PARTITION_COUNT, MAX_PORT
from joulefed.protocol.outcomes import PolicyName
from joulefed.runtime.limits import count_cores
from joulefed.simulation.processes import sizing
from joulefed.simulation.processes.demo import DemoOptions, DemoResult, run_demo
from joulefed.simulation.reporting.summary import format_measure_rows
from joulefed.simulation.world.scenario_files import load_scenario
from joulefed.supervisor.etcd.executable import find_etcd

REPORTED_OPTIONS = ("replica_count", "partition_count", "process_count", "time_scale", "policy")


def run_command(
    scenario_name: ScenarioArgument = "demo",
    rounds: Annotated[int | None, typer.Option(help="Overrides round_count.")] = None,
    replicas: Annotated[
        int | None, typer.Option(help="1, 3, or 6 to 30 in groups. Default: 3 if etcd is on PATH.")
    ] = None,
    processes: Annotated[
        int | None, typer.Option(help="Processes that host the devices. Default: up to two per core.")
    ] = None,
    time_scale: Annotated[
        float | None, typer.Option(help="Scenario seconds per real second. Default: what the cores allow.")
    ] = None,
    data_directory: Annotated[
        Path | None, typer.Option("--data-dir", metavar="DIR", help="Keep configuration, data and logs here.")
    ] = None,
    partitions: Annotated[int | None, typer.Option(help="Default: derived from the fleet's size.")] = None,
    policy: Annotated[PolicyName | None, typer.Option(metavar="NAME", help="incremental or batch.")] = None,
    seed: Annotated[int | None, typer.Option(help="Overrides seed.")] = None,
    dashboard_port: Annotated[int, typer.Option(help="Port on localhost; 0 selects a free one.")] = 0,
    keep_running: Annotated[
        bool, typer.Option("--keep-running", help="After the last round, stay up until Ctrl-C.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Start a cluster and a fleet as real processes, run rounds, and audit them."""
    scenario = load_scenario(scenario_name, seed=seed, round_count=rounds)
    if policy not in (None, PolicyName.INCREMENTAL, PolicyName.BATCH):
        raise InputError(f"--policy={policy} runs only in `joulefed simulate`")
    if replicas not in (None, 1, 3, *range(MIN_GROUPED_REPLICA_COUNT, MAX_MACHINE_COUNT + 1)):
        raise InputError(
            f"--replicas={replicas} must be 1, 3, or {MIN_GROUPED_REPLICA_COUNT} to {MAX_MACHINE_COUNT}"
        )
    if partitions is not None and not 1 <= partitions <= MAX_PARTITION_COUNT:
        raise InputError(f"--partitions={partitions} must be between 1 and {MAX_PARTITION_COUNT}")
    if not 0 <= dashboard_port <= MAX_PORT:
        raise InputError(f"--dashboard-port={dashboard_port} must be between 0 and {MAX_PORT}")
    core_count = count_cores()
    options = DemoOptions(
        replica_count=replicas or _choose_replica_count(),
        partition_count=partitions or choose_partition_count(scenario.sensor_count, replicas or 3),
        process_count=sizing.choose_process_count(scenario, core_count) if processes is None else processes,
        time_scale=sizing.choose_time_scale(scenario, core_count, replicas or 3)
        if time_scale is None
        else time_scale,
        policy=scenario.build_round_settings(policy).policy,
        data_directory=data_directory,
        dashboard_port=dashboard_port,
        keep_running=keep_running,
    )
    result = run_demo(scenario, options, partial(_print_result, options, as_json))
    if result.violation_count:
        raise JoulefedError(f"violation_count={result.violation_count}; the first: {result.violations[0]}")
    if result.model_version == 0:
        raise JoulefedError(f"no round was published; the last ended with {result.rounds[-1].abandon_reason}")


def _choose_replica_count() -> int:
    try:
        find_etcd()
    except InputError as error:
        print(f"Running one replica on SQLite, without failover, because {error}", file=sys.stderr)
        return 1
    return 3


def _print_result(options: DemoOptions, as_json: bool, result: DemoResult) -> None:
    if as_json:
        values = asdict(result)
        measures = asdict(values.pop("measures"))
        print_json({**measures, **{name: getattr(options, name) for name in REPORTED_OPTIONS}, **values})
    else:
        rows = [
            ["model version", str(result.model_version)],
            ["held-out loss", f"{result.initial_loss:.4f} -> {result.final_loss:.4f}"],
            ["audit violations", str(result.violation_count)],
        ]
        print_table(["measure", "value"], format_measure_rows(result.measures) + rows)
    sys.stdout.flush()
