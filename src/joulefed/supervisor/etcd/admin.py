"""Membership changes and maintenance, through etcd's JSON API."""

import asyncio
import contextlib
import random
import ssl
from collections.abc import Mapping, Sequence

import aiohttp
import msgspec
import structlog

from joulefed.config import ReplicaAddress, ReplicaConfig
from joulefed.errors import UnavailableError
from joulefed.protocol.membership import Membership
from joulefed.runtime.http import send_http_request
from joulefed.storage.etcd_store import EtcdStore
from joulefed.supervisor.etcd.executable import MIN_VERSION, EtcdExecutable, format_version, parse_version
from joulefed.supervisor.start_gate.gate import may_remove_member

STATUS_PATH = "/v3/maintenance/status"
TRANSFER_PATH = "/v3/maintenance/transfer-leadership"
VERSION_TIMEOUT_S = 2.0
STATUS_TIMEOUT_S = 3.0
TRANSFER_TIMEOUT_S = 0.5  # etcd drops all proposals meanwhile, and replies only after a heartbeat interval.
# Earlier releases leave outdated members in the database file, from which 3.6 reads its list.
MIN_VERSION_BEFORE_3_6 = (3, 5, 26)
MIN_DEFRAGMENT_BYTES = 16 * 2**20
logger = structlog.get_logger()


class MemberVersion(msgspec.Struct, frozen=True):
    """The reply to `/version`. The cluster version is the oldest series among the members."""

    server: str = msgspec.field(name="etcdserver")
    cluster: str = msgspec.field(name="etcdcluster")


async def fetch_member_versions(
    session: aiohttp.ClientSession, replicas: Sequence[ReplicaAddress]
) -> dict[str, MemberVersion]:
    """Return the version of each of `replicas` that answers on its etcd peer port, by name."""
    versions = {}

    async def fetch_version(replica: ReplicaAddress) -> None:
        with contextlib.suppress(UnavailableError, msgspec.DecodeError):
            _, content = await send_http_request(
                session, f"{replica.etcd_peer_url}/version", VERSION_TIMEOUT_S
            )
            versions[replica.name] = msgspec.json.decode(content, type=MemberVersion)

    await asyncio.gather(*map(fetch_version, replicas))
    return versions


def find_version_mismatch(etcd: EtcdExecutable, versions: Mapping[str, MemberVersion]) -> str | None:
    """Return why `etcd` cannot join the members with `versions`; None if it can."""
    cluster_version = max((parse_version(item.cluster) for item in versions.values()), default=())
    if cluster_version < MIN_VERSION:  # It is "not_decided" or 3.0 until every member has connected once.
        return None
    major, minor = cluster_version[:2]
    own_version = format_version(etcd.version)
    if etcd.version[:2] not in ((major, minor), (major, minor + 1)):
        return f"etcd {own_version} cannot join the others' etcd {major}.{minor}: install that series here"
    outdated_names = [
        name for name, item in sorted(versions.items()) if parse_version(item.server) < MIN_VERSION_BEFORE_3_6
    ]
    if etcd.version >= (3, 6) and outdated_names:
        required = format_version(MIN_VERSION_BEFORE_3_6)
        return (
            f"etcd {own_version} cannot join {' and '.join(outdated_names)}, whose etcd is older than "
            f"{required}: first run {required} or a later 3.5 on every replica, this one too"
        )
    return None


class EtcdMemberEntry(msgspec.Struct, frozen=True):
    member_id: int = msgspec.field(name="ID")
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class EtcdCluster(msgspec.Struct, frozen=True):
    """etcd's own list of members."""

    cluster_id: int
    members: list[EtcdMemberEntry]

    @property
    def voter_ids(self) -> frozenset[int]:
        return frozenset(member.member_id for member in self.members if not member.is_learner)

    def find_member(self, replica: ReplicaAddress) -> EtcdMemberEntry | None:
        return next((member for member in self.members if replica.etcd_peer_url in member.peer_urls), None)


async def fetch_etcd_cluster(store: EtcdStore) -> EtcdCluster:
    """Return the current list from the single member of `store`."""
    await store.wait_until_current()  # etcd 3.4 answers the next request from its local state.
    return await read_etcd_cluster(store)


async def read_etcd_cluster(store: EtcdStore) -> EtcdCluster:
    """Return the list as the single member of `store` knows it, which needs no quorum."""
    reply = await store.call_api("/v3/cluster/member/list", {})
    return msgspec.convert({**reply["header"], **reply}, EtcdCluster, strict=False)


async def remove_etcd_member(store: EtcdStore, replica: ReplicaAddress) -> None:
    cluster = await fetch_etcd_cluster(store)
    if (member := cluster.find_member(replica)) is not None:
        if store.membership and not may_remove_member(member.member_id, cluster.voter_ids, store.membership):
            raise UnavailableError(f"removing the etcd member of {replica.name} would leave too few voters")
        await store.call_api("/v3/cluster/member/remove", {"ID": str(member.member_id)})


async def require_current_majority(replicas: Sequence[ReplicaAddress], ssl_context: ssl.SSLContext) -> None:
    """Raise UnavailableError unless the members of a majority of `replicas` apply a new entry."""
    stores = [EtcdStore([replica.etcd_client_url], ssl_context) for replica in replicas]
    try:
        results = await asyncio.gather(
            *(store.wait_until_current() for store in stores), return_exceptions=True
        )
    finally:
        for store in stores:
            await store.close()
    if 2 * results.count(None) <= len(replicas):
        raise UnavailableError("; ".join(str(error) for error in results if error))


async def take_leadership_from(
    store: EtcdStore, replica: ReplicaAddress, ssl_context: ssl.SSLContext
) -> None:
    """If `replica` leads, make the member of `store` the leader. Removing a leader would cost an election."""
    member = (await fetch_etcd_cluster(store)).find_member(replica)
    status = await store.call_api(STATUS_PATH, {})
    if member is not None and status.get("leader") == str(member.member_id):
        leader_store = EtcdStore([replica.etcd_client_url], ssl_context)
        try:
            request = {"targetID": status["header"]["member_id"]}
            await leader_store.call_api(TRANSFER_PATH, request)
        finally:
            await leader_store.close()


class EtcdAdmin:
    """Each method makes one attempt, raises UnavailableError if it fails, and may be repeated."""

    def __init__(self, config: ReplicaConfig, ssl_context: ssl.SSLContext) -> None:
        self._address = config.address
        self._ssl_context = ssl_context
        self._membership: Membership | None = None
        self._stores: dict[ReplicaAddress, EtcdStore] = {}
        self.own_store = self.get_store(config.address)

    def get_store(self, replica: ReplicaAddress) -> EtcdStore:
        if replica not in self._stores:
            self._stores[replica] = EtcdStore([replica.etcd_client_url], self._ssl_context, self._membership)
        return self._stores[replica]

    def set_membership(self, membership: Membership) -> None:
        """Name the members that confirm each store's reads and swaps."""
        self._membership = membership
        for store in self._stores.values():
            store.membership = membership

    async def close(self) -> None:
        for store in self._stores.values():
            await store.close()

    async def replace_with_learner(
        self, voters: Sequence[ReplicaAddress], joining_peers: Sequence[ReplicaAddress]
    ) -> dict[str, str]:
        """Replace this replica's stopped member with a learner. Return the other members' peer URLs.

        etcd admits one learner at a time, so one that belongs to none of `joining_peers` is removed.
        """
        store = self.get_store(random.choice(voters))
        await remove_etcd_member(store, self._address)
        cluster = await fetch_etcd_cluster(store)
        for member in cluster.members:
            if member.is_learner and member not in map(cluster.find_member, joining_peers):
                await store.call_api("/v3/cluster/member/remove", {"ID": str(member.member_id)})
        request = {"peerURLs": [self._address.etcd_peer_url], "isLearner": True}
        members = (await store.call_api("/v3/cluster/member/add", request))["members"]
        # The learner takes its id from any peer, so each must have applied the change.
        await asyncio.gather(*(self.get_store(peer).read_range() for peer in voters), return_exceptions=True)
        return {
            item["ID"]: item["peerURLs"][0] for item in members if item["peerURLs"] != request["peerURLs"]
        }

    async def promote_learner(self, store: EtcdStore) -> None:
        """Make this replica's member a voter. etcd refuses until the learner has caught up."""
        member = (await fetch_etcd_cluster(store)).find_member(self._address)
        if member is None:
            raise UnavailableError(f"no etcd member has the peer URL {self._address.etcd_peer_url}")
        if member.is_learner:
            # With a short log, etcd's test can pass for a learner that has not even started.
            await self.own_store.call_api(STATUS_PATH, {})
            await store.call_api("/v3/cluster/member/promote", {"ID": str(member.member_id)})

    async def give_up_leadership(self, successor: ReplicaAddress) -> bool:
        """If this replica's member leads, pass that on to `successor`. Return False if the transfer fails."""
        if not await self._is_leader():
            return True
        member = (await read_etcd_cluster(self.own_store)).find_member(successor)
        if member is None:
            return False
        try:
            await self.own_store.call_api(
                TRANSFER_PATH, {"targetID": str(member.member_id)}, TRANSFER_TIMEOUT_S
            )
        except UnavailableError:
            return not await self._is_leader()
        logger.info("etcd_leadership_given_up", successor=successor.name)
        return True

    async def _is_leader(self) -> bool:
        status = await self.own_store.call_api(STATUS_PATH, {}, STATUS_TIMEOUT_S)
        return bool(status.get("leader") == status["header"]["member_id"])

    async def add_checksums(self) -> None:
        """Write the values of release 0.3.0 or earlier again, in their order."""
        snapshot, records = await self.own_store.read_snapshot(), (await self.own_store.read_range()).records
        old_keys = {record.key for record in records if not record.has_checksum}
        for key, entry in sorted(snapshot.items(), key=lambda item: item[1].revision):
            if key.encode() in old_keys:
                await self.own_store.compare_and_swap({key: entry.revision}, {key: entry.value})

    async def defragment_if_sparse(self) -> None:
        """Shrink this member's database file if most of it is free. Compaction alone never shrinks it."""
        status = await self.own_store.call_api(STATUS_PATH, {})
        size_bytes, used_bytes = int(status["dbSize"]), int(status["dbSizeInUse"])
        if size_bytes >= max(MIN_DEFRAGMENT_BYTES, 4 * used_bytes):
            logger.info("defragmenting_etcd", size_bytes=size_bytes, used_bytes=used_bytes)
            await self.own_store.call_api("/v3/maintenance/defragment", {})
