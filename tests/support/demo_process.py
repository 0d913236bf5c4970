"""`joulefed demo` as a child process, and the discovery of everything that it starts."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

import psutil

REPOSITORY_ROOT = Path(__file__).parents[2]
DIRECTORY_VARIABLE = "JOULEFED_TEST_DIRECTORY"  # Every descendant inherits it, also after its parent dies.
TIMEOUT_S = 240.0


class DemoProcess:
    def __init__(
        self, directory: Path, scenario: str, *options: str, module: str = "joulefed", **environment: str
    ) -> None:
        self.directory = directory
        self.data_directory = directory / "data"
        scenario_path = directory / "scenario.toml"
        scenario_path.write_text(scenario)
        arguments = ["demo", scenario_path, "--json", "--data-dir", self.data_directory, *options]
        with (directory / "stdout").open("w") as stdout, (directory / "stderr").open("w") as stderr:
            self.process = subprocess.Popen(
                [sys.executable, "-m", module, *arguments],
                cwd=REPOSITORY_ROOT,
                env={**os.environ, DIRECTORY_VARIABLE: str(directory), **environment},
                stdout=stdout,
                stderr=stderr,
                start_new_session=True,
            )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.list_live_processes():
            with suppress(psutil.NoSuchProcess):
                process.kill()
        self.process.wait()

    def read_stderr(self) -> str:
        return (self.directory / "stderr").read_text()

    def read_process_list(self) -> list[dict[str, Any]]:
        return json.loads((self.data_directory / "processes.json").read_text())

    def get_pid(self, name: str) -> int:
        return next(entry["pid"] for entry in self.read_process_list() if entry["name"] == name)

    def list_live_processes(self) -> list[psutil.Process]:
        return [
            process
            for process in psutil.process_iter(["environ"])
            if (process.info["environ"] or {}).get(DIRECTORY_VARIABLE) == str(self.directory)
        ]

    def wait_until(self, condition: Callable[[], object], may_exit: bool = False) -> None:
        deadline_s = time.monotonic() + TIMEOUT_S
        while True:
            is_running = self.process.poll() is None
            if condition():
                return
            assert (is_running or may_exit) and time.monotonic() < deadline_s, self.read_stderr()
            time.sleep(0.1)

    def wait_for_output(self, text: str) -> None:
        self.wait_until(lambda: text in self.read_stderr())

    def wait_for_result(self) -> dict[str, Any]:
        path = self.directory / "stdout"
        self.wait_until(lambda: path.read_text().endswith("\n"))
        return json.loads(path.read_text())

    def run_command(self, *arguments: str | Path) -> dict[str, Any]:
        """Run an operator's command against the demo's cluster, and return its JSON."""
        options = ["--config", self.data_directory / "client.toml", "--json"]
        command = [sys.executable, "-m", "joulefed", *arguments, *options]
        # Linux divides the CPU among sessions first. In pytest's, the command would compete with all workers.
        return json.loads(subprocess.check_output(command, start_new_session=True))
