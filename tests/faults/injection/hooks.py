"""Hooks that run inside a replica's Python processes: fsync, clocks, breakpoints and planted bugs."""

import contextlib
import json
import os
import signal
import stat
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from tests.faults.injection.control import (
    CONTROL_SIGNAL,
    COUNTER_LOG_NAME,
    DIRECTORY_VARIABLE,
    SEVERAL_BATCHES,
    SYNC_LOG_NAME,
    Control,
    map_control,
)
from tests.faults.injection.patching import wrap_method
from tests.faults.markers import find_markers

_get_real_time = time.monotonic


def install_hooks() -> None:
    directory = Path(os.environ[DIRECTORY_VARIABLE])
    control = map_control(directory)
    log_descriptor = os.open(directory / SYNC_LOG_NAME, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.fsync = _wrap_fsync(os.fsync, control, log_descriptor)
    os.fdatasync = _wrap_fsync(os.fdatasync, control, log_descriptor)
    _skew_clocks(control)
    if "joulefed.coordinator" in sys.orig_argv:
        from tests.faults.injection.thresholds import defer_checkpoints, install_counters, lower_thresholds

        install_counters(directory / COUNTER_LOG_NAME)
        if control.max_inline_sums_bytes:
            lower_thresholds(control.max_inline_sums_bytes)
        if control.defers_checkpoints:
            defer_checkpoints()
        _install_breakpoint(control)
        _record_ownership(control)
        _handle_control_signal(control)
    elif control.snapshots_early:
        _snapshot_etcd_early()
    if control.planted_bug:
        from tests.faults.injection.planted_bugs import PLANTED_BUGS

        PLANTED_BUGS[control.planted_bug.decode()]()


def _wrap_fsync(fsync: Callable[[int], None], control: Control, log_descriptor: int) -> Callable[[int], None]:
    """Return an fsync that can be slow or fail, and logs what each successful call made durable."""

    def run_fsync(file) -> None:
        descriptor = file if isinstance(file, int) else file.fileno()
        path, status = Path(f"/proc/self/fd/{descriptor}"), os.fstat(descriptor)
        if stat.S_ISDIR(status.st_mode):
            entry = {"names": os.listdir(path)}  # noqa: PTH208
        else:
            markers = [marker.hex() for marker in find_markers(path.read_bytes())]
            entry = {"size": status.st_size, "markers": markers}
        time.sleep(control.fsync_delay_s)
        if error_number := control.fsync_errno:
            raise OSError(error_number, os.strerror(error_number))
        fsync(descriptor)
        line = json.dumps({"inode": status.st_ino, "time_s": _get_real_time(), **entry})
        os.write(log_descriptor, f"{line}\n".encode())

    return run_fsync


def _skew_clocks(control: Control) -> None:
    get_real_wall_time = time.time
    lock = threading.RLock()
    previous_s = skewed_s = _get_real_time()

    def get_monotonic_time() -> float:
        nonlocal previous_s, skewed_s
        with lock:
            now_s = _get_real_time()
            skewed_s += (now_s - previous_s) * (1 + control.monotonic_drift)
            previous_s = now_s
            return skewed_s + control.monotonic_offset_s

    time.monotonic = get_monotonic_time
    time.time = lambda: get_real_wall_time() + control.wall_clock_offset_s


def _snapshot_etcd_early() -> None:
    """A leader with a snapshot overwrites a follower's log. By default, the first takes longer than a run."""
    from joulefed.supervisor.etcd import member

    @wrap_method(member)
    def build_member_command(original, *arguments, **options):
        return [*original(*arguments, **options), "--snapshot-count=50"]


def _record_ownership(control: Control) -> None:
    import asyncio

    from joulefed.coordinator.log.writer import LogWriter

    @wrap_method(LogWriter)
    def __init__(original, writer, *arguments):  # noqa: N807
        original(writer, *arguments)
        control.committed_at_s[writer.partition.index] = _get_real_time()

    @wrap_method(LogWriter)
    async def commit_segment(original, writer, *arguments):
        while control.is_partition_blocked[writer.partition.index]:
            await asyncio.sleep(0.005)
        await original(writer, *arguments)
        control.committed_at_s[writer.partition.index] = _get_real_time()


def _handle_control_signal(control: Control) -> None:
    from joulefed.coordinator.state import rounds

    default_lead_s = rounds.ANNOUNCEMENT_LEAD_S

    def apply_control(*_: object) -> None:
        rounds.ANNOUNCEMENT_LEAD_S = control.announcement_lead_s or default_lead_s
        _block_loop(control)

    signal.signal(CONTROL_SIGNAL, apply_control)


def _block_loop(control: Control) -> None:
    """Block in a timer, so that sockets are read before later timers fire. A pause reverses that."""
    import asyncio

    def sleep_while_blocked() -> None:
        while control.is_loop_blocked:
            time.sleep(0.005)

    with contextlib.suppress(RuntimeError):  # The process is still starting.
        loop = asyncio.get_running_loop()
        loop.call_soon_threadsafe(loop.call_later, 0.002, sleep_while_blocked)


def _install_breakpoint(control: Control) -> None:
    import asyncio

    from joulefed.storage.replication import ReplicatedBlobStore

    @wrap_method(ReplicatedBlobStore)
    async def write_to_majority(original, store, kind, round_id, data, *arguments, **options):
        reference = await original(store, kind, round_id, data, *arguments, **options)
        while (name := control.breakpoint.decode()) == kind or (
            name == SEVERAL_BATCHES and len(find_markers(data)) >= 3
        ):
            control.is_at_breakpoint = True
            await asyncio.sleep(0.005)
        return reference
