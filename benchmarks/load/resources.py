"""CPU time, memory and bytes of groups of processes, from the kernel's counters."""

import os
import re
import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
import psutil

SAMPLE_INTERVAL_S = 0.25
THROTTLE_PERIOD_S = 0.1
SAMPLES_PER_SCAN = 4  # Listing the processes and the blobs costs more than reading the counters.
# A worker's main thread runs its event loop. Its other threads hash, write and read blobs.
CPU_COMPONENTS = ("etcd", "supervisor", "event_loops", "worker_threads")
_COLUMNS = (
    *CPU_COMPONENTS,
    *("read_bytes", "written_bytes", "disk_bytes", "blob_bytes", "blob_count"),
    *("core_wait_s", "disk_wait_s", "link_received_bytes", "link_sent_bytes"),
)


class ProcessUsage(NamedTuple):
    cpu_s: float
    peak_rss_bytes: int
    # An equal share of those of its machine, or network namespace.
    sent_segment_count: float
    retransmitted_segment_count: float


def count_tcp_segments() -> tuple[int, int]:
    """Return the TCP segments with new data, and the retransmitted ones."""
    counters = {}
    for name in ("snmp", "netstat"):
        lines = Path("/proc/net", name).read_text().splitlines()
        for keys, values in zip(lines[::2], lines[1::2], strict=True):
            counters.update(zip(keys.split(), values.split(), strict=True))
    return int(counters["TCPOrigDataSent"]), int(counters["RetransSegs"])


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
    counters = {
        "read_bytes": io_counters.read_chars,
        "written_bytes": io_counters.write_chars,
        "disk_bytes": io_counters.write_bytes,
    }
    if not process.cmdline():
        raise psutil.ZombieProcess(process.pid)
    if not is_worker(process):
        return counters | {"etcd" if process.name() == "etcd" else "supervisor": cpu_s}
    thread_directory = Path(f"/proc/{process.pid}/task/{process.pid}")
    fields = (thread_directory / "stat").read_text().rpartition(")")[2].split()
    loop_cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")  # utime and stime.
    with suppress(FileNotFoundError):  # Not every kernel has it.
        counters["core_wait_s"] = int((thread_directory / "schedstat").read_text().split()[1]) / 1e9
    return counters | {"event_loops": loop_cpu_s, "worker_threads": cpu_s - loop_cpu_s}


def _read_link_counters(process_id: int, interface: str) -> dict[str, float]:
    for line in Path(f"/proc/{process_id}/net/dev").read_text().splitlines():
        name, _, counts = line.partition(":")
        if name.strip() == interface:
            return {"link_received_bytes": int(counts.split()[0]), "link_sent_bytes": int(counts.split()[8])}
    return {}


@dataclass
class ReplicaSamples:
    """A replica's cumulative counters at monotonic times.

    Loopback has no counter per replica. `received_bytes` are all bytes that its processes read, and
    `sent_bytes` are all that they wrote minus the new blobs. Both include file I/O, so they are upper bounds.
    """

    core_count: int
    has_link: bool  # Whether the replica has a network interface of its own.
    times_s: list[float] = field(default_factory=list)
    columns: dict[str, list[float]] = field(default_factory=lambda: {column: [] for column in _COLUMNS})
    loop_samples: dict[int, list[tuple[float, float]]] = field(default_factory=dict)  # (time, CPU) by worker.
    peak_rss_bytes: int = 0

    def shift_times(self, offset_s: float) -> None:
        self.times_s = [time_s + offset_s for time_s in self.times_s]
        for samples in self.loop_samples.values():
            samples[:] = [(time_s + offset_s, cpu_s) for time_s, cpu_s in samples]

    def measure_increase(self, column: str, start_s: float, end_s: float) -> float:
        return float(np.diff(np.interp([start_s, end_s], self.times_s, self.columns[column]))[0])

    def measure_cpu_times(self, start_s: float, end_s: float) -> dict[str, float]:
        """Return the CPU seconds of each of `CPU_COMPONENTS` between two monotonic times."""
        return {component: self.measure_increase(component, start_s, end_s) for component in CPU_COMPONENTS}

    def describe_load(self, start_s: float, end_s: float) -> dict[str, float]:
        """Return the mean load between two times. Fractions are of all cores, or of one for an event loop."""
        duration_s = max(end_s - start_s, SAMPLE_INTERVAL_S)
        end_s = start_s + duration_s
        rates = {column: self.measure_increase(column, start_s, end_s) / duration_s for column in _COLUMNS}
        loop_cpu_times_s = [
            float(np.diff(np.interp([start_s, end_s], *zip(*samples, strict=True)))[0])
            for samples in self.loop_samples.values()
        ]
        received_bytes = rates["link_received_bytes" if self.has_link else "read_bytes"]
        sent_bytes = (
            rates["link_sent_bytes"] if self.has_link else rates["written_bytes"] - rates["blob_bytes"]
        )
        return {
            "cpu_fraction": sum(rates[component] for component in CPU_COMPONENTS) / self.core_count,
            "busiest_loop_fraction": max(loop_cpu_times_s, default=0.0) / duration_s,
            "loops_waiting_for_a_core": rates["core_wait_s"],
            "disk_wait_fraction": rates["disk_wait_s"] / self.core_count,
            "disk_bytes": rates["disk_bytes"] * duration_s,
            "received_bps": 8 * received_bytes,
            "sent_bps": 8 * max(sent_bytes, 0.0),
        }

    def summarize_usage(self, start_s: float = -np.inf, end_s: float = np.inf) -> dict[str, float]:
        """Peaks are means over one second."""
        start_s, end_s = max(start_s, self.times_s[0]), min(end_s, self.times_s[-1])
        times_s = np.append(np.arange(start_s, end_s), end_s)
        steps = {key: np.diff(np.interp(times_s, self.times_s, item)) for key, item in self.columns.items()}
        cpu_s = sum(steps[component] for component in CPU_COMPONENTS)
        sent_bytes = steps["written_bytes"] - steps["blob_bytes"]
        return {
            "cpu_s": float(cpu_s.sum()),
            "etcd_cpu_s": float(steps["etcd"].sum()),
            "etcd_peak_core_count": float(steps["etcd"].max()),
            "peak_core_count": float(cpu_s.max()),
            "peak_rss_bytes": self.peak_rss_bytes,
            "received_bytes": int(steps["read_bytes"].sum()),
            "sent_bytes": int(sent_bytes.sum()),
            "peak_received_bps": 8 * float(steps["read_bytes"].max()),
            "peak_sent_bps": 8 * float(sent_bytes.max()),
            "blob_bytes": int(steps["blob_bytes"].sum()),
            "blob_count": int(steps["blob_count"].sum()),
        }


class ReplicaMonitor:
    """Samples a replica's processes while the context is open, across restarts too."""

    def __init__(
        self,
        get_process_id: Callable[[], int],
        data_directory: Path,
        cores: Sequence[int],
        interface: str | None,
    ) -> None:
        self.samples = ReplicaSamples(len(cores), interface is not None)
        self.lock = threading.Lock()  # Held while `samples` changes.
        self._get_process_id = get_process_id
        self._cores = cores
        self._interface = interface
        self._processes: list[psutil.Process] = []
        self._counters: dict[int, dict[str, float]] = {}  # By process id. An ended process keeps its last.
        self._link_counters: dict[str, float] = {}
        self._blob_directory = data_directory / "blobs"
        self._blob_sizes: dict[str, int] = {}
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped)

    def __enter__(self) -> Self:
        self._take_sample()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_stopped.set()
        self._thread.join()

    def _sample_until_stopped(self) -> None:
        while not self._is_stopped.is_set():
            self._is_stopped.wait(SAMPLE_INTERVAL_S)
            with self.lock:
                self._take_sample()

    def _take_sample(self) -> None:
        samples = self.samples
        if len(samples.times_s) % SAMPLES_PER_SCAN == 0 or self._is_stopped.is_set():
            with suppress(psutil.Error):
                self._processes = list_process_tree(self._get_process_id())
            self._scan_blobs()
        rss_bytes = 0
        for process in self._processes:
            with suppress(psutil.Error, OSError):
                counters = self._counters[process.pid] = _read_counters(process)
                rss_bytes += measure_peak_rss([process])
                if "event_loops" in counters:
                    sample = (time.monotonic(), counters["event_loops"])
                    samples.loop_samples.setdefault(process.pid, []).append(sample)
        samples.peak_rss_bytes = max(samples.peak_rss_bytes, rss_bytes)
        if self._interface:
            with suppress(OSError):
                self._link_counters |= _read_link_counters(self._get_process_id(), self._interface)
        core_times = psutil.cpu_times(percpu=True)
        machine_counters = self._link_counters | {
            "blob_bytes": sum(self._blob_sizes.values()),
            "blob_count": len(self._blob_sizes),
            "disk_wait_s": sum(core_times[core].iowait for core in self._cores),
        }
        for column, values in samples.columns.items():
            values.append(sum(item.get(column, 0) for item in (machine_counters, *self._counters.values())))
        samples.times_s.append(time.monotonic())

    def _scan_blobs(self) -> None:
        for directory, _, names in os.walk(self._blob_directory):
            if Path(directory).parent.parent == self._blob_directory:
                for name in names:
                    if name not in self._blob_sizes:
                        with suppress(FileNotFoundError):
                            self._blob_sizes[name] = Path(directory, name).stat().st_size


@contextmanager
def throttle_processes(send_signal: Callable[[signal.Signals], object], fraction: float) -> Iterator[None]:
    """Let the processes that `send_signal` reaches run for only `fraction` of the time."""
    is_stopped = threading.Event()

    def run_duty_cycle() -> None:
        while not is_stopped.is_set():
            send_signal(signal.SIGSTOP)
            time.sleep(THROTTLE_PERIOD_S * (1 - fraction))
            send_signal(signal.SIGCONT)
            time.sleep(THROTTLE_PERIOD_S * fraction)

    thread = threading.Thread(target=run_duty_cycle)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()
