"""The benchmarks of one gateway publish rounds at a small size. No figure of theirs is checked."""

import json
import subprocess
import sys

import pytest

from tests.support.guide_shell import REPOSITORY


@pytest.mark.parametrize(
    "command",
    [
        "gateway_load.py --sensors 8 --rounds 2 --period 6 --replicas 1",
        "mqtt_gateway.py --sensors 8 --days 20 --rounds 2 --period 5",
    ],
)
def test_benchmark_publishes_a_round(command):
    arguments = [sys.executable, *command.split(), "--json"]
    result = json.loads(subprocess.check_output(arguments, cwd=REPOSITORY / "benchmarks"))
    assert result["published_count"] > 0
    assert result["violation_count"] == 0
