"""The copy of a moving partition, and the workers of an earlier etcd cluster, over real HTTPS."""

import asyncio
from contextlib import AsyncExitStack
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from joulefed.config import ReplicaAddress
from joulefed.deployment.certificates import Authority
from joulefed.deployment.ports import reserve_ports
from joulefed.errors import UnavailableError
from joulefed.protocol.membership import Group, Member, Membership, Move
from joulefed.storage.peer_api import CLUSTER_HEADER
from joulefed.storage.refs import BlobKind
from joulefed.storage.replication import ReplicatedBlobStore
from tests.storage.test_replication import HOST, Replica, build_replica_config, store_blob
from tests.support.waiting import wait_until


@pytest.fixture
async def start_replicas(tmp_path, monkeypatch):
    """Start three sources and one target for each further cluster id. The last of `lists` is in force."""
    monkeypatch.setattr("joulefed.runtime.retries.RETRY_INTERVAL_S", 0.01)
    authority = Authority.create(tmp_path / "authority")

    async def start(cluster_ids, lost_name=None, lists=None, kept_partitions=()):
        addresses = tuple(
            ReplicaAddress(f"r{index}", HOST, port + 5 * index) for index in range(len(cluster_ids))
        )
        membership = Membership(generation=2, partition_count=2, members=tuple(map(Member, addresses[:3])))
        if addresses[3:]:
            move = Move((0,), "target", True, lost_name)
            groups = (
                Group("source", addresses[:3], (0, *kept_partitions)),
                Group("target", addresses[3:], ()),
            )
            membership = replace(membership, groups=groups, moves=(move,))
        lists = [] if lists is None else lists
        lists.append(membership)
        replicas = []
        for address, cluster_id in zip(addresses, cluster_ids, strict=True):
            config = build_replica_config(tmp_path / address.name, authority, addresses, 1)
            replicas.append(replica := Replica(config))
            stack.push_async_callback(replica.session.close)
            replica.session.headers[CLUSTER_HEADER] = cluster_id
            replica.store = ReplicatedBlobStore(config, 0, replica.session, lambda: lists[-1])
            await replica.start()
            stack.push_async_callback(replica.runner.cleanup)
            await replica.store.catch_up(is_disk_complete=True)
        return replicas

    async with AsyncExitStack() as stack:
        port = stack.enter_context(reserve_ports(HOST))
        yield start


async def test_copy_waits_for_the_silent_source_with_the_only_intact_copy(start_replicas):
    first, silent, _, target = await start_replicas("1111")
    ref = store_blob([first, silent], 1, b"acknowledged")
    Path(first.disk.get_path(ref)).write_bytes(b"corrupt")
    silent.is_failing, silent.request_count = True, 0
    copying = asyncio.create_task(target.store.copy_for_new_list())
    await wait_until(lambda: copying.done() or silent.request_count >= 3)
    silent.is_failing = False
    await copying
    assert target.has_blob(ref)


async def test_copy_does_not_wait_for_the_replaced_source(start_replicas):
    first, replaced, _, target = await start_replicas("1111", lost_name="r1")
    ref = store_blob([first, replaced], 1, b"acknowledged")
    replaced.is_failing = True
    await target.store.copy_for_new_list()
    assert target.has_blob(ref)


async def test_a_silent_source_that_stays_delays_no_move_and_hands_over_the_only_copy(start_replicas):
    lists = []
    first, silent, _, target = await start_replicas("1111", lists=lists, kept_partitions=(1,))
    ref = store_blob([first, silent], 1, b"acknowledged")
    Path(first.disk.get_path(ref)).write_bytes(b"corrupt")
    silent.is_failing = True
    await target.store.copy_for_new_list()
    assert not target.has_blob(ref)
    groups = tuple(replace(item, partitions=(1 - index,)) for index, item in enumerate(lists[0].groups))
    lists.append(lists[0].build_successor(groups=groups, moves=()))
    target.is_failing = True
    local_write = silent.store._local.write_blob = AsyncMock(wraps=silent.store._local.write_blob)
    with pytest.raises(UnavailableError, match="no majority of r3"):
        await silent.store.delete_if_moved()
    target.is_failing = False
    await silent.store.delete_if_moved()
    assert target.has_blob(ref) and not silent.has_blob(ref)
    assert await silent.store.read_blob(ref) == b"acknowledged"  # As a former voter reads each version.
    await asyncio.gather(*silent.store._writes._tasks)
    assert not silent.has_blob(ref)
    local_write.assert_not_called()  # A write that ended after the deletion would leave its file.


async def test_workers_from_before_a_restore_count_in_no_majority_and_copy_nothing(start_replicas):
    restored, earlier, _ = await start_replicas("211")
    ref = store_blob([restored], 2, b"of the restored cluster")
    with pytest.raises(UnavailableError, match="cluster_id=2, expected 1"):
        await restored.store.write_to_majority(BlobKind.SEGMENT, 1, b"unacknowledged")
    await earlier.store.catch_up(is_disk_complete=True)
    assert not earlier.has_blob(ref)
