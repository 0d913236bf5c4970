"""MessagePack encoding of gateway messages, and the identifiers that both ends derive."""

from collections.abc import Sequence
from functools import lru_cache
from typing import cast

import msgspec
from blake3 import blake3

from joulefed.protocol.compatibility import convert_tolerantly, omit_trailing_defaults
from joulefed.protocol.membership import GROUP_SIZE, Member, Membership, MemberState
from joulefed.protocol.messages import Batch, Reply, Request

_encoder = msgspec.msgpack.Encoder()
_request_decoder: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
_reply_decoder: msgspec.msgpack.Decoder[Reply] = msgspec.msgpack.Decoder(Reply)
decode_request = _request_decoder.decode


def encode_message(message: object) -> bytes:
    """Return the canonical encoding: fields in their declared order, without those that have a default."""
    return _encoder.encode(omit_trailing_defaults(message))


def decode_reply(data: bytes | memoryview) -> Reply:
    """Decode a reply, ignoring the fields of later releases. In a request, an unknown field is an error."""
    try:
        return _reply_decoder.decode(data)
    except msgspec.ValidationError:
        return convert_tolerantly(msgspec.msgpack.decode(data), cast(type[Reply], Reply))


def compute_batch_digest(batch: Batch) -> bytes:
    """Return the identity of `batch`: the BLAKE3 digest of its canonical encoding."""
    return blake3(encode_message(batch)).digest()


@lru_cache(maxsize=2**16)
def compute_partition(farm_id: str, partition_count: int) -> int:
    """Return the index of the partition that stores `farm_id`."""
    return int.from_bytes(blake3(farm_id.encode()).digest(8), "little") % partition_count


def select_farm_members(membership: Membership, farm_id: str) -> Membership:
    """Return the list for the gateways of `farm_id`. It has no groups, so every release can use it.

    Some voters follow as registered members. A gateway asks those for a newer list if no other answers.
    """
    if not membership.groups:
        return membership
    replicas = membership.select_partition(compute_partition(farm_id, membership.partition_count))
    names = replicas.owner_names
    members = [Member(address) for address in replicas.addresses if address.name in names]
    voters = [address for address in membership.addresses if address.name not in names]
    members += [Member(address, MemberState.REGISTERED) for address in voters[:GROUP_SIZE]]
    return Membership(
        generation=membership.generation,
        partition_count=membership.partition_count,
        members=tuple(members),
        preferred_names=replicas.preferred_names,
    )


def rank_owners(membership: Membership, partition: int) -> list[str]:
    """Return `rank_replicas` of those that may own `partition`."""
    replicas = membership.select_partition(partition)
    return rank_replicas(replicas.owner_names, partition, replicas.partition_count, replicas.preferred_names)


def rank_replicas(
    replica_names: Sequence[str], partition: int, partition_count: int, preferred_names: Sequence[str] = ()
) -> list[str]:
    """Return the preferred owners in order.

    Partitions are assigned round-robin. So are a failed replica's, starting with the least loaded survivors.
    With `preferred_names`, only those come first, and each one's next partition has its copies elsewhere.
    """
    preferred_names = [name for name in preferred_names if name in replica_names]
    if 0 < len(preferred_names) < len(replica_names):
        turn, first = divmod(partition, len(preferred_names))
        successors = sorted(set(replica_names) - {preferred_names[first]})
        start = (first + turn * (len(replica_names) // 2)) % len(successors)
        return [preferred_names[first], *successors[start:], *successors[:start]]
    names, count = sorted(replica_names), len(replica_names)
    turn, first = divmod(partition, count)
    others = [(first + offset) % count for offset in range(1, count)]
    others.sort(key=lambda index: index < partition_count % count)
    start = turn % max(len(others), 1)
    return [names[index] for index in (first, *others[start:], *others[:start])]
