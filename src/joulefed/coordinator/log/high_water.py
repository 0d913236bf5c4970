"""What a restore must know beyond its backup: the highest round id so far, and the revoked certificates.

Each replica's bundle has this file, so it outlives the data directory. The cluster directory has it too.
"""

from pathlib import Path

import msgspec

from joulefed.errors import InputError
from joulefed.protocol.fields import Counter
from joulefed.runtime.fsync import sync_path
from joulefed.runtime.output_files import write_output_file
from joulefed.storage.blobs import compute_digest

HIGH_WATER_FILE_NAME = "high-water.json"


class HighWaterMark(msgspec.Struct, frozen=True):
    round_id: Counter = 0  # No version exceeds the id of its round.
    revoked_serials: frozenset[str] = frozenset()
    # Only in the authority's directory, for a new authority: each farm's id and `command_count`.
    quarantines: frozenset[tuple[str, int]] = frozenset()
    gateway_serials: frozenset[str] = frozenset()  # Those of `revoked_serials` that a restore puts in a page.

    def __or__(self, other: "HighWaterMark") -> "HighWaterMark":
        return HighWaterMark(
            max(self.round_id, other.round_id),
            self.revoked_serials | other.revoked_serials,
            self.quarantines,
            self.gateway_serials | other.gateway_serials,
        )


class _MarkFile(msgspec.Struct):
    mark: HighWaterMark
    digest: str  # Of the fields that release 0.4.0 knows.
    gateway_digest: str | None = None  # Of `gateway_serials`, if there are any.


def read_high_water_mark(directory: Path) -> HighWaterMark:
    """Return the mark in `directory`. Raise InputError if its file exists but is unusable."""
    path = directory / HIGH_WATER_FILE_NAME
    try:
        content = msgspec.json.decode(path.read_bytes(), type=_MarkFile)
        if content != _build_file(content.mark):
            raise ValueError("it does not match its digest")
    except FileNotFoundError:
        return HighWaterMark()
    except (OSError, ValueError, msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"cannot read {path} ({error}): copy it from a replica's bundle") from error
    return content.mark


def read_intact_mark(directory: Path) -> HighWaterMark:
    """Like `read_high_water_mark`, for a replica's bundle, which the cluster directory's mark backs up."""
    try:
        return read_high_water_mark(directory)
    except InputError:
        return HighWaterMark()


def raise_high_water_mark(directory: Path, mark: HighWaterMark) -> None:
    stored = read_intact_mark(directory)
    if stored | mark != stored:
        write_high_water_mark(directory, stored | mark)


def write_high_water_mark(directory: Path, mark: HighWaterMark) -> None:
    path = directory / HIGH_WATER_FILE_NAME
    write_output_file(path, msgspec.json.format(msgspec.json.encode(_build_file(mark))))
    sync_path(path)
    sync_path(directory)


def _build_file(mark: HighWaterMark) -> _MarkFile:
    fields = msgspec.to_builtins(mark, order="deterministic")
    gateway_serials = fields.pop("gateway_serials")
    gateway_digest = compute_digest(msgspec.json.encode(gateway_serials)) if gateway_serials else None
    return _MarkFile(mark, compute_digest(msgspec.json.encode(fields)), gateway_digest)
