"""References to blobs."""

import re
from enum import StrEnum

import msgspec


class BlobKind(StrEnum):
    SEGMENT = "segment"
    BATCH = "batch"
    CHECKPOINT = "checkpoint"
    RECEIPTS = "receipts"
    MODEL = "model"
    RECORD = "record"
    RENEWALS = "renewals"


LOG_KINDS = frozenset({BlobKind.SEGMENT, BlobKind.BATCH, BlobKind.CHECKPOINT, BlobKind.RECEIPTS})
FILE_NAME_PATTERN = re.compile(rf"(?:{'|'.join(BlobKind)})\.[0-9a-f]{{64}}")


class BlobRef(msgspec.Struct, frozen=True, array_like=True):
    partition: int
    kind: BlobKind
    round_id: int
    digest: str  # Hexadecimal.

    @property
    def file_name(self) -> str:
        return f"{self.kind}.{self.digest}"
