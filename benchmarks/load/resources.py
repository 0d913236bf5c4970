"""CPU time, memory and bytes of groups of processes, from the kernel's counters."""

import os
import re
import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Self

import numpy as np
import psutil

SAMPLE_INTERVAL_S = 1.0


def measure_cpu_time(processes: Iterable[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def measure_peak_rss(processes: Iterable[psutil.Process]) -> int:
    """Return the sum of each process's highest resident size. Shared libraries count once per process."""
    statuses = (Path(f"/proc/{process.pid}/status").read_text() for process in processes)
    return sum(1024 * int(size) for status in statuses for size in re.findall(r"VmHWM:\s+(\d+)", status))


def list_process_tree(process_id: int) -> list[psutil.Process]:
    root = psutil.Process(process_id)
    return [root, *root.children(recursive=True)]


class ReplicaMonitor:
    """Samples a replica's processes while the context is open, or until one of them ends.

    Loopback has no counter per replica. Received bytes are all bytes that its processes read, and sent
    bytes are all that they wrote minus the new blobs. Both include some file I/O, so they are upper bounds.
    """

    def __init__(self, process_id: int, data_directory: Path) -> None:
        self._processes = list_process_tree(process_id)
        self._etcd_processes = [process for process in self._processes if process.name() == "etcd"]
        self._blob_directory = data_directory / "blobs"
        self._blob_sizes: dict[str, int] = {}
        self._samples: list[tuple[float, ...]] = []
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

    def summarize_usage(self) -> dict[str, float]:
        samples = np.array(self._samples)
        totals = (samples[-1] - samples[0]).tolist()
        _, cpu_s, received_bytes, sent_bytes, blob_bytes, blob_count, etcd_cpu_s = totals
        steps = np.diff(samples, axis=0)
        peak_rates = (steps / np.maximum(steps[:, :1], SAMPLE_INTERVAL_S)).max(axis=0, initial=0).tolist()
        return {
            "cpu_s": cpu_s,
            "etcd_cpu_s": etcd_cpu_s,
            "peak_core_count": peak_rates[1],
            "peak_rss_bytes": self._peak_rss_bytes,
            "received_bytes": int(received_bytes),
            "sent_bytes": int(sent_bytes),
            "peak_received_bps": 8 * peak_rates[2],
            "peak_sent_bps": 8 * peak_rates[3],
            "blob_bytes": int(blob_bytes),
            "blob_count": int(blob_count),
        }

    def _sample_until_stopped(self) -> None:
        with suppress(psutil.Error, OSError):
            while not self._is_stopped.is_set():
                self._is_stopped.wait(SAMPLE_INTERVAL_S)
                self._take_sample()

    def _take_sample(self) -> None:
        for directory, _, names in os.walk(self._blob_directory):
            if Path(directory).parent.parent == self._blob_directory:
                for name in names:
                    if name not in self._blob_sizes:
                        self._blob_sizes[name] = Path(directory, name).stat().st_size
        blob_bytes = sum(self._blob_sizes.values())
        counters = [process.io_counters() for process in self._processes]
        sample = (
            time.monotonic(),
            measure_cpu_time(self._processes),
            sum(counter.read_chars for counter in counters),
            sum(counter.write_chars for counter in counters) - blob_bytes,
            blob_bytes,
            len(self._blob_sizes),
            measure_cpu_time(self._etcd_processes),
        )
        self._peak_rss_bytes = max(self._peak_rss_bytes, measure_peak_rss(self._processes))
        self._samples.append(sample)
