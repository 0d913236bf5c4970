"""One decoded copy of each version of a dense model for all gateways of a generator process."""

import asyncio
import time
from functools import cache

import numpy as np

from joulefed.client.versions import CachedModel, Download
from joulefed.errors import JoulefedError
from joulefed.learning.blocks import parse_values
from joulefed.learning.steps import add_step
from joulefed.protocol.messages import ModelBlocks
from joulefed.protocol.settings import ModelLayout


class SharedVersions:
    """Every reply must decode to the same values as all earlier replies for its version and blocks."""

    def __init__(self, layout: ModelLayout) -> None:
        self.first_fetch_lock = asyncio.Lock()
        self.first_model: CachedModel | None = None
        self.decoding_s = 0.0  # For a whole version, at the rate of the last reply.
        self._layout = layout
        self._values: dict[int, np.ndarray] = {}  # By version id. NaN in blocks that no reply has had.
        self._checked_replies: dict[tuple[int, int, int, int], ModelBlocks] = {}

    def apply_reply(self, base_id: int, rows: np.ndarray, reply: ModelBlocks) -> np.ndarray:
        """Return the shared values of the reply's version."""
        version_id = reply.reached_id or reply.version_id
        key = (base_id, version_id, int(rows[0]), len(rows))
        if self._checked_replies.get(key) != reply:
            self._decode_reply(base_id, version_id, rows, reply)
            if len(self._checked_replies) > 1000:
                self._checked_replies.clear()
            self._checked_replies[key] = reply
        return self._values[version_id]

    def _decode_reply(self, base_id: int, version_id: int, rows: np.ndarray, reply: ModelBlocks) -> None:
        layout = self._layout
        started_at_s = time.thread_time()
        values = (
            parse_values(reply.values, len(rows), layout) if reply.values else self._values[base_id][rows]
        )
        for step in reply.steps:
            add_step(values, rows.astype(np.uint32), step, layout)
        if 4 * len(rows) >= layout.block_count:
            self.decoding_s = (time.thread_time() - started_at_s) * layout.block_count / len(rows)
        if version_id not in self._values:
            self._values[version_id] = np.full((layout.block_count, layout.block_size), np.nan, "f4")
        shared = self._values[version_id]
        is_new = np.isnan(shared[rows, 0])
        shared[rows[is_new]] = values[is_new]
        if not np.array_equal(shared[rows], values):
            raise JoulefedError(f"two gateways received different values of version {reply.version}")


get_shared_versions = cache(SharedVersions)


class SharedDownload(Download):
    def store_values(self, rows: np.ndarray, reply: ModelBlocks) -> None:
        values = get_shared_versions(self._layout).apply_reply(self.version_ids.item(rows[0]), rows, reply)
        if reply.version >= self.version:
            self.values = values
