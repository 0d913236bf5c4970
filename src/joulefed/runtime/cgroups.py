"""The limits of this process's control group, as `docker run --cpus --memory` or a systemd unit sets them."""

import math
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

PROCESS_DIRECTORY = Path("/proc/self")


def read_cpu_quota() -> float:
    """Return the lowest quota of the group and its visible ancestors, in cores; infinity without one."""
    try:
        return min(map(_read_group_quota, _list_group_directories("cpu")), default=math.inf)
    except OSError:
        return math.inf


def read_memory_limit() -> float:
    """Return the same for its memory, in bytes."""
    try:
        return min(map(_read_group_memory, _list_group_directories("memory")), default=math.inf)
    except OSError:
        return math.inf


def _list_group_directories(controller: str) -> Iterator[Path]:
    group_paths: dict[str, Path] = {}  # By controller. That of cgroup v2 has the empty name.
    for line in (PROCESS_DIRECTORY / "cgroup").read_text(errors="replace").splitlines():
        _, controllers, path = line.split(":", 2)
        group_paths |= dict.fromkeys(controllers.split(","), Path(path))
    for line in (PROCESS_DIRECTORY / "mountinfo").read_text(errors="replace").splitlines():
        fields = line.split(" ")
        root, mount_point = fields[3:5]
        file_system, _, options = fields[-3:]
        if file_system == "cgroup2":
            group_path = group_paths.get("")
        elif file_system == "cgroup" and controller in options.split(","):
            group_path = group_paths.get(controller)
        else:
            continue
        # A container without a cgroup namespace mounts its own group, and not the hierarchy's root.
        if group_path is not None and group_path.is_relative_to(root):
            relative_path = group_path.relative_to(root)
            yield from (mount_point / path for path in (relative_path, *relative_path.parents))


def _read_group_quota(directory: Path) -> float:
    for names in (["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"]):
        with suppress(OSError, ValueError):  # Without a quota, cgroup v2 has "max", and v1 has -1.
            quota_us, period_us = " ".join((directory / name).read_text() for name in names).split()
            if int(quota_us) > 0:
                return int(quota_us) / int(period_us)
    return math.inf


def _read_group_memory(directory: Path) -> float:
    for name in ("memory.max", "memory.limit_in_bytes"):
        with suppress(OSError, ValueError):  # Without a limit, cgroup v2 has "max", and v1 a huge number.
            return int((directory / name).read_text())
    return math.inf
