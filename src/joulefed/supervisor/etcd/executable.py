"""Finding etcd and checking its version."""

import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from joulefed.errors import InputError

# 3.4 introduced learners. The start gate parses etcd's log, so a newer series needs a check first.
MIN_VERSION = (3, 4)
MAX_VERSION = (3, 7)


@dataclass(frozen=True)
class EtcdExecutable:
    path: Path
    version: tuple[int, ...]


def find_etcd(configured_path: Path | None = None) -> EtcdExecutable:
    """Return `configured_path`, or else etcd on PATH. Raise InputError if it is absent or unsupported."""
    path = configured_path or shutil.which("etcd")
    if path is None:
        raise InputError(
            "etcd is not on PATH: install Debian's etcd-server or conda-forge's etcd, or set etcd_executable"
        )
    try:
        output = subprocess.run([path, "--version"], capture_output=True, text=True, timeout=60).stdout
    except (OSError, subprocess.TimeoutExpired) as error:
        raise InputError(f"cannot run etcd_executable={path}: {error}") from error
    match = re.search(r"etcd Version: (\d+\.\d+\.\d+)", output)
    if match is None:
        raise InputError(f"`{path} --version` printed no etcd version")
    version = parse_version(match[1])
    if not MIN_VERSION <= version[:2] <= MAX_VERSION:
        supported = f"{format_version(MIN_VERSION)} to {format_version(MAX_VERSION)}"
        raise InputError(f"{path} is etcd {match[1]}; the supported versions are {supported}")
    if (3, 5, 0) <= version < (3, 5, 6):
        raise InputError(f"{path} is etcd {match[1]}, which a crash can corrupt: use 3.5.6 or later")
    return EtcdExecutable(Path(path).absolute(), version)


def parse_version(text: str) -> tuple[int, ...]:
    return tuple(map(int, re.findall(r"\d+", text)[:3]))


def format_version(version: tuple[int, ...]) -> str:
    return ".".join(map(str, version))
