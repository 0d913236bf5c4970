"""Resource limits of a process."""

import ctypes
import os
import resource

MAX_OPEN_FILE_COUNT = 2**20
_M_ARENA_MAX = -8  # From glibc's malloc.h.


def raise_open_file_limit() -> None:
    """Raise the soft limit, which is often 1,024, to the hard limit. Each connection needs a descriptor."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = MAX_OPEN_FILE_COUNT if hard_limit == resource.RLIM_INFINITY else hard_limit
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


def limit_malloc_arenas() -> None:
    """Make threads share one heap. With glibc each would otherwise retain the peak of its own allocations."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)


def trim_heap() -> None:
    """Return the heap's free pages to the kernel. Only glibc can."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


def count_cores() -> int:
    """Return the number of cores that this process may run on."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
