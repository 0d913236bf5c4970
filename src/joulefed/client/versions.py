"""Fetching a gateway's blocks of the newest version, in parts that a break does not lose."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import NamedTuple, cast

import numpy as np
import structlog
from msgspec.structs import replace
from numpy.typing import NDArray

from joulefed.client.fetch_window import MAX_QUEUE_DELAY_S, FetchWindow, PendingRequest
from joulefed.clock import Clock
from joulefed.errors import InputError
from joulefed.learning.blocks import (
    VALUE_DTYPE,
    Blocks,
    ModelSlice,
    Values,
    compute_block_gaps,
    parse_values,
)
from joulefed.learning.packed_values import unpack_values
from joulefed.learning.steps import add_step, extend_to_chunk_end
from joulefed.protocol.messages import MAX_WATCH_TIMEOUT_S, FetchModel, ModelBlocks, Reply
from joulefed.protocol.settings import ModelLayout

NO_VERSION_ID = 0
OLDER_VERSION_RETRY_S = 1.0
DENSE_STEP_FRACTION = 1 / 7  # Of a copy: more than a step at 4 bits.

logger = structlog.get_logger()


class CachedModel(NamedTuple):
    version: int
    blocks: Blocks
    values: Values  # (k, block_size)
    version_id: int = NO_VERSION_ID

    def find_slice(self, blocks: Blocks) -> ModelSlice | None:
        """Return a copy of `blocks`, or None unless all of them are cached."""
        rows = self.blocks.searchsorted(blocks)
        if rows[-1] >= len(self.blocks) or (self.blocks[rows] != blocks).any():
            return None
        return ModelSlice(blocks, self.values[rows])


class VersionFetcher:
    """`get_idle_time` returns how long no round will need the link: 0 while one is open."""

    def __init__(
        self,
        send_request: Callable[[FetchModel], Awaitable[Reply]],
        layout: ModelLayout,
        clock: Clock,
        get_idle_time: Callable[[], float],
        download_type: "type[Download] | None" = None,
    ) -> None:
        self._download_type = download_type or Download
        self._send_request = send_request
        self._layout = layout
        self._clock = clock
        self._get_idle_time = get_idle_time
        self._window = FetchWindow()
        self._copy_block_bytes = layout.block_size * VALUE_DTYPE.itemsize
        self._step_block_bytes = self._copy_block_bytes / 16  # Then as in the last reply.
        self._has_chunks: bool | None = None  # Of the last reply with steps.

    async def fetch_blocks(
        self, blocks: Blocks, min_version: int, held: CachedModel | None, hold_s: float = 0.0
    ) -> CachedModel:
        """Return `blocks` of a version that was the newest during the call. Calls must not overlap.

        With `hold_s`, the first request waits that long at the replica for the end of the open round. The new
        version then arrives one round trip sooner than if the gateway asked after hearing of it.
        """
        download = self._download_type(blocks, self._layout, min_version, held)
        tasks: set[asyncio.Task[None]] = set()
        self._window.start_fetch()
        step_bytes = self._bound_dense_steps(blocks, min_version, held, hold_s)
        if hold_s > 0 or step_bytes:
            first = self._window.start_first_request(self._clock.get_time(), hold_s, step_bytes)
            rows = download.find_outdated_rows()
            request = download.build_request(rows, first.max_bytes)
            if held and min_version > held.version + 1:
                request = self._add_options(request, blocks)
            real_hold_s = min(hold_s / self._clock.time_scale, MAX_WATCH_TIMEOUT_S)
            await self._fetch_part(download, rows, replace(request, hold_s=real_hold_s), first)
        try:
            while True:
                while len(rows := download.find_outdated_rows()) and (
                    pending := self._window.start_request(self._clock.get_time(), self._get_idle_time())
                ):
                    is_held = download.version_ids[rows[0]] != NO_VERSION_ID
                    block_bytes = self._step_block_bytes if is_held else self._copy_block_bytes
                    count = math.ceil(pending.max_bytes / block_bytes)
                    if is_held and self._expects_chunks(blocks):  # Or a chunk would arrive twice.
                        count = extend_to_chunk_end(blocks[rows], count, self._layout)
                    rows = rows[:count]
                    request = self._add_options(download.build_request(rows, pending.max_bytes), blocks)
                    tasks.add(asyncio.create_task(self._fetch_part(download, rows, request, pending)))
                if not tasks:
                    return CachedModel(download.version, blocks, download.values, download.newest_id)
                finished, tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                await asyncio.gather(*finished)
        finally:
            for task in tasks:
                task.cancel()

    def _add_options(self, request: FetchModel, blocks: Blocks) -> FetchModel:
        is_dense = len(blocks) == self._layout.block_count
        return replace(request, is_urgent=not self._get_idle_time(), accepts_packed_values=is_dense)

    def _bound_dense_steps(
        self, blocks: Blocks, min_version: int, held: CachedModel | None, hold_s: float
    ) -> float:
        """Return the size of a first request for steps of the whole model; 0 if a round needs the link.

        It covers one step, which is the same reply for all gateways, or about seven at 1 bit. If thousands of
        returning gateways each probed their links with small requests, those would saturate the replicas.
        """
        if held is None or held.version_id == NO_VERSION_ID or len(held.blocks) < self._layout.block_count:
            return 0.0
        step_count = min_version + (hold_s > 0) - held.version
        idle_s = self._get_idle_time()
        is_link_free = (hold_s > 0 or idle_s > 0) if step_count == 1 else idle_s > MAX_QUEUE_DELAY_S
        if is_link_free and step_count > 0 and len(blocks) == len(held.blocks):
            return DENSE_STEP_FRACTION * self._copy_block_bytes * len(blocks)
        return 0.0

    def _expects_chunks(self, blocks: Blocks) -> bool:
        return len(blocks) == self._layout.block_count if self._has_chunks is None else self._has_chunks

    async def _fetch_part(
        self, download: "Download", rows: NDArray[np.intp], request: FetchModel, pending: PendingRequest
    ) -> None:
        while (reply := cast(ModelBlocks, await self._send_request(request))).version < request.min_version:
            logger.error("older_version_ignored", version=reply.version, min_version=request.min_version)
            await asyncio.sleep(OLDER_VERSION_RETRY_S)
        size_bytes = measure_reply(reply)
        if reply.packed_values:
            values = unpack_values(reply.packed_values, len(rows) * self._copy_block_bytes)
            reply = replace(reply, values=values)
        self._window.record_reply(pending, size_bytes, self._clock.get_time())
        download.apply_reply(rows, reply)
        if reply.steps:
            self._has_chunks = any(step.block_count for step in reply.steps)
        if size_bytes and request.base_id != NO_VERSION_ID:
            self._step_block_bytes = size_bytes / reply.block_count


def measure_reply(reply: ModelBlocks) -> int:
    """Return the bytes of the requested model in `reply`."""
    step_bytes = sum(len(step.data) + len(step.buffers) for step in reply.steps)
    return len(reply.values) + sum(map(len, reply.packed_values)) + step_bytes


class Download:
    """Each block advances by itself, so a version that is published meanwhile costs only one more step."""

    def __init__(
        self, blocks: Blocks, layout: ModelLayout, min_version: int, held: CachedModel | None
    ) -> None:
        self.version = min_version
        self.newest_id = -1  # Unknown until the first reply.
        self.version_ids = np.full(len(blocks), NO_VERSION_ID, np.int64)
        self._blocks = blocks
        self._layout = layout
        self._is_requested = np.zeros(len(blocks), np.bool_)
        self._is_shared = False  # Whether `values` may be the caller's or a reply's, and so must not change.
        if held is not None and np.array_equal(blocks, held.blocks):
            self.values, self.version_ids[:], self._is_shared = held.values, held.version_id, True
            return
        self.values = np.zeros((len(blocks), layout.block_size), np.float32)
        if held is not None:
            _, rows, held_rows = np.intersect1d(blocks, held.blocks, assume_unique=True, return_indices=True)
            self.values[rows], self.version_ids[rows] = held.values[held_rows], held.version_id

    def find_outdated_rows(self) -> NDArray[np.intp]:
        """Return the rows of one base version that are neither up to date nor requested."""
        rows = np.flatnonzero((self.version_ids != self.newest_id) & ~self._is_requested)
        return rows.compress(self.version_ids[rows] == self.version_ids[rows[:1]])

    def build_request(self, rows: NDArray[np.intp], max_bytes: int) -> FetchModel:
        self._is_requested[rows] = True
        gaps = () if len(rows) == self._layout.block_count else compute_block_gaps(self._blocks[rows])
        base_id = self.version_ids.item(rows[0])
        return FetchModel(
            self.version, block_gaps=gaps, base_id=base_id, max_bytes=max_bytes, accepts_chunks=True
        )

    def apply_reply(self, requested_rows: NDArray[np.intp], reply: ModelBlocks) -> None:
        if not 0 < reply.block_count <= len(requested_rows):
            raise InputError(f"the reply has block_count={reply.block_count} of {len(requested_rows)} blocks")
        self._is_requested[requested_rows] = False
        rows = requested_rows[: reply.block_count]
        self.store_values(rows, reply)
        self.version_ids[rows] = reply.reached_id or reply.version_id
        if reply.version >= self.version:
            self.version, self.newest_id = reply.version, reply.version_id

    def store_values(self, rows: NDArray[np.intp], reply: ModelBlocks) -> None:
        layout = self._layout
        is_whole = len(rows) == len(self.values)
        if reply.values:
            values = parse_values(reply.values, len(rows), layout)
        else:
            values = self.values if is_whole and not reply.steps else self.values[rows]
            for step in reply.steps:
                add_step(values, self._blocks[rows], step, layout)
        if is_whole:
            self.values, self._is_shared = values, True
        else:
            if self._is_shared:
                self.values, self._is_shared = self.values.copy(), False
            self.values[rows] = values
