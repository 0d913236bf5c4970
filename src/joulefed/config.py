"""TOML configuration of replicas and clients."""

import re
from codecs import BOM_UTF8
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Meta

from joulefed.errors import InputError, translate_errors
from joulefed.protocol.codec import select_farm_members
from joulefed.protocol.fields import Name, Positive
from joulefed.protocol.membership import (
    MAX_REPLICA_COUNT,
    Group,
    Member,
    Membership,
    PartitionCount,
    check_groups,
)
from joulefed.protocol.membership import ReplicaAddress as ReplicaAddress
from joulefed.protocol.settings import ModelSettings, RoundSettings, Settings, check_cluster_policy
from joulefed.runtime.addresses import choose_bind_host
from joulefed.runtime.fsync import sync_path
from joulefed.runtime.output_files import write_output_file

MAX_CONFIG_BYTES = 2**22
DOWNGRADE_GUARD = b"""\
# Keep this key. Releases before 0.4.0 refuse it, because their restore would lower the model version.
forbids_downgrade_after_restore = true
"""
ConfigT = TypeVar("ConfigT", bound=msgspec.Struct)
# tomllib's time and memory are quadratic in the number of parts of a dotted key.
_DEEP_KEY = re.compile(rb"""(?:\.[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+){32}""")


class TlsFiles(Settings, frozen=True):
    """PEM files of the cluster's certificate authority and of one identity."""

    authority: Path
    certificate: Path
    key: Path


class ClientConfig(Settings, frozen=True, kw_only=True):
    """What an operator, a gateway or a replica needs to reach the cluster."""

    partition_count: PartitionCount
    replicas: Annotated[tuple[ReplicaAddress, ...], Meta(min_length=1)]
    tls: TlsFiles
    groups: tuple[Group, ...] | None = None  # With these, `replicas` lists only the voters.

    @property
    def seed_membership(self) -> Membership:
        """Generation 0, which holds until the cluster's replicas or partitions change."""
        return build_seed_membership(self.partition_count, self.replicas, self.groups)

    @property
    def all_replicas(self) -> list[ReplicaAddress]:
        return [member.address for member in self.seed_membership.all_members]


class AnyConfig(ClientConfig, frozen=True, forbid_unknown_fields=False):
    """The client's part of any configuration file, so that a replica's own file serves `--config` too."""


class ReplicaConfig(ClientConfig, frozen=True, kw_only=True):
    """Configuration of one replica. `round`, `model` and `start_paused` only seed a new cluster."""

    name: Name
    data_directory: Path
    round: RoundSettings
    model: ModelSettings = ModelSettings()
    # Lets a program connect its fleet before the first round. Off by default, because no round then opens
    # until `joulefed resume`. Set it for a demo or a measurement (journal/stand-in-fleet.md).
    start_paused: bool = False
    listen_host: str | None = None  # Default: the advertised host.
    etcd_executable: Path | None = None  # Default: `etcd` on PATH.
    worker_process_count: PartitionCount | None = None  # Default: one per core, at most one per partition.
    time_scale: Positive = 1.0
    failover_timeout_s: Positive = 2.0  # Real seconds, whatever `time_scale` is.
    commit_interval_s: Positive = 0.15  # Between a partition's commits; longer with many partitions.
    retention_s: Positive = 7 * 86400.0
    segment_quota_bytes: Annotated[int, Meta(gt=0)] = 20 * 2**30
    zones: dict[str, str] | None = None  # By replica name, of this one and the earlier ones. For `status`.
    forbids_downgrade_after_restore: bool | None = None  # See `forbid_downgrade`.

    def __post_init__(self) -> None:
        check_cluster_policy(self.round)
        names = [replica.name for replica in self.replicas]
        if len(names) > MAX_REPLICA_COUNT or len(set(names)) != len(names):
            raise ValueError(f"replicas must list 1 to {MAX_REPLICA_COUNT} distinct names, not {names}")
        if self.groups:
            check_groups(self.groups, self.replicas, self.partition_count)
        all_names = [replica.name for replica in self.all_replicas]
        if self.name not in all_names:
            raise ValueError(f"name={self.name!r} is not one of replicas={all_names}")

    @property
    def address(self) -> ReplicaAddress:
        lists = (self.replicas, *(group.replicas for group in self.groups or ()))
        return next(replica for replicas in lists for replica in replicas if replica.name == self.name)

    @property
    def peers(self) -> list[ReplicaAddress]:
        """The other voters."""
        return [replica for replica in self.replicas if replica.name != self.name]

    @property
    def bind_host(self) -> str:
        return self.listen_host or choose_bind_host(self.address.host)


class ConfigKind(msgspec.Struct):
    """The keys that distinguish configuration files. A client's file has none."""

    name: str | None = None  # Set for a replica.
    gateway_id: str | None = None
    farm_id: str = ""


def build_seed_membership(
    partition_count: int, replicas: tuple[ReplicaAddress, ...], groups: tuple[Group, ...] | None
) -> Membership:
    """Return generation 0 from the fields of a configuration. `get_seed_fields` is the inverse."""
    members = tuple(map(Member, replicas))
    return Membership(partition_count=partition_count, members=members, groups=groups or ())


def get_seed_fields(membership: Membership) -> dict[str, Any]:
    """Return the fields of a `ClientConfig` that has the replicas and the partitions of `membership`."""
    return {
        "partition_count": membership.partition_count,
        "replicas": tuple(member.address for member in membership.members),
        "groups": membership.groups or None,
    }


def get_gateway_seed_fields(membership: Membership, farm_id: str) -> dict[str, Any]:
    replicas = select_farm_members(membership, farm_id).addresses
    return {"partition_count": membership.partition_count, "replicas": replicas}


def load_config(path: Path, config_type: type[ConfigT]) -> ConfigT:
    """Read the TOML file at `path`. A relative path in it is relative to the file's directory."""

    def resolve_path(_: type, value: object) -> Path:
        if not isinstance(value, str) or "\0" in value:
            raise ValueError(f"Expected a path, got {value!r}")
        return path.absolute().parent / value

    try:
        with path.open("rb") as file:
            data = file.read(MAX_CONFIG_BYTES + 1)
        if len(data) > MAX_CONFIG_BYTES:
            raise ValueError(f"the file exceeds the limit of {MAX_CONFIG_BYTES // 2**20} MiB")
        if _DEEP_KEY.search(data):
            raise ValueError("a dotted key exceeds the limit of 32 parts")
        return msgspec.toml.decode(data.decode("utf-8-sig"), type=config_type, dec_hook=resolve_path)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except (msgspec.DecodeError, ValueError) as error:
        raise InputError(f"{path}: {error}") from error
    except RecursionError as error:
        raise InputError(f"{path}: arrays or tables are nested too deeply") from error


def convert_fields(fields: Mapping[str, Any], config_type: type[ConfigT]) -> ConfigT:
    """Build `config_type` with the validation that its file would get. Raise InputError."""
    try:
        values = msgspec.to_builtins(fields, enc_hook=str)
        return msgspec.convert(values, config_type, dec_hook=lambda _, value: Path(value))
    except msgspec.ValidationError as error:
        raise InputError(str(error)) from error


def save_config(path: Path, config: msgspec.Struct) -> None:
    write_output_file(path, encode_config(config, path))


def forbid_downgrade(path: Path) -> None:
    """Add a key to the replica's file at `path`. Of a bundle, releases before 0.4.0 validate only this file.

    They read no high-water mark, and skip fewer numbers than a restore by this release has skipped.
    """
    if load_config(path, ReplicaConfig).forbids_downgrade_after_restore is None:
        with translate_errors(OSError, path):
            write_output_file(path, DOWNGRADE_GUARD + path.read_bytes().removeprefix(BOM_UTF8))
            sync_path(path.resolve().parent)


def encode_config(config: msgspec.Struct, path: Path) -> bytes:
    """Return the TOML to store at `path`. Paths under its directory become relative, so it can be moved."""
    directory = path.absolute().parent

    def format_path(value: Path) -> str:
        value = value.absolute()
        return str(value.relative_to(directory) if value.is_relative_to(directory) else value)

    table = msgspec.to_builtins(config, enc_hook=format_path)
    for field in msgspec.structs.fields(config):
        if field.name in getattr(config, "omitted_defaults", ()) and table[field.name] == field.default:
            del table[field.name]
    return msgspec.toml.encode(_drop_none(table))


def _drop_none(value: object) -> object:
    """TOML has no null, so a key whose value is None is omitted."""
    if isinstance(value, dict):
        return {key: _drop_none(item) for key, item in value.items() if item is not None}
    return [_drop_none(item) for item in value] if isinstance(value, list | tuple) else value
