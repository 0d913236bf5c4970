"""Another replica's copy of a partition: the client of `peer_api`."""

import math
import time
from collections.abc import Callable, Mapping
from http import HTTPStatus

import aiohttp
import msgspec

from joulefed.config import ReplicaAddress
from joulefed.errors import UnavailableError
from joulefed.protocol.codec import rank_replicas
from joulefed.protocol.membership import Membership
from joulefed.runtime.http import send_http_request
from joulefed.storage.backlog import Backlog
from joulefed.storage.blobs import BlobNotFoundError, BlobPermissionError, DiskFullError
from joulefed.storage.disk_space import DiskSpace
from joulefed.storage.local_replica import compute_digest_async
from joulefed.storage.peer_api import (
    BLOBS_PATH,
    LISTING_PATH,
    ROUNDS_PATH,
    RoundListing,
    compute_listing_digest,
)
from joulefed.storage.refs import BlobRef

RESPONSE_TIMEOUT_S = 3.0
MIN_TRANSFER_BYTES_PER_S = 4e6
MAX_DISK_SPACE_AGE_S = 60.0
ERROR_TYPES: dict[int, type[UnavailableError]] = {
    HTTPStatus.GONE: BlobNotFoundError,
    HTTPStatus.LOCKED: BlobPermissionError,
    HTTPStatus.INSUFFICIENT_STORAGE: DiskFullError,
}


class PeerReplica:
    """Every network error is raised as `UnavailableError`."""

    def __init__(self, address: ReplicaAddress, partition: int, session: aiohttp.ClientSession) -> None:
        self.name = address.name
        self.is_failing = False  # Whether the last write that ended has failed.
        self._address = address
        self._partition = partition
        self._session = session
        self._backlog = Backlog(address.name)
        self._disk_space: DiskSpace | None = None
        self._written_at_s = -math.inf

    async def write_blob(self, ref: BlobRef, data: bytes, timeout_s: float) -> None:
        try:
            with self._backlog.admit_write(len(data)):
                content = await self._send_request(self._get_blob_url(ref), data, "PUT", timeout_s)
        except UnavailableError:
            self.is_failing = True
            raise
        self.is_failing = False
        self._disk_space = msgspec.msgpack.decode(content, type=DiskSpace | None)
        self._written_at_s = time.monotonic()

    def get_disk_space(self) -> DiskSpace | None:
        """Return the state after the last write, if that was recent."""
        return self._disk_space if time.monotonic() - self._written_at_s < MAX_DISK_SPACE_AGE_S else None

    async def read_blob(self, ref: BlobRef) -> bytes:
        data = await self._send_request(self._get_blob_url(ref))
        if await compute_digest_async(data) != ref.digest:
            raise UnavailableError(f"{self.name} sent data that does not match digest={ref.digest}")
        return data

    async def list_rounds(self) -> RoundListing:
        content = await self._send_request(self._get_listing_url(ROUNDS_PATH))
        return msgspec.msgpack.decode(content, type=RoundListing)

    async def list_file_names(self, local_listings: Mapping[int, list[str]]) -> dict[int, list[str]]:
        """Return the peer's listing of each round of `local_listings`. Equal listings are not sent."""
        digests = {round_id: compute_listing_digest(names) for round_id, names in local_listings.items()}
        body = msgspec.msgpack.encode(digests)
        content = await self._send_request(self._get_listing_url(LISTING_PATH), body)
        return {**local_listings, **msgspec.msgpack.decode(content, type=dict[int, list[str]])}

    def get_supervisor(self) -> "PeerReplica":
        return _PeerSupervisor(self._address, self._partition, self._session)

    def _get_base_url(self, partition: int) -> str:
        return self._address.get_worker_url(partition)

    def _get_listing_url(self, path: str) -> str:
        return f"{self._get_base_url(self._partition)}{path}?partition={self._partition}"

    def _get_blob_url(self, ref: BlobRef) -> str:
        return (
            f"{self._get_base_url(ref.partition)}{BLOBS_PATH}/{ref.partition}/{ref.round_id}/{ref.file_name}"
        )

    async def _send_request(
        self, url: str, body: bytes | None = None, method: str = "POST", timeout_s: float | None = None
    ) -> bytes:
        status, content = await send_http_request(
            self._session, url, timeout_s or RESPONSE_TIMEOUT_S, body, method, MIN_TRANSFER_BYTES_PER_S
        )
        if status == HTTPStatus.OK:
            return content
        error_type = ERROR_TYPES.get(status, UnavailableError)
        raise error_type(f"{self.name} answered {status}: {content.decode(errors='replace')}")


class _PeerSupervisor(PeerReplica):
    """Reads the same files while the replica's workers do not run."""

    def _get_base_url(self, partition: int) -> str:
        return self._address.supervisor_url


class PeerSet:
    """The other replicas that store a partition's blobs under the current member list."""

    def __init__(
        self,
        own_name: str,
        partition: int,
        session: aiohttp.ClientSession,
        get_membership: Callable[[], Membership],
    ) -> None:
        """`get_membership` returns the list of the whole cluster."""
        self._get_cluster_membership = get_membership
        self.slow_names: frozenset[str] = frozenset()
        self._own_name = own_name
        self._partition = partition
        self._session = session
        self._generation = -1
        self._peers: list[PeerReplica] = []
        self._ranked_peers: list[PeerReplica] = []

    def get_membership(self) -> Membership:
        """Return the list of the partition's own replicas."""
        return self._get_cluster_membership().select_partition(self._partition)

    def is_moving_here(self) -> bool:
        is_moving = self._get_cluster_membership().find_move(self._partition) is not None
        return is_moving and self._own_name not in self.get_membership().owner_names

    def list_awaited_sources(self) -> frozenset[str]:
        return self._get_cluster_membership().list_awaited_sources(self._partition)

    def has_moved_away(self) -> bool:
        has_groups = bool(self._get_cluster_membership().groups)
        return has_groups and self.get_membership().find_member(self._own_name) is None

    def count_copied_partitions(self) -> int:
        """Return how many partitions this replica may be copying at once, together with this one."""
        membership = self._get_cluster_membership()
        if self.is_moving_here():
            return len(membership.moves[0].partitions)
        return len(membership.list_colocated_partitions(self._partition))

    def get_ranked_peers(self) -> list[PeerReplica]:
        """Return the peers in their order of succession, but the slow and then the failing ones last."""
        self.get_peers()
        return sorted(self._ranked_peers, key=lambda peer: (peer.is_failing, peer.name in self.slow_names))

    def get_peers(self) -> list[PeerReplica]:
        """Return a list that the caller may reorder. At first, the likely owner and its successor lead."""
        membership = self.get_membership()
        if membership.generation != self._generation:
            known = {peer.name: peer for peer in self._peers}
            addresses = {address.name: address for address in membership.addresses}
            names = rank_replicas(
                sorted(frozenset.union(*membership.storage_lists)),
                self._partition,
                membership.partition_count,
                membership.preferred_names,
            )
            self._generation = membership.generation
            self._peers = [
                known.get(name) or PeerReplica(addresses[name], self._partition, self._session)
                for name in names
                if name != self._own_name
            ]
            self._ranked_peers = self._peers.copy()
        return self._peers
