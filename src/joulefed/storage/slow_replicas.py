"""The keys `slow/<replica>`. Only that replica decides on its key. No promise depends on them."""

from collections.abc import Collection, Iterable
from functools import lru_cache

import msgspec

from joulefed.protocol.speed import SlowReplica
from joulefed.storage.metadata import Snapshot

SLOW_KEY_PREFIX = "slow/"


def get_slow_key(replica_name: str) -> str:
    return SLOW_KEY_PREFIX + replica_name


def encode_slow_state(replica_name: str, state: SlowReplica | None) -> dict[str, bytes]:
    """Return the key and its value. None states that the replica has recovered."""
    return {get_slow_key(replica_name): msgspec.msgpack.encode(state)}


def parse_slow_states(snapshot: Snapshot) -> dict[str, SlowReplica | None]:
    """Return the state of each replica that has a key in `snapshot`, by name."""
    return {
        key.removeprefix(SLOW_KEY_PREFIX): _decode_state(entry.value)
        for key, entry in snapshot.items()
        if key.startswith(SLOW_KEY_PREFIX)
    }


def move_slow_to_end(ranking: Iterable[str], slow_names: Collection[str]) -> list[str]:
    return sorted(ranking, key=slow_names.__contains__)


@lru_cache(maxsize=16)
def _decode_state(data: bytes) -> SlowReplica | None:
    state: SlowReplica | None = msgspec.msgpack.decode(data, type=SlowReplica | None)
    return state
