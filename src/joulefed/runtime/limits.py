"""Resource limits of a process."""

import resource

MAX_OPEN_FILE_COUNT = 2**20


def raise_open_file_limit() -> None:
    """Raise the soft limit, which is often 1,024, to the hard limit. Each connection needs a descriptor."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = MAX_OPEN_FILE_COUNT if hard_limit == resource.RLIM_INFINITY else hard_limit
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))
