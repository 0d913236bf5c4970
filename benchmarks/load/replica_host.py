"""One replica on a machine of its own: its process, its samples, and the faults that are scheduled for it."""

import argparse
import asyncio
import contextlib
import os
import socket
import threading
import time
from collections import Counter
from dataclasses import dataclass
from multiprocessing import AuthenticationError
from multiprocessing.connection import Client, Listener
from pathlib import Path

import psutil

from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, ReplicaConfig, load_config
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.local import LocalCluster
from joulefed.errors import InputError, JoulefedError
from joulefed.protocol.operator import ClusterStatus
from joulefed.supervisor.bootstrap import bootstrap_replica
from load.command_line import report_progress
from load.links import limit_interface_rate
from load.replica_faults import LOG_EVENTS, FaultInjector, ReplicaFault, count_log_events, wait_for_fault_time
from load.resources import ReplicaMonitor, ReplicaSamples
from tests.faults.injection.etcd import move_etcd_leader

STATUS_INTERVAL_S = 2.0


def get_clock_origin() -> float:
    """Return the Unix time of this machine's monotonic time 0."""
    return time.time() - time.monotonic()


@dataclass
class HostReport:
    clock_origin_s: float
    samples: ReplicaSamples
    event_counts: dict[str, Counter[int]]
    fault_times_s: dict[int, float]  # Unix times, by round id.

    def get_fault_time(self, round_id: int) -> float:
        if round_id not in self.fault_times_s:
            raise JoulefedError(f"the replica's host injected no fault in round {round_id}")
        return self.fault_times_s[round_id] - get_clock_origin()


@dataclass
class HostClient:
    """A host answers every connection with its report, and reads nothing from it."""

    address: tuple[str, int]
    secret: bytes

    def fetch_report(self) -> HostReport:
        with Client(self.address, authkey=self.secret) as connection:
            report: HostReport = connection.recv()
        report.samples.shift_times(report.clock_origin_s - get_clock_origin())
        return report


class BundleCluster(LocalCluster):
    """The replicas of a deployment's directory, of which this machine starts one."""

    def __init__(self, deployment: Deployment, log_directory: Path) -> None:
        self.client_config = load_config(deployment.get_client_config_path(), ClientConfig)
        self.replica_configs = {
            address.name: load_config(deployment.get_replica_config_path(address.name), ReplicaConfig)
            for address in self.client_config.all_replicas
        }
        self.get_config_path = deployment.get_replica_config_path
        self.command_prefixes = {}
        self.environments = {}
        self.processes = {}
        self._log_directory = log_directory
        self._reservations = contextlib.ExitStack()

    def get_log_path(self, name: str) -> Path:
        return self._log_directory / f"{name}.log"


class ReplicaHost:
    def __init__(self, cluster: BundleCluster, name: str) -> None:
        if name not in cluster.replica_configs:
            raise InputError(f"replica {name!r} is not one of {list(cluster.replica_configs)}")
        self._cluster = cluster
        self._name = name
        self._config = cluster.replica_configs[name]
        self._fault_times_s: dict[int, float] = {}

    async def run_replica(self, options: argparse.Namespace) -> None:
        """Run until cancelled. Each of `options.faults` applies if this replica then has its role."""
        cluster, name = self._cluster, self._name
        host = socket.gethostbyname(self._config.address.host)
        interface = _find_interface(host)
        monitor = ReplicaMonitor(
            lambda: cluster.processes[name].pid,
            self._config.data_directory,
            sorted(os.sched_getaffinity(0)),
            interface,
        )
        if interface is None and any(fault.kind == "slow-link" for fault in options.faults):
            raise InputError(f"--slow-link-after requires an interface other than the loopback for {host}")
        bootstrap_replica(self._config)
        listener = Listener((host, options.report_port), authkey=cluster.client_config.tls.key.read_bytes())
        with cluster:
            cluster.start_replica(name)
            with monitor:
                threading.Thread(target=self._serve_reports, args=(listener, monitor), daemon=True).start()
                async with OperatorClient(cluster.client_config, timeout_s=60.0) as operator:
                    injector = FaultInjector(
                        cluster, operator, options, lambda _, mbps: limit_interface_rate(interface, mbps)
                    )
                    first_round_id = options.rounds - len(options.faults) + 1
                    for round_id, fault in enumerate(options.faults, first_round_id):
                        await self._inject_fault(operator, injector, round_id, fault, options.lead)
                await asyncio.Future()

    def _serve_reports(self, listener: Listener, monitor: ReplicaMonitor) -> None:
        while True:
            with contextlib.suppress(OSError, EOFError, AuthenticationError), listener.accept() as connection:
                counts = {event: count_log_events(self._cluster, event) for event in LOG_EVENTS}
                with monitor.lock:
                    connection.send(
                        HostReport(get_clock_origin(), monitor.samples, counts, self._fault_times_s)
                    )

    async def _inject_fault(
        self,
        operator: OperatorClient,
        injector: FaultInjector,
        round_id: int,
        fault: ReplicaFault,
        lead_s: float,
    ) -> None:
        while True:
            status = await _poll_status(operator)
            if status.round_id >= round_id:
                report_progress(f"round {round_id} was announced before this host saw its schedule")
                return
            is_scheduled = (
                status.phase.has_ended and not status.is_paused and status.next_round_after_s <= lead_s
            )
            if is_scheduled and status.round_id == round_id - 1:
                break
        faulty_names = fault.choose_replicas(self._cluster.replica_configs, status.leader)
        if self._name not in faulty_names:
            return
        opening_s = time.monotonic() + status.next_round_after_s
        if (
            fault.role != "all" and self._name == faulty_names[0]
        ):  # Losing etcd's leader too is the slower case.
            await move_etcd_leader(self._cluster, self._name)
        await wait_for_fault_time(operator, fault, round_id, opening_s)
        self._fault_times_s[round_id] = time.time()
        async with injector.apply_fault(fault.kind, [self._name]):
            while not (await _poll_status(operator)).is_paused:
                pass
        if not self._cluster.is_running(self._name):
            self._cluster.start_replica(self._name)


async def _poll_status(operator: OperatorClient) -> ClusterStatus:
    while True:
        await asyncio.sleep(STATUS_INTERVAL_S)
        with contextlib.suppress(JoulefedError):
            return await operator.get_status(include_replicas=False)


def _find_interface(host: str) -> str | None:
    """Return the network interface with the address `host`, unless it is the loopback."""
    for name, addresses in psutil.net_if_addrs().items():
        if name != "lo" and any(address.address == host for address in addresses):
            return name
    return None
