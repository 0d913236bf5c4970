"""CPU time, memory and bytes of groups of processes, from the kernel's counters."""

import os
import re
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Self

import numpy as np
import psutil

SAMPLE_INTERVAL_S = 0.25
SAMPLES_PER_SCAN = 4  # Listing the processes and the blobs costs more than reading the counters.
# A worker's main thread runs its event loop. Its other threads hash, write and read blobs.
CPU_COMPONENTS = ("etcd", "supervisor", "event_loops", "worker_threads")
_COLUMNS = (*CPU_COMPONENTS, "read_bytes", "written_bytes", "blob_bytes", "blob_count")


def measure_cpu_time(processes: Iterable[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def measure_peak_rss(processes: Iterable[psutil.Process]) -> int:
    """Return the sum of each process's highest resident size. Shared libraries count once per process."""
    statuses = (Path(f"/proc/{process.pid}/status").read_text() for process in processes)
    return sum(1024 * int(size) for status in statuses for size in re.findall(r"VmHWM:\s+(\d+)", status))


def list_process_tree(process_id: int) -> list[psutil.Process]:
    root = psutil.Process(process_id)
    return [root, *root.children(recursive=True)]


def is_worker(process: psutil.Process) -> bool:
    return "joulefed.coordinator" in process.cmdline()


def _read_counters(process: psutil.Process) -> dict[str, float]:
    io_counters, cpu_s = process.io_counters(), measure_cpu_time([process])
    counters = {"read_bytes": io_counters.read_chars, "written_bytes": io_counters.write_chars}
    if not process.cmdline():
        raise psutil.ZombieProcess(process.pid)
    if not is_worker(process):
        return counters | {"etcd" if process.name() == "etcd" else "supervisor": cpu_s}
    fields = Path(f"/proc/{process.pid}/task/{process.pid}/stat").read_text().rpartition(")")[2].split()
    loop_cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")  # utime and stime.
    return counters | {"event_loops": loop_cpu_s, "worker_threads": cpu_s - loop_cpu_s}


class ReplicaMonitor:
    """Samples a replica's processes while the context is open, across restarts too.

    Loopback has no counter per replica. Received bytes are all bytes that its processes read, and sent
    bytes are all that they wrote minus the new blobs. Both include some file I/O, so they are upper bounds.
    """

    def __init__(self, get_process_id: Callable[[], int], data_directory: Path) -> None:
        self._get_process_id = get_process_id
        self._processes: list[psutil.Process] = []
        self._counters: dict[int, dict[str, float]] = {}  # By process id. An ended process keeps its last.
        self._blob_directory = data_directory / "blobs"
        self._blob_sizes: dict[str, int] = {}
        self._times_s: list[float] = []
        self._samples: dict[str, list[float]] = {column: [] for column in _COLUMNS}
        self._peak_rss_bytes = 0
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped)

    def __enter__(self) -> Self:
        self._take_sample()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_stopped.set()
        self._thread.join()

    def measure_cpu_times(self, start_s: float, end_s: float) -> dict[str, float]:
        """Return the CPU seconds of each of `CPU_COMPONENTS` between two monotonic times."""
        return {
            component: float(np.diff(np.interp([start_s, end_s], self._times_s, self._samples[component]))[0])
            for component in CPU_COMPONENTS
        }

    def summarize_usage(self, start_s: float = -np.inf, end_s: float = np.inf) -> dict[str, float]:
        """Peaks are means over one second."""
        start_s, end_s = max(start_s, self._times_s[0]), min(end_s, self._times_s[-1])
        times_s = np.append(np.arange(start_s, end_s), end_s)
        steps = {key: np.diff(np.interp(times_s, self._times_s, item)) for key, item in self._samples.items()}
        cpu_s = sum(steps[component] for component in CPU_COMPONENTS)
        sent_bytes = steps["written_bytes"] - steps["blob_bytes"]
        return {
            "cpu_s": float(cpu_s.sum()),
            "etcd_cpu_s": float(steps["etcd"].sum()),
            "peak_core_count": float(cpu_s.max()),
            "peak_rss_bytes": self._peak_rss_bytes,
            "received_bytes": int(steps["read_bytes"].sum()),
            "sent_bytes": int(sent_bytes.sum()),
            "peak_received_bps": 8 * float(steps["read_bytes"].max()),
            "peak_sent_bps": 8 * float(sent_bytes.max()),
            "blob_bytes": int(steps["blob_bytes"].sum()),
            "blob_count": int(steps["blob_count"].sum()),
        }

    def _sample_until_stopped(self) -> None:
        while not self._is_stopped.is_set():
            self._is_stopped.wait(SAMPLE_INTERVAL_S)
            self._take_sample()

    def _take_sample(self) -> None:
        if len(self._times_s) % SAMPLES_PER_SCAN == 0 or self._is_stopped.is_set():
            with suppress(psutil.Error):
                self._processes = list_process_tree(self._get_process_id())
            self._scan_blobs()
        rss_bytes = 0
        for process in self._processes:
            with suppress(psutil.Error, OSError):
                self._counters[process.pid] = _read_counters(process)
                rss_bytes += measure_peak_rss([process])
        self._peak_rss_bytes = max(self._peak_rss_bytes, rss_bytes)
        blobs = {"blob_bytes": sum(self._blob_sizes.values()), "blob_count": len(self._blob_sizes)}
        for column, values in self._samples.items():
            values.append(sum(counters.get(column, 0) for counters in (blobs, *self._counters.values())))
        self._times_s.append(time.monotonic())

    def _scan_blobs(self) -> None:
        for directory, _, names in os.walk(self._blob_directory):
            if Path(directory).parent.parent == self._blob_directory:
                for name in names:
                    if name not in self._blob_sizes:
                        with suppress(FileNotFoundError):
                            self._blob_sizes[name] = Path(directory, name).stat().st_size
