"""Starting, addressing and stopping the fleet's processes."""

import asyncio
import gc
import logging
import os
import signal
import socket
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn, Self

import uvloop

from joulefed.errors import JoulefedError
from joulefed.runtime.logs import configure_logging
from joulefed.simulation.processes.deployment import FleetDeployment
from joulefed.simulation.processes.host import HostSpec, run_host
from joulefed.simulation.processes.reports import Command, Flush, Report, read_message, write_message


@dataclass(eq=False)
class HostProcess:
    spec: HostSpec
    pid: int
    connection: socket.socket


class FleetProcesses:
    """A context manager that kills its processes on exit. They also exit if this process dies.

    Each is a fork, so it starts in milliseconds and shares the imports and the world with the others.
    Call `start_host` before this process has a thread, an event loop or a pipe to another child.
    """

    def __init__(self, deployment: FleetDeployment, log_path: Path) -> None:
        self.hosts: list[HostProcess] = []
        self.unflushed_hosts: set[HostProcess] = set()
        self._deployment = deployment
        self._log_path = log_path
        self._readers: dict[HostProcess, asyncio.StreamReader] = {}
        self._writers: dict[HostProcess, asyncio.StreamWriter] = {}

    def __enter__(self) -> Self:
        gc.freeze()  # A collection in a child would otherwise copy every inherited page.
        return self

    def __exit__(self, *_: object) -> None:
        self._kill_hosts()
        for host in self.hosts:
            os.waitpid(host.pid, 0)
            host.connection.close()

    def start_host(self, spec: HostSpec) -> None:
        try:
            parent_end, child_end = socket.socketpair()
            pid = os.fork()
        except OSError as error:
            raise JoulefedError(f"cannot start {spec.name}: {error.strerror}; lower --processes") from error
        self.hosts.append(HostProcess(spec, pid, parent_end))
        if pid == 0:
            self._run_child(spec, child_end)
        child_end.close()

    async def connect_hosts(self) -> None:
        for host in self.hosts:
            self._readers[host], self._writers[host] = await asyncio.open_connection(sock=host.connection)

    def stop_hosts(self) -> None:
        self._kill_hosts()
        for writer in self._writers.values():
            writer.close()

    async def receive_reports(self, host: HostProcess, record_report: Callable[[Report], None]) -> None:
        """Pass each report of `host` to `record_report`. Return if it is killed, and raise if it fails."""
        while report := await read_message(self._readers[host], Report):
            if report.error:
                raise JoulefedError(report.error)
            record_report(report)
            if report.is_flush:
                self.unflushed_hosts.discard(host)
        self._writers.pop(host).close()
        self.unflushed_hosts.discard(host)

    def send_command(self, command: Command) -> None:
        """Send `command` to every live process. Each leaves `unflushed_hosts` when it answers a Flush."""
        if isinstance(command, Flush):
            self.unflushed_hosts = set(self._writers)
        for writer in self._writers.values():
            write_message(writer, command)

    def _kill_hosts(self) -> None:
        for host in reversed(self.hosts):  # Sensors first, so that none logs the loss of its gateway.
            os.kill(host.pid, signal.SIGKILL)

    def _run_child(self, spec: HostSpec, connection: socket.socket) -> NoReturn:
        try:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the whole process group.
            for host in self.hosts:
                host.connection.close()
            with self._log_path.open("ab") as log:
                os.dup2(log.fileno(), 1)
                os.dup2(log.fileno(), 2)
            configure_logging(process=spec.name)
            logging.getLogger("joulefed").setLevel(logging.WARNING)
            uvloop.run(run_host(self._deployment, spec, connection))
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(1)  # Returning would run the parent's clean-up in this process.
