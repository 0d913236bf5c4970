"""Calls to the replicas' etcd members."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from msgspec.structs import replace

from joulefed.deployment.local import LocalCluster
from joulefed.storage.etcd_store import EtcdStore
from joulefed.tls import create_client_context


@asynccontextmanager
async def _open_store(cluster: LocalCluster, name: str) -> AsyncIterator[EtcdStore]:
    # The proxies accept this process only on the clients' ports.
    config, seed = cluster.replica_configs[name], cluster.client_config.replicas[0]
    port_offset = seed.port - cluster.replica_configs[seed.name].address.port
    address = replace(config.address, port=config.address.port + port_offset)
    store = EtcdStore([address.etcd_client_url], create_client_context(config.tls))
    try:
        yield store
    finally:
        await store.close()


async def _call_etcd(cluster: LocalCluster, name: str, path: str, body: dict) -> dict:
    async with _open_store(cluster, name) as store:
        return await store.call_api(f"/v3/maintenance/{path}", body, timeout_s=10.0)


async def wait_until_current(cluster: LocalCluster, name: str) -> None:
    async with _open_store(cluster, name) as store:
        await store.wait_until_current()


async def move_etcd_leader(cluster: LocalCluster, target: str) -> None:
    """Do nothing if `target` runs no etcd member."""
    membership = cluster.client_config.seed_membership
    if membership.is_storage_only(target):
        return
    names = [name for name in cluster.replica_configs if not membership.is_storage_only(name)]
    statuses = {name: await _call_etcd(cluster, name, "status", {}) for name in names}
    member_ids = {name: status["header"]["member_id"] for name, status in statuses.items()}
    leader = next((name for name in statuses if member_ids[name] == statuses[name].get("leader")), target)
    await _call_etcd(cluster, leader, "transfer-leadership", {"targetID": member_ids[target]})
