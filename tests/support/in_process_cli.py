"""Running one command in this process, also in a thread beside other commands and a logging event loop."""

import io
import json
import sys
import threading
from contextlib import contextmanager
from contextvars import ContextVar

import typer.main

from joulefed.cli.main import build_app

_command_output = ContextVar("command_output", default=None)
_stdout_lock = threading.Lock()


class _RoutedStdout:
    """Replaces `sys.stdout` while any command runs. It writes to the output of the caller's command."""

    def __init__(self, original):
        self.original = original
        self.command_count = 0

    def __getattr__(self, name):
        return getattr(_command_output.get() or self.original, name)


@contextmanager
def _capture_output():
    """Yield the bytes that this context prints. `redirect_stdout` would also take those of other threads."""
    buffer = io.BytesIO()
    stream = io.TextIOWrapper(buffer, encoding="utf-8", write_through=True)
    with _stdout_lock:
        if not isinstance(sys.stdout, _RoutedStdout):
            sys.stdout = _RoutedStdout(sys.stdout)
        routed = sys.stdout
        routed.command_count += 1
    token = _command_output.set(stream)
    try:
        yield buffer
    finally:
        _command_output.reset(token)
        stream.detach()
        with _stdout_lock:
            routed.command_count -= 1
            if not routed.command_count and sys.stdout is routed:
                sys.stdout = routed.original


def run_in_process(*arguments):
    """Return the command's standard output. An InputError propagates."""
    arguments = [str(argument) for argument in arguments]
    command = typer.main.get_command(build_app(arguments))
    with _capture_output() as buffer:
        try:
            command.main(arguments, prog_name="joulefed")
        except SystemExit as exit_request:
            exit_code = exit_request.code
    output = buffer.getvalue().decode().replace("\r\n", "\n")
    assert not exit_code, output
    return output


def run_for_json(*arguments):
    return json.loads(run_in_process(*arguments, "--json"))
