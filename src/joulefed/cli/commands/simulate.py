"""`joulefed simulate`: the planner against the world model, in virtual time."""

import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import asdict, astuple
from rich.console import Console
from rich.progress import Progress

from joulefed.cli.fleet_options import GatewaysOption, QuorumOption, ScenarioArgument, open_output_file
from joulefed.cli.output import JsonOption, print_json, print_notes, print_table
from joulefed.errors import InputError, JoulefedError
from joulefed.protocol.outcomes import PolicyName
from joulefed.simulation.experiment import (
    MIN_PUBLISHED_PERCENT,
    RoundObserver,
    Run,
    compare_policies,
    find_largest_quorum,
    replace_quorum,
    run_policy,
)
from joulefed.simulation.reporting import report
from joulefed.simulation.reporting.advice import Advice, AdviceRecorder
from joulefed.simulation.reporting.bounds import compute_bounds
from joulefed.simulation.reporting.trace import TraceWriter
from joulefed.simulation.world.imported_fleet import import_fleet
from joulefed.simulation.world.model import World
from joulefed.simulation.world.scenario_files import load_scenario, override_scenario

MAX_PRINTED_ADVICE_ROWS = 30


def run_command(
    scenario_name: ScenarioArgument = "hulda",
    policy: Annotated[PolicyName | None, typer.Option(help="Default: incremental.")] = None,
    rounds: Annotated[int | None, typer.Option(help="Overrides round_count.")] = None,
    seed: Annotated[int | None, typer.Option(help="Overrides seed.")] = None,
    quorum: QuorumOption = None,
    find_quorum: Annotated[
        bool, typer.Option("--find-quorum", help="Use the largest quorum that publishes in 99% of rounds.")
    ] = False,
    train: Annotated[bool, typer.Option("--train", help="Train the model and report held-out loss.")] = False,
    compare: Annotated[bool, typer.Option("--compare", help="Run every policy in the same world.")] = False,
    trace: Annotated[Path | None, typer.Option(metavar="FILE", help="Write one CSV row per job.")] = None,
    report_path: Annotated[
        Path | None,
        typer.Option("--report", metavar="FILE", help="Write an HTML page, or only its figure for .svg."),
    ] = None,
    sensors: Annotated[
        Path | None, typer.Option(metavar="CSV", help="Use these sensors, as in `plan`, and give advice.")
    ] = None,
    gateways: GatewaysOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run the planner against a simulated fleet, in virtual time."""
    if compare and (policy or trace):
        raise InputError("--compare runs every policy, so it excludes --policy and --trace")
    if find_quorum and (compare or quorum is not None):
        raise InputError("--find-quorum excludes --compare and --quorum")
    if gateways and not sensors:
        raise InputError("--gateways requires --sensors")
    scenario = load_scenario(scenario_name, seed=seed, round_count=rounds)
    if sensors:
        fleet = import_fleet(scenario, sensors, gateways, 1 if find_quorum else quorum)
        print_notes(fleet.notes)
        world = fleet.world
    else:
        world = World(override_scenario(scenario, quorum=quorum))
    if find_quorum:
        quorum = _search_quorum(world, policy or PolicyName.INCREMENTAL)
        world = replace_quorum(world, quorum)
    advisor = AdviceRecorder(world) if sensors and not compare else None
    observers: list[RoundObserver] = [advisor.add_round] if advisor else []
    inputs = (Path(scenario_name), sensors, gateways)
    with ExitStack() as stack:
        if trace:
            observers.append(
                TraceWriter(world, stack.enter_context(open_output_file(trace, inputs))).add_round
            )
        report_file = stack.enter_context(open_output_file(report_path, inputs)) if report_path else None
        print(f"{sensors or scenario_name}: {report.describe_world(world)}", file=sys.stderr)
        runs = _run_with_progress(world, policy, train, compare, observers)
        bounds = compute_bounds(world)
        if report_path and report_file:
            is_figure = report_path.suffix.lower() == ".svg"
            name = (sensors or Path(scenario_name)).stem
            report_file.write(
                report.render_figure(runs) if is_figure else report.render_page(name, world, runs, bounds)
            )
    advice = advisor.compute_advice() if advisor else None
    if as_json:
        results = {run.policy.value: _format_run(run) for run in runs}
        body = {"policies": results} if compare else results[runs[0].policy]
        search = {"largest_quorum": quorum} if find_quorum else {}
        print_json(
            {**body, **search, "seed": scenario.seed, **asdict(bounds), **(asdict(advice) if advice else {})}
        )
        return
    print_table(*report.format_table(runs))
    print(f"\n{report.describe_bounds(bounds)}")
    if find_quorum:
        print(f"\nThe largest quorum that publishes in {MIN_PUBLISHED_PERCENT}% of rounds is {quorum:,}.")
    if advice:
        _print_advice(advice)


def _search_quorum(world: World, policy: PolicyName) -> int:
    def print_trial(quorum: int, is_sustained: bool) -> None:
        print(f"quorum {quorum:,}: {'sustained' if is_sustained else 'too high'}", file=sys.stderr)

    if quorum := find_largest_quorum(world, policy, print_trial):
        return quorum
    raise JoulefedError(f"not even quorum=1 publishes in {MIN_PUBLISHED_PERCENT}% of rounds")


def _run_with_progress(
    world: World, policy: PolicyName | None, train: bool, compare: bool, observers: list[RoundObserver]
) -> list[Run]:
    with Progress(console=Console(stderr=True), transient=True, disable=not sys.stderr.isatty()) as progress:
        if compare:
            return list(
                progress.track(compare_policies(world, train=train), len(PolicyName), description="policies")
            )
        task = progress.add_task("rounds", total=world.scenario.round_count)
        observers = [*observers, lambda _: progress.advance(task)]
        return [run_policy(world, policy or PolicyName.INCREMENTAL, train=train, observers=observers)]


def _format_run(run: Run) -> dict[str, object]:
    losses = (
        {"initial_loss": run.losses[0], "final_loss": run.losses[-1], "losses": run.losses}
        if run.losses
        else {}
    )
    return {"policy": run.policy, **asdict(run.measures), **losses}


def _print_advice(advice: Advice) -> None:
    for title, entries in (
        ("Farms that need another gateway", advice.farms_needing_gateway),
        ("Sensors that can never train", advice.untrainable_sensors),
    ):
        print(f"\n{title}: {len(entries):,}")
        if entries:
            print_table(
                entries[0].__struct_fields__, [astuple(entry) for entry in entries[:MAX_PRINTED_ADVICE_ROWS]]
            )
        if len(entries) > MAX_PRINTED_ADVICE_ROWS:
            print(f"and {len(entries) - MAX_PRINTED_ADVICE_ROWS:,} more, which --json lists")
