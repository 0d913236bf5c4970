"""Child processes that cannot outlive the supervisor."""

import asyncio
import contextlib
import ctypes
import signal
import sys

PR_SET_PDEATHSIG = 1
PR_SET_TIMERSLACK = 29
PR_GET_CHILD_SUBREAPER = 37
STOP_TIMEOUT_S = 3.0
_prctl = ctypes.CDLL(None).prctl if sys.platform == "linux" else None


def set_parent_death_signal() -> None:
    """Have Linux kill the calling process when its parent ends. Pass it as `preexec_fn`."""
    if _prctl is not None:
        _prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def set_timer_slack(slack_s: float) -> None:
    """Let Linux end each sleep of the calling process up to `slack_s` late. The setting survives `exec`."""
    if _prctl is not None:
        _prctl(PR_SET_TIMERSLACK, ctypes.c_ulong(round(slack_s * 1e9)))


def is_child_subreaper() -> bool:
    """Return whether this process adopts its orphaned descendants, as PID 1 does."""
    flag = ctypes.c_int(0)
    if _prctl is not None:
        _prctl(PR_GET_CHILD_SUBREAPER, ctypes.byref(flag))
    return bool(flag.value)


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
