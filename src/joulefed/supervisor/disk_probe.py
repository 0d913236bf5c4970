"""Whether a replica can store blobs. etcd preallocates its files, so it can run for long on a full disk."""

import os
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import IO

PROBE_BYTES = 2**21  # About a version of the reference model.


def find_disk_error(data_directory: Path) -> str:
    """Return why a write fails, or an empty string. The file has no name, and is never synced."""
    try:
        with tempfile.TemporaryFile(dir=data_directory) as file:
            _reserve_space(file)
    except OSError as error:
        return f"cannot write to data_directory={data_directory}: {error.strerror}"
    directory = data_directory / "blobs"
    try:
        for directory in data_directory.glob("blobs/*"):
            if directory.name.isdecimal():
                _probe_directory(directory)
    except OSError as error:
        return f"cannot write to {directory}: {error.strerror}"
    return ""


def _reserve_space(file: IO[bytes]) -> None:
    """Allocating the blocks takes a tenth of the CPU time of writing them. Only a write decides a failure."""
    try:
        os.posix_fallocate(file.fileno(), 0, PROBE_BYTES)
    except (AttributeError, OSError):  # macOS lacks the call, and some file systems refuse it.
        file.write(bytes(PROBE_BYTES))
    else:
        file.write(bytes(1))


def _probe_directory(directory: Path) -> None:
    """Call mkdir and rename in a partition's `directory`, as the write of a round's first blob does."""
    with suppress(FileNotFoundError, NotADirectoryError):  # The worker replaces such a directory.
        (path := directory / "probe").mkdir(exist_ok=True)
        path.rename(directory / "renamed-probe").rmdir()
