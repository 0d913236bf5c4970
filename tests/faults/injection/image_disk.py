"""A data directory on its own ext4 image, where the kernel's faults reach etcd and SQLite too. Needs root."""

import asyncio
import contextlib
import fcntl
import os
import random
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from tests.faults.injection.control import Control
from tests.faults.injection.disk import Disk

_IMAGE_SIZE = "1G"
_UNMOUNT_TIMEOUT_S = 10.0
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2
_FIFREEZE = 0xC0045877
_FITHAW = 0xC0045878


class ImageDisk(Disk):
    def __init__(self, data_directory: Path, control_directory: Path, control: Control) -> None:
        super().__init__(data_directory, control_directory, control)
        self._image = control_directory / "disk.img"
        self.save_copy()
        subprocess.run(["mkfs.ext4", "-q", self._image, _IMAGE_SIZE], check=True, stdout=subprocess.DEVNULL)
        self._mount_image()
        self.restore_copy()
        shutil.rmtree(self.copies.pop())

    def close(self) -> None:
        super().close()
        subprocess.run(["umount", "--lazy", self.directory], check=True)
        self._image.unlink()

    def restore_copy(self, path: Path | None = None) -> None:
        super().restore_copy(path)
        subprocess.run(["sync", "--file-system", self.directory], check=True)

    def drop_unsynced_writes(self, generator: random.Random) -> None:
        self._call_ioctl(_EXT4_IOC_SHUTDOWN, _EXT4_GOING_FLAGS_NOLOGFLUSH)
        self._remount_image()
        super().drop_unsynced_writes(generator)  # ext4 saves every earlier rename with any fsync.

    def _remount_image(self) -> None:
        deadline_s = time.monotonic() + _UNMOUNT_TIMEOUT_S
        # The filesystem is busy until the last killed process has closed its files.
        while (result := subprocess.run(["umount", self.directory], capture_output=True)).returncode:
            if time.monotonic() > deadline_s:
                raise RuntimeError(result.stderr.decode())
            time.sleep(0.02)
        self._mount_image()

    @contextlib.contextmanager
    def fail_syncs(self) -> Iterator[None]:
        """Make all I/O fail with EIO until `drop_unsynced_writes`."""
        self._call_ioctl(_EXT4_IOC_SHUTDOWN, _EXT4_GOING_FLAGS_NOLOGFLUSH)
        yield

    async def delay_syncs(self, delay_s: float, duration_s: float) -> None:
        def freeze_repeatedly() -> None:
            end_s = time.monotonic() + duration_s
            while time.monotonic() < end_s:
                self._call_ioctl(_FIFREEZE)
                time.sleep(delay_s)
                self._call_ioctl(_FITHAW)
                time.sleep(0.005)

        await asyncio.to_thread(freeze_repeatedly)

    def _mount_image(self) -> None:
        # With a commit interval longer than a run, only fsync makes a write durable.
        options = "loop,commit=3600,noinit_itable"
        subprocess.run(["mount", "-o", options, self._image, self.directory], check=True)

    def _call_ioctl(self, request: int, argument: int = 0) -> None:
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            # These requests act on a whole filesystem, so they must never reach the one of the parent.
            if os.fstat(descriptor).st_dev == self.directory.parent.stat().st_dev:
                raise RuntimeError(f"{self.directory} is not the mount point of {self._image}")
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)
