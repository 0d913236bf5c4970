"""Exclusive file locks between processes."""

import fcntl
import time
from typing import IO


def acquire_file_lock(file: IO[str] | int, timeout_s: float, poll_interval_s: float) -> None:
    """Lock `file` until it is closed, or raise BlockingIOError after `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    while True:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return
        except BlockingIOError:
            if time.monotonic() >= deadline_s:
                raise
            time.sleep(poll_interval_s)
