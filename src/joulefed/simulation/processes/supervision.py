"""The demo's list of processes, their CPU time, and its reaction when one is killed."""

import asyncio
import json
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

import psutil

from joulefed.deployment.local import LocalCluster
from joulefed.errors import JoulefedError
from joulefed.runtime.output_files import write_output_file
from joulefed.runtime.tasks import wait_for_first
from joulefed.simulation.processes.processes import FleetProcesses, HostProcess
from joulefed.simulation.processes.progress import DemoProgress
from joulefed.simulation.processes.reports import Report

POLL_INTERVAL_S = 0.2


class Supervision:
    def __init__(self, cluster: LocalCluster, fleet: FleetProcesses, progress: DemoProgress) -> None:
        self._cluster = cluster
        self._fleet = fleet
        self._progress = progress
        self.tolerates_failures = False  # A new cluster needs all of its replicas to start.

    def start_replicas(self) -> None:
        """Start the replicas that are not running, and replace `processes.json` atomically."""
        self._cluster.start()
        rows = [("replica", name, process.pid) for name, process in self._cluster.processes.items()]
        rows += [(host.spec.role, host.spec.name, host.pid) for host in self._fleet.hosts]
        entries = [{"role": role, "name": name, "pid": pid} for role, name, pid in rows]
        content = json.dumps(entries, indent=1) + "\n"
        write_output_file(self._cluster.directory / "processes.json", content.encode())

    async def watch_processes(self, record_report: Callable[[Report], None]) -> NoReturn:
        """Pass the fleet's reports to `record_report`. Raise JoulefedError if a device fails."""
        await wait_for_first(
            self._watch_replicas(), *(self._watch_host(host, record_report) for host in self._fleet.hosts)
        )

    def measure_replica_cpu(self) -> float:
        """Return the CPU seconds of the running replicas, etcd included."""
        names = filter(self._cluster.is_running, self._cluster.processes)
        return _sum_cpu_time([self._cluster.processes[name].pid for name in names], include_children=True)

    def measure_fleet_cpu(self) -> float:
        return _sum_cpu_time([host.pid for host in self._fleet.hosts], include_children=False)

    async def _watch_replicas(self) -> NoReturn:
        """Leave a killed replica stopped, to show the failover, unless the cluster needs it."""
        reported_names: set[str] = set()
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            stopped_names = {name for name in self._cluster.processes if not self._cluster.is_running(name)}
            for name in stopped_names - reported_names:
                exit_code = self._cluster.processes[name].returncode
                self._progress.print_warning(f"{name} has stopped with exit code {exit_code}")
            reported_names = stopped_names
            running_names = self._cluster.processes.keys() - stopped_names
            has_majorities = self._cluster.seed_membership.count_tolerated_failures(running_names) >= 0
            if stopped_names and not (self.tolerates_failures and has_majorities):
                self._restart_replicas(sorted(stopped_names))

    def _restart_replicas(self, names: list[str]) -> None:
        for name in names:
            if self._cluster.processes[name].returncode > 0:
                log_lines = self._cluster.get_log_path(name).read_text(errors="replace").splitlines()
                raise JoulefedError(f"{name} failed: {''.join(log_lines[-1:])}")
        self._progress.print_line(f"restarting {', '.join(names)}, without which no round can run")
        self.start_replicas()

    async def _watch_host(self, host: HostProcess, record_report: Callable[[Report], None]) -> NoReturn:
        await self._fleet.receive_reports(host, record_report)
        await asyncio.sleep(POLL_INTERVAL_S)  # A SIGTERM to the process group ends the demo first.
        self._progress.print_warning(f"{host.spec.name} was killed; its devices stay off")
        await asyncio.Future[NoReturn]()


def _sum_cpu_time(pids: list[int], include_children: bool) -> float:
    total_s = 0.0
    for pid in pids:
        with suppress(psutil.Error):
            root = psutil.Process(pid)
            for process in [root, *(root.children() if include_children else ())]:
                times = process.cpu_times()
                total_s += times.user + times.system + times.children_user + times.children_system
    return round(total_s, 2)
