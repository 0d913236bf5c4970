"""Summing the batches of a partition's log, off the event loop and in the log's order."""

import asyncio
from collections import defaultdict, deque
from collections.abc import Callable, Container, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, starmap

from joulefed.coordinator.log.blob_cache import cache_blobs
from joulefed.coordinator.log.formats import AcceptedBatch, BlobReader, Segment
from joulefed.coordinator.log.payloads import read_segment
from joulefed.coordinator.log.replay import list_log
from joulefed.coordinator.state.update_sizes import UpdateSizes
from joulefed.errors import UnavailableError
from joulefed.learning.aggregation import Accumulator
from joulefed.learning.block_sums import BatchDecoder, BlockSums, decode_block_sums, measure_unpacked_size
from joulefed.learning.farm_weights import FarmScales, PartitionAccumulator, PartitionSums, add_correction
from joulefed.protocol.messages import Batch
from joulefed.protocol.settings import ModelLayout
from joulefed.runtime.tasks import BackgroundTasks, gather_or_cancel
from joulefed.runtime.threads import ResultT, run_computation
from joulefed.storage.refs import BlobRef

# The batches of one segment, each with the decoder that has validated it, if any.
CheckedBatches = Sequence[tuple[AcceptedBatch, BatchDecoder | None]]

MAX_CACHED_SEGMENT_COUNT = 2
CONCURRENT_READ_COUNT = 4  # Of segments. On a busy event loop, each wait costs more than the read.
# Each NumPy call on a smaller batch is so short that handing over the GIL would dominate it.
MIN_THREADED_BATCH_BYTES = 2**13


def are_batches_large(batches: Sequence[Batch]) -> bool:
    return sum(map(measure_unpacked_size, batches)) > MIN_THREADED_BATCH_BYTES * len(batches)


async def process_batches(batches: Sequence[Batch], operation: Callable[[], ResultT]) -> ResultT:
    """Run `operation`, which decodes `batches`: in a thread if they are large."""
    return await run_computation(operation) if are_batches_large(batches) else operation()


class RoundSummer:
    """The sums of one partition in one round, for the models in `layouts`. It keeps no batch."""

    def __init__(
        self,
        read_blob: BlobReader,
        layouts: Mapping[int, ModelLayout],
        update_sizes: UpdateSizes | None = None,
    ) -> None:
        self.segments: list[BlobRef] = []  # In the log's order.
        self.summed_batch_count = 0
        self._read_blob = read_blob
        self._layouts = layouts
        self._update_sizes = update_sizes
        self._accumulators: dict[int, PartitionAccumulator] = {}  # By model id, from its first batch.
        self._summed_segment_count = 0
        # By model id and farm: indexes of `segments`.
        self._farm_segments: defaultdict[tuple[int, int], set[int]] = defaultdict(set)
        self._cached: deque[CheckedBatches] = deque()  # Of the next segments to sum.
        self._cache_changed = asyncio.Event()
        self._tasks = BackgroundTasks()
        self._summing: asyncio.Task[None] | None = None

    @classmethod
    async def read_log(
        cls, read_blob: BlobReader, layouts: Mapping[int, ModelLayout], newest: BlobRef
    ) -> "RoundSummer":
        """Return the finished summer of the round of `newest`, up to that segment."""
        summer = cls(cache_blobs(read_blob), layouts)
        summer.segments = await _list_round(summer._read_blob, newest)
        await summer._sum_segments()
        return summer

    def add_segment(self, ref: BlobRef, batches: CheckedBatches | None = None) -> None:
        """Start to sum the segment `ref`. Its `batches` are dropped if an earlier one has yet to be read."""
        if batches is not None and self._summed_segment_count + len(self._cached) == len(self.segments):
            self._cached.append(batches)
        self.segments.append(ref)
        self._start_summing()

    async def wait_for_cache_room(self) -> None:
        """Bounds the memory of the cached segments, and the work that a close can find unfinished."""
        while len(self._cached) >= MAX_CACHED_SEGMENT_COUNT:
            self._start_summing()
            self._cache_changed.clear()
            await self._cache_changed.wait()

    async def wait_until_summed(self, timeout_s: float | None = None) -> bool:
        """Return whether every segment is summed. After an `UnavailableError`, the next call resumes."""
        if not self._is_finished():
            summing = self._start_summing()
            await asyncio.wait([summing], timeout=timeout_s)
            if summing.done() and not summing.cancelled():
                summing.result()
        return self._is_finished()

    def cancel_summing(self) -> None:
        if self._summing is not None:
            self._summing.cancel()

    def get_total(self, model_id: int) -> Accumulator:
        self._require_finished()
        return self._get_accumulator(model_id).total

    async def summarize_sums(self, model_id: int) -> PartitionSums:
        self._require_finished()
        return await run_computation(self._get_accumulator(model_id).summarize_sums)

    async def compute_correction(self, model_id: int, scales: FarmScales) -> Accumulator:
        """Return what `scales` change in the sums. It reads only the segments of the farms in `scales`."""
        self._require_finished()
        indexes = sorted(set().union(*(self._farm_segments[model_id, farm] for farm in scales)))
        refs = [self.segments[index] for index in indexes]
        return await _sum_correction(self._read_blob, model_id, self._layouts[model_id], refs, scales)

    def _get_accumulator(self, model_id: int) -> PartitionAccumulator:
        if model_id not in self._accumulators:
            self._accumulators[model_id] = PartitionAccumulator(self._layouts[model_id])
        return self._accumulators[model_id]

    def _is_finished(self) -> bool:
        return self._summed_segment_count == len(self.segments)

    def _require_finished(self) -> None:
        if not self._is_finished():
            raise UnavailableError(
                f"{self._summed_segment_count} of {len(self.segments)} segments are summed"
            )

    def _start_summing(self) -> asyncio.Task[None]:
        """Only a failed read leaves the sums at the end of a segment, so nothing else is resumed."""
        if self._summing is not None:
            if not self._summing.done():
                return self._summing
            if self._summing.cancelled():
                raise UnavailableError("the summing was cancelled")
            with suppress(UnavailableError):
                self._summing.result()
        self._summing = self._tasks.start_task(self._sum_segments())
        self._summing.add_done_callback(lambda _: self._cache_changed.set())
        return self._summing

    async def _sum_segments(self) -> None:
        while not self._is_finished():
            if self._cached:
                await self._sum_group([self._cached[0]])
                self._cached.popleft()
                self._cache_changed.set()
            else:
                start = self._summed_segment_count
                segments = await _read_segments(
                    self._read_blob, self.segments[start:][:CONCURRENT_READ_COUNT]
                )
                await self._sum_group([[(item, None) for item in segment.batches] for segment in segments])

    async def _sum_group(self, group: Sequence[CheckedBatches]) -> None:
        items = [item for item in chain.from_iterable(group) if item[0].model_id in self._layouts]
        batches = [accepted.batch for accepted, _ in items]
        first_rows = await process_batches(batches, lambda: list(starmap(self._add_batch, items)))
        for segment in group:
            for accepted, _ in segment:
                self._farm_segments[accepted.model_id, accepted.farm].add(self._summed_segment_count)
            self._summed_segment_count += 1
        if self._update_sizes is not None:
            for (accepted, _), first_row in zip(items, first_rows, strict=True):
                if not accepted.batch.noise_std:  # Otherwise its size shows only how much budget is left.
                    self._update_sizes.add_batch(
                        accepted.model_id, accepted.gateway, first_row, len(accepted.sensors)
                    )

    def _add_batch(self, accepted: AcceptedBatch, decoder: BatchDecoder | None) -> BlockSums:
        """Return the batch's first block. This may run in a thread."""
        block_sums = decoder and decoder.take_sums(accepted.batch)
        block_sums = block_sums or decode_block_sums(accepted.batch, self._layouts[accepted.model_id])
        blocks, weights, sums = block_sums
        self._get_accumulator(accepted.model_id).add_batch(accepted.farm, accepted.batch, block_sums)
        self.summed_batch_count += 1
        return BlockSums(blocks, weights[:1].copy(), sums[:1].copy())


async def read_correction(
    read_blob: BlobReader, model_id: int, layout: ModelLayout, newest: BlobRef, scales: FarmScales
) -> Accumulator:
    """Return what `scales` change in the sums of the round of `newest`, up to that segment."""
    read_blob = cache_blobs(read_blob)
    return await _sum_correction(read_blob, model_id, layout, await _list_round(read_blob, newest), scales)


async def _sum_correction(
    read_blob: BlobReader, model_id: int, layout: ModelLayout, refs: Sequence[BlobRef], scales: FarmScales
) -> Accumulator:
    correction = Accumulator(layout)
    for start in range(0, len(refs), CONCURRENT_READ_COUNT):
        segments = await _read_segments(read_blob, refs[start:][:CONCURRENT_READ_COUNT], scales)
        items = [
            (accepted.farm, accepted.batch)
            for segment in segments
            for accepted in segment.batches
            if accepted.model_id == model_id
        ]
        batches = [batch for _, batch in items]
        await process_batches(batches, partial(add_correction, correction, items, scales, layout))
    return correction


async def _list_round(read_blob: BlobReader, newest: BlobRef) -> list[BlobRef]:
    return await list_log(read_blob, newest, lambda ref: ref.round_id == newest.round_id)


async def _read_segments(
    read_blob: BlobReader, refs: Sequence[BlobRef], farms: Container[int] | None = None
) -> list[Segment]:
    return await gather_or_cancel(*(read_segment(read_blob, ref, farms) for ref in refs))
