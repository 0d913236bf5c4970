"""References to blobs."""

import re
from enum import StrEnum
from typing import Any

import msgspec

_ADDED_MODEL_PATTERN = "(?:model|package)-[1-9][0-9]{0,9}"


class BlobKind(StrEnum):
    """Each kind has its own retention floor. So each added model has two: `model-<id>` and `package-<id>`."""

    SEGMENT = "segment"
    PAYLOAD = "payload"
    BATCH = "batch"
    CHECKPOINT = "checkpoint"
    RECEIPTS = "receipts"
    MODEL = "model"
    RECORD = "record"
    RENEWALS = "renewals"
    CONTROL = "control"

    @classmethod
    def _missing_(cls, value: object) -> "BlobKind | None":
        if not isinstance(value, str) or not re.fullmatch(_ADDED_MODEL_PATTERN, value):
            return None
        kind = str.__new__(cls, value)
        kind._name_ = kind._value_ = value
        return kind

    def __reduce_ex__(self, protocol: Any) -> tuple[type["BlobKind"], tuple[str]]:
        """Some releases of Python pickle a member by its name, which only the listed ones have."""
        return BlobKind, (self.value,)


def get_model_kind(model_id: int) -> BlobKind:
    return BlobKind(f"model-{model_id}") if model_id else BlobKind.MODEL


def get_package_kind(model_id: int) -> BlobKind:
    return BlobKind(f"package-{model_id}")


# The tiers of a partition's log, in the order in which they expire.
PAYLOAD_KINDS = frozenset({BlobKind.PAYLOAD, BlobKind.BATCH})
DECISION_KINDS = frozenset({BlobKind.SEGMENT, BlobKind.CHECKPOINT})
RECEIPT_KINDS = frozenset({BlobKind.RECEIPTS})
LOG_TIERS = (PAYLOAD_KINDS, DECISION_KINDS, RECEIPT_KINDS)
LOG_KINDS = frozenset.union(*LOG_TIERS)
FILE_NAME_PATTERN = re.compile(rf"(?:{'|'.join(BlobKind)}|{_ADDED_MODEL_PATTERN})\.[0-9a-f]{{64}}")


class BlobRef(msgspec.Struct, frozen=True, array_like=True):
    partition: int
    kind: BlobKind
    round_id: int
    digest: str  # Hexadecimal.

    @property
    def file_name(self) -> str:
        return f"{self.kind}.{self.digest}"
