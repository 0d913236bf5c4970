"""One replica and one gateway, set up and run through the command line alone."""

import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil

from joulefed.deployment.ports import reserve_ports
from joulefed.errors import JoulefedError
from load.daemons import run_daemon

HOST = "127.0.0.1"
REPLICA = "cluster/replicas/replica-1/replica.toml"
GATEWAY = "cluster/gateways/farm/shed/gateway.toml"
OPERATOR = "cluster/clients/operator/client.toml"
START_TIMEOUT_S = 120.0


class Pilot(ExitStack):
    """A `python` argument selects the installed release that runs a command."""

    def __init__(self, cluster_options: str, python: str = sys.executable) -> None:
        super().__init__()
        self._python = python
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        port = self.enter_context(reserve_ports(HOST))
        self.coap_port, self.forecast_port, self.spare_port = port + 10, port + 11, port + 12
        self.run_command(f"cluster init cluster --replica {HOST}:{port} {cluster_options}")
        self.run_command(f"cluster bootstrap --config {REPLICA}")

    def enroll_gateway(self, options: str) -> None:
        ports = f"--listen-port {self.coap_port} --forecast-port {self.forecast_port}"
        self.run_command(f"gateway enroll --cluster cluster --farm farm --gateway shed {ports} {options}")

    def write_rows(self, name: str, rows: Iterable[Sequence[object]]) -> None:
        (self.directory / name).write_text("".join(",".join(map(str, row)) + "\n" for row in rows))

    def import_rows(self, command: str, rows: Iterable[Sequence[object]]) -> None:
        self.write_rows("rows.csv", rows)
        self.run_command(f"{command} rows.csv --config {GATEWAY}")

    def run_command(self, command: str, python: str | None = None) -> dict:
        arguments = [python or self._python, "-m", "joulefed", *command.split(), "--json"]
        result = subprocess.run(arguments, cwd=self.directory, capture_output=True, text=True)
        if result.returncode:
            raise JoulefedError(f"`{command}` failed: {result.stderr or result.stdout}")
        return json.loads(result.stdout)

    def start_daemon(self, role: str, config: str, python: str | None = None) -> psutil.Popen:
        """Run `role` until exit, with its log in `role`.log."""
        arguments, log_path = (
            (role, "run", "--config", self.directory / config),
            self.directory / f"{role}.log",
        )
        return self.enter_context(run_daemon(arguments, log_path, python=python or self._python))

    def start_replica(self, python: str | None = None) -> psutil.Popen:
        """Return once it has answered the operator. Until then, a pilot may hold back a new gateway."""
        process = self.start_daemon("coordinator", REPLICA, python)
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while True:
            with suppress(JoulefedError):
                if self.run_command(f"status --config {OPERATOR}", python)["model_version"] is not None:
                    return process
            if process.poll() is not None or time.monotonic() > deadline_s:
                raise JoulefedError(f"the replica did not start: {self.read_log('coordinator')[-1000:]}")

    def wait_for_log_event(self, role: str, event: str) -> None:
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while not self.count_log_events(role, event):
            if time.monotonic() > deadline_s:
                raise JoulefedError(f"the {role} logged no event={event}: {self.read_log(role)[-1000:]}")
            time.sleep(0.2)

    def read_log(self, role: str) -> str:
        return (self.directory / f"{role}.log").read_text()

    def count_log_events(self, role: str, event: str) -> int:
        return self.read_log(role).count(f'"{event}"')
