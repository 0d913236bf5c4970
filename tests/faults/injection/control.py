"""The shared memory through which the harness controls the hooks in one replica's Python processes."""

import ctypes
import mmap
import os
import signal
from pathlib import Path

DIRECTORY_VARIABLE = "JOULEFED_FAULT_DIRECTORY"
CONTROL_SIGNAL = signal.SIGWINCH  # Processes without the hook ignore it.
SEVERAL_BATCHES = "several_batches"  # As a breakpoint: a segment with at least three batches.
SYNC_LOG_NAME = "syncs.jsonl"
COUNTER_LOG_NAME = "counters.log"
REPOSITORY_DIRECTORY = Path(__file__).absolute().parents[3]
_STARTUP_DIRECTORY = Path(__file__).absolute().with_name("startup")


class Control(ctypes.Structure):
    _fields_ = (
        ("fsync_errno", ctypes.c_int),  # 0: fsync succeeds.
        ("fsync_delay_s", ctypes.c_double),
        ("wall_clock_offset_s", ctypes.c_double),
        ("monotonic_offset_s", ctypes.c_double),  # Never decreases while a process runs.
        ("monotonic_drift", ctypes.c_double),  # The clock's rate minus 1.
        ("breakpoint", ctypes.c_char * 16),  # A worker waits after writing a blob of this kind to a majority.
        ("is_at_breakpoint", ctypes.c_bool),
        ("is_loop_blocked", ctypes.c_bool),  # Read by a worker's main thread on `CONTROL_SIGNAL`.
        ("is_partition_blocked", ctypes.c_bool * 16),  # Its commits wait.
        (
            "committed_at_s",
            ctypes.c_double * 16,
        ),  # By partition: the real time of the last commit or takeover.
        ("snapshots_early", ctypes.c_bool),  # Read when the supervisor starts.
        ("announcement_lead_s", ctypes.c_double),  # 0: the product's. Read on `CONTROL_SIGNAL`.
        ("planted_bug", ctypes.c_char * 64),
        ("max_inline_sums_bytes", ctypes.c_int),  # 0: the product's thresholds apply.
        ("defers_checkpoints", ctypes.c_bool),
    )


def map_control(directory: Path) -> Control:
    with (directory / "control").open("a+b") as file:
        file.truncate(ctypes.sizeof(Control))
        return Control.from_buffer(mmap.mmap(file.fileno(), 0))


def create_environment(directory: Path) -> dict[str, str]:
    """Return the variables that make a Python process, and its children, install the hooks at startup."""
    search_paths = [_STARTUP_DIRECTORY, REPOSITORY_DIRECTORY, os.environ.get("PYTHONPATH")]
    return {
        DIRECTORY_VARIABLE: str(directory),
        "PYTHONPATH": os.pathsep.join(str(path) for path in search_paths if path),
        "OPENBLAS_NUM_THREADS": "1",
    }
