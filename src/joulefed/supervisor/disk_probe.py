"""Whether a replica can store blobs. etcd preallocates its files, so it can run for long on a full disk."""

import tempfile
from pathlib import Path

PROBE_BYTES = 2**21  # About a version of the reference model.


def find_disk_error(data_directory: Path) -> str:
    """Return why a write fails, or an empty string. The file has no name, and is never synced."""
    try:
        with tempfile.TemporaryFile(dir=data_directory) as file:
            file.write(bytes(PROBE_BYTES))
    except OSError as error:
        return f"cannot write to data_directory={data_directory}: {error.strerror}"
    return ""
