"""A cache of the fields of the authority's certificates, because parsing 75,000 of them takes many seconds.

The file `issued/<serial>.pem` never changes, so the directory's listing alone shows what the cache lacks.
A missing, damaged or outdated cache therefore only costs time.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from joulefed.errors import InputError
from joulefed.protocol.identity import Identity
from joulefed.runtime.output_files import write_output_file
from joulefed.storage.blobs import compute_digest

INDEX_FILE_NAME = "issued.index"
MAX_UNINDEXED_COUNT = 200  # Parsing so many takes less time than writing a large index.


class IssuedCertificate(Identity, frozen=True, kw_only=True, array_like=True, gc=False):
    valid_from_unix_s: int
    key_id: bytes  # Equal in a certificate and its renewals.


class IssuedIndex:
    def __init__(
        self, authority_directory: Path, read_certificate: Callable[[Path], IssuedCertificate]
    ) -> None:
        self._read_certificate = read_certificate
        self._directory = authority_directory / "issued"
        self._path = authority_directory / INDEX_FILE_NAME
        self._certificates: dict[str, IssuedCertificate] | None = None  # By file name.

    def list_certificates(self) -> list[IssuedCertificate]:
        """Return those that are in the directory now, by file name."""
        known = self._read_file() if self._certificates is None else self._certificates
        names = sorted(name for name in list_file_names(self._directory) if name.endswith(".pem"))
        self._certificates = {
            name: known.get(name) or self._read_certificate(self._directory / name) for name in names
        }
        if len(self._certificates.keys() - known.keys()) > MAX_UNINDEXED_COUNT:
            data = msgspec.msgpack.encode(self._certificates)
            with suppress(InputError):  # The directory may be read-only, or the disk full.
                write_output_file(self._path, compute_digest(data).encode() + b"\n" + data)
        return list(self._certificates.values())

    def _read_file(self) -> dict[str, IssuedCertificate]:
        with suppress(OSError, msgspec.DecodeError):
            digest, _, data = self._path.read_bytes().partition(b"\n")
            if digest == compute_digest(data).encode():
                return msgspec.msgpack.decode(data, type=dict[str, IssuedCertificate])
        return {}


def list_file_names(directory: Path) -> list[str]:
    """Like `Path.glob`, return nothing for an absent or unreadable directory. It is ten times faster."""
    try:
        return os.listdir(directory)  # noqa: PTH208
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return []
