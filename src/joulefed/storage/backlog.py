"""A bound on the writes that are pending for one replica."""

from collections.abc import Iterator
from contextlib import contextmanager

from joulefed.errors import UnavailableError

MAX_WRITE_COUNT = 32
MAX_BYTES = 64 * 2**20
# This many writes are admitted whatever their size, so that a large checkpoint blocks no segment.
MIN_WRITE_COUNT = 4


class Backlog:
    """Keeps a slow replica from holding unbounded memory. Repair later copies the writes that it missed."""

    def __init__(self, replica_name: str) -> None:
        self._replica_name = replica_name
        self._write_count = 0
        self._size_bytes = 0

    @contextmanager
    def admit_write(self, size_bytes: int) -> Iterator[None]:
        """Count a write while the context is open, or raise `UnavailableError` if the backlog is full."""
        if self._write_count >= (MAX_WRITE_COUNT if self._size_bytes < MAX_BYTES else MIN_WRITE_COUNT):
            raise UnavailableError(
                f"{self._replica_name} has {self._write_count} writes of {self._size_bytes} bytes pending"
            )
        self._write_count += 1
        self._size_bytes += size_bytes
        try:
            yield
        finally:
            self._write_count -= 1
            self._size_bytes -= size_bytes
