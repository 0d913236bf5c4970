"""The operator's cluster directory: the authority, and one bundle for each replica, gateway and client.

A bundle is a directory with a configuration, a certificate and its key. It works wherever it is copied.
"""

import shutil
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, Self

import msgspec
from msgspec.structs import replace

from joulefed.config import (
    AnyConfig,
    ClientConfig,
    ConfigKind,
    ReplicaAddress,
    ReplicaConfig,
    convert_fields,
    get_gateway_seed_fields,
    get_seed_fields,
    load_config,
    save_config,
)
from joulefed.coordinator.state.scheduling import choose_commit_interval
from joulefed.deployment.certificates import PEM, Authority, check_subject_name, get_identity, get_tls_files
from joulefed.deployment.service_files import (
    update_prometheus_targets,
    write_prometheus_files,
    write_systemd_unit,
)
from joulefed.deployment.specification import ClusterSpecification
from joulefed.errors import InputError, translate_errors
from joulefed.gateway.config import GatewayConfig
from joulefed.membership_cache import CACHE_FILE_NAME, MembershipCache
from joulefed.protocol.codec import select_farm_members
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import Membership, MemberState
from joulefed.runtime.filenames import encode_file_name
from joulefed.runtime.output_files import write_output_file
from joulefed.supervisor.certificate_files import load_certificates

SPECIFICATION_FILE_NAME = "cluster.toml"
OPERATOR_NAME = "operator"
MONITORING_NAME = "prometheus"


class GatewayBundle(msgspec.Struct, frozen=True):
    farm_id: str
    gateway_id: str
    config: Path
    has_new_certificate: bool


class Deployment:
    def __init__(self, directory: Path) -> None:
        path = directory / SPECIFICATION_FILE_NAME
        if not path.is_file():
            raise InputError(f"{path} does not exist: --cluster must be the directory of `cluster init`")
        self.directory = directory
        self.specification = load_config(path, ClusterSpecification)
        self.authority = Authority(directory / "authority")

    @classmethod
    def create(cls, directory: Path, specification: ClusterSpecification) -> Self:
        """Write the authority and the bundles of the replicas, an operator and Prometheus."""
        with translate_errors(OSError, directory):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            if any(directory.iterdir()):
                raise InputError(f"{directory} is not empty")
            try:
                return cls._write_directory(directory, specification)
            except FileExistsError:  # Another process has created the authority.
                raise
            except BaseException:  # The repeated command needs an empty directory.
                (directory / SPECIFICATION_FILE_NAME).unlink(missing_ok=True)
                for name in ("replicas", "clients", "authority"):
                    shutil.rmtree(directory / name, ignore_errors=True)
                raise

    @classmethod
    def _write_directory(cls, directory: Path, specification: ClusterSpecification) -> Self:
        Authority.create(directory / "authority")
        save_config(directory / SPECIFICATION_FILE_NAME, specification)
        deployment = cls(directory)
        for address in specification.all_replicas:
            deployment._write_replica_bundle(address)
        deployment.write_client_bundle(Role.OPERATOR, OPERATOR_NAME)
        monitoring_path = deployment.write_client_bundle(Role.READ_ONLY, MONITORING_NAME)
        write_prometheus_files(monitoring_path.parent, load_config(monitoring_path, ClientConfig))
        return deployment

    def get_replica_config_path(self, name: str) -> Path:
        return self.directory / "replicas" / name / "replica.toml"

    def get_client_config_path(self, name: str = OPERATOR_NAME) -> Path:
        return self.directory / "clients" / encode_file_name(name) / "client.toml"

    def choose_operator_config(self, config_path: Path | None) -> Path:
        """Return `config_path`, or else the operator's own. Raise InputError if it is another cluster's."""
        if config_path is None:
            return self.get_client_config_path()
        self.authority.read_issued_serial(load_config(config_path, AnyConfig).tls.certificate)
        return config_path

    def write_client_bundle(self, role: Role, name: str) -> Path:
        """Write the bundle of a person or a program, and return the path of its configuration."""
        check_subject_name("name", name)
        path = self.get_client_config_path(name)
        if path.exists() and self._has_unrevoked_certificate(path.parent):  # `path` is written last.
            raise InputError(f"name={name!r} already has the bundle {path.parent}")
        self.authority.issue_certificate(path.parent, role, name)
        config = ClientConfig(**self._get_client_fields(path.parent))
        MembershipCache(config).adopt_membership(self._read_membership())
        save_config(path, config)
        return path

    def enroll_gateways(self, rows: Sequence[Mapping[str, Any]]) -> list[GatewayBundle]:
        """Write a bundle for each row of GatewayConfig fields, or none if a row is invalid.

        An existing bundle keeps the fields that its row omits, and its certificate unless that is revoked.
        """
        bundles, membership = [], self._read_membership()
        for path, config in [self._build_gateway_config(row) for row in rows]:
            needs_certificate = not self._has_unrevoked_certificate(path.parent)
            if needs_certificate:
                name, farm_id = config.gateway_id, config.farm_id
                self.authority.issue_certificate(path.parent, Role.GATEWAY, name, farm_id=farm_id)
            if membership is not None and (needs_certificate or not path.exists()):
                cache = MembershipCache(config)
                farm_members = select_farm_members(membership, config.farm_id)
                cache.adopt_membership(farm_members)
                if membership.groups:  # Only this file can name the voters.
                    cache.replace_seeds(farm_members)
            save_config(path, config)
            write_systemd_unit(path.parent, Role.GATEWAY)
            bundles.append(GatewayBundle(config.farm_id, config.gateway_id, path, needs_certificate))
        return bundles

    def list_gateways(
        self, is_revoked: bool = False, farm_ids: Iterable[str] | None = None
    ) -> list[GatewayConfig]:
        """Return the gateways of `farm_ids`, or of all farms, whose revocation state is `is_revoked`."""
        root = self.directory / "gateways"
        directories = (
            root.glob("*") if farm_ids is None else (root / encode_file_name(item) for item in farm_ids)
        )
        paths = sorted(path for directory in directories for path in directory.glob("*/gateway.toml"))
        return [
            load_config(path, GatewayConfig)
            for path in paths
            if self._has_unrevoked_certificate(path.parent) != is_revoked
        ]

    def renew_certificates(self, within_days: int, validity_days: int) -> list[Path]:
        """Renew each unrevoked bundle that expires within `within_days`. Only a gateway keeps its key."""
        hosts = {replica.name: replica.host for replica in self.specification.all_replicas}
        threshold = datetime.now(UTC) + timedelta(days=within_days)
        patterns = ("replicas/*", "clients/*", "gateways/*/*")
        bundle_directories = sorted(path for pattern in patterns for path in self.directory.glob(pattern))
        renewed = []
        for directory in filter(self._has_unrevoked_certificate, bundle_directories):
            certificate = load_certificates(get_tls_files(directory).certificate)[0]
            if certificate.not_valid_after_utc > threshold:
                continue
            if (identity := get_identity(certificate)).role is Role.GATEWAY:
                extended = self.authority.extend_certificate(certificate, validity_days)
                write_output_file(get_tls_files(directory).certificate, extended.public_bytes(PEM))
            else:
                host = hosts.get(identity.name, "")
                self.authority.issue_certificate(
                    directory, identity.role, identity.name, host=host, validity_days=validity_days
                )
            renewed.append(directory)
        return renewed

    def read_gateway_seeds(self, farm_id: str, gateway_id: str) -> tuple[str, ...]:
        """Return the replicas' names in the gateway's bundle; none if this directory lacks it."""
        config = self.read_gateway_config(farm_id, gateway_id)
        return tuple(item.name for item in config.replicas) if config else ()

    def read_gateway_config(self, farm_id: str, gateway_id: str) -> AnyConfig | None:
        path = self.directory.joinpath(
            "gateways", *map(encode_file_name, (farm_id, gateway_id)), "gateway.toml"
        )
        return load_config(path, AnyConfig) if path.exists() else None

    def record_membership(self, membership: Membership, zones: dict[str, str] | None = None) -> None:
        """Make the bundles here, and those written later, work with the cluster's current replicas."""
        seed_fields = get_seed_fields(membership) | {"zones": zones or self.specification.zones}
        self.specification = replace(self.specification, **seed_fields)
        # Without groups, the file gains no setting, so that the release that created it can still read it.
        path = self.directory / SPECIFICATION_FILE_NAME
        with translate_errors(OSError, path):
            fields = msgspec.toml.decode(path.read_text("utf-8-sig"))
        fields = {name: value for name, value in (fields | seed_fields).items() if value is not None}
        write_output_file(path, msgspec.toml.encode(fields))
        for pattern in ("replicas/*/replica.toml", "clients/*/client.toml"):
            for path in self.directory.glob(pattern):
                MembershipCache(load_config(path, AnyConfig)).adopt_membership(membership)
        self._update_gateway_lists(membership)
        update_prometheus_targets(self.get_client_config_path(MONITORING_NAME).parent, membership)

    def _update_gateway_lists(self, membership: Membership) -> None:
        """Skip the bundles that know a replica, from which their gateways learn the list."""
        addresses = {member.address for member in membership.all_members}
        usable_contents = set()  # Of the bundles' list files. Thousands are equal, and parsing is slow.
        for directory in self.directory.glob("gateways/*/*"):
            content = None
            with suppress(OSError):
                content = (directory / CACHE_FILE_NAME).read_bytes()
            path = directory / "gateway.toml"
            if content in usable_contents or not path.exists():
                continue
            config = load_config(path, AnyConfig)
            cache = MembershipCache(config)
            known = cache.membership
            awaits_member = known.select_names(MemberState.REGISTERED) and not membership.groups
            if awaits_member or addresses.isdisjoint(known.addresses):
                cache.adopt_membership(select_farm_members(membership, load_config(path, ConfigKind).farm_id))
            elif content is not None and known != config.seed_membership:  # The list is that of the file.
                usable_contents.add(content)

    def write_added_replica_bundle(self, address: ReplicaAddress, membership: Membership) -> None:
        """Write the bundle unless it exists, with the settings in the bundle of the oldest replica."""
        path = self.get_replica_config_path(address.name)
        if path.exists():
            return
        other_paths = (self.get_replica_config_path(member.name) for member in membership.members)
        fields: dict[str, Any] = {"round": self.specification.round}
        if other_path := next(filter(Path.exists, other_paths), None):
            fields = msgspec.structs.asdict(load_config(other_path, ReplicaConfig))
        fields |= self._get_client_fields(path.parent) | {
            "name": address.name,
            "data_directory": path.parent / "data",
            "listen_host": None,
            "zones": self.specification.zones,
            "model": replace(self.specification.model, initial_weights=None, tensor_kinds=None),
        }
        self.authority.issue_certificate(path.parent, Role.REPLICA, address.name, host=address.host)
        write_systemd_unit(path.parent, Role.REPLICA)
        MembershipCache(config := ReplicaConfig(**fields)).adopt_membership(membership)
        save_config(path, config)

    def _read_membership(self) -> Membership | None:
        """Return the newest list in the bundle of a replica or a client."""
        patterns = ("replicas/*/replica.toml", "clients/*/client.toml")
        paths = (path for pattern in patterns for path in self.directory.glob(pattern))
        memberships = (MembershipCache(load_config(path, AnyConfig)).membership for path in paths)
        return max(memberships, key=lambda membership: membership.generation, default=None)

    def _write_replica_bundle(self, address: ReplicaAddress) -> None:
        path = self.get_replica_config_path(address.name)
        self.authority.issue_certificate(path.parent, Role.REPLICA, address.name, host=address.host)
        model = self.specification.model
        if model.initial_weights is not None:
            file_name = f"initial-weights{Path(model.initial_weights).suffix}"
            shutil.copyfile(model.initial_weights, path.parent / file_name)
            model = replace(model, initial_weights=file_name)
        config = ReplicaConfig(
            **self._get_client_fields(path.parent),
            name=address.name,
            data_directory=path.parent / "data",
            round=self.specification.round,
            commit_interval_s=choose_commit_interval(self.specification.partition_count),
            model=model,
            zones=self.specification.zones,
        )
        save_config(path, config)
        write_systemd_unit(path.parent, Role.REPLICA)

    def _build_gateway_config(self, row: Mapping[str, Any]) -> tuple[Path, GatewayConfig]:
        directory = self.directory / "gateways"
        for key in ("farm_id", "gateway_id"):
            check_subject_name(key, row[key])
            directory /= encode_file_name(row[key])
        path = directory / "gateway.toml"
        if path.exists():
            fields = msgspec.structs.asdict(load_config(path, GatewayConfig))
        else:
            model = replace(self.specification.model, initial_weights=None, tensor_kinds=None)
            fields = get_gateway_seed_fields(self.specification.membership, row["farm_id"]) | {
                "tls": get_tls_files(directory),
                "data_directory": directory / "data",
                "model": model,
            }
        return path, convert_fields({**fields, **row}, GatewayConfig)

    def _get_client_fields(self, bundle_directory: Path) -> dict[str, Any]:
        return get_seed_fields(self.specification.membership) | {"tls": get_tls_files(bundle_directory)}

    def _has_unrevoked_certificate(self, bundle_directory: Path) -> bool:
        path = get_tls_files(bundle_directory).certificate
        return path.exists() and not self.authority.is_revoked(
            get_identity(load_certificates(path)[0]).serial
        )
