"""The sums of a closed round, as a worker process serves them and fetches them from other owners."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from typing import Any, Protocol

import msgspec

from joulefed.coordinator.log.summing import RoundSummer
from joulefed.errors import UnavailableError
from joulefed.learning.aggregation import Accumulator
from joulefed.protocol.endpoints import PARTITION_CORRECTION, PARTITION_SHARES, PARTITION_SUMS, Endpoint
from joulefed.protocol.settings import ModelLayout
from joulefed.protocol.sums import CorrectionQuery, SharesQuery, SharesReply, SumsQuery
from joulefed.runtime.threads import run_computation

LONG_POLL_TIMEOUT_S = 0.5  # An owner that is still summing then reports its progress.
RESPONSE_TIMEOUT_S = 2.0
# The leader then reads the log, which is far larger than the sums. A takeover ends the wait sooner.
SUMS_TIMEOUT_S = 8.0
MIN_SUMS_BYTES_PER_S = 1e6

OwnerCaller = Callable[[int, Endpoint[Any, bytes], Any, float], Awaitable[bytes]]


class SummerSource(Protocol):
    def get_summer(self) -> RoundSummer | None:
        """Return None unless the worker owns its partition."""


class SumsService:
    """`workers` has those of this process, by partition. Its own partitions need no request."""

    def __init__(
        self,
        workers: Mapping[int, SummerSource],
        get_layout: Callable[[int], ModelLayout],
        call_owner: OwnerCaller,
    ) -> None:
        self.get_layout = get_layout  # By model id.
        self._workers = workers
        self._call_owner = call_owner

    async def report_shares(self, partition: int, query: SharesQuery) -> SharesReply:
        summer = self._get_summer(partition, query.digest)
        shares = None
        if await summer.wait_until_summed(LONG_POLL_TIMEOUT_S):
            shares = (await summer.summarize_sums(query.model_id)).shares.tobytes()
        return SharesReply(min(self._workers), summer.summed_batch_count, shares)

    async def merge_sums(self, query: SumsQuery) -> Accumulator:
        own = [
            self._get_summer(partition, digest).get_total(query.model_id)
            for partition, digest in query.digests.items()
        ]
        parts = await asyncio.gather(merge_accumulators(own), *map(self.fetch_sums, query.children))
        return await merge_accumulators(parts)

    async def compute_correction(self, partition: int, query: CorrectionQuery) -> Accumulator:
        return await self._get_summer(partition, query.digest).compute_correction(
            query.model_id, query.scales
        )

    async def fetch_shares(self, partition: int, query: SharesQuery) -> SharesReply:
        if self.is_local(partition):
            return await self.report_shares(partition, query)
        data = await self._call_owner(partition, PARTITION_SHARES, query, RESPONSE_TIMEOUT_S)
        return msgspec.msgpack.decode(data, type=SharesReply)

    async def fetch_sums(self, query: SumsQuery) -> Accumulator:
        partition = min(query.digests)
        if self.is_local(partition):
            return await self.merge_sums(query)
        return await self._fetch_accumulator(partition, PARTITION_SUMS, query)

    async def fetch_correction(self, partition: int, query: CorrectionQuery) -> Accumulator:
        if self.is_local(partition):
            return await self.compute_correction(partition, query)
        return await self._fetch_accumulator(partition, PARTITION_CORRECTION, query)

    def is_local(self, partition: int) -> bool:
        return partition in self._workers and self._workers[partition].get_summer() is not None

    async def _fetch_accumulator(
        self, partition: int, endpoint: Endpoint[Any, bytes], query: SumsQuery | CorrectionQuery
    ) -> Accumulator:
        layout = self.get_layout(query.model_id)
        size_bytes = 8 * layout.block_count * layout.block_size
        timeout_s = SUMS_TIMEOUT_S + size_bytes / MIN_SUMS_BYTES_PER_S
        return Accumulator.from_bytes(await self._call_owner(partition, endpoint, query, timeout_s), layout)

    def _get_summer(self, partition: int, digest: str) -> RoundSummer:
        summer = self._workers[partition].get_summer() if partition in self._workers else None
        if summer is None or not summer.segments or summer.segments[-1].digest != digest:
            raise UnavailableError(f"this process does not sum partition {partition} up to {digest}")
        return summer


async def merge_accumulators(parts: list[Accumulator]) -> Accumulator:
    """The result may be the only one of `parts`, so the caller must not change it."""
    return parts[0] if len(parts) == 1 else await run_computation(partial(Accumulator.from_parts, parts))
