"""References to blobs."""

import re
from enum import StrEnum

import msgspec


class BlobKind(StrEnum):
    SEGMENT = "segment"
    PAYLOAD = "payload"
    BATCH = "batch"
    CHECKPOINT = "checkpoint"
    RECEIPTS = "receipts"
    MODEL = "model"
    RECORD = "record"
    RENEWALS = "renewals"


# The tiers of a partition's log, in the order in which they expire.
PAYLOAD_KINDS = frozenset({BlobKind.PAYLOAD, BlobKind.BATCH})
DECISION_KINDS = frozenset({BlobKind.SEGMENT, BlobKind.CHECKPOINT})
RECEIPT_KINDS = frozenset({BlobKind.RECEIPTS})
LOG_TIERS = (PAYLOAD_KINDS, DECISION_KINDS, RECEIPT_KINDS)
LOG_KINDS = frozenset.union(*LOG_TIERS)
FILE_NAME_PATTERN = re.compile(rf"(?:{'|'.join(BlobKind)})\.[0-9a-f]{{64}}")


class BlobRef(msgspec.Struct, frozen=True, array_like=True):
    partition: int
    kind: BlobKind
    round_id: int
    digest: str  # Hexadecimal.

    @property
    def file_name(self) -> str:
        return f"{self.kind}.{self.digest}"
