"""Child processes that cannot outlive the supervisor, and the lock on the data directory."""

import asyncio
import contextlib
import ctypes
import fcntl
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from joulefed.errors import InputError, JoulefedError

LOCK_FILE_NAME = "lock"
PR_SET_PDEATHSIG = 1
STOP_TIMEOUT_S = 3.0
_prctl = ctypes.CDLL(None).prctl if sys.platform == "linux" else None


def set_parent_death_signal() -> None:
    """Have Linux kill the calling process when its parent ends. Pass it as `preexec_fn`."""
    if _prctl is not None:
        _prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


@contextlib.contextmanager
def lock_data_directory(directory: Path, timeout_s: float = 5.0) -> Iterator[int]:
    """Hold the exclusive lock on `directory`. A child that inherits the yielded descriptor holds it too."""
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        file = (directory / LOCK_FILE_NAME).open("a")
    except OSError as error:
        raise InputError(f"{directory}: {error.strerror}") from error
    with file:
        deadline_s = time.monotonic() + timeout_s
        while True:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() >= deadline_s:
                    raise JoulefedError(f"{directory} is in use by another process") from None
                time.sleep(0.01)
        yield file.fileno()


def is_data_directory_locked(directory: Path) -> bool:
    if not (directory / LOCK_FILE_NAME).exists():
        return False
    try:
        with lock_data_directory(directory, timeout_s=0):
            return False
    except JoulefedError:
        return True


async def stop_process(process: asyncio.subprocess.Process) -> None:
    """Send SIGTERM, then SIGKILL after `STOP_TIMEOUT_S`, and wait for the exit."""
    # `process.wait` never returns while a pipe has more unread output than its reader buffers.
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
        try:
            await asyncio.wait_for(process.communicate(), STOP_TIMEOUT_S)
        except TimeoutError:
            process.kill()
    await process.communicate()
