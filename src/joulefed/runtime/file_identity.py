"""Tells a file from a copy of it. A snapshot of its whole file system is identical, and cannot be told."""

import fcntl
import os
import struct
import sys
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from joulefed.runtime.fsync import sync_path

FS_IOC_GETVERSION = 0x80007601 | struct.calcsize("l") << 16  # _IOR('v', 1, long) in linux/fs.h.


def write_identity_file(path: Path) -> None:
    """Make `path` a file that contains its own identity."""
    if not path.exists() or is_file_copy(path):
        renew_identity_file(path)


def renew_identity_file(path: Path) -> None:
    """Give `path` a new identity, so that an earlier copy differs even if it overwrites `path` in place."""
    with (temporary_path := path.with_suffix(".tmp")).open("wb") as file:
        file.write(_read_identity(file))
    sync_path(temporary_path)
    temporary_path.replace(path)
    sync_path(path.parent)


def is_file_copy(path: Path) -> bool:
    """Return whether `path` is a copy of the file that `write_identity_file` wrote."""
    if not path.exists():
        return False
    with path.open("rb") as file:  # One descriptor, since another process may renew `path`.
        return file.read() != _read_identity(file)


def _read_identity(file: BinaryIO) -> bytes:
    """Return the inode's number, and its generation, which changes when the file system reuses the number."""
    generation = bytes(8)
    if sys.platform == "linux":
        with suppress(OSError):  # Not every file system has one.
            generation = fcntl.ioctl(file, FS_IOC_GETVERSION, generation)
    return f"{os.fstat(file.fileno()).st_ino} {generation.hex()}\n".encode()
