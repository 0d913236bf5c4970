"""Faults of a replica's data directory that need no privileges."""

import asyncio
import contextlib
import errno
import json
import os
import random
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from tests.faults.injection.control import SYNC_LOG_NAME, Control
from tests.faults.markers import find_markers

_SCANNED_BYTES = 2**23  # etcd preallocates 64 MiB of log, of which a short run uses the start.
_FLIP_COUNT = 8


class Disk:
    """Methods that rewrite files require that the replica's processes are stopped."""

    def __init__(self, data_directory: Path, control_directory: Path, control: Control) -> None:
        self.directory = data_directory
        data_directory.mkdir(parents=True, exist_ok=True)
        self._control = control
        self._sync_log = control_directory / SYNC_LOG_NAME
        self._copies_directory = control_directory / "old_disks"
        self.copies: list[Path] = []  # Oldest first.
        self._copies_directory.mkdir()
        self._sync_log.touch()

    def close(self) -> None:
        shutil.rmtree(self._copies_directory)

    def erase(self) -> None:
        for path in self.directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def save_copy(self) -> Path:
        path = self._copies_directory / str(len(self.copies))
        _copy_directory(self.directory, path)
        self.copies.append(path)
        return path

    def restore_copy(self, path: Path | None = None) -> None:
        """Go back to `path`, which is one of `copies`: by default the newest."""
        self.erase()
        _copy_directory(path or self.copies[-1], self.directory)
        self._mark_all_synced()

    def restore_metadata(self, path: Path) -> None:
        """Like `restore_copy`, but keep the present blobs."""
        blobs, kept = self.directory / "blobs", self._copies_directory / "blobs"
        shutil.move(blobs, kept)
        self.restore_copy(path)
        shutil.rmtree(blobs)
        shutil.move(kept, blobs)
        self._mark_all_synced()

    def corrupt_files(self, pattern: str, fraction: float, generator: random.Random) -> None:
        """Delete, truncate or flip bits in `fraction` of the files that match the glob `pattern`."""
        for path in sorted(self.directory.glob(pattern)):
            if not path.is_file() or generator.random() > fraction:
                continue
            with path.open("r+b") as file:
                data = bytearray(file.read(_SCANNED_BYTES).rstrip(b"\0"))
                damage = generator.choice(("delete", "truncate", "flip", "flip"))
                if damage == "delete" or not data:
                    path.unlink()
                elif damage == "truncate":
                    file.truncate(generator.randrange(len(data)))
                else:
                    for _ in range(_FLIP_COUNT):
                        data[generator.randrange(len(data))] ^= 1 << generator.randrange(8)
                    file.seek(0)
                    file.write(data)

    def drop_unsynced_writes(self, generator: random.Random) -> None:
        """Leave of the blob store only what POSIX guarantees after a power loss.

        An entry survives if an fsync of its directory listed it, and a file is cut at a random offset past
        its last fsync. This does not affect etcd and SQLite, whose fsync calls the hooks cannot see.
        """
        synced = {entry["inode"]: entry for entry in self._read_sync_log() if "size" in entry}
        names: dict[int, set[str]] = {}
        for entry in self._read_sync_log():
            names.setdefault(entry["inode"], set()).update(entry.get("names", ()))
        for path in sorted(self._list_blob_paths(), reverse=True):
            status = path.stat()
            if path.name not in names.get(path.parent.stat().st_ino, ()):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            elif path.is_file() and (size := synced.get(status.st_ino, {"size": 0})["size"]) < status.st_size:
                os.truncate(path, generator.randrange(size, status.st_size))

    @contextlib.contextmanager
    def fail_syncs(self) -> Iterator[None]:
        self._control.fsync_errno = errno.EIO
        try:
            yield
        finally:
            self._control.fsync_errno = 0

    async def delay_syncs(self, delay_s: float, duration_s: float) -> None:
        self._control.fsync_delay_s = delay_s
        await asyncio.sleep(duration_s)
        self._control.fsync_delay_s = 0.0

    def read_sync_times(self) -> dict[bytes, float]:
        """Return, by batch marker, when an fsync of a file that contains it first returned."""
        return {
            bytes.fromhex(marker): entry["time_s"]
            for entry in reversed(self._read_sync_log())
            for marker in entry.get("markers", ())
        }

    def read_markers(self, partition: int) -> set[bytes]:
        """Return the batch markers in the blob files of `partition`. The replica may be running."""
        markers = set()
        for directory, _, file_names in os.walk(self.directory / "blobs" / str(partition)):
            for file_name in file_names:
                with contextlib.suppress(FileNotFoundError):
                    markers.update(find_markers(Path(directory, file_name).read_bytes()))
        return markers

    def _read_sync_log(self) -> list[dict]:
        entries = []
        for line in self._sync_log.read_text().splitlines():
            with contextlib.suppress(json.JSONDecodeError):  # SIGKILL can interrupt a write.
                entries.append(json.loads(line[line.rfind("{") :]))
        return entries

    def _list_blob_paths(self) -> list[Path]:
        return [*self.directory.glob("blobs"), *self.directory.glob("blobs/**/*")]

    def _mark_all_synced(self) -> None:
        with self._sync_log.open("a") as log:
            for path in self._list_blob_paths():
                print(json.dumps({"inode": path.stat().st_ino, "size": path.stat().st_size}), file=log)
                print(json.dumps({"inode": path.parent.stat().st_ino, "names": [path.name]}), file=log)


def _copy_directory(source: Path, destination: Path) -> None:
    subprocess.run(["cp", "-aT", "--sparse=always", source, destination], check=True)
