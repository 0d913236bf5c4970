"""Options and output formats that the commands share."""

import os
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated, TextIO

import msgspec
import typer

_reserved_stream: TextIO | None = None


def _reserve_stdout(context: typer.Context, is_requested: bool) -> bool:
    """Send all other output to standard error: that of logs, trainers, C libraries and child processes."""
    global _reserved_stream
    if is_requested and _reserved_stream is None and sys.stdout and sys.stdout is sys.__stdout__:
        duplicate = os.fdopen(os.dup(1), "w", encoding="utf-8", errors="backslashreplace")
        _reserved_stream = context.with_resource(duplicate)
        os.dup2(2, 1)
    return is_requested


def get_result_stream() -> TextIO:
    """Return the stream for the result of `--json` or `--csv`."""
    return _reserved_stream or sys.stdout


JsonOption = Annotated[
    bool, typer.Option("--json", callback=_reserve_stdout, help="Print one JSON object on standard output.")
]
CsvOption = Annotated[
    bool, typer.Option("--csv", callback=_reserve_stdout, help="Print CSV on standard output.")
]
ConfigOption = Annotated[Path, typer.Option("--config", metavar="FILE", help="TOML configuration file.")]


def print_json(value: object) -> None:
    """Print `value`, which may contain structs and paths, as one line of JSON."""
    print(msgspec.json.encode(value, enc_hook=_encode_path).decode(), file=get_result_stream(), flush=True)


def print_outcome(value: object, as_json: bool, message: str) -> None:
    if as_json:
        print_json(value)
    else:
        print(message)


def _encode_path(value: object) -> str:
    if not isinstance(value, Path):
        raise NotImplementedError(f"cannot encode {type(value).__name__} as JSON")
    return str(value).encode(errors="backslashreplace").decode()  # As in the text output.


def print_progress(line: str) -> None:
    print(_format_cell(line), file=sys.stderr)


def print_notes(notes: Iterable[str]) -> None:
    sys.stderr.writelines(f"note: {note}\n" for note in notes)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. Control characters in a cell are escaped, and None is shown as a dash."""
    lines = [list(header), *([_format_cell(cell) for cell in row] for row in rows)]
    template = "  ".join(f"{{:<{max(map(len, column))}}}" for column in zip(*lines, strict=True))
    sys.stdout.writelines(template.format(*line).rstrip() + "\n" for line in lines)


def _format_cell(cell: object) -> str:
    text = "-" if cell is None else str(cell)
    return text if text.isprintable() else repr(text)
