"""The results of `joulefed doctor`."""

from enum import StrEnum

import msgspec


class Severity(StrEnum):
    OK = "ok"
    WARNING = "warning"
    FAILED = "failed"


class Finding(msgspec.Struct, frozen=True):
    check: str
    status: Severity
    detail: str
    fix: str | None = None
