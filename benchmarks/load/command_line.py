"""Options and output that the benchmarks share."""

import argparse
import asyncio
import math
import os
import sys
from collections.abc import Callable, Coroutine, Iterator
from pathlib import Path

from joulefed.cli.output import print_json, print_table
from joulefed.errors import InputError, JoulefedError
from joulefed.runtime.limits import raise_open_file_limit

TOOLS_DIRECTORY = Path(__file__).parents[2] / ".tools" / "bin"  # `make setup` installs etcd there.


def parse_count(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is less than 1")
    return int(text)


def parse_duration(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text} is not a positive number of seconds")
    return float(text)


def parse_fraction(text: str) -> float:
    if not 0 < float(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is not between 0 and 1")
    return float(text)


def report_progress(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def run_benchmark(
    parser: argparse.ArgumentParser, measure: Callable[[argparse.Namespace], Coroutine[None, None, dict]]
) -> None:
    """Parse the command line, and print the result of `measure` as a table or as JSON."""
    parser.add_argument("--json", action="store_true", help="print one JSON object on standard output")
    options = parser.parse_args()
    raise_open_file_limit()
    os.environ["PATH"] += os.pathsep + str(TOOLS_DIRECTORY)
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    try:
        result = asyncio.run(measure(options))
    except JoulefedError as error:
        parser.exit(2 if isinstance(error, InputError) else 1, f"error: {error}\n")
    if options.json:
        print_json(result)
    else:
        print_table(["measure", "value"], _flatten_result("", result))


def _flatten_result(path: str, value: object) -> Iterator[tuple[str, object]]:
    if isinstance(value, dict) or (isinstance(value, list) and value and isinstance(value[0], dict)):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _flatten_result(f"{path}.{key}".lstrip("."), item)
    else:
        yield path, f"{value:.4g}" if isinstance(value, float) else value
