"""Exclusive file locks between processes."""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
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


@contextmanager
def lock_directory(directory: Path, data_directory: Path | None = None) -> Iterator[None]:
    """Wait for an exclusive lock on `directory`. Without support in its file system, continue unlocked.

    Also continue unlocked if it is `data_directory`, which the caller's database locks for each commit.
    """
    with ExitStack() as stack:
        with suppress(OSError):
            if data_directory is None or not directory.samefile(data_directory):
                stack.callback(os.close, descriptor := os.open(directory, os.O_RDONLY))
                fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
