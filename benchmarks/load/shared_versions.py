"""One decoded copy of each version of a dense model for all gateways of a generator process."""

import asyncio
import time
from functools import cache

import numpy as np

from joulefed.client import versions
from joulefed.errors import JoulefedError
from joulefed.learning.blocks import parse_values
from joulefed.learning.rounding import decode_rounded
from joulefed.protocol.messages import ModelBlocks
from joulefed.protocol.settings import ModelLayout


class SharedVersions:
    """Every reply must decode to the same values as all earlier replies for its version and blocks."""

    def __init__(self, layout: ModelLayout) -> None:
        self.first_fetch_lock = asyncio.Lock()
        self.first_model: versions.CachedModel | None = None
        self.decoding_s = 0.0  # For a whole version, at the rate of the last reply.
        self.digests: dict[int, bytes] = {}  # By version id.
        self._layout = layout
        self._values: dict[int, np.ndarray] = {}  # By version id. NaN in blocks that no reply has had.
        self._checked_replies: dict[tuple[int, int, int, int], ModelBlocks] = {}

    def apply_reply(self, base_id: int, rows: np.ndarray, reply: ModelBlocks) -> np.ndarray:
        """Return the shared values of the reply's version."""
        key = (base_id, reply.version_id, int(rows[0]), len(rows))
        if self._checked_replies.get(key) != reply:
            self._decode_reply(base_id, rows, reply)
            if len(self._checked_replies) > 1000:
                self._checked_replies.clear()
            self._checked_replies[key] = reply
        return self._values[reply.version_id]

    def _decode_reply(self, base_id: int, rows: np.ndarray, reply: ModelBlocks) -> None:
        layout = self._layout
        started_at_s = time.thread_time()
        values = (
            parse_values(reply.values, len(rows), layout) if reply.values else self._values[base_id][rows]
        )
        for step in reply.steps:
            values += decode_rounded(step.data, len(rows), layout.block_size, step.precision_bits).to_values()
        if 4 * len(rows) >= layout.block_count:
            self.decoding_s = (time.thread_time() - started_at_s) * layout.block_count / len(rows)
        if reply.version_id not in self._values:
            self._values[reply.version_id] = np.full((layout.block_count, layout.block_size), np.nan, "f4")
        shared = self._values[reply.version_id]
        is_new = np.isnan(shared[rows, 0])
        shared[rows[is_new]] = values[is_new]
        if not np.array_equal(shared[rows], values):
            raise JoulefedError(f"two gateways received different values of version {reply.version}")


@cache
def get_shared_versions(layout: ModelLayout) -> SharedVersions:
    """From this call on, every `VersionFetcher` of the process stores its values in the result."""
    shared = SharedVersions(layout)

    class SharedDownload(versions._Download):
        def apply_reply(self, requested_rows: np.ndarray, reply: ModelBlocks) -> None:
            self._is_requested[requested_rows] = False
            rows = requested_rows[: reply.block_count]
            values = shared.apply_reply(self.version_ids.item(rows[0]), rows, reply)
            self.version_ids[rows] = reply.version_id
            if reply.version >= self.version:
                self.version, self.newest_id, self.values = reply.version, reply.version_id, values

    versions._Download = SharedDownload
    return shared
