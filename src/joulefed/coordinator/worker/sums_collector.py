"""How the leader collects a closed round's sums (journal/closing-cost.md).

It first asks each owner for its shares, which also tells it that the owner has finished summing, and in which
process. It then requests the sums along a tree, so that each process and each machine sends one array,
however many partitions it owns.

An owner that makes progress is waited for. Only while no owner of a partition does so, the leader sums that
partition's log itself. A failure repeats the work of the partitions that it concerns, and of no others.
"""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, starmap
from typing import NamedTuple, NoReturn

import numpy as np
import structlog

from joulefed.coordinator.log.formats import BlobReader
from joulefed.coordinator.log.records import View, get_head_key
from joulefed.coordinator.log.summing import RoundSummer, read_correction
from joulefed.coordinator.worker.sums import SumsService, merge_accumulators
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import UnavailableError
from joulefed.learning.aggregation import Accumulator
from joulefed.learning.farm_weights import SHARES_DTYPE, FarmScales, Shares, compute_farm_scales
from joulefed.planner.quorum import compute_farm_fraction
from joulefed.protocol.sums import CorrectionQuery, SharesQuery, SharesReply, SumsQuery
from joulefed.runtime.tasks import gather_or_cancel, wait_for_first
from joulefed.runtime.threads import run_computation
from joulefed.storage.refs import BlobRef

MAX_CHILD_COUNT = 3  # Per node, of machines and of processes. Their replies share its link and its core.
MAX_QUERY_SCALE_COUNT = 20_000  # More might exceed the size limit of a JSON request.
RETRY_INTERVAL_S = 0.1
GROUP_RETRY_INTERVAL_S = 1.0
MIN_GROUP_TIMEOUT_S = 60.0  # On the cluster clock. After a power cut, the voters may be back before a group.

logger = structlog.get_logger()


class _Process(NamedTuple):
    replica_name: str | None
    process_id: int


class _Source(NamedTuple):
    """Where a partition's finished sums are: in an owner's process, or in the leader's own array."""

    ref: BlobRef
    shares: Shares
    location: _Process | Accumulator


class _OwnerProgress:
    def __init__(self) -> None:
        self.is_stalled = asyncio.Event()
        self.is_advancing = asyncio.Event()

    def record_advance(self) -> None:
        self.is_stalled.clear()
        self.is_advancing.set()

    def record_stall(self) -> None:
        self.is_advancing.clear()
        self.is_stalled.set()


class SumsCollector:
    """Collects the sums of one model."""

    def __init__(
        self, tracker: ViewTracker, service: SumsService, read_blob: BlobReader, model_id: int
    ) -> None:
        self._tracker = tracker
        self._service = service
        self._read_blob = read_blob
        self._model_id = model_id
        self._layout = service.get_layout(model_id)

    async def collect_until_deadline(
        self, view: View, update_segments: Sequence[BlobRef], farm_count: int
    ) -> Accumulator | None:
        """Like `collect_sums`, but return None if a group's updates are unreadable up to the deadline.

        Without groups, the leader's own majority has every update, so a failure is the leader's.
        """
        if view.membership is None or not view.membership.groups:
            return await self.collect_sums(update_segments, farm_count)
        clock = self._tracker.clock
        deadline_s = view.round.opened_at_s + view.round.settings.deadline_s
        deadline_s = max(deadline_s, clock.get_time() + MIN_GROUP_TIMEOUT_S)
        while True:
            is_last_attempt = clock.get_time() >= deadline_s
            try:
                return await self.collect_sums(update_segments, farm_count)
            except UnavailableError as error:
                logger.warning("updates_unavailable", cause=str(error))
                if is_last_attempt:
                    return None
            await asyncio.sleep(GROUP_RETRY_INTERVAL_S)

    async def collect_sums(self, update_segments: Sequence[BlobRef], farm_count: int) -> Accumulator:
        """Return the round's sums, in which no farm exceeds its share of a block's weight."""
        sources = await gather_or_cancel(*map(self._find_source, update_segments))
        parts, corrections = await gather_or_cancel(
            self._fetch_all_sums(sources), self._fetch_corrections(sources, farm_count)
        )
        return await merge_accumulators([*parts, *corrections] or [Accumulator(self._layout)])

    async def _find_source(self, ref: BlobRef, failed_owners: Collection[str | None] = ()) -> _Source:
        progress = _OwnerProgress()
        return await wait_for_first(
            self._poll_owner(ref, failed_owners, progress), self._sum_log_during_stalls(ref, progress)
        )

    async def _poll_owner(
        self, ref: BlobRef, failed_owners: Collection[str | None], progress: _OwnerProgress
    ) -> _Source:
        previous = None
        while True:
            view = self._tracker.view
            owner = view.heads[ref.partition].owner
            reply = None if owner in failed_owners else await self._request_shares(ref)
            if reply is not None and reply.shares is not None:
                shares = np.frombuffer(reply.shares, SHARES_DTYPE)
                return _Source(ref, shares, _Process(owner, reply.process_id))
            if reply is not None and (owner, reply) != previous:
                previous = (owner, reply)
                progress.record_advance()
            else:
                progress.record_stall()
                key = get_head_key(ref.partition)
                await self._tracker.wait_for_change(view, key, timeout_s=RETRY_INTERVAL_S)

    async def _request_shares(self, ref: BlobRef) -> SharesReply | None:
        try:
            return await wait_for_first(
                self._service.fetch_shares(ref.partition, SharesQuery(ref.digest, self._model_id)),
                self._raise_at_takeover([ref.partition]),
            )
        except UnavailableError:
            return None

    async def _sum_log_during_stalls(self, ref: BlobRef, progress: _OwnerProgress) -> _Source:
        while True:
            await progress.is_stalled.wait()
            summer = await wait_for_first(
                RoundSummer.read_log(self._read_blob, {self._model_id: self._layout}, ref),
                progress.is_advancing.wait(),
            )
            if isinstance(summer, RoundSummer):
                logger.warning("sums_recomputed", source_partition=ref.partition)
                sums = await summer.summarize_sums(self._model_id)
                return _Source(ref, sums.shares, sums.accumulator)

    async def _raise_at_takeover(self, partitions: Collection[int]) -> NoReturn:
        """A request to a dead machine would otherwise end only at its timeout."""
        first = view = self._tracker.view
        while all(view.heads[index].owner == first.heads[index].owner for index in partitions):
            await self._tracker.wait_for_change(view, *map(get_head_key, partitions))
            view = self._tracker.view
        raise UnavailableError(f"one of the partitions {sorted(partitions)} has a new owner")

    async def _fetch_all_sums(self, sources: Sequence[_Source]) -> list[Accumulator]:
        local_sums = []
        digests: defaultdict[_Process, dict[int, str]] = defaultdict(dict)
        for ref, _, location in sources:
            if isinstance(location, Accumulator):
                local_sums.append(location)
            else:
                digests[location][ref.partition] = ref.digest
        by_partition = {source.ref.partition: source for source in sources}
        trees = build_trees(digests, self._tracker.view.heads[0].owner)
        results = await gather_or_cancel(*(self._fetch_tree(tree, by_partition) for tree in trees))
        return [*local_sums, *chain.from_iterable(results)]

    async def _fetch_tree(self, tree: SumsQuery, sources: Mapping[int, _Source]) -> list[Accumulator]:
        """After a failure, request the root and each child apart, to isolate the process that has failed."""
        with suppress(UnavailableError):
            return [await self._request_sums(tree)]
        if tree.children:
            subtrees = (SumsQuery(tree.digests), *tree.children)
            results = await gather_or_cancel(*(self._fetch_tree(item, sources) for item in subtrees))
            return list(chain.from_iterable(results))
        return await gather_or_cancel(*(self._replace_source(sources[index]) for index in tree.digests))

    async def _replace_source(self, source: _Source) -> Accumulator:
        """Return the sums of a successor of the owner in `source`, or of the log."""
        ref = source.ref
        failed_owners = set()
        while isinstance(source.location, _Process):
            failed_owners.add(source.location.replica_name)
            source = await self._find_source(ref, failed_owners)
            if isinstance(source.location, _Process):
                with suppress(UnavailableError):
                    return await self._request_sums(SumsQuery({ref.partition: ref.digest}))
        return source.location

    async def _request_sums(self, tree: SumsQuery) -> Accumulator:
        return await wait_for_first(
            self._service.fetch_sums(_select_model(tree, self._model_id)),
            self._raise_at_takeover(_list_partitions(tree)),
        )

    async def _fetch_corrections(self, sources: Sequence[_Source], farm_count: int) -> list[Accumulator]:
        shares = [source.shares for source in sources]
        scales = await run_computation(
            partial(compute_farm_scales, shares, farm_count, compute_farm_fraction)
        )
        limited = [(source.ref, item) for source, item in zip(sources, scales, strict=True) if item]
        return await gather_or_cancel(*starmap(self._fetch_correction, limited))

    async def _fetch_correction(self, ref: BlobRef, scales: FarmScales) -> Accumulator:
        scale_count = sum(len(factors) for factors in scales.values() if isinstance(factors, dict))
        if scale_count <= MAX_QUERY_SCALE_COUNT or self._service.is_local(ref.partition):
            with suppress(UnavailableError):
                return await wait_for_first(
                    self._service.fetch_correction(
                        ref.partition, CorrectionQuery(ref.digest, scales, self._model_id)
                    ),
                    self._raise_at_takeover([ref.partition]),
                )
        return await read_correction(self._read_blob, self._model_id, self._layout, ref, scales)


def build_trees(digests: Mapping[_Process, dict[int, str]], leader_name: str | None) -> list[SumsQuery]:
    """Return the leader's requests. Every other machine's processes are in one subtree."""
    processes: defaultdict[str | None, list[SumsQuery]] = defaultdict(list)  # By replica.
    for process, process_digests in digests.items():
        processes[process.replica_name].append(SumsQuery(process_digests))
    own_trees = _group_trees(processes.pop(leader_name, []))
    return own_trees + _group_trees(list(map(_join_trees, processes.values())))


def _group_trees(trees: Sequence[SumsQuery]) -> list[SumsQuery]:
    """Join `trees` into at most MAX_CHILD_COUNT."""
    return [_join_trees(trees[start::MAX_CHILD_COUNT]) for start in range(min(len(trees), MAX_CHILD_COUNT))]


def _join_trees(trees: Sequence[SumsQuery]) -> SumsQuery:
    return SumsQuery(trees[0].digests, (*trees[0].children, *_group_trees(trees[1:])))


def _select_model(tree: SumsQuery, model_id: int) -> SumsQuery:
    return SumsQuery(tree.digests, tuple(_select_model(child, model_id) for child in tree.children), model_id)


def _list_partitions(tree: SumsQuery) -> list[int]:
    return [*tree.digests, *chain.from_iterable(map(_list_partitions, tree.children))]
