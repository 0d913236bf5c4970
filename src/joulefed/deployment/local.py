"""A cluster of real processes on one machine, for the demo, tests and benchmarks."""

import contextlib
import os
import signal
import subprocess
import sys
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self
from uuid import uuid4

from joulefed.config import (
    ClientConfig,
    ReplicaAddress,
    ReplicaConfig,
    TlsFiles,
    get_gateway_seed_fields,
    get_seed_fields,
    save_config,
)
from joulefed.deployment.certificates import Authority
from joulefed.deployment.placement import place_replicas
from joulefed.deployment.ports import reserve_ports
from joulefed.errors import InputError, JoulefedError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.codec import select_farm_members
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import MAX_MACHINE_COUNT, Membership
from joulefed.protocol.settings import ModelSettings, RoundSettings
from joulefed.supervisor.bootstrap import bootstrap_replica
from joulefed.supervisor.directory_lock import lock_data_directory

LOOPBACK_HOST = "127.0.0.1"
STOP_TIMEOUT_S = 10.0
KILL_TIMEOUT_S = 60.0


def create_gateway_config(membership: Membership, farm_id: str, tls: TlsFiles) -> ClientConfig:
    """Also store the farm's member list beside the certificate, if only that names the preferred owner."""
    config = ClientConfig(**get_gateway_seed_fields(membership, farm_id), tls=tls)
    farm_members = select_farm_members(membership, farm_id)
    if farm_members.preferred_names:
        MembershipCache(config).replace_seeds(farm_members)
    return config


class LocalCluster:
    """Replicas named `replica-1` and so on. The constructor bootstraps them, and `start` runs them.

    `hosts`, `ports` (each replica's first), `zones`, `command_prefixes`, `environments` (added variables) and
    `replica_overrides` (fields of ReplicaConfig) are keyed by replica name. `start_replica` reads the
    attributes `command_prefixes`, `environments` and `replica_configs`, so they may change between starts.
    """

    def __init__(
        self,
        directory: Path,
        round_settings: RoundSettings,
        *,
        replica_count: int = 3,
        partition_count: int = 1,
        model: ModelSettings | None = None,
        hosts: Mapping[str, str] | None = None,
        ports: Mapping[str, int] | None = None,
        zones: Mapping[str, str] | None = None,
        command_prefixes: Mapping[str, Sequence[str]] | None = None,
        environments: Mapping[str, Mapping[str, str]] | None = None,
        replica_overrides: Mapping[str, Mapping[str, Any]] | None = None,
        **common_overrides: Any,
    ) -> None:
        if not 1 <= replica_count <= MAX_MACHINE_COUNT:
            raise InputError(f"replica_count={replica_count} must be 1 to {MAX_MACHINE_COUNT}")
        self.directory = directory = directory.absolute()
        if (directory / "authority").exists():
            raise InputError(f"directory={directory} already contains a cluster")
        self.command_prefixes = dict(command_prefixes or {})
        self.environments = dict(environments or {})
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.authority = Authority.create(directory / "authority")
        self._reservations = contextlib.ExitStack()
        names = [f"replica-{number}" for number in range(1, replica_count + 1)]
        hosts, ports = hosts or {}, ports or {}
        addresses = [
            ReplicaAddress(name, hosts.get(name, LOOPBACK_HOST), ports.get(name) or self._reserve_ports())
            for name in names
        ]
        self.seed_membership = place_replicas(addresses, partition_count, zones)
        self.client_config = self.issue_client_config(Role.OPERATOR, "operator")
        self.client_config_path = directory / "client.toml"
        save_config(self.client_config_path, self.client_config)
        self._common_fields = fields = {
            "round": round_settings,
            "model": model or ModelSettings(),
            "zones": dict(zones) if zones else None,
            **common_overrides,
        }
        overrides = replica_overrides or {}
        self.replica_configs = {
            address.name: self._create_replica_config(address, {**fields, **overrides.get(address.name, {})})
            for address in addresses
        }
        with ThreadPoolExecutor() as executor:
            list(executor.map(bootstrap_replica, self.replica_configs.values()))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._reservations:
            self.stop()

    def get_config_path(self, name: str) -> Path:
        return self.directory / name / "replica.toml"

    def get_log_path(self, name: str) -> Path:
        return self.directory / name / "replica.log"

    def issue_client_config(self, role: Role, name: str, farm_id: str = "") -> ClientConfig:
        output_directory = self.directory / "clients" / uuid4().hex
        tls = self.authority.issue_certificate(output_directory, role, name, farm_id=farm_id)
        if farm_id:
            return create_gateway_config(self.seed_membership, farm_id, tls)
        return ClientConfig(**get_seed_fields(self.seed_membership), tls=tls)

    def issue_gateway_config(self, farm_id: str, gateway_id: str) -> ClientConfig:
        return self.issue_client_config(Role.GATEWAY, gateway_id, farm_id)

    def create_replica(self, host: str = LOOPBACK_HOST, port: int | None = None, **overrides: Any) -> str:
        """Write the configuration of a further replica, and return its name. It must still be registered."""
        address = ReplicaAddress(
            f"replica-{len(self.replica_configs) + 1}", host, port or self._reserve_ports()
        )
        seeds = (*MembershipCache(self.client_config).membership.addresses, address)
        fields = {**self._common_fields, "replicas": seeds, "groups": None, **overrides}
        self.replica_configs[address.name] = self._create_replica_config(address, fields)
        return address.name

    def start(self) -> None:
        """Start every replica that is not running. `OperatorClient.wait_until_ready` waits for them."""
        for name in self.replica_configs:
            if not self.is_running(name):
                self.start_replica(name)

    def is_running(self, name: str) -> bool:
        return name in self.processes and self.processes[name].poll() is None

    def start_replica(self, name: str) -> None:
        """Start the replica as the leader of a new process group. It stops if this process exits."""
        if self.is_running(name):
            raise JoulefedError(f"replica name={name!r} is already running")
        self.kill_replica(name)
        config_path = self.get_config_path(name)
        save_config(config_path, self.replica_configs[name])
        arguments = ["coordinator", "run", "--config", str(config_path), "--stop-on-stdin-close"]
        with self.get_log_path(name).open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*self.command_prefixes.get(name, ()), sys.executable, "-m", "joulefed", *arguments],
                env={**os.environ, **self.environments.get(name, {})},
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def signal_replica(self, name: str, signal_number: int) -> None:
        """Send a signal, such as SIGSTOP, to every process of the replica."""
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.processes[name].pid, signal_number)

    def kill_replica(self, name: str) -> None:
        """Kill the replica's process group, and return when no process uses its data directory."""
        process = self.processes.get(name)
        if process is None or process.stdin is None or process.stdin.closed:
            return
        self.signal_replica(name, signal.SIGKILL)
        process.wait()
        process.stdin.close()
        with lock_data_directory(self.replica_configs[name].data_directory, KILL_TIMEOUT_S):
            pass

    def stop(self) -> None:
        for name in filter(self.is_running, self.processes):
            self.processes[name].terminate()
            self.signal_replica(name, signal.SIGCONT)
        for name, process in self.processes.items():
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(STOP_TIMEOUT_S)
            self.kill_replica(name)

    def _reserve_ports(self) -> int:
        return self._reservations.enter_context(reserve_ports(LOOPBACK_HOST))

    def _create_replica_config(self, address: ReplicaAddress, fields: Mapping[str, Any]) -> ReplicaConfig:
        directory = self.directory / address.name
        config = ReplicaConfig(
            name=address.name,
            tls=self.authority.issue_certificate(directory, Role.REPLICA, address.name, host=address.host),
            **{"data_directory": directory / "data", **get_seed_fields(self.seed_membership), **fields},
        )
        save_config(self.get_config_path(address.name), config)
        return config
