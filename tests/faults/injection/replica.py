"""One replica's processes, disk and hooks."""

import asyncio
import contextlib
import os
import resource
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from joulefed.deployment.local import LocalCluster
from joulefed.errors import InputError
from tests.faults.injection.control import CONTROL_SIGNAL, COUNTER_LOG_NAME, create_environment, map_control
from tests.faults.injection.disk import Disk

_FULL_DISK_FILE_BYTES = 100


class Replica:
    def __init__(self, cluster: LocalCluster, name: str, disk_type: type[Disk]) -> None:
        directory = cluster.directory / name / "hooks"
        directory.mkdir()
        self.name = name
        self.control = map_control(directory)
        self.disk = disk_type(cluster.replica_configs[name].data_directory, directory, self.control)
        self.lock = asyncio.Lock()  # Held by a fault that stops the processes or changes the disk.
        self._cluster = cluster
        self._counter_log = directory / COUNTER_LOG_NAME
        # A line that started below the size limit of a full disk could be truncated.
        self._counter_log.write_text("\n" * _FULL_DISK_FILE_BYTES)
        cluster.environments[name] = create_environment(directory)

    def start(self) -> None:
        self._cluster.start_replica(self.name)

    def kill(self) -> None:
        with contextlib.suppress(InputError):  # A failed disk has no lock file to wait for.
            self._cluster.kill_replica(self.name)

    async def stop_cleanly(self) -> None:
        """Send SIGTERM to the supervisor, as the service manager does, and wait for it to exit."""
        self._cluster.processes[self.name].terminate()
        while self._cluster.is_running(self.name):
            await asyncio.sleep(0.05)

    def initialize_disk(self, backup_directory: Path | None) -> None:
        """Erase the disk, then run `cluster restore`, or without `backup_directory` `cluster bootstrap`."""
        self.disk.erase()
        command = ["restore", backup_directory] if backup_directory else ["bootstrap"]
        arguments = ["cluster", *command, "--config", self._cluster.get_config_path(self.name)]
        environment = os.environ | self._cluster.environments[self.name]
        subprocess.check_output([sys.executable, "-m", "joulefed", *arguments], env=environment)

    def send_signal(self, signal_number: int) -> None:
        if self._cluster.is_running(self.name):
            self._cluster.signal_replica(self.name, signal_number)

    def read_counters(self) -> Counter:
        return Counter(self._counter_log.read_text().split())

    def list_processes(self) -> list[psutil.Process]:
        """Return the supervisor, followed by etcd and the workers."""
        if not self._cluster.is_running(self.name):
            return []
        # `psutil.Process.children` reads a file per process, which is too slow for the proxies.
        supervisor_pid, processes = self._cluster.processes[self.name].pid, []
        for pid in sorted(psutil.pids(), key=supervisor_pid.__ne__):
            try:
                if os.getpgid(pid) == supervisor_pid:
                    processes.append(psutil.Process(pid))
            except (ProcessLookupError, psutil.NoSuchProcess):
                continue
        return processes

    @contextlib.contextmanager
    def keep_stopped(self) -> Iterator[None]:
        self.kill()
        yield
        self.start()

    @contextlib.contextmanager
    def keep_paused(self) -> Iterator[None]:
        self.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def keep_workers_paused(self) -> Iterator[None]:
        """Unlike `keep_paused`, this causes no election in etcd."""
        with contextlib.ExitStack() as stack:
            for process in self.list_processes()[1:]:
                with contextlib.suppress(psutil.Error):
                    if process.name() != "etcd":
                        process.suspend()
                        stack.callback(self.send_signal, signal.SIGCONT)
            yield

    @contextlib.contextmanager
    def keep_loops_blocked(self) -> Iterator[None]:
        self.control.is_loop_blocked = True
        self.send_signal(CONTROL_SIGNAL)
        try:
            yield
        finally:
            self.control.is_loop_blocked = False

    async def wait_until_paused(self) -> None:
        """Wait until SIGSTOP has reached every thread, which it does only between system calls."""
        while True:
            with contextlib.suppress(psutil.NoSuchProcess):
                threads = [thread for process in self.list_processes() for thread in process.threads()]
                statuses = {psutil.Process(thread.id).status() for thread in threads}
                if statuses <= {psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE}:
                    return
            await asyncio.sleep(0.005)

    def keep_disk_full(self) -> contextlib.AbstractContextManager:
        return fail_writes(lambda: [process.pid for process in self.list_processes()])


@contextlib.contextmanager
def fail_writes(list_pids: Callable[[], list[int]]) -> Iterator[None]:
    """Make the processes' writes fail past a file's first bytes. This reaches etcd, SQLite and log files."""

    def limit_file_size(size_bytes: int) -> None:
        for _ in range(2):  # The second pass finds a child that inherited the old limit during the first.
            for pid in list_pids():
                with contextlib.suppress(ProcessLookupError):
                    resource.prlimit(pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))

    limit_file_size(_FULL_DISK_FILE_BYTES)
    try:
        yield
    finally:
        limit_file_size(resource.RLIM_INFINITY)
