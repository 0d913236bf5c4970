"""The rounds whose log a partition keeps."""

from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from joulefed.coordinator.log.formats import Checkpoint
from joulefed.coordinator.log.records import Head
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.registry import Registry
from joulefed.errors import InputError
from joulefed.storage.refs import BlobRef


def compute_partition_quota(heads: Sequence[Head], index: int, quota_bytes: float) -> float:
    """Return what the other partitions leave of `quota_bytes`, and at least an equal share.

    After a growth, the parents hold all earlier rounds, and so far more than an equal share.
    """
    other_bytes = sum(head.log_size_bytes for head in heads) - heads[index].log_size_bytes
    return max(quota_bytes / len(heads), quota_bytes - other_bytes)


def choose_retained_round(
    partition: Partition, round_sizes: Mapping[int, int], retention_s: float, quota_bytes: float
) -> int:
    """Return the oldest round that is within `retention_s` and fits `quota_bytes` with all newer ones.

    A round expires only if the clock and the count of later rounds agree, so a clock that jumps ahead
    deletes nothing. The newest round is always kept, with the previous one, whose checkpoint a standby may
    be reading.
    """
    newest, retained_round_id = partition.spec, partition.position.retained_round_id
    if newest is None:
        return retained_round_id
    round_sizes = {key: size for key, size in round_sizes.items() if key >= retained_round_id}
    total_bytes, previous_round_id = sum(round_sizes.values()), max(partition.retained_rounds, default=0)
    # A round that the partition never opened may have the segments of failed commits.
    for round_id in sorted(
        key for key in {*partition.retained_rounds, *round_sizes} if key < previous_round_id
    ):
        if (retained := partition.retained_rounds.get(round_id)) is None and total_bytes <= quota_bytes:
            continue
        age_s = min(
            newest.opened_at_s - (retained or newest).opened_at_s,
            (newest.round_id - round_id) * newest.settings.period_s,
        )
        if age_s <= retention_s and total_bytes <= quota_bytes:
            break
        total_bytes -= round_sizes.get(round_id, 0)
        retained_round_id = round_id + 1
    return retained_round_id


def find_round_checkpoint(partition: Partition, round_id: int) -> BlobRef | None:
    """Return the checkpoint after round `round_id`; if `partition` missed that round, the last one before."""
    if round_id < (oldest_id := partition.position.retained_round_id):
        raise InputError(f"round {round_id} is past retention; the oldest retained round is {oldest_id}")
    earlier_ids = [key for key in partition.retained_rounds if key <= round_id]
    return partition.retained_rounds[max(earlier_ids)].checkpoint if earlier_ids else None


def remove_scores(checkpoint: Checkpoint) -> Checkpoint:
    """Return `checkpoint` without each gateway's loss, which a read-only client may not learn."""
    if not checkpoint.is_compressed:  # Release 0.1.0.
        checkpoint = checkpoint.compress_state()
    state = replace(checkpoint, planner=b"", estimates=b"").decompress_state()
    registry = msgspec.msgpack.decode(state.registry, type=Registry)
    for farm in registry.farms.values():
        for gateway in farm.gateways.values():
            gateway.entry = replace(gateway.entry, scores=None)
    stripped = replace(state, registry=msgspec.msgpack.encode(registry))
    return replace(stripped.compress_state(), planner=checkpoint.planner, estimates=checkpoint.estimates)
