"""Resource limits of a process."""

import ctypes
import math
import os
import resource
import time

import structlog

from joulefed.runtime.cgroups import read_cpu_quota

MAX_OPEN_FILE_COUNT = 2**20
MAX_RESERVED_FILE_COUNT = 256
REFUSAL_LOG_INTERVAL_S = 60.0
_M_ARENA_MAX = -8  # From glibc's malloc.h.


def raise_open_file_limit() -> int:
    """Raise the soft limit, which is often 1,024, to the hard limit, and return it."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = MAX_OPEN_FILE_COUNT if hard_limit == resource.RLIM_INFINITY else hard_limit
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))
    return soft_limit


class DescriptorGuard:
    """Refuses new connections shortly before the limit on open files, so that the process can still store."""

    def __init__(self) -> None:
        self._refused_count = 0
        self._logged_at_s = -math.inf

    def admit_descriptor(self, descriptor: int) -> bool:
        """A new descriptor is the lowest free one, so its number is a lower bound on the open files."""
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        if descriptor < limit - min(MAX_RESERVED_FILE_COUNT, limit // 8):
            return True
        self.record_refusal()
        return False

    def record_refusal(self) -> None:
        self._refused_count += 1
        if time.monotonic() >= self._logged_at_s + REFUSAL_LOG_INTERVAL_S:
            self._logged_at_s = time.monotonic()
            structlog.get_logger().error(
                "open_file_limit_reached",
                limit=resource.getrlimit(resource.RLIMIT_NOFILE)[0],
                refused_connection_count=self._refused_count,
                fix="raise LimitNOFILE in the unit, or pass `--ulimit nofile=65536` to the container",
            )


descriptor_guard = DescriptorGuard()  # The limit applies to the whole process.


def apply_daemon_limits() -> None:
    """Raise the limit on open files, which child processes inherit, and log the limits."""
    structlog.get_logger().info("limits", open_file_limit=raise_open_file_limit(), core_count=count_cores())


def limit_malloc_arenas() -> None:
    """Make threads share one heap. With glibc each would otherwise retain the peak of its own allocations."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)


def trim_heap() -> None:
    """Return the heap's free pages to the kernel. Only glibc can."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


def count_cores() -> int:
    """Return the number of cores that this process may use, by its affinity and its control group's quota."""
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return math.ceil(min(core_count, read_cpu_quota()))
