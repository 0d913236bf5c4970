"""The metadata store's interface: a linearizable read, a compare-and-swap over key revisions, and a watch."""

from collections.abc import AsyncGenerator, Mapping
from functools import lru_cache
from typing import Protocol

import msgspec

from joulefed.protocol.membership import Group, Membership

EPOCH_KEY = "epoch"
MEMBERS_KEY = "members"


class Entry(msgspec.Struct, frozen=True):
    value: bytes
    revision: int  # Of the swap that last wrote the key. Revisions increase over the whole store.


Snapshot = dict[str, Entry]


class SwapResult(msgspec.Struct, frozen=True):
    succeeded: bool
    snapshot: Snapshot  # The keys after the transaction, whether or not it succeeded.


class MetadataStore(Protocol):
    """Each operation may raise `UnavailableError`. A swap that raised it may still take effect later.

    Each returns only the keys that were written after `after_revision`. No key is ever deleted, so those
    keys bring a snapshot of that revision up to date.
    """

    async def read_snapshot(self, after_revision: int = 0) -> Snapshot:
        """Return the keys, including each swap that completed before this call."""

    async def compare_and_swap(
        self, expected: Mapping[str, int], values: Mapping[str, bytes], after_revision: int = 0
    ) -> SwapResult:
        """Write `values` atomically if each key of `expected` has that revision (0: the key is absent)."""

    async def write_unconfirmed(self, values: Mapping[str, bytes]) -> None:
        """Write `values` with one request that reads nothing. A return does not prove their storage."""

    def watch_changes(self, after_revision: int) -> AsyncGenerator[Snapshot, None]:
        """Yield the keys of one or more whole swaps at a time, in order, after an unbounded delay."""

    async def close(self) -> None:
        """Release the store's connections."""


def get_newest_revision(snapshot: Snapshot) -> int:
    return max([entry.revision for entry in snapshot.values()], default=0)


def get_revision(snapshot: Snapshot, key: str) -> int:
    """Return the revision of `key`, or 0 if it is absent."""
    return snapshot[key].revision if key in snapshot else 0


def parse_membership(snapshot: Snapshot) -> Membership | None:
    """Return None for a cluster without groups whose replicas and partitions have never changed."""
    entry = snapshot.get(MEMBERS_KEY)
    return None if entry is None else _decode_membership(entry.value)


@lru_cache(maxsize=2)
def _decode_membership(data: bytes) -> Membership:
    return msgspec.msgpack.decode(data, type=Membership)


def get_epoch_key(group: Group | None) -> str:
    """Return the key that a replica of `group`, or a voter, changes before it catches up."""
    return EPOCH_KEY if group is None else f"{EPOCH_KEY}/{group.name}"


def list_epoch_keys(membership: Membership | None, partition: int) -> list[str]:
    """Return the keys that change whenever a counted copy of a blob of `partition` may have become void."""
    if membership is None or not membership.groups:
        return [EPOCH_KEY]
    keys = [get_epoch_key(membership.find_group(partition)), MEMBERS_KEY]
    return keys + list_target_epoch_keys(membership) if membership.find_move(partition) else keys


def list_target_epoch_keys(membership: Membership) -> list[str]:
    """Return the epoch of the target of the move that is in progress, if there is one."""
    return [get_epoch_key(membership.get_group(move.target)) for move in membership.moves[:1]]


def list_source_epoch_keys(membership: Membership) -> list[str]:
    """Return the epochs of the sources of the move that is in progress, if there is one."""
    partitions = (partition for move in membership.moves[:1] for partition in move.partitions)
    return sorted({get_epoch_key(membership.find_group(partition)) for partition in partitions})


def list_group_epoch_keys(membership: Membership, name: str) -> list[str]:
    """Return the epochs of the groups of the replica `name`."""
    return [get_epoch_key(group) for group in membership.groups if name in group.replica_names]


async def increment_epoch(store: MetadataStore, key: str = EPOCH_KEY) -> None:
    """Change `key`, so that every swap that compares its earlier revision fails."""
    snapshot = await store.read_snapshot()
    while not (result := await _swap_with_next_epochs(store, snapshot, {}, [key])).succeeded:
        snapshot = result.snapshot


async def swap_membership(
    store: MetadataStore,
    snapshot: Snapshot,
    membership: Membership,
    expected: Mapping[str, int] | None = None,
) -> bool:
    """Replace the list of `snapshot`, if each key of `expected` also has that revision.

    The new epoch fails each commit that counted copies by the earlier list. A new group gets one too, because
    an earlier group may have had its name.
    """
    values = {MEMBERS_KEY: msgspec.msgpack.encode(membership)}
    previous = parse_membership(snapshot)
    new_groups = [item for item in membership.groups if not (previous and previous.get_group(item.name))]
    keys = [EPOCH_KEY, *map(get_epoch_key, new_groups)]
    return (await _swap_with_next_epochs(store, snapshot, values, keys, expected)).succeeded


async def _swap_with_next_epochs(
    store: MetadataStore,
    snapshot: Snapshot,
    values: dict[str, bytes],
    keys: list[str],
    expected: Mapping[str, int] | None = None,
) -> SwapResult:
    values = values | {key: b"%d" % (int(snapshot.get(key, Entry(b"0", 0)).value) + 1) for key in keys}
    revisions = {written_key: get_revision(snapshot, written_key) for written_key in values}
    return await store.compare_and_swap(revisions | dict(expected or {}), values)
