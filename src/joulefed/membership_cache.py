"""The newest member list that a replica, a gateway or an operator's client has seen.

It is stored in the bundle, beside the certificate. So it outlives a restart, and also the replacement of a
data directory with an old copy. The addresses in the configuration file only serve until it exists.
"""

from typing import TypeVar

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from joulefed.config import ClientConfig, ReplicaConfig
from joulefed.errors import InputError, translate_errors
from joulefed.protocol.membership import Membership
from joulefed.runtime.fsync import sync_path
from joulefed.runtime.output_files import write_output_file

CACHE_FILE_NAME = "members.json"
MAX_FILE_BYTES = 2**20
# If these are empty, the digest equals that of release 0.4.0.
OPTIONAL_FIELD_NAMES = ("groups", "moves", "planned_voters", "preferred_names")
ConfigT = TypeVar("ConfigT", bound=ClientConfig)


def _log_warning(event: str, **fields: str) -> None:
    import structlog  # Here, because the import would add 0.1 s to every command.

    structlog.get_logger().warning(event, **fields)


class _CacheFile(msgspec.Struct):
    membership: Membership
    digest: str  # Of the list and the authority, so that another cluster's file is not used either.
    full_digest: str | None = None  # Of every field. Release 0.3.0 checks and writes only `digest`.


class MembershipCache:
    def __init__(self, config: ClientConfig) -> None:
        self._authority_path = config.tls.authority
        self.path = config.tls.certificate.parent / CACHE_FILE_NAME
        self.membership = self._read_file() or config.seed_membership
        self.stored_generation = self.membership.generation

    def adopt_membership(self, membership: Membership | None) -> bool:
        """Keep `membership` if its generation is the highest so far, and return whether it is.

        If the file cannot be written, the list is kept in memory, and the next call tries again.
        """
        is_newer = membership is not None and membership.generation > self.membership.generation
        if membership is not None and is_newer:
            self.membership = membership
        if self.stored_generation < self.membership.generation:
            try:
                self._write_file()
            except (OSError, InputError) as error:
                if is_newer:
                    _log_warning("member_list_not_stored", error=str(error))
        return is_newer

    def replace_seeds(self, membership: Membership) -> None:
        """Store `membership` in place of a list of generation 0, which may be another cluster's."""
        if self.membership.generation == 0 and self.membership != membership:
            self.membership = membership
            self.path.unlink(missing_ok=True)
            self._write_file()

    def _read_file(self) -> Membership | None:
        try:
            with self.path.open("rb") as file:
                content = msgspec.json.decode(file.read(MAX_FILE_BYTES), type=_CacheFile)
            expected = self._build_file(content.membership)
            if content not in (expected, replace(expected, full_digest=None)):
                raise ValueError("the file is damaged, or belongs to another cluster")
        except FileNotFoundError:
            return None
        except (OSError, ValueError, msgspec.DecodeError, RecursionError) as error:
            _log_warning("member_list_ignored", path=str(self.path), error=str(error))
            return None
        return content.membership

    def _write_file(self) -> None:
        stored = self._read_file()  # Several processes may share a bundle.
        if stored is None or stored.generation < self.membership.generation:
            content = self._build_file(self.membership)
            write_output_file(self.path, msgspec.json.format(msgspec.json.encode(content)))
            sync_path(self.path)
            sync_path(self.path.parent)
        self.stored_generation = self.membership.generation

    def _build_file(self, membership: Membership) -> _CacheFile:
        fields = msgspec.to_builtins(membership, order="deterministic")
        fields = {name: value for name, value in fields.items() if value or name not in OPTIONAL_FIELD_NAMES}
        full_digest = blake3(msgspec.json.encode(fields)).hexdigest()
        return _CacheFile(membership, self._compute_digest(membership), full_digest)

    def _compute_digest(self, membership: Membership) -> str:
        with translate_errors(OSError, self._authority_path):
            authority = self._authority_path.read_bytes()
        fields = (membership.generation, membership.partition_count, membership.members)
        return blake3(authority + msgspec.json.encode(fields)).hexdigest()


def apply_cached_membership(config: ConfigT) -> ConfigT:
    """Return `config` with the newest known replicas and partition count instead of its seeds."""
    membership = MembershipCache(config).membership
    own_addresses = []
    if isinstance(config, ReplicaConfig) and not membership.is_storage_only(config.name):
        own_addresses.append(config.address)
    replicas = tuple({item.name: item for item in (*membership.addresses, *own_addresses)}.values())
    groups = membership.groups or None
    return replace(config, replicas=replicas, groups=groups, partition_count=membership.partition_count)
