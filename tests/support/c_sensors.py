"""The examples of clients/c: building them, running them, and reading what they print."""

import fcntl
import functools
import os
import re
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path

import psutil

CLIENT_DIRECTORY = Path(__file__).parents[2] / "clients/c"
BUILD_DIRECTORY = CLIENT_DIRECTORY / "build"
COMMANDS = {
    "linux": [BUILD_DIRECTORY / "linux/sensor"],
    "cortex-m4": [sys.executable, CLIENT_DIRECTORY / "examples/cortex-m4/run_qemu.py"],
}
HAS_SYSTEM_MBEDTLS = Path("/usr/include/mbedtls/ccm.h").exists()  # Otherwise dpkg-source unpacks its source.
PROGRAMS = {
    "linux": ("cmake", "cc") if HAS_SYSTEM_MBEDTLS else ("cmake", "cc", "dpkg-source"),
    "cortex-m4": ("cmake", "cc", "dpkg-source", "arm-none-eabi-gcc", "qemu-system-arm"),
}

# The first pattern that matches a section's name and file gives its part.
PART_PATTERNS = {
    "cryptography": "mbedcrypto|crypto_mbedtls|crypto_arena",
    "slice": r"\.bss\.slice_buffer",
    "library": r"libjoulefed_sensor|\.bss\.(sensor|frame) ",
    "zcbor": "libjoulefed_payloads",
    "example": "sensor.dir",
    "C runtime": "",
}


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


class LoggedProcess:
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
        """Kill the process, as a power cut does, and start it again."""
        for child in psutil.Process(self._process.pid).children(recursive=True):
            child.kill()
        self._process.kill()
        self._process.wait()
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
    return LoggedProcess(directory, sensor_id, [*command, *arguments])


def measure_footprint(stack_bytes):
    """Return the Cortex-M4 example's bytes of flash and of RAM, each by part, from its linker map.

    The part "linker" is padding, less merged strings. RAM has `stack_bytes`, not the reserved stack.
    """
    directory = BUILD_DIRECTORY / "cortex-m4"
    listing = subprocess.check_output(["arm-none-eabi-size", "-A", directory / "sensor"], text=True)
    sizes = {name: int(size) for name, size in re.findall(r"^(\.\S+) +(\d+)", listing, re.MULTILINE)}
    totals = subprocess.check_output(["arm-none-eabi-size", directory / "sensor"], text=True).splitlines()[1]
    text_bytes, data_bytes, bss_bytes = map(int, totals.split()[:3])
    linked = (directory / "sensor.map").read_text().partition("Linker script and memory map")[2]
    flash, ram = Counter(), Counter(stack=stack_bytes)
    for section, size, path in re.findall(r"^ (\.\S+)\s+0x\w+ +(0x\w+) (\S+)$", linked, re.MULTILINE):
        part = next(
            name for name, pattern in PART_PATTERNS.items() if re.search(pattern, f"{section} {path}")
        )
        if section.startswith((".text", ".rodata", ".data")):
            flash[part] += int(size, 16)
        if section.startswith((".data", ".bss")):
            ram[part] += int(size, 16)
    flash["linker"] = text_bytes + data_bytes - flash.total()
    ram["linker"] = data_bytes + bss_bytes - sizes[".stack"] + stack_bytes - ram.total()
    return flash, ram
