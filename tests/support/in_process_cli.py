"""Running one command in this process."""

import json
import sys

from typer.testing import CliRunner

from joulefed.cli.main import build_app


def run_in_process(*arguments):
    """Return the command's standard output. An InputError propagates."""
    arguments = [str(argument) for argument in arguments]
    result = CliRunner().invoke(build_app(arguments), arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    sys.stderr.write(result.stderr)
    return result.stdout


def run_for_json(*arguments):
    return json.loads(run_in_process(*arguments, "--json"))
