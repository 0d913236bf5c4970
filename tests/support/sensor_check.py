"""`joulefed sensor check` as a user runs it, with a sensor that is power-cycled on request."""

import json
import re
import subprocess
import sys
from contextlib import ExitStack

from joulefed.conformance.scenarios import POWER_CYCLE_PROMPT


class CheckOperator:
    """Follows the check's prompts. `create_sensor` maps the gateways' ports to a LoggedProcess."""

    def __init__(self, stack, create_sensor):
        self.lines = []
        self._stack = stack
        self._create_sensor = create_sensor
        self._ports = {}

    def handle_line(self, line):
        self.lines.append(line)
        if match := re.match(r"Gateway (\S+) listens on coap://127.0.0.1:(\d+)", line):
            self._ports[match[1]] = int(match[2])
        elif line.startswith("Start the sensor"):
            self._sensor = self._stack.enter_context(self._create_sensor(self._ports))
        elif line.strip() == POWER_CYCLE_PROMPT:
            self._sensor.restart()


def run_check(create_sensor, *options, gateway_count=1):
    """Return the results by rule."""
    command = [sys.executable, "-m", "joulefed", "sensor", "check", "--json", *map(str, options)]
    command += ["--port", "0"] * gateway_count
    with ExitStack() as stack:
        check = stack.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        )
        stack.callback(check.kill)
        operator = CheckOperator(stack, create_sensor)
        for line in check.stderr:
            operator.handle_line(line)
        output = check.stdout.read()
        assert output, "".join(operator.lines)
        report = json.loads(output)
        assert check.wait() == min(report["broken_count"], 1)
    return {result["rule"]: result for result in report["rules"]}


def select_rules(results, outcome):
    return {rule: result["violation"] for rule, result in results.items() if result["outcome"] == outcome}
