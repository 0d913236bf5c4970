"""One partition's blob store across the replicas of its group."""

import asyncio
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection
from functools import cache, partial

import aiohttp
from aiohttp import web

from joulefed.config import ReplicaConfig
from joulefed.errors import UnavailableError
from joulefed.protocol.membership import Membership
from joulefed.runtime.tasks import BackgroundTasks
from joulefed.runtime.timeouts import limit_wait
from joulefed.storage.blobs import LocalBlobStore, delete_discarded
from joulefed.storage.disk_space import DiskSpace
from joulefed.storage.hedging import Replica, collect_results, read_with_hedging
from joulefed.storage.local_replica import LocalReplica, compute_digest_async
from joulefed.storage.peer_api import CLUSTER_HEADER, PeerApi
from joulefed.storage.peer_replica import MIN_TRANSFER_BYTES_PER_S, PeerReplica, PeerSet
from joulefed.storage.refs import LOG_KINDS, BlobKind, BlobRef
from joulefed.storage.repair import Repairer

# An owner that times out gives up its partition. If its peers are only busy, a successor would need them too.
WRITE_TIMEOUT_S = 8.0
HEDGE_FACTOR = 2.5  # Of the last write's duration.
AVOIDANCE_PERIOD_S = 10.0  # A replica that has lost to a hedge is asked last, so it delays only one write.
RECENT_REF_COUNT = 16  # The retry of a failed commit can write the same blobs again.


class ReplicatedBlobStore:
    """The blob store of the worker for `partition`. `session` has its TLS context and `CLUSTER_HEADER`."""

    def __init__(
        self,
        config: ReplicaConfig,
        partition: int,
        session: aiohttp.ClientSession,
        get_membership: Callable[[], Membership] | None = None,
    ) -> None:
        """`get_membership` must return a list at least as new as the `epoch` that a commit compares."""
        disk = LocalBlobStore(config.data_directory, partition)
        disk.delete_temporary_files()
        self._data_directory = config.data_directory
        self._local = LocalReplica(config.name, disk)
        self._get_membership = get_membership or cache(lambda: config.seed_membership)
        self._get_peer_set = cache(
            partial(PeerSet, config.name, session=session, get_membership=self._get_membership)
        )
        self._peer_set = self._get_peer_set(partition)
        self._peer_api = PeerApi(self._local, session.headers.get(CLUSTER_HEADER))
        self._repairer = Repairer(self._local, self._peer_set)
        self._writes = BackgroundTasks()
        self._hedged_duration_s = 0.0  # Of the last write that asked only a majority at first.
        self._avoided_until_s: dict[str, float] = {}  # By replica name.
        # Of the log blobs that this worker has stored on a majority, which need not include its own disk.
        self._written_sizes: defaultdict[int, Counter[BlobKind]] = defaultdict(Counter)  # By round id.
        self._recent_refs: deque[BlobRef] = deque(maxlen=RECENT_REF_COUNT)

    async def write_to_majority(
        self, kind: BlobKind, round_id: int, data: bytes, hedge_delay_s: float = 0.0, digest: str = ""
    ) -> BlobRef:
        """Return once any majority of the replicas has synced `data`. The caller may know its `digest`.

        With `hedge_delay_s`, this replica and its first successors are asked, and a write beyond the
        majority starts only after that long without progress, or when another fails. If it has started, it
        continues; otherwise repair fetches the blob.
        """
        ref = BlobRef(self._local.partition, kind, round_id, digest or await compute_digest_async(data))
        timeout_s = WRITE_TIMEOUT_S + len(data) / MIN_TRANSFER_BYTES_PER_S
        try:
            async with limit_wait(timeout_s):
                await self._write_copies(ref, data, timeout_s, hedge_delay_s)
        except TimeoutError as error:
            raise UnavailableError(f"no majority stored the {kind} within {timeout_s:.1f} s") from error
        self._record_write(ref, len(data))
        return ref

    async def read_blob(self, ref: BlobRef) -> bytes:
        """Return the verified content of `ref`, of any partition, from the local disk or else a peer.

        Raises `BlobNotFoundError` only if every replica of that partition has no intact copy.
        """
        membership = self._get_membership()
        is_colocated = membership.find_group(ref.partition) is membership.find_group(self._local.partition)
        peers = (self._peer_set if is_colocated else self._get_peer_set(ref.partition)).get_peers()
        peers.sort(key=lambda peer: peer.name in self._peer_set.slow_names)
        source, data = await read_with_hedging([self._local, *peers], ref)
        if source is not self._local:
            peers.sort(key=lambda peer: peer is not source)  # A paused peer delays only one read.
            is_stored_here = ref.partition == self._local.partition and not self._peer_set.has_moved_away()
            if is_stored_here and self._local.is_retained(ref):
                self._writes.start_task(self._local.write_blob(ref, data))
        return data

    def set_slow_replicas(self, names: Collection[str]) -> None:
        """Ask these last, for reads and for the writes that go only to a majority."""
        self._peer_set.slow_names = frozenset(names)

    def get_routes(self) -> list[web.RouteDef]:
        """Return the peer endpoints. The caller must restrict them to replica certificates."""
        return self._peer_api.get_routes()

    async def catch_up(self, is_disk_complete: bool) -> None:
        """Retry until this disk holds the newest rounds, and each blob that lacks a majority without it."""
        await self._repairer.catch_up(is_disk_complete)

    async def copy_for_new_list(self) -> None:
        """Retry until this replica holds each blob that lacks a majority of the new list without it."""
        await self._repairer.copy_for_new_list()

    async def delete_if_moved(self) -> None:
        """If the partition has left, delete its blobs here, once a majority of its replicas has them."""
        if self._peer_set.has_moved_away():
            self._local.is_complete = False
            await self._repairer.hand_over_blobs(
                lambda ref, data: self.write_to_majority(ref.kind, ref.round_id, data, digest=ref.digest)
            )
            self._local.discard_blobs()
            self._written_sizes.clear()
            await asyncio.to_thread(delete_discarded, self._data_directory)

    async def run_repair(self, is_round_active: Callable[[], bool] = lambda: False) -> None:
        """Fetch missing blobs and replace corrupt ones until cancelled."""
        self._local.is_round_active = is_round_active
        async with asyncio.TaskGroup() as group:
            group.create_task(self._repairer.run_anti_entropy())
            group.create_task(self._repairer.run_scrub())

    async def set_retention_floor(self, kinds: Collection[BlobKind], round_id: int) -> None:
        """Delete the local blobs of `kinds` from rounds before `round_id`, and stop fetching them."""
        for expired_id in [key for key in self._written_sizes if key < round_id]:
            sizes = self._written_sizes[expired_id]
            for kind in kinds:
                del sizes[kind]
            if not sizes:
                del self._written_sizes[expired_id]
        await self._local.set_retention_floor(kinds, round_id)

    async def measure_rounds_once(self) -> None:
        await self._local.measure_rounds_once()

    def get_round_sizes(self, kinds: Collection[BlobKind] = LOG_KINDS) -> dict[int, int]:
        """Return the bytes of `kinds` per round. `run_repair` adds those from before a restart."""
        round_sizes: dict[int, int] = {}
        for source in (self._local.round_sizes, self._written_sizes):
            for round_id, sizes in source.items():
                size_bytes = sum(sizes[kind] for kind in kinds)
                if size_bytes > round_sizes.get(round_id, 0):
                    round_sizes[round_id] = size_bytes
        return round_sizes

    def get_disk_spaces(self) -> list[DiskSpace | None]:
        """Return that of each replica, which is None if it has not stored a blob recently."""
        replicas: list[Replica] = [self._local, *self._peer_set.get_peers()]
        return [replica.get_disk_space() for replica in replicas]

    def _record_write(self, ref: BlobRef, size_bytes: int) -> None:
        if ref.kind in LOG_KINDS and ref not in self._recent_refs:
            self._recent_refs.append(ref)
            self._written_sizes[ref.round_id][ref.kind] += size_bytes

    async def _write_copies(self, ref: BlobRef, data: bytes, timeout_s: float, hedge_delay_s: float) -> None:
        def start_write(replica: Replica) -> asyncio.Task[None]:
            if isinstance(replica, PeerReplica):
                return self._writes.start_task(replica.write_blob(ref, data, timeout_s))
            return self._writes.start_task(replica.write_blob(ref, data))

        started_at_s = time.monotonic()
        replicas: list[Replica] = [self._local, *self._peer_set.get_ranked_peers()]
        if self._peer_set.has_moved_away():  # Its copy would not count, and could outlast the deletion.
            replicas.remove(self._local)
        if hedge_delay_s:
            replicas.sort(key=lambda replica: self._avoided_until_s.get(replica.name, 0.0) > started_at_s)
            # While the links are full, every write is slow, and a further copy would slow them more.
            usual_s = min(HEDGE_FACTOR * self._hedged_duration_s, timeout_s / 2)
            hedge_delay_s = max(hedge_delay_s, usual_s)
        are_enough = self._peer_set.get_membership().has_storage_majority
        holders = await collect_results(
            replicas, start_write, are_enough, hedge_delay_s, "no majority stored the blob"
        )
        if hedge_delay_s:
            self._hedged_duration_s = time.monotonic() - started_at_s
            for replica in set(replicas[: len(holders)]) - holders.keys():
                self._avoided_until_s[replica.name] = time.monotonic() + AVOIDANCE_PERIOD_S
