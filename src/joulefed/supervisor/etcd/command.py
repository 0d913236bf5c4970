"""The command line of an etcd member."""

import math
import os
import re
import socket
from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from joulefed.config import ReplicaAddress, ReplicaConfig
from joulefed.storage.factory import ETCD_DIRECTORY_NAME
from joulefed.supervisor.etcd.executable import EtcdExecutable

# A new leader is elected 0.7 to 1.4 s after the old one fails, within the workers' failover timeout.
ELECTION_TIMEOUT_MS = 700
HEARTBEAT_INTERVAL_MS = ELECTION_TIMEOUT_MS // 5  # The longest that etcd accepts.
# More threads than its load needs make etcd spend CPU on waking them (journal/scaling.md).
PARTITIONS_PER_THREAD = 16
_CONFIGURING_VARIABLE = re.compile("ETCD_.*|.*_PROXY", re.IGNORECASE)


def get_etcd_directory(config: ReplicaConfig) -> Path:
    return config.data_directory.absolute() / ETCD_DIRECTORY_NAME


def resolve_bind_address(config: ReplicaConfig) -> str:
    """etcd binds only to IP addresses."""
    return str(socket.getaddrinfo(config.bind_host, None, type=socket.SOCK_STREAM)[0][4][0])


def build_member_command(
    config: ReplicaConfig,
    etcd: EtcdExecutable,
    trusted_root: Path,
    revocation_list: Path,
    peer_urls: Mapping[str, str] | None = None,
    peer_revocation_list: Path | None = None,
) -> list[str]:
    """Return the command of a member that connects to its peers. It can never create a cluster.

    A member without data needs the `peer_urls` of all others, under any distinct names.
    """
    listen_address = replace(config.address, host=resolve_bind_address(config))
    flags: dict[str, object] = {
        "listen-peer-urls": listen_address.etcd_peer_url,
        "listen-client-urls": listen_address.etcd_client_url,
        "heartbeat-interval": HEARTBEAT_INTERVAL_MS,
        "election-timeout": ELECTION_TIMEOUT_MS,
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "10s",
        "backend-batch-interval": "1s",  # The write-ahead log, not the database file, makes a swap durable.
        "snapshot-count": 5000,
        "max-snapshots": 2,
        "max-wals": 2,
        "log-level": "warn",  # A member logs its own removal as a warning.
        # With this check, etcd adds no learner while a voter is down. The supervisors check the majority.
        "strict-reconfig-check": "false",
        "client-crl-file": revocation_list,
        "peer-crl-file": peer_revocation_list or revocation_list,
    }
    for prefix in ("", "peer-"):
        flags[f"{prefix}cert-file"] = config.tls.certificate
        flags[f"{prefix}key-file"] = config.tls.key
        flags[f"{prefix}trusted-ca-file"] = trusted_root
        flags[f"{prefix}client-cert-auth"] = "true"
    # Behind NAT or on a host with several addresses, a peer's source address is not in its certificate.
    prefix = "experimental-" if etcd.version < (3, 6) else ""
    flags[f"{prefix}peer-skip-client-san-verification"] = "true"
    return _build_command(config, etcd, peer_urls or {}, flags)


def build_isolated_command(
    config: ReplicaConfig,
    etcd: EtcdExecutable,
    new_token: str | None = None,
    replicas: Sequence[ReplicaAddress] = (),
) -> list[str]:
    """Return the command of a member with no certificate and no TCP listener, which no peer can reach.

    With `new_token`, the member writes the first entries of a new cluster of `replicas`.
    """
    flags: dict[str, object] = {
        "listen-peer-urls": "unix://peer:0",  # Socket files in the working directory.
        "listen-client-urls": "unix://client:0",
        "heartbeat-interval": 10,
        "election-timeout": 50,
        "log-level": "info",
    }
    if new_token is not None:
        flags |= {"initial-cluster-state": "new", "initial-cluster-token": new_token}
    return _build_command(config, etcd, {replica.name: replica.etcd_peer_url for replica in replicas}, flags)


def build_environment(config: ReplicaConfig) -> dict[str, str]:
    """Return this process's environment, with a thread limit and without the variables that configure etcd.

    That includes every proxy: before Go 1.16, `http_proxy` also applies to the peers' https URLs.
    """
    inherited = {
        name: value
        for name, value in os.environ.items()
        if name == "ETCD_UNSUPPORTED_ARCH" or not _CONFIGURING_VARIABLE.fullmatch(name)
    }
    return {**inherited, "GOMAXPROCS": str(math.ceil(config.partition_count / PARTITIONS_PER_THREAD))}


def _build_command(
    config: ReplicaConfig, etcd: EtcdExecutable, peer_urls: Mapping[str, str], flags: Mapping[str, object]
) -> list[str]:
    peer_urls = {**peer_urls, config.name: config.address.etcd_peer_url}
    all_flags = {
        "name": config.name,
        "data-dir": get_etcd_directory(config),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": "existing",
        "initial-advertise-peer-urls": config.address.etcd_peer_url,
        "advertise-client-urls": config.address.etcd_client_url,
        "pre-vote": "true",  # An isolated member does not increase its term.
        "logger": "zap",
        "log-outputs": "stderr",
        **flags,
    }
    return [str(etcd.path), *(f"--{name}={value}" for name, value in all_flags.items())]
