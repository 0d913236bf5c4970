"""Collecting a closed round's sums: the leader asks each owner, and reads the log only if one cannot answer.

Each request names the partition's last segment with updates, which the close has frozen. An owner answers
only if its own state ends there, so the leader can trust even a deposed one.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

import structlog
from msgspec.structs import astuple

from joulefed.coordinator.log.formats import BlobReader
from joulefed.coordinator.log.replay import merge_partitions, read_correction, sum_round_updates
from joulefed.coordinator.state.partition import Partition
from joulefed.errors import UnavailableError
from joulefed.learning.aggregation import Accumulator
from joulefed.learning.farm_weights import FarmScales, PartitionAccumulator, PartitionSums, add_correction
from joulefed.protocol.endpoints import PARTITION_CORRECTION, PARTITION_SUMS, Endpoint
from joulefed.protocol.operator import BlobQuery, CorrectionQuery
from joulefed.storage.refs import BlobRef

SUMS_TIMEOUT_S = 2.0
REQUEST_DELAY_S = 0.002  # Lets the requests to the other owners leave before the leader sums its own batches.
MAX_QUERY_SCALE_COUNT = 20_000  # More might exceed the size limit of a JSON request.

OwnerCaller = Callable[[int, Endpoint[Any, bytes], Any, float], Awaitable[bytes]]

logger = structlog.get_logger()


def summarize_partition(partition: Partition, update_digest: str) -> PartitionSums:
    return _get_accumulator(partition, update_digest).summarize_sums()


def compute_correction(partition: Partition, query: CorrectionQuery) -> Accumulator:
    batches = _get_accumulator(partition, query.digest).find_batches(query.scales)
    if batches is None:
        raise UnavailableError(f"the batches of partition {partition.index} were too large to keep")
    correction = Accumulator(partition.layout)
    add_correction(correction, batches, query.scales)
    return correction


def _get_accumulator(partition: Partition, update_digest: str) -> PartitionAccumulator:
    ref = partition.position.update_segment
    if partition.spec is None or not partition.has_all_sums or ref is None or ref.digest != update_digest:
        raise UnavailableError(f"partition {partition.index} does not hold the sums up to {update_digest}")
    return partition.accumulator


class SumsCollector:
    """`partition` is the leader's own."""

    def __init__(self, partition: Partition, read_blob: BlobReader, call_owner: OwnerCaller) -> None:
        self._partition = partition
        self._layout = partition.layout
        self._read_blob = read_blob
        self._call_owner = call_owner

    async def collect_sums(self, update_segments: list[BlobRef], farm_count: int) -> Accumulator:
        sums = await asyncio.gather(*map(self._fetch_sums, update_segments))
        parts = dict(zip(update_segments, sums, strict=True))
        return await merge_partitions(parts, self._layout, farm_count, self._fetch_correction)

    async def _fetch_sums(self, ref: BlobRef) -> PartitionSums:
        try:
            if ref.partition == self._partition.index:
                await asyncio.sleep(REQUEST_DELAY_S)
                return summarize_partition(self._partition, ref.digest)
            data = await self._call_owner(
                ref.partition, PARTITION_SUMS, BlobQuery(*astuple(ref)), SUMS_TIMEOUT_S
            )
            return PartitionSums.from_bytes(data, self._layout)
        except UnavailableError as error:
            logger.warning("sums_recomputed", source_partition=ref.partition, cause=str(error))
            return await sum_round_updates(self._read_blob, ref, self._layout)

    async def _fetch_correction(self, ref: BlobRef, scales: FarmScales) -> Accumulator:
        query = CorrectionQuery(ref.digest, scales)
        try:
            if ref.partition == self._partition.index:
                return compute_correction(self._partition, query)
            if sum(map(len, scales.values())) <= MAX_QUERY_SCALE_COUNT:
                data = await self._call_owner(ref.partition, PARTITION_CORRECTION, query, SUMS_TIMEOUT_S)
                return Accumulator.from_bytes(data, self._layout)
        except UnavailableError as error:
            logger.warning("sums_recomputed", source_partition=ref.partition, cause=str(error))
        return await read_correction(self._read_blob, self._layout, ref, scales)
