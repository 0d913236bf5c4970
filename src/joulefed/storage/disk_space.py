"""How much of a replica's disk the log may use. No I/O."""

import msgspec

RESERVE_FRACTION = 0.2  # Above the threshold of the alert JoulefedDiskLow.
MIN_RESERVE_BYTES = 2 * 2**30
MARGIN_FRACTION = 1 / 16
MAX_MARGIN_BYTES = 256 * 2**20


class DiskSpace(msgspec.Struct, frozen=True):
    """A replica's disk, as one partition's worker sees it."""

    total_bytes: int
    free_bytes: int
    log_bytes: int | None = None  # Of that partition; None until the worker has measured its files.

    @property
    def margin_bytes(self) -> float:
        """No payload may use this space. It lets a round end, so that its payloads can expire."""
        return min(MARGIN_FRACTION * self.total_bytes, MAX_MARGIN_BYTES)

    def compute_capacity(self, all_log_bytes: float) -> float:
        """Return the size that the logs may have, if they now have `all_log_bytes` on this disk.

        They leave a reserve for etcd, new versions and the open round. If other files fill most of the disk,
        the reserve is half of the remainder.
        """
        available_bytes = all_log_bytes + self.free_bytes
        reserve_bytes = max(RESERVE_FRACTION * self.total_bytes, MIN_RESERVE_BYTES)
        return max(available_bytes - reserve_bytes, available_bytes / 2)
