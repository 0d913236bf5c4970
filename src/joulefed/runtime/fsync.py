"""File system operations that are durable when they return. All of them block."""

# ruff: noqa: PTH105, PTH108, PTH120

import ctypes
import os
import sys
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

# Larger files are rarely read again. Reusing their pages costs less than new ones (journal/scaling.md).
MAX_CACHED_BYTES = 2**17


def exit_after_failed_fsync(path: Path | str, error: Exception) -> NoReturn:
    """End the process: the kernel may have dropped the dirty pages, and a retry would report success."""
    try:
        import structlog  # Here, because the import would add 0.1 s to every command.

        structlog.get_logger().critical("fsync_failed", path=str(path), error=str(error))
    finally:
        os._exit(os.EX_IOERR)


def sync_descriptor(descriptor: int, path: Path | str) -> None:
    """Call fsync on `descriptor`, which is open on `path`."""
    try:
        os.fsync(descriptor)
    except OSError as error:
        exit_after_failed_fsync(path, error)


def sync_path(path: Path | str) -> None:
    """Call fsync on the file or directory at `path`."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        sync_descriptor(descriptor, path)
    finally:
        os.close(descriptor)


def sync_file_system(descriptor: int, path: Path) -> None:
    """Make every file durable on the file system of `descriptor`, which is open on a file in `path`."""
    if sys.platform != "linux":
        os.sync()
    elif ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
        exit_after_failed_fsync(path, OSError(os.strerror(ctypes.get_errno())))


def create_directory(directory: Path, root: Path) -> None:
    """Create `directory` if it is absent, and sync every entry on the path from `root` to it."""
    directory.mkdir(parents=True, exist_ok=True)
    for parent in directory.relative_to(root).parents:
        sync_path(root / parent)


def replace_file(path: Path | str, data: bytes | bytearray, temporary_path: Path | str | None = None) -> None:
    """Replace `path` atomically through `temporary_path`, which must be on the same file system."""
    temporary_path = temporary_path or Path(path).with_suffix(".tmp")
    try:
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        try:
            remaining = memoryview(data)
            while remaining:
                remaining = remaining[os.write(descriptor, remaining) :]
            sync_descriptor(descriptor, temporary_path)
            if len(data) > MAX_CACHED_BYTES and sys.platform == "linux":
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        finally:
            os.close(descriptor)
        os.replace(temporary_path, path)
    except OSError:
        with suppress(OSError):
            os.unlink(temporary_path)
        raise
    sync_path(os.path.dirname(path) or os.curdir)
