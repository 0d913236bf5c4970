"""What both ends derive from a batch for its admission."""

from msgspec.structs import replace

from joulefed.protocol.codec import compute_batch_digest
from joulefed.protocol.messages import Batch, RequestUpload

MIN_ADMITTED_BYTES = 2**15  # A smaller batch is sent at once: asking would cost as long as sending it.
LINK_FRACTION = 0.85  # Of `round.link_bps`. The rest is for packet headers, reports and etcd.


def count_copies(replica_count: int) -> int:
    """Return how many replicas' links a batch crosses before its receipt."""
    return replica_count // 2 + 1


def compute_link_count(replica_count: int) -> float:
    """Return the links that `replica_count` replicas have for batches."""
    return replica_count / count_copies(replica_count)


def measure_content_size(batch: Batch) -> int:
    return len(batch.blocks) + len(batch.weights) + len(batch.sums) + len(batch.buffers)


def estimate_content_size(value_count: int, precision_bits: int) -> int:
    return value_count * precision_bits // 8


def needs_admission(batch: Batch) -> bool:
    return measure_content_size(batch) >= MIN_ADMITTED_BYTES


def build_upload_request(batch: Batch) -> RequestUpload:
    return RequestUpload(
        round_id=batch.round_id,
        size_bytes=measure_content_size(batch),
        update_count=len(batch.members),
        first_sensor_id=batch.members[0].sensor_id,
        digest=compute_batch_digest(batch),
    )


def omit_content(batch: Batch) -> Batch:
    """Return a batch that gets the same reply as `batch`, if that is a late one or a duplicate."""
    return replace(batch, blocks=b"", weights=b"", sums=b"", buffers=b"")
