"""The examples of clients/c: building them, running them, and reading what they print."""

import fcntl
import functools
import os
import shutil
import subprocess
import sys
from pathlib import Path

CLIENT_DIRECTORY = Path(__file__).parents[2] / "clients/c"
BUILD_DIRECTORY = CLIENT_DIRECTORY / "build"
COMMANDS = {
    "linux": [BUILD_DIRECTORY / "linux/sensor"],
    "cortex-m4": [sys.executable, CLIENT_DIRECTORY / "examples/cortex-m4/run_qemu.py"],
}
PROGRAMS = {"linux": ("cmake", "cc"), "cortex-m4": ("cmake", "arm-none-eabi-gcc", "qemu-system-arm")}


def is_target_skipped(target):
    return not os.environ.get("CI") and not all(map(shutil.which, PROGRAMS[target]))


@functools.cache
def build_example(target):
    BUILD_DIRECTORY.mkdir(exist_ok=True)
    with (BUILD_DIRECTORY / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        subprocess.run(
            ["make", "--silent", "-C", CLIENT_DIRECTORY, target], stdout=sys.stderr.fileno(), check=True
        )


class SensorProcess:
    """A context manager for a process that runs in `directory`, and prints to a file there."""

    def __init__(self, directory, name, command):
        self.log_path = directory / f"{name}.log"
        self._directory = directory
        self._command = command

    def __enter__(self):
        with self.log_path.open("ab") as log:
            self._process = subprocess.Popen(self._command, cwd=self._directory, stdout=log, stderr=log)
        return self

    def __exit__(self, *_):
        self._process.terminate()
        self._process.wait()

    def restart(self):
        self.__exit__()
        self.__enter__()

    def read_events(self):
        """Return each complete line of an example's log as its first word and its NAME=NUMBER fields."""
        lines = [line.split() for line in self.log_path.read_text().split("\n")[:-1]]
        return [
            (name, {key: int(value, 0) for key, _, value in (field.partition("=") for field in fields)})
            for name, *fields in lines
            if fields and all("=" in field for field in fields)
        ]


def create_c_sensor(directory, command, sensor_id, secret, ports, **options):
    """`ports` maps gateway ids to loopback ports."""
    (directory / f"{sensor_id}.key").write_bytes(secret)
    arguments = [f"id={sensor_id}", f"secret_file={sensor_id}.key", f"state_file={sensor_id}.state"]
    arguments += [f"gateway={gateway_id}@127.0.0.1:{port}" for gateway_id, port in ports.items()]
    arguments += [f"{name}={value}" for name, value in options.items()]
    return SensorProcess(directory, sensor_id, [*command, *arguments])
