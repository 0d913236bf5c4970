"""`joulefed sensor check`."""

import logging
from collections import Counter
from typing import Annotated

import structlog
import typer

from joulefed.cli.output import JsonOption, print_json, print_progress, print_table
from joulefed.conformance.rules import Outcome
from joulefed.conformance.runner import check_sensor
from joulefed.conformance.scenarios import SCENARIOS
from joulefed.errors import InputError
from joulefed.protocol.membership import MAX_PORT

DEFAULT_PORT = 5683
MAX_GATEWAY_COUNT = 2
MAX_TIMEOUT_S = 86400
MAX_TIME_SCALE = 1000


def run_command(
    host: Annotated[
        str, typer.Option(help="The address of the interface that faces the sensor.")
    ] = "127.0.0.1",
    ports: Annotated[
        list[int] | None,
        typer.Option(
            "--port",
            min=0,
            max=MAX_PORT,
            help="The UDP port of check-1; a second is that of check-2. Default: 5683.",
        ),
    ] = None,
    scenarios: Annotated[
        list[str] | None,
        typer.Option(
            "--scenario", metavar="NAME", help=f"Run only this one. Repeatable: {', '.join(SCENARIOS)}."
        ),
    ] = None,
    timeout_s: Annotated[float, typer.Option(help="Real seconds to wait for each request.")] = 180.0,
    time_scale: Annotated[float, typer.Option(help="The sensor's seconds per real second.")] = 1.0,
    as_json: JsonOption = False,
) -> None:
    """Act as a faulty gateway, and name each rule that a sensor's firmware breaks. Exits 1 on any."""
    ports = ports or [DEFAULT_PORT]
    if len(ports) > MAX_GATEWAY_COUNT:
        raise InputError(f"--port is given {len(ports)} times, expected at most {MAX_GATEWAY_COUNT}")
    if unknown_names := set(scenarios or ()) - set(SCENARIOS):
        raise InputError(f"--scenario {min(unknown_names)!r} is not one of {', '.join(SCENARIOS)}")
    if not 0 < timeout_s <= MAX_TIMEOUT_S:
        raise InputError(f"--timeout-s {timeout_s:g} must be above 0 and at most {MAX_TIMEOUT_S}")
    if not 1 <= time_scale <= MAX_TIME_SCALE:
        raise InputError(f"--time-scale {time_scale:g} must be from 1 to {MAX_TIME_SCALE}")
    # The gateway's code warns of each wrong key, which the scenarios provoke.
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.ERROR))
    results = check_sensor(host, ports, scenarios or list(SCENARIOS), time_scale, timeout_s, print_progress)
    counts = Counter(result.outcome for result in results)
    if as_json:
        print_json({"broken_count": counts[Outcome.BROKEN], "rules": results})
    else:
        rows = []
        for result in results:
            rows.append((result.rule, result.outcome.value, result.description))
            if result.violation is not None:
                rows.append(("", "", f"seen: {result.violation}"))
        print_table(("rule", "outcome", "description"), rows)
        print(", ".join(f"{counts[outcome]} {outcome}" for outcome in Outcome))
    if counts[Outcome.BROKEN]:
        raise typer.Exit(1)
