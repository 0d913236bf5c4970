"""`joulefed plan`: one round's plan from a spreadsheet."""

from pathlib import Path
from typing import Annotated

import typer

from joulefed.cli.fleet_options import GatewaysOption, QuorumOption
from joulefed.cli.output import CsvOption, JsonOption, get_result_stream, print_json, print_notes, print_table
from joulefed.csv_files.writer import SpreadsheetWriter
from joulefed.errors import InputError
from joulefed.simulation.single_plan import Assignment, SinglePlan, plan_round
from joulefed.simulation.world.imported_fleet import import_fleet
from joulefed.simulation.world.scenario_files import load_scenario

SENSORS_HELP = "Columns: sensor_id (or dev_eui), farm_id, energy_j; optionally train_j, distance_m and more."


def run_command(
    sensors: Annotated[Path, typer.Argument(metavar="SENSORS.csv", help=SENSORS_HELP)],
    gateways: GatewaysOption = None,
    quorum: QuorumOption = None,
    scenario: Annotated[
        str, typer.Option(metavar="FILE", help="Supplies the reserve and every missing value.")
    ] = "hulda",
    as_csv: CsvOption = False,
    as_json: JsonOption = False,
) -> None:
    """Plan one round for the sensors in a spreadsheet."""
    if as_csv and as_json:
        raise InputError("--csv and --json exclude each other")
    fleet = import_fleet(load_scenario(scenario), sensors, gateways, quorum)
    print_notes(fleet.notes)
    plan = plan_round(fleet)
    if not plan.is_quorum_reachable:
        print_notes([f"too few sensors can train to reach the quorum of {plan.quorum:,}: lower --quorum"])
    if as_json:
        print_json(plan)
        return
    header = Assignment.__struct_fields__
    columns = {name: [getattr(assignment, name) for assignment in plan.assignments] for name in header}
    for name in ("estimated_j", "budget_j"):
        columns[name] = [round(value, 6) if as_csv else f"{value:.3f}" for value in columns[name]]
    if as_csv:
        SpreadsheetWriter(get_result_stream(), header).write_columns(*columns.values())
    else:
        print_table(header, zip(*columns.values(), strict=True))
        print(f"\n{_describe_plan(plan)}")


def _describe_plan(plan: SinglePlan) -> str:
    reasons = ", ".join(f"{count:,} {reason}" for reason, count in plan.sit_out_counts.items())
    return (
        f"Quorum {plan.quorum:,}. Local: {plan.local_count:,}. Offload: {plan.offload_count:,}. "
        f"Sit out: {reasons or 0}."
    )
