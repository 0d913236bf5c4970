"""Which running etcd member has a corrupt database. Raft replicates the log, and never checks its result.

A changed value fails its checksum. A changed revision makes one member fail swaps that succeed on the others,
which only a comparison shows. The workers use no response that a second member has not confirmed
(`storage/etcd_store.py`), so this module only decides which member is rebuilt.
"""

import asyncio
import secrets
from collections.abc import Mapping
from contextlib import suppress
from itertools import permutations

from joulefed.errors import UnavailableError
from joulefed.storage.etcd_records import KeyRange, append_checksum
from joulefed.storage.etcd_store import EtcdStore

BARRIER_KEY_PREFIX = "barrier/"
ABSENT_REVISION_MESSAGE = "mvcc: required revision"  # It "is a future revision", or "has been compacted".


async def compare_members(name: str, stores: Mapping[str, EtcdStore]) -> set[str]:
    """Return those of `stores` that are proven corrupt. `name` is this replica's."""
    own = await stores[name].read_range(is_local=True)
    if own.is_corrupt:
        return {name}

    async def has_other_entries(store: EtcdStore) -> bool:
        try:
            return not own.has_same_entries(await store.read_range(revision=own.header.revision))
        except UnavailableError as error:
            return ABSENT_REVISION_MESSAGE in str(error)

    if not any(await asyncio.gather(*(has_other_entries(stores[peer]) for peer in stores if peer != name))):
        return set()
    return find_corrupt_members(await read_at_barrier(name, stores[name], stores))


async def read_at_barrier(
    own_name: str, writer: EtcdStore, stores: Mapping[str, EtcdStore]
) -> dict[str, KeyRange]:
    """Commit a write through `writer`, and return the keys that each reachable member had right after it.

    That is one position of the log for all members, even if their revision counters differ.
    """
    key, ranges = (BARRIER_KEY_PREFIX + own_name).encode(), {}
    value = append_checksum(key, secrets.token_bytes(8))
    await writer.call_api("/v3/kv/put", {"key": key, "value": value})

    async def add_range(name: str) -> None:
        with suppress(UnavailableError):
            for record in (await stores[name].read_range()).records:
                if record.value == value:
                    ranges[name] = await stores[name].read_range(revision=record.mod_revision)

    await asyncio.gather(*map(add_range, stores))
    return ranges


def may_copy_database(ranges: Mapping[str, KeyRange], voter_count: int) -> bool:
    """Return whether a further member may start. A copy of the leader's database would confirm its errors."""
    return len(ranges) >= min(2, voter_count) and all(
        not keys.is_corrupt and all(map(keys.has_same_values, ranges.values())) for keys in ranges.values()
    )


def find_corrupt_members(ranges: Mapping[str, KeyRange]) -> set[str]:
    """Return the members that must be rebuilt, given the keys of each at one position of the log.

    Members that agree may be copies of each other, so a missed write weighs more than their number. Of two
    members that differ in revisions only, or that each lack a write, neither is returned without a third.
    """
    valid = {name: keys for name, keys in ranges.items() if not keys.is_corrupt}
    copy_counts = {name: sum(map(keys.has_same_entries, valid.values())) for name, keys in valid.items()}
    names = ranges.keys() - valid.keys()
    for name, other in permutations(valid, 2):
        is_behind, is_ahead = _lacks_write(valid[name], valid[other]), _lacks_write(valid[other], valid[name])
        is_decided_by_writes = is_behind != is_ahead and (copy_counts[name] > 1) == (copy_counts[other] > 1)
        if is_behind if is_decided_by_writes else copy_counts[name] < copy_counts[other]:
            names.add(name)
    return names


def _lacks_write(keys: KeyRange, other: KeyRange) -> bool:
    records = {record.key: record for record in keys.records}
    return any(
        (own := records.get(item.key)) is None
        or (
            own.value != item.value
            and (own.has_checksum, own.write_count) < (item.has_checksum, item.write_count)
        )
        for item in other.records
    )
