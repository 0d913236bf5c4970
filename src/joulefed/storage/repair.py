"""Catch-up after a restart, anti-entropy by listing, and the scrub that finds corrupt files.

All three yield to a round, which needs the same disks, links and event loops. Each still progresses if
one round follows another without a gap.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple

import structlog

from joulefed.errors import UnavailableError
from joulefed.protocol.membership import is_majority
from joulefed.runtime.retries import retry_until_available
from joulefed.storage.blobs import BlobNotFoundError, BlobPermissionError, parse_file_name
from joulefed.storage.hedging import read_with_hedging
from joulefed.storage.local_replica import LocalReplica
from joulefed.storage.peer_api import MAX_ROUNDS_PER_LISTING, RoundListing
from joulefed.storage.peer_replica import MIN_TRANSFER_BYTES_PER_S, PeerReplica, PeerSet
from joulefed.storage.refs import BlobRef

LIVE_ROUND_COUNT = 2
FETCH_CONCURRENCY = 3
REPAIR_INTERVAL_S = 5.0
MAX_REPAIR_INTERVAL_S = 120.0  # While the listings are equal.
MAX_ROUND_DELAY_S = 720.0  # A round and its fetches postpone a comparison. It exceeds the default deadline.
# Throttled, a replica copies for this part of the time. That leaves room for etcd on a link of any rate.
THROTTLED_TIME_FRACTION = 0.3
MAX_THROTTLING_DELAY_S = 20.0  # Per blob.
THROTTLING_PERIOD_S = 60.0  # After a peer has reported a round in progress.
FULL_COMPARISON_INTERVAL_S = 3600.0
IN_FLIGHT_DELAY_S = 1.0
SCRUB_INTERVAL_S = 60.0
SCRUB_SLOWDOWN_FACTOR = 5.0  # During a round.
SCRUB_BYTES_PER_S = 250e3  # Per partition: one pass over the default quota takes about a day.
SCRUB_BLOBS_PER_S = 1.5  # A week of the reference fleet has about 100,000 blobs.
MIN_SCRUB_SLEEP_S = 10.0  # Waking an idle process costs more than verifying a small blob.

logger = structlog.get_logger()


class _Comparison(NamedTuple):
    """The result of a complete comparison with one peer."""

    first_round_id: int  # Earlier rounds get no new blobs.
    modification_times_ns: dict[int, int]  # Of the local directories, by round id, before the comparison.


class Repairer:
    """Copies to `local` the blobs that it lacks."""

    def __init__(self, local: LocalReplica, peer_set: PeerSet) -> None:
        self._local = local
        self._peer_set = peer_set
        self._has_differences = True  # Whether a peer may have blobs that this replica lacks.
        self._throttled_until_s = 0.0
        self._postponed_at_s = math.inf
        self._scrub_delay_s = 0.0
        self._skipped_errors: tuple[type[UnavailableError], ...] = ()  # Of peers, during the catch-up.

    async def catch_up(self, is_disk_complete: bool) -> None:
        """Retry until the live rounds' blobs, and all that lack a majority of the peers, are durable here.

        A complete disk waits for no peer, and only its live rounds are verified. What a peer may not read is
        left to anti-entropy: that peer keeps it, and counts as failed, because its own catch-up waits for it.
        """
        self._local.is_complete, self._skipped_errors = is_disk_complete, (BlobPermissionError,)
        try:
            await self._copy_needed_blobs(needs_every_name=not is_disk_complete)
        finally:
            self._skipped_errors = ()
        self._local.is_complete = not self._peer_set.has_moved_away()

    async def copy_for_new_list(self) -> None:
        await self._copy_needed_blobs(True, self._peer_set.list_awaited_sources())
        self._local.is_complete = True

    async def hand_over_blobs(self, write_to_majority: Callable[[BlobRef, bytes], Awaitable[object]]) -> None:
        """Write each local blob that lacks a majority of the replicas to which the partition has moved."""
        round_ids = await self._local.list_round_ids()
        names = self._peer_set.get_membership().storage_lists[0]
        peers = []
        for peer in self._peer_set.get_peers() if round_ids else ():
            with suppress(UnavailableError):
                await peer.list_rounds()
                peers.append(peer)
        if round_ids and not is_majority([peer.name for peer in peers], names):
            raise UnavailableError(f"no majority of {', '.join(sorted(names))} lists its blobs")
        async for round_id, local_names, holders in self._compare_rounds(peers, round_ids):
            lacking_names = (name for name in local_names if not is_majority(holders[name], names))
            for ref in self._select_retained(round_id, lacking_names):
                with suppress(BlobNotFoundError):
                    data = await self._local.read_blob(ref)
                    started_at_s = time.monotonic()
                    await write_to_majority(ref, data)
                    await self._throttle_copy(_bound_link_time(time.monotonic() - started_at_s, data))

    async def run_anti_entropy(self) -> None:
        """Compare the new and the locally modified rounds with each peer, and at times all rounds."""
        while True:
            comparisons: dict[PeerReplica, _Comparison] = defaultdict(lambda: _Comparison(0, {}))
            restart_at_s = time.monotonic() + FULL_COMPARISON_INTERVAL_S
            while time.monotonic() < restart_at_s:
                self._has_differences = is_postponed = False
                for peer in self._get_peers():
                    with suppress(UnavailableError):
                        listing = await self._list_rounds(peer)
                        if listing.is_round_active and self._postpone_comparison():
                            is_postponed = True  # Only the owner knows that gateways are still fetching.
                        else:
                            previous = comparisons[peer]
                            comparisons[peer] = await self._copy_missing_blobs(
                                peer, listing.round_ids, previous
                            )
                if not is_postponed:
                    self._postponed_at_s = math.inf
                await self._wait_for_comparison()

    async def run_scrub(self) -> None:
        """Measure every round, then verify every local blob at a low rate, again and again."""
        with suppress(UnavailableError):
            await self._local.measure_rounds_once()
        while True:
            await asyncio.sleep(SCRUB_INTERVAL_S)
            with suppress(UnavailableError):
                await self._local.measure_rounds_once()
                for round_id in reversed(await self._local.list_round_ids()):
                    await self._scrub_round(round_id)

    async def _wait_for_comparison(self) -> None:
        deadline_s = time.monotonic() + MAX_REPAIR_INTERVAL_S
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_S)
            is_postponed = self._local.is_round_active() and self._postpone_comparison()
            if not is_postponed and (self._has_differences or time.monotonic() >= deadline_s):
                return

    def _postpone_comparison(self) -> bool:
        """Return False once the comparison has waited too long."""
        self._has_differences = True
        self._postponed_at_s = min(self._postponed_at_s, time.monotonic())
        return time.monotonic() < self._postponed_at_s + MAX_ROUND_DELAY_S

    def _get_peers(self) -> list[PeerReplica]:
        if self._peer_set.has_moved_away():
            return []
        return self._peer_set.get_peers()[::-1]  # The likely owner is the busiest.

    async def _copy_needed_blobs(self, needs_every_name: bool, awaited_names: Collection[str] = ()) -> None:
        completed_round_ids: set[int] = set()
        await retry_until_available(
            lambda: self._copy_remaining_rounds(needs_every_name, awaited_names, completed_round_ids)
        )

    async def _copy_remaining_rounds(
        self, needs_every_name: bool, awaited_names: Collection[str], completed_round_ids: set[int]
    ) -> None:
        membership, listings = self._peer_set.get_membership(), await self._list_peer_rounds(needs_every_name)
        if silent_names := set(awaited_names) - {self._local.name, *(peer.name for peer in listings)}:
            raise UnavailableError(f"the move waits for the blobs of {', '.join(sorted(silent_names))}")
        round_ids = {round_id for listing in listings.values() for round_id in listing.round_ids}
        live_round_ids, peers = sorted(round_ids)[-LIVE_ROUND_COUNT:], list(listings)
        if self._get_peers():  # A pilot has no peer that would skip a directory that it may not read.
            round_ids.update(await self._local.list_round_ids())
        async for round_id, local_names, holders in self._compare_rounds(
            peers, round_ids - completed_round_ids
        ):
            is_live = round_id in live_round_ids
            names = {
                name for name in holders if is_live or not membership.has_storage_majority(holders[name])
            }
            if self._local.is_complete and not is_live:
                names -= set(local_names)  # With a peer gone, `names` is every retained blob.
            await self._ensure_local_copies(peers, self._select_retained(round_id, names))
            completed_round_ids.add(round_id)

    async def _list_rounds(self, peer: PeerReplica) -> RoundListing:
        listing = await peer.list_rounds()
        if listing.is_round_active:
            self._throttled_until_s = time.monotonic() + THROTTLING_PERIOD_S
        return listing

    async def _list_peer_rounds(self, needs_every_name: bool) -> dict[PeerReplica, RoundListing]:
        """Return the reachable peers' rounds. With `needs_every_name`, they list every committed blob.

        Such a blob was stored on a majority. So it is listed if every peer answers, or if no majority
        consists only of replicas that are silent or may have lost data.
        """
        listings: dict[PeerReplica, RoundListing] = {}
        errors: dict[str, UnavailableError] = {}

        async def add_listing(peer: PeerReplica) -> None:
            for source in (peer, peer.get_supervisor()) if needs_every_name else (peer,):
                try:
                    with suppress(*self._skipped_errors):
                        listings[source] = await self._list_rounds(source)
                except UnavailableError as error:
                    errors.setdefault(peer.name, error)
                else:
                    errors.pop(peer.name, None)
                    return

        old_list, peers = self._peer_set.get_membership().storage_lists[0], self._get_peers()
        await asyncio.gather(*map(add_listing, peers))
        uncertain_names = old_list - {peer.name for peer, listing in listings.items() if listing.is_complete}
        if self._local.is_complete:
            uncertain_names -= {self._local.name}
        if needs_every_name and not old_list.isdisjoint(errors) and is_majority(uncertain_names, old_list):
            raise UnavailableError("; ".join(map(str, errors.values())))
        return {source: listings[source] for peer in peers for source in listings if source.name == peer.name}

    async def _copy_missing_blobs(
        self, peer: PeerReplica, peer_round_ids: list[int], previous: _Comparison
    ) -> _Comparison:
        """Copy what only `peer` lists, in the rounds that may have changed since `previous`."""
        times_ns = await self._local.read_modification_times()
        recent_round_ids = [round_id for round_id in peer_round_ids if round_id >= previous.first_round_id]
        modified_round_ids = [
            round_id
            for round_id in peer_round_ids
            if times_ns.get(round_id) != previous.modification_times_ns.get(round_id)
        ]
        live_round_ids = recent_round_ids[-LIVE_ROUND_COUNT:]
        round_ids = self._local.get_corrupt_round_ids().union(recent_round_ids, modified_round_ids)
        async for round_id, local_names, holders in self._compare_rounds([peer], round_ids):
            refs = self._select_retained(round_id, holders.keys() - local_names)
            self._has_differences |= bool(refs)
            if refs and round_id in live_round_ids:
                await asyncio.sleep(IN_FLIGHT_DELAY_S)  # Most of them are being written right now.
            await self._ensure_local_copies([peer], refs, is_urgent=False)
        return _Comparison(min(live_round_ids, default=previous.first_round_id), times_ns)

    async def _scrub_round(self, round_id: int) -> None:
        await self._local.delete_expired_blobs(round_id)  # A delayed write can arrive below the floor.
        listings = await self._local.list_file_names([round_id])
        for ref in self._select_retained(round_id, listings[round_id]):
            if self._peer_set.has_moved_away():  # The listing may precede the deletion.
                return
            try:
                size_bytes = len(await self._local.read_blob(ref))
            except UnavailableError:
                size_bytes = 0
                with suppress(UnavailableError):
                    await self._copy_blob(self._get_peers(), ref)
            delay_s = 1 / SCRUB_BLOBS_PER_S + size_bytes / SCRUB_BYTES_PER_S
            self._scrub_delay_s += delay_s * (SCRUB_SLOWDOWN_FACTOR if self._local.is_round_active() else 1.0)
            if self._scrub_delay_s >= MIN_SCRUB_SLEEP_S:
                await asyncio.sleep(self._scrub_delay_s)
                self._scrub_delay_s = 0.0

    async def _compare_rounds(
        self, peers: Sequence[PeerReplica], round_ids: Iterable[int]
    ) -> AsyncIterator[tuple[int, list[str], dict[str, list[str]]]]:
        """Yield each round id, newest first, its local file names, and which `peers` list each name."""
        ordered_ids = sorted(round_ids, reverse=True)
        for start in range(0, len(ordered_ids), MAX_ROUNDS_PER_LISTING):
            listings = await self._local.list_file_names(ordered_ids[start : start + MAX_ROUNDS_PER_LISTING])
            peer_listings = [await self._list_file_names(peer, listings) for peer in peers]
            for round_id, local_names in listings.items():
                holders = defaultdict(list)
                for peer, listing in zip(peers, peer_listings, strict=True):
                    for name in listing[round_id]:
                        holders[name].append(peer.name)
                yield round_id, local_names, holders

    async def _list_file_names(
        self, peer: PeerReplica, local_listings: dict[int, list[str]]
    ) -> dict[int, list[str]]:
        with suppress(*self._skipped_errors):
            return await peer.list_file_names(local_listings)
        listings: dict[int, list[str]] = defaultdict(list)
        for round_id, local_names in local_listings.items():
            with suppress(*self._skipped_errors):
                listings |= await peer.list_file_names({round_id: local_names})
        return listings

    def _select_retained(self, round_id: int, file_names: Iterable[str]) -> set[BlobRef]:
        refs = (parse_file_name(self._local.partition, round_id, name) for name in file_names)
        return set(filter(self._local.is_retained, refs))

    async def _ensure_local_copies(
        self, peers: Sequence[PeerReplica], refs: Collection[BlobRef], is_urgent: bool = True
    ) -> None:
        """Make `refs`, all of one round, intact and durable on the local disk."""
        if not refs:
            return
        round_id = next(iter(refs)).round_id
        missing_refs = set(refs) - await self._local.sync_intact_blobs(round_id, refs)
        if not missing_refs:
            return

        def is_throttled() -> bool:
            is_deferrable = not is_urgent or self._peer_set.is_moving_here()
            return is_deferrable or time.monotonic() < self._throttled_until_s

        async def copy_remaining_blobs() -> None:
            while missing_refs:
                read_s = await self._copy_blob(peers, missing_refs.pop())
                if is_throttled():
                    await self._throttle_copy(read_s)

        try:
            concurrency = 1 if is_throttled() else FETCH_CONCURRENCY
            await asyncio.gather(*(copy_remaining_blobs() for _ in range(concurrency)))
        finally:
            missing_refs.clear()  # After one failure, the other copies stop too.
        with suppress(UnavailableError):
            await self._local.measure_round(round_id)  # A file that was lost has been counted before.

    async def _throttle_copy(self, link_time_s: float) -> None:
        period_s = link_time_s * self._peer_set.count_copied_partitions() / THROTTLED_TIME_FRACTION
        await asyncio.sleep(min(period_s - link_time_s, MAX_THROTTLING_DELAY_S))

    async def _copy_blob(self, peers: Sequence[PeerReplica], ref: BlobRef) -> float:
        """Return the time for which the copy used the link."""
        if not self._local.is_retained(ref):
            return 0.0
        final_errors: tuple[type[UnavailableError], ...] = (BlobNotFoundError, *self._skipped_errors)
        started_at_s = time.monotonic()
        try:
            _, data = await read_with_hedging(peers, ref)
        except final_errors as error:
            # A retry would not find it either: it has expired since the listing, or is corrupt.
            if self._local.is_retained(ref):
                logger.warning("blob_not_copied", cause=str(error))
            return 0.0
        read_s = time.monotonic() - started_at_s
        await self._local.write_blob(ref, data)
        return _bound_link_time(read_s, data)


def _bound_link_time(duration_s: float, data: bytes) -> float:
    """A small blob's transfer is mostly latency."""
    return min(duration_s, len(data) / MIN_TRANSFER_BYTES_PER_S)
