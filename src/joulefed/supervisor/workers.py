"""The worker processes of a replica, one per core."""

import asyncio
import os
import socket
import sys
from collections import defaultdict
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

import structlog

from joulefed.config import ReplicaConfig
from joulefed.protocol.codec import rank_replicas
from joulefed.protocol.membership import Group, Membership
from joulefed.runtime.limits import count_cores
from joulefed.runtime.tasks import wait_for_first
from joulefed.storage.blobs import list_stored_partitions
from joulefed.supervisor.processes import set_parent_death_signal, stop_process
from joulefed.supervisor.start_gate.gate import Signal

# With these, glibc reuses a segment's buffers instead of mapping new pages for each (journal/scaling.md).
ALLOCATOR_SETTINGS = {
    "MALLOC_ARENA_MAX": "1",
    "MALLOC_MMAP_THRESHOLD_": str(8 * 2**20),
    "MALLOC_TRIM_THRESHOLD_": str(256 * 2**20),
    "NUMPY_MADVISE_HUGEPAGE": "0",  # A huge page makes the free memory around an array resident again.
}

logger = structlog.get_logger()


def assign_partitions(
    config: ReplicaConfig, membership: Membership, running: Collection[int] = (), stored: Collection[int] = ()
) -> list[list[int]]:
    """Return the partitions of each process to start, given those that are `running`, and on the disk.

    A process serves only once all of its partitions have caught up. So none has partitions of two groups, or
    a group without its majority would stop the other. One more process hands over and deletes the partitions
    that have left while no worker ran.
    """
    partitions = membership.list_partitions(config.name)
    moved = sorted(
        set(range(membership.partition_count)).intersection(stored).difference(partitions, running)
    )
    by_group: defaultdict[Group | None, list[int]] = defaultdict(list)
    for partition in partitions:
        if partition not in running:
            by_group[membership.find_group(partition)].append(partition)
    processes = [
        item for share in by_group.values() for item in _divide_partitions(config, membership, share)
    ]
    return [*processes, moved] if moved else processes


def _divide_partitions(
    config: ReplicaConfig, membership: Membership, partitions: list[int]
) -> list[list[int]]:
    """Balance the processes of one group, with all replicas up and after any peer has failed."""
    process_count = min(config.worker_process_count or count_cores(), len(partitions))
    replicas = membership.select_partition(partitions[0])
    names = sorted({config.name, *replicas.owner_names})
    move = membership.find_move(partitions[0])
    if move is not None and config.name not in replicas.owner_names:
        names = sorted(address.name for address in membership.list_target_replicas(move))

    def get_succession(partition: int) -> tuple[int, str]:
        ranking = rank_replicas(names, partition, membership.partition_count, replicas.preferred_names)
        return ranking.index(config.name), ranking[0]

    partitions = sorted(partitions, key=get_succession)
    return [sorted(partitions[start::process_count]) for start in range(process_count)]


class WorkerGroup:
    def __init__(self, config: ReplicaConfig, config_path: Path, lock_descriptor: int) -> None:
        self._command = [sys.executable, "-m", "joulefed.coordinator", str(config_path)]
        self._config = config
        self._lock_descriptor = lock_descriptor
        # A process exits when its socket closes. It writes a line with each generation that it has copied.
        self._sockets: dict[asyncio.subprocess.Process, socket.socket] = {}
        self._copied_generations: dict[asyncio.subprocess.Process, int] = {}
        self._partitions: set[int] = set()  # Of the processes. A worker outlives its partition's move.
        self._started_generation = -1  # The last list for which every worker has been started.
        self._membership = config.seed_membership
        self._membership_changed = asyncio.Event()

    @property
    def copied_generation(self) -> int:
        """The last member list for which every worker has fetched the blobs that it lacked; else -1."""
        return min([self._started_generation, *self._copied_generations.values()])

    def adopt_membership(self, membership: Membership) -> None:
        self._membership = membership
        self._membership_changed.set()

    async def run_until_exit(self, is_disk_complete: bool, on_caught_up: Callable[[], None]) -> Signal:
        """Start the workers, and later those of the partitions that move here. Return when any exits."""
        partition_count = self._membership.partition_count
        readers: list[asyncio.Task[None]] = []
        has_exited = asyncio.Event()

        async def read_reports(process: asyncio.subprocess.Process) -> None:
            with suppress(ConnectionError):
                while lines := await asyncio.get_running_loop().sock_recv(self._sockets[process], 4096):
                    self._copied_generations[process] = int(lines.split()[-1])
                    if self.copied_generation >= 0:
                        on_caught_up()
            await process.wait()
            has_exited.set()

        async def start_workers() -> None:
            while True:
                self._membership_changed.clear()
                current = self._membership
                if current.partition_count == partition_count:  # After a split, all workers start again.
                    for process in await self._start_processes(current, is_disk_complete):
                        readers.append(asyncio.create_task(read_reports(process)))
                    self._started_generation = current.generation
                await self._membership_changed.wait()

        try:
            await wait_for_first(start_workers(), has_exited.wait())
        finally:
            for reader in readers:
                reader.cancel()
        logger.error("worker_exited", exit_codes=[process.returncode for process in self._sockets])
        return Signal.WORKER_EXITED

    async def stop(self) -> None:
        self._started_generation = -1
        self._copied_generations.clear()
        self._partitions.clear()
        await asyncio.gather(*map(stop_process, self._sockets))
        while self._sockets:
            self._sockets.popitem()[1].close()

    async def _start_processes(
        self, membership: Membership, is_disk_complete: bool
    ) -> list[asyncio.subprocess.Process]:
        processes = []
        stored = list_stored_partitions(self._config.data_directory)
        for partitions in assign_partitions(self._config, membership, self._partitions, stored):
            options = ["--complete-disk"] if is_disk_complete else []
            # On any replica, gateways ask the port of partition 0 for the time and for the member list.
            if not self._partitions and 0 not in stored and membership.is_storage_only(self._config.name):
                options.append("--first-port")
            self._partitions.update(partitions)
            own_socket, worker_socket = socket.socketpair()
            own_socket.setblocking(False)
            with worker_socket:
                process = await asyncio.create_subprocess_exec(
                    *self._command,
                    *map(str, partitions),
                    *options,
                    env={**ALLOCATOR_SETTINGS, **os.environ},
                    stdin=worker_socket.fileno(),
                    pass_fds=[self._lock_descriptor],
                    preexec_fn=set_parent_death_signal,
                )
            self._sockets[process], self._copied_generations[process] = own_socket, -1
            processes.append(process)
        return processes
