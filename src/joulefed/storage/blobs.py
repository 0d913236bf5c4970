"""Immutable files named by their BLAKE3 digest: `blobs/<partition>/<round id>/<kind>.<digest>`.

A file's path is a string. `Path` interns its parts, and Python 3.12.1 never frees an interned string.
"""

# ruff: noqa: PTH108, PTH116, PTH119, PTH123, PTH202, PTH208

import errno
import itertools
import os
import shutil
import threading
import time
from collections import Counter
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

import structlog
from blake3 import blake3

from joulefed.errors import InputError, UnavailableError
from joulefed.runtime.fsync import create_directory, replace_file, sync_path
from joulefed.storage.disk_space import DiskSpace
from joulefed.storage.refs import FILE_NAME_PATTERN, LOG_KINDS, PAYLOAD_KINDS, BlobKind, BlobRef

FORMAT_MARKER = "format-1"
TEMPORARY_SUFFIX = ".partial"
DISCARDED_INFIX = "-discarded-"
# ext4 and XFS report a bad checksum as EBADMSG, and a bad structure as EUCLEAN, which only Linux has.
DAMAGE_ERROR_NAMES = ("ENOTDIR", "ELOOP", "EIO", "EBADMSG", "EUCLEAN")

logger = structlog.get_logger()


class BlobNotFoundError(UnavailableError):
    """Every replica that was asked answered that it has no intact copy."""


class BlobPermissionError(UnavailableError):
    """A replica may not read one of its own files or directories, which may be intact."""


class DiskFullError(UnavailableError):
    """A replica has refused a payload, which would leave less than `DiskSpace.margin_bytes` free."""


def compute_digest(data: bytes) -> str:
    return blake3(data).hexdigest()


def parse_file_name(partition: int, round_id: int, file_name: str) -> BlobRef:
    """Return the reference for `file_name`, which matches `FILE_NAME_PATTERN`."""
    kind, _, digest = file_name.partition(".")
    return BlobRef(partition, BlobKind(kind), round_id, digest)


def list_stored_partitions(data_directory: Path) -> set[int]:
    """Include those whose deletion was interrupted."""
    names = (path.name.partition(DISCARDED_INFIX)[0] for path in data_directory.glob("blobs/*"))
    return {int(name) for name in names if name.isdecimal()}


def delete_discarded(data_directory: Path) -> None:
    for directory in data_directory.glob(f"blobs/*{DISCARDED_INFIX}*"):
        shutil.rmtree(directory, ignore_errors=True)


class LocalBlobStore:
    """One partition's blobs on one disk. Methods block, and threads may call them concurrently.

    One process writes a partition. Any process may read it.
    """

    def __init__(self, data_directory: Path, partition: int) -> None:
        self.partition = partition
        # A corrupt file is hidden from listings until it is overwritten. Deleting it could race with
        # the write of an intact copy.
        self.corrupt_refs: set[BlobRef] = set()
        self._data_directory = data_directory
        self._directory = data_directory / "blobs" / str(partition)
        self._temporary_numbers = itertools.count()
        self._directory_lock = threading.Lock()
        self._synced_round_id: int | None = None
        for name in _list_directory(self._directory):
            if name.startswith("format-") and name != FORMAT_MARKER:
                raise InputError(f"{self._directory} has {name}, expected {FORMAT_MARKER}")

    def get_path(self, ref: BlobRef) -> str:
        return f"{self._data_directory}/blobs/{ref.partition}/{ref.round_id}/{ref.file_name}"

    def write_blob(self, ref: BlobRef, data: bytes | bytearray) -> bool:
        """Store `data` durably, and return whether the file is new. An old one may be corrupt or unsynced."""
        space = self.measure_disk() if ref.kind in PAYLOAD_KINDS else None
        if space is not None and space.free_bytes - len(data) < space.margin_bytes:
            raise DiskFullError(
                f"a {ref.kind} of {len(data)} bytes would leave less than {space.margin_bytes:.0f} bytes free"
            )
        self._create_round_directory(ref.round_id)
        is_new = not os.access(self.get_path(ref), os.F_OK)
        temporary_path = f"{self._directory}/{next(self._temporary_numbers)}{TEMPORARY_SUFFIX}"
        replace_file(self.get_path(ref), data, temporary_path)
        self.corrupt_refs.discard(ref)
        return is_new

    def read_blob(self, ref: BlobRef) -> bytes:
        """Return the verified content of `ref`, which may belong to any partition."""
        path = self.get_path(ref)
        try:
            with open(path, "rb") as file:
                data = file.read()
        except FileNotFoundError:
            self.corrupt_refs.discard(ref)
            raise BlobNotFoundError(f"{path} does not exist") from None
        if compute_digest(data) != ref.digest:
            logger.error("blob_corrupt", path=path)
            if ref.partition == self.partition:
                self.corrupt_refs.add(ref)
            raise BlobNotFoundError(f"{path} does not match its digest")
        return data

    def sync_intact_blobs(self, round_id: int, refs: Iterable[BlobRef]) -> set[BlobRef]:
        """Return those of `refs`, all of round `round_id`, that are intact, after making them durable.

        The caller copies the others from a peer, so a damaged directory is first moved out of their way.
        """
        self._set_aside_damaged_directory(round_id)
        intact_refs = set()
        for ref in refs:
            with suppress(BlobNotFoundError, OSError):
                self.read_blob(ref)
                sync_path(self.get_path(ref))
                intact_refs.add(ref)
        if intact_refs:
            self._create_round_directory(round_id)
            sync_path(self._directory / str(round_id))
        return intact_refs

    def list_round_ids(self) -> list[int]:
        return sorted(int(name) for name in _list_directory(self._directory) if name.isdecimal())

    def read_modification_times(self) -> dict[int, int]:
        """Return `st_mtime_ns` of each round's directory, which changes when a file is added or deleted."""
        times_ns = {}
        for round_id in self.list_round_ids():
            with suppress(OSError):
                times_ns[round_id] = os.stat(f"{self._directory}/{round_id}").st_mtime_ns
        return times_ns

    def list_file_names(self, round_id: int) -> list[str]:
        """Return the sorted names of the round's blobs, except those known to be corrupt."""
        names = set(filter(FILE_NAME_PATTERN.fullmatch, _list_directory(self._directory / str(round_id))))
        return sorted(names - {ref.file_name for ref in self.corrupt_refs.copy() if ref.round_id == round_id})

    def measure_log_bytes(self, round_id: int) -> Counter[BlobKind]:
        """Return the size of the round's blobs of `LOG_KINDS`, by kind."""
        sizes: Counter[BlobKind] = Counter()
        for path in self._list_paths(round_id, LOG_KINDS):
            with suppress(FileNotFoundError):
                sizes[BlobKind(os.path.basename(path).partition(".")[0])] += os.path.getsize(path)
        return sizes

    def measure_disk(self) -> DiskSpace | None:
        """Return None before the data directory exists, or if its file system states no size."""
        with suppress(FileNotFoundError):
            usage = shutil.disk_usage(self._data_directory)
            if usage.total:
                return DiskSpace(usage.total, usage.free)
        return None

    def delete_blobs(self, round_id: int, kinds: Collection[BlobKind]) -> None:
        """Delete the round's blobs of `kinds`, and its directory if nothing else is in it."""
        for path in self._list_paths(round_id, kinds):
            with suppress(FileNotFoundError):
                os.unlink(path)
            self.corrupt_refs.discard(parse_file_name(self.partition, round_id, os.path.basename(path)))
        with self._directory_lock, suppress(OSError):
            (self._directory / str(round_id)).rmdir()

    def discard_blobs(self) -> None:
        """Make the blobs disappear at one instant. `delete_discarded` then frees their space."""
        with self._directory_lock, suppress(FileNotFoundError):
            self._directory.rename(f"{self._directory}{DISCARDED_INFIX}{time.time_ns()}")
        self.corrupt_refs.clear()

    def delete_temporary_files(self) -> None:
        """Delete what a crash left of unfinished writes. Only the writer calls this, before it writes."""
        for name in _list_directory(self._directory):
            if name.endswith(TEMPORARY_SUFFIX):
                with suppress(OSError):
                    (self._directory / name).unlink()

    def _list_paths(self, round_id: int, kinds: Collection[BlobKind]) -> list[str]:
        directory = self._directory / str(round_id)
        return [
            f"{directory}/{name}" for name in _list_directory(directory) if name.partition(".")[0] in kinds
        ]

    def _set_aside_damaged_directory(self, round_id: int) -> None:
        with self._directory_lock:
            for directory in (self._directory.parent, self._directory, self._directory / str(round_id)):
                if _read_directory(directory) is None:
                    logger.error("blob_directory_damaged", path=str(directory))
                    directory.rename(f"{directory}-damaged-{time.time_ns()}")

    def _create_round_directory(self, round_id: int) -> None:
        directory = self._directory / str(round_id)
        with self._directory_lock:
            if round_id != self._synced_round_id or not directory.exists():
                self._synced_round_id = None
                create_directory(directory, self._data_directory)
                (self._directory / FORMAT_MARKER).touch()
                self._synced_round_id = round_id


def _list_directory(directory: Path) -> list[str]:
    """A damaged directory has lost its blobs, like a corrupt file."""
    return _read_directory(directory) or []


def _read_directory(directory: Path) -> list[str] | None:
    """Return None if `directory` is damaged."""
    try:
        return os.listdir(directory)
    except FileNotFoundError:
        return []
    except OSError as error:
        if errno.errorcode.get(error.errno or 0) in DAMAGE_ERROR_NAMES:
            return None
        raise
