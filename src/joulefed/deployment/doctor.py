"""Preflight checks of a replica's, a gateway's or a client's configuration and machine."""

import asyncio
import contextlib
import errno
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509

from joulefed.client.calls import RevocationsPendingError, call_endpoint
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, ConfigKind, ReplicaAddress, ReplicaConfig, load_config
from joulefed.deployment.access import find_authority, resend_revocations
from joulefed.deployment.certificates import RENEWAL_DAYS, get_identity, parse_host
from joulefed.deployment.findings import Finding, Severity
from joulefed.deployment.fleet_checks import check_fleet
from joulefed.deployment.gateway_checks import (
    check_admission,
    check_broker,
    check_forecast_broker,
    check_jobs,
    check_labels,
    check_noise,
    check_sensors,
)
from joulefed.deployment.growth import check_partition_count
from joulefed.deployment.ports import check_port_is_free
from joulefed.errors import InputError, JoulefedError, UnavailableError
from joulefed.gateway.certificate import COPY_BUNDLE_FIX, RENEWAL_FIX, find_certificate_fault
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.connection_faults import classify_error
from joulefed.isolation.loading import load_trainer
from joulefed.membership_cache import MembershipCache, apply_cached_membership
from joulefed.protocol.endpoints import HEALTH
from joulefed.protocol.identity import Role
from joulefed.protocol.operator import Parameters
from joulefed.protocol.settings import ModelSettings
from joulefed.runtime.addresses import is_loopback_literal, resolves_to_loopback
from joulefed.runtime.http import create_session
from joulefed.supervisor.bootstrap import list_data_files
from joulefed.supervisor.certificate_files import load_certificates
from joulefed.supervisor.directory_lock import is_data_directory_locked
from joulefed.supervisor.etcd.admin import fetch_member_versions, find_version_mismatch
from joulefed.supervisor.etcd.executable import find_etcd, format_version, parse_version
from joulefed.supervisor.start_gate.client import GateClient
from joulefed.tls import create_client_context

MAX_CLOCK_SKEW_S = 2.0
MAX_FSYNC_S = 0.1
MIN_FREE_BYTES = 2**30
MIN_MAINTAINED_ETCD_VERSION = (3, 5)
REQUEST_TIMEOUT_S = 3.0
REVOCATION_FIX = "run `joulefed certificate revoke --cluster DIR`"


def diagnose_config(path: Path) -> list[Finding]:
    kind = load_config(path, ConfigKind)
    config = load_config(
        path, GatewayConfig if kind.gateway_id else ReplicaConfig if kind.name else ClientConfig
    )
    config = apply_cached_membership(config)
    removed_names = asyncio.run(_find_removed_names(config))
    if isinstance(config, ReplicaConfig) and config.name in removed_names:
        fix = "stop it, and delete its bundle; to use this machine again, run `joulefed replica add`"
        return [Finding("member", Severity.FAILED, f"{config.name} was removed from the cluster", fix)]
    findings = [_check_certificate(config), *_check_revocations(path)]
    if findings[0].status is not Severity.FAILED:
        findings += [
            _check_key_permissions(config.tls.key),
            *asyncio.run(_check_replicas(config, removed_names)),
        ]
    if isinstance(config, ReplicaConfig | GatewayConfig):
        findings += [*_check_word_size(), _check_disk(config.data_directory), _check_trainer(config)]
    if isinstance(config, ReplicaConfig):
        findings += [_check_ports(config), *_check_listen_host(config), *_check_metadata_store(config)]
    if isinstance(config, GatewayConfig):
        findings += [
            *check_admission(config),
            *check_labels(config),
            *check_noise(config),
            *check_broker(config),
            *check_forecast_broker(config),
            *check_sensors(config),
            *check_jobs(config),
        ]
    elif any(item.check.startswith("replica ") and item.status is Severity.OK for item in findings):
        findings += asyncio.run(_check_cluster(config, path))
    return findings


async def _find_removed_names(config: ClientConfig) -> set[str]:
    """Also ask the replicas, since a bundle that was not in use during a removal has not heard of it."""
    memberships = [MembershipCache(config).membership]
    with contextlib.suppress(InputError):  # The check "certificate" reports unusable TLS files.
        async with GateClient(config.tls) as gates:
            replies = (await gates.fetch_statuses(config.replicas)).replies
        memberships += [reply.membership for reply in replies.values() if reply.membership]
    return {name for membership in memberships for name in membership.removed_names}


async def _check_cluster(config: ClientConfig, path: Path) -> list[Finding]:
    try:
        async with OperatorClient(config) as client:
            if (await client.get_status(include_replicas=False)).awaits_revocations:
                await resend_revocations(path, config)
            return [*await check_fleet(client, path), await check_partition_count(client)]
    except (RevocationsPendingError, PermissionError):  # Only its owner can read the authority.
        detail = "no gateway is served until the revocations have been resent"
        return [Finding("restore", Severity.FAILED, detail, REVOCATION_FIX)]
    except JoulefedError as error:
        return [Finding("gateways", Severity.WARNING, f"not checked: {error}", "repeat the command")]


def _check_certificate(config: ClientConfig) -> Finding:
    try:
        create_client_context(config.tls)
    except InputError as error:
        return Finding("certificate", Severity.FAILED, str(error), COPY_BUNDLE_FIX)
    if fault := find_certificate_fault(config.tls):
        return Finding("certificate", Severity.FAILED, fault.error, fault.fix)
    certificate = load_certificates(config.tls.certificate)[0]
    identity, expiry = get_identity(certificate), certificate.not_valid_after_utc
    detail = f"{identity.role} {identity.name!r}, valid until {expiry:%Y-%m-%d}"
    if not _matches_config(certificate, config):
        return Finding(
            "certificate", Severity.FAILED, f"{detail}, is for another name or host", COPY_BUNDLE_FIX
        )
    if (expiry - datetime.now(UTC)).days < RENEWAL_DAYS:
        return Finding("certificate", Severity.WARNING, detail, RENEWAL_FIX)
    return Finding("certificate", Severity.OK, detail)


def _check_revocations(config_path: Path) -> Iterator[Finding]:
    with contextlib.suppress(OSError, InputError):  # Only its owner can read the authority.
        if (authority := find_authority(config_path)) and (serials := authority.list_pending_serials()):
            detail = f"the cluster has not confirmed {len(serials)} revocation(s)"
            yield Finding("revocations", Severity.FAILED, detail, REVOCATION_FIX)


def _matches_config(certificate: x509.Certificate, config: ClientConfig) -> bool:
    identity = get_identity(certificate)
    if isinstance(config, GatewayConfig):
        return (identity.farm_id, identity.name) == (config.farm_id, config.gateway_id)
    if isinstance(config, ReplicaConfig):
        return (identity.role, identity.name) == (Role.REPLICA, config.name) and (
            parse_host(config.address.host)
            in certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        )
    return True


def _check_key_permissions(key: Path) -> Finding:
    mode = key.stat().st_mode & 0o777
    if mode & 0o077:
        return Finding(
            "key", Severity.FAILED, f"mode {mode:o} lets other users access it", f"chmod 600 {key}"
        )
    return Finding("key", Severity.OK, "private to its owner")


async def _check_replicas(config: ClientConfig, removed_names: set[str]) -> list[Finding]:
    replicas = [replica for replica in config.all_replicas if replica.name not in removed_names]
    async with GateClient(config.tls) as gates:
        results = await asyncio.gather(*(_check_replica(gates, config, item) for item in replicas))
    findings = [finding for result in results for finding in result]
    # A replica is checked before the cluster's first start, but a client needs a cluster that serves.
    if not isinstance(config, ReplicaConfig) and all(item[0].status is Severity.WARNING for item in results):
        findings.append(Finding("cluster", Severity.FAILED, "no replica serves", "fix the replicas above"))
    return findings


async def _check_replica(gates: GateClient, config: ClientConfig, replica: ReplicaAddress) -> list[Finding]:
    check, url, sent_unix_s = f"replica {replica.name}", replica.get_worker_url(0), time.time()
    try:
        health = await call_endpoint(gates.session, url, HEALTH, Parameters(), REQUEST_TIMEOUT_S)
        finding, unix_time_s = Finding(check, Severity.OK, f"serves at {url}"), health.unix_time_s
        with contextlib.suppress(UnavailableError):  # A supervisor refuses a gateway's certificate.
            gate = await gates.fetch_status(replica)
            if detail := gate.disk_error or gate.etcd_error:
                finding = Finding(check, Severity.WARNING, detail, "check its disk, and read its log")
        if differences := _list_model_differences(config, health.model):
            detail = f"{' and '.join(differences)} in the cluster"
            finding = Finding(check, Severity.FAILED, detail, "give [model] the cluster's values")
    except UnavailableError as error:
        try:
            gate = await gates.fetch_status(replica)
        except UnavailableError:
            fix = f"{classify_error('replica', str(error)).fix}; it uses the ports from {replica.port} up"
            return [Finding(check, Severity.WARNING, str(error), fix)]
        detail = f"{gate.state}: {gate.detail or error}"
        finding, unix_time_s = Finding(check, Severity.WARNING, detail, "read its log"), gate.unix_time_s
    except JoulefedError as error:
        return [Finding(check, Severity.FAILED, str(error), "issue a new certificate for this bundle")]
    # The replica read its clock between the request and the reply, so latency never counts as skew.
    skew_s = max(sent_unix_s - unix_time_s, unix_time_s - time.time(), 0.0)
    check, detail = f"clock {replica.name}", f"differs from this machine's by {skew_s:.1f} s"
    if skew_s > MAX_CLOCK_SKEW_S:
        return [finding, Finding(check, Severity.WARNING, detail, "enable NTP on both machines")]
    return [finding, Finding(check, Severity.OK, detail)]


def _check_word_size() -> Iterator[Finding]:
    if sys.maxsize < 2**32:
        yield Finding("system", Severity.FAILED, "Python is a 32-bit build", "install a 64-bit system")


def _list_model_differences(config: ClientConfig, expected: ModelSettings | None) -> list[str]:
    if expected is None or not isinstance(config, ReplicaConfig | GatewayConfig):
        return []
    return config.model.list_differences(expected)


def _check_disk(data_directory: Path) -> Finding:
    try:
        directory = next(path for path in (data_directory, *data_directory.parents) if path.exists())
        with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
            started_at_s = time.monotonic()
            file.write(bytes(4096))
            os.fsync(file.fileno())
            fsync_s = time.monotonic() - started_at_s
    except OSError as error:
        is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
        fix = "free space" if is_full else "make data_directory writable by this user"
        return Finding("disk", Severity.FAILED, f"{data_directory}: {error.strerror}", fix)
    free_bytes = shutil.disk_usage(directory).free
    detail = f"{free_bytes / 2**30:.1f} GiB free, fsync takes {fsync_s * 1000:.0f} ms"
    if free_bytes < MIN_FREE_BYTES:
        return Finding("disk", Severity.FAILED, detail, "free space, or run `joulefed model prune`")
    if fsync_s > MAX_FSYNC_S:
        return Finding("disk", Severity.WARNING, detail, "move data_directory to an SSD")
    return Finding("disk", Severity.OK, detail)


def _check_trainer(config: ReplicaConfig | GatewayConfig) -> Finding:
    try:
        load_trainer(config.model)
    except InputError as error:
        return Finding("trainer", Severity.FAILED, str(error), "install its package beside joulefed")
    return Finding("trainer", Severity.OK, config.model.trainer)


def _check_ports(config: ReplicaConfig) -> Finding:
    ports = range(config.address.port, config.address.get_worker_port(config.partition_count))
    if is_data_directory_locked(config.data_directory):
        return Finding("ports", Severity.OK, "not checked while the replica runs")
    for port in ports:
        try:
            check_port_is_free(config.bind_host, port)
        except OSError as error:
            fix = "stop the program on that port, or set listen_host to an address of this machine"
            return Finding("ports", Severity.FAILED, f"{config.bind_host}:{port}: {error.strerror}", fix)
    return Finding("ports", Severity.OK, f"{ports[0]} to {ports[-1]} are free on {config.bind_host}")


def _check_listen_host(config: ReplicaConfig) -> Iterator[Finding]:
    remote_hosts = [replica.host for replica in config.all_replicas if not is_loopback_literal(replica.host)]
    if remote_hosts and resolves_to_loopback(config.bind_host):
        detail = f"{config.bind_host} is a loopback address, but the cluster has the host {remote_hosts[0]}"
        fix = "set listen_host to an address that other machines reach, unless a proxy forwards to it"
        yield Finding("address", Severity.WARNING, detail, fix)


def _check_metadata_store(config: ReplicaConfig) -> Iterator[Finding]:
    if config.seed_membership.is_storage_only(config.name):
        return
    if config.peers:
        yield asyncio.run(_check_etcd(config))
    if not list_data_files(config.data_directory):
        fix = "run `joulefed cluster bootstrap` if the cluster is new; any other replica needs nothing"
        yield Finding("data", Severity.WARNING, f"{config.data_directory} is empty", fix)


async def _check_etcd(config: ReplicaConfig) -> Finding:
    try:
        etcd = find_etcd(config.etcd_executable)
    except InputError as error:
        return Finding("etcd", Severity.FAILED, str(error), "install the package etcd-server")
    versions = {}
    with contextlib.suppress(InputError):  # The check "certificate" reports unusable TLS files.
        async with create_session(create_client_context(config.tls)) as session:
            versions = await fetch_member_versions(session, config.peers)
    if mismatch := find_version_mismatch(etcd, versions):
        detail, _, fix = mismatch.partition(": ")
        return Finding("etcd", Severity.FAILED, detail, fix)
    fix = "upgrade the next replica only once `joulefed status` shows every replica as ready"
    detail = f"version {format_version(etcd.version)} at {etcd.path}"
    for name, version in sorted(versions.items()):
        if parse_version(version.server)[:2] != etcd.version[:2]:
            return Finding("etcd", Severity.WARNING, f"{detail}; {name} runs {version.server}", fix)
    if etcd.version < MIN_MAINTAINED_ETCD_VERSION:
        return Finding(
            "etcd", Severity.WARNING, f"{detail} gets no more fixes", "upgrade to the newest etcd 3.5"
        )
    return Finding("etcd", Severity.OK, detail)
