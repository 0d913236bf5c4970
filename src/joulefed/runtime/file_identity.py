"""Tells a file from a copy of it. A snapshot of its whole file system is identical, and cannot be told."""

import fcntl
import os
import struct
import sys
from contextlib import suppress
from pathlib import Path

from joulefed.runtime.fsync import sync_path

FS_IOC_GETVERSION = 0x80007601 | struct.calcsize("l") << 16  # _IOR('v', 1, long) in linux/fs.h.


def write_identity_file(path: Path) -> None:
    """Make `path` a file that contains its own identity."""
    if path.exists() and not is_file_copy(path):
        return
    (temporary_path := path.with_suffix(".tmp")).touch()
    temporary_path.write_bytes(_read_identity(temporary_path))
    sync_path(temporary_path)
    temporary_path.replace(path)
    sync_path(path.parent)


def is_file_copy(path: Path) -> bool:
    """Return whether `path` is a copy of the file that `write_identity_file` wrote."""
    return path.exists() and path.read_bytes() != _read_identity(path)


def _read_identity(path: Path) -> bytes:
    """Return the inode's number, and its generation, which changes when the file system reuses the number."""
    generation = bytes(8)
    with path.open("rb") as file:
        if sys.platform == "linux":
            with suppress(OSError):  # Not every file system has one.
                generation = fcntl.ioctl(file, FS_IOC_GETVERSION, generation)
        return f"{os.fstat(file.fileno()).st_ino} {generation.hex()}\n".encode()
