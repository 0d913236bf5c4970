"""MessagePack encoding of gateway messages, and the identifiers that both ends derive."""

from collections.abc import Sequence

import msgspec
from blake3 import blake3

from joulefed.protocol.messages import Batch, Reply, Request

encode_message = msgspec.msgpack.Encoder().encode
_request_decoder: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)
_reply_decoder: msgspec.msgpack.Decoder[Reply] = msgspec.msgpack.Decoder(Reply)
decode_request = _request_decoder.decode
decode_reply = _reply_decoder.decode


def compute_batch_digest(batch: Batch) -> bytes:
    """Return the identity of `batch`: the BLAKE3 digest of its encoding."""
    return blake3(encode_message(batch)).digest()


def compute_partition(farm_id: str, partition_count: int) -> int:
    """Return the index of the partition that stores `farm_id`."""
    return int.from_bytes(blake3(farm_id.encode()).digest(8), "little") % partition_count


def rank_replicas(replica_names: Sequence[str], partition: int) -> list[str]:
    """Return the preferred owners in order. The partitions of a failed replica split between the others."""
    turn, first = divmod(partition, len(replica_names))
    names = sorted(replica_names)
    others = names[first + 1 :] + names[:first]
    return [names[first], *(others[::-1] if turn % 2 else others)]
