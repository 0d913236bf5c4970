"""Options and output files that `plan`, `simulate` and `demo` share."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, TextIO

import typer

from joulefed.errors import InputError
from joulefed.runtime.output_files import stage_output_file
from joulefed.simulation.world.scenario_files import list_built_in_scenarios

ScenarioArgument = Annotated[
    str,
    typer.Argument(
        metavar="[SCENARIO]", help=f"A TOML file, or one of: {', '.join(list_built_in_scenarios())}."
    ),
]
GatewaysOption = Annotated[
    Path | None,
    typer.Option(
        metavar="CSV", help="Columns: gateway_id, farm_id; optionally capacity, core_count, job_cpu_s."
    ),
]
QuorumOption = Annotated[
    int | None, typer.Option(help="Updates per round. Default: the scenario's, or a quarter of the sensors.")
]


@contextmanager
def open_output_file(path: Path, input_paths: Iterable[Path | None]) -> Iterator[TextIO]:
    """Yield a file that replaces `path` if the block succeeds. `path` must not be in `input_paths`."""
    if any(other and other.resolve() == path.resolve() for other in input_paths):
        raise InputError(f"{path}: the output file is also an input file")
    with stage_output_file(path) as staged_path, staged_path.open("w", encoding="utf-8", newline="") as file:
        yield file
