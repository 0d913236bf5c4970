"""One limit on the memory of all sandboxed trainer processes of a gateway (journal/trainer-delivery.md).

A resource limit would apply to each process alone, and would count the address space that libraries and
threads reserve but never use. So a thread adds up what the processes do use, and ends the largest.
"""

import os
import re
import threading
import time
from collections import Counter
from collections.abc import Callable, Hashable
from pathlib import Path
from typing import NamedTuple

from joulefed.runtime.cgroups import read_memory_limit

# The rest is for the daemon, the shared import of PyTorch, and what a process allocates between two checks.
DEFAULT_MEMORY_FRACTION = 0.5
CHECK_INTERVAL_S = 0.1
_USAGE_PATTERN = re.compile(rb"^(?:RssAnon|RssShmem|VmSwap):\s+(\d+) kB", re.MULTILINE)


class WatchedProcess(NamedTuple):
    pid: int
    trainer_key: Hashable  # The same for all processes of one trainer.
    inherited_bytes: int  # What it shares with the fork server.
    kill: Callable[[str], object]  # It takes the cause.


def compute_default_limit() -> int:
    physical_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return int(DEFAULT_MEMORY_FRACTION * min(physical_bytes, read_memory_limit()))


def read_used_bytes(pid: int) -> int:
    """Return the memory of process `pid` that no file backs, or 0 if it has ended."""
    try:
        status = Path(f"/proc/{pid}/status").read_bytes()
    except OSError:
        return 0
    return 1024 * sum(map(int, _USAGE_PATTERN.findall(status)))


class MemoryMonitor:
    """Its thread runs while it has a process. Any thread may call its methods."""

    def __init__(self, limit_bytes: int | None = None) -> None:
        self.limit_bytes = limit_bytes or compute_default_limit()
        self._processes: set[WatchedProcess] = set()
        self._lock = threading.Lock()
        self._is_running = False

    def add_process(self, process: WatchedProcess) -> None:
        with self._lock:
            self._processes.add(process)
            if not self._is_running:
                threading.Thread(target=self._watch_processes, name="trainer-memory", daemon=True).start()
                self._is_running = True

    def remove_process(self, process: WatchedProcess) -> None:
        with self._lock:
            self._processes.discard(process)

    def _watch_processes(self) -> None:
        while True:
            with self._lock:
                processes = list(self._processes)
                if not processes:
                    self._is_running = False
                    return
            if not self._kill_largest_process(processes):
                time.sleep(CHECK_INTERVAL_S)

    def _kill_largest_process(self, processes: list[WatchedProcess]) -> bool:
        """Above the limit, end the largest process of the trainer that uses most. Return whether it did."""
        sizes = {item: max(read_used_bytes(item.pid) - item.inherited_bytes, 0) for item in processes}
        if sum(sizes.values()) <= self.limit_bytes:
            return False
        totals: Counter[Hashable] = Counter()
        for process, size_bytes in sizes.items():
            totals[process.trainer_key] += size_bytes
        largest = max(processes, key=lambda process: (totals[process.trainer_key], sizes[process]))
        self.remove_process(largest)
        largest.kill(
            f"was ended: its processes used {totals[largest.trainer_key] / 2**20:.0f} MiB, and all delivered "
            f"trainers exceeded trainer_memory_bytes={self.limit_bytes}"
        )
        return True
