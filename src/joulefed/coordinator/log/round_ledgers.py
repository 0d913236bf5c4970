"""The replies from which a client computes a partition's state at the end of a round (`archive/reader.py`).

A reply is a checkpoint, or about one round's segments, so that none is much larger than a checkpoint. The
client replays them, which keeps that work away from an open round. They omit what a read-only client may not
learn: each gateway's losses, and the batches.
"""

import msgspec
from msgspec.structs import replace

from joulefed.coordinator.log.blob_cache import cache_blobs
from joulefed.coordinator.log.formats import (
    BlobReader,
    Checkpoint,
    GatewayEntry,
    RoundSegments,
    StoredSegment,
)
from joulefed.coordinator.log.records import decode_stored
from joulefed.coordinator.log.replay import list_log
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import Registry
from joulefed.errors import InputError, UnavailableError
from joulefed.protocol.operator import LedgerQuery
from joulefed.storage.refs import BlobKind, BlobRef


async def read_round_ledger(
    read_blob: BlobReader, partition: Partition, query: LedgerQuery, floor: int
) -> Checkpoint | RoundSegments | None:
    """Answer `query` from the log of `partition`, whose decisions before round `floor` have expired."""
    ref: BlobRef | None
    if query.checkpoint_digest:
        ref = BlobRef(partition.index, BlobKind.CHECKPOINT, query.round_id, query.checkpoint_digest)
    elif partition.spec is not None and partition.spec.round_id <= query.round_id:
        if partition.is_round_active:
            raise UnavailableError(f"partition {partition.index} has yet to end round {query.round_id}")
        # The round ended moments ago. Without `previous`, this is no entry of the log, and may change.
        return remove_scores(replace(partition.build_checkpoint(None, 0), previous=None))
    else:
        ref = _find_round_entry(partition, query.round_id, floor)
    if ref is None:
        return None
    if ref.kind is BlobKind.CHECKPOINT:
        return remove_scores(decode_stored(await read_blob(ref), Checkpoint))
    read_blob = cache_blobs(read_blob)
    other_archives = {item.archive for item in partition.retained_rounds.values()} - {ref}
    refs = await list_log(
        read_blob, ref, lambda item: item.kind is BlobKind.SEGMENT and item not in other_archives
    )
    segments = [_redact_segment(decode_stored(await read_blob(item), StoredSegment)) for item in refs]
    return RoundSegments(round_id=ref.round_id, previous=segments[0].previous, segments=tuple(segments))


def _find_round_entry(partition: Partition, round_id: int, floor: int) -> BlobRef | None:
    """Return the archive or checkpoint of `round_id`; if `partition` missed that round, the last before."""
    rounds = {key: item for key, item in partition.retained_rounds.items() if key >= floor}
    first_id = min(rounds, default=floor)
    base_id = min((key for key, item in rounds.items() if not item.needs_replay), default=first_id)
    if floor == 0:
        base_id = 0  # A replay can start from the empty state.
    oldest_id = base_id if base_id > first_id else floor
    if round_id < oldest_id:
        raise InputError(f"round {round_id} is past retention; the oldest retained round is {oldest_id}")
    found_id = max((key for key in rounds if key <= round_id), default=None)
    if found_id is None:
        return None
    # The archive comes first, so that a later checkpoint does not change a round's explanation.
    found = rounds[found_id]
    return found.archive if found.archive and found_id > base_id else found.checkpoint


def _redact_segment(segment: StoredSegment) -> StoredSegment:
    batches = (
        replace(item, batch=None, receipt=replace(item.receipt, batch_digest=b"")) for item in segment.batches
    )
    gateways = map(_remove_entry_scores, segment.gateways)
    return replace(segment, batches=tuple(batches), payload=None, gateways=tuple(gateways))


def _remove_entry_scores(entry: GatewayEntry) -> GatewayEntry:
    models = tuple(replace(item, validation=None, comparison=None) for item in entry.models)
    return replace(entry, scores=None, validation=None, models=models)


def remove_scores(checkpoint: Checkpoint) -> Checkpoint:
    if not checkpoint.is_compressed:  # Release 0.1.0.
        checkpoint = checkpoint.compress_state()
    state = replace(checkpoint, planner=b"", estimates=b"").decompress_state()
    registry = msgspec.msgpack.decode(state.registry, type=Registry)
    for farm in registry.farms.values():
        for gateway in farm.gateways.values():
            gateway.entry = _remove_entry_scores(gateway.entry)
    stripped = replace(state, registry=msgspec.msgpack.encode(registry))
    return replace(stripped.compress_state(), planner=checkpoint.planner, estimates=checkpoint.estimates)
