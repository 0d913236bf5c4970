"""The worker processes of a replica, one per core."""

import asyncio
import os
import sys
from pathlib import Path

import structlog

from joulefed.config import ReplicaConfig
from joulefed.protocol.codec import rank_replicas
from joulefed.runtime.limits import count_cores
from joulefed.runtime.tasks import wait_for_first
from joulefed.supervisor.processes import set_parent_death_signal, stop_process
from joulefed.supervisor.start_gate.gate import Signal

# With these, glibc reuses a segment's buffers instead of mapping new pages for each (journal/scaling.md).
ALLOCATOR_SETTINGS = {
    "MALLOC_ARENA_MAX": "1",
    "MALLOC_MMAP_THRESHOLD_": str(32 * 2**20),
    "MALLOC_TRIM_THRESHOLD_": str(256 * 2**20),
}

logger = structlog.get_logger()


def assign_partitions(config: ReplicaConfig) -> list[list[int]]:
    """Return each process's partitions, balanced with all replicas up and after either peer has failed."""
    core_count = count_cores()
    process_count = min(config.worker_process_count or core_count, config.partition_count)
    names = [replica.name for replica in config.replicas]

    def get_succession(partition: int) -> tuple[int, str]:
        ranking = rank_replicas(names, partition)
        return ranking.index(config.name), ranking[0]

    partitions = sorted(range(config.partition_count), key=get_succession)
    return [sorted(partitions[start::process_count]) for start in range(process_count)]


class WorkerGroup:
    def __init__(self, config: ReplicaConfig, config_path: Path, lock_descriptor: int) -> None:
        self._command = [sys.executable, "-m", "joulefed.coordinator", str(config_path)]
        self._assignment = assign_partitions(config)
        self._lock_descriptor = lock_descriptor
        self._processes: list[asyncio.subprocess.Process] = []

    async def start(self, is_vouched: bool) -> None:
        for partitions in self._assignment:
            process = await asyncio.create_subprocess_exec(
                *self._command,
                *map(str, partitions),
                *(["--vouched"] if is_vouched else []),
                env={**ALLOCATOR_SETTINGS, **os.environ},
                stdin=asyncio.subprocess.PIPE,  # A worker exits when this pipe closes.
                pass_fds=[self._lock_descriptor],
                preexec_fn=set_parent_death_signal,
            )
            self._processes.append(process)

    async def stop(self) -> None:
        await asyncio.gather(*map(stop_process, self._processes))
        self._processes.clear()

    async def wait_for_exit(self) -> Signal:
        """Wait until any worker exits."""
        await wait_for_first(*(process.wait() for process in self._processes))
        logger.error("worker_exited", exit_codes=[process.returncode for process in self._processes])
        return Signal.WORKER_EXITED
