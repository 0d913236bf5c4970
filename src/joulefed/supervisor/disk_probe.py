"""Whether a replica can store blobs. etcd preallocates its files, so it can run for long on a full disk."""

import tempfile
from contextlib import suppress
from pathlib import Path

PROBE_BYTES = 2**21  # About a version of the reference model.


def find_disk_error(data_directory: Path) -> str:
    """Return why a write fails, or an empty string. The file has no name, and is never synced."""
    try:
        with tempfile.TemporaryFile(dir=data_directory) as file:
            file.write(bytes(PROBE_BYTES))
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


def _probe_directory(directory: Path) -> None:
    """Call mkdir and rename in a partition's `directory`, as the write of a round's first blob does."""
    with suppress(FileNotFoundError, NotADirectoryError):  # The worker replaces such a directory.
        (path := directory / "probe").mkdir(exist_ok=True)
        path.rename(directory / "renamed-probe").rmdir()
