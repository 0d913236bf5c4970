"""etcd's records as its JSON API returns them, and the checksum that ends each stored value.

etcd checksums its log, but not its database file, from which it reads and which it sends to a lagging member.
"""

from collections.abc import Iterable

import msgspec
from blake3 import blake3

from joulefed.errors import UnavailableError
from joulefed.storage.metadata import Entry, Snapshot

# A value from release 0.3.0 or earlier has neither the marker nor the digest. One flipped bit leaves one.
CHECKSUM_MARKER = b"\xc1blake3:"
DIGEST_BYTES = 8
CHECKSUM_BYTES = len(CHECKSUM_MARKER) + DIGEST_BYTES


class Header(msgspec.Struct):
    """The JSON API omits every field that has its zero value."""

    cluster_id: int = 0
    revision: int = 0  # The member's newest, also in the response to a request for an earlier one.
    raft_term: int = 0


class Record(msgspec.Struct):
    key: bytes = b""
    mod_revision: int = 0
    value: bytes = b""
    write_count: int = msgspec.field(name="version", default=0)

    @property
    def has_checksum(self) -> bool:
        return self.value[-CHECKSUM_BYTES:-DIGEST_BYTES] == CHECKSUM_MARKER

    @property
    def is_corrupt(self) -> bool:
        has_digest = self.value[-DIGEST_BYTES:] == _compute_digest(self.key, self.value[:-CHECKSUM_BYTES])
        return has_digest != self.has_checksum


class KeyRange(msgspec.Struct):
    """One member's response to a range request."""

    header: Header = msgspec.field(default_factory=Header)
    records: list[Record] = msgspec.field(name="kvs", default_factory=list)

    @property
    def is_corrupt(self) -> bool:
        return any(item.is_corrupt or item.mod_revision > self.header.revision for item in self.records)

    def has_same_values(self, other: "KeyRange") -> bool:
        own, others = ([(item.key, item.value) for item in keys.records] for keys in (self, other))
        return self.header.cluster_id == other.header.cluster_id and own == others

    def has_same_entries(self, other: "KeyRange") -> bool:
        own, others = ([item.mod_revision for item in keys.records] for keys in (self, other))
        return own == others and self.has_same_values(other)


def append_checksum(key: bytes, value: bytes) -> bytes:
    return value + CHECKSUM_MARKER + _compute_digest(key, value)


def build_snapshot(records: Iterable[Record]) -> Snapshot:
    """Return the entries without their checksums. Raise UnavailableError if one fails."""
    snapshot = {}
    for record in records:
        if record.is_corrupt:
            raise UnavailableError(f"the value of the etcd key {record.key!r} fails its checksum")
        value = record.value[:-CHECKSUM_BYTES] if record.has_checksum else record.value
        snapshot[record.key.decode()] = Entry(value, record.mod_revision)
    return snapshot


def _compute_digest(key: bytes, value: bytes) -> bytes:
    return blake3(key + b"\0" + value).digest(DIGEST_BYTES)
